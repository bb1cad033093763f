package keel.peer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import keel.core.Mark;
import keel.core.NodeContent;
import keel.formats.importer.ImportedManual;
import keel.storage.blob.BlobStore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BlobApiTest {
  private static final String UNKNOWN_HASH = "ab".repeat(32);

  @TempDir Path directory;

  @Test
  void pictureIsUnsentUntilAnotherPeerStoresItAlsoAfterARestart() throws Exception {
    Path laptopData = directory.resolve("laptop");
    try (PeerFixture office = PeerFixture.createManual(directory.resolve("office"))) {
      String hash;
      try (PeerFixture laptop = PeerFixture.startPeer(laptopData, office.getInvitation())) {
        office.setOnline(false);
        hash = storeSvg(laptop, "pump");
        String node = insertImage(laptop, hash);
        laptop.applyEdit("{'op':'delete','node':'%s'}", node);
        assertThat(getCount(laptop, "unsentEditCount")).isEqualTo(3);
      }
      try (PeerFixture laptop = PeerFixture.startPeer(laptopData, null)) {
        assertThat(getCount(laptop, "unsentBlobCount")).isOne();
        office.sendGet("/blobs/" + hash).assertError(503, "blob_unavailable", hash);
        office.setOnline(true);
        PeerFixture.waitUntil("the confirmation", () -> getCount(laptop, "unsentBlobCount") == 0);
      }
      assertThat(office.sendGet("/blobs/" + hash).body()).isEqualTo(formatSvg("pump"));
    }
  }

  @Test
  void joinerHasEveryPictureOnceNoneIsMissing() throws Exception {
    try (PeerFixture office = PeerFixture.createManual(directory.resolve("office"))) {
      String replaced = storeSvg(office, "old");
      String node = insertImage(office, replaced);
      office.applyEdit(
          "{'op':'setAttribute','node':'%s','name':'blob','value':'%s'}",
          node, storeSvg(office, "new"));
      try (PeerFixture joiner =
          PeerFixture.startPeer(directory.resolve("joiner"), office.getInvitation())) {
        PeerFixture.waitUntil("all pictures", () -> getCount(joiner, "missingBlobCount") == 0);
        joiner.setOnline(false);

        assertThat(joiner.sendGet("/blobs/" + replaced).body()).isEqualTo(formatSvg("old"));
        assertThat(joiner.exportDocument("html"))
            .contains("data:image/svg")
            .isEqualTo(office.exportDocument("html"));
      }
    }
  }

  @Test
  void missingPictureIsCountedAndFailsAnExportUnlessAllowed() throws Exception {
    try (PeerFixture peer = PeerFixture.createManual(directory)) {
      peer.insertNode(
          "root",
          "{'type':'para','text':'%1$s','attributes':{'checksum':'%1$s'}}"
              .formatted("cd".repeat(32)));
      insertImage(peer, UNKNOWN_HASH);
      assertThat(getCount(peer, "missingBlobCount")).isOne();
      for (String format : List.of("html", "xml", "zip")) {
        peer.sendGet("/export?format=" + format)
            .assertError(503, "blob_unavailable", "--allow-missing");
      }
      assertThat(peer.exportDocument("html&allowMissing=true")).contains("[MISSING PICTURE");
    }
    try (PeerFixture peer = PeerFixture.startPeer(directory, null)) {
      assertThat(getCount(peer, "missingBlobCount")).isOne();
      peer.applyEdit("{'op':'delete','node':'%s'}", peer.getChildren("root").getLast());
      PeerFixture.waitUntil("a scan", () -> getCount(peer, "missingBlobCount") == 0);
    }
  }

  @Test
  void holderOfAnEditWithoutItsPictureIsFetching() throws Exception {
    try (PeerFixture peer = PeerFixture.createManual(directory)) {
      String edit =
          peer.applyEdit(
                  "{'op':'insert','parent':'root','node':{'type':'image','attributes':{'blob':'%s'}}}",
                  UNKNOWN_HASH)
              .get("edit")
              .asText();

      assertThat(
              peer.sendGet("/edits/" + edit + "/holders")
                  .getJson()
                  .at("/devices/0/fetching")
                  .asBoolean())
          .isTrue();
    }
  }

  @Test
  void missingPictureInAnInlineObjectIsCounted() throws Exception {
    String xml = "<imageobject><imagedata blob=\"" + UNKNOWN_HASH + "\"/></imageobject>";
    Mark mark = new Mark(0, 1, "inlinemediaobject", Map.of("keel-object", xml));
    NodeContent root =
        new NodeContent(
            "para", "", String.valueOf(Mark.OBJECT_CHARACTER), Map.of(), List.of(mark), List.of());
    Manuals.createManual(directory, new ImportedManual(root));

    try (PeerFixture peer = PeerFixture.startPeer(directory, null)) {
      assertThat(getCount(peer, "missingBlobCount")).isOne();
    }
  }

  @Test
  void damagedAndDeletedFilesAreFetchedAgain() throws Exception {
    Path data = directory.resolve("office");
    try (PeerFixture office = PeerFixture.createManual(data);
        PeerFixture _ =
            PeerFixture.startPeer(directory.resolve("laptop"), office.getInvitation())) {
      String damaged = storeSvg(office, "damaged");
      String deleted = storeSvg(office, "deleted");
      PeerFixture.waitUntil("the confirmation", () -> getCount(office, "unsentBlobCount") == 0);
      Files.writeString(data.resolve("blobs/" + damaged), "x", StandardOpenOption.APPEND);
      Files.delete(data.resolve("blobs/" + deleted));

      assertThat(office.sendGet("/blobs/" + damaged).body()).isEqualTo(formatSvg("damaged"));
      assertThat(office.sendGet("/blobs/" + deleted).body()).isEqualTo(formatSvg("deleted"));
      assertThat(office.getStatus().get("repairs").toString()).contains(damaged, deleted);
      assertThat(new BlobStore(data).listBlobs().hashes()).containsOnly(damaged, deleted);
      assertThat(new BlobStore(data).verifyBlobs()).isEmpty();
    }
  }

  @Test
  void onlyPicturesAreStoredAndAnSvgIsServedInASandbox() throws Exception {
    try (PeerFixture peer = PeerFixture.createManual(directory)) {
      peer.sendBlob("text/html", "<html/>".getBytes(UTF_8))
          .assertError(415, "unsupported_type", "expected PNG");
      peer.sendBlob("image/png", new byte[0]).assertError(400, "bad_request", "empty");
      peer.sendGet("/blobs/manifest").assertError(400, "bad_request", "64 lower-case");
      String hash = peer.storeBlob("image/png", formatSvg("misnamed").getBytes(UTF_8));

      var headers =
          PeerFixture.CLIENT
              .send(
                  peer.createRequest("/blobs/" + hash).build(),
                  HttpResponse.BodyHandlers.discarding())
              .headers();

      assertThat(headers.firstValue("content-type")).contains("image/svg+xml");
      assertThat(headers.firstValue("content-security-policy").orElseThrow())
          .contains("default-src 'none'", "sandbox");
    }
  }

  @Test
  void picturesThatADeletedManualHasLeftReachNoOtherManual() throws Exception {
    Path reused = Files.createDirectory(directory.resolve("reused"));
    try (PeerFixture first = PeerFixture.createManual(directory.resolve("first"));
        PeerFixture second = PeerFixture.createManual(directory.resolve("second"))) {
      String hash = storeSvg(first, "private");
      Files.move(directory.resolve("first/blobs"), reused.resolve("blobs"));

      assertThatThrownBy(() -> PeerFixture.createManual(reused))
          .hasMessageContaining("another manual");
      assertThatThrownBy(() -> PeerFixture.startPeer(reused, second.getInvitation()))
          .hasMessageContaining("another manual");
      try (PeerFixture joiner = PeerFixture.startPeer(reused, first.getInvitation())) {
        assertThat(joiner.sendGet("/blobs/" + hash).body()).isEqualTo(formatSvg("private"));
      }
    }
  }

  @Test
  void missingPictureOfAReleaseIsCountedAfterItsDeletion() throws Exception {
    try (PeerFixture peer = PeerFixture.createManual(directory)) {
      String hash = storeSvg(peer, "pump");
      String node = insertImage(peer, hash);
      peer.sendPost("/releases", "{'name':'A'}").getJson();
      peer.applyEdit("{'op':'delete','node':'%s'}", node);
      Files.delete(directory.resolve("blobs/" + hash));
    }
    try (PeerFixture peer = PeerFixture.startPeer(directory, null)) {
      assertThat(getCount(peer, "missingBlobCount")).isOne();
    }
  }

  @Test
  void missingPictureOfAReleaseBeforeTheLatestSixteenIsCounted() throws Exception {
    try (PeerFixture peer = PeerFixture.createManual(directory)) {
      String hash = storeSvg(peer, "pump");
      String node = insertImage(peer, hash);
      peer.sendPost("/releases", "{'name':'A'}").getJson();
      peer.applyEdit("{'op':'delete','node':'%s'}", node);
      for (int index = 0; index < 21; index++) {
        peer.sendPost("/releases", "{'name':'R" + index + "'}").getJson();
        assertThat(peer.sendGet("/export?release=R" + index).status()).isEqualTo(200);
      }
      Files.delete(directory.resolve("blobs/" + hash));
    }
    Files.writeString(directory.resolve("release-pictures"), "damaged");
    try (PeerFixture peer = PeerFixture.startPeer(directory, null)) {
      PeerFixture.waitUntil("the scan of release A", () -> getCount(peer, "missingBlobCount") == 1);
    }

    // The status of a stopped peer needs only the cached scan.
    Files.move(directory.resolve("states"), directory.resolve("evicted-states"));
    ByteArrayOutputStream status = new ByteArrayOutputStream();
    Manuals.writeStatus(directory, status);
    assertThat(status.toString(UTF_8)).contains("\"missingBlobCount\":1");
  }

  private static int getCount(PeerFixture peer, String field) throws Exception {
    return peer.getStatus().required(field).asInt();
  }

  private static String insertImage(PeerFixture peer, String hash) throws Exception {
    return peer.insertNode("root", "{'type':'image','attributes':{'blob':'" + hash + "'}}")
        .getFirst();
  }

  private static String storeSvg(PeerFixture peer, String id) throws Exception {
    return peer.storeBlob("image/svg+xml", formatSvg(id).getBytes(UTF_8));
  }

  private static String formatSvg(String id) {
    return "<svg id='" + id + "'/>";
  }
}
