package keel.core.state;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The keys between two bounds, such as those of one member of a family; null is unbounded. */
public record KeyRange(int @Nullable [] lower, int @Nullable [] upper) {
  private static final KeyRange ALL = new KeyRange(null, null);
  private static final int[] MAX_KEY = {Integer.MAX_VALUE, SiteTable.INITIAL_SITE, 1};
  private static final KeyRange EMPTY = new KeyRange(MAX_KEY, MAX_KEY);

  /**
   * Returns the range of {@code member} under the boundaries of {@code kind} in {@code family}. It
   * is empty for an undone part.
   */
  public static KeyRange ofMember(Node family, EntryKind kind, long member) {
    if (!family.hasKind(kind)) {
      return member == family.id ? ALL : EMPTY;
    }
    Boundaries boundaries = family.getBoundaries(kind);
    int index = boundaries.findMember(member);
    return index < 0
        ? EMPTY
        : new KeyRange(
            index == 0 ? null : boundaries.get(index - 1).key(),
            index == boundaries.size() ? null : boundaries.get(index).key());
  }

  /** Returns a range that contains only {@code key}. */
  public static KeyRange around(int[] key) {
    return new KeyRange(OrderKeys.getBoundBefore(key), OrderKeys.getBoundAfter(key));
  }

  /** Returns the member of {@code family} whose range holds {@code key}. */
  public static long findOwner(Node family, EntryKind kind, int[] key, SiteTable sites) {
    if (!family.hasKind(kind)) {
      return family.id;
    }
    Boundaries boundaries = family.getBoundaries(kind);
    return boundaries.getMember(boundaries.countBefore(key, sites));
  }

  /** Returns the index in {@code text} of the first character in this range. */
  public int getStart(Text text, SiteTable sites) {
    return lower == null ? 0 : text.getRank(lower, sites);
  }

  /** Returns the index in {@code text} after the last character in this range. */
  public int getEnd(Text text, SiteTable sites) {
    return upper == null ? text.length() : text.getRank(upper, sites);
  }

  /** Returns whether {@code key} lies strictly between the bounds. */
  public boolean contains(int[] key, SiteTable sites) {
    return (lower == null || OrderKeys.compare(lower, key, sites) < 0)
        && (upper == null || OrderKeys.compare(key, upper, sites) < 0);
  }

  /** Returns whether this is the range of an undone part. */
  public boolean isEmpty() {
    return Arrays.equals(lower, MAX_KEY);
  }
}
