package keel.core.state;

import org.jspecify.annotations.Nullable;

/**
 * Where the children and the text of a node ended in the view of an entry's author. The entry also
 * applies to each part that starts before that end. A null end is unbounded.
 */
@SuppressWarnings("ArrayRecordComponent") // Compared with contains.
public record Extent(int @Nullable [] childEnd, int @Nullable [] textEnd) {
  public static final Extent UNBOUNDED = new Extent(null, null);

  public boolean isUnbounded() {
    return childEnd == null && textEnd == null;
  }

  /** Returns the end among the boundaries of {@code kind}. */
  public int @Nullable [] getEnd(EntryKind kind) {
    return kind == EntryKind.CHILD_BOUNDARY ? childEnd : textEnd;
  }

  /** Returns this extent without the end of the other kind of boundary. */
  public Extent selectEnd(EntryKind kind) {
    return kind == EntryKind.CHILD_BOUNDARY
        ? new Extent(childEnd, null)
        : new Extent(null, textEnd);
  }

  /** Returns whether the part that starts at {@code boundary} starts before the end. */
  public boolean contains(Entry.Boundary boundary, SiteTable sites) {
    return compareEnds(boundary.key(), getEnd(boundary.kind()), sites) < 0;
  }

  /** Returns whether neither end of {@code other} is later. */
  public boolean contains(Extent other, SiteTable sites) {
    return compareEnds(other.childEnd, childEnd, sites) <= 0
        && compareEnds(other.textEnd, textEnd, sites) <= 0;
  }

  private static int compareEnds(int @Nullable [] first, int @Nullable [] second, SiteTable sites) {
    return first == null || second == null
        ? Boolean.compare(first == null, second == null)
        : OrderKeys.compare(first, second, sites);
  }
}
