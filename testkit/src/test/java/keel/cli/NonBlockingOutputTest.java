package keel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class NonBlockingOutputTest {
  @Test
  @Timeout(60)
  void blockedConsoleBlocksNoWriterAndGetsTheBufferedTextLater() {
    CompletableFuture<Void> unblocked = new CompletableFuture<>();
    ByteArrayOutputStream console =
        new ByteArrayOutputStream() {
          @Override
          public void flush() {
            unblocked.join();
          }
        };
    NonBlockingOutput output = new NonBlockingOutput(new PrintStream(console));
    PrintStream log = new PrintStream(output, true, StandardCharsets.UTF_8);

    log.println("first");
    log.print("x".repeat(1 << 20));
    unblocked.complete(null);
    output.awaitWritten();
    log.print("last");
    output.awaitWritten();

    assertThat(console.toString(StandardCharsets.UTF_8))
        .startsWith("first")
        .contains("bytes of blocked output")
        .endsWith("last")
        .hasSizeLessThan(1 << 19);
  }
}
