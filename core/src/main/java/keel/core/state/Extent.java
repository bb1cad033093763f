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

  public Extent withEnd(EntryKind kind, int @Nullable [] end) {
    return kind == EntryKind.CHILD_BOUNDARY ? new Extent(end, textEnd) : new Extent(childEnd, end);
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
