package keel.testkit.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import keel.testkit.process.Polling;

/** A running {@code keel cluster} or {@code keel demo}, with the peer processes that it started. */
record ClusterProcess(Process supervisor, List<ProcessHandle> peers, String output)
    implements AutoCloseable {
  /** Returns once the command has printed its last line, which explains Ctrl-C. */
  static ClusterProcess start(Path logDirectory, Object... arguments)
      throws IOException, InterruptedException {
    Path logFile = Files.createTempFile(logDirectory, "supervisor", ".log");
    Process process =
        Workspace.KEEL
            .createProcessBuilder(List.of(arguments))
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile())
            .start();
    try {
      Polling.waitUntil(
          "the peers are ready",
          () -> {
            if (!process.isAlive()) {
              throw new IOException("the supervisor exited: " + Files.readString(logFile));
            }
            return Files.readString(logFile).contains("Ctrl-C");
          });
    } catch (IOException | InterruptedException e) {
      process.destroy();
      throw e;
    }
    return new ClusterProcess(process, process.children().toList(), Files.readString(logFile));
  }

  /** Sends SIGTERM to the supervisor and waits for it to exit. */
  void stop() throws IOException, InterruptedException {
    supervisor.destroy();
    Polling.waitUntil("the supervisor exits", () -> !supervisor.isAlive());
  }

  @Override
  public void close() {
    peers.forEach(ProcessHandle::destroyForcibly);
    if (supervisor.isAlive()) {
      supervisor.destroy();
      supervisor.onExit().join();
    }
  }
}
