package keel.peer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.File;
import java.io.InputStream;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.Stream;
import javax.xml.parsers.SAXParserFactory;
import keel.formats.Formats;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.xml.sax.InputSource;
import org.xml.sax.helpers.DefaultHandler;

/** Two peers edit an imported manual while disconnected, merge, and export the same valid XML. */
@Timeout(300)
class ConcurrentExportTest {
  private static final Path CORPUS =
      Path.of(System.getenv().getOrDefault("KEEL_CORPUS", "../../shared/corpus"));
  private static final Path SCHEMAS = Path.of("/usr/share/xml/docbook/schema");
  private static final String SCHEMA_5_2 = "/org/docbook/schemas/docbook/5.2CR5/rng/docbook.rng";
  private static final int EDIT_COUNT = 80;
  private static final List<String> TYPES =
      List.of("para", "section", "warning", "step", "listitem", "row");

  private record Exports(String original, String merged) {}

  @TempDir Path directory;

  @Test
  void demoManualStaysValid() throws Exception {
    Exports exports =
        mergeRandomEdits(Path.of("../cli/src/main/resources/keel/cli/demo-manual.jsonl"));
    assertThat(listErrors(SCHEMAS.resolve("rng/5.0/docbook.rng"), exports.merged)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "docbook4/gnucash/index.docbook",
        "docbook4/intro-linux/abook.xml",
        "docbook4/author-guide/LDP-Author-Guide.xml",
        "docbook4/howto/Italian-HOWTO.xml",
        "docbook4/howto/Glibc-Install-HOWTO.xml"
      })
  void docBook4StaysValid(String name) throws Exception {
    String xml = mergeRandomEdits(findCorpusFile(name)).merged;
    assertThat(listErrors(SCHEMAS.resolve("dtd/4.5/docbookx.dtd"), xml)).isEmpty();
  }

  /** The sources link to ids in other books, which a validator reports as errors. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "docbook5/suse-ha/book_administration.xml",
        "docbook5/suse-ha-ja/article_installation.xml"
      })
  void docBook52StaysValidExceptForLinksToOtherBooks(String name) throws Exception {
    Exports exports = mergeRandomEdits(findCorpusFile(name));
    Path schema = directory.resolve("docbook.rng");
    try (InputStream input = getClass().getResourceAsStream(SCHEMA_5_2)) {
      Files.copy(input, schema);
    }
    assertThat(listErrors(schema, exports.original))
        .allMatch(error -> error.endsWith("without matching ID"))
        .containsAll(listErrors(schema, exports.merged));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "dita/thunderbird/User_Guide.ditamap",
        "s1000d/stylesheets/DMC-S1000DXSL-A-00-00-00-00A-040A-A_001-01_EN-GB.xml"
      })
  void otherVocabulariesStayWellFormed(String name) throws Exception {
    SAXParserFactory factory = SAXParserFactory.newDefaultNSInstance();
    factory.setFeature("http://apache.org/xml/features/nonvalidating/load-external-dtd", false);
    String xml = mergeRandomEdits(findCorpusFile(name)).merged;
    factory.newSAXParser().parse(new InputSource(new StringReader(xml)), new DefaultHandler());
  }

  private static Path findCorpusFile(String name) {
    assumeTrue(Files.isDirectory(CORPUS), "the corpus is not beside the checkout");
    return CORPUS.resolve(name);
  }

  /** Asserts that both peers export the same text, which has the insertions of each. */
  private Exports mergeRandomEdits(Path source) throws Exception {
    Manuals.createManual(directory.resolve("office"), Formats.importFile(source));
    try (PeerFixture office = PeerFixture.startPeer(directory.resolve("office"), null);
        PeerFixture laptop =
            PeerFixture.startPeer(directory.resolve("laptop"), office.getInvitation())) {
      PeerFixture.waitUntil(
          "the memory area", () -> laptop.getStatus().get("hasMemoryArea").asBoolean());
      String original = office.exportDocument("xml");
      List<JsonNode> allNodes =
          office.getExport("manual").lines().skip(1).map(PeerFixture::parseJson).toList();
      // Both peers edit the same sample, so that their edits conflict in a large manual too.
      SplittableRandom random = new SplittableRandom(1);
      List<JsonNode> nodes =
          random.ints(EDIT_COUNT, 0, allNodes.size()).mapToObj(allNodes::get).toList();
      laptop.setOnline(false);
      applyRandomEdits(office, "fromOffice", nodes, random);
      applyRandomEdits(laptop, "fromLaptop", nodes, random);
      laptop.setOnline(true);
      office.waitUntilIdentical(laptop);

      assertThat(office.sendGet("/conflicts").getJson().get("items")).isNotEmpty();
      assertThat(laptop.exportDocument("html")).isEqualTo(office.exportDocument("html"));
      String merged = office.exportDocument("xml");
      assertThat(merged)
          .isEqualTo(laptop.exportDocument("xml"))
          .contains("fromOffice", "fromLaptop");
      return new Exports(original, merged);
    }
  }

