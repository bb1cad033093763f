package keel.core.intention;

import static keel.core.Conflict.Kind.CONCURRENT_JOIN;
import static keel.core.Conflict.Kind.CONCURRENT_SPLIT;
import static keel.core.Conflict.Kind.EDITED_WHILE_DELETED;
import static keel.core.Conflict.Kind.MOVED_WHILE_DELETED;
import static keel.core.Conflict.Kind.REJECTED_MOVE;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import keel.core.Conflict;
import keel.core.Id;
import keel.core.NodeView;
import keel.core.intention.Action.Kind;

/** Checks P6 and the structural part of P7 on one merged view, from the authors' views alone. */
final class StructureRules {
  /** The conflicts that tell a reader that content is not where an author put it. */
  private static final Set<Conflict.Kind> PLACEMENT_CONFLICTS =
      Set.of(CONCURRENT_JOIN, CONCURRENT_SPLIT, REJECTED_MOVE);

  private final History history;
  private final Lineages lineages;
  private final View merged;
  private final List<Action> actions;

  /** Moves and their undos, and the restores that compete with a move. */
  private final List<Action> moves;

  StructureRules(History history, Lineages lineages, View merged) {
    this.history = history;
    this.lineages = lineages;
    this.merged = merged;
    actions = history.listActions(merged);
    moves = actions.stream().filter(this::isMove).toList();
  }

  void checkAll() {
    for (View view : history.listEarlierViews(merged)) {
      checkUnmovedWords(view);
      view.words.stream().filter(word -> !merged.showsWord(word)).forEach(this::checkHiddenWord);
    }
    for (Action action : actions) {
      if (!history.isUndone(action, merged)) {
        switch (action.kind()) {
          case MOVE -> checkMovedNodeStays(action);
          case DELETE -> checkDeleteTakesEffect(action);
          case INSERT -> checkInsertStaysWithSuccessor(action);
          default -> {}
        }
      }
    }
  }

  /** Words that nobody has moved since {@code view} keep their order and their ancestors. */
  private void checkUnmovedWords(View view) {
    String previous = null;
    for (String word : view.words) {
      if (!merged.showsWord(word) || isMovedSince(view, word)) {
        continue;
      }
      if (!listLineages(view, word).equals(listLineages(merged, word))) {
        requireConflict("changed ancestors", PLACEMENT_CONFLICTS, view, word);
      }
      if (previous != null && merged.getRank(previous) > merged.getRank(word)) {
        requireConflict("changed order", PLACEMENT_CONFLICTS, view, previous, word);
      }
      previous = word;
    }
  }

  /** A word leaves the manual only if an author saw it leave, or with a conflict. */
  private void checkHiddenWord(String word) {
    if (actions.stream().noneMatch(action -> action.hidesWord(word))
        && !merged.listSideWords().contains(word)) {
      requireConflict("lost content", Set.of(EDITED_WHILE_DELETED), merged, word);
    }
  }

  /** P6: a moved node is deleted only if an author who had seen the move saw it leave. */
  private void checkMovedNodeStays(Action move) {
    Id node = move.node();
    boolean isDeleted =
        merged.deletedNodes.containsKey(node)
            && move.after().words.stream()
                .anyMatch(word -> merged.getWordPath(word).contains(node));
    if (isDeleted
        && actions.stream()
            .noneMatch(action -> action.before().contains(move) && hidesRelative(action, node))) {
      throw new Violation(
          "P6", "no author who saw #" + move.index() + " deleted " + history.getName(node));
    }
  }

  /** A delete covers every word that its author saw, unless it is moved or restored. */
  private void checkDeleteTakesEffect(Action delete) {
    for (String word : delete.listRemovedWords()) {
      if (merged.showsWord(word)
          && !isMovedSince(delete.before(), word)
          && actions.stream()
              .noneMatch(
                  action ->
                      isRestore(action)
                          && !delete.before().contains(action)
                          && isOnPath(action.node(), word, delete.before()))) {
        requireConflict(
            "revived content",
            Set.of(MOVED_WHILE_DELETED, CONCURRENT_JOIN, REJECTED_MOVE),
            delete.before(),
            word);
      }
    }
  }

