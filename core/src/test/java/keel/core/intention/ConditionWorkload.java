package keel.core.intention;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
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
final class ConditionWorkload extends StructureWorkload {
  private static final String NAME = "condition";

  /** Lacks the authors of an isolated undo, as a restored mark keeps a split that is undone. */
  private final List<Author> authors = new ArrayList<>();

  /** Each has a revert, and the action that it reverts. */
  private final List<List<Action>> reverts = new ArrayList<>();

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
      int actionCount = history.actions.size();
      history.revertAction(author, reverted);
      if (history.actions.size() > actionCount) {
        reverts.add(List.of(history.actions.getLast(), reverted));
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
    List<Action> actions = history.listActions(view);
    for (String word : view.words) {
      if (view.isLiveWord(word) && !isListed(view, word)) {
        checkWord(view, actions, word);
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

  private void checkWord(View view, List<Action> actions, String word) {
    Set<String> present = readConditions(view, word);
    Set<String> seen = new HashSet<>();
    actions.forEach(action -> seen.addAll(readConditions(action.after(), word)));
    if (!seen.containsAll(present)) {
      throw new Violation("unseen condition", word + " " + present);
    }
    for (Action action : actions) {
      Set<String> added = readConditions(action.after(), word);
      added.removeAll(readConditions(action.before(), word));
      added.removeAll(present);
      if (action.getOriginal().kind() != Kind.RELABEL
          && action.before().showsWord(word)
          && present.equals(readConditions(action.before(), word))) {
        continue; // The word has the conditions that it had without this action.
      }
      for (String value : added) {
        if (actions.stream()
            .noneMatch(other -> removesCondition(actions, other, action, word, value))) {
          throw new Violation("lost condition", word + " " + value);
        }
      }
    }
  }

  /** A concurrent command that positions {@code word} keeps it from the condition too. */
  private boolean removesCondition(
      List<Action> actions, Action other, Action addition, String word, String value) {
    if (readConditions(other.after(), word).contains(value)) {
      // A part keeps its copy of a reverted mark only until its split is undone.
      return reverts.contains(List.of(other, addition))
          && actions.stream()
              .anyMatch(action -> undoesSplit(action, other.after().getWordPath(word)));
    }
    return readConditions(other.before(), word).contains(value)
        || (!addition.after().contains(other)
            && Stream.of(other.before(), other.after())
                .anyMatch(view -> view.getWordPath(word).contains(other.node()))
            && other.getOriginal().kind() != Kind.SPLIT);
  }

  /** Returns whether {@code action} undoes a split that has created a node of {@code path}. */
  private static boolean undoesSplit(Action action, List<Id> path) {
    Action original = action.getOriginal();
    return action.kind() == Kind.UNDO
        && original.kind() == Kind.SPLIT
        && original.created().stream().anyMatch(path::contains);
  }

  /** Returns whether a node with {@code word} has or had a conflict of conditions or positions. */
  private boolean isListed(View view, String word) {
    List<View> views = new ArrayList<>(List.of(view));
    history.listActions(view).forEach(action -> views.add(action.before()));
    List<Id> path = views.stream().flatMap(each -> each.getWordPath(word).stream()).toList();
    return views.stream()
        .flatMap(each -> each.conflicts.stream())
        .filter(
            conflict ->
                conflict.kind() != Conflict.Kind.CONCURRENT_LABEL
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

  private static boolean hasOpenConflict(View view) {
    return view.conflicts.stream().anyMatch(conflict -> NAME.equals(conflict.attribute()));
  }

  private static Set<String> readConditions(View view, String word) {
    Set<String> values = new HashSet<>();
    for (Id id : view.getWordPath(word)) {
      values.add(view.findNode(id).attributes().get(NAME));
    }
    values.remove(null);
    return values;
  }
}
