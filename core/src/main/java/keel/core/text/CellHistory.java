package keel.core.text;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import keel.core.WorkScope;
import keel.core.state.PackedIds;
import keel.core.state.Run;
import org.jspecify.annotations.Nullable;

/**
 * The lifetimes that the consecutive cells of one piece share, and what follows from them. In a
 * contended text they grow with the authors, so each value is derived once.
 */
final class CellHistory {
  /** What one branch has seen of this history. The rules test each pair of branches against it. */
  private static final class Knowledge {
    @Nullable CopyIndex copyIndex;
    @Nullable List<Change> authoredChanges;
    @Nullable List<Change> lastingRemovals;
    @Nullable Boolean hasMergeChange;
  }

  /** With fewer lifetimes, reading all costs less than keeping a {@link Knowledge}. */
  private static final int MIN_CACHED_COUNT = 8;

  final List<Lifetime> copies;

  /** Each hides a break while it exists. */
  final List<Lifetime> joins;

  final int headCount;
  final boolean isCommon;

  /** The heads that have the cells, unless those are common. */
  final BitSet holders;

  /** False if a head has the cells as soon as it has seen their insertion. */
  final boolean hasRemoval;

  final boolean isRemovedOrRestored;
  final boolean isInsertedByMerge;

  private @Nullable CopyIndex copyIndex;
  private @Nullable CopyIndex joinIndex;
  private @Nullable List<Change> changes;
  private @Nullable List<Change> changeClasses;
  private @Nullable IntSet restoringSites;
  private @Nullable IdentityHashMap<Branch, Knowledge> knowledgeByBranch;

  CellHistory(List<Lifetime> copies, List<Lifetime> joins, int headCount) {
    this.copies = copies;
    this.joins = joins;
    this.headCount = headCount;
    boolean hasCommonCopy = false;
    boolean hasRemovedCopy = false;
    boolean hasRestoredCopy = false;
    boolean hasMergedCopy = false;
    for (Lifetime copy : copies) {
      hasCommonCopy |= copy.equals(Lifetime.COMMON);
      hasRemovedCopy |= copy.removal() != null;
      hasRestoredCopy |= copy.copy() != Run.ORIGINAL;
      hasMergedCopy |= !copy.insertion().isAuthored();
    }
    isInsertedByMerge = hasMergedCopy;
    isCommon = joins.isEmpty() && hasCommonCopy;
    hasRemoval = !isCommon && (!joins.isEmpty() || hasRemovedCopy);
    isRemovedOrRestored = hasRemoval || (!isCommon && hasRestoredCopy);
    holders = isCommon ? new BitSet(0) : getCopyIndex().findHolders(headCount);
    if (!joins.isEmpty()) {
      holders.andNot(getJoinIndex().findHolders(headCount));
    }
  }

  /** See {@link Cell#isInBase}. */
  boolean isInBase(Branch first, Branch second) {
    if (isCommon) {
      return true;
    }
    CopyIndex index = getCopyIndex(second);
    return (index.existsForBoth(first, second) && !getJoinIndex().existsForBoth(first, second))
        || (index.wasRestoredIn(second, first) && index.wasRestoredIn(first, second));
  }

  boolean existsForBoth(Branch first, Branch second) {
    return isCommon
        || (getCopyIndex(second).existsForBoth(first, second)
            && !getJoinIndex().existsForBoth(first, second));
  }

  /** Returns whether {@code branch} has seen an author's change that {@code other} has not. */
  boolean hasAuthoredChangeUnseenBy(Branch branch, Branch other) {
    Knowledge knowledge = getKnowledge(branch);
    if (knowledge.authoredChanges == null) {
      knowledge.authoredChanges = selectAuthoredChanges(listChangeClasses(), branch);
    }
    return !areAllSeenBy(knowledge.authoredChanges, other);
  }

  /**
   * Returns whether {@code branch} has seen an author's removal that {@code other} has not. It must
   * neither be undone for {@code branch}, nor revert a restoration by the same author.
   */
  boolean hasLastingRemovalUnseenBy(Branch branch, Branch other) {
    Knowledge knowledge = getKnowledge(branch);
    if (knowledge.lastingRemovals == null) {
      knowledge.lastingRemovals = listLastingRemovals(branch);
    }
    return !areAllSeenBy(knowledge.lastingRemovals, other);
  }

