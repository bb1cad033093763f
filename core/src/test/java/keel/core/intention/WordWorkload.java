package keel.core.intention;

import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import keel.core.Conflict;
import keel.core.NodeContent;
import keel.core.NodeView;
import keel.core.intention.Action.Kind;

/** Insertions, replacements and deletions of unique words, so that each can be traced. */
final class WordWorkload extends ParagraphWorkload {
  private static final double NUMBER_RATE = 0.3;

  @Override
  NodeContent createManual(RandomGenerator random) {
    return createParent(
        "section",
        Stream.generate(() -> String.join(" ", createWords(5, NUMBER_RATE, random)) + " ")
            .limit(random.nextInt(1, 3))
            .map(Workload::createParagraph)
            .toList());
  }

  @Override
  void editRandomly(Author author, RandomGenerator random) {
    List<NodeView> paragraphs = author.view.listNodes("para");
    NodeView paragraph = pickElement(paragraphs, random);
    List<String> words = View.splitWords(paragraph.text());
    String word = createWord(random.nextDouble() < NUMBER_RATE);
    boolean isKeyByKey = random.nextBoolean();
    if (words.isEmpty()) {
      replaceText(author, paragraph.id(), 0, 0, word + " ", isKeyByKey);
      return;
    }
    String target = pickElement(words, random);
    int offset = paragraph.text().indexOf(target);
    int length = target.length();
    int spacedLength = Math.min(length + 1, paragraph.text().length() - offset);
    switch (random.nextInt(10)) {
      case 0 -> splitParagraph(author, paragraph, offset);
      case 1 -> {
        if (paragraphs.stream().allMatch(each -> each.text().matches("|.* "))) {
          joinParagraph(author, paragraph);
        }
      }
      case 2, 3 -> replaceText(author, paragraph.id(), offset, 0, word + " ", isKeyByKey);
      case 4 -> replaceText(author, paragraph.id(), offset + length, 0, " " + word, isKeyByKey);
      case 5 -> replaceText(author, paragraph.id(), offset, spacedLength, "", isKeyByKey);
      case 6 -> replaceText(author, paragraph.id(), offset, spacedLength, word + " ", isKeyByKey);
      default -> replaceText(author, paragraph.id(), offset, length, word, isKeyByKey);
    }
  }

  @Override
  void checkView(View view) {
    TextRules.checkWordsAreAuthored(history, view);
    checkNoDuplicates(view);
    for (View earlier : history.listEarlierViews(view)) {
      checkWordsAreKept(earlier, view);
    }
    for (Action action : history.listActions(view)) {
      if (action.kind() == Kind.TYPE) {
        checkRemovalTakesEffect(action, view);
        checkNumberKeepsNeighbor(action, view);
      }
    }
  }

  /** An undo does not bring a word back whose replacement has been replaced in turn. */
  @Override
  void checkUndo(Action undo) {
    Action undone = undo.undone();
    if (isReplacement(undone)
        && history.hasAction(
            undo.before(),
            later ->
                isReplacement(later)
                    && later.listRemovedWords().equals(undone.listAddedWords())
                    && undo.before().showsWord(later.listAddedWords().getFirst()))) {
      checkEqual("undo of a changed range", undo.before().words, undo.after().words);
    }
  }

  /** Each word is shown, in order, or is in a side, until an author who saw it removes it. */
  private void checkWordsAreKept(View earlier, View view) {
    String previous = null;
    for (String word : earlier.words) {
      if (view.showsWord(word)) {
        if (previous != null
            && view.getRank(previous) > view.getRank(word)
            && !history.isListed(view, each -> each.kind() == Conflict.Kind.CONCURRENT_JOIN)) {
          throw new Violation("changed word order", previous + " " + word);
        }
        previous = word;
      } else if (!history.hasAction(view, action -> removesWord(action, word))
          && !view.listSideWords().contains(word)) {
        throw new Violation("lost word", word);
      }
    }
  }

  private static boolean removesWord(Action action, String word) {
    return action.hidesWord(word)
        || (action.undone() != null && action.undone().listAddedWords().contains(word));
  }

  /** A removed word returns only by an undo, or as part of a conflict's side. */
  private void checkRemovalTakesEffect(Action removal, View view) {
    for (String word : removal.listRemovedWords()) {
      if (view.showsWord(word)
          && !view.listSideWords().contains(word)
          && !history.hasAction(
              view,
              action ->
                  (action.undone() != null && action.undone().hidesWord(word))
                      || action.before().listSideWords().contains(word))) {
        throw new Violation("revived word", word);
      }
    }
  }

  /** Concurrent replacements of a number and of the word beside it are never shown together. */
  private void checkNumberKeepsNeighbor(Action first, View view) {
    if (!isReplacement(first)) {
      return;
    }
    for (Action second : history.listActions(view)) {
      if (first.after().contains(second)
          || second.after().contains(first)
          || !isReplacement(second)) {
        continue;
      }
      List<String> oldPair =
          List.of(first.listRemovedWords().getFirst(), second.listRemovedWords().getFirst());
      List<String> newPair =
          List.of(first.listAddedWords().getFirst(), second.listAddedWords().getFirst());
      if (newPair.stream().anyMatch(Workload::isNumber)
          && showsPhrase(first.before(), oldPair)
          && showsPhrase(second.before(), oldPair)
          && showsPhrase(view, newPair)
          && !history.hasAction(
              view,
              action -> action.kind() != Kind.UNDO && showsAdjacent(action.after(), newPair))) {
        throw new Violation("invented quantity", newPair.toString());
      }
    }
  }

  private static boolean isReplacement(Action action) {
    return action.kind() == Kind.TYPE
        && action.before().words.size() == action.after().words.size()
        && action.listAddedWords().size() == 1;
  }

  /** Returns whether only white space or a paragraph break separates the words. */
  private static boolean showsAdjacent(View view, List<String> words) {
    return Collections.indexOfSubList(view.words, words) >= 0;
  }

  private static boolean showsPhrase(View view, List<String> phrase) {
    return showsAdjacent(view, phrase)
        && view.getWordPath(phrase.getFirst()).equals(view.getWordPath(phrase.getLast()));
  }
}
