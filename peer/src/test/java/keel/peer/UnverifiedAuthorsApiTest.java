package keel.peer;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import keel.core.Attribution;
import keel.core.Id;
import keel.core.Operation;
import keel.storage.EditReceipt;
import keel.storage.Replica;
import keel.storage.directory.DataDirectory;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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

  /** See journal/bugs/old-release-forges-verified-author.md. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void authorThatAnEarlierReleaseSavedUnfilteredIsUnverified() throws Exception {
    enrolPerson(peer, addPerson("Ada", "author"));
    JsonNode key =
        peer.sendGet("/people").getJson().at("/items/0/credentials").findParents("device").stream()
            .filter(credential -> credential.get("kind").asText().equals("key"))
            .findFirst()
            .orElseThrow();
    String keyId = key.get("id").asText().replace("-", "").substring(0, 16);
    peer.close();
    Id edit = saveUnfiltered(new Attribution("Ada", keyId, "01234567").encode());
    peer = PeerFixture.startPeer(directory.resolve("first"), null);

    assertThat(peer.sendGet("/edits/" + edit + "/origin").getJson().get("author").asText())
        .isEqualTo("Ada (unverified)");
  }

  /** Saves an edit as release 0.3.0 does, whose API passes on any {@code author}. */
  private Id saveUnfiltered(String author) {
    PeerThreads threads = new PeerThreads();
    try {
      DataDirectory data = new DataDirectory(directory.resolve("first"));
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
