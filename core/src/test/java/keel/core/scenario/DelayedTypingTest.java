package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import keel.core.Id;
import keel.core.Operation;
import keel.core.SeenText;
import keel.core.document.TextProvenance;
import keel.core.view.CachingView;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Keys that wait in the editor while their paragraph is split give what they give offline. */
class DelayedTypingTest {
  /** In {@code text}, / is the split and | the caret. In {@code keys}, {@code <} is Backspace. */
  @ParameterizedTest
  @CsvSource({
    "Fill tank 2 /150| litres remain., <<<270, Fill tank 2 /270 litres remain.",
    "Fill tank 2 /150| litres remain., <<<28<<35, Fill tank 2 /35 litres remain.",
    "Fill tank 2 /1|50 litres remain., <2, Fill tank 2 /250 litres remain.",
    "Fill tank 2 /|150 litres remain., 2, Fill tank 2 /2150 litres remain.",
    "Fill tank 2 /150|, <<<270, Fill tank 2 /270",
    "Fill tank 2 /5|, <6<7, Fill tank 2 /7",
    "Fill tank 2/ 150| litres remain., <<<270, Fill tank 2/ 270 litres remain.",
    "Fill tank 2/ 150| litres remain., <<<< 270, Fill tank 2/ 270 litres remain.",
    "Fill tank 2 150|/ litres remain., <<<270, Fill tank 2 270/ litres remain.",
    "Fill tank 2| /150 litres remain., <3, Fill tank 3 /150 litres remain.",
    "Stop it. /|Open the drain., 'Do not ', Stop it. /Do not Open the drain.",
    "Stop it|/ Open the drain., ' now', Stop it now/ Open the drain.",
    "Stop pump |/, 2, Stop pump 2/"
  })
  void keysStayOnTheirSideOfAnUnseenSplit(String text, String keys, String expected) {
    for (boolean isSamePeer : List.of(true, false)) {
      List<Peer> peers = Scenario.createPeers("R(t'" + text.replaceAll("[|/]", "") + "')", 2);
      Peer peer = peers.getFirst();
      Client client = new Client(peer, text.replace("/", "").indexOf('|'));
      Peer splitter = isSamePeer ? peer : peers.getLast();
      splitter.apply(
          new Operation.SplitText(peer.getId("t"), text.replace("|", "").indexOf('/'), null));
      Peer.synchronize(peers);

      List<Operation> undos = new ArrayList<>();
      keys.chars().forEach(key -> undos.addFirst(new Operation.Undo(client.sendKey((char) key))));
      assertThat(readParagraphs(peer)).as("same peer: %s", isSamePeer).isEqualTo(expected);
      assertThat(peer.describeConflicts()).isEmpty();

      peer.commitEdit(undos);
      assertThat(readParagraphs(peer)).isEqualTo(text.replace("|", ""));
    }
  }

  @ParameterizedTest
  @CsvSource({"Fill tank 2 150 litres remain.", "Fill tank 2 150"})
  void keysFollowTheErasedValueAfterThePageShowsTheSplit(String text) {
    Peer peer = Scenario.createPeers("R(t'" + text + "')", 1).getFirst();
    Client client = new Client(peer, "Fill tank 2 150".length());
    peer.splitText("t", "150", "u");
    "<<<".chars().forEach(key -> client.sendKey((char) key));
    client.truncateAtCaret();

    "270".chars().forEach(key -> client.sendKey((char) key));
    assertThat(readParagraphs(peer)).isEqualTo(text.replace("150", "/270"));
    assertThat(peer.describeConflicts()).isEmpty();
  }

  @Test
  void retypedValueFollowsAnUnseenSplitAfterARestart() {
    assertThat(retypeAcrossRestart(" litres remain.")).isEqualTo("Fill tank 2 /270 litres remain.");
  }

  @Test
  void retypedLastValueFollowsAnUnseenSplitAfterARestart() {
    assertThat(retypeAcrossRestart("")).isEqualTo("Fill tank 2 /270");
  }

  private static String retypeAcrossRestart(String tail) {
    Peer peer = Scenario.createPeers("R(t'Fill tank 2 150" + tail + "')", 1).getFirst();
    Client client = new Client(peer, "Fill tank 2 150".length());
    peer.splitText("t", "150", "u");
    "<<<".chars().forEach(key -> client.sendKey((char) key));
    peer.restart();
    "270".chars().forEach(key -> client.sendKey((char) key));
    return readParagraphs(peer);
  }

