package keel.core.document;

import java.util.List;
import keel.core.MalformedDataException;
import keel.core.MemoryNodeStore;
import keel.core.NodeRecord;
import keel.core.codec.NodeDecoder;
import keel.core.view.Header;
import keel.simulator.fuzz.Fuzzer;
import keel.simulator.fuzz.SampleHistory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RecordFuzzTest {
  private static final MemoryNodeStore STORE = SampleHistory.create(150).stores().getLast();

  @Test
  void mutatedNodeRecordIsDecodedOrRefused() {
    Header header = Header.decode(STORE.header());
    List<NodeRecord> records = List.copyOf(STORE.records().values());
    Fuzzer.runCases(
        50_000,
        random -> {
          NodeRecord record = records.get(random.nextInt(records.size()));
          byte[] bytes = Fuzzer.mutateBytes(record.bytes(), random);
          return isRefused(
              () -> new NodeDecoder(header.sites, header.symbols).decode(record.key(), bytes));
        });
  }

  @Test
  void mutatedHeaderIsDecodedOrRefused() {
    Fuzzer.runCases(
        20_000,
        random -> isRefused(() -> Header.decode(Fuzzer.mutateBytes(STORE.header(), random))));
  }

  private static boolean isRefused(Runnable decoder) {
    try {
      decoder.run();
      return false;
    } catch (MalformedDataException e) {
      return true;
    }
  }
}
