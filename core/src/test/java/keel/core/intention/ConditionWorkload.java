package keel.core.intention;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import keel.core.Conflict;
import keel.core.Id;
import keel.core.NodeState;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.intention.Action.Kind;

/**
 * The tree commands, with conditions, labels and reverts of those. Each value is unique. The
 * conditions of a word change only by an author who has that word, or with a conflict.
 */
class ConditionWorkload extends StructureWorkload {
  private static final String NAME = "condition";

  /** Lacks the authors of an isolated undo, as a restored mark keeps a split that is undone. */
  private final List<Author> authors = new ArrayList<>();

  private final Map<Integer, Action> revertedByIndex = new HashMap<>();

  @Override
  void addAuthor(Author author) {
    authors.add(author);
  }

  @Override
  void editRandomly(Author author, RandomGenerator random) {
    List<NodeView> nodes =
        author.view.nodes.values().stream()
            .filter(node -> node.parent() != null && node.state() == NodeState.LIVE)
            .toList();
    List<Action> changes =
        history.listActions(author.view).stream()
            .filter(action -> action.getOriginal().kind() == Kind.RELABEL)
            .toList();
    int command = nodes.isEmpty() ? Integer.MAX_VALUE : random.nextInt(12);
    if (command < 4) {
      NodeView node = pickElement(nodes, random);
      String value = command == 0 && node.attributes().containsKey(NAME) ? null : createWord(true);
      history.perform(
          author,
          Kind.RELABEL,
          node.id(),
          "for " + value,
          new Operation.SetAttribute(node.id(), NAME, value));
    } else if (command == 4 && !changes.isEmpty() && authors.contains(author)) {
      Action reverted = pickElement(changes, random);
      int index = history.actions.size();
      history.revertAction(author, reverted);
      if (history.actions.size() > index) {
        revertedByIndex.put(index, reverted);
      }
    } else {
      int actionCount = history.actions.size();
      super.editRandomly(author, random);
      history.actions.subList(actionCount, history.actions.size()).stream()
          .filter(action -> action.kind() == Kind.SPLIT)
          .forEach(this::checkConditionsStay);
    }
  }

  @Override
  void checkUndo(Action undo) {
    if (undo.getOriginal().kind() == Kind.SPLIT
        && !hasOpenConflict(undo.before())
        && !hasOpenConflict(undo.after())) {
      checkConditionsStay(undo);
    }
  }

  @Override
  void checkView(View view) {
    super.checkView(view);
    checkConditions(view);
  }

  /** Counts the conflicts of conditions, and those in which each word keeps the rules. */
  @Override
  void checkResult(View view) {
    for (Id node : view.nodes.keySet()) {
      checkEqual(
          "indexed conflicts",
          authors.getFirst().document.getConflicts(node),
          view.conflicts.stream().filter(conflict -> conflict.node().equals(node)).toList());
    }
    List<Action> actions = history.listActions(view);
    for (Conflict conflict : view.conflicts) {
      if (conflict.kind() == Conflict.Kind.CONCURRENT_CONDITION) {
        history.addCount("condition conflicts", 1);
        if (view.words.stream()
            .filter(word -> view.getWordPath(word).contains(conflict.node()))
            .allMatch(word -> findViolation(view, actions, word) == null)) {
          history.addCount("condition conflicts that no word needs", 1);
        }
      }
    }
  }

  final void checkConditions(View view) {
    List<Action> actions = history.listActions(view);
    for (String word : view.words) {
      Violation violation = view.isLiveWord(word) ? findViolation(view, actions, word) : null;
      if (violation != null && !isListed(view, word)) {
        throw violation;
      }
    }
  }

  private void checkConditionsStay(Action action) {
    for (String word : action.after().words) {
      if (action.before().isLiveWord(word) && action.after().isLiveWord(word)) {
        checkEqual(
            "conditions after a split or its undo",
            readConditions(action.before(), word),
            readConditions(action.after(), word));
      }
    }
  }

