package keel.testkit.cli;

import static keel.testkit.cli.Workspace.KEEL;
import static keel.testkit.cli.Workspace.assertFailure;
import static keel.testkit.cli.Workspace.createInsert;
import static keel.testkit.cli.Workspace.queryPeer;
import static keel.testkit.cli.Workspace.runServe;
import static keel.testkit.process.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import keel.peer.link.Invitation;
import keel.testkit.process.CommandResult;
import keel.testkit.process.Directories;
import keel.testkit.process.PeerClient;
import keel.testkit.process.PeerProcess;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Revocation of a lost device, on real peer processes. */
class RevocationTest {
  @TempDir Path directory;
  private Workspace workspace;
  private Path keyFile;
  private Path officeData;

  @BeforeEach
  void createManual() throws Exception {
    workspace = new Workspace(directory);
    officeData = directory.resolve("office");
    CommandResult result = KEEL.runCommand("init", "--data", officeData);
    assertThat(result.requireSuccess()).doesNotContain("keel-admin");
    keyFile = Files.writeString(directory.resolve("admin.key"), result.errorOutput());
  }

  @AfterEach
  void killPeers() {
    workspace.close();
  }

  @Test
  void lostDeviceIsRefusedAndOfflineMemberLosesNoEdit() throws Exception {
    PeerProcess office = startPeer("office");
    String oldInvitation = createInvitation(office);
    PeerProcess colleague = startPeer("colleague", "--join", oldInvitation);
    PeerProcess lost = startPeer("lost", "--join", oldInvitation);
    awaitDeviceCount(office, 3);
    colleague.createClient().setOnline(false);
    insertText(colleague, "offline edit");
    colleague.kill();
    Instant lossTime = Instant.now();
    PeerProcess spare = startPeer("spare", "--join", oldInvitation);
    awaitDeviceCount(office, 4);

    assertFailure(revoke(office, lossTime, "lost"), 1, "nothing was revoked", "spare");
    assertThat(revoke(office, lossTime, "lost", "--exclude-recent").requireSuccess())
        .containsPattern("revoked .* lost")
        .containsPattern("excluded .* spare");
    office.kill();
    assertThat(queryPeer("devices", officeData))
        .containsPattern("revoked .* lost")
        .containsPattern("excluded .* spare");
    String newInvitation = queryPeer("invite", officeData).strip();
    office.restart();
    assertThat(getStatuses(office)).containsEntry("spare", "excluded");

    insertText(office, "confidential edit");
    for (PeerProcess refused : List.of(lost, spare)) {
      refused.stop();
    }
    assertRefused(lost, "has been revoked");
    assertRefused(spare, "get a new invitation");
    assertFailure(
        runServe(directory.resolve("fresh"), "--join", oldInvitation), 1, "get a new invitation");

    // The colleague returns through a device that did not exist at the time of the revocation.
    PeerProcess newcomer = startPeer("newcomer", "--join", newInvitation);
    office.stop();
    colleague = startPeer("colleague", "--peer", newcomer.awaitEndpoint().listen());
    awaitText(newcomer, "offline edit");
    awaitText(colleague, "confidential edit");
    awaitStatus(colleague, "lost", "revoked");
    newcomer.stop();
    assertRefused(lost, "has been revoked", "--peer", colleague.awaitEndpoint().listen());
    assertThat(colleague.createClient().getExport("all")).doesNotContain("unauthorized edit");

    // A second revocation, on another peer, does not readmit the key that the first excluded.
    revoke(colleague, Instant.now(), "newcomer").requireSuccess();
    assertRefused(spare, "get a new invitation", "--peer", colleague.awaitEndpoint().listen());
    startPeer("spare", "--join", createInvitation(colleague));
    awaitText(colleague, "unauthorized edit");
    awaitStatus(colleague, "spare", "linked");
  }

