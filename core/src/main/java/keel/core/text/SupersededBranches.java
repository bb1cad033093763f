package keel.core.text;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import keel.core.Hashes;
import keel.core.WorkScope;
import keel.core.state.PackedIds;

/** Removes the versions of a hunk that add nothing to another version. */
final class SupersededBranches {
  /** A change, and the indexes of the branches that have seen it. */
  private record KnownChange(Change change, BitSet viewers) {}

  private final List<Cell> hunk;
  private final List<Branch> branches;
  private final List<KnownChange> changes;
  private final BitSet remaining = new BitSet();
  private final BitSet testedHeads = new BitSet();
  private final BitSet intactHeads = new BitSet();

  private SupersededBranches(List<Cell> hunk, List<Branch> branches) {
    this.hunk = hunk;
    this.branches = new ArrayList<>(branches);
    remaining.set(0, branches.size());
    // The changes that the same heads have seen share one entry, as no rule tells them apart.
    changes =
        ChangeClasses.listClasses(hunk).stream()
            .map(change -> new KnownChange(change, findViewers(change)))
            .toList();
  }

  private BitSet findViewers(Change change) {
    BitSet viewers = new BitSet(branches.size());
    for (int index = 0; index < branches.size(); index++) {
      if (branches.get(index).hasSeen(change)) {
        viewers.set(index);
      }
    }
    return viewers;
  }

  /** Returns the other branches. The rules apply from the most certain to the least. */
  static List<Branch> removeFrom(List<Cell> hunk, List<Branch> branches) {
    SupersededBranches finder = new SupersededBranches(hunk, branches);
    // An older version remains if the newer one cannot be shown as it is.
    boolean areAllIntact =
        hunk.stream().noneMatch(cell -> cell.isStoredBreak() || cell.kind == Cell.Kind.GAP);
    finder.removeBranches(
        finder.changes,
        (branch, other) -> areAllIntact || finder.isIntact(other) || !finder.isIntact(branch));
    if (finder.remaining.cardinality() > 1) {
      finder.removeUnchangedBranches();
    }
    return finder.remaining.stream().mapToObj(finder.branches::get).toList();
  }

  private void removeUnchangedBranches() {
    // A tree edit has overridden the removal of a break, so the word across it must not stay whole.
    if (hunk.stream().anyMatch(Cell::isStoredBreak)) {
      Int2LongMap hashes = hashCellsWithoutStoredBreaks();
      removeBranches(
          List.of(),
          (branch, other) ->
              hashes.get(branch.head()) == hashes.get(other.head())
                  && lacksOnlyStoredBreaks(branch, other));
    }
    List<KnownChange> authored = changes.stream().filter(each -> each.change.isAuthored()).toList();
    List<Change> authoredChanges = authored.stream().map(KnownChange::change).toList();
    Set<Change> insertionClasses = new HashSet<>();
    ChangeClasses.listClasses(hunk.stream().filter(Cell::isPlainInsertion).toList())
        .forEach(change -> insertionClasses.add(removeId(change)));
    List<KnownChange> insertions =
        changes.stream().filter(each -> insertionClasses.contains(removeId(each.change))).toList();
    // The version is their common base, as after an edit and its undo.
    removeBranches(
        insertions,
        (branch, other) ->
            isIntact(other)
                && isBase(branch, other)
                && !hasDisputedRestoration(branch, other)
                && !(branch.hasSeenAllOf(other, authoredChanges) && hasHiddenWord(branch, other)));
    removeBranches(insertions, this::undoesHiddenSide);
    // The version only stores a merge of changes that the other's author has seen too. Two merges
    // that show different sides both remain, as each may have dropped the other's hidden side.
    removeBranches(authored, (branch, other) -> isIntact(other) && !hasHiddenWord(branch, other));
  }

