package keel.peer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code POST /import/file}. A browser test covers Word files, with the product's own jars. */
class FileImportTest {
  private static final String MAP = "<map><title>Pumps</title><mapref href='sub.ditamap'/></map>";
  private static final Map<String, String> DITA_FILES =
      Map.of(
          "pumps/main.ditamap", MAP,
          "pumps/sub.ditamap", "<map><topicref href='topics/a.dita'/></map>",
          "pumps/topics/a.dita",
              "<topic id='a'><title>Seal</title><body><p>50 Nm</p><image href='a.svg'/><image href='b.png'/></body></topic>",
          "pumps/topics/a.svg", "<svg/>");

  @TempDir Path directory;

  @Test
  void archiveIsImportedOnceWithItsPicturesAndWarnings() throws Exception {
    HttpRequest.BodyPublisher archive = BodyPublishers.ofByteArray(createArchive(DITA_FILES));
    JsonNode first = null;
    for (int attempt = 0; attempt < 2; attempt++) {
      try (PeerFixture peer =
          attempt == 0
              ? PeerFixture.createManual(directory)
              : PeerFixture.startPeer(directory, null)) {
        JsonNode reply =
            peer.sendRequest(
                    peer.createRequest("/import/file?name=a.zip")
                        .header("idempotency-key", "k")
                        .POST(archive))
                .getJson();
        first = first == null ? reply : first;
        assertThat(reply).isEqualTo(first);
        assertThat(peer.getChildren("root")).containsExactly(reply.get("node").asText());
        assertThat(PeerFixture.listStrings(reply.get("warnings")))
            .hasSize(2)
            .startsWith("a.zip: only main.ditamap and the files that it refers to are imported")
            .last()
            .asString()
            .startsWith("a.zip/pumps/topics/a.dita:1: the picture \"b.png\"");
        assertThat(peer.exportDocument("html")).contains("50 Nm", "data:image/svg+xml");
      }
    }
  }

  @Test
  void fileGoesBeforeOrAfterASibling() throws Exception {
    try (PeerFixture peer = PeerFixture.createManual(directory)) {
      String third = importChapter(peer, "");
      String first = importChapter(peer, "&before=" + third);
      String second = importChapter(peer, "&before=" + third);
      String fourth = importChapter(peer, "&after=" + third);
      String picture =
          postFile(peer, "a.svg", "<svg/>".getBytes(UTF_8)).getJson().get("node").asText();
      assertThat(peer.getChildren("root")).containsExactly(first, second, third, fourth, picture);
    }
  }

  @Test
  void refusedFileChangesNothing() throws Exception {
    Path otherFile = Files.writeString(directory.resolve("other.xml"), "<para>Private</para>");
    String include =
        "<chapter xmlns:xi='http://www.w3.org/2001/XInclude'><xi:include href='%s'/></chapter>"
            .formatted(otherFile);
    byte[] archive = createArchive(DITA_FILES);
    try (PeerFixture peer = PeerFixture.createManual(directory.resolve("data"))) {
      String before = peer.getExport("all");
      postFile(peer, "..", archive).assertError(400, "bad_request", "expected a file name");
      postFile(peer, "a.xml", "<a>\n<b></a>".getBytes(UTF_8))
          .assertError(400, "bad_request", "a.xml:2");
      postFile(peer, "a.xml", include.getBytes(UTF_8)).assertError(400, "bad_request", "other.xml");
      postFile(peer, "a.ditamap", MAP.getBytes(UTF_8))
          .assertError(400, "bad_request", "ZIP archive");
      postFile(peer, "a.tiff", archive)
          .assertError(400, "bad_request", "a.tiff has an unsupported type");
      postFile(peer, "a.zip&parent=a-1", archive).assertError(404, "unknown_node", "a-1");
      postFile(peer, "a.zip", Arrays.copyOf(archive, archive.length - 30))
          .assertError(400, "bad_request", "damaged");
      postFile(peer, "a.zip", createArchive(Map.of("../a.xml", "<a/>")))
          .assertError(400, "bad_request", "outside the archive");
      postFile(peer, "a.zip", createArchive(Map.of("a.xml", "<a/>", "b.xml", "<b/>")))
          .assertError(400, "bad_request", "several main files, such as a.xml and b.xml");
      assertThat(peer.getExport("all")).isEqualTo(before);
    }
  }

  private static String importChapter(PeerFixture peer, String position) throws Exception {
    byte[] content = "<chapter><title>Pumps</title><para>Text</para></chapter>".getBytes(UTF_8);
    return postFile(peer, "a.xml" + position, content).getJson().get("node").asText();
  }

  private static PeerFixture.Reply postFile(PeerFixture peer, String query, byte[] content)
      throws Exception {
    return peer.sendRequest(
        peer.createRequest("/import/file?name=" + query).POST(BodyPublishers.ofByteArray(content)));
  }

  private static byte[] createArchive(Map<String, String> files) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (ZipOutputStream zip = new ZipOutputStream(bytes)) {
      for (Map.Entry<String, String> file : files.entrySet()) {
        zip.putNextEntry(new ZipEntry(file.getKey()));
        zip.write(file.getValue().getBytes(UTF_8));
      }
    }
    return bytes.toByteArray();
  }
}