  @Test
  void revocationsOfSeparatedPeersBothApply() throws Exception {
    PeerProcess office = startPeer("office");
    String invitation = createInvitation(office);
    PeerProcess dock = startPeer("dock", "--join", invitation);
    PeerProcess first = startPeer("first", "--join", invitation);
    PeerProcess second = startPeer("second", "--join", invitation);
    awaitDeviceCount(office, 4);
    awaitDeviceCount(dock, 4);
    first.stop();
    dock.createClient().setOnline(false);
    revoke(office, Instant.now(), "first").requireSuccess();
    awaitStatus(second, "first", "revoked");
    String disclosedInvitation = createInvitation(second);
    second.stop();
    revoke(dock, Instant.now(), "second").requireSuccess();

    dock.createClient().setOnline(true);
    awaitStatus(office, "second", "revoked");
    awaitStatus(dock, "first", "revoked");
    assertFailure(
        runServe(directory.resolve("fresh"), "--join", disclosedInvitation), 1, "new invitation");
    assertFailure(KEEL.runCommand("invite", "--data", officeData), 1, "separated peers");
    revoke(office, Instant.now(), "second").requireSuccess();
    insertText(dock, "later edit");
    awaitText(startPeer("fresh", "--join", createInvitation(office)), "later edit");
  }

  @Test
  void damagedAccessFileNeverRestoresTheRetiredSecret() throws Exception {
    PeerProcess office = startPeer("office");
    String oldInvitation = createInvitation(office);
    PeerProcess lost = startPeer("lost", "--join", oldInvitation);
    PeerProcess dock = startPeer("dock", "--join", oldInvitation);
    awaitDeviceCount(office, 3);
    lost.stop();
    revoke(office, Instant.now(), "lost").requireSuccess();
    awaitStatus(dock, "lost", "revoked");
    dock.stop();
    office.stop();
    Directories.copyRecursively(dock.getDataDirectory(), directory.resolve("clone"));
    String invitation = createInvitation(office);

    Path file = officeData.resolve("access");
    byte[] content = Files.readAllBytes(file);
    content[40] ^= 1;
    Files.write(file, content);
    assertThat(createInvitation(office)).isEqualTo(invitation);
    content[content.length - 40] ^= 1;
    Files.write(file, content);
    office.restart();
    assertRefused(lost, "cannot link");
    insertText(office, "local edit");
    office.stop();

    office = startPeer("office", "--join", invitation);
    awaitText(startPeer("clone", "--peer", office.awaitEndpoint().listen()), "local edit");
    awaitStatus(office, "lost", "revoked");
  }

  @Test
  void revocationSurvivesAnOlderOrDeletedAccessFile() throws Exception {
    PeerProcess office = startPeer("office");
    PeerProcess spare = startPeer("spare", "--join", createInvitation(office));
    PeerProcess lost = startPeer("lost", "--join", createInvitation(office));
    awaitDeviceCount(office, 3);
    spare.stop();
    lost.stop();
    revoke(office, Instant.now(), "spare").requireSuccess();
    Path file = officeData.resolve("access");
    byte[] olderContent = Files.readAllBytes(file);
    revoke(office, Instant.now(), "lost").requireSuccess();
    office.kill();

    Files.write(file, olderContent);
    assertThat(queryPeer("devices", officeData)).containsPattern("revoked .* lost");
    Files.delete(file);
    office.restart();

    assertRefused(lost, "has been revoked");
  }

  @Test
  void anyIntactCopyKeepsTheRevocationInBackupsAndRestoresTheOthers() throws Exception {
    PeerProcess office = startPeer("office");
    String oldInvitation = createInvitation(office);
    PeerProcess lost = startPeer("lost", "--join", oldInvitation);
    awaitDeviceCount(office, 2);
    lost.stop();
    revoke(office, Instant.now(), "lost").requireSuccess();
    office.kill();

    for (Path file : listAccessFiles(officeData)) {
      byte[] content = Files.readAllBytes(file);
      Files.write(file, new byte[content.length]);
      Path backup = directory.resolve("backup-" + file.getFileName());
      KEEL.runCommand("backup", "--data", officeData, "--to", backup).requireSuccess();
      assertFailure(
          KEEL.runCommand("verify", "--data", backup), 1, file.getFileName() + " is corrupt");
      assertThat(queryPeer("devices", backup)).containsPattern("revoked .* lost");

      office = startPeer("office", "--join", oldInvitation);
      assertThat(getStatuses(office)).containsEntry("lost", "revoked");
      waitUntil("the copy is restored", () -> Arrays.equals(Files.readAllBytes(file), content));
      office.kill();
    }
  }

