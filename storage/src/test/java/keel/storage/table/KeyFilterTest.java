package keel.storage.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.LongStream;
import keel.core.ByteReader;
import keel.core.MalformedDataException;
import keel.core.NodeRecord;
import keel.storage.disk.LocalDisk;
import keel.storage.file.FileNames;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeyFilterTest {
  @TempDir Path directory;

  @Test
  void tableFindsEachKeyAndSearchesNoBlockForMostOthers() throws IOException {
    for (int keyCount : new int[] {1, 9, 5000, KeyFilter.MAX_KEY_COUNT}) {
      RecordTable table = writeEvenKeys(keyCount);
      assertThat(countPassedKeys(table, keyCount, 0)).isEqualTo(keyCount);
      assertThat(countPassedKeys(table, keyCount, 1)).isLessThanOrEqualTo(1 + keyCount / 20);
    }
  }

  @Test
  void largerTableHasNoFilter() throws IOException {
    int keyCount = KeyFilter.MAX_KEY_COUNT + 1;
    RecordTable table = writeEvenKeys(keyCount);
    assertThat(countPassedKeys(table, keyCount, 0)).isEqualTo(keyCount);
    assertThat(countPassedKeys(table, keyCount, 1)).isGreaterThan(keyCount * 9L / 10);
  }

  @Test
  void wordCountMustBeAPowerOfTwo() {
    for (int byteCount : new int[] {4, 9, 24}) {
      assertThatThrownBy(() -> new KeyFilter(new ByteReader(new byte[byteCount])))
          .isInstanceOf(MalformedDataException.class);
    }
  }

  private static long countPassedKeys(RecordTable table, int keyCount, int parity) {
    return LongStream.rangeClosed(1, keyCount)
        .filter(index -> table.findBlock(2 * index + parity) >= 0)
        .count();
  }

  private RecordTable writeEvenKeys(int keyCount) throws IOException {
    byte[] bytes = new byte[2];
    try (TableWriter writer =
        new TableWriter(new LocalDisk(directory), FileNames.Kind.LIVE, keyCount)) {
      writer.addRecords(
          LongStream.rangeClosed(1, keyCount)
              .mapToObj(index -> new NodeRecord(2 * index, bytes, false, 0, 0, 0))
              .toList());
      return writer.finish().getFirst();
    }
  }
}
