package keel.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.ByteArrayInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import javax.xml.parsers.DocumentBuilderFactory;
import keel.core.document.Document;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.w3c.dom.Element;
import org.w3c.dom.Node;

/** Compares real manuals with their exports, as libxml2 and the JDK's parser read them. */
class CorpusTest {
  private static final Set<String> LISTINGS =
      Set.of("programlisting", "screen", "literallayout", "codeblock", "verbatimText");

  @TempDir Path directory;

  @BeforeEach
  void requireCorpus() {
    XmlFixture.assumeCorpus();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "docbook5/suse-ha/book_administration.xml",
        "docbook5/suse-ha-ja/article_installation.xml",
        "docbook4/gnucash/index.docbook",
        "docbook4/intro-linux/abook.xml",
        "docbook4/author-guide/LDP-Author-Guide.xml",
        "docbook4/howto/Italian-HOWTO.xml",
        "docbook4/howto/Glibc-Install-HOWTO.xml"
      })
  void docBookExportEqualsItsSource(String name) throws Exception {
    assumeTrue(Files.isDirectory(Path.of("/usr/share/xml/docbook/schema/dtd/4.5")));
    assertRoundTrip(XmlFixture.CORPUS.resolve(name));
  }

  @Test
  void s1000dExportEqualsItsSource() throws Exception {
    try (Stream<Path> paths = Files.walk(XmlFixture.CORPUS.resolve("s1000d"))) {
      List<Path> files = paths.filter(path -> path.toString().matches("(?i).*\\.xml")).toList();
      assertThat(files).isNotEmpty();
      for (Path file : files) {
        assertRoundTrip(file);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"User_Guide,24", "Integrator_admin,59", "master_control,76", "proposal_template,13"})
  void ditaArchiveEqualsItsSourceFiles(String name, int minimumFileCount) throws Exception {
    Path sources = XmlFixture.CORPUS.resolve("dita/thunderbird");
    Document document = XmlFixture.importDocument(sources.resolve(name + ".ditamap"));
    int fileCount = 0;
    try (ZipInputStream archive =
        new ZipInputStream(
            new ByteArrayInputStream(XmlFixture.exportBytes(document, ExportFormat.ZIP)))) {
      for (ZipEntry entry = archive.getNextEntry(); entry != null; entry = archive.getNextEntry()) {
        String source =
            Files.readString(sources.resolve(entry.getName())).replace("&nbsp;", "&#160;");
        Path expected = Files.writeString(directory.resolve("source.xml"), source);
        assertSameItems(listItems(archive.readAllBytes()), listItems(Files.readAllBytes(expected)));
        fileCount++;
      }
    }
    assertThat(fileCount).isGreaterThanOrEqualTo(minimumFileCount);
    assertStableExport(document);
  }

  private void assertRoundTrip(Path file) throws Exception {
    Path expanded = directory.resolve("expanded.xml");
    XmlFixture.runProgram(
        List.of(
            "xmllint",
            "--nonet",
            "--noent",
            "--loaddtd",
            "--xinclude",
            "--dropdtd",
            "--output",
            expanded.toString(),
            file.toString()));
    Document document = XmlFixture.importDocument(file);
    Map<String, String> files = XmlFixture.exportFiles(document);
    String export = files.getOrDefault("manual.xml", files.get(file.getFileName().toString()));
    assertSameItems(listItems(export.getBytes(UTF_8)), listItems(Files.readAllBytes(expanded)));
    assertStableExport(document);
  }

  /** A second round trip changes nothing, and each link of the HTML export has its anchor. */
  private void assertStableExport(Document document) throws Exception {
    byte[] export = XmlFixture.exportBytes(document, ExportFormat.XML);
    Document second =
        XmlFixture.importDocument(Files.write(directory.resolve("export.xml"), export));
    assertSameItems(listItems(XmlFixture.exportBytes(second, ExportFormat.XML)), listItems(export));
    String page = XmlFixture.exportText(document, ExportFormat.HTML);
    assertThat(findValues(page, " id=\"([^\"]*)\""))
        .containsAll(findValues(page, " href=\"#([^\"]*)\""));
  }

  private static Set<String> findValues(String text, String regex) {
    return Pattern.compile(regex)
        .matcher(text)
        .results()
        .map(match -> match.group(1))
        .collect(Collectors.toSet());
  }

  private static void assertSameItems(List<String> actual, List<String> expected) {
    int index = 0;
    while (index < Math.min(actual.size(), expected.size())
        && actual.get(index).equals(expected.get(index))) {
      index++;
    }
    int start = Math.max(0, index - 3);
    assertThat(actual.subList(start, Math.min(actual.size(), index + 3)))
        .isEqualTo(expected.subList(start, Math.min(expected.size(), index + 3)));
  }

  /** Lists tags, comments, instructions and text, whose white space is exact within listings. */
  private static List<String> listItems(byte[] xml) throws Exception {
    DocumentBuilderFactory factory = DocumentBuilderFactory.newDefaultInstance();
    factory.setCoalescing(true);
    factory.setFeature("http://apache.org/xml/features/nonvalidating/load-external-dtd", false);
    List<String> items = new ArrayList<>();
    appendItems(factory.newDocumentBuilder().parse(new ByteArrayInputStream(xml)), false, items);
    return items;
  }

  private static void appendItems(Node parent, boolean isListing, List<String> items) {
    for (Node node = parent.getFirstChild(); node != null; node = node.getNextSibling()) {
      if (node instanceof Element element) {
        Map<String, String> attributes = new TreeMap<>();
        for (int index = 0; index < element.getAttributes().getLength(); index++) {
          Node attribute = element.getAttributes().item(index);
          attributes.put(attribute.getNodeName(), attribute.getNodeValue());
        }
        attributes.keySet().removeIf(name -> name.startsWith("xmlns"));
        items.add("<" + element.getTagName() + attributes);
        appendItems(element, isListing || LISTINGS.contains(element.getTagName()), items);
        items.add(">");
      } else if (node.getNodeType() == Node.TEXT_NODE) {
        String text =
            isListing ? node.getNodeValue() : node.getNodeValue().replaceAll("\\s+", " ").trim();
        if (!text.isEmpty()) {
          items.add(text);
        }
      } else if (node.getNodeType() != Node.DOCUMENT_TYPE_NODE
          && !node.getNodeName().equals("keel-export")) {
        items.add(node.getNodeName() + " " + node.getNodeValue());
      }
    }
  }
}
