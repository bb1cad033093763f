package keel.core.intention;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import keel.core.Conflict;
import keel.core.NodeContent;
import keel.core.NodeView;
import keel.core.Operation;

/**
 * Authors replace a number, its unit or another word, and choose sides. Each number that is shown,
 * or that a choice would show, has a unit with which some author wrote it.
 */
final class QuantityWorkload extends Workload {
  private static final int NUMBER_INDEX = 3;

  @Override
  NodeContent createManual(RandomGenerator random) {
    String text = "Torque it to " + createWord(true) + " " + createWord(false);
    return createParent(
        "section", List.of(createParagraph(text + (random.nextBoolean() ? " now" : ""))));
  }

  @Override
  void editRandomly(Author author, RandomGenerator random) {
    NodeView paragraph = author.view.listNodes("para").getFirst();
    if (!author.view.conflicts.isEmpty() && random.nextInt(3) == 0) {
      Conflict conflict = pickElement(author.view.conflicts, random);
      int side = random.nextInt(conflict.sides().size());
      history.perform(
          author,
          Action.Kind.TYPE,
          paragraph.id(),
          "side " + side,
          new Operation.Resolve(conflict.id(), side));
      return;
    }
    int index = pickElement(List.of(0, NUMBER_INDEX, NUMBER_INDEX, NUMBER_INDEX + 1), random);
    String word = author.view.words.get(index);
    replaceText(
        author,
        paragraph.id(),
        paragraph.text().indexOf(word),
        word.length(),
        createWord(index == NUMBER_INDEX),
        false);
  }

  @Override
  void checkView(View view) {
    checkEqual("word count", history.getInitialView().words.size(), view.words.size());
    Set<List<String>> authored = new HashSet<>();
    authored.add(getQuantity(history.getInitialView().words));
    history.listActions(view).stream()
        .filter(action -> action.kind() != Action.Kind.UNDO)
        .forEach(action -> authored.add(getQuantity(action.after().words)));
    if (!authored.contains(getQuantity(view.words))) {
      throw new Violation("invented quantity", view.words.toString());
    }
    String text = view.listNodes("para").getFirst().text();
    for (Conflict conflict : view.conflicts) {
      for (Conflict.Side side : conflict.sides()) {
        String chosen =
            text.substring(0, conflict.from()) + side.value() + text.substring(conflict.to());
        if (!authored.contains(getQuantity(View.splitWords(chosen)))) {
          throw new Violation("invented quantity in a side", chosen);
        }
      }
    }
  }

  private static List<String> getQuantity(List<String> words) {
    return words.subList(NUMBER_INDEX, NUMBER_INDEX + 2);
  }
}
