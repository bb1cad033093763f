package keel.simulator.fuzz;

import com.github.luben.zstd.Zstd;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.stream.LongStream;
import keel.core.ByteWriter;
import keel.core.Difference;
import keel.core.MalformedDataException;
import keel.replication.catchup.DifferenceParts;
import keel.replication.transfer.Part;
import org.junit.jupiter.api.Test;

class PartFuzzTest {
  /** A Zstandard frame header with a content size of 4 bytes, which follows it. */
  private static final byte[] FRAME_HEADER = {0x28, (byte) 0xb5, 0x2f, (byte) 0xfd, (byte) 0xa0};

  @Test
  void partWhoseDescribedSizeMatchesItsFrameIsDecodedOrRefused() {
    byte[] valid =
        DifferenceParts.encodePart(new Difference.Edits(SampleHistory.create(40).edits())).bytes();
    Fuzzer.runCases(
        5000,
        random -> {
          ByteBuffer oversized = ByteBuffer.allocate(20).order(ByteOrder.LITTLE_ENDIAN);
          oversized.put(FRAME_HEADER).putInt(random.nextInt(1 << 28));
          byte[] body =
              random.nextInt(50) == 0 ? oversized.array() : Fuzzer.mutateBytes(valid, random);
          long declaredBytes = body.length == 0 ? 0 : Zstd.getFrameContentSize(body);
          // An empty range, the edit count, and the size of the encoded edits.
          ByteWriter description = new ByteWriter(16);
          LongStream.of(0, 40, Math.clamp(declaredBytes, 1, Integer.MAX_VALUE))
              .forEach(description::writeVarint);
          try {
            DifferenceParts.decodePart(new Part(description.toByteArray(), body));
            return false;
          } catch (MalformedDataException e) {
            return true;
          }
        });
  }
}
