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
import java.util.List;
import java.util.SplittableRandom;
import keel.core.EmptyNodeStore;
import keel.core.Id;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.Position;
import keel.core.document.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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

  @ParameterizedTest
  @CsvSource({
    "true,false,Vent 2. Stop 3. Open",
    "false,false,Stop 2. Open 3. Vent",
    "true,true,Vent 2. Stop 3. Open",
    "false,true,Stop 2. Open 3. Vent"
  })
  void itemThatPassesAnEndOfItsRangeStaysReused(
      boolean movesFirst, boolean passesOtherItem, String expected) throws IOException {
    Document document =
        SourceFixture.importSources(
            directory,
            "a.dita",
            SourceFixture.formatTopic(
                "a",
                "<ol>%s<li id='s'>Stop</li><li>Vent</li><li id='o'>Open</li>%1$s</ol><p>Reuse</p><ol><li conref='#a/s' conrefend='#a/o'/></ol>"
                    .formatted(passesOtherItem ? "<li>Log</li>" : "")));
    NodeView item = XmlFixture.findNode(document, "Vent");
    XmlFixture.applyEdit(
        document,
        new Operation.Move(item.id(), item.parent(), movesFirst ? Position.FIRST : Position.LAST));
    assertThat(SourceFixture.printText(document)).endsWith("Reuse 1. " + expected);
    assertThat(
            SourceFixture.printText(SourceFixture.reimportArchive(document, directory, "a.dita")))
        .endsWith("Reuse 1. " + expected);
  }

  @Test
  void rangeThatIsSetLaterWithoutSeeingAMoveHasTheNote() throws IOException {
    String body =
        "<ol><li id='s'>Stop</li><li>Lock</li><li id='o'>Open</li></ol><ul><li>Log</li></ul>"
            + "<p>Reuse</p><ol><li conref='#a/s'/></ol>";
    Path file = SourceFixture.writeSources(directory, "a.dita", formatTopic("a", body));
    Document mover = Document.open(EmptyNodeStore.INSTANCE, 1, new SplittableRandom(1));
    Document reuser = Document.open(EmptyNodeStore.INSTANCE, 2, new SplittableRandom(2));
    Operation insert = new Operation.Insert(null, Position.LAST, Formats.importFile(file).root());
    reuser.integrate(List.of(applyEdit(mover, insert)));
    List<Id> items = listIds(mover, "li");
    Operation move = new Operation.Move(items.get(1), listIds(mover, "ul").get(0), Position.LAST);
    Operation reuse = new Operation.SetAttribute(items.getLast(), "conrefend", "#a/o");
    reuser.prepareEdit("", List.of(reuse), 1_000_000).commit();

    reuser.integrate(List.of(applyEdit(mover, move)));

    assertThat(printText(reuser)).contains("[moved out of the reused range: 1 item]");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itemOrPartThatLeavesTheParentOfItsRangeIsNoted(boolean isSplit) throws IOException {
    String body =
        "<ol><li id='s'>Stop</li><li>Lock Vent</li><li id='o'>Open</li></ol><ul><li>Log</li></ul>"
            + "<p>Reuse</p><ol><li conref='#a/s' conrefend='#a/o'/></ol>";
    Document document = importSources(directory, "a.dita", formatTopic("a", body));
    if (isSplit) {
      applyEdit(document, new Operation.SplitText(listIds(document, "li").get(1), 5, null));
    }
    Id item = listIds(document, "li").get(isSplit ? 2 : 1);
    Id reference = listIds(document, "li").getLast();
    String note = "[moved out of the reused range: 1 item]";

    applyEdit(document, new Operation.Move(item, listIds(document, "li").get(0), Position.LAST));
    assertThat(printText(document)).doesNotContain(note);
    applyEdit(document, new Operation.Move(item, listIds(document, "ul").get(0), Position.LAST));
    assertThat(printText(document)).contains("Reuse 1. " + note + " Stop");
    String end = document.getNode(reference).attributes().get("conrefend");
    applyEdit(document, new Operation.SetAttribute(reference, "conrefend", end));
    assertThat(printText(document)).doesNotContain(note);
  }
}
