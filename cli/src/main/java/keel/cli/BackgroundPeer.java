package keel.cli;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import keel.peer.Endpoint;
import keel.peer.JoinPage;
import keel.storage.disk.LocalDisk;
import keel.storage.disk.LockHolder;
import org.jspecify.annotations.Nullable;

/**
 * Starts and stops a {@code keel serve} that outlives the command. A peer runs if it is the {@link
 * LockHolder}, whether it serves, joins or waits for an invitation.
 */
final class BackgroundPeer {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration START_TIMEOUT = Duration.ofMinutes(10);
  private static final Duration NOTICE_DELAY = Duration.ofSeconds(5);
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
    boolean hasPrintedNotice = false;
    long startNanos = System.nanoTime();
    while (System.nanoTime() - startNanos < START_TIMEOUT.toNanos()) {
      // Read first: a child that has lost the lock to another peer has not failed.
      boolean hasExited = process != null && !process.isAlive();
      LockHolder holder = LockHolder.findHolder(directory);
      VerifiedPeer peer = holder == null ? null : VerifiedPeer.findPeer(directory);
      if (peer != null) {
        return peer;
      } else if (holder != null && holder.isPeer()) {
        if (JoinPage.isServedBy(directory, holder.peerProcessId())) {
          return null;
        }
        if (!hasPrintedNotice && System.nanoTime() - startNanos > NOTICE_DELAY.toNanos()) {
          hasPrintedNotice = true;
          System.err.println(
              "keel: waiting for the peer with process id %d, which is starting or joining"
                  .formatted(holder.peerProcessId()));
        }
      } else if (hasExited) {
        throw new IOException(
            "the peer did not start; "
                + (holder == null
                    ? getLogFile() + " ends with: " + readLastLogLine()
                    : describeOtherHolder()));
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
    LockHolder holder = LockHolder.findHolder(directory);
    if (holder == null) {
      return false;
    }
    ProcessHandle process = findProcess(holder);
    if (process == null) {
      throw new IOException(describeOtherHolder() + "; nothing was stopped");
    }
    process.destroy();
    long deadlineNanos = System.nanoTime() + STOP_TIMEOUT.toNanos();
    while (holder.equals(LockHolder.findHolder(directory))) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new IOException(
            "the process %d still runs after %d seconds"
                .formatted(process.pid(), STOP_TIMEOUT.toSeconds()));
      }
      Thread.sleep(POLL_INTERVAL);
    }
    return true;
  }

  /**
   * Returns null unless the holder is a peer here; the id from a container names another process.
   */
  private @Nullable ProcessHandle findProcess(LockHolder holder) throws IOException {
    // The lock of release 0.4.0 has no process id.
    VerifiedPeer peer = holder.isPeer() ? null : VerifiedPeer.findPeer(directory);
    if (!holder.isPeer() && peer == null) {
      return null;
    }
    return ProcessHandle.of(peer == null ? holder.peerProcessId() : peer.getProcessId())
        .filter(process -> process.info().command().isPresent())
        .filter(
            process ->
                process
                    .info()
                    .arguments()
                    .map(words -> List.of(words).contains("serve"))
                    .orElse(true))
        .orElse(null);
  }

  private String describeOtherHolder() throws IOException {
    Endpoint endpoint = Endpoint.read(directory);
    return directory
        + " is in use by a command, or by a peer of another release or in a container"
        + (endpoint == null ? "" : " (its last peer had the process id " + endpoint.pid() + ")");
  }

  private Process startProcess(List<String> serveOptions) throws IOException {
    new LocalDisk(directory).createDirectory();
    List<String> arguments = new ArrayList<>(List.of("serve", "--data", directory.toString()));
    arguments.add(ServeCommand.DETACHED_OPTION);
    arguments.addAll(serveOptions);
    Process process =
        ChildProcesses.createBuilder(arguments)
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(getLogFile().toFile()))
            .start();
    process.getOutputStream().close();
    return process;
  }

  private String readLastLogLine() throws IOException {
    return new String(Files.readAllBytes(getLogFile()), StandardCharsets.UTF_8)
        .lines()
        .reduce("", (_, last) -> last);
  }
}
