package keel.core.state;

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
    int start = family.getStart(kind);
    int count = countBoundariesBefore(family, kind, key, sites);
    return count == 0
        ? family.id
        : ((Entry.Boundary) family.getEntries()[start + count - 1]).member();
  }

  /** Returns how many boundaries of {@code kind} in {@code family} have a key below {@code key}. */
  public static int countBoundariesBefore(Node family, EntryKind kind, int[] key, SiteTable sites) {
    Entry[] entries = family.getEntries();
    int start = family.getStart(kind);
    int low = start;
    int high = family.getEnd(kind);
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (OrderKeys.compare(((Entry.Boundary) entries[middle]).key(), key, sites) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low - start;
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