  private Violation findViolation(View view, List<Action> actions, String word) {
    Set<String> present = readConditions(view, word);
    List<Action> choices =
        actions.stream()
            .filter(action -> choosesConditions(action, word))
            .filter(action -> !isCancelledReview(actions, action, word))
            .toList();
    List<Action> sideReviews =
        actions.stream().filter(action -> reviewsSide(action, word, present)).toList();
    if (!present.isEmpty()
        && sideReviews.isEmpty()
        && choices.stream()
            .noneMatch(choice -> readConditions(choice.after(), word).containsAll(present))) {
      return new Violation("unseen condition", word + " " + present);
    }
    for (Action action : actions) {
      Set<String> added = readConditions(action.after(), word);
      added.removeAll(readConditions(action.before(), word));
      added.removeAll(present);
      if (action.before().showsWord(word)
          && (action.getOriginal().kind() == Kind.RELABEL
              ? leavesMarkedNode(view, actions, action, word)
              : hasFormerConditions(present, actions, action, word))) {
        continue; // The action has no effect on the word, which keeps its conditions.
      }
      for (String value : added) {
        if (sideReviews.stream().noneMatch(later -> later.after().contains(action))
            && actions.stream().noneMatch(other -> removesCondition(other, action, word, value))
            && choices.stream()
                .noneMatch(
                    later ->
                        later.after().contains(action)
                            && (!later.before().isLiveWord(word) || isListed(later.before(), word))
                            && !readConditions(later.after(), word).contains(value))) {
          return new Violation("lost condition", word + " " + value);
        }
      }
    }
    return null;
  }

  /** Returns whether only other marks have changed what {@code word} had before {@code action}. */
  private static boolean hasFormerConditions(
      Set<String> present, List<Action> actions, Action action, String word) {
    Set<String> former = readConditions(action.before(), word);
    Set<String> added = new HashSet<>(present);
    added.removeAll(former);
    for (Action mark : actions) {
      if (mark.getOriginal().kind() == Kind.RELABEL && mark.after().showsWord(word)) {
        Set<String> values = readConditions(mark.after(), word);
        values.removeAll(readConditions(mark.before(), word));
        added.removeAll(values);
      }
    }
    return present.containsAll(former) && added.isEmpty();
  }

  /** Returns whether {@code action} closed a conflict of conditions of the text with that side. */
  private boolean reviewsSide(Action action, String word, Set<String> present) {
    View before = action.before();
    return findUndone(action) == null
        && before.listSideWords().contains(word)
        && before.conflicts.stream()
            .filter(conflict -> conflict.kind() == Conflict.Kind.CONCURRENT_CONDITION)
            .filter(conflict -> !action.after().conflicts.contains(conflict))
            .map(Conflict::node)
            .anyMatch(
                node ->
                    before.getPath(node).contains(action.node())
                        && readConditions(action.after(), action.after().getPath(node))
                            .containsAll(present));
  }

  /** An undone edit, an undo and a revert review no conflict that {@code word} had. */
  private boolean isCancelledReview(List<Action> actions, Action action, String word) {
    Action undone = findUndone(action);
    if (undone != null && findUndone(undone) == null) {
      boolean restoresMark =
          action.getOriginal().kind() == Kind.RELABEL
              && !readConditions(action.before(), word)
                  .containsAll(readConditions(action.after(), word));
      return (!restoresMark && hasConditionConflict(action.before(), word))
          || hasConditionConflict(undone.before(), word);
    }
    return hasConditionConflict(action.before(), word)
        && actions.stream()
            .map(this::findUndone)
            .anyMatch(other -> other != null && other.index() == action.index());
  }

  private Action findUndone(Action action) {
    return revertedByIndex.getOrDefault(action.index(), action.undone());
  }

  /**
   * Returns whether a concurrent move takes {@code word} out of the node of {@code mark}, and the
   * mover had seen it or that node is deleted.
   */
  private static boolean leavesMarkedNode(
      View view, List<Action> actions, Action mark, String word) {
    List<Id> path = mark.after().getWordPath(word);
    Id marked = path.stream().filter(node -> hasNewCondition(mark, node)).findFirst().orElse(null);
    return actions.stream()
        .filter(move -> !mark.after().contains(move) && !move.after().contains(mark))
        .filter(move -> move.after().showsWord(word) || !view.nodes.containsKey(marked))
        .anyMatch(
            move ->
                move.moved().stream()
                    .anyMatch(
                        node ->
                            path.contains(node)
                                && path.indexOf(node) < path.indexOf(marked)
                                && !view.getPath(node).contains(marked)));
  }

