package keel.peer;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import keel.core.Attribution;
import keel.core.Id;
import keel.core.Operation;
import keel.storage.EditReceipt;
import keel.storage.Replica;
import keel.storage.directory.DataDirectory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What was edited and released without a sign-in, once the manual has people. */
class UnverifiedAuthorsApiTest extends PeopleFixture {
  @Test
  void everyNameWithoutAKeyIsLabelledUnverified() throws Exception {
    String name = "Ada (verif\u0456ed on 01234567)";
    peer.sendPost("/edits", INSERT.replace("Mallory", name)).getJson();
    addPerson("Ada", "author");

    assertThat(peer.sendGet("/edits").getJson().findValuesAsText("author"))
        .containsExactly(name + " (unverified)");
    assertThat(peer.sendGet("/audit").body()).contains(name + " (unverified)");
  }

  /** The laptop runs an earlier release, while the first peer has people. */
  @ParameterizedTest
  @ValueSource(strings = {"", "\u001f0"})
  void authorThatAnEarlierReleaseSavedUnfilteredIsUnverified(String suffix) throws Exception {
    Path laptopDirectory = directory.resolve("laptop");
    PeerFixture.startPeer(laptopDirectory, peer.getInvitation()).close();
    JsonNode person = addPerson("Ada", "author");
    String token = enrolPerson(peer, person);
    String ownEdit = postAs(peer, token, "/edits", INSERT).getJson().get("edit").asText();
    JsonNode key =
        peer.sendGet("/people").getJson().at("/items/0/credentials").findParents("device").stream()
            .filter(credential -> credential.get("kind").asText().equals("key"))
            .findFirst()
            .orElseThrow();
    String keyId = key.get("id").asText().replace("-", "").substring(0, 16);
    String device = key.get("device").asText().substring(0, 8);
    Id edit =
        saveUnfiltered(laptopDirectory, new Attribution("Ada", keyId, device).encode() + suffix);

    try (PeerFixture laptop = PeerFixture.startPeer(laptopDirectory, peer.getInvitation())) {
      peer.waitUntilIdentical(laptop);
      enrolPerson(laptop, person);
      peer.waitUntilIdentical(laptop);
      for (PeerFixture reader : List.of(peer, laptop)) {
        PeerFixture.waitUntil(
            "the history", () -> reader.getStatus().get("hasHistory").asBoolean());
        assertThat(getAuthor(reader, edit.toString()))
            .isEqualTo(
                suffix.isEmpty()
                    ? "Ada (unverified)"
                    : "Ada %s %s 0 (unverified)".formatted(keyId, device));
        assertThat(getAuthor(reader, ownEdit)).isEqualTo("Ada (verified on " + device + ")");
      }
    }
  }

  @Test
  void authorStaysVerifiedAfterTheManifestOfABackupChangesTheDeviceId() throws Exception {
    String token = enrolPerson(peer, addPerson("Ada", "author"));
    String earlier = postAs(peer, token, "/edits", INSERT).getJson().get("edit").asText();
    peer.close();
    Manuals.copyManual(directory.resolve("first"), directory.resolve("backup"));
    Files.copy(
        directory.resolve("backup/manifest"),
        directory.resolve("first/manifest"),
        StandardCopyOption.REPLACE_EXISTING);
    peer = PeerFixture.startPeer(directory.resolve("first"), null);

    String later = postAs(peer, token, "/edits", INSERT).getJson().get("edit").asText();

    assertThat(getAuthor(peer, later))
        .startsWith("Ada (verified on ")
        .isEqualTo(getAuthor(peer, earlier));
  }

  private static String getAuthor(PeerFixture reader, String edit) throws Exception {
    return reader.sendGet("/edits/" + edit + "/origin").getJson().get("author").asText();
  }

  /** Saves an edit as release 0.3.0 does, whose API passes on any {@code author}. */
  private static Id saveUnfiltered(Path dataDirectory, String author) {
    PeerThreads threads = new PeerThreads();
    try {
      DataDirectory data = new DataDirectory(dataDirectory);
      Replica replica =
          CompletableFuture.supplyAsync(() -> data.open(threads.getStorageEnvironment()), threads)
              .join();
      EditReceipt receipt =
          CompletableFuture.supplyAsync(() -> replica.getDocument().getRootId(), threads)
              .thenComposeAsync(
                  root ->
                      replica.submitEdit(author, List.of(new Operation.Relabel(root, "New")), null),
                  threads)
              .join();
      CompletableFuture.completedFuture(replica).thenComposeAsync(Replica::close, threads).join();
      return receipt.edit();
    } finally {
      threads.stopThreads();
    }
  }

  @Test
  void auditListsAnUnsignedRelease() throws Exception {
    JsonNode release = peer.sendPost("/releases", "{'name':'A','author':'Ada'}").getJson();
    String token = enrolPerson(peer, addPerson("Ada", "publisher"));
    postAs(peer, token, "/releases", "{'name':'B','passphrase':'" + PASSPHRASE + "'}").getJson();

    assertThat(peer.sendGet("/audit").body().lines().map(PeerFixture::parseJson))
        .filteredOn(line -> line.get("type").asText().equals("release"))
        .anyMatch(line -> line.get("id").equals(release.get("id")))
        .map(
            line ->
                String.join(
                    ", ",
                    line.get("name").asText(),
                    line.get("author").asText(),
                    line.get("signature").asText()))
        .containsExactly("B, Ada, valid", "A, Ada (unverified), none");
    assertThat(peer.sendGet("/export?format=html&release=A").body())
        .contains(" by Ada (unverified)");
  }
}