  @Test
  void backupWithoutItsAccessFilesFailsVerificationAndAdmitsNoRevokedDevice() throws Exception {
    PeerProcess office = startPeer("office");
    PeerProcess lost = startPeer("lost", "--join", createInvitation(office));
    awaitDeviceCount(office, 2);
    lost.stop();
    revoke(office, Instant.now(), "lost").requireSuccess();
    office.kill();
    Path backup = directory.resolve("backup");
    Path restored = directory.resolve("restored");
    KEEL.runCommand("backup", "--data", officeData, "--to", backup).requireSuccess();
    KEEL.runCommand("verify", "--data", backup).requireSuccess();

    for (Path file : listAccessFiles(backup)) {
      Files.delete(file);
    }

    assertFailure(KEEL.runCommand("verify", "--data", backup), 1, "access is missing");
    KEEL.runCommand("restore", "--from", backup, "--data", restored).requireSuccess();
    assertFailure(KEEL.runCommand("verify", "--data", restored), 1, "access is missing");
    assertFailure(KEEL.runCommand("invite", "--data", restored), 1, "admits no device");
  }

  @Test
  void editThatOnlyARevokedDeviceHasConfirmedIsUnsentAgain() throws Exception {
    PeerProcess office = startPeer("office");
    PeerProcess lost = startPeer("lost", "--join", createInvitation(office));
    awaitDeviceCount(office, 2);
    insertText(office, "only on two devices");
    awaitUnsentEditCount(office, 0);
    lost.stop();

    revoke(office, Instant.now(), "lost").requireSuccess();

    awaitUnsentEditCount(office, 1);
    startPeer("newcomer", "--join", createInvitation(office));
    awaitUnsentEditCount(office, 0);
  }

