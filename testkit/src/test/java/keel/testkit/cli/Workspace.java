package keel.testkit.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import keel.testkit.process.CommandResult;
import keel.testkit.process.Launcher;
import keel.testkit.process.PeerProcess;

/** The files and peer processes of one test. Closing it kills the processes. */
final class Workspace implements AutoCloseable {
  static final Launcher KEEL = Launcher.findInCheckout();

  static final String MANUAL =
      """
      {"id": 1, "parent": null, "type": "book", "label": "Kühlwasser"}
      {"id": 2, "parent": 1, "type": "chapter", "label": "Pumps"}
      {"id": 3, "parent": 2, "type": "para", "text": "Tighten to 50 Nm at 20 °C."}
      {"id": 4, "parent": 1, "type": "chapter", "label": "Valves"}
      """;

  private final Path directory;
  private final List<PeerProcess> peers = new ArrayList<>();
  private final List<String> commonOptions = new ArrayList<>();

  Workspace(Path directory) {
    this.directory = directory;
  }

  /**
   * A fixture remembers ephemeral ports of 127.0.0.1. Its peers listen on another host, so that
   * none links to the copy of a concurrent test that was given such a port.
   */
  static Workspace createForFixtures(Path directory) {
    Workspace workspace = new Workspace(directory);
    workspace.commonOptions.addAll(List.of("--listen", "127.0.0.2:0"));
    return workspace;
  }

  Path writeManualFile() throws IOException {
    return Files.writeString(directory.resolve("manual.jsonl"), MANUAL);
  }

  /** Imports {@link #MANUAL} and returns the new data directory. */
  Path createManual(String name) throws IOException, InterruptedException {
    Path dataDirectory = directory.resolve(name);
    KEEL.runCommand("init", "--data", dataDirectory, "--import", writeManualFile())
        .requireSuccess();
    return dataDirectory;
  }

  PeerProcess startPeer(Path dataDirectory, String... options)
      throws IOException, InterruptedException {
    return startPeer(KEEL, dataDirectory, options);
  }

  PeerProcess startPeer(Launcher launcher, Path dataDirectory, String... options)
      throws IOException, InterruptedException {
    String[] allOptions =
        Stream.concat(commonOptions.stream(), Stream.of(options)).toArray(String[]::new);
    PeerProcess peer = PeerProcess.start(launcher, dataDirectory, allOptions);
    peers.add(peer);
    return peer;
  }

  /** Returns the output of {@code keel COMMAND --data DIR}, which must succeed. */
  static String queryPeer(String command, Path dataDirectory)
      throws IOException, InterruptedException {
    return KEEL.runCommand(command, "--data", dataDirectory).requireSuccess();
  }

  /** Runs a {@code keel serve} on loopback that is expected to fail. */
  static CommandResult runServe(Path dataDirectory, String... options)
      throws IOException, InterruptedException {
    List<Object> arguments = new ArrayList<>(List.of("serve", "--data", dataDirectory));
    arguments.addAll(List.of("--no-discovery", "--listen", "127.0.0.1:0"));
    arguments.addAll(List.of(options));
    return KEEL.runCommand(arguments.toArray());
  }

  static Map<String, Object> createInsert(String parentId, String text) {
    return Map.of("op", "insert", "parent", parentId, "node", Map.of("type", "para", "text", text));
  }

  /** Asserts a failure with a message for users: no output, no stack trace, no internal error. */
  static void assertFailure(CommandResult result, int exitStatus, String... messageParts) {
    assertThat(result.errorOutput())
        .contains(messageParts)
        .doesNotContain("\tat ", "Exception", "internal error");
    assertThat(result.exitStatus()).isEqualTo(exitStatus);
    assertThat(result.output()).isEmpty();
  }

  @Override
  public void close() {
    peers.forEach(PeerProcess::close);
  }
}
