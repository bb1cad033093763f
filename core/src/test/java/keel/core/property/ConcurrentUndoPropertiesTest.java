package keel.core.property;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import keel.core.Id;
import keel.core.NodeState;
import keel.core.NodeView;
import keel.core.Operation;
import org.junit.jupiter.api.Test;

/** Which characters an undo or a redo may hide, in histories of {@link ParagraphOperations}. */
class ConcurrentUndoPropertiesTest {
  @Test
  void undoHidesOnlyCharactersThatItsDeviceHasPositioned() {
    RandomHistory.forEachParagraphSeed(
        600,
        history -> {
          history.editCheck = new UndoCheck(history.replicas.getFirst());
          history.runSteps(70);
        });
  }

  private static final class UndoCheck implements RandomHistory.EditCheck {
    /** For each edit, the operation at the start of its chain of undos. */
    private final Map<Id, Operation> originalOperations = new HashMap<>();

    /** For each device, the characters that it has written, restored, moved or joined. */
    private final Map<Integer, Set<Character>> charactersByDevice = new HashMap<>();

    /**
     * For each device, the nodes that it has moved to another parent, and so also what others have
     * typed in them.
     */
    private final Map<Integer, Set<Id>> movedNodesByDevice = new HashMap<>();

    UndoCheck(Replica creator) {
      getCharacters(creator).addAll(findPaths(Dumps.listAllNodes(creator.document)).keySet());
    }

    @Override
    public void check(
        List<NodeView> before, Operation operation, Replica replica, Replica.Message message) {
      Map<Character, List<Id>> oldPaths = findPaths(before);
      List<NodeView> after = Dumps.listAllNodes(replica.document);
      Map<Character, List<Id>> newPaths = findPaths(after);
      Set<Id> movedNodes =
          movedNodesByDevice.computeIfAbsent(replica.deviceId, _ -> new HashSet<>());
      if (operation instanceof Operation.Move move
          && before.stream()
              .noneMatch(
                  node -> node.id().equals(move.node()) && move.parent().equals(node.parent()))) {
        movedNodes.add(move.node());
      }
      Operation original = operation;
      if (operation instanceof Operation.Undo(Id edit)) {
        original = originalOperations.get(edit);
        Set<Character> hidden = new HashSet<>(oldPaths.keySet());
        hidden.removeAll(ParagraphOperations.listVisibleCharacters(after));
        if (!keepsAllText(original)) {
          hidden.removeAll(getCharacters(replica));
          hidden.removeIf(character -> movedNodes.contains(oldPaths.get(character).getLast()));
        }
        assertThat(hidden).as("characters hidden by an undo or redo of %s", original).isEmpty();
      }
      originalOperations.put(message.edit().getId(), original);
      newPaths.entrySet().removeAll(oldPaths.entrySet());
      getCharacters(replica).addAll(newPaths.keySet());
      Set<Character> written = new HashSet<>(ParagraphOperations.listCharacters(after));
      written.removeAll(ParagraphOperations.listCharacters(before));
      getCharacters(replica).addAll(written); // Also those in a deleted node.
    }

    private Set<Character> getCharacters(Replica replica) {
      return charactersByDevice.computeIfAbsent(replica.deviceId, _ -> new HashSet<>());
    }
  }

  private static boolean keepsAllText(Operation operation) {
    return operation instanceof Operation.JoinText
        || operation instanceof Operation.SplitText
        || operation instanceof Operation.Move;
  }

  /** Returns, for each live character, the path from the root to the node that shows it. */
  private static Map<Character, List<Id>> findPaths(List<NodeView> nodes) {
    Map<Id, List<Id>> nodePaths = new HashMap<>();
    Map<Character, List<Id>> characterPaths = new HashMap<>();
    for (NodeView node : nodes) {
      List<Id> path = new ArrayList<>(nodePaths.getOrDefault(node.parent(), List.of()));
      path.add(node.id());
      nodePaths.put(node.id(), path);
      if (node.state() == NodeState.LIVE) {
        ParagraphOperations.listCharacters(node).forEach(unit -> characterPaths.put(unit, path));
      }
    }
    return characterPaths;
  }
}
