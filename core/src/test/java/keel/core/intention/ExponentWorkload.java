package keel.core.intention;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import keel.core.Conflict;
import keel.core.Id;
import keel.core.Mark;
import keel.core.NodeContent;
import keel.core.NodeView;
import keel.core.Operation;

/**
 * Authors raise and lower the last digit of a number, and replace its first digit and other words.
 * Each number that is shown or listed has digits and marks that some author saw together.
 */
final class ExponentWorkload extends Workload {
  private static final String TEXT = "Use 1006 Pa in here";
  private static final Mark EXPONENT = new Mark(7, 8, "superscript", Map.of());

  @Override
  NodeContent createManual(RandomGenerator random) {
    List<Mark> marks = random.nextBoolean() ? List.of(EXPONENT) : List.of();
    return createParent(
        "section", List.of(new NodeContent("para", "", TEXT, Map.of(), marks, List.of())));
  }

  @Override
  void editRandomly(Author author, RandomGenerator random) {
    NodeView paragraph = author.view.listNodes("para").getFirst();
    Id id = paragraph.id();
    int choice = random.nextInt(author.view.conflicts.isEmpty() ? 6 : 8);
    Operation operation =
        switch (choice) {
          case 0, 1 ->
              paragraph.marks().isEmpty()
                  ? new Operation.AddMark(id, EXPONENT, null)
                  : new Operation.RemoveMark(
                      id, EXPONENT.from(), EXPONENT.to(), EXPONENT.type(), null);
          case 2, 3 ->
              new Operation.Splice(id, 4, 1, Integer.toString(random.nextInt(2, 10)), null);
          case 4, 5 ->
              new Operation.Splice(
                  id,
                  pickElement(List.of(0, 9, 15), random),
                  1,
                  Character.toString('a' + random.nextInt(26)),
                  null);
          default -> {
            Conflict conflict = pickElement(author.view.conflicts, random);
            yield new Operation.Resolve(conflict.id(), random.nextInt(conflict.sides().size()));
          }
        };
    history.perform(author, Action.Kind.TYPE, id, operation.toString(), operation);
  }

  @Override
  void checkView(View view) {
    Set<String> authored = new HashSet<>(listNumbers(history.getInitialView()));
    history.listActions(view).stream()
        .filter(action -> action.kind() != Action.Kind.UNDO)
        .forEach(action -> authored.addAll(listNumbers(action.after())));
    checkAuthored("invented number", listNumbers(view), authored);
    for (Conflict conflict : view.conflicts) {
      for (Conflict.Side side : conflict.sides()) {
        checkAuthored(
            "invented number in a side", listNumbers(side.value(), side.marks()), authored);
      }
    }
  }

  private static void checkAuthored(String rule, List<String> numbers, Set<String> authored) {
    if (!authored.containsAll(numbers)) {
      throw new Violation(rule, numbers.toString());
    }
  }

  private static List<String> listNumbers(View view) {
    NodeView paragraph = view.listNodes("para").getFirst();
    return listNumbers(paragraph.text(), paragraph.marks());
  }

  /** Puts {@code ^} before each marked character. */
  private static List<String> listNumbers(String text, List<Mark> marks) {
    StringBuilder rendered = new StringBuilder();
    for (int index = 0; index < text.length(); index++) {
      int offset = index;
      boolean isMarked =
          marks.stream().anyMatch(mark -> mark.from() <= offset && offset < mark.to());
      rendered.append(isMarked ? "^" : "").append(text.charAt(index));
    }
    return View.splitWords(rendered.toString()).stream().filter(Workload::isNumber).toList();
  }
}
