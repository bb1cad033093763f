package keel.core.intention;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import keel.core.Id;
import keel.core.NodeState;
import keel.core.NodeView;
import keel.core.intention.Action.Kind;

/**
 * Checks that an undo deletes or rewrites only nodes that the undone action concerned. The rules
 * for merged views rely on this, since they accept the loss of whatever an action hid from its
 * author.
 */
final class UndoRules {
  private final History history;
  private final Action undo;
  private final Lineages lineages = new Lineages();

  /** The nodes that the undone actions created, moved, deleted, restored or filled. */
  private final List<Id> removableNodes = new ArrayList<>();

  private final List<Id> rewritableNodes = new ArrayList<>();

  UndoRules(History history, Action undo) {
    this.history = history;
    this.undo = undo;
    history.listActions(undo.before()).forEach(this::addLineage);
    for (Action undone = undo.undone(); undone != null; undone = undone.undone()) {
      addChangedNodes(undone);
    }
  }

  void checkAll() {
    checkScope();
    if (undo.undone().kind() == Kind.INSERT || undo.undone().kind() == Kind.RESTORE) {
      history.listActions(undo.before()).forEach(this::checkLaterWordsStay);
    }
  }

  /** An inserted or restored node stays if another author has since written in it. */
  private void checkLaterWordsStay(Action action) {
    if ((action.kind() == Kind.TYPE || action.kind() == Kind.INSERT)
        && !undo.undone().after().contains(action)
        && action.edits().stream()
            .noneMatch(edit -> edit.site() == undo.edits().getFirst().site())) {
      for (String word : action.listAddedWords()) {
        if (undo.before().isLiveWord(word)
            && undo.hidesWord(word)
            && !undo.after().listSideWords().contains(word)) {
          throw new Violation("undo deletes another author's word", word);
        }
      }
    }
  }

  private void checkScope() {
    for (NodeView before : undo.before().nodes.values()) {
      Id id = before.id();
      NodeView after = undo.after().nodes.get(id);
      if (isLive(before) && !isLive(after)) {
        if (undo.before().getPath(id).stream()
            .noneMatch(ancestor -> lineages.containsRelative(removableNodes, ancestor))) {
          throw new Violation("undo deletes another node", history.getName(id));
        }
      } else if (after != null
          && !before.text().equals(after.text())
          && !lineages.containsRelative(rewritableNodes, id)
          && undo.before().getPath(id).stream()
              .noneMatch(ancestor -> lineages.containsRelative(removableNodes, ancestor))) {
        throw new Violation("undo changes another text", history.getName(id));
      }
    }
  }

  private void addLineage(Action action) {
    // The resolution of a text conflict can split its paragraph too.
    if (action.kind() == Kind.SPLIT
        || (action.kind() == Kind.TYPE && action.after().grid == null)) {
      action.created().forEach(part -> lineages.unite(part, action.node()));
    }
    history.listJoins(action).forEach(join -> lineages.unite(join.node(), join.target()));
  }

  private void addChangedNodes(Action action) {
    removableNodes.addAll(action.moved());
    rewritableNodes.add(action.node());
    for (NodeView after : listAllNodes(action.after())) {
      NodeView before = action.before().nodes.get(after.id());
      if (before == null) {
        before = action.before().deletedNodes.get(after.id());
      }
      if (before == null
          || isLive(before) != isLive(after)
          || !Objects.equals(before.parent(), after.parent())
          || before.text().isEmpty() != after.text().isEmpty()) {
        removableNodes.add(after.id());
      } else if (!before.text().equals(after.text())) {
        rewritableNodes.add(after.id());
      }
    }
  }

  private static List<NodeView> listAllNodes(View view) {
    return Stream.concat(view.nodes.values().stream(), view.deletedNodes.values().stream())
        .toList();
  }

  private static boolean isLive(NodeView node) {
    return node != null && node.state() == NodeState.LIVE;
  }
}
