package keel.peer;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import keel.formats.Formats;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A comparison gives the old and the new value, also if the node's characters are unchanged. */
class ComparedValueApiTest {
  @TempDir Path directory;
  private PeerFixture peer;

  @AfterEach
  void stopPeer() {
    peer.close();
  }

  @ParameterizedTest
  @CsvSource({"superscript, text", "subscript, text", "emphasis, formatted"})
  void markIsAFormatOnlyIfTheTextReadsTheSame(String type, String expectedKind) throws Exception {
    String node = importParagraph("Test at 350 bar.");
    peer.applyEdit("{'op':'addMark','node':'%s','from':10,'to':11,'type':'%s'}", node, type);

    JsonNode change = getOnlyChange("root");
    assertThat(change.get("kind").asText()).isEqualTo(expectedKind);
    assertThat(change.path("before").asText()).isEqualTo("Test at 350 bar.");
    assertThat(change.get("afterMarks")).hasSize(1);
  }

  @Test
  void footnoteValueIsPrintedInAComparisonAndInARevertPreview() throws Exception {
    importParagraph("Tighten it.<footnote><para>Use size 19.</para></footnote>");
    String edit = replaceText("size 19", "size 22");

    assertPrintedChange(getOnlyChange("root"), "size 19", "size 22");
    assertPrintedChange(
        peer.sendPost("/reverts/preview", "{'edits':['" + edit + "']}").getJson().at("/changes/0"),
        "size 22",
        "size 19");
  }

  @Test
  void newTargetOfALinkIsPrinted() throws Exception {
    String node = importParagraph("<link linkend='pump'>here</link>");
    peer.applyEdit(
        "{'op':'removeMark','node':'%1$s','from':0,'to':4,'type':'link'},{'op':'addMark','node':'%1$s','from':0,'to':4,'type':'link','attributes':{'linkend':'valve'}}",
        node);

    assertPrintedChange(getOnlyChange("root"), "1 Pump", "2 Valve");
  }

  @ParameterizedTest
  @CsvSource({"1 bar, 5 bar", "60 Nm, 90 Nm"})
  void comparisonOfATopicListsItsReusedValues(String oldValue, String newValue) throws Exception {
    Files.writeString(
        directory.resolve("shared.dita"),
        "<topic id='shared'><title>Shared</title><body><note id='vent' type='warning'>Vent below 1 bar.</note></body></topic>");
    Files.writeString(
        directory.resolve("pump.dita"),
        "<topic id='pump'><title>Pump</title><body><note conref='shared.dita#shared/vent'/><p>Use <keyword keyref='torque'/>.</p></body></topic>");
    importRelease(
        "manual.ditamap",
        "<map><title>Manual</title><keydef keys='torque'><topicmeta><keywords><keyword>60 Nm</keyword></keywords></topicmeta></keydef><topicref href='shared.dita' processing-role='resource-only'/><topicref href='pump.dita'/></map>");
    replaceText(oldValue, newValue);

    JsonNode change = getOnlyChange(peer.getChildren("root").getLast());
    assertThat(change.get("kind").asText()).isEqualTo("derived");
    assertThat(change.get("before").asText()).contains(oldValue);
    assertThat(change.get("after").asText()).contains(newValue);
  }

  @Test
  void conflictThatWasClosedWithItsShownValueIsListed() throws Exception {
    String node = importParagraph("40");
    String revision = peer.getNode(node).get("revision").asText();
    for (String value : List.of("55", "66")) {
      peer.applyEdit(
          "{'op':'text','node':'%s','offset':0,'delete':2,'insert':'%s','revision':'%s'}",
          node, value, revision);
    }
    peer.sendPost("/releases", "{'name':'B'}").getJson();
    assertThat(peer.sendGet("/comparison?sinceRelease=B").getJson().get("items")).isEmpty();
    JsonNode conflict = peer.sendGet("/conflicts").getJson().at("/items/0");
    peer.applyEdit("{'op':'dismiss','conflict':'%s'}", conflict.get("id").asText());

    JsonNode change = peer.sendGet("/comparison?sinceRelease=B").getJson().at("/items/0");
    assertThat(change.path("kind").asText()).isEqualTo("resolved");
    assertThat(change.get("before")).isEqualTo(conflict.at("/sides/1/value"));
    assertThat(change.get("after")).isEqualTo(conflict.at("/sides/0/value"));
  }

  private static void assertPrintedChange(JsonNode change, String oldValue, String newValue) {
    assertThat(change.get("kind").asText()).isEqualTo("text");
    assertThat(change.get("printedBefore").asText()).contains(oldValue);
    assertThat(change.get("printedAfter").asText()).contains(newValue);
  }

  private JsonNode getOnlyChange(String node) throws Exception {
    JsonNode items = peer.sendGet("/comparison?sinceRelease=A&node=" + node).getJson().get("items");
    assertThat(items).hasSize(1);
    return items.get(0);
  }

  private String replaceText(String find, String replace) throws Exception {
    return peer.sendPost("/replacements", "{'find':'%s','replace':'%s'}".formatted(find, replace))
        .getJson()
        .get("edit")
        .asText();
  }

  private String importParagraph(String content) throws Exception {
    importRelease(
        "book.xml",
        "<book xmlns='http://docbook.org/ns/docbook' version='5.0'><title>Manual</title><chapter xml:id='pump'><title>Pump</title></chapter><chapter xml:id='valve'><title>Valve</title><para>"
            + content
            + "</para></chapter></book>");
    return peer.getChildren(peer.getChildren("root").getLast()).getLast();
  }

  private void importRelease(String name, String content) throws Exception {
    Manuals.createManual(
        directory.resolve("data"),
        Formats.importFile(Files.writeString(directory.resolve(name), content)));
    peer = PeerFixture.startPeer(directory.resolve("data"), null);
    peer.sendPost("/releases", "{'name':'A'}").getJson();
  }
}
