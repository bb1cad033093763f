package keel.simulator.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.io.ByteArrayOutputStream;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import keel.core.ByteWriter;

/**
 * Runs a decoder on seeded mutations of valid input. The property {@code keel.fuzzFactor}
 * multiplies the number of cases.
 */
public final class Fuzzer {
  /** Inputs have a few KB, so more than this comes from trusting a declared length. */
  private static final long MAX_ALLOCATED_BYTES = 64 << 20;

  private static final long[] BOUNDARY_VALUES = {
    0,
    1,
    2,
    127,
    128,
    65_536,
    1 << 27,
    (1 << 30) - 1,
    Integer.MAX_VALUE,
    1L << 32,
    Long.MAX_VALUE,
    -1
  };
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  /** One case. It catches the decoder's documented exception, and lets any other escape. */
  public interface Target {
    /** Returns whether the decoder refused the input. */
    boolean runCase(RandomGenerator random) throws Exception;
  }

  private Fuzzer() {}

  /** Runs the cases, and fails with the first case of each distinct failure. */
  public static void runCases(int caseCount, Target target) {
    Map<String, String> failures = new TreeMap<>();
    int refusalCount = 0;
    for (int seed = 0; seed < caseCount * Integer.getInteger("keel.fuzzFactor", 1); seed++) {
      long startBytes = THREADS.getCurrentThreadAllocatedBytes();
      try {
        refusalCount += target.runCase(new SplittableRandom(seed)) ? 1 : 0;
        assertThat(THREADS.getCurrentThreadAllocatedBytes() - startBytes)
            .as("allocated bytes")
            .isLessThan(MAX_ALLOCATED_BYTES);
      } catch (Exception | AssertionError | OutOfMemoryError | StackOverflowError e) {
        String frames =
            Arrays.stream(e.getStackTrace())
                .filter(frame -> frame.getClassName().startsWith("keel."))
                .limit(3)
                .toList()
                .toString();
        failures.putIfAbsent(frames, "%ncase %d: %.300s at %s".formatted(seed, e, frames));
      }
    }
    assertThat(failures.values()).isEmpty();
    assertThat(refusalCount).as("refused cases").isPositive();
  }

  /** Applies one to three changes that suit formats of bytes, varints and lengths. */
  public static byte[] mutateBytes(byte[] original, RandomGenerator random) {
    byte[] bytes = original;
    for (int count = random.nextInt(4) == 0 ? random.nextInt(2, 4) : 1; count > 0; count--) {
      bytes = bytes.length == 0 ? new byte[1] : mutateOnce(bytes, random);
    }
    return bytes;
  }

  private static byte[] mutateOnce(byte[] bytes, RandomGenerator random) {
    int start = random.nextInt(bytes.length);
    int end = start + 1 + random.nextInt(Math.min(16, bytes.length - start));
    int other = random.nextInt(bytes.length);
    return switch (random.nextInt(9)) {
      case 0, 1 ->
          replaceRange(bytes, start, start + 1, (byte) (bytes[start] ^ 1 << random.nextInt(8)));
      case 2, 3 ->
          replaceRange(bytes, start, start + 1, (byte) (bytes[start] + random.nextInt(-4, 5)));
      case 4 -> replaceRange(bytes, start, start + 1, bytes[other]);
      case 5 -> {
        ByteWriter varint = new ByteWriter(10);
        varint.writeVarint(BOUNDARY_VALUES[random.nextInt(BOUNDARY_VALUES.length)]);
        yield replaceRange(bytes, start, start + 1, varint.toByteArray());
      }
      case 6 -> replaceRange(bytes, start, random.nextBoolean() ? end : bytes.length);
      case 7 -> replaceRange(bytes, other, other, Arrays.copyOfRange(bytes, start, end));
      default -> replaceRange(bytes, start, end, new byte[end - start]);
    };
  }

  private static byte[] replaceRange(byte[] bytes, int start, int end, byte... replacement) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    output.write(bytes, 0, start);
    output.writeBytes(replacement);
    output.write(bytes, end, bytes.length - end);
    return output.toByteArray();
  }
}
