package keel.core.intention;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import keel.core.Id;
import keel.core.NodeContent;
import keel.core.Operation;

/** One kind of history: its initial manual, its commands and its rules. Runs one history. */
abstract class Workload {
  History history;

  private int wordCount;

  abstract NodeContent createManual(RandomGenerator random);

  /** Called when {@code author} holds only the initial manual. */
  void addAuthor(Author author) {}

  /** Completes what {@code author} has started, before the last deliveries. */
  void finishEditing(Author author) {}

  /** Makes at most one undoable action, and checks its effect on the author's own view. */
  abstract void editRandomly(Author author, RandomGenerator random);

  /** Checks a view that an edit or a delivery has produced. */
  abstract void checkView(View view);

  /** Checks the view that contains all actions. */
  void checkResult(View view) {}

  int getMaxAuthorCount() {
    return 4;
  }

  int getMaxStepCount() {
    return 30;
  }

  /** Returns the fraction of steps that are deliveries. */
  double getDeliveryRate() {
    return 0.3;
  }

  /** Returns whether histories include undos. */
  boolean hasUndo() {
    return true;
  }

  /** Returns whether {@code action} was merged with other edits on its own peer. */
  boolean isStale(Action action) {
    return false;
  }

  /** Checks the effect of an undo on its author's own view. */
  void checkUndo(Action undo) {}

  static <T> T pickElement(List<T> elements, RandomGenerator random) {
    return elements.get(random.nextInt(elements.size()));
  }

  static NodeContent createParent(String type, List<NodeContent> children) {
    return new NodeContent(type, "", "", Map.of(), List.of(), children);
  }

  static NodeContent createParagraph(String text) {
    return NodeContent.of("para", "", text);
  }

  static boolean isNumber(String word) {
    return word.chars().anyMatch(Character::isDigit);
  }

  /** Returns a new word. All have three characters, so none is a fragment or fusion of others. */
  String createWord(boolean isNumber) {
    int index = wordCount++;
    return isNumber
        ? Integer.toString(100 + index * 137 % 900)
        : "" + (char) ('a' + index % 26) + (char) ('a' + index / 26) + (char) ('a' + index % 7);
  }

  List<String> createWords(int count, double numberRate, RandomGenerator random) {
    List<String> words = new ArrayList<>();
    while (words.size() < count) {
      words.add(createWord(random.nextDouble() < numberRate));
    }
    return words;
  }

  /** Replaces a range as one edit or with one edit for each key, and checks the author's text. */
  Action replaceText(
      Author author, Id node, int offset, int deleteCount, String insert, boolean isKeyByKey) {
    String text = author.view.nodes.get(node).text();
    List<List<Operation>> edits = new ArrayList<>();
    if (isKeyByKey) {
      for (int end = offset + deleteCount; end > offset; end = text.offsetByCodePoints(end, -1)) {
        int start = text.offsetByCodePoints(end, -1);
        if (text.charAt(start) == ' ' && !author.view.conflicts.isEmpty()) {
          View.splitWords(text.substring(offset + deleteCount)).stream()
              .limit(1)
              .forEach(history.separatedWords::add);
        }
        edits.add(List.of(new Operation.Splice(node, start, end - start, "", null)));
      }
      for (int index = 0; index < insert.length(); index = insert.offsetByCodePoints(index, 1)) {
        String key = Character.toString(insert.codePointAt(index));
        edits.add(List.of(new Operation.Splice(node, offset + index, 0, key, null)));
      }
    } else {
      edits.add(List.of(new Operation.Splice(node, offset, deleteCount, insert, null)));
    }

    String description =
        "at " + offset + " -" + deleteCount + " +'" + insert + (isKeyByKey ? "' by keys" : "'");
    Action action = history.perform(author, Action.Kind.TYPE, node, description, edits);
    checkEqual(
        "local typing",
        text.substring(0, offset) + insert + text.substring(offset + deleteCount),
        author.document.getNode(node).text());
    return action;
  }

  static void checkEqual(String rule, Object expected, Object actual) {
    if (!expected.equals(actual)) {
      throw new Violation(rule, "expected <" + expected + ">, got <" + actual + ">");
    }
  }

  static void checkNoDuplicates(View view) {
    for (int rank = 0; rank < view.words.size(); rank++) {
      if (view.getRank(view.words.get(rank)) != rank) {
        throw new Violation("doubled word", view.words.get(rank));
      }
    }
  }
}
