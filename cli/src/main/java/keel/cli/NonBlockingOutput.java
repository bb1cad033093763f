package keel.cli;

import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A stream whose writes never wait. A Windows console blocks while text is selected in it, as does
 * a pipe that nobody reads, and a log line must not stop the event loop. What exceeds the buffer
 * meanwhile is dropped and counted. Thread-safe.
 */
final class NonBlockingOutput extends OutputStream {
  private static final int MAX_BUFFERED_BYTES = 256 << 10;

  private static final int EXIT_TIMEOUT_SECONDS = 2;

  private final PrintStream target;
  private final ExecutorService writer =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("keel-output").daemon().factory());
  private final AtomicInteger bufferedBytes = new AtomicInteger();
  private long droppedBytes;

  NonBlockingOutput(PrintStream target) {
    this.target = target;
  }

  /** Returns a replacement for a standard stream, whose buffer is written when the JVM exits. */
  static PrintStream wrapStream(PrintStream stream) {
    NonBlockingOutput output = new NonBlockingOutput(stream);
    Runtime.getRuntime().addShutdownHook(new Thread(output::awaitWritten, "keel-shutdown"));
    return new PrintStream(output, true, stream.charset());
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public synchronized void write(byte[] bytes, int offset, int length) {
    if (bufferedBytes.get() > MAX_BUFFERED_BYTES) {
      droppedBytes += length;
      return;
    }
    if (droppedBytes > 0) {
      submitBytes(
          "%nkeel: dropped %d bytes of blocked output%n"
              .formatted(droppedBytes)
              .getBytes(StandardCharsets.US_ASCII));
      droppedBytes = 0;
    }
    submitBytes(Arrays.copyOfRange(bytes, offset, offset + length));
  }

  void awaitWritten() {
    CompletableFuture.runAsync(() -> {}, writer)
        .completeOnTimeout(null, EXIT_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .join();
  }

  private void submitBytes(byte[] bytes) {
    bufferedBytes.addAndGet(bytes.length);
    writer.execute(
        () -> {
          target.write(bytes, 0, bytes.length);
          target.flush();
          bufferedBytes.addAndGet(-bytes.length);
        });
  }
}
