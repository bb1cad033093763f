package keel.core;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An open conflict. Conflicts are a function of the state, so peers with the same edits list the
 * same ones.
 *
 * @param id URL-safe; changes when another party joins the conflict
 * @param attribute the attribute's name, for {@link Kind#CONCURRENT_ATTRIBUTE}, and for a {@link
 *     Kind#CONCURRENT_SPLIT} whose parts lack a change of it
 * @param from with {@code to}, the affected text range for {@link Kind#CONCURRENT_TEXT}; else 0
 * @param sides what each party did; where one side is in effect, it is the first
 */
public record Conflict(
    String id, Kind kind, Id node, @Nullable String attribute, int from, int to, List<Side> sides) {
  /** Separates the node id from the fingerprint in {@link #id}. */
  public static final char ID_SEPARATOR = '_';

  /** Returns null for a malformed {@code conflictId}. */
  public static @Nullable Id parseNodeId(String conflictId) {
    int separator = conflictId.indexOf(ID_SEPARATOR);
    return separator < 0 ? null : Id.parse(conflictId.substring(0, separator));
  }

  public Conflict withSides(List<Side> newSides) {
    return new Conflict(id, kind, node, attribute, from, to, newSides);
  }

  /** The lower-case name is the name in the HTTP interface. */
  public enum Kind {
    CONCURRENT_MOVE,
    REJECTED_MOVE,
    CONCURRENT_LABEL,
    CONCURRENT_ATTRIBUTE,
    CONCURRENT_TEXT,
    CONCURRENT_SPLIT,
    MOVED_WHILE_DELETED,
    EDITED_WHILE_DELETED,
    CONCURRENT_JOIN,
    REPEATED_REQUEST,
    CHANGED_ORDER,
    /** Reviewers have closed a conflict that is not about a value or position in different ways. */
    CONCURRENT_CHOICE,
    /** Content was inserted, moved or joined under a condition that changed concurrently. */
    CONCURRENT_CONDITION,
    /** One author has undone an edit while another has redone it, and only one has taken effect. */
    CONCURRENT_UNDO;

    /** Returns whether the conflict is over a label, attribute or text. */
    public boolean isOverValue() {
      return this == CONCURRENT_LABEL || this == CONCURRENT_ATTRIBUTE || this == CONCURRENT_TEXT;
    }
  }

  /** What one party did; the lower-case name is the name in the HTTP interface. */
  public enum Action {
    MOVE,
    DELETE,
    SPLIT,
    EDIT,
    JOIN,
    INSERT,
    /** Moved the side's target into the node, so that the rejected move would be a cycle. */
    CROSSING_MOVE,
    /** Moved the side's target to another parent without changing the document order. */
    REGROUP,
    /** Closed a conflict without a change. */
    KEEP,
    /** Closed a conflict by restoring or separating the side's target. */
    RESTORE,
    /** Such sides come in pairs: their author saw the first target before the second. */
    ORDER,
    /** Undid or reverted an edit of the node. */
    UNDO,
    /** Undid such an undo. */
    REDO
  }

  /**
   * One party's contribution.
   *
   * @param entry an id within the counter range of the party's edit
   * @param value the label, attribute value or whole text of the range that the party wrote
   * @param target the parent that it chose, the node that it deleted, the sibling that it split
   *     off, or the node that it joined or put between
   * @param marks those of a hidden text {@code value}
   */
  public record Side(
      Action action, Id entry, @Nullable String value, @Nullable Id target, List<Mark> marks) {
    public Side(Action action, Id entry, @Nullable String value, @Nullable Id target) {
      this(action, entry, value, target, List.of());
    }
  }
}
