package keel.testkit.cli;

import static keel.testkit.cli.Workspace.KEEL;
import static keel.testkit.cli.Workspace.assertFailure;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpRequest.BodyPublishers;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import keel.testkit.process.CommandResult;
import keel.testkit.process.Launcher;
import keel.testkit.process.PeerClient;
import keel.testkit.process.PeerProcess;
import org.junit.jupiter.api.Test;

class PeopleCommandsTest extends ProcessFixture {
  @Test
  void publisherEnrolsReleasesAndManagesPeople() throws Exception {
    data = directory.resolve("controlled");
    Path adminKey = directory.resolve("people-admin.key");
    Path manual = workspace.writeManualFile();
    runAs("", "init", "--import", manual, "--admin-key", adminKey);
    PeerProcess peer = workspace.startPeer(data);
    String passphrase =
        "--passphrase-file="
            + Files.writeString(directory.resolve("passphrase"), "\uFEFFcorrect horse\r\n");
    Path code =
        Files.writeString(
            directory.resolve("code"),
            runAs(
                "",
                "people",
                "add",
                "--admin-key",
                adminKey,
                "--roles=author,approver,publisher",
                "Ada Berg"),
            StandardCharsets.UTF_16);
    runAs("", "enrol", passphrase, code);
    String token = runAs("", "sign-in", passphrase, "ada berg");

    assertFailure(KEEL.runCommand("release", "--data", data, "A"), 1, "KEEL_TOKEN");
    String comment = readField(runAs(token, "comments", "add", "root", "Too long"), "comment");
    runAs(token, "comments", "reply", comment, "No");
    assertThat(runAs(token, "comments", "list", "--mine")).contains("Too long", "No");
    assertThat(KEEL.runCommand("check", "--data", data).exitStatus()).isEqualTo(1);
    PeerClient client = peer.createClient();
    client
        .sendRequest(
            client
                .createRequest("/comments/" + comment + "/replies")
                .setHeader("Authorization", "Bearer " + token.strip())
                .POST(BodyPublishers.ofString("{\"text\":\"Unseen\"}"))
                .build())
        .requireSuccess();
    assertThat(runAs(token, "comments", "resolve", comment)).contains("hasUnseenMessages");
    assertThat(runAs(token, "comments", "list")).contains("Unseen");
    runAs(token, "comments", "reply", comment, "Seen");
    runAs(token, "comments", "resolve", comment);
    runAs(token, "approvals", "request", "--note=Baseline", "root");
    assertThat(runAs(token, "approvals", "queue", "--mine")).contains("Baseline");
    String hash = readField(runAs("", "approvals", "show", "--subsections", "root"), "hash");
    runAs(token, "approvals", "approve", passphrase, "--subsections", "--hash=" + hash, "root");
    assertThat(runAs("", "check")).contains("found nothing");
    runAs(token, "comments", "resolve", comment);
    assertFailure(KEEL.runCommand("release", "--data", data, "A"), 1, "changed since `keel check`");
    // A check counts although its output cannot be written, as after the end of a pager.
    KEEL.withPrefix("sh", "-c", "exec \"$@\" >/dev/full", "sh").runCommand("check", "--data", data);
    runAs(token, "release", passphrase, "--author=Ben", "A");
    assertThat(runAs(token, "changes", "--mark-read")).isEmpty();
    runAs(token, "withdraw-release", passphrase, "--reason=Outdated", "A");
    runAs(token, "approvals", "withdraw", passphrase, "--reason=Outdated", "root");
    String audit = runAs("", "audit");
    assertThat(audit).contains("\"release_withdrawal\"", "\"decision\"");
    assertThat(runAs("", "releases")).contains("Ada Berg (verified on ");
    runAs(token, "people", "add", passphrase, "--roles=author", "Ben");
    runAs(token, "people", "change", passphrase, "--roles=none", "Ben");
    assertThat(runAs("", "people", "list"))
        .contains("Ada Berg: reader, author, approver, publisher", "Ben: no role", "by Ada Berg");
    runAs(token, "sign-out");
    peer.kill();
    assertThat(runAs("", "audit").lines()).containsAll(audit.lines().skip(1).toList());
    assertThat(KEEL.runCommand("check", "--data", data).output())
        .startsWith("unapproved section: 1");
    runAs("", "verify");
    assertFailure(verifyWithFlippedBit(data, "person-key.*"), 1, "enrols again");
    assertFailure(verifyWithFlippedBit(data, "*.mirror"), 1, ".mirror is corrupt");
    assertThat(verifyWithFlippedBit(data.resolve("states"), "release-*.state"))
        .satisfies(result -> assertThat(result.requireSuccess()).contains("is valid"))
        .satisfies(result -> assertThat(result.errorOutput()).contains("note: in states, "));
    assertFailure(KEEL.runCommand("import", "--data", data, manual), 1, "signed-in author");
  }

  /** Runs {@code verify} while the first file that matches {@code glob} is damaged. */
  private CommandResult verifyWithFlippedBit(Path parent, String glob) throws Exception {
    try (DirectoryStream<Path> matches = Files.newDirectoryStream(parent, glob)) {
      Path file = matches.iterator().next();
      byte[] original = Files.readAllBytes(file);
      byte[] damaged = original.clone();
      damaged[40] ^= 1;
      Files.write(file, damaged);
      CommandResult result = KEEL.runCommand("verify", "--data", data);
      Files.write(file, original);
      return result;
    }
  }

  private String runAs(String token, Object... arguments) throws Exception {
    ProcessBuilder builder = KEEL.createProcessBuilder(List.of(arguments));
    builder.command().add("--data=" + data);
    builder.environment().put("KEEL_TOKEN", token);
    return Launcher.runCommand(builder).requireSuccess();
  }

  private static String readField(String json, String name) {
    return json.replaceFirst("(?s).*?\"" + name + "\" : \"([^\"]*)\".*", "$1");
  }
}
