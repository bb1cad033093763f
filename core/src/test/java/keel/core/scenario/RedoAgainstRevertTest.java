package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import keel.core.Conflict;
import keel.core.Id;
import keel.core.Mark;
import keel.core.Operation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Concurrent undos, redos and reverts of one edit give what those authors saw whose reversals do
 * not cancel out, or else a conflict is listed.
 */
class RedoAgainstRevertTest {
  private static final String TREE = "R(S(a'Stop the pump. ' b'Vent the line.') T(c))";

  /** Each returns its last edit. */
  @SuppressWarnings("ImmutableEnumChecker") // The functions have no state.
  enum Command {
    DELETION(peer -> peer.deleteNode("b")),
    SECTION_DELETION(peer -> peer.deleteNode("S")),
    RESTORE(
        peer -> {
          peer.deleteNode("b");
          return peer.restoreNode("b");
        }),
    INSERT(peer -> peer.insertNode("S", 1, "d'Wait.'")),
    LABEL(peer -> peer.relabelNode("S", "Valve")),
    REORDERING(peer -> peer.moveNode("b", "S", 0)),
    MOVE(peer -> peer.moveNode("b", "T", 1)),
    TEXT_SPLIT(peer -> peer.splitText("b", "the", "d")),
    SECTION_SPLIT(peer -> peer.splitNode("S", "b", "U")),
    JOIN(peer -> peer.joinText("b", "a")),
    TEXT(peer -> peer.replaceText("b", " the", "")),
    MARK(peer -> peer.addMark("b", "the", "emphasis")),
    MARK_IN_A_PART(
        peer -> {
          peer.splitText("b", "the", "d");
          return peer.addMark("d", "line", "emphasis");
        }),
    MARK_REMOVAL(
        peer -> {
          peer.addMark("b", "the", "emphasis");
          return peer.removeMark("b", "the", "emphasis");
        }),
    PARTIAL_MARK_REMOVAL(
        peer -> {
          peer.addMark("b", "the line", "emphasis");
          return peer.removeMark("b", "line", "emphasis");
        }),
    MARK_WITH_TEXT(peer -> peer.apply(createMark(peer, 9, 13), createSplice(peer, 0, 4, "Open"))),
    MARK_WITH_TEXT_IN_ANOTHER_NODE(
        peer ->
            peer.apply(
                createMark(peer, 9, 13), new Operation.Splice(peer.getId("a"), 0, 4, "Run", null))),
    MARK_OVER_NEW_TEXT(
        peer -> peer.apply(createSplice(peer, 9, 0, "oil "), createMark(peer, 9, 17))),
    MARK_OF_NEW_TEXT(peer -> peer.apply(createSplice(peer, 9, 0, "oil "), createMark(peer, 9, 12))),
    MARK_WITH_LABEL(
        peer -> peer.apply(createMark(peer, 5, 8), new Operation.Relabel(peer.getId("T"), "Tank"))),
    MARK_WITH_SPLIT(
        peer ->
            peer.apply(createMark(peer, 9, 13), new Operation.SplitText(peer.getId("b"), 5, null))),
    MARK_WITH_JOIN(
        peer ->
            peer.apply(
                createMark(peer, 5, 8), new Operation.JoinText(peer.getId("b"), peer.getId("a")))),
    MARK_WITH_DELETION(
        peer -> peer.apply(createMark(peer, 5, 8), new Operation.Delete(peer.getId("c")))),
    MARK_REMOVAL_WITH_TEXT(
        peer -> {
          peer.addMark("b", "the line", "emphasis");
          return peer.apply(
              new Operation.RemoveMark(peer.getId("b"), 9, 13, "emphasis", null),
              createSplice(peer, 0, 4, "Open"));
        }),
    MARKED_TEXT_REMOVAL(
        peer -> {
          peer.addMark("b", "the", "emphasis");
          return peer.replaceText("b", " the", "");
        }),
    MARK_EXTENSION_OVER_NEW_TEXT(peer -> extendMark(peer, 1)),
    MARK_EXTENSION_OVER_OLD_TEXT(peer -> extendMark(peer, 6)),
    ATTRIBUTE(peer -> peer.setAttribute("b", "condition", "H-101")),
    ATTRIBUTE_CHANGE(
        peer -> {
          peer.setAttribute("b", "condition", "H-101");
          return peer.setAttribute("b", "condition", "H-102");
        }),
    ATTRIBUTE_REMOVAL(
        peer -> {
          peer.setAttribute("b", "condition", "H-101");
          return peer.setAttribute("b", "condition", null);
        });

    final Function<Peer, Id> action;

    Command(Function<Peer, Id> action) {
      this.action = action;
    }
  }

  @ParameterizedTest
  @EnumSource
  void redoKeepsAConcurrentRevertOrIsListed(Command command) {
    for (int cycleCount : List.of(1, 16, 40)) {
      List<Peer> peers = Scenario.createPeers(TREE, 2);
      Id edit = command.action.apply(peers.getFirst());
      Peer.synchronize(peers);
      peers.getLast().revertEdits(edit);
      String expected = describeTree(peers.getLast());
      for (int count = 0; count < 2 * cycleCount; count++) {
        edit = peers.getFirst().undoEdit(edit);
      }
      assertMerge(peers, expected, "cycleCount=" + cycleCount);
    }
  }

