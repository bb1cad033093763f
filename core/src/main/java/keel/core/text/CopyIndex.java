package keel.core.text;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import keel.core.state.PackedIds;
import keel.core.state.Run;

/**
 * The lifetimes of one cell, grouped by copy. In a contended text each author may restore a copy of
 * a cell, and remove all others, so a query must read each lifetime at most once.
 */
final class CopyIndex {
  private record Copy(long id, List<Change> insertions, List<Change> removals) {
    boolean isRemovedForBoth(Branch first, Branch second) {
      return isAnySeenByBoth(removals, first, second);
    }
  }

  private static final CopyIndex EMPTY = new CopyIndex(List.of());

  private final List<Copy> copies;

  private CopyIndex(List<Copy> copies) {
    this.copies = copies;
  }

  static CopyIndex of(List<Lifetime> lifetimes) {
    if (lifetimes.isEmpty()) {
      return EMPTY;
    }
    if (lifetimes.size() == 1) { // Most cells.
      Lifetime only = lifetimes.getFirst();
      List<Change> removals = only.removal() == null ? List.of() : List.of(only.removal());
      return new CopyIndex(List.of(new Copy(only.copy(), List.of(only.insertion()), removals)));
    }
    Long2ObjectMap<Copy> copiesById = new Long2ObjectOpenHashMap<>(2);
    for (Lifetime lifetime : lifetimes) {
      Copy copy =
          copiesById.computeIfAbsent(
              lifetime.copy(), (long id) -> new Copy(id, new ArrayList<>(1), new ArrayList<>(1)));
      if (copy.insertions.isEmpty()
          || !copy.insertions.getLast().isEquivalentTo(lifetime.insertion())) {
        copy.insertions.add(lifetime.insertion());
      }
      if (lifetime.removal() != null) {
        copy.removals.add(lifetime.removal());
      }
    }
    return new CopyIndex(new ArrayList<>(copiesById.values()));
  }

  /** Returns the heads that have seen the insertion of a copy, and no removal of it. */
  BitSet findHolders(int headCount) {
    BitSet holders = new BitSet(headCount);
    BitSet own = new BitSet(headCount);
    for (Copy copy : copies) {
      own.clear();
      copy.insertions.forEach(change -> own.or(change.getViewers(headCount)));
      for (int index = 0; index < copy.removals.size() && !own.isEmpty(); index++) {
        own.andNot(copy.removals.get(index).getViewers(headCount));
      }
      holders.or(own);
    }
    return holders;
  }

  /** Returns whether the changes that both branches have seen leave a copy. */
  boolean existsForBoth(Branch first, Branch second) {
    for (Copy copy : copies) {
      if (isAnySeenByBoth(copy.insertions, first, second)
          && !copy.isRemovedForBoth(first, second)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether {@code branch} has seen a merge restore a copy that not both saw removed. */
  boolean wasRestoredIn(Branch branch, Branch other) {
    for (Copy copy : copies) {
      for (Change insertion : copy.insertions) {
        if (copy.id != Run.ORIGINAL
            && !insertion.isAuthored()
            && branch.hasSeen(insertion)
            && !copy.isRemovedForBoth(branch, other)) {
          return true;
        }
      }
    }
    return false;
  }

  /**
   * Returns an index with at most one removal of each copy. It gives the same results for each pair
   * of branches that includes {@code branch}.
   */
  CopyIndex restrictTo(Branch branch) {
    List<Copy> restricted = new ArrayList<>(copies.size());
    for (Copy copy : copies) {
      BitSet viewers = new BitSet();
      boolean isRemovedForAll = false;
      for (Change removal : copy.removals) {
        if (removal.seenBy() == null) {
          isRemovedForAll = true;
        } else if (branch.hasSeen(removal)) {
          viewers.or(removal.seenBy());
        }
      }
      if (!isRemovedForAll) {
        Change union = new Change(PackedIds.NONE, viewers, true);
        restricted.add(new Copy(copy.id, copy.insertions, List.of(union)));
      }
    }
    return new CopyIndex(restricted);
  }

  private static boolean isAnySeenByBoth(List<Change> changes, Branch first, Branch second) {
    for (int index = 0; index < changes.size(); index++) {
      if (first.hasSeen(changes.get(index)) && second.hasSeen(changes.get(index))) {
        return true;
      }
    }
    return false;
  }
}