  boolean isChangedByMergeIn(Branch branch) {
    Knowledge knowledge = getKnowledge(branch);
    if (knowledge.hasMergeChange == null) {
      knowledge.hasMergeChange =
          listChangeClasses().stream().anyMatch(each -> !each.isAuthored() && branch.hasSeen(each));
    }
    return knowledge.hasMergeChange;
  }

  private List<Change> listLastingRemovals(Branch branch) {
    Int2LongMap lastInsertionsBySite = new Int2LongOpenHashMap(0);
    lastInsertionsBySite.defaultReturnValue(Long.MIN_VALUE);
    for (Lifetime copy : copies) {
      long id = copy.insertion().id();
      if (copy.insertion().isAuthored() && branch.hasSeen(copy.insertion())) {
        lastInsertionsBySite.mergeLong(PackedIds.getSiteIndex(id), id, Math::max);
      }
    }
    List<Change> removals = selectAuthoredChanges(listChanges(), branch);
    removals.removeIf(
        change -> {
          int site = PackedIds.getSiteIndex(change.id());
          return lastInsertionsBySite.get(site) >= change.id()
              || getRestoringSites().contains(site);
        });
    return removals;
  }

  /** Returns the sites whose first authored change restored a copy. */
  private IntSet getRestoringSites() {
    if (restoringSites == null) {
      Int2LongMap firstIdsBySite = new Int2LongOpenHashMap(0);
      for (Change change : listChanges()) {
        if (change.isAuthored()) {
          firstIdsBySite.mergeLong(PackedIds.getSiteIndex(change.id()), change.id(), Math::min);
        }
      }
      restoringSites = new IntOpenHashSet(0);
      for (Lifetime copy : copies) {
        int site = PackedIds.getSiteIndex(copy.copy());
        if (firstIdsBySite.containsKey(site) && firstIdsBySite.get(site) == copy.copy()) {
          restoringSites.add(site);
        }
      }
    }
    return restoringSites;
  }

  private static List<Change> selectAuthoredChanges(List<Change> changes, Branch branch) {
    List<Change> selected = new ArrayList<>(1);
    for (Change change : changes) {
      if (change.isAuthored() && branch.hasSeen(change)) {
        selected.add(change);
      }
    }
    return selected;
  }

  private static boolean areAllSeenBy(List<Change> changes, Branch branch) {
    for (int index = 0; index < changes.size(); index++) {
      if (!branch.hasSeen(changes.get(index))) {
        return false;
      }
    }
    return true;
  }

  private Knowledge getKnowledge(Branch branch) {
    if (copies.size() < MIN_CACHED_COUNT) {
      return new Knowledge();
    }
    if (knowledgeByBranch == null) {
      knowledgeByBranch = new IdentityHashMap<>(2);
    }
    Knowledge knowledge = knowledgeByBranch.get(branch);
    if (knowledge == null) {
      WorkScope.addMergeWork(copies.size());
      knowledge = new Knowledge();
      knowledgeByBranch.put(branch, knowledge);
    }
    return knowledge;
  }

  /** The result is valid for the pairs of branches that include {@code branch}. */
  private CopyIndex getCopyIndex(Branch branch) {
    if (copies.size() < MIN_CACHED_COUNT) {
      return getCopyIndex();
    }
    Knowledge knowledge = getKnowledge(branch);
    if (knowledge.copyIndex == null) {
      knowledge.copyIndex = getCopyIndex().restrictTo(branch);
    }
    return knowledge.copyIndex;
  }

  /** Returns the changes that some head has not seen. */
  List<Change> listChanges() {
    if (changes == null) {
      changes = new ArrayList<>(2);
      for (List<Lifetime> lifetimes : List.of(copies, joins)) {
        for (Lifetime lifetime : lifetimes) {
          changes.add(lifetime.insertion());
          if (lifetime.removal() != null) {
            changes.add(lifetime.removal());
          }
        }
      }
      changes.removeIf(Change::isCommon);
    }
    return changes;
  }

  /**
   * Returns at least one of each class of {@linkplain Change#isEquivalentTo equivalent} changes.
   */
  List<Change> listChangeClasses() {
    if (changeClasses == null) {
      changeClasses =
          listChanges().size() <= 2 ? listChanges() : ChangeClasses.selectClasses(listChanges());
    }
    return changeClasses;
  }

  private CopyIndex getCopyIndex() {
    if (copyIndex == null) {
      copyIndex = CopyIndex.of(copies);
    }
    return copyIndex;
  }

  private CopyIndex getJoinIndex() {
    if (joinIndex == null) {
      joinIndex = CopyIndex.of(joins);
    }
    return joinIndex;
  }
}
