package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import keel.core.Id;
import org.junit.jupiter.api.Test;

/** Each undo and redo of one author's joins, splits and hull marks restores the texts' marks. */
class ConditionUndoPropertiesTest {
  private static final int SEED_COUNT = Integer.getInteger("keel.seedCount", 1000);

  @Test
  void undoAndRedoRestoreEachState() {
    List<String> failures = new ArrayList<>();
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      try {
        runHistory(seed);
      } catch (AssertionError failure) {
        failures.add(failure.getMessage());
      }
    }
    assertThat(failures).isEmpty();
  }

  private static void runHistory(int seed) {
    Random random = new Random(seed);
    Peer peer = Scenario.createPeers("R(a'A1 A2 A3 ' b'B1 B2 B3 ' c'C1 C2 C3 ')", 1).getFirst();
    List<String> labels = new ArrayList<>(List.of("a", "b", "c"));
    for (String label : labels) {
      if (random.nextBoolean()) {
        peer.setAttribute(label, "condition", "H-" + random.nextInt(2));
      }
    }
    List<List<String>> labelsByStep = new ArrayList<>(List.of(List.copyOf(labels)));
    List<String> states = new ArrayList<>(List.of(describeState(peer, labels)));
    List<Id> edits = new ArrayList<>();
    for (int step = 0; step < 2 + seed % 6; step++) {
      int index = random.nextInt(labels.size());
      String label = labels.get(index);
      String[] words = peer.getNode(label).text().split(" ", -1);
      int command = random.nextInt(3);
      if (command == 0 && index > 0) {
        edits.add(peer.joinText(labels.remove(index), labels.get(index - 1)));
      } else if (command == 1 && words.length > 1) {
        labels.add(index + 1, "p" + step);
        edits.add(peer.splitText(label, words[random.nextInt(1, words.length)], "p" + step));
      } else {
        boolean isRemoval = !peer.getNode(label).attributes().isEmpty() && random.nextBoolean();
        edits.add(
            peer.setAttribute(label, "condition", isRemoval ? null : "H-" + random.nextInt(3)));
      }
      labelsByStep.add(List.copyOf(labels));
      states.add(describeState(peer, labels));
    }
    for (int step = edits.size() - 1; step >= 0; step--) {
      edits.set(step, peer.undoEdit(edits.get(step)));
      assertThat(describeState(peer, labelsByStep.get(step)))
          .as("seed %d, undo %d of %s", seed, step, states)
          .isEqualTo(states.get(step));
    }
    for (int step = 0; step < edits.size(); step++) {
      peer.undoEdit(edits.get(step));
      assertThat(describeState(peer, labelsByStep.get(step + 1)))
          .as("seed %d, redo %d of %s", seed, step, states)
          .isEqualTo(states.get(step + 1));
    }
  }

  private static String describeState(Peer peer, List<String> labels) {
    String tree = peer.renderTree();
    return tree
        + labels.stream()
            .filter(label -> tree.contains(label + "'"))
            .map(label -> peer.getNode(label).attributes().get("condition"))
            .toList();
  }
}
