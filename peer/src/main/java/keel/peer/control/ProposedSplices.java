package keel.peer.control;

import java.util.ArrayList;
import java.util.List;
import keel.core.InvalidOperationException;
import keel.core.Mark;
import keel.core.NodeView;
import keel.core.Operation.Splice;
import keel.formats.json.JsonReader;

/** Applies a proposed replacement, which is plain text, to a text with marks. */
public final class ProposedSplices {
  private ProposedSplices() {}

  /**
   * Returns a splice with the resulting text of {@code proposed} that keeps the marks of {@code
   * node}.
   *
   * @throws InvalidOperationException if the changed words have an inline object, or a mark whose
   *     new range is ambiguous
   */
  public static Splice preserveMarks(NodeView node, Splice proposed) {
    Splice splice =
        listOverlappingMarks(node, proposed).isEmpty() ? proposed : trimEqualWords(node, proposed);
    int from = splice.offset();
    int to = from + splice.deleteCount();
    String deleted = node.text().substring(from, to);
    String insert = splice.insert();
    if ((deleted + insert).indexOf(Mark.OBJECT_CHARACTER) >= 0) {
      throw createRefusal(deleted);
    }
    boolean addsWords = countSpaces(insert) > countSpaces(deleted);
    List<Mark> insertedMarks = new ArrayList<>();
    for (Mark mark : listOverlappingMarks(node, splice)) {
      // An added word at the boundary of a mark may belong inside or outside it.
      if (mark.from() > from
          || mark.to() < to
          || (addsWords && (mark.from() == from || mark.to() == to))) {
        throw createRefusal(deleted);
      } else if (!insert.isEmpty()) {
        insertedMarks.add(
            new Mark(
                mark.from() - from,
                mark.to() - to + insert.length(),
                mark.type(),
                mark.attributes()));
      }
    }
    return new Splice(node.id(), from, to - from, insert, null, null, null, insertedMarks);
  }

  /** The result still deletes text, since two concurrent insertions would both be kept. */
  private static Splice trimEqualWords(NodeView node, Splice splice) {
    int offset = splice.offset();
    String deleted = node.text().substring(offset, offset + splice.deleteCount());
    String insert = splice.insert();
    for (int end = deleted.indexOf(' ') + 1;
        end > 0 && end < deleted.length() && insert.startsWith(deleted.substring(0, end));
        end = deleted.indexOf(' ') + 1) {
      offset += end;
      deleted = deleted.substring(end);
      insert = insert.substring(end);
    }
    for (int start = deleted.lastIndexOf(' ');
        start > 0 && insert.endsWith(deleted.substring(start));
        start = deleted.lastIndexOf(' ')) {
      insert = insert.substring(0, insert.length() - (deleted.length() - start));
      deleted = deleted.substring(0, start);
    }
    return new Splice(node.id(), offset, deleted.length(), insert, null);
  }

  private static List<Mark> listOverlappingMarks(NodeView node, Splice splice) {
    return node.marks().stream()
        .filter(
            mark ->
                mark.from() < splice.offset() + splice.deleteCount() && mark.to() > splice.offset())
        .toList();
  }

  private static long countSpaces(String text) {
    return text.chars().filter(Character::isSpaceChar).count();
  }

  private static InvalidOperationException createRefusal(String deleted) {
    return new InvalidOperationException(
        InvalidOperationException.Code.BAD_REQUEST,
        "the replacement is plain text, and cannot keep the formatting or inline object of "
            + JsonReader.quoteValue(deleted)
            + "; edit the paragraph instead");
  }
}
