package keel.formats;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import keel.core.Mark;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.document.Document;
import keel.formats.approval.SectionContent;
import keel.formats.approval.SectionReader;
import keel.formats.xml.Reserved;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SectionContentTest {
  private static final String TOPIC =
      """
      <topic id="t"><title>Pump</title><body><note id="hot" type="warning">Hot oil</note></body>
        <topic id="seal"><title>Seal</title><body>
          <p>Tighten to 10<sup>2</sup> Nm.<fn>Dry</fn></p>
          <table><tgroup cols="1"><tbody><row><entry>M8</entry></row></tbody></tgroup></table>
          <p conref="#oil/grade"/>
        </body></topic>
        <topic id="oil"><title>Oil</title><body><p id="grade">SAE 40</p></body></topic>
      </topic>""";

  @TempDir Path directory;

  /** A change of these lines outdates the stored approvals of every manual. */
  @Test
  void hashOfVersionOneIsFixed() throws IOException {
    Document document = importTopic(TOPIC.replaceAll("<table>.*</table>", ""));

    assertThat(SectionContent.hashLines(readSection(document, "Seal").lines()))
        .isEqualTo("1-TkgLw3sLq9Nx5ABLfRiKGlnQz22QFtqLa_aChXQRGtg");
  }

  /** The page lowers the digit, as that of format 4 did, but a reference now reads otherwise. */
  @Test
  void approvalOfFormatFourCoversASubscriptButNoFusedReference() throws IOException {
    Document document =
        importTopic(
            """
            <topic id="t"><title>Pump</title><topic id="bore"><title>Bore</title><body>
            <p id="size">Ream 25<sub>0</sub></p></body></topic>
            <topic id="pin"><title>Pin</title><body><p><xref href="#bore/size"/></p></body></topic></topic>""");
    List<SectionContent.Line> lines = readSection(document, "Bore").lines();
    List<SectionContent.Line> formerLines =
        lines.stream()
            .map(
                line ->
                    new SectionContent.Line(
                        line.node(), line.text().replace("_", ""), line.markup(), List.of()))
            .toList();

    assertThat(lines.getLast().text()).isEqualTo("Ream 25_0");
    assertThat(lines.getLast().markup()).doesNotContain("#text");
    assertThat(SectionContent.listHashes(lines)).contains(SectionContent.hashLines(formerLines));
    assertThat(readSection(document, "Pin").lines().getLast().formatFourText())
        .isEqualTo("Ream 25_0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SAE 40", "Hot oil", "M8"})
  void hashCoversReusedInheritedAndTabularText(String text) throws IOException {
    Document document = importTopic(TOPIC);
    String before = SectionContent.hashLines(readSection(document, "Seal").lines());

    XmlFixture.applyEdit(
        document, new Operation.Splice(XmlFixture.findNode(document, text).id(), 0, 1, "X", null));

    assertThat(SectionContent.hashLines(readSection(document, "Seal").lines()))
        .isNotEqualTo(before);
  }

  @ParameterizedTest
  @ValueSource(strings = {"Limit 99 bar.", "Limit <subscript>10</subscript> bar."})
  void hashCoversAReferencedFootnoteOfAnotherSection(String footnote) throws IOException {
    Document document =
        XmlFixture.importDocument(
            Files.writeString(
                directory.resolve("book.xml"),
                """
                <book xmlns="http://docbook.org/ns/docbook" version="5.0"><title>Manual</title>
                  <chapter><title>Pumps</title>
                    <para>See<footnote xml:id="limit"><para>Limit 10 bar.</para></footnote></para></chapter>
                  <chapter><title>Hull</title><warning><para>Vent<footnoteref linkend="limit"/></para></warning>
                    <section><title>Plating</title><para>Weld</para></section></chapter>
                </book>"""));
    Supplier<List<String>> hashSections =
        () ->
            Stream.of("Hull", "Plating")
                .map(title -> SectionContent.hashLines(readSection(document, title).lines()))
                .toList();
    List<String> before = hashSections.get();
    NodeView holder = XmlFixture.findNode(document, "See" + Mark.OBJECT_CHARACTER);
    XmlFixture.applyEdit(document, new Operation.Splice(holder.id(), 0, 1, "s", null));
    assertThat(hashSections.get()).isEqualTo(before);

    Map<String, String> attributes = new HashMap<>(holder.marks().getFirst().attributes());
    attributes.put(Reserved.OBJECT, "<para>" + footnote + "</para>");
    XmlFixture.applyEdit(
        document, new Operation.AddMark(holder.id(), new Mark(3, 4, "footnote", attributes), null));

    assertThat(hashSections.get()).doesNotContainAnyElementsOf(before);
    assertThat(readSection(document, "Hull").lines())
        .anyMatch(line -> line.text().matches(".*\\[Footnote: .*Limit (99|10) bar.*"));
  }

  @Test
  void hashCoversAReferencedFootnoteNode() throws IOException {
    Document document =
        importTopic(
            """
            <topic id="t"><title>Pump</title><body><fn id="f"><p>Dry <xref href="#t/f"/></p><p>10 bar</p></fn></body>
              <topic id="seal"><title>Seal</title><body><p>Test<xref href="#t/f">*</xref></p></body></topic>
            </topic>""");
    String before = SectionContent.hashLines(readSection(document, "Seal").lines());

    XmlFixture.applyEdit(
        document,
        new Operation.Splice(XmlFixture.findNode(document, "10 bar").id(), 0, 2, "99", null));

    assertThat(SectionContent.hashLines(readSection(document, "Seal").lines()))
        .isNotEqualTo(before);
  }

  @Test
  void defectsAreListed() throws IOException {
    Document document =
        importTopic(
            """
            <topic id="t"><title>Pump</title><body><note type="warning"><p/></note><note type="caution"><p>Hot</p></note>
              <p conref="#t/absent"/><p>See <xref href="#t/absent"/>.</p><p>A <image href="a.png"/></p><image href="b.png"/>
            </body></topic>""");

    assertThat(readSection(document, "Pump").defects())
        .map(defect -> defect.kind().name())
        .containsExactly(
            "BROKEN_REFERENCE",
            "BROKEN_REFERENCE",
            "MISSING_PICTURE",
            "MISSING_PICTURE",
            "EMPTY_WARNING");
    assertThat(readSection(importTopic(TOPIC), "Seal").defects()).isEmpty();
  }

  private Document importTopic(String xml) throws IOException {
    return XmlFixture.importDocument(Files.writeString(directory.resolve("pump.dita"), xml));
  }

  private static SectionContent readSection(Document document, String title) {
    SectionReader reader = new SectionReader(document);
    return reader.readSection(
        reader.presenter.tree.findSection(XmlFixture.findNode(document, title)).id());
  }
}
