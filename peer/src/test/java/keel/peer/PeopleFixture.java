package keel.peer;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.http.HttpRequest;
import java.nio.file.Path;
import keel.core.NodeContent;
import keel.formats.importer.ImportedManual;
import keel.peer.access.AdminKey;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A peer whose manual has an administrator key and no people yet. */
abstract class PeopleFixture {
  static final String PASSPHRASE = "correct horse";
  static final String INSERT =
      "{'author':'Mallory','operations':[{'op':'insert','parent':'root','node':{'type':'para','text':'45 Nm'}}]}";

  @TempDir Path directory;
  final AdminKey adminKey = AdminKey.generate();
  PeerFixture peer;

  @BeforeEach
  void startPeer() throws Exception {
    Manuals.createManual(
        directory.resolve("first"),
        new ImportedManual(NodeContent.of("book", "Manual", "")),
        adminKey);
    peer = PeerFixture.startPeer(directory.resolve("first"), null);
  }

  @AfterEach
  void stopPeer() {
    peer.close();
  }

  JsonNode addPerson(String name, String role) throws Exception {
    return peer.sendPost(
            "/people",
            "{'name':'%s','roles':['%s'],'adminKey':'%s'}".formatted(name, role, adminKey.encode()))
        .getJson();
  }

  static String enrolPerson(PeerFixture target, JsonNode person) throws Exception {
    return target
        .sendPost(
            "/enrolments",
            "{'code':%s,'passphrase':'%s'}".formatted(person.get("code"), PASSPHRASE))
        .getJson()
        .get("token")
        .asText();
  }

  static PeerFixture.Reply postAs(PeerFixture target, String token, String path, String body)
      throws Exception {
    return target.sendRequest(
        target
            .createRequest(path)
            .setHeader("Authorization", "Bearer " + token)
            .POST(HttpRequest.BodyPublishers.ofString(body.replace('\'', '"'))));
  }

  static JsonNode getAs(PeerFixture target, String token, String path) throws Exception {
    return target
        .sendRequest(target.createRequest(path).setHeader("Authorization", "Bearer " + token))
        .getJson();
  }
}
