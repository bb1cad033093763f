package keel.testkit.cli;

import static keel.testkit.cli.Workspace.KEEL;
import static keel.testkit.cli.Workspace.assertFailure;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import keel.testkit.process.Launcher;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class UsageTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {"demo", "init", "serve", "invite", "status", "export", "verify", "cluster"})
  void everyOptionInTheHelpIsDocumented(String command) throws Exception {
    String help = KEEL.runCommand(command, "--help").requireSuccess();
    List<String> options =
        Pattern.compile("--[a-z-]+(?==| {2})")
            .matcher(help)
            .results()
            .map(MatchResult::group)
            .toList();

    assertThat(help).startsWith("Usage: keel " + command);
    assertThat(Files.readString(Launcher.findCheckout().resolve("docs/commands.md")))
        .contains("keel " + command)
        .contains(options);
  }

  @Test
  void versionNamesTheRelease() throws Exception {
    assertThat(KEEL.runCommand("--version").requireSuccess()).containsPattern("^keel \\d+\\.\\d+");
  }

  @Test
  void missingCommandListsTheCommands() throws Exception {
    assertFailure(KEEL.runCommand(), 2, "Usage: keel", "demo", "cluster");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          exprt                                                       | Did you mean: keel export
          export                                                      | --data
          export --data new --format rtf                              | rtf
          serve --data new --listen 7700                              | expected HOST:PORT
          serve --data new --join a --join-file b                     | mutually exclusive
          cluster --data new --peers 0                                | --peers is 0, expected 1 to
          cluster --data new --peers 2 --listen-base-port 65535       | expected 0 to 65534
          cluster --data new --peers 2 --listen-base-port 7000 --http-base-port 7001 | overlap
          """)
  void invalidArgumentsCreateNothing(String arguments, String message) throws Exception {
    ProcessBuilder builder = KEEL.createProcessBuilder(List.of(arguments.split(" ")));

    assertFailure(Launcher.runCommand(builder.directory(directory.toFile())), 2, message, "--help");
    assertThat(directory).isEmptyDirectory();
  }
}