  @Test
  void peerWithoutAnIntactCopyAcceptsOnlyTheRevocationThatItLost() throws Exception {
    PeerProcess office = startPeer("office");
    String firstInvitation = createInvitation(office);
    PeerProcess dock = startPeer("dock", "--join", firstInvitation);
    PeerProcess first = startPeer("first", "--join", firstInvitation);
    PeerProcess second = startPeer("second", "--join", firstInvitation);
    awaitDeviceCount(office, 4);
    first.stop();
    revoke(office, Instant.now(), "first").requireSuccess();
    awaitStatus(second, "first", "revoked");
    String secondInvitation = createInvitation(office);
    second.stop();
    revoke(office, Instant.now(), "second").requireSuccess();
    awaitStatus(dock, "second", "revoked");
    dock.stop();
    office.stop();
    for (Path file : listAccessFiles(officeData)) {
      Files.write(file, new byte[512]);
    }

    office = startPeer("office", "--join", secondInvitation);
    insertText(office, "confidential edit");

    String address = office.awaitEndpoint().listen();
    assertRefused(second, "cannot link", "--peer", address);
    awaitText(startPeer("dock", "--peer", address), "confidential edit");
    awaitStatus(office, "second", "revoked");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void memberWithConcurrentRevocationsLinksToALaterDevice(boolean isMemberDialing)
      throws Exception {
    PeerProcess office = startPeer("office");
    String invitation = createInvitation(office);
    PeerProcess dock = startPeer("dock", "--join", invitation);
    PeerProcess first = startPeer("first", "--join", invitation);
    PeerProcess second = startPeer("second", "--join", invitation);
    awaitDeviceCount(office, 4);
    awaitDeviceCount(dock, 4);
    first.stop();
    second.stop();
    dock.createClient().setOnline(false);
    revoke(office, Instant.now(), "first").requireSuccess();
    revoke(dock, Instant.now(), "second").requireSuccess();
    dock.createClient().setOnline(true);
    awaitStatus(office, "second", "revoked");
    awaitStatus(dock, "first", "revoked");
    String dockAddress = dock.awaitEndpoint().listen();
    dock.stop();
    revoke(office, Instant.now(), "first").requireSuccess();
    PeerProcess newcomer = startPeer("newcomer", "--join", createInvitation(office));
    awaitStatus(newcomer, "second", "revoked");
    office.stop();

    // Only one end knows an address of the other.
    String newcomerAddress = newcomer.awaitEndpoint().listen();
    dock =
        isMemberDialing
            ? startPeer("dock", "--listen", "127.0.0.2:0", "--peer", newcomerAddress)
            : startPeer("dock", "--listen", dockAddress);
    insertText(dock, "dock edit");

    awaitText(newcomer, "dock edit");
  }

  @Test
  void revocationsMergeAlthoughOneExcludesTheOtherIssuer() throws Exception {
    PeerProcess office = startPeer("office");
    String invitation = createInvitation(office);
    PeerProcess lost = startPeer("lost", "--join", invitation);
    awaitDeviceCount(office, 2);
    lost.stop();
    Instant lossTime = Instant.now();
    PeerProcess dock = startPeer("dock", "--join", invitation);
    awaitDeviceCount(office, 3);
    awaitDeviceCount(dock, 3);
    assertFailure(revoke(dock, lossTime, "lost", "--exclude-recent"), 1, "every other device");
    PeerClient dockClient = dock.createClient();
    dockClient.setOnline(false);
    revoke(office, lossTime, "lost", "--exclude-recent").requireSuccess();
    revoke(dock, Instant.now(), "lost").requireSuccess();
    insertText(office, "office edit");

    dockClient.setOnline(true);
    waitUntil(
        "the excluded peer has both revocations",
        () ->
            dockClient.sendRequest("GET", "/invitation", null).body().contains("separated peers"));
    assertThat(dockClient.getExport("all")).doesNotContain("office edit");
    office.stop();
    revoke(dock, Instant.now(), "lost").requireSuccess();
    startPeer("office", "--peer", dock.awaitEndpoint().listen());

    awaitText(dock, "office edit");
  }

  @Test
  void joinWaitsWhileOnlyAMemberWithoutTheRevocationAnswers() throws Exception {
    PeerProcess office = startPeer("office");
    PeerProcess dock = startPeer("dock", "--join", createInvitation(office));
    PeerProcess lost = startPeer("lost", "--join", createInvitation(office));
    awaitDeviceCount(office, 3);
    lost.stop();
    office.createClient().setOnline(false);
    revoke(office, Instant.now(), "lost").requireSuccess();
    String[] options = {
      "--join", createInvitation(office), "--peer", dock.awaitEndpoint().listen()
    };

    try (PeerProcess joiner = PeerProcess.launch(KEEL, directory.resolve("joiner"), options)) {
      waitUntil("the joiner is refused", () -> joiner.readLog().contains("different secrets"));
      Thread.sleep(3_000); // Longer than the grace period after a refusal.
      office.createClient().setOnline(true);

      awaitStatus(joiner, "lost", "revoked");
    }
  }

  @Test
  void excludedDeviceIsReportedByARetryAndIsNoSourceForARejoin() throws Exception {
    PeerProcess office = startPeer("office");
    PeerProcess lost = startPeer("lost", "--join", createInvitation(office));
    awaitDeviceCount(office, 2);
    lost.stop();
    Instant lossTime = Instant.now();
    startPeer("spare", "--join", createInvitation(office));
    awaitDeviceCount(office, 3);
    revoke(office, lossTime, "lost", "--exclude-recent").requireSuccess();
    String retryOutput = revoke(office, lossTime, "lost", "--exclude-recent").requireSuccess();
    office.stop();

    assertFailure(KEEL.runCommand("rejoin", "--data", officeData), 1, "knows no other peer");
    assertThat(retryOutput).containsPattern("excluded .* spare");
  }

  @Test
  void rejoinWaitsWhileOnlyARevokedDeviceAndAnotherServiceAnswer() throws Exception {
    PeerProcess office = startPeer("office");
    PeerProcess dock = startPeer("dock", "--join", createInvitation(office));
    PeerProcess lost = startPeer("lost", "--join", createInvitation(office));
    awaitDeviceCount(office, 3);
    revoke(office, Instant.now(), "lost").requireSuccess();
    awaitStatus(dock, "lost", "revoked");
    dock.createClient().setOnline(false);
    insertText(dock, "dock edit");
    office.stop();
    KEEL.runCommand("init", "--data", directory.resolve("other")).requireSuccess();
    String[] options = {
      "--peer", lost.awaitEndpoint().listen(), "--peer", startPeer("other").awaitEndpoint().listen()
    };
    queryPeer("rejoin", officeData);

    try (PeerProcess joiner = PeerProcess.launch(KEEL, officeData, options)) {
      waitUntil(
          "the other manual's peer is refused",
          () -> joiner.readLog().contains("different manuals"));
      Thread.sleep(3_000); // Longer than the grace period after a refusal.
      assertThat(joiner.isAlive()).isTrue();
      assertFailure(KEEL.runCommand("invite", "--data", officeData), 1, "waits to fetch");
      dock.createClient().setOnline(true);

      awaitText(joiner, "dock edit");
    }
  }

  @Test
  void revokedPeerIssuesNothingAndReportsItsRefusalWhileStopped() throws Exception {
    PeerProcess office = startPeer("office");
    PeerProcess lost = startPeer("lost", "--join", createInvitation(office));
    Path data = lost.getDataDirectory();
    awaitDeviceCount(office, 2);
    revoke(office, Instant.now(), "lost").requireSuccess();
    waitUntil("the peer is refused", () -> queryPeer("status", data).contains("REFUSED"));

    assertFailure(KEEL.runCommand("invite", "--data", data), 1, "has been revoked");
    assertFailure(revoke(lost, Instant.now(), "office"), 1, "has been revoked");
    lost.stop();
    assertFailure(KEEL.runCommand("invite", "--data", data), 1, "has been revoked");
    assertFailure(KEEL.runCommand("rejoin", "--data", data), 1, "has been revoked");
    assertThat(queryPeer("status", data)).containsPattern("REFUSED +this device has been revoked");

    Files.delete(data.resolve("device.key"));
    assertThat(queryPeer("status", data)).doesNotContain("REFUSED");
  }

  @Test
  void revokedPeerIssuesNothingAfterAnOfflineRestart() throws Exception {
    PeerProcess office = startPeer("office");
    PeerProcess lost = startPeer("lost", "--join", createInvitation(office));
    Path data = lost.getDataDirectory();
    awaitDeviceCount(office, 2);
    awaitDeviceCount(lost, 2);
    revoke(office, Instant.now(), "lost").requireSuccess();
    waitUntil("the peer is refused", () -> queryPeer("status", data).contains("REFUSED"));
    lost.stop();
    office.stop();

    lost = startPeer("lost");

    assertThat(queryPeer("status", data)).containsPattern("REFUSED +this device has been revoked");
    assertFailure(KEEL.runCommand("invite", "--data", data), 1, "has been revoked");
    assertFailure(revoke(lost, Instant.now(), "office"), 1, "has been revoked");
  }

  @Test
  void stoppedPeerReportsItsExclusionUntilItIsAdmittedAgain() throws Exception {
    PeerProcess office = startPeer("office");
    startPeer("lost", "--join", createInvitation(office)).stop();
    Instant lossTime = Instant.now();
    PeerProcess spare = startPeer("spare", "--join", createInvitation(office));
    Path data = spare.getDataDirectory();
    awaitDeviceCount(office, 3);
    revoke(office, lossTime, "lost", "--exclude-recent").requireSuccess();
    waitUntil("the peer is refused", () -> queryPeer("status", data).contains("REFUSED"));
    assertFailure(KEEL.runCommand("invite", "--data", data), 1, "needs a new invitation");
    spare.stop();
    assertThat(queryPeer("status", data)).contains("needs a new invitation");
    assertFailure(KEEL.runCommand("invite", "--data", data), 1, "needs a new invitation");
    assertFailure(KEEL.runCommand("rejoin", "--data", data), 1, "needs a new invitation");

    insertText(office, "later edit");
    spare = startPeer("spare", "--join", createInvitation(office));
    awaitText(spare, "later edit");
    assertThat(queryPeer("status", data)).doesNotContain("REFUSED");
    spare.stop();

    assertThat(queryPeer("status", data)).doesNotContain("REFUSED");
  }

  @Test
  void revocationWaitsForTheDeviceKey() throws Exception {
    PeerProcess office = startPeer("office");
    startPeer("lost", "--join", createInvitation(office));
    awaitDeviceCount(office, 2);
    office.stop();
    // The key cannot load while its path is a directory.
    Path deviceKey = officeData.resolve("device.key");
    Files.delete(deviceKey);
    Files.createDirectory(deviceKey);
    office.restart();
    PeerClient client = office.createClient();
    Map<String, Object> body = createRevocationBody();

    try (var executor = Executors.newSingleThreadExecutor()) {
      var reply = executor.submit(() -> client.sendRequest("POST", "/revocations", body));
      Thread.sleep(1_000); // Lets the request arrive before the key.
      Files.delete(deviceKey);
      reply.get().requireSuccess();
    }

    assertThat(getStatuses(office)).containsEntry("lost", "revoked");
  }

  @Test
  void retriedRevocationKeepsTheSecret() throws Exception {
    PeerProcess office = startPeer("office");
    startPeer("lost", "--join", createInvitation(office));
    awaitDeviceCount(office, 2);
    PeerClient client = office.createClient();
    Map<String, Object> body = createRevocationBody();
    client.sendRequest("POST", "/revocations", body, "Idempotency-Key", "key").requireSuccess();
    byte[] expected = Invitation.parse(createInvitation(office)).getSecret();

    client.sendRequest("POST", "/revocations", body, "Idempotency-Key", "key").requireSuccess();

    assertThat(Invitation.parse(createInvitation(office)).getSecret()).isEqualTo(expected);
    startPeer("new", "--join", createInvitation(office));
    awaitDeviceCount(office, 3);
    client.sendRequest("POST", "/revocations", body, "Idempotency-Key", "key").requireSuccess();
    assertThat(Invitation.parse(createInvitation(office)).getSecret()).isEqualTo(expected);

    Map<String, Object> otherBody = new HashMap<>(body);
    otherBody.put("devices", List.of("new"));
    client
        .sendRequest("POST", "/revocations", otherBody, "Idempotency-Key", "key")
        .requireSuccess();
    assertThat(Invitation.parse(createInvitation(office)).getSecret()).isNotEqualTo(expected);
  }

  @Test
  void invalidRequestsChangeNothing() throws Exception {
    Path otherData = directory.resolve("other");
    Path otherKey = directory.resolve("other.key");
    assertFailure(
        KEEL.runCommand("init", "--data", otherData, "--admin-key", otherData.resolve("key")),
        1,
        "is inside");
    assertFailure(
        KEEL.runCommand("init", "--data", otherData, "--admin-key", keyFile), 1, "exists");
    KEEL.runCommand("init", "--data", otherData, "--admin-key", otherKey).requireSuccess();
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(otherKey)))
        .isEqualTo("rw-------");
    PeerProcess office = startPeer("office");
    PeerProcess lost = startPeer("lost", "--join", createInvitation(office));
    awaitDeviceCount(lost, 2);
    awaitDeviceCount(office, 2);
    Instant now = Instant.now();

