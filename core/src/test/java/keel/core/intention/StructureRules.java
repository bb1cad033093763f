package keel.core.intention;

import static keel.core.Conflict.Kind.CHANGED_ORDER;
import static keel.core.Conflict.Kind.CONCURRENT_JOIN;
import static keel.core.Conflict.Kind.CONCURRENT_MOVE;
import static keel.core.Conflict.Kind.CONCURRENT_SPLIT;
import static keel.core.Conflict.Kind.EDITED_WHILE_DELETED;
import static keel.core.Conflict.Kind.MOVED_WHILE_DELETED;
import static keel.core.Conflict.Kind.REJECTED_MOVE;

import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import keel.core.Conflict;
import keel.core.Id;
import keel.core.NodeView;
import keel.core.intention.Action.Kind;

/** Checks P6 and the structural part of P7 on one merged view, from the authors' views alone. */
final class StructureRules {
  /** The conflicts that tell a reader that content is not where an author put it. */
  private static final Set<Conflict.Kind> PLACEMENT_CONFLICTS =
      Set.of(CONCURRENT_JOIN, CONCURRENT_SPLIT, REJECTED_MOVE);

  /** Those, and the conflicts of the moves of a regrouped node. */
  private static final Set<Conflict.Kind> REGROUP_CONFLICTS =
      Set.of(
          CONCURRENT_JOIN, CONCURRENT_SPLIT, REJECTED_MOVE, CONCURRENT_MOVE, MOVED_WHILE_DELETED);

  private final History history;
  private final Lineages lineages;
  private final View merged;
  private final List<Action> actions;

  /** Moves and their undos, and the restores and regroupings that compete with one. */
  private final List<Action> moves;

  /** The other commands that change a parent, and their undos. They must keep the order. */
  private final List<Action> regroups;