  private static void applyRandomEdits(
      PeerFixture peer, String word, List<JsonNode> nodes, SplittableRandom random)
      throws Exception {
    int acceptedCount = 0;
    for (int index = 0; index < EDIT_COUNT; index++) {
      JsonNode node = nodes.get(random.nextInt(nodes.size()));
      JsonNode other = nodes.get(random.nextInt(nodes.size()));
      String operation =
          switch (random.nextInt(9)) {
            case 0 -> "{'op':'delete','node':'%1$s'}";
            case 1, 2 -> "{'op':'move','node':'%1$s','parent':'%2$s'}";
            case 3 -> "{'op':'relabel','node':'%1$s','label':'%3$s'}";
            case 4 -> "{'op':'text','node':'%1$s','offset':0,'insert':'%3$s <&> '}";
            case 5 -> "{'op':'addMark','node':'%1$s','from':0,'to':3,'type':'emphasis'}";
            case 6 -> "{'op':'splitText','node':'%1$s','offset':2}";
            default -> "{'op':'insert','parent':'%1$s','node':{'type':'%4$s','text':'%3$s'}}";
          };
      PeerFixture.Reply reply =
          peer.sendEdit(
              operation.formatted(
                  node.get("id").asText(),
                  other.get(random.nextBoolean() ? "id" : "parent").asText(),
                  word,
                  TYPES.get(random.nextInt(TYPES.size()))));
      // A cycle, or a range beyond the text, is refused.
      assertThat(reply.status()).as(reply.body()).isIn(200, 400, 409);
      acceptedCount += reply.status() == 200 ? 1 : 0;
    }
    assertThat(acceptedCount).isGreaterThan(EDIT_COUNT / 2);
  }

  /** Returns the validator's distinct messages, without locations; skips the test without it. */
  private Set<String> listErrors(Path schema, String xml) throws Exception {
    List<String> command =
        new ArrayList<>(
            schema.toString().endsWith(".rng")
                ? List.of("jing")
                : List.of("xmllint", "--nonet", "--noout", "--huge", "--dtdvalid"));
    assumeTrue(
        Files.exists(schema)
            && Stream.of(System.getenv("PATH").split(File.pathSeparator, -1))
                .anyMatch(entry -> Files.isExecutable(Path.of(entry, command.getFirst()))),
        command.getFirst() + " or " + schema + " is not installed");
    command.add(schema.toString());
    command.add(Files.writeString(directory.resolve("export.xml"), xml).toString());
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    Set<String> errors = new TreeSet<>();
    output
        .lines()
        .filter(line -> line.matches(".*(error|fatal) ?: .*"))
        .forEach(line -> errors.add(line.replaceAll("^\\S*export\\.xml\\S* |; expected .*", "")));
    assertThat(process.waitFor() == 0).as(output).isEqualTo(errors.isEmpty());
    return errors;
  }
}
