package keel.testkit.cli;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import keel.testkit.process.PeerProcess;
import keel.testkit.process.Polling;

/** Makes system calls of a real peer fail until it is closed. It skips the test without strace. */
record SystemCallFault(Process tracer, Path log) implements AutoCloseable {
  static final Path STRACE = Path.of("/usr/bin/strace");

  /**
   * Fails the comma-separated {@code calls} with {@code error}, on {@code files} or else on all.
   */
  static SystemCallFault inject(PeerProcess peer, String calls, String error, Path... files)
      throws IOException, InterruptedException {
    assumeTrue(Files.isExecutable(STRACE), "strace is installed");
    Path log = peer.getDataDirectory().resolveSibling("strace.log");
    List<String> command =
        new ArrayList<>(
            List.of(
                STRACE.toString(),
                "-f",
                "-p" + peer.getPid(),
                "-etrace=" + calls,
                "-einject=" + calls + ":error=" + error));
    for (Path file : files) {
      command.add("-P" + file);
    }
    Process tracer =
        new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(log.toFile()).start();
    Polling.waitUntil(
        "strace attaches or exits",
        () -> !tracer.isAlive() || Files.readString(log).contains(" attached"));
    assumeTrue(
        Files.readString(log).contains(" attached"), "this user may trace its own processes");
    return new SystemCallFault(tracer, log);
  }

  void awaitFailedCall() throws IOException, InterruptedException {
    Polling.waitUntil("a call has failed", () -> Files.readString(log).contains("INJECTED"));
  }

  @Override
  public void close() {
    tracer.destroy();
    tracer.onExit().join();
  }
}
