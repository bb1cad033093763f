package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.StringTokenizer;
import keel.core.Id;

/**
 * Structural edits in one line, separated by semicolons: {@code split NODE AT PART}, {@code enter
 * NODE TAIL PART}, {@code join NODE TARGET}, {@code insert PARENT INDEX NOTATION}, {@code move NODE
 * PARENT INDEX}, {@code delete NODE}, {@code erase NODE}, {@code restore NODE}, {@code relabel NODE
 * LABEL}, {@code type NODE TEXT} and {@code undo}, which reverts the script's latest edit that is
 * not undone.
 */
final class Script {
  private final Deque<Id> undoStack = new ArrayDeque<>();

  private Script() {}

  /** Asserts the tree of each of {@link #runMerges}, and returns their conflicts. */
  static List<String> assertMerge(String tree, String first, String second, String expected) {
    List<List<Peer>> merges = runMerges(tree, first, second);
    merges.forEach(peers -> assertThat(peers.getFirst().renderTree()).isEqualTo(expected));
    return merges.getLast().getFirst().describeConflicts();
  }

  /**
   * Returns the converged peers for both orders of the sites. The second peer sees the commands of
   * {@code first} that precede a {@code |}.
   */
  static List<List<Peer>> runMerges(String tree, String first, String second) {
    List<List<Peer>> merges = new ArrayList<>();
    for (boolean isReversed : new boolean[] {false, true}) {
      List<Peer> created = Scenario.createPeers(tree, 2);
      List<Peer> peers = isReversed ? created.reversed() : created;
      Script script = new Script();
      int start = first.indexOf('|') + 1;
      script.runCommands(peers.getFirst(), first.substring(0, Math.max(0, start - 1)));
      Peer.synchronize(peers);
      script.runCommands(peers.getFirst(), first.substring(start));
      new Script().runCommands(peers.getLast(), second);
      Peer.synchronize(peers);
      peers.getLast().restart();
      assertThat(peers.getLast().describeState()).isEqualTo(peers.getFirst().describeState());
      merges.add(peers);
    }
    return merges;
  }

  private void runCommands(Peer peer, String commands) {
    for (StringTokenizer tokens = new StringTokenizer(commands.strip(), ";");
        tokens.hasMoreTokens(); ) {
      String[] words = tokens.nextToken().strip().split(" ", -1);
      if (words[0].equals("undo")) {
        peer.undoEdit(undoStack.pop());
      } else {
        undoStack.push(runCommand(peer, words));
      }
    }
  }

  private static Id runCommand(Peer peer, String[] words) {
    return switch (words[0]) {
      case "split" -> peer.splitNode(words[1], words[2], words[3]);
      case "enter" -> peer.splitText(words[1], words[2], words[3]);
      case "join" -> peer.joinText(words[1], words[2]);
      case "insert" -> peer.insertNode(words[1], Integer.parseInt(words[2]), words[3]);
      case "move" -> peer.moveNode(words[1], words[2], Integer.parseInt(words[3]));
      case "delete" -> peer.deleteNode(words[1]);
      case "restore" -> peer.restoreNode(words[1]);
      case "relabel" -> peer.relabelNode(words[1], words.length > 2 ? words[2] : "");
      case "erase" -> peer.replaceText(words[1], peer.getText(words[1]), "");
      case "type" -> peer.spliceText(words[1], 0, 0, words[2]);
      default -> throw new IllegalArgumentException("unknown command " + words[0]);
    };
  }
}
