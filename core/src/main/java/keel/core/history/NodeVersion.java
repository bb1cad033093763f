package keel.core.history;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import keel.core.Id;
import keel.core.Mark;
import keel.core.state.Entry;
import keel.core.state.KeyRange;
import keel.core.state.Text;

/**
 * A node as it was after one edit.
 *
 * @param sources the key ranges whose characters the node showed, in order
 * @param placement the position that the edits so far asked for, even if a cycle rejected it
 * @param isDeleted whether the node itself, not an ancestor, was deleted
 */
public record NodeVersion(
    Id edit,
    String encodedAuthor,
    long wallClockMillis,
    Set<Change> changes,
    String label,
    String text,
    Map<String, String> attributes,
    List<Mark> marks,
    List<Source> sources,
    Entry.Placement placement,
    boolean isDeleted) {
  /** A key range of a text family, with the characters that it held. */
  public record Source(long family, KeyRange range, Text text) {}

  /**
   * Converts an offset in the sources to one in the text, which may hold a conflict's other side.
   */
  int mapOffset(int offset) {
    String shown =
        sources.stream()
            .map(source -> source.text.substring(0, source.text.length()))
            .collect(Collectors.joining());
    return text.regionMatches(0, shown, 0, offset)
        ? offset
        : Math.max(0, offset + text.length() - shown.length());
  }

  /** How a version differs from the one before it. */
  public enum Change {
    CREATED,
    LABEL,
    TEXT,
    ATTRIBUTES,
    MARKS,
    MOVED,
    DELETED,
    RESTORED,
    /** With {@link #CREATED}: the node took its text from another. */
    SPLIT,
    /** With {@link #TEXT}: the text of another node was appended. */
    JOINED
  }
}
