package keel.testkit.checker.record;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import keel.testkit.checker.history.Snapshot;
import keel.testkit.process.Json;
import keel.testkit.workload.ExportedNode;
import org.junit.jupiter.api.Test;

/** The recorder's two readings of an export: as a snapshot, and as the target of a replay. */
class ExportReadingTest {
  private static final String CHAPTER = "{'id':'c','parent':null,'type':'chapter'}\n";
  private static final String SECTION = "{'id':'s','parent':'c','type':'section'}\n";
  private static final String PARAGRAPH = "{'id':'p','parent':'s','type':'para','text':'50 Nm'}\n";
  private static final String MANUAL = CHAPTER + SECTION + PARAGRAPH;

  private final Tokens tokens = new Tokens();

  @Test
  void snapshotHasTokensAndChangedNodes() throws IOException {
    String typed = PARAGRAPH.replace("50", tokens.formatToken(7) + tokens.formatToken(3) + "50");

    Snapshot snapshot = readSnapshot(CHAPTER + SECTION + typed.replace("'s'", "'c'"));

    assertThat(snapshot.texts().shownTokens()).containsExactly(7, 3);
    assertThat(snapshot.changedNodes()).containsOnlyKeys("p");
    assertThat(snapshot.treeErrors()).isEmpty();
  }

  @Test
  void initialManualWithATextConflictIsRefused() {
    String conflict = ",'conflicts':[{'kind':'concurrent_text','values':['60 Nm']}]}";
    InputStream export = openText(CHAPTER + SECTION + PARAGRAPH.replace("}", conflict));

    assertThatIOException()
        .isThrownBy(() -> new InitialManual(export, tokens))
        .withMessageContaining("text conflicts");
  }

  @Test
  void snapshotListsExchangedSiblings() throws IOException {
    String sibling = PARAGRAPH.replace("'p'", "'q'");
    InitialManual manual = new InitialManual(openText(MANUAL + sibling), tokens);
    InputStream export = openText(CHAPTER + SECTION + sibling + PARAGRAPH);

    assertThat(manual.readSnapshot(export, 0, 0, 0, true, _ -> {}).inversions())
        .containsExactly(new Snapshot.Inversion("q", "p"));
  }

  @Test
  void tokensOfAJoinedParagraphCountOnlyWhereTheyAreShown() throws IOException {
    String line = "{'id':'%s','parent':'s','type':'simpara','state':'%s','text':'%s'}\n";
    String host = line.formatted("h", "live", tokens.formatToken(7));
    String joined = line.formatted("j", "deleted", tokens.formatToken(7) + tokens.formatToken(8));

    assertThat(readSnapshot(MANUAL + host + joined).texts().shownTokens()).containsExactly(7);
  }

  @Test
  void sidesHoldTokensAndFusedWordsAreErrors() throws IOException {
    String line =
        "{'id':'q','parent':'s','type':'para','text':'%s','conflicts':[{'kind':'concurrent_text','values':['%s']}]}\n";
    String token = tokens.formatToken(7).strip();
    Snapshot.Texts disputed = readSnapshot(MANUAL + line.formatted("", token)).texts();

    assertThat(disputed.disputedTokens()).containsExactly(7);
    assertThat(disputed.wordErrors()).isEmpty();
    String pruned = line.formatted("", token + "[…]" + token.replace("7]", "8") + "[…]");
    assertThat(readSnapshot(MANUAL + pruned).texts().disputedTokens()).containsExactly(7);
    assertThat(readSnapshot(MANUAL + line.formatted(token + "50", "")).texts().wordErrors())
        .hasSize(1);
    assertThat(readSnapshot(MANUAL + line.formatted("", token + token)).texts().wordErrors())
        .hasSize(1);
  }

  @Test
  void lostDoubledAlteredAndCyclicNodesAreErrors() throws IOException {
    String cycle =
        SECTION.replace("'c'", "'p','state':'deleted'")
            + PARAGRAPH.replace("}", ",'state':'deleted'}");
    String brokenToken = PARAGRAPH.replace("50", tokens.formatToken(7).substring(1) + "50");

    assertThat(readSnapshot(CHAPTER + SECTION).treeErrors())
        .singleElement()
        .asString()
        .contains("2 of the 3");
    assertThat(readSnapshot(MANUAL + PARAGRAPH).treeErrors().getFirst()).contains("twice");
    assertThat(readSnapshot(CHAPTER + SECTION + brokenToken).treeErrors())
        .singleElement()
        .asString()
        .contains("altered");
    assertThat(readSnapshot(CHAPTER + cycle).treeErrors())
        .singleElement()
        .asString()
        .contains("cycle");
  }

  @Test
  void replayFindsAWrongSiblingOrderAndAnImpossibleChange() throws IOException {
    ReplayedTree tree = new ReplayedTree(readNodes(MANUAL));
    tree.applyChange(parseJson("{'op':'move','node':'p','parent':'c','index':0}"));
    String moved = PARAGRAPH.replace("'s'", "'c'");

    assertThat(tree.findDifference(readNodes(CHAPTER + moved + SECTION))).isEmpty();
    assertThat(tree.findDifference(readNodes(CHAPTER + SECTION + moved))).isNotEmpty();
    assertThat(tree.findDifference(readNodes(CHAPTER + moved))).isNotEmpty();
    JsonNode unknownNode = parseJson("{'op':'relabel','node':'x','label':''}");
    assertThatIllegalStateException().isThrownBy(() -> tree.applyChange(unknownNode));
  }

  private Snapshot readSnapshot(String export) throws IOException {
    return new InitialManual(openText(MANUAL), tokens)
        .readSnapshot(openText(export), 0, 0, 0, true, _ -> {});
  }

  private static List<ExportedNode> readNodes(String export) throws IOException {
    List<ExportedNode> nodes = new ArrayList<>();
    ExportedNode.readAll(openText(export), nodes::add);
    return nodes;
  }

  private static JsonNode parseJson(String text) throws IOException {
    return Json.MAPPER.readTree(openText(text));
  }

  private static InputStream openText(String text) {
    return new ByteArrayInputStream(text.replace('\'', '"').getBytes(UTF_8));
  }
}