  private static boolean hasNewCondition(Action action, Id node) {
    NodeView before = action.before().findNode(node);
    return before != null
        && !Objects.equals(
            before.attributes().get(NAME), action.after().findNode(node).attributes().get(NAME));
  }

  /** Returns whether {@code action} has written, restored, marked or moved {@code word}. */
  private static boolean choosesConditions(Action action, String word) {
    List<Id> path = action.after().getWordPath(word);
    if (!action.after().showsWord(word) || action.kind() == Kind.SPLIT) {
      return false;
    }
    return !action.before().isLiveWord(word)
        || !readConditions(action.before(), word).equals(readConditions(action.after(), word))
        || switch (action.getOriginal().kind()) {
          case TYPE, INSERT, SPLIT -> false;
          case JOIN ->
              action.kind() == Kind.UNDO && !path.equals(action.before().getWordPath(word));
          default ->
              path.contains(action.node()) || !path.equals(action.before().getWordPath(word));
        };
  }

  private static boolean hasValue(View view, Id id, String value) {
    NodeView node = view.findNode(id);
    return node != null && value.equals(node.attributes().get(NAME));
  }

  /**
   * A concurrent command that positions {@code word} keeps it from the condition too, as does the
   * removal of a mark that a listed conflict says it lacks.
   */
  private static boolean removesCondition(
      Action other, Action addition, String word, String value) {
    if (readConditions(other.after(), word).contains(value)) {
      return false;
    }
    return readConditions(other.before(), word).contains(value)
        || (hasConditionConflict(other.before(), word)
            && hasValue(other.before(), other.node(), value)
            && !hasValue(other.after(), other.node(), value))
        || (!addition.after().contains(other)
            && Stream.of(other.before(), other.after())
                .anyMatch(view -> view.getWordPath(word).contains(other.node()))
            && other.getOriginal().kind() != Kind.SPLIT);
  }

  /**
   * Returns whether a node with {@code word} has a conflict of conditions, or had one of positions
   * or attributes, or the word is in a side.
   */
  private boolean isListed(View view, String word) {
    if (view.listSideWords().contains(word) || hasConditionConflict(view, word)) {
      return true;
    }
    List<View> views = new ArrayList<>(List.of(view));
    history.listActions(view).forEach(action -> views.add(action.before()));
    List<Id> path = views.stream().flatMap(each -> each.getWordPath(word).stream()).toList();
    return views.stream()
        .flatMap(each -> each.conflicts.stream())
        .filter(
            conflict ->
                conflict.kind() != Conflict.Kind.CONCURRENT_LABEL
                    && conflict.kind() != Conflict.Kind.CONCURRENT_CONDITION
                    && conflict.kind() != Conflict.Kind.CONCURRENT_TEXT
                    && conflict.kind() != Conflict.Kind.CHANGED_ORDER)
        .anyMatch(
            conflict ->
                path.contains(conflict.node())
                    || conflict.sides().stream()
                        .filter(side -> side.action() == Conflict.Action.SPLIT)
                        .map(Conflict.Side::target)
                        .filter(Objects::nonNull)
                        .anyMatch(path::contains));
  }

  private static boolean hasConditionConflict(View view, String word) {
    return view.conflicts.stream()
        .anyMatch(
            conflict ->
                conflict.kind() == Conflict.Kind.CONCURRENT_CONDITION
                    && view.getWordPath(word).contains(conflict.node()));
  }

  private static boolean hasOpenConflict(View view) {
    return view.conflicts.stream().anyMatch(conflict -> NAME.equals(conflict.attribute()));
  }

  private static Set<String> readConditions(View view, String word) {
    return readConditions(view, view.getWordPath(word));
  }

  private static Set<String> readConditions(View view, List<Id> path) {
    Set<String> values = new HashSet<>();
    for (Id id : path) {
      values.add(view.findNode(id).attributes().get(NAME));
    }
    values.remove(null);
    return values;
  }
}