  /**
   * Removes each branch for which another has seen as much of {@code required}, and passes {@code
   * condition}. Of two branches that supersede each other, the later remains.
   */
  private void removeBranches(List<KnownChange> required, BiPredicate<Branch, Branch> condition) {
    BitSet others = new BitSet(branches.size());
    for (int index = remaining.length() - 1;
        index >= 0;
        index = remaining.previousSetBit(index - 1)) {
      WorkScope.addMergeWork(required.size() + branches.size());
      others.clear();
      others.or(remaining);
      others.clear(index);
      for (KnownChange each : required) {
        if (each.viewers.get(index)) {
          others.and(each.viewers);
        }
      }
      for (int other = others.nextSetBit(0); other >= 0; other = others.nextSetBit(other + 1)) {
        if (condition.test(branches.get(index), branches.get(other))) {
          replaceBranch(index, other);
          break;
        }
      }
    }
  }

  private void replaceBranch(int index, int other) {
    remaining.clear(index);
    boolean addsKnowledge = false;
    for (KnownChange each : changes) {
      if (each.viewers.get(index) && !each.viewers.get(other)) {
        each.viewers.set(other);
        addsKnowledge = true;
      }
    }
    if (addsKnowledge) {
      branches.set(other, branches.get(other).addKnowledge(branches.get(index)));
    }
  }

  private boolean isIntact(Branch branch) {
    if (!testedHeads.get(branch.head())) {
      testedHeads.set(branch.head());
      intactHeads.set(branch.head(), Cell.isIntact(hunk, branch));
    }
    return intactHeads.get(branch.head());
  }

  private static Change removeId(Change change) {
    return new Change(PackedIds.NONE, change.seenBy(), change.isAuthored());
  }

  /** The undo of a removal does not revert another author's removal of the same cell. */
  private boolean isBase(Branch branch, Branch other) {
    return hunk.stream()
        .allMatch(
            cell ->
                cell.isIn(branch) == cell.isInBase(branch, other)
                    || cell.isRemovedUnseen(branch, other));
  }

  /**
   * Returns whether {@code branch} only takes back a replacement that a merge hid in {@code other}.
   */
  private boolean undoesHiddenSide(Branch branch, Branch other) {
    return isIntact(other)
        && hunk.stream()
            .anyMatch(cell -> cell.isRemovedUnseen(branch, other) && !cell.isInBase(branch, other))
        && hunk.stream()
            .allMatch(
                cell ->
                    cell.isIn(branch) == cell.isInBase(branch, other)
                        || cell.isRemovedUnseen(branch, other)
                        || (cell.isIn(branch) == cell.isIn(other)
                            && cell.isChangedByMergeIn(other)))
        && !hasDisputedRestoration(branch, other)
        && !hasHiddenWord(branch, other);
  }

  private boolean hasDisputedRestoration(Branch first, Branch second) {
    return hunk.stream()
        .anyMatch(
            cell ->
                cell.hasDisputedRestoration(first, second)
                    || cell.hasDisputedRestoration(second, first));
  }

  private boolean hasHiddenWord(Branch branch, Branch other) {
    return hunk.stream().anyMatch(cell -> cell.isHiddenByMerge(branch, other));
  }

  /** Returns, by head, a hash that spares the comparison of most pairs of branches. */
  private Int2LongMap hashCellsWithoutStoredBreaks() {
    Int2LongOpenHashMap hashes = new Int2LongOpenHashMap();
    for (int index = 0; index < hunk.size(); index++) {
      long hash = Hashes.mix(index + 1L);
      if (!hunk.get(index).isStoredBreak()) {
        hunk.get(index).forEachHolder(head -> hashes.addTo(head, hash));
      }
    }
    return hashes;
  }

  private boolean lacksOnlyStoredBreaks(Branch branch, Branch other) {
    boolean differs = false;
    for (Cell cell : hunk) {
      if (cell.isIn(branch) != cell.isIn(other)) {
        if (!cell.isStoredBreak() || cell.isIn(branch)) {
          return false;
        }
        differs = true;
      }
    }
    return differs;
  }
}