    assertFailure(revoke(office, now, "absent"), 1, "matches 0 devices");
    assertFailure(revoke(office, now, "office"), 1, "is this peer");
    assertFailure(revoke(office, now.plusSeconds(3600), "lost"), 1, "in the future");
    assertFailure(revoke(office, "yesterday", "lost"), 2, "is not a time");
    keyFile = otherKey;
    assertFailure(revoke(lost, now, "office"), 1, "not the administrator key");
    Files.writeString(otherKey, Files.readString(otherKey).substring(0, 60));
    assertFailure(revoke(lost, now, "office"), 1, "mistyped or incomplete");

    assertThat(queryPeer("devices", officeData))
        .containsPattern("linked .* lost")
        .containsPattern("self .* office");
    assertThat(queryPeer("devices", lost.getDataDirectory())).doesNotContain("revoked");
  }

  /** Starts the stopped {@code peer}, edits on it, and stops it once another peer refuses it. */
  private void assertRefused(PeerProcess peer, String reason, String... options) throws Exception {
    int logLength = peer.readLog().length();
    Path data = peer.getDataDirectory();
    PeerProcess started = startPeer(data.getFileName().toString(), options);
    insertText(started, "unauthorized edit");
    waitUntil("the peer is refused", () -> started.readLog().indexOf(reason, logLength) >= 0);
    assertThat(started.createClient().getExport("all")).doesNotContain("confidential edit");
    assertThat(started.createClient().getStatus().get("receivedBytes").asLong()).isZero();
    if (reason.contains("revoked")) {
      assertThat(queryPeer("status", data))
          .containsPattern("REFUSED +this device has been revoked");
    }
    started.stop();
  }

  private PeerProcess startPeer(String name, String... options) throws Exception {
    return workspace.startPeer(
        KEEL.withEnvironment("KEEL_DEVICE_NAME", name), directory.resolve(name), options);
  }

  private CommandResult revoke(PeerProcess peer, Object lossTime, String... arguments)
      throws Exception {
    List<Object> command = new ArrayList<>(List.of("revoke", "--data", peer.getDataDirectory()));
    command.addAll(List.of("--admin-key", keyFile, "--lost-since", lossTime));
    Stream.of(arguments).forEach(command::add);
    return KEEL.runCommand(command.toArray());
  }

  private Map<String, Object> createRevocationBody() throws IOException {
    return Map.of(
        "adminKey",
        Files.readString(keyFile),
        "devices",
        List.of("lost"),
        "lostSince",
        Instant.now().toString());
  }

  private static List<Path> listAccessFiles(Path data) throws IOException {
    try (Stream<Path> files = Files.list(data)) {
      List<Path> copies =
          files.filter(file -> file.getFileName().toString().startsWith("access")).toList();
      assertThat(copies).hasSize(2);
      return copies;
    }
  }

  private static String createInvitation(PeerProcess peer) throws Exception {
    return queryPeer("invite", peer.getDataDirectory()).strip();
  }

  private static void insertText(PeerProcess peer, String text) throws Exception {
    peer.createClient().postEdit(createInsert("root", text));
  }

  private static void awaitText(PeerProcess peer, String text) throws Exception {
    PeerClient client = peer.createClient();
    waitUntil("the peer shows " + text, () -> client.getExport("manual").contains(text));
  }

  private static void awaitUnsentEditCount(PeerProcess peer, int editCount) throws Exception {
    PeerClient client = peer.createClient();
    waitUntil(
        "unsentEditCount is " + editCount,
        () -> client.getStatus().get("unsentEditCount").asInt() == editCount);
  }

  private static void awaitDeviceCount(PeerProcess peer, int deviceCount) throws Exception {
    waitUntil("the peer knows all devices", () -> getStatuses(peer).size() == deviceCount);
  }

  private static void awaitStatus(PeerProcess peer, String name, String status) throws Exception {
    waitUntil(name + " is " + status, () -> status.equals(getStatuses(peer).get(name)));
  }

  private static Map<String, String> getStatuses(PeerProcess peer)
      throws IOException, InterruptedException {
    Map<String, String> statuses = new HashMap<>();
    for (JsonNode device : peer.createClient().getJson("/devices").get("devices")) {
      statuses.put(device.get("name").asText(), device.get("status").asText());
    }
    return statuses;
  }
}
