package keel.peer;

import static keel.peer.PeerFixture.parseJson;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.util.List;
import keel.testing.ExpectedToFail;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A command with an old base version spreads an unseen value only with a conflict. */
class QueuedTableCommandTest {
  private static final String ROW =
      "{'type':'row','children':[{'type':'entry','text':'%s'},{'type':'entry'},{'type':'entry'}]}";

  private PeerFixture peer;
  private String table;
  private String firstRow;
  private String firstEntry;
  private String lastEntry;

  @BeforeEach
  void createTable(@TempDir Path directory) throws Exception {
    peer = PeerFixture.createManual(directory);
    List<String> ids =
        peer.insertNode(
            "root",
            "{'type':'section','children':[{'type':'table','children':[%s,%s,%s]}]}"
                .formatted(ROW.formatted("25"), ROW.formatted(""), ROW.formatted("")));
    table = ids.get(1);
    firstRow = ids.get(2);
    firstEntry = ids.get(3);
    lastEntry = ids.getLast();
  }

  @AfterEach
  void stopPeer() {
    peer.close();
  }

  @Test
  void mergeOfAnUnseenValueIsRefused() throws Exception {
    String version = readVersion();
    changeValue();
    assertThat(sendCommand("'setSpans','rowSpan':2", version).has("edit")).isFalse();
    assertThat(countFirstCellSlots()).isEqualTo(1);
  }

  @Test
  @ExpectedToFail(symptom = "slots with the unseen value.*expected: 1 but was: 2")
  void mergeOfAnUnseenValueAfterAnOwnEditIsRefusedOrListed() throws Exception {
    String version = readVersion();
    changeValue();
    JsonNode ownEdit =
        peer.applyEdit("{'op':'text','node':'%s','offset':0,'insert':'x'}", lastEntry);
    sendCommand("'setSpans','rowSpan':2", addOwnEdit(version, ownEdit));
    assertConflictOrSlotCount(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"insertRow", "insertColumn"})
  @ExpectedToFail(symptom = "slots with the unseen value.*expected: 4 but was: 6")
  void insertionIntoACellWithAnUnseenValueIsRefusedOrListed(String command) throws Exception {
    sendCommand("'setSpans','rowSpan':2,'columnSpan':2", readVersion());
    String version = readVersion();
    changeValue();
    sendCommand("'%s','offset':1".formatted(command), version);
    assertConflictOrSlotCount(4);
  }

  @Test
  void ownQueuedCommandsApplyWithoutConflict() throws Exception {
    String version = readVersion();
    version = addOwnEdit(version, changeValue());
    for (String command :
        List.of(
            "'setSpans','rowSpan':2",
            "'setSpans','rowSpan':2,'columnSpan':2",
            "'insertRow','offset':1",
            "'insertColumn','offset':1",
            "'setSpans','rowSpan':4,'columnSpan':3")) {
      JsonNode reply = sendCommand(command, version);
      assertThat(reply.has("edit")).as("%s: %s", command, reply).isTrue();
      version = addOwnEdit(version, reply);
    }
    assertThat(countFirstCellSlots()).isEqualTo(12);
    assertThat(listConflicts()).isEmpty();
  }

  private void assertConflictOrSlotCount(int expectedCount) throws Exception {
    if (listConflicts().isEmpty()) {
      assertThat(countFirstCellSlots()).as("slots with the unseen value").isEqualTo(expectedCount);
    }
  }

  private static String addOwnEdit(String version, JsonNode reply) {
    return version + ",+" + reply.get("edit").asText();
  }

  private JsonNode changeValue() throws Exception {
    return peer.applyEdit(
        "{'op':'text','node':'%s','offset':0,'delete':2,'insert':'12'}", firstEntry);
  }

  private JsonNode listConflicts() throws Exception {
    return parseJson(peer.sendGet("/conflicts").body()).get("items");
  }

  private JsonNode readPage() throws Exception {
    return parseJson(peer.sendGet("/pages/" + table).body());
  }

  private String readVersion() throws Exception {
    return readPage().get("baseVersion").asText();
  }

  private int countFirstCellSlots() throws Exception {
    JsonNode cell = readPage().findValue("cells").get(0);
    return cell.path("rowSpan").asInt(1) * cell.path("columnSpan").asInt(1);
  }

  /** {@code command} is the quoted name of a command for the first cell, and its further fields. */
  private JsonNode sendCommand(String command, String version) throws Exception {
    String body =
        "{'command':%s,'row':'%s','column':'1','base':{'version':'%s'}}"
            .formatted(command, firstRow, version);
    return parseJson(
        peer.sendRequest(
                peer.createRequest("/tables/" + table + "/edits")
                    .POST(BodyPublishers.ofString(body.replace('\'', '"'))))
            .body());
  }
}
