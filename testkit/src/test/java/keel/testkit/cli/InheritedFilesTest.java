package keel.testkit.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import keel.testkit.process.Endpoint;
import keel.testkit.process.Launcher;
import keel.testkit.process.Polling;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A data directory that was copied or unpacked may exist only in the page cache. */
class InheritedFilesTest {
  private static final String STRACE = SystemCallFault.STRACE.toString();

  @Test
  void peerSyncsInheritedFilesAndKeepsItsLock(@TempDir Path directory) throws Exception {
    assumeTracing();
    try (Workspace workspace = new Workspace(directory)) {
      Path dataDirectory = workspace.createManual("peer").toRealPath();
      List<Path> expectedPaths = new ArrayList<>(List.of(dataDirectory, directory.toRealPath()));
      try (Stream<Path> files = Files.list(dataDirectory)) {
        files.filter(file -> !file.endsWith("lock")).forEach(expectedPaths::add);
      }
      Path log = directory.resolve("strace.log");
      ProcessBuilder builder =
          Workspace.KEEL.createProcessBuilder(
              List.of(
                  "serve",
                  "--data",
                  dataDirectory,
                  "--no-discovery",
                  "--listen",
                  "127.0.0.1:0",
                  "--http",
                  "127.0.0.1:0"));
      List<String> command = new ArrayList<>(List.of(STRACE, "-fy", "-etrace=fsync,fdatasync"));
      command.addAll(builder.command());
      Process tracer =
          builder.command(command).redirectErrorStream(true).redirectOutput(log.toFile()).start();
      try {
        Polling.waitUntil(
            "the peer writes endpoint.json", () -> Endpoint.readFrom(dataDirectory).isPresent());

        assertThat(Files.readString(log))
            .contains(expectedPaths.stream().map(path -> "<" + path + ">").toList());
        assertThat(Workspace.runServe(dataDirectory).exitStatus()).isNotZero();
      } finally {
        tracer.descendants().forEach(ProcessHandle::destroyForcibly);
        tracer.destroyForcibly().waitFor();
      }
    }
  }

  @Test
  void administratorKeyIsSyncedWithItsDirectory(@TempDir Path directory) throws Exception {
    assumeTracing();
    Path keyDirectory = Files.createDirectory(directory.resolve("keys")).toRealPath();
    ProcessBuilder builder =
        Workspace.KEEL.createProcessBuilder(
            List.of(
                "init",
                "--data",
                directory.resolve("peer"),
                "--admin-key",
                keyDirectory.resolve("admin.key")));
    builder.command().addAll(0, List.of(STRACE, "-fy", "-etrace=fsync,fdatasync"));
    assertThat(Launcher.runCommand(builder).errorOutput()).contains("<" + keyDirectory + ">");
  }

  private static void assumeTracing() throws Exception {
    assumeTrue(Files.isExecutable(SystemCallFault.STRACE), "strace is installed");
    assumeTrue(
        Launcher.runCommand(new ProcessBuilder(STRACE, "true")).exitStatus() == 0,
        "this user may trace its own processes");
  }
}
