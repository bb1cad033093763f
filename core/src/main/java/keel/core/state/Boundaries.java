package keel.core.state;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/**
 * The distinct boundaries of one kind in a family, in key order. Member 0 is the family's first
 * node, and member i + 1 starts at boundary i. Immutable, and used by one thread.
 */
public final class Boundaries extends AbstractList<Entry.Boundary> implements RandomAccess {
  /** The kinds of entries that divide a node. */
  public static final List<EntryKind> KINDS =
      List.of(EntryKind.CHILD_BOUNDARY, EntryKind.TEXT_BOUNDARY);

  private final long family;
  private final List<Entry.Boundary> boundaries;
  private @Nullable Long2IntMap memberIndexes;

  /** The copies of one boundary are adjacent in {@code entries}. */
  public Boundaries(long family, List<Entry.Boundary> entries) {
    this.family = family;
    boundaries = new ArrayList<>(entries.size());
    for (Entry.Boundary entry : entries) {
      if (boundaries.isEmpty() || boundaries.getLast().member() != entry.member()) {
        boundaries.add(entry);
      }
    }
  }

  @Override
  public Entry.Boundary get(int index) {
    return boundaries.get(index);
  }

  @Override
  public int size() {
    return boundaries.size();
  }

  public long getMember(int memberIndex) {
    return memberIndex == 0 ? family : boundaries.get(memberIndex - 1).member();
  }

  /** Returns the index of {@code member}, or -1 if its boundary has been removed. */
  public int findMember(long member) {
    if (member == family) {
      return 0;
    }
    if (memberIndexes == null) {
      memberIndexes = new Long2IntOpenHashMap(size());
      for (int index = 1; index <= size(); index++) {
        memberIndexes.put(getMember(index), index);
      }
    }
    return memberIndexes.getOrDefault(member, -1);
  }

  /** Returns the boundary at which {@code member} starts, or null. */
  public Entry.@Nullable Boundary findStart(long member) {
    int index = findMember(member);
    return index > 0 ? get(index - 1) : null;
  }

  /** Returns the boundary at which {@code member} ends, or null. */
  public Entry.@Nullable Boundary findEnd(long member) {
    int index = findMember(member);
    return index >= 0 && index < size() ? get(index) : null;
  }

  /** Returns how many boundaries are below {@code key}: the index of the member that holds it. */
  public int countBefore(int[] key, SiteTable sites) {
    int low = 0;
    int high = size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (OrderKeys.compare(get(middle).key(), key, sites) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
