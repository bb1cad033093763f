package keel.core.text;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import keel.core.state.PackedIds;

/** The authored changes of some cells, by site. */
final class SiteChanges {
  /** By site, the first change with each set of viewers. */
  private final Int2ObjectMap<List<Change>> firstChangesBySite = new Int2ObjectOpenHashMap<>();

  SiteChanges(List<Cell> cells) {
    for (CellHistory history : Cell.listHistories(cells)) {
      for (Change change : history.listChanges()) {
        if (change.isAuthored()) {
          addIfFirst(
              change,
              firstChangesBySite.computeIfAbsent(
                  PackedIds.getSiteIndex(change.id()), _ -> new ArrayList<>(2)));
        }
      }
    }
  }

  /** Returns whether {@code branch} lacks a change that the site of {@code id} made before it. */
  boolean hasUnseenChangeBefore(long id, Branch branch) {
    for (Change change : listChangesOfSite(id)) {
      if (change.id() < id && !branch.hasSeen(change)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether one head has seen all changes that the site of {@code id} made before it. */
  boolean hasCommonViewerBefore(long id, int headCount) {
    BitSet viewers = Change.COMMON.getViewers(headCount);
    for (Change change : listChangesOfSite(id)) {
      if (change.id() < id) {
        viewers.and(change.getViewers(headCount));
      }
    }
    return !viewers.isEmpty();
  }

  private List<Change> listChangesOfSite(long id) {
    return firstChangesBySite.getOrDefault(PackedIds.getSiteIndex(id), List.of());
  }

  /** A site has few sets of viewers, as each head has seen a prefix of its changes. */
  private static void addIfFirst(Change change, List<Change> firstChanges) {
    for (int index = firstChanges.size() - 1; index >= 0; index--) {
      Change first = firstChanges.get(index);
      if (first.isEquivalentTo(change)) {
        firstChanges.set(index, first.id() <= change.id() ? first : change);
        return;
      }
    }
    firstChanges.add(change);
  }
}
