package keel.core.state;

import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The keys between two boundaries that belong to one member of a family; null is unbounded. */
public record KeyRange(int @Nullable [] lower, int @Nullable [] upper) {
  private static final KeyRange ALL = new KeyRange(null, null);

  /** Returns the range of {@code member} under the boundaries of {@code kind} in {@code family}. */
  public static KeyRange ofMember(Node family, EntryKind kind, long member) {
    if (!family.hasKind(kind)) {
      return ALL;
    }
    int[] lower = null;
    long owner = family.id;
    for (Entry.Boundary boundary : family.<Entry.Boundary>getList(kind)) {
      if (owner == member) {
        return new KeyRange(lower, boundary.key());
      }
      lower = boundary.key();
      owner = boundary.member();
    }
    return new KeyRange(lower, null);
  }

  /** Returns the member of {@code family} whose range holds {@code key}. */
  public static long findOwner(Node family, EntryKind kind, int[] key, SiteTable sites) {
    if (!family.hasKind(kind)) {
      return family.id;
    }
    List<Entry.Boundary> boundaries = family.getList(kind);
    int count = countBoundariesBefore(boundaries, kind, key, sites);
    return count == 0 ? family.id : boundaries.get(count - 1).member();
  }

  /**
   * Returns how many of {@code boundaries}, a list of {@code kind}, have a key below {@code key}.
   */
  public static int countBoundariesBefore(
      List<Entry.Boundary> boundaries, EntryKind kind, int[] key, SiteTable sites) {
    // No boundary has this id, which precedes all others.
    Entry probe = new Entry.Boundary(PackedIds.NONE, kind, key, PackedIds.NONE);
    return ~Collections.binarySearch(boundaries, probe, new EntryOrder(sites));
  }

  /** Returns the index in {@code text} of the first character in this range. */
  public int getStart(Text text, SiteTable sites) {
    return lower == null ? 0 : text.getRank(lower, sites);
  }

  /** Returns the index in {@code text} after the last character in this range. */
  public int getEnd(Text text, SiteTable sites) {
    return upper == null ? text.length() : text.getRank(upper, sites);
  }
}