  StructureRules(History history, Lineages lineages, View merged) {
    this.history = history;
    this.lineages = lineages;
    this.merged = merged;
    actions = history.listActions(merged);
    moves = actions.stream().filter(this::isMove).toList();
    regroups = actions.stream().filter(action -> !listRegrouped(action).isEmpty()).toList();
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
          case INSERT -> {
            checkInsertStaysWithSuccessor(action);
            checkInsertIsNotLeftBehind(action);
          }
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
      if (!listLineages(view, word).equals(listLineages(merged, word))
          && !isRegroupedSince(view, word)) {
        requireConflict("changed ancestors", selectConflictKinds(view, word), view, word);
      }
      if (previous != null && merged.getRank(previous) > merged.getRank(word)) {
        Set<Conflict.Kind> kinds = addChangedOrder(selectConflictKinds(view, previous, word));
        requireConflict("changed order", kinds, view, previous, word);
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
      if (merged.isLiveWord(word)
          && !isMovedSince(delete.before(), word)
          && !isRegroupedSince(delete.before(), word)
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
            .filter(
                word ->
                    merged.showsWord(word)
                        && !isMovedSince(view, word)
                        && !isRegroupedSince(view, word))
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

  /**
   * A move that takes a step away from a new warning, or both neighbours away from any insert, is
   * listed.
   */
  private void checkInsertIsNotLeftBehind(Action insert) {
    View view = insert.after();
    List<NodeView> siblings = view.listChildren(insert.node());
    NodeView node = view.nodes.get(insert.created().getFirst());
    int index = siblings.indexOf(node);
    if (index + 1 == siblings.size()) {
      return;
    }
    NodeView next = siblings.get(index + 1);
    List<Id> involved =
        siblings.subList(Math.max(0, index - 1), index + 2).stream().map(NodeView::id).toList();
    List<Action> others =
        actions.stream()
            .filter(
                action ->
                    !view.contains(action)
                        && (lineages.containsRelative(involved, action.node())
                            || (action.kind() == Kind.SPLIT
                                && lineages.areRelated(action.node(), insert.node()))
                            || !Collections.disjoint(involved, action.moved())
                            || !Collections.disjoint(involved, listRegrouped(action))))
            .toList();
    if (others.size() != 1 || others.getFirst().before().contains(insert)) {
      return;
    }
    Action move = others.getFirst();
    List<String> words =
        Stream.of(node, next)
            .flatMap(
                each ->
                    view.words.stream()
                        .filter(word -> view.getWordPath(word).contains(each.id()))
                        .limit(1))
            .filter(merged::showsWord)
            .toList();
    if (move.kind() == Kind.MOVE
        && move.moved().contains(next.id())
        && (!node.type().equals(next.type()) || move.moved().contains(involved.getFirst()))
        && words.size() == 2
        && merged.getWordPath(words.getFirst()).contains(node.id())
        && merged.nodes.containsKey(next.id())
        && !merged.nodes.get(node.id()).parent().equals(merged.nodes.get(next.id()).parent())) {
      Set<Conflict.Kind> kinds = addChangedOrder(REGROUP_CONFLICTS);
      requireConflict("insert left behind", kinds, view, words.get(0), words.get(1));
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
      for (Id node : listMoved(move)) {
        if (!view.contains(move)
            && (isOnPath(node, word, view) || isRegroupedFrom(move, node, word, view))
            && !excludesWord(move, word)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns whether the mover saw {@code word} outside the moved part, and it is still there. */
  private boolean excludesWord(Action move, String word) {
    return move.kind() == Kind.MOVE
        && move.before().showsWord(word)
        && Collections.disjoint(move.before().getWordPath(word), move.moved())
        && !isRegroupedSince(move.before(), word)
        && moves.stream()
            .noneMatch(
                other ->
                    !move.after().contains(other)
                        && listMoved(other).stream()
                            .anyMatch(node -> isOnPath(node, word, move.before())));
  }

  /** Returns whether someone has taken {@code word} out of {@code node} after its {@code move}. */
  private boolean isRegroupedFrom(Action move, Id node, String word, View view) {
    return regroups.stream()
        .anyMatch(
            regroup ->
                regroup.before().contains(move)
                    && lineages.containsRelative(findPath(regroup, word, view), node));
  }

  /**
   * Returns the path of {@code word} before {@code regroup}. If its author lacked the word, it is
   * the path of the innermost known node that has the word both in {@code view} and in the merged
   * view.
   */
  private List<Id> findPath(Action regroup, String word, View view) {
    View other = regroup.before();
    if (!other.getWordPath(word).isEmpty()) {
      return other.getWordPath(word);
    }
    return view.getWordPath(word).stream()
        .filter(other.nodes::containsKey)
        .findFirst()
        .filter(
            node ->
                merged.getWordPath(word).contains(node) || isRegroupedAfter(regroup, node, word))
        .map(other::getPath)
        .orElse(List.of());
  }

  /**
   * Returns whether someone who saw {@code word} in {@code holder} after {@code earlier} has taken
   * it out.
   */
  private boolean isRegroupedAfter(Action earlier, Id holder, String word) {
    return regroups.stream()
        .anyMatch(
            later ->
                later.before().contains(earlier)
                    && later.before().getWordPath(word).contains(holder)
                    && !later.after().getWordPath(word).contains(holder));
  }

  private boolean isRegroupedSince(View view, String word) {
    return regroups.stream()
        .anyMatch(regroup -> !view.contains(regroup) && regroupsWord(regroup, word, view));
  }

  private boolean regroupsWord(Action regroup, String word, View view) {
    return listRegrouped(regroup).stream().anyMatch(node -> isOnPath(node, word, view));
  }

  /** A move into a joined step retains it, and so separates its text again. */
  private Set<Conflict.Kind> selectConflictKinds(View view, String... words) {
    return Stream.of(words)
            .anyMatch(
                word ->
                    !merged.isLiveWord(word)
                        || regroups.stream().anyMatch(regroup -> regroupsWord(regroup, word, view)))
        ? REGROUP_CONFLICTS
        : PLACEMENT_CONFLICTS;
  }

  private static Set<Conflict.Kind> addChangedOrder(Set<Conflict.Kind> kinds) {
    return EnumSet.of(CHANGED_ORDER, kinds.toArray(Conflict.Kind[]::new));
  }

  private static List<Id> listMoved(Action move) {
    return move.moved().isEmpty() ? List.of(move.node()) : move.moved();
  }

  /** A restore separates a joined node in its own parent, also if its host has been indented. */
  private List<Id> listRegrouped(Action action) {
    Action original = action.getOriginal();
    return switch (original.kind()) {
      case MOVE -> List.of();
      case JOIN -> original.before().listChildIds(original.node());
      case RESTORE ->
          actions.stream()
                  .anyMatch(
                      other ->
                          other.kind() == Kind.REGROUP
                              && lineages.containsRelative(other.moved(), action.node()))
              ? List.of(action.node())
              : List.of();
      default -> action.moved();
    };
  }

  private boolean isOnPath(Id node, String word, View view) {
    return lineages.containsRelative(view.getWordPath(word), node)
        || lineages.containsRelative(merged.getWordPath(word), node);
  }

  private boolean isMove(Action action) {
    return action.getOriginal().kind() == Kind.MOVE
        || overridesUndo(action)
        || (isRestore(action)
            && actions.stream()
                .anyMatch(
                    other ->
                        other.kind() == Kind.MOVE
                            && lineages.containsRelative(other.moved(), action.node())));
  }

  /**
   * Returns whether {@code action} regroups a node at a position that a concurrent undo withdraws.
   */
  private boolean overridesUndo(Action action) {
    List<Id> nodes = listRegrouped(action);
    return !nodes.isEmpty()
        && actions.stream()
            .anyMatch(
                undo ->
                    undo.kind() == Kind.UNDO
                        && undo.getOriginal().kind() == Kind.MOVE
                        && action.before().contains(undo.undone())
                        && !action.before().contains(undo)
                        && !undo.before().contains(action)
                        && nodes.stream()
                            .anyMatch(node -> lineages.containsRelative(undo.moved(), node)));
  }

  /** Returns whether {@code action} can take a node out of the memory area without a move. */
  private static boolean isRestore(Action action) {
    Kind original = action.getOriginal().kind();
    return original == Kind.RESTORE
        || (action.kind() == Kind.UNDO && (original == Kind.DELETE || original == Kind.INSERT));
  }

  /** A step that is joined to its parent has no other ancestors than before. */
  private List<Id> listLineages(View view, String word) {
    List<Id> path = view.getWordPath(word).stream().map(lineages::findRoot).toList();
    return Stream.concat(
            Stream.of(path.getFirst()), path.stream().dropWhile(path.getFirst()::equals))
        .toList();
  }
}
