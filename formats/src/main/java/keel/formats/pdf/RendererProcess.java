package keel.formats.pdf;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.net.URISyntaxException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Runs {@code keel.pdf.PdfRenderer} in a JVM of its own, so that neither its libraries nor its heap
 * burden a peer. See journal/pdf-export.md.
 */
final class RendererProcess {
  private static final int MAX_PROCESS_COUNT = 3;

  /** Below the 60 s for which the command line waits for a reply. */
  private static final int QUEUE_TIMEOUT_SECONDS = 40;

  private static final Semaphore PERMITS = new Semaphore(MAX_PROCESS_COUNT, true);

  private RendererProcess() {}

  /** The process ends when {@code output} fails, or when this JVM does. */
  static void renderDirectory(Path directory, OutputStream output) throws IOException {
    try {
      if (!PERMITS.tryAcquire(QUEUE_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
        throw new IOException(
            MAX_PROCESS_COUNT + " PDF exports are running, which is the limit; try again later");
      }
      try {
        runProcess(directory, output);
      } finally {
        PERMITS.release();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the PDF export was interrupted");
    }
  }

  private static void runProcess(Path directory, OutputStream output)
      throws IOException, InterruptedException {
    Path log = directory.resolve("renderer.log");
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xlog:disable",
                "-XX:+DisplayVMOutputToStderr",
                "-XX:-UsePerfData",
                "-XX:+UseSerialGC",
                "-XX:+UseCompactObjectHeaders",
                // FOP refers softly to each page that it has written.
                "-XX:SoftRefLRUPolicyMSPerMB=0",
                "-Xms64m",
                "-Xmn32m",
                "-Djava.awt.headless=true",
                "-Djava.io.tmpdir=" + directory,
                "-cp",
                findClassPath(),
                "keel.pdf.PdfRenderer",
                directory.toString())
            .redirectError(log.toFile())
            .start();
    try (InputStream input = process.getInputStream()) {
      input.transferTo(output);
      if (process.waitFor() != 0) {
        throw new IOException(
            "the PDF renderer failed with status "
                + process.exitValue()
                + ": "
                + new String(Files.readAllBytes(log), StandardCharsets.UTF_8)
                    .lines()
                    .reduce("no message", (_, last) -> last));
      }
    } finally {
      process.destroyForcibly().onExit().join();
    }
  }

  /** Returns the jars in the directory {@code pdf} beside this one, or the class path of a test. */
  private static String findClassPath() throws IOException {
    try {
      Path directory =
          Path.of(RendererProcess.class.getProtectionDomain().getCodeSource().getLocation().toURI())
              .resolveSibling("pdf");
      return Files.isDirectory(directory)
          ? directory + File.separator + "*"
          : System.getProperty("java.class.path");
    } catch (URISyntaxException e) {
      throw new IOException("cannot locate lib/pdf", e);
    }
  }
}
