package keel.formats;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import keel.core.Operation;
import keel.core.document.Document;
import keel.formats.approval.SectionContent;
import keel.formats.approval.SectionReader;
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
