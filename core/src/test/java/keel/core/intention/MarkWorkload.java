package keel.core.intention;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import keel.core.Conflict;
import keel.core.Id;
import keel.core.Mark;
import keel.core.NodeContent;
import keel.core.NodeView;
import keel.core.Operation;

/**
 * Each digit is typed with a mark of its own, so wherever a digit is shown or listed, it has that
 * mark, and no letter has one.
 */
final class MarkWorkload extends Workload {
  private record Read(String text, String revision) {}

  private final BitSet staleActions = new BitSet();
  private final Map<Author, Read> readsByAuthor = new HashMap<>();

  @Override
  NodeContent createManual(RandomGenerator random) {
    String text = createKeys(20, random);
    return createParent(
        "section",
        List.of(new NodeContent("para", "", text, Map.of(), listExpectedMarks(text), List.of())));
  }

  @Override
  void editRandomly(Author author, RandomGenerator random) {
    NodeView paragraph = author.view.listNodes("para").getFirst();
    Id id = paragraph.id();
    if (random.nextInt(5) == 0 && !author.view.conflicts.isEmpty()) {
      Conflict conflict = pickElement(author.view.conflicts, random);
      int side = random.nextInt(conflict.sides().size());
      history.perform(
          author, Action.Kind.TYPE, id, "side " + side, new Operation.Resolve(conflict.id(), side));
      return;
    }
    Read current = new Read(paragraph.text(), author.document.getRevision(id));
    Read earlier = readsByAuthor.put(author, current);
    Read read = earlier != null && random.nextInt(4) == 0 ? earlier : current;
    int offset = random.nextInt(read.text.length() + 1);
    int deleteCount = Math.min(read.text.length() - offset, random.nextInt(4));
    String insert = createKeys(random.nextInt(deleteCount == 0 ? 1 : 0, 5), random);
    List<Operation> operations =
        new ArrayList<>(
            List.of(new Operation.Splice(id, offset, deleteCount, insert, read.revision)));
    if (read.equals(current)) {
      listExpectedMarks(insert)
          .forEach(mark -> operations.add(new Operation.AddMark(id, mark.shift(offset), null)));
    } else {
      staleActions.set(history.actions.size());
      operations.set(
          0,
          new Operation.Splice(
              id, offset, deleteCount, insert.replaceAll("[0-9]", "z"), read.revision));
    }
    history.perform(
        author,
        Action.Kind.TYPE,
        id,
        "at " + offset + " -" + deleteCount + " +'" + insert + "' of '" + read.text + "'",
        List.of(operations));
  }

  @Override
  boolean isStale(Action action) {
    return staleActions.get(action.getOriginal().index());
  }

  @Override
  void checkView(View view) {
    NodeView paragraph = view.listNodes("para").getFirst();
    checkEqual(
        "shown marks",
        renderMarks(listExpectedMarks(paragraph.text())),
        renderMarks(paragraph.marks()));
    for (Conflict conflict : view.conflicts) {
      for (Conflict.Side side : conflict.sides()) {
        checkEqual(
            "marks of a side",
            renderMarks(listExpectedMarks(side.value())),
            renderMarks(side.marks().stream().distinct().toList()));
      }
    }
  }

  private static List<String> renderMarks(List<Mark> marks) {
    return marks.stream().map(mark -> mark.from() + "-" + mark.to()).sorted().toList();
  }

  private static List<Mark> listExpectedMarks(String text) {
    List<Mark> marks = new ArrayList<>();
    for (int index = 0; index < text.length(); index++) {
      if (Character.isDigit(text.charAt(index))) {
        marks.add(new Mark(index, index + 1, "superscript", Map.of()));
      }
    }
    return marks;
  }

  private static String createKeys(int count, RandomGenerator random) {
    StringBuilder keys = new StringBuilder();
    while (keys.length() < count) {
      int choice = random.nextInt(4);
      keys.appendCodePoint(
          choice == 0 ? ' ' : choice == 1 ? '0' + random.nextInt(10) : 'a' + random.nextInt(26));
    }
    return keys.toString();
  }
}
