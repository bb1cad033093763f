package keel.cli;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import keel.peer.JoinPage;
import keel.storage.StorageException;
import keel.storage.directory.DataDirectory;
import keel.storage.disk.LocalDisk;
import org.jspecify.annotations.Nullable;

/** Starts and stops a {@code keel serve} that outlives the command. */
final class BackgroundPeer {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration START_TIMEOUT = Duration.ofMinutes(10);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(60);

  private final Path directory;

  BackgroundPeer(Path directory) {
    this.directory = directory.toAbsolutePath().normalize();
  }

  Path getDirectory() {
    return directory;
  }

  Path getLogFile() {
    return directory.resolve("serve.log");
  }

  /**
   * Returns once a peer serves the directory, or waits there for an invitation.
   *
   * @return null in the second case
   */
  @Nullable VerifiedPeer ensureStarted(List<String> serveOptions)
      throws IOException, InterruptedException {
    Process process = null;
    long deadlineNanos = System.nanoTime() + START_TIMEOUT.toNanos();
    while (System.nanoTime() - deadlineNanos < 0) {
      // Read first: the peer that holds the lock may become ready at any moment.
      boolean hasFailed = process != null && !process.isAlive() && !isLocked();
      VerifiedPeer peer = VerifiedPeer.findPeer(directory);
      if (peer != null || JoinPage.findProcess(directory) != null) {
        return peer;
      } else if (hasFailed) {
        throw new IOException(
            "the peer did not start; " + getLogFile() + " ends with: " + readLastLogLine());
      } else if (process == null) {
        process = startProcess(serveOptions);
      }
      Thread.sleep(POLL_INTERVAL);
    }
    throw new IOException(
        "the peer is not ready after "
            + START_TIMEOUT.toMinutes()
            + " minutes; see "
            + getLogFile());
  }

  /** Returns false if no peer runs in the directory. */
  boolean stopProcess() throws IOException, InterruptedException {
    VerifiedPeer peer = VerifiedPeer.findPeer(directory);
    ProcessHandle process = peer == null ? JoinPage.findProcess(directory) : peer.findProcess();
    if (process == null) {
      if (peer != null || isLocked()) {
        throw new IOException(
            directory
                + " is in use by a peer that is starting, of another release or in a container, or by a command; nothing was stopped");
      }
      return false;
    }
    process.destroy();
    long deadlineNanos = System.nanoTime() + STOP_TIMEOUT.toNanos();
    while (peer == null ? JoinPage.findProcess(directory) != null : isLocked()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new IOException(
            "the process %d still runs after %d seconds"
                .formatted(process.pid(), STOP_TIMEOUT.toSeconds()));
      }
      Thread.sleep(POLL_INTERVAL);
    }
    return true;
  }

  private Process startProcess(List<String> serveOptions) throws IOException {
    new LocalDisk(directory).createDirectory();
    List<String> arguments = new ArrayList<>(List.of("serve", "--data", directory.toString()));
    arguments.addAll(serveOptions);
    Process process =
        ChildProcesses.createBuilder(arguments)
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(getLogFile().toFile()))
            .start();
    process.getOutputStream().close();
    return process;
  }

  /** Any other failure to open the directory is for {@code keel serve} to report. */
  private boolean isLocked() {
    try {
      var _ = new DataDirectory(directory).openReadOnly();
      return false;
    } catch (StorageException e) {
      return e.getCode() == StorageException.Code.LOCKED;
    }
  }

  private String readLastLogLine() throws IOException {
    return new String(Files.readAllBytes(getLogFile()), StandardCharsets.UTF_8)
        .lines()
        .reduce("", (_, last) -> last);
  }
}