  @Test
  void keysAfterAHiddenDeletionStayOutOfTheSecondPart() {
    Peer peer = Scenario.createPeers("R(t'Set it to 250. Check oil.')", 1).getFirst();
    Client client = new Client(peer, "Set it to 250".length());
    peer.splitText("t", " 250", "u");
    List<SeenText.SeenRun> runs = new ArrayList<>(client.characters);
    client.sendSplice(new SeenText("Set it to 250. Check oil.", List.copyOf(runs)), 9, 4, "");
    runs.subList(9, 13).clear();

    client.sendSplice(new SeenText("Set it to. Check oil.", runs), 9, 0, " 300");
    assertThat(readParagraphs(peer)).doesNotContain("300 250");
    assertThat(peer.document.listConflicts().stream().flatMap(each -> each.sides().stream()))
        .anyMatch(side -> side.value().contains("300"));
  }

  @Test
  void keyAfterAMovedSplitLeavesTheFirstParagraphShown() {
    Peer peer = Scenario.createPeers("R(t'Open it. Tighten to 125')", 1).getFirst();
    Id node = peer.getId("t");
    String revision = peer.getRevision("t");
    peer.spliceText("t", 23, 0, "0 Nm");
    peer.apply(new Operation.SplitText(node, 21, revision));
    Id part = peer.document.getChildren(peer.getId("R")).getLast();

    SeenText seen = new SeenText("25", List.of(new SeenText.SeenRun(node, 0, 22, 2)));
    peer.apply(
        new Operation.Splice(part, 0, 0, "C", "seen"),
        new Operation.Base(null, Map.of("seen", seen)));

    assertThat(peer.getText("t")).isEqualTo("Open it. Tighten to 1250");
    assertThat(peer.document.listConflicts().stream().flatMap(each -> each.sides().stream()))
        .anyMatch(side -> side.value().contains("C25"));
  }

  static String readParagraphs(Peer peer) {
    List<Id> paragraphs = peer.document.getChildren(peer.getId("R"));
    return String.join(
        "/", paragraphs.stream().map(id -> peer.document.getNode(id).text()).toList());
  }

  /** Sends the editor's requests, each against the text that its own earlier keys gave. */
  static final class Client {
    private final Peer peer;
    private final StringBuilder text;
    private final List<SeenText.SeenRun> characters;
    private int offset;

    Client(Peer peer, int offset) {
      this.peer = peer;
      this.offset = offset;
      text = new StringBuilder(peer.getText("t"));
      characters = listCharacters();
    }

    void truncateAtCaret() {
      text.setLength(offset);
      characters.subList(offset, characters.size()).clear();
    }

    Id sendKey(char key) {
      int deleteCount = key == '<' ? 1 : 0;
      String insert = key == '<' ? "" : String.valueOf(key);
      offset -= deleteCount;
      List<SeenText.SeenRun> before = listCharacters();
      SeenText seen = new SeenText(text.toString(), List.copyOf(characters));
      Id edit = sendSplice(seen, offset, deleteCount, insert);
      text.replace(offset, offset + deleteCount, insert);
      if (insert.isEmpty()) {
        characters.remove(offset);
      } else {
        characters.add(
            offset++,
            listCharacters().stream().filter(run -> !before.contains(run)).findAny().orElseThrow());
      }
      return edit;
    }

    Id sendSplice(SeenText seen, int from, int deleteCount, String insert) {
      return peer.apply(
          new Operation.Splice(
              peer.getId("t"), from, deleteCount, insert, "seen", "cursor", null, List.of()),
          new Operation.Base(null, Map.of("seen", seen)));
    }

    private List<SeenText.SeenRun> listCharacters() {
      TextProvenance composition = new TextProvenance(new CachingView(peer.document));
      List<SeenText.SeenRun> all = new ArrayList<>();
      for (Id paragraph : peer.document.getChildren(peer.getId("R"))) {
        for (var run : composition.listCharacterRuns(paragraph)) {
          for (int index = 0; index < run.length(); index++) {
            Id family = run.site() == 0 ? run.family() : null;
            all.add(new SeenText.SeenRun(family, run.site(), run.start() + index, 1));
          }
        }
      }
      return all;
    }
  }
}
