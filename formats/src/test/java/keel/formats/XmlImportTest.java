package keel.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.FutureTask;
import keel.core.Edit;
import keel.core.EmptyNodeStore;
import keel.core.Id;
import keel.core.Mark;
import keel.core.NodeContent;
import keel.core.Operation;
import keel.core.Position;
import keel.core.document.Document;
import keel.formats.importer.ImportException;
import keel.formats.importer.ImportOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class XmlImportTest {
  private static final String XI = " xmlns:xi='http://www.w3.org/2001/XInclude'";

  @TempDir Path directory;

  @Test
  void mapsTitlesMarksObjectsAndTextBetweenBlocks() throws IOException {
    NodeContent root =
        importText(
            "<section><title>Pump</title><para>\n Open <emphasis>a</emphasis><emphasis>b</emphasis>\n"
                + " <!--c--><screen> x\n y</screen> then &mdash; close </para></section>");
    NodeContent paragraph = root.children().getFirst();
    assertThat(root.label()).isEqualTo("Pump");
    assertThat(paragraph.text()).isEqualTo("Open ab \uFFFC");
    assertThat(paragraph.marks())
        .containsExactly(
            new Mark(5, 6, "emphasis", Map.of()),
            new Mark(6, 7, "emphasis", Map.of()),
            new Mark(8, 9, "#comment", Map.of("keel-object", "c")));
    assertThat(paragraph.children())
        .containsExactly(
            NodeContent.of("screen", "", " x\n y"),
            NodeContent.of("#text", "", "then \u2014 close"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "UTF-16", "ISO-8859-15", "windows-1252"})
  void readsDeclaredEncodings(String encoding) throws IOException {
    String xml =
        "<?xml version='1.0' encoding='"
            + encoding
            + "'?>\r\n<book><title>\u20AC\r\n\u00E9</title></book>";
    Path file = Files.writeString(directory.resolve("book.xml"), xml, Charset.forName(encoding));
    assertThat(Formats.importFile(file).root().label()).isEqualTo("\u20AC \u00E9");
  }

  @Test
  void resolvesPointersTextIncludesAndFallbacks() throws IOException {
    Files.writeString(
        directory.resolve("parts.xml"), "<book><para id='a'>A</para><para>B</para></book>");
    Files.writeString(directory.resolve("code.txt"), "a < b\r\n");
    NodeContent root =
        importText(
            "<section"
                + XI
                + "><xi:include href='parts.xml' xpointer='a'/>"
                + "<xi:include href='parts.xml' xpointer='element(/1/2)'/>"
                + "<screen><xi:include href='code.txt' parse='text'/></screen>"
                + "<xi:include href='no.xml'><xi:fallback><para>C</para></xi:fallback></xi:include></section>");
    assertThat(root.children())
        .extracting(NodeContent::text)
        .containsExactly("A", "B", "a < b\n", "C");
  }

  @Test
  void namesFileLineAndCause() throws IOException {
    assertRefused("<book>\n<para></book>", "book.xml:2: ", "</para>");
    assertRefused(
        "<!DOCTYPE book SYSTEM 'no.dtd'>\n<book>\n&pump;</book>", "book.xml:3: ", "&pump;");
    assertRefused(
        "<!DOCTYPE book SYSTEM 'no.dtd'>\n<book role='&pump;'/>", "book.xml:2: ", "&pump;");
    assertRefused(
        "<book" + XI + ">\n<xi:include href='no.xml'/></book>", "book.xml:2: ", "does not exist");
    assertRefused(
        "<book" + XI + "><xi:include href='book.xml'/></book>", "book.xml:1: ", "includes itself");
    assertRefused("<map>\n<topicref href='no.dita'/></map>", "book.xml:2: ", "does not exist");
    Files.writeString(
        directory.resolve("part.xml"), "<para>\n\ncaf\u00E9 au lait</para>", ISO_8859_1);
    assertRefused(
        "<!DOCTYPE book [<!ENTITY a SYSTEM 'part.xml'>]><book>&a;</book>", "part.xml:3: ", "0xE9");
  }

  @Test
  void readsNothingOutsideTheSourceTree() throws IOException {
    Path outside = Files.writeString(directory.resolve("outside.xml"), "<para>outside</para>");
    Path tree = Files.createDirectory(directory.resolve("tree"));
    Files.createSymbolicLink(tree.resolve("link.xml"), outside);
    for (String reference : List.of("../outside.xml", "link.xml", outside.toUri().toString())) {
      for (String xml :
          List.of(
              "<book" + XI + "><xi:include href='" + reference + "'/></book>",
              "<!DOCTYPE book [<!ENTITY a SYSTEM '" + reference + "'>]><book>&a;</book>")) {
        Path file = Files.writeString(tree.resolve("book.xml"), xml);
        assertThatThrownBy(() -> Formats.importFile(file))
            .hasMessageContaining("outside the source tree");
        assertThat(
                Formats.importFile(file, new ImportOptions(directory, _ -> {}, null))
                    .root()
                    .children())
            .hasSize(1);
      }
    }
  }

  @Test
  void boundsExpansionAndNesting() {
    StringBuilder entities = new StringBuilder("<!ENTITY e0 'text'>");
    for (int level = 1; level < 12; level++) {
      entities.append("<!ENTITY e" + level + " '" + ("&e" + (level - 1) + ";").repeat(10) + "'>");
    }
    assertRefused("<!DOCTYPE book [" + entities + "]><book>&e11;</book>", "book.xml:1: ", "limit");
    assertRefused("<section>".repeat(600), "book.xml:1: ", "limit of 500");
  }

  @Test
  @Timeout(
      value = 60,
      threadMode = Timeout.ThreadMode.SEPARATE_THREAD) // The listener never replies.
  void neverConnectsToAUrl() throws IOException {
    try (ServerSocketChannel listener = ServerSocketChannel.open()) {
      listener
          .bind(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0))
          .configureBlocking(false);
      for (String scheme : List.of("http", "https", "ftp")) {
        String url = "'" + scheme + "://127.0.0.1:" + listener.socket().getLocalPort() + "/a.xml'";
        for (String xml :
            List.of(
                "<book" + XI + "><xi:include href=" + url + "/></book>",
                "<book" + XI + "><xi:include parse='text' href=" + url + "/></book>",
                "<!DOCTYPE book [<!ENTITY a SYSTEM " + url + ">]><book>&a;</book>",
                "<!DOCTYPE book SYSTEM " + url + "><book>&a;</book>",
                "<!DOCTYPE book [<!ENTITY % p SYSTEM " + url + ">%p;]><book>&a;</book>")) {
          assertRefused(xml, "book.xml:1: ", "never uses the network");
        }
        assertThat(importText("<!DOCTYPE book SYSTEM " + url + "><book/>").type())
            .isEqualTo("book");
        assertThat(importText("<map><topicref href=" + url + "/></map>").children()).hasSize(1);
      }
      assertThat(listener.accept()).isNull();
    }
  }

  @Test
  void readsAPipeWhosePrologExceedsEveryBuffer() throws Exception {
    String comment = "<!--" + "x".repeat(100_000) + "-->";
    String text = "y".repeat(100_000);
    createPipe();
    assertThat(importPipe("<!DOCTYPE para [" + comment + "]><para>" + text + "</para>").text())
        .isEqualTo(text);
  }

  @Test
  void boundsParameterEntities() throws IOException {
    StringBuilder entities = new StringBuilder("<!ENTITY % p0 'text'>");
    for (int level = 1; level < 12; level++) {
      entities.append("<!ENTITY % p" + level + " '" + ("%p" + (level - 1) + ";").repeat(10) + "'>");
    }
    Files.writeString(directory.resolve("local.dtd"), entities);
    assertRefused("<!DOCTYPE book SYSTEM 'local.dtd'><book/>", "book.xml:1: ", "limit");
  }

  @Test
  void boundsParameterEntitiesOfAPipe() throws Exception {
    // Small enough to succeed, rather than exhaust the heap, if the limit is not applied.
    Files.writeString(
        directory.resolve("local.dtd"),
        "<!ENTITY % a '" + "x".repeat(5000) + "'><!ENTITY % b '" + "%a;".repeat(1000) + "'>");
    createPipe();
    assertThatThrownBy(() -> importPipe("<!DOCTYPE book SYSTEM 'local.dtd'><book/>"))
        .hasMessageContainingAll("pipe.xml:1: ", "limit");
  }

  @Test
  void relabelKeepsTheMarkupOfATitle() throws IOException {
    Document document =
        XmlFixture.createDocument(
            importText("<section><title>Use <command>ls</command> now</title><para/></section>"));
    XmlFixture.applyEdit(document, new Operation.Relabel(document.getRootId(), "Use ls later"));
    assertThat(XmlFixture.exportText(document, ExportFormat.XML))
        .contains("<title>Use <command>ls</command> later</title>");
  }

  @Test
  void exportShowsWhereARetainedNodeIsIncomplete() throws IOException {
    Document first = Document.open(EmptyNodeStore.INSTANCE, 1, new SplittableRandom(1));
    Document second = Document.open(EmptyNodeStore.INSTANCE, 2, new SplittableRandom(2));
    NodeContent root =
        importText(
            "<book><chapter><title>A</title><warning><para>Hot</para></warning></chapter>"
                + "<chapter><title>B</title><para>Open the valve</para></chapter></book>");
    second.integrate(
        List.of(XmlFixture.applyEdit(first, new Operation.Insert(null, Position.LAST, root))));
    List<Id> chapters = first.getChildren(first.getRootId());
    Edit deletion = XmlFixture.applyEdit(first, new Operation.Delete(chapters.get(0)));
    Id paragraph = second.getChildren(chapters.get(1)).getFirst();
    first.integrate(
        List.of(
            XmlFixture.applyEdit(
                second, new Operation.Move(paragraph, chapters.get(0), Position.LAST))));
    second.integrate(List.of(deletion));
    for (ExportFormat format : List.of(ExportFormat.XML, ExportFormat.HTML)) {
      assertThat(XmlFixture.exportText(first, format))
          .isEqualTo(XmlFixture.exportText(second, format))
          .containsSubsequence(
              format == ExportFormat.XML
                  ? "open-conflicts=\"1\" retained-nodes=\"1\""
                  : "Retained nodes",
              "[INCOMPLETE: 1 deleted item is missing here.]",
              "Open the valve")
          .doesNotContain("Hot");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"md", "docx"})
  void pandocConvertsInBothDirections(String extension) throws Exception {
    String markdown =
        "# Pumps\n\nTighten to **50 Nm**.\n\n1.  Drain\n2.  Open\n\n| Bolt | Torque |\n|---|---|\n| M8 | 25 |\n";
    String source = directory.resolve("source." + extension).toString();
    String result = directory.resolve("result." + extension).toString();
    Path xml = directory.resolve("manual.xml");
    XmlFixture.runProgram(
        List.of(
            "pandoc",
            Files.writeString(directory.resolve("input.md"), markdown).toString(),
            "-o",
            source));
    XmlFixture.runProgram(
        List.of("pandoc", "--standalone", "--to", "docbook5", source, "-o", xml.toString()));
    Files.write(xml, XmlFixture.exportBytes(XmlFixture.importDocument(xml), ExportFormat.XML));
    XmlFixture.runProgram(List.of("pandoc", "--from", "docbook", xml.toString(), "-o", result));
    assertThat(XmlFixture.runProgram(List.of("pandoc", "--to", "gfm", result)))
        .containsSubsequence("# Pumps", "**50 Nm**", "1.  Drain", "2.  Open", "| Bolt", "| M8");
  }

  private NodeContent importText(String xml) throws IOException {
    return Formats.importFile(Files.writeString(directory.resolve("book.xml"), xml)).root();
  }

  private void createPipe() throws Exception {
    XmlFixture.runProgram(List.of("mkfifo", directory.resolve("pipe.xml").toString()));
  }

  private NodeContent importPipe(String xml) throws IOException {
    Path pipe = directory.resolve("pipe.xml");
    Thread.ofPlatform().daemon().start(new FutureTask<>(() -> Files.writeString(pipe, xml)));
    return Formats.importFile(pipe).root();
  }

  private void assertRefused(String xml, String location, String cause) {
    assertThatThrownBy(() -> importText(xml))
        .isInstanceOf(ImportException.class)
        .hasMessageContainingAll(location, cause);
  }
}
