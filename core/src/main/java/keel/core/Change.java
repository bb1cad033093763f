package keel.core;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One difference between two states of a manual, named for what an author did.
 *
 * @param attribute the attribute's name, for {@link Kind#ATTRIBUTE}
 * @param before with {@code after}, the label, text or attribute value; otherwise empty. A text
 *     that was also split or joined has all its paragraphs, separated by U+2029
 * @param source the former parent, the node that it was split from, or the one that it was joined
 *     to
 * @param beforeMarks with {@code afterMarks}, the marks of the two texts of a {@link Kind#TEXT} or
 *     {@link Kind#FORMATTED}
 */
public record Change(
    Id node,
    Kind kind,
    @Nullable String attribute,
    String before,
    String after,
    @Nullable Id source,
    List<Mark> beforeMarks,
    List<Mark> afterMarks) {
  public Change(
      Id node,
      Kind kind,
      @Nullable String attribute,
      String before,
      String after,
      @Nullable Id source) {
    this(node, kind, attribute, before, after, source, List.of(), List.of());
  }

  public static Change createTextChange(
      Id node, String before, List<Mark> beforeMarks, String after, List<Mark> afterMarks) {
    return new Change(node, Kind.TEXT, null, before, after, null, beforeMarks, afterMarks);
  }

  public Change withKind(Kind newKind) {
    return new Change(node, newKind, attribute, before, after, source, beforeMarks, afterMarks);
  }

  /** The lower-case name is the name in the HTTP interface. */
  public enum Kind {
    INSERTED,
    DELETED,
    RESTORED,
    MOVED,
    SPLIT,
    JOINED,
    RENAMED,
    TEXT,
    FORMATTED,
    ATTRIBUTE,
    /** The node prints other words through reused content, a key or a reference. */
    DERIVED,
    /** A conflict was closed with the shown value; {@code before} has the other sides. */
    RESOLVED,
    /** The node was edited, but a history gap hides its earlier state. */
    UNKNOWN
  }
}
