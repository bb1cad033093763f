package keel.formats;

import static keel.formats.SourceFixture.formatTopic;
import static keel.formats.SourceFixture.importSources;
import static keel.formats.SourceFixture.listIds;
import static keel.formats.SourceFixture.printText;
import static keel.formats.XmlFixture.applyEdit;
import static keel.formats.XmlFixture.exportText;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import keel.core.Id;
import keel.core.Operation;
import keel.core.Position;
import keel.core.document.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A DITA content reference shows all of a text that was split. */
class SplitReuseTest {
  @TempDir Path directory;

  @Test
  void reuseKeepsTheExponentOfASplitOffPart() throws IOException {
    String body =
        "<p><ph id='x'>Oil. Flow 5 m<sup>3</sup></ph></p><p>Reuse <ph conref='#a/x'/></p>";
    Document document = importSources(directory, "a.dita", formatTopic("a", body));
    applyEdit(document, new Operation.SplitText(listIds(document, "p").get(0), 5, null));

    String html = exportText(document, ExportFormat.HTML);

    assertThat(html.substring(html.lastIndexOf("Reuse"))).contains("3</sup>");
  }

  @Test
  void referenceWithPlaceholderTextKeepsTheExponent() throws IOException {
    String body =
        "<p><ph id='x'>Flow 5 m<sup>3</sup></ph></p><p>Reuse <ph conref='#a/x'>flow</ph></p>";
    Document document = importSources(directory, "a.dita", formatTopic("a", body));

    String html = exportText(document, ExportFormat.HTML);

    assertThat(html.substring(html.lastIndexOf("Reuse"))).containsAnyOf("3</sup>", "m³");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "<p id='x'>Hot. Stop. Vent.</p><p>Reuse</p><p conref='#a/x'/>",
        "<p><ph id='x'>Hot. Stop. Vent.</ph> Rest</p><p>Reuse <ph conref='#a/x'/></p>"
      })
  void reuseHasEachPartInPrintAndInXml(String body) throws IOException {
    Document document = importSources(directory, "a.dita", formatTopic("a", body));
    applyEdit(document, new Operation.SplitText(listIds(document, "p").get(0), 5, null));
    applyEdit(document, new Operation.SplitText(listIds(document, "p").get(1), 6, null));

    String xml = exportText(document, ExportFormat.XML);

    assertThat(printText(document)).endsWith("Reuse Hot. Stop. Vent.");
    assertThat(xml).doesNotContain(Operation.SplitText.ORIGIN_ATTRIBUTE);
    assertThat(printText(importSources(directory, "a.dita", xml)))
        .endsWith("Reuse Hot. Stop. Vent.");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "<p id='x'>Stop. Vent.</p><p>Reuse</p><p conref='#a/x'/>",
        "<p><ph id='x'>Stop. Vent.</ph></p><p>Reuse <ph conref='#a/x'/></p>"
      })
  void reuseHasThePartsInTheOrderOfItsSource(String body) throws IOException {
    Document document = importSources(directory, "a.dita", formatTopic("a", body));
    applyEdit(document, new Operation.SplitText(listIds(document, "p").get(0), 6, null));
    Id parent = listIds(document, "body").getFirst();
    applyEdit(document, new Operation.Move(listIds(document, "p").get(1), parent, Position.FIRST));

    assertThat(printText(document)).endsWith("Reuse Vent. Stop.");
  }

  @Test
  void rangeDoesNotGrowWithAPartThatIsMovedOutOfIt() throws IOException {
    String body =
        "<p>Other</p><p id='x'>Stop. Vent.</p><p id='y'>Lock.</p><p>Reuse</p>"
            + "<p conref='#a/x' conrefend='#a/y'/>";
    Document document = importSources(directory, "a.dita", formatTopic("a", body));
    applyEdit(document, new Operation.SplitText(listIds(document, "p").get(1), 6, null));
    Id parent = listIds(document, "body").getFirst();
    applyEdit(document, new Operation.Move(listIds(document, "p").get(2), parent, Position.FIRST));

    assertThat(printText(document)).endsWith("Reuse Stop. Lock.");
  }
}