  @ParameterizedTest
  @EnumSource
  void randomReversalsKeepEachNetChangeOrAreListed(Command command) {
    for (int seed = 0; seed < Integer.getInteger("keel.reversals.count", 100); seed++) {
      Random random = new Random(new Random(seed).nextLong());
      List<Peer> peers = Scenario.createPeers(TREE, random.nextInt(2, 4));
      Peer author = peers.getFirst();
      Id common = command.action.apply(author);
      StringBuilder trace = new StringBuilder("seed " + seed + ", in turn:");
      for (int count = random.nextInt(3); count > 0; count--) {
        Peer.synchronize(peers);
        Peer peer = peers.get(random.nextInt(peers.size()));
        common = reverseEdit(peer, common, peer.equals(author), random, trace);
        trace.append(peers.indexOf(peer));
        author = peer;
      }
      Peer.synchronize(peers);
      String expected = describeTree(author);
      for (Peer peer : peers) {
        trace.append(", peer ").append(peers.indexOf(peer)).append(':');
        int reversalCount = random.nextInt(5);
        Id edit = common;
        for (int count = 0; count < reversalCount; count++) {
          edit = reverseEdit(peer, edit, count > 0 || peer.equals(author), random, trace);
        }
        expected = reversalCount % 2 == 1 ? describeTree(peer) : expected;
      }
      assertMerge(peers, expected, trace.toString());
    }
  }

  @Test
  void restoreOrDismissalClosesTheConflictForGood() {
    for (boolean isRestored : List.of(false, true)) {
      List<Peer> peers = Scenario.createPeers(TREE, 2);
      Peer peer = peers.getFirst();
      Id deletion = peer.deleteNode("b");
      Peer.synchronize(peers);
      peers.getLast().revertEdits(deletion);
      peer.undoEdit(peer.undoEdit(deletion));
      Peer.synchronize(peers);
      assertThat(peer.describeConflicts()).containsExactly("concurrent_undo:b");
      Conflict conflict = peer.document.listConflicts().getFirst();
      assertThat(conflict.sides())
          .extracting(Conflict.Side::action)
          .containsExactly(Conflict.Action.REDO, Conflict.Action.UNDO);

      if (isRestored) {
        peer.restoreNode("b");
        assertThat(peer.describeConflicts()).isEmpty();
        peer.deleteNode("b");
      } else {
        peer.apply(new Operation.Dismiss(conflict.id()));
      }

      assertThat(peer.describeConflicts()).isEmpty();
    }
  }

  @Test
  void paragraphOfARedoneMarkHasTheConflictUntilTheMarkIsRemoved() {
    List<Peer> peers = Scenario.createPeers(TREE, 2);
    Peer peer = peers.getFirst();
    Id edit = Command.MARK_IN_A_PART.action.apply(peer);
    Peer.synchronize(peers);
    peers.getLast().revertEdits(edit);
    peer.undoEdit(peer.undoEdit(edit));
    Peer.synchronize(peers);
    assertThat(peer.describeConflicts()).containsExactly("concurrent_undo:d");

    peer.removeMark("d", "line", "emphasis");
    assertThat(peer.describeConflicts()).isEmpty();
    peer.addMark("d", "line", "emphasis");
    assertThat(peer.describeConflicts()).isEmpty();
  }

  @Test
  void undoneEditConflictsWithNoReversalOfAnEqualOne() {
    Scenario.parseTree(TREE)
        .editOffline(peer -> peer.undoEdit(peer.deleteNode("b")))
        .editOffline(peer -> peer.undoEdit(peer.undoEdit(peer.deleteNode("b"))))
        .assertConflicts();
  }

  private static Operation createMark(Peer peer, int from, int to) {
    return new Operation.AddMark(peer.getId("b"), new Mark(from, to, "emphasis", Map.of()), null);
  }

  private static Operation createSplice(Peer peer, int offset, int deleteCount, String insert) {
    return new Operation.Splice(peer.getId("b"), offset, deleteCount, insert, null);
  }

  /** Marks "the", and then appends a letter that extends its mark by {@code length} characters. */
  private static Id extendMark(Peer peer, int length) {
    peer.addMark("b", "the", "emphasis");
    List<Mark> marks = List.of(new Mark(-3, length, "emphasis", Map.of()));
    return peer.apply(new Operation.Splice(peer.getId("b"), 8, 0, "m", null, null, null, marks));
  }

  private static Id reverseEdit(
      Peer peer, Id edit, boolean isOwn, Random random, StringBuilder trace) {
    if (random.nextInt(6) == 0) {
      trace.append(" restart");
      peer.restart();
    }
    peer.clockMillis += random.nextInt(2) * 20_000L;
    boolean isUndo = isOwn && random.nextInt(3) > 0;
    trace.append(isUndo ? " undo" : " revert");
    return isUndo ? peer.undoEdit(edit) : peer.revertEdits(edit);
  }

  private static void assertMerge(List<Peer> peers, String expected, String description) {
    Peer.synchronize(peers);
    Peer peer = peers.getFirst();
    peer.restart();
    assertThat(peers.getLast().describeState()).as(description).isEqualTo(peer.describeState());
    if (peer.describeConflicts().isEmpty()) {
      assertThat(describeTree(peer)).as(description).isEqualTo(expected);
    } else if (describeTree(peer).equals(expected)) {
      assertThat(peer.describeConflicts())
          .as(description)
          .noneMatch(conflict -> conflict.startsWith("concurrent_undo"));
    }
  }

  private static String describeTree(Peer peer) {
    List<Object> nodes = new ArrayList<>();
    peer.document.walkSubtree(
        peer.document.getRootId(),
        (node, depth) ->
            nodes.add(List.of(depth, node.label(), node.text(), node.marks(), node.attributes())));
    return nodes.toString();
  }
}