  /** A warning stays in the section of the step that it precedes, unless a splitter saw it. */
  private void checkInsertStaysWithSuccessor(Action insert) {
    View view = insert.after();
    List<NodeView> siblings = view.listChildren(insert.node());
    int index = siblings.indexOf(view.nodes.get(insert.created().getFirst()));
    List<String> words =
        siblings.subList(index, Math.min(index + 2, siblings.size())).stream()
            .flatMap(node -> View.splitWords(node.text()).stream().limit(1))
            .filter(word -> merged.showsWord(word) && !isMovedSince(view, word))
            .toList();
    if (words.size() == 2
        && !merged.getWordPath(words.get(0)).get(1).equals(merged.getWordPath(words.get(1)).get(1))
        && actions.stream()
            .noneMatch(
                action ->
                    action.getOriginal().kind() == Kind.SPLIT
                        && action.before().contains(insert)
                        && lineages.areRelated(action.node(), insert.node()))) {
      requireConflict("separated insert", PLACEMENT_CONFLICTS, view, words.get(0), words.get(1));
    }
  }

  /** Requires a conflict of one of {@code kinds} that names a node with one of {@code words}. */
  private void requireConflict(String rule, Set<Conflict.Kind> kinds, View view, String... words) {
    List<Id> nodes = new ArrayList<>();
    for (String word : words) {
      nodes.addAll(view.getWordPath(word));
      nodes.addAll(merged.getWordPath(word));
    }
    nodes.removeIf(merged.root::equals);
    Predicate<Conflict> filter =
        conflict -> kinds.contains(conflict.kind()) && namesRelative(conflict, nodes);
    // A view that listed the conflict itself showed an order that nobody had written.
    if (!history.isListed(merged, filter) && view.conflicts.stream().noneMatch(filter)) {
      throw new Violation(rule, List.of(words) + ", without a conflict");
    }
    history.counters.put("histories with a listed " + rule, 1L);
  }

  private boolean namesRelative(Conflict conflict, List<Id> nodes) {
    return lineages.containsRelative(nodes, conflict.node())
        || conflict.sides().stream()
            .anyMatch(
                side -> side.target() != null && lineages.containsRelative(nodes, side.target()));
  }

  private boolean hidesRelative(Action action, Id node) {
    return action.before().nodes.keySet().stream()
        .anyMatch(id -> lineages.areRelated(id, node) && !action.after().nodes.containsKey(id));
  }

  private boolean isMovedSince(View view, String word) {
    for (Action move : moves) {
      if (!view.contains(move) && isOnPath(move.node(), word, view) && !excludesWord(move, word)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether the mover saw {@code word} outside the moved part, and it is still there. */
  private boolean excludesWord(Action move, String word) {
    return move.kind() == Kind.MOVE
        && move.before().showsWord(word)
        && !move.before().getWordPath(word).contains(move.node())
        && moves.stream()
            .noneMatch(
                other ->
                    !move.after().contains(other) && isOnPath(other.node(), word, move.before()));
  }

  private boolean isOnPath(Id node, String word, View view) {
    return lineages.containsRelative(view.getWordPath(word), node)
        || lineages.containsRelative(merged.getWordPath(word), node);
  }

  private boolean isMove(Action action) {
    return action.getOriginal().kind() == Kind.MOVE
        || (isRestore(action)
            && actions.stream()
                .anyMatch(
                    other ->
                        other.kind() == Kind.MOVE
                            && lineages.areRelated(other.node(), action.node())));
  }

  /** Returns whether {@code action} can take a node out of the memory area without a move. */
  private static boolean isRestore(Action action) {
    Kind original = action.getOriginal().kind();
    return original == Kind.RESTORE
        || (action.kind() == Kind.UNDO && (original == Kind.DELETE || original == Kind.INSERT));
  }

  private List<Id> listLineages(View view, String word) {
    return view.getWordPath(word).stream().map(lineages::findRoot).toList();
  }
}
