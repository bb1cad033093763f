package keel.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import keel.core.Blob;
import keel.core.NodeContent;
import keel.formats.importer.ImportedManual;
import keel.peer.access.AdminKey;
import keel.peer.access.Encodings;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExchangeFileTest {
  private static final int SEGMENT_BYTES = 256 << 10;

  @TempDir Path directory;
  private final AdminKey key = AdminKey.generate();
  private PeerFixture office;
  private PeerFixture hull;
  private PeerFixture laptop;

  @BeforeEach
  void startPeers() throws Exception {
    Manuals.createManual(
        directory.resolve("office"), new ImportedManual(NodeContent.of("book", "Manual", "")), key);
    office = PeerFixture.startPeer(directory.resolve("office"), null);
    insertParagraph(office, "Before");
    hull = PeerFixture.startPeer(directory.resolve("hull"), office.getInvitation());
    laptop = PeerFixture.startPeer(directory.resolve("laptop"), office.getInvitation());
    for (PeerFixture peer : List.of(office, hull, laptop)) {
      PeerFixture.waitUntil(
          "three devices", () -> peer.sendGet("/devices").getJson().get("devices").size() == 3);
    }
    PeerFixture.waitUntil("a receipt of the hull", this::hasReceiptOfHull);
    hull.setOnline(false);
  }

  @AfterEach
  void stopPeers() {
    List.of(office, hull, laptop).forEach(PeerFixture::close);
  }

  @Test
  void filesCarryEditsHistoryAndPicturesAndConfirmThem() throws Exception {
    String node = insertParagraph(office, "M12 at 85 Nm");
    for (int index = 0; index < 4200; index++) { // Enough for a composition.
      office.applyEdit("{'op':'relabel','node':'%s','label':'%s'}", node, index);
    }
    String officePicture = insertPicture(office, 1, 1000);
    String hullPicture = insertPicture(hull, 2, 1000);

    JsonNode result = importParts(hull, writeParts(office, hull, "")).getJson();
    assertThat(new OpenApiClient(hull).listViolations("ExchangeJob", result.toString())).isEmpty();
    assertThat(result.get("hasNewEdits").asBoolean()).isTrue();
    assertThat(hull.sendGet("/blobs/" + officePicture).status()).isEqualTo(200);
    assertThat(hull.sendGet("/nodes/" + node + "/history").getJson())
        .isEqualTo(office.sendGet("/nodes/" + node + "/history").getJson());
    assertThat(hull.getStatus().get("unsentEditCount").asInt()).isEqualTo(2);

    importParts(laptop, writeParts(hull, office, "")).getJson();
    office.waitUntilIdentical(hull);
    assertThat(office.sendGet("/blobs/" + hullPicture).status()).isEqualTo(200);
    List<byte[]> answer = writeParts(laptop, hull, "");
    assertThat(answer.getFirst().length).isLessThan(1000);
    importParts(hull, answer).getJson();
    PeerFixture.waitUntil(
        "the confirmation", () -> hull.getStatus().get("unsentEditCount").asInt() == 0);
    assertThat(hull.sendGet("/devices").getJson().get("devices")).hasSize(3);
  }

  @Test
  void importWaitsForTheBurstThatHoldsANodeOfItsEdits() throws Exception {
    String node = insertParagraph(office, "Open the valve");
    importParts(hull, writeParts(office, hull, "")).getJson();
    hull.applyEdit("{'op':'text','node':'%s','offset':0,'insert':'Wear gloves. '}", node);
    String picture = insertPicture(hull, 1, 1000);
    List<byte[]> parts = writeParts(hull, office, "");
    // Nothing renews the burst, so it ends with its lease.
    String body = "{\"nodes\":[\"" + node + "\"]}";
    office
        .sendRequest(office.createRequest("/bursts/tab").PUT(BodyPublishers.ofString(body)))
        .getJson();

    importParts(office, parts).getJson();

    assertThat(office.getExport("all")).isEqualTo(hull.getExport("all"));
    assertThat(office.sendGet("/blobs/" + picture).status()).isEqualTo(200);
  }

  @Test
  void writerWaitsForTheEndOfAWord() throws Exception {
    String node = insertParagraph(office, "Torque to ");
    String path = "/exchange/exports?device=" + getDeviceId(hull);
    typeText(node, "12", "unfinished");
    try (ExecutorService clients = Executors.newCachedThreadPool()) {
      Future<List<byte[]>> parts =
          clients.submit(() -> readParts(office, awaitJob(office, office.sendPost(path, ""))));
      assertThatThrownBy(() -> parts.get(1, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);

      typeText(node, "50 ", "finished");

      importParts(hull, parts.get()).getJson();
    }
    assertThat(hull.getNode(node).get("text").asText()).isEqualTo("Torque to 1250 ");
  }

  private void typeText(String node, String text, String wordState) throws Exception {
    String operation =
        "{'op':'text','node':'%s','offset':%d,'insert':'%s'}"
            .formatted(node, office.getNode(node).get("text").asText().length(), text);
    office
        .sendRequest(
            office
                .createEditRequest(operation)
                .header("Keel-Burst", "tab")
                .header("Keel-Word", wordState))
        .getJson();
  }

  @Test
  void lostRepeatedAndReorderedFilesGiveTheSameManual() throws Exception {
    List<List<byte[]>> files = new ArrayList<>();
    for (int index = 0; index < 3; index++) {
      insertParagraph(office, "Step " + index);
      files.add(writeParts(office, hull, ""));
    }
    for (int index : List.of(2, 0, 2)) {
      importParts(hull, files.get(index)).getJson();
      assertThat(hull.getExport("all")).isEqualTo(office.getExport("all"));
    }
  }

  @Test
  void damagedAndMissingPartsAreNamedAndCanFollowAfterARestart() throws Exception {
    insertPicture(office, 1, 3 * SEGMENT_BYTES);
    List<byte[]> parts = writeParts(office, hull, "&partBytes=" + SEGMENT_BYTES);
    assertThat(parts).hasSize(4);
    String before = hull.getExport("all");
    byte[] damaged = parts.get(1).clone();
    damaged[500] ^= 1;

    importParts(hull, List.of(Arrays.copyOf(parts.get(3), 100), damaged, parts.get(2)))
        .assertError(409, "missing_parts", "part 1, 2, 4 of 4");
    assertThat(hull.getExport("all")).isEqualTo(before);
    office.setOnline(false);
    laptop.setOnline(false);
    hull.close();
    hull = PeerFixture.startPeer(directory.resolve("hull"), null);
    importParts(hull, List.of(parts.get(3), parts.get(0), parts.get(1))).getJson();
    importParts(hull, List.of(parts.get(2))).assertError(409, "invalid_file", "imported already");
    assertThat(hull.getExport("all")).isEqualTo(office.getExport("all"));
  }

  @Test
  void fileThatOmitsACauseMergesNothingAndTheAnswerRepairsThat() throws Exception {
    String cause = insertParagraph(laptop, "Cause");
    office.waitUntilIdentical(laptop);
    laptop.setOnline(false);
    importParts(office, writeParts(laptop, office, "")).getJson();
    office.applyEdit("{'op':'relabel','node':'%s','label':'Effect'}", cause);
    String before = hull.getExport("all");

    importParts(hull, writeParts(office, laptop, ""))
        .assertError(409, "missing_edits", "write a file for");
    assertThat(hull.getExport("all")).isEqualTo(before);
    importParts(office, writeParts(hull, office, "")).getJson();
    importParts(hull, writeParts(office, hull, "")).getJson();
    assertThat(hull.getExport("all")).isEqualTo(office.getExport("all"));
  }

  @Test
  void refusedFileIsNoSightingOfItsWriter() throws Exception {
    insertParagraph(laptop, "Cause");
    office.waitUntilIdentical(laptop);
    importParts(office, writeParts(laptop, office, "")).getJson();
    long writtenMillis = System.currentTimeMillis();

    importParts(hull, writeParts(office, laptop, ""))
        .assertError(409, "missing_edits", "write a file for");
    assertThat(getLastSeenMillis(hull, office)).isLessThan(writtenMillis);

    importParts(hull, writeParts(office, hull, "")).getJson();
    assertThat(getLastSeenMillis(hull, office)).isGreaterThanOrEqualTo(writtenMillis);
  }

  @Test
  void deviceKnownOnlyFromARefusedFileHasNoSightingOnAnyPeer() throws Exception {
    laptop.close();
    laptop = PeerFixture.startPeer(directory.resolve("stranger"), office.getInvitation());
    insertParagraph(office, "Cause");
    office.waitUntilIdentical(laptop);
    importParts(laptop, writeParts(office, laptop, "")).getJson();
    List<byte[]> parts = writeParts(laptop, office, "");
    String writerId = getDeviceId(laptop);
    office.setOnline(false);
    laptop.setOnline(false);
    hull.setOnline(true);
    try (PeerFixture desk =
        PeerFixture.startPeer(directory.resolve("desk"), hull.getInvitation())) {
      importParts(hull, parts).assertError(409, "missing_edits", "write a file for");

      assertThat(getLastSeenMillis(hull, laptop)).isZero();
      PeerFixture.waitUntil(
          "the writer's enrollment", () -> desk.sendGet("/devices").body().contains(writerId));
      assertThat(getLastSeenMillis(desk, laptop)).isZero();
    }
  }

  private static long getLastSeenMillis(PeerFixture observer, PeerFixture observed)
      throws Exception {
    String id = getDeviceId(observed);
    for (JsonNode device : observer.sendGet("/devices").getJson().get("devices")) {
      if (device.get("id").asText().equals(id)) {
        return Instant.parse(device.get("lastSeen").asText()).toEpochMilli();
      }
    }
    throw new AssertionError("no device has the id " + id);
  }

  @Test
  void writerWithoutTheHistorySendsThePicturesOfItsState() throws Exception {
    laptop.close();
    PeerFixture.waitUntil(
        "a receipt of the hull on the office",
        () -> {
          hull.setOnline(true);
          insertParagraph(office, "Confirmed");
          office.waitUntilIdentical(hull);
          hull.setOnline(false);
          PeerFixture.waitUntil(
              "the end of the link",
              () -> office.getStatus().get("connectedPeerCount").asInt() == 0);
          return hasReceiptOfHull();
        });
    String picture = insertPicture(office, 1, 1000);
    office.close();
    Path data = directory.resolve("office");
    StoppedArchive.archiveLog(data);
    for (Path file : StoppedArchive.listArchiveFiles(data)) {
      StoppedArchive.destroyArchiveFile(file);
    }
    Files.createFile(data.resolve("repair-requested"));
    office = PeerFixture.startPeer(data, null);
    assertThat(office.getStatus().get("hasHistory").asBoolean()).isFalse();
    PeerFixture.waitUntil("the stored receipt", this::hasReceiptOfHull);

    importParts(hull, writeParts(office, hull, "")).getJson();

    assertThat(hull.getExport("all")).isEqualTo(office.getExport("all"));
    assertThat(hull.sendGet("/blobs/" + picture).status()).isEqualTo(200);
  }

  @Test
  void fileFillsAReportedGapAndBringsTheHistoryOfAnotherAuthorsBacklog() throws Exception {
    String node = insertParagraph(hull, "M12 at 85 Nm");
    importParts(office, writeParts(hull, office, "")).getJson();
    importParts(hull, writeParts(office, hull, "")).getJson();
    office.close();
    laptop.close();
    hull.close();
    Path data = directory.resolve("hull");
    StoppedArchive.archiveLog(data);
    for (Path file : StoppedArchive.listArchiveFiles(data)) {
      StoppedArchive.destroyArchiveFile(file);
    }
    Files.createFile(data.resolve("repair-requested"));
    hull = PeerFixture.startPeer(data, null);
    hull.setOnline(false);
    office = PeerFixture.startPeer(directory.resolve("office"), null);
    assertThat(hull.getStatus().get("hasHistory").asBoolean()).isFalse();
    for (int index = 0; index < 4200; index++) { // Enough for a composition.
      office.applyEdit("{'op':'relabel','node':'%s','label':'%s'}", node, index);
    }

    importParts(office, writeParts(hull, office, "")).getJson();
    importParts(hull, writeParts(office, hull, "")).getJson();

    assertThat(hull.getStatus().get("hasHistory").asBoolean()).isTrue();
    assertThat(hull.sendGet("/nodes/" + node + "/history").getJson())
        .isEqualTo(office.sendGet("/nodes/" + node + "/history").getJson());
  }

  @Test
  void deviceWithoutAReceiptGetsEverything() throws Exception {
    String picture = insertPicture(office, 1, 1000);
    laptop.close();
    office.close();
    Files.deleteIfExists(directory.resolve("office/receipts"));
    office = PeerFixture.startPeer(directory.resolve("office"), null);
    assertThat(startExport(office, hull, "").getJson().get("since").isNull()).isTrue();

    importParts(hull, writeParts(office, hull, "")).getJson();
    assertThat(hull.getExport("all")).isEqualTo(office.getExport("all"));
    assertThat(hull.sendGet("/blobs/" + picture).status()).isEqualTo(200);
  }

  @Test
  void revokedDeviceNeitherReadsNorDeliversAFile() throws Exception {
    laptop.setOnline(false);
    insertParagraph(laptop, "Accepted");
    importParts(hull, writeParts(laptop, hull, "")).getJson();
    office
        .sendPost(
            "/revocations",
            "{'adminKey':'%s','devices':['%s'],'lostSince':'%s'}"
                .formatted(key.encode(), getDeviceId(laptop), Instant.now()))
        .getJson();
    insertParagraph(office, "Secret");
    insertParagraph(laptop, "Refused");

    importParts(office, writeParts(hull, office, "")).getJson();
    List<byte[]> file = writeParts(office, hull, "");
    importParts(laptop, file).assertError(409, "invalid_file", "cannot decrypt");
    importParts(hull, file).getJson();
    for (PeerFixture member : List.of(office, hull)) {
      importParts(member, writeParts(laptop, member, ""))
          .assertError(409, "access_refused", "revoked");
      startExport(member, laptop, "").assertError(409, "access_refused", "revocation");
      assertThat(member.getExport("all")).contains("Accepted", "Secret").doesNotContain("Refused");
    }
  }

  @Test
  void anotherWriterSendsThePicturesThatTheLatestFileLacked() throws Exception {
    List<byte[]> olderFile = writeParts(hull, office, "");
    byte[] content = {(byte) 0x89, 'P', 'N', 'G', 13, 10, 26, 10};
    String picture = Blob.fromContent("image/png", content).sha256();
    office.insertNode("root", "{'type':'image','attributes':{'blob':'" + picture + "'}}");
    importParts(hull, writeParts(office, hull, "")).getJson();
    office.storeBlob("image/png", content);

    importParts(laptop, writeParts(hull, office, "")).getJson();
    importParts(laptop, olderFile).getJson();
    importParts(hull, writeParts(office, hull, "")).getJson();
    assertThat(hull.sendGet("/blobs/" + picture).status()).isEqualTo(200);
  }

  @Test
  void writerAndHoldersReportAMissingPicture() throws Exception {
    String edit =
        hull.applyEdit(
                "{'op':'insert','parent':'root','node':{'type':'image','attributes':{'blob':'%s'}}}",
                "a".repeat(64))
            .get("edit")
            .asText();
    assertThat(startExport(hull, office, "").getJson().get("missingPictureCount").asInt())
        .isEqualTo(1);

    importParts(office, writeParts(hull, office, "")).getJson();

    String hullId = getDeviceId(hull);
    assertThat(office.sendGet("/edits/" + edit + "/holders").getJson().get("devices"))
        .filteredOn(device -> device.get("id").asText().equals(hullId))
        .singleElement()
        .matches(device -> device.get("holds").asBoolean() && device.get("fetching").asBoolean());
  }

  @Test
  void answerUpdatesHowFarItsWriterIsBehind() throws Exception {
    laptop.close();
    insertParagraph(office, "Step");
    importParts(hull, writeParts(office, hull, "")).getJson();

    importParts(office, writeParts(hull, office, "")).getJson();

    String hullId = getDeviceId(hull);
    assertThat(office.sendGet("/status?detail=true").getJson().get("members"))
        .filteredOn(member -> member.get("id").asText().equals(hullId))
        .singleElement()
        .matches(member -> member.get("missingIdCount").asLong() == 0);
  }

  @Test
  void answerGivesTheBacklogOfAWriterThatWasNeverLinked() throws Exception {
    laptop.close();
    office.close();
    Manuals.copyManual(directory.resolve("office"), directory.resolve("restored"));
    office = PeerFixture.startPeer(directory.resolve("office"), null);
    Files.deleteIfExists(directory.resolve("restored/peers"));
    try (PeerFixture restored = PeerFixture.startPeer(directory.resolve("restored"), null)) {
      for (PeerFixture peer : List.of(office, restored)) {
        PeerFixture.waitUntil(
            "the device key", () -> peer.sendGet("/devices").body().contains("self"));
      }
      importParts(office, writeParts(restored, office, "")).getJson();

      String restoredId = getDeviceId(restored);
      assertThat(listBacklogs(office, restoredId)).containsExactly(0L);
      insertParagraph(office, "Step");
      assertThat(listBacklogs(office, restoredId).getFirst()).isPositive();
    }
  }

  private static List<Long> listBacklogs(PeerFixture observer, String deviceId) throws Exception {
    List<Long> backlogs = new ArrayList<>();
    for (JsonNode member : observer.sendGet("/status?detail=true").getJson().get("members")) {
      if (member.path("id").asText().equals(deviceId)) {
        backlogs.add(member.get("missingIdCount").asLong());
      }
    }
    return backlogs;
  }

  @Test
  void fileOfAnotherManualIsRefused() throws Exception {
    try (PeerFixture other = PeerFixture.createManual(directory.resolve("other"))) {
      uploadPart(other, writeParts(office, hull, "").getFirst())
          .assertError(409, "invalid_file", "another manual");
    }
  }

  @Test
  void alteredFileWithAValidChecksumIsRefused() throws Exception {
    byte[] content = Encodings.removeChecksum(writeParts(office, hull, "").getFirst());
    content[content.length - 100] ^= 1;
    importParts(hull, List.of(Encodings.appendChecksum(content)))
        .assertError(409, "invalid_file", "signature");
  }

  @Test
  void ownFileConfirmsNothing() throws Exception {
    insertParagraph(hull, "Only here");
    importParts(hull, writeParts(hull, office, "")).getJson();
    hull.close();
    office.setOnline(false);
    laptop.setOnline(false);
    hull = PeerFixture.startPeer(directory.resolve("hull"), null);
    assertThat(hull.getStatus().get("unsentEditCount").asInt()).isEqualTo(1);
  }

  private boolean hasReceiptOfHull() throws Exception {
    return !startExport(office, hull, "").getJson().get("since").isNull();
  }

  private static String insertParagraph(PeerFixture peer, String text) throws Exception {
    return peer.insertNode("root", "{'type':'para','text':'" + text + "'}").getFirst();
  }

  private static String insertPicture(PeerFixture peer, long seed, int byteCount) throws Exception {
    byte[] content = new byte[byteCount];
    new Random(seed).nextBytes(content);
    System.arraycopy(new byte[] {(byte) 0x89, 'P', 'N', 'G', 13, 10, 26, 10}, 0, content, 0, 8);
    String hash = peer.storeBlob("image/png", content);
    peer.insertNode("root", "{'type':'image','attributes':{'blob':'" + hash + "'}}");
    return hash;
  }

  private static String getDeviceId(PeerFixture peer) throws Exception {
    for (JsonNode device : peer.sendGet("/devices").getJson().get("devices")) {
      if (device.get("status").asText().equals("self")) {
        return device.get("id").asText();
      }
    }
    throw new AssertionError("no device has the status self");
  }

  private static PeerFixture.Reply startExport(
      PeerFixture writer, PeerFixture recipient, String query) throws Exception {
    return awaitJob(
        writer, writer.sendPost("/exchange/exports?device=" + getDeviceId(recipient) + query, ""));
  }

  private static List<byte[]> writeParts(PeerFixture writer, PeerFixture recipient, String query)
      throws Exception {
    return readParts(writer, startExport(writer, recipient, query));
  }

  private static List<byte[]> readParts(PeerFixture writer, PeerFixture.Reply finishedJob)
      throws Exception {
    JsonNode job = finishedJob.getJson();
    List<byte[]> parts = new ArrayList<>();
    for (int number = 1; number <= job.get("parts").size(); number++) {
      String path = "/exchange/exports/" + job.get("id").asText() + "?part=" + number;
      parts.add(
          PeerFixture.CLIENT
              .send(writer.createRequest(path).build(), BodyHandlers.ofByteArray())
              .body());
    }
    return parts;
  }

  private static PeerFixture.Reply uploadPart(PeerFixture peer, byte[] part) throws Exception {
    return peer.sendRequest(
        peer.createRequest("/exchange/segments").POST(BodyPublishers.ofByteArray(part)));
  }

  /** The last part must be intact. */
  private static PeerFixture.Reply importParts(PeerFixture peer, List<byte[]> parts)
      throws Exception {
    String fileId = null;
    for (byte[] part : parts) {
      fileId = uploadPart(peer, part).getJson().get("file").asText();
    }
    return awaitJob(peer, peer.sendPost("/exchange/imports?file=" + fileId, ""));
  }

  private static PeerFixture.Reply awaitJob(PeerFixture peer, PeerFixture.Reply reply)
      throws Exception {
    while (reply.status() == 200 && !reply.getJson().get("done").asBoolean()) {
      reply = peer.sendGet("/exchange/jobs/" + reply.getJson().get("id").asText());
    }
    return reply;
  }
}
