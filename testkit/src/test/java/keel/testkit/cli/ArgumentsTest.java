package keel.testkit.cli;

import static keel.testkit.cli.Workspace.KEEL;
import static keel.testkit.cli.Workspace.assertFailure;
import static keel.testkit.cli.Workspace.createInsert;
import static keel.testkit.cli.Workspace.queryPeer;
import static keel.testkit.cli.Workspace.runServe;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import keel.testkit.process.CommandResult;
import keel.testkit.process.Launcher;
import keel.testkit.process.PeerClient;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An argument means the same in every environment, or is refused. */
class ArgumentsTest extends ProcessFixture {
  @Test
  void textIsStoredAsTypedOrIsRefused() throws Exception {
    PeerClient client = workspace.startPeer(data).createClient();

    assertFailure(replaceWithBytes("\\261"), 2, "not valid UTF-8");
    replaceWithBytes("\\302\\261").requireSuccess();

    assertThat(client.getExport("manual")).contains("Tighten to ± Nm");
  }

  @Test
  void timeWithoutAnOffsetIsInTheZoneOfTheCommand() throws Exception {
    PeerClient client = workspace.startPeer(KEEL.withEnvironment("TZ", "UTC"), data).createClient();
    LocalDateTime time = LocalDateTime.now(ZoneId.of("Asia/Tokyo"));
    Thread.sleep(2);
    client.postEdit(createInsert("root", "later edit"));

    CommandResult result =
        KEEL.withEnvironment("TZ", "Asia/Tokyo")
            .runCommand("export", "--data", data, "--as-of", time);

    assertThat(result.requireSuccess()).contains("50 Nm").doesNotContain("later edit");
  }

  @Test
  void invalidValuesHaveTheUsageStatus() throws Exception {
    for (String line :
        List.of(
            "memory --limit=0",
            "edits --limit=0",
            "compare --since-time=now --limit=0",
            "compare",
            "undelete 1-1 --after=1-2",
            "export --as-of=yesterday")) {
      Object[] arguments = (line + " --data=absent").split(" ", -1);
      assertFailure(KEEL.runCommand(arguments), 2, "--help");
    }
  }

  @Test
  void emptyPathIsNotTheWorkingDirectory() throws Exception {
    assertFailure(KEEL.runCommand("backup", "--data", data, "--to", ""), 2, "path is empty");
    assertFailure(KEEL.runCommand("status", "--data", ""), 2, "path is empty");
  }

  @Test
  void emptyReadTokenMarksNothingAsRead() throws Exception {
    PeerClient client = workspace.startPeer(data).createClient();
    client.postEdit(createInsert("root", "unread edit"));

    assertFailure(
        KEEL.runCommand("changes", "--data", data, "--reader=Ben", "--mark-read", ""),
        1,
        "readToken is malformed");
    assertFailure(
        KEEL.runCommand("changes", "--data", data, "--reader=Ben", "--mark-read="),
        1,
        "readToken is malformed");
    assertThat(client.getJson("/changes?reader=Ben").get("editCount").asInt()).isEqualTo(1);

    KEEL.runCommand("changes", "--data", data, "--mark-read", "--reader=Ben").requireSuccess();
    assertThat(client.getJson("/changes?reader=Ben").get("editCount").asInt()).isZero();
  }

  @Test
  void outputInsideADataDirectoryIsRefused() throws Exception {
    Path link = Files.createSymbolicLink(directory.resolve("link"), data);
    Path otherCache = workspace.createManual("other").resolve("states");

    for (Path target : List.of(data.resolve("states"), link.resolve("new/backup"), otherCache)) {
      assertFailure(KEEL.runCommand("backup", "--data", data, "--to", target), 1, "is inside");
      assertFailure(KEEL.runCommand("restore", "--data", target, "--from", data), 1, "is inside");
      assertThat(target).doesNotExist();
    }
    assertFailure(
        KEEL.runCommand("export-pictures", "--data", data, "--to", otherCache), 1, "is inside");
  }

  @Test
  void linkAfterAMissingDirectoryIsResolved() throws Exception {
    Files.createSymbolicLink(directory.resolve("link"), data);
    Path target = directory.resolve("missing/../link/backup");

    assertFailure(KEEL.runCommand("backup", "--data", data, "--to", target), 1, "is inside");
    assertThat(data.resolve("backup")).doesNotExist();
  }

  @Test
  void fileNameThatStartsLikeAnInvitationIsPrinted() throws Exception {
    String name = "keel2.invitation-for-the-laptops-of-the-north-dock";

    assertFailure(runServe(data, "--join-file", name), 1, name);
  }

  @Test
  void secretInPlaceOfAFileNameIsNotPrinted() throws Exception {
    String invitation = queryPeer("invite", data).strip();
    String token = "0123456789abcdef".repeat(3);

    for (CommandResult result :
        List.of(
            runServe(data, "--join-file", invitation),
            runServe(data, "--join-file", invitation.replace(".", ".\n  ")),
            runServe(data, "--join-file", invitation.replaceAll(".{40}", "$0 ")),
            runServe(data, "--join-file", invitation.replaceAll(".{12}", "$0\n")),
            runServe(data, invitation),
            runServe(data, "--token-file", token))) {
      assertThat(result.exitStatus()).isNotZero();
      assertThat(result.errorOutput().replaceAll("\\s", ""))
          .isNotEmpty()
          .doesNotContain(invitation.substring(6), token);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 10, 28})
  void noLineOfAWrappedInvitationIsPrinted(int columnCount) throws Exception {
    String invitation = queryPeer("invite", data).strip();
    List<String> lines = List.of(invitation.split("(?<=\\G.{" + columnCount + "})", 0));
    List<String> arguments = new ArrayList<>(List.of("--join"));
    arguments.addAll(lines);

    for (CommandResult result :
        List.of(
            runServe(data, arguments.toArray(String[]::new)),
            runServe(data, lines.toArray(String[]::new)),
            runServe(data, "--join-file", String.join("\n", lines)))) {
      assertThat(result.exitStatus()).isNotZero();
      assertThat(result.errorOutput())
          .isNotEmpty()
          .doesNotContain(lines.subList(1, lines.size() - 1));
    }
  }

  /** A shell appends the last argument, so that this JVM's encoding does not alter its bytes. */
  private CommandResult replaceWithBytes(String octalEscapes) throws Exception {
    Launcher launcher =
        KEEL.withEnvironment("LC_ALL", "xx_XX.UTF-8")
            .withPrefix("sh", "-c", "exec \"$@\" \"$(printf \"$0\")\"", octalEscapes);
    return launcher.runCommand("replace", "--data", data, "50", "--");
  }
}
