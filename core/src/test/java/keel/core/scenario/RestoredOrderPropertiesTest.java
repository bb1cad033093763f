package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import keel.core.Conflict;
import keel.core.Id;
import keel.core.InvalidOperationException;
import keel.core.NodeContent;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.Position;
import keel.core.property.Dumps;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** "Restore the order" gives the order that the authors saw, or else a conflict stays listed. */
class RestoredOrderPropertiesTest {
  private static final int SEED_COUNT = Integer.getInteger("keel.seedCount", 1000);
  private static final int STEP_COUNT = 3;

  @Test
  void restoredOrderIsThatOfEveryAuthor() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      checkHistory(seed);
    }
  }

  @ParameterizedTest
  @ValueSource(
      longs = {708, 1072, 1371, 2026, 3133, 5312, 10366, 11705, 14978, 15061, 18940, 21551})
  void orderThatNobodySawIsNotRestored(long seed) {
    checkHistory(seed);
  }

  private static void checkHistory(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<Peer> peers = Scenario.createPeers("R(p'a b '(s'c d ' u'e f ') q'g h ')", 2);
    List<List<String>> seenOrders = new ArrayList<>();
    StringBuilder trace = new StringBuilder("seed " + seed);
    for (int index = 0; index < peers.size(); index++) {
      Peer peer = peers.get(index);
      for (int step = random.nextInt(STEP_COUNT); step < STEP_COUNT; step++) {
        List<Id> edits = editRandomly(peer, random, "new" + seenOrders.size() + " ");
        seenOrders.add(listWords(peer));
        trace.append("\npeer ").append(index).append(": ").append(peer.renderTree());
        if (index == 0 && step == 0 && random.nextBoolean()) {
          Peer.synchronize(peers);
          trace.append(" synchronized");
        }
        if (!edits.isEmpty() && random.nextInt(5) == 0) {
          peer.apply(edits.reversed().stream().map(Operation.Undo::new).toArray(Operation[]::new));
          trace.append(" undone");
        }
      }
    }
    Peer.synchronize(peers);
    Peer reviewer = peers.getFirst();
    trace.append("\nmerged: ").append(reviewer.renderTree()).append(reviewer.describeConflicts());
    if (restoreOrders(reviewer) && reviewer.document.listConflicts().isEmpty()) {
      List<String> words = listWords(reviewer);
      for (List<String> seen : seenOrders) {
        assertThat(words.stream().filter(seen::contains).toList())
            .as(() -> trace + "\nrestored: " + reviewer.renderTree())
            .isEqualTo(seen.stream().filter(words::contains).toList());
      }
    }
  }

  /** Returns whether it has restored any. */
  private static boolean restoreOrders(Peer peer) {
    boolean isRestored = false;
    for (int index = 0; index < peer.document.listConflicts().size(); index++) {
      Conflict conflict = peer.document.listConflicts().get(index);
      if (conflict.kind() == Conflict.Kind.CHANGED_ORDER
          && conflict.sides().get(1).action() == Conflict.Action.INSERT) {
        try {
          peer.apply(new Operation.Resolve(conflict.id(), 1));
          isRestored = true;
          index = -1;
        } catch (InvalidOperationException e) {
          assertThat(e).hasMessageContaining("cannot be restored");
        }
      }
    }
    return isRestored;
  }

  /** Uses only commands that keep the order, as the editor sends them. Returns their edits. */
  private static List<Id> editRandomly(Peer peer, SplittableRandom random, String word) {
    List<NodeView> nodes = Dumps.exportSubtree(peer.document, peer.document.getRootId());
    if (nodes.size() == 1) {
      return List.of();
    }
    NodeView node = nodes.get(random.nextInt(1, nodes.size()));
    List<Id> siblings = peer.document.getChildren(node.parent());
    List<Id> children = peer.document.getChildren(node.id());
    int index = siblings.indexOf(node.id());
    Id previous = index > 0 ? siblings.get(index - 1) : node.parent();
    NodeContent content = NodeContent.of("para", "", word);
    List<Id> edits = new ArrayList<>();
    switch (random.nextInt(8)) {
      case 0, 1 -> {
        int offset = node.text().indexOf(' ', random.nextInt(node.text().length() + 1)) + 1;
        var split = peer.commitEdit(List.of(new Operation.SplitText(node.id(), offset, null)));
        edits.add(split.getEdit().getId());
        Id part = split.getCreated().getFirst();
        if (!children.isEmpty()) {
          edits.add(
              peer.apply(
                  children.stream()
                      .map(child -> new Operation.Move(child, part, Position.LAST))
                      .toArray(Operation[]::new)));
        }
      }
      case 2, 3 -> {
        if (index > 0
            ? peer.document.getChildren(previous).isEmpty()
            : !previous.equals(peer.document.getRootId())) {
          edits.add(peer.apply(new Operation.JoinText(node.id(), previous)));
        }
      }
      case 4 -> edits.add(peer.apply(new Operation.Insert(node.id(), Position.FIRST, content)));
      case 5 ->
          edits.add(
              peer.apply(
                  new Operation.Insert(node.parent(), new Position.After(node.id()), content)));
      case 6 -> {
        if (index > 0) {
          edits.add(peer.apply(new Operation.Move(node.id(), previous, Position.LAST)));
        }
      }
      default -> edits.add(peer.apply(new Operation.Delete(node.id())));
    }
    return edits;
  }

  private static List<String> listWords(Peer peer) {
    return Dumps.exportSubtree(peer.document, peer.document.getRootId()).stream()
        .flatMap(node -> node.text().replace(' ', '\n').lines())
        .filter(word -> !word.isEmpty())
        .toList();
  }
}
