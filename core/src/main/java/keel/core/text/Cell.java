package keel.core.text;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;
import keel.core.state.Run;
import keel.core.state.Text;
import org.jspecify.annotations.Nullable;

/** A piece of a text that each version has either whole or not at all. Compared by identity. */
public final class Cell {
  public enum Kind {
    WORD,
    SPACE,
    /** A paragraph break. */
    BREAK,
    /** Unknown characters, whose tombstones were pruned. */
    GAP,
    /** The middle of a long text that all versions have. */
    ELIDED
  }

  public final Kind kind;
  public final TextRange range;

  /** Empty unless the kind is a word or a space. */
  public final Text text;

  /** Whether the stored state has this cell. */
  public final boolean isStored;

  /** The lifetimes of the gaps in whose key range this cell lies. */
  public final List<Lifetime> gaps = new ArrayList<>(0);

  private final List<Lifetime> copies;

  /** Each hides a break while it exists. */
  private final List<Lifetime> joins;

  final boolean isCommon;

  /** The heads that have this cell, unless it is common. */
  private final BitSet holders;

  private @Nullable List<Change> changes;

  /** Set for a break across which a stored merge or a resolution may have moved characters. */
  public boolean isInDisputedConflict;

  /** Set for a gap that {@link Gap#endsWithSeparator}. */
  public boolean endsWithSeparator;

  // The result of the merge.
  public boolean isShown;
  public boolean needsSpaceBefore;

  public Cell(
      Kind kind,
      TextRange range,
      Text text,
      boolean isStored,
      List<Lifetime> copies,
      List<Lifetime> joins,
      int headCount) {
    this.kind = kind;
    this.range = range;
    this.text = text;
    this.isStored = isStored;
    this.copies = copies;
    this.joins = joins;
    isCommon = joins.isEmpty() && copies.contains(Lifetime.COMMON);
    holders = isCommon ? new BitSet(0) : Lifetime.findHolders(copies, headCount);
    if (!joins.isEmpty()) {
      holders.andNot(Lifetime.findHolders(joins, headCount));
    }
  }

  /** Returns the characters of those {@code cells} that {@code branch} has. */
  public static String renderView(List<Cell> cells, Branch branch) {
    StringBuilder characters = new StringBuilder();
    for (Cell cell : cells) {
      if (cell.isIn(branch)) {
        characters.append(cell.render());
      }
    }
    return characters.toString();
  }

  public static String renderShown(List<Cell> cells) {
    return cells.stream()
        .filter(cell -> cell.isShown)
        .map(Cell::render)
        .collect(Collectors.joining());
  }

  /** Returns whether {@code branch} is known whole, and the tree divides none of its words. */
  public static boolean isIntact(List<Cell> hunk, Branch branch) {
    boolean isInWord = false;
    boolean isCut = false;
    for (Cell cell : hunk) {
      if (cell.isIn(branch)) {
        if (cell.kind == Cell.Kind.GAP || (isCut && cell.isWordPart())) {
          return false;
        }
        isInWord = cell.isWordPart();
        isCut = false;
      } else if (cell.isStoredBreak()) {
        isCut = isInWord;
      }
    }
    return true;
  }

  /** Returns a branch for each combination of {@code cells} that one of {@code heads} has. */
  public static List<Branch> listDistinctViews(List<Cell> cells, BitSet heads) {
    List<BitSet> groups = new ArrayList<>(List.of((BitSet) heads.clone()));
    for (Cell cell : cells) {
      for (int index = groups.size() - 1; index >= 0; index--) {
        BitSet group = groups.get(index);
        if (cell.isInAny(group) && !cell.isInAll(group)) {
          groups.add((BitSet) group.clone());
          groups.getLast().and(cell.holders);
          group.andNot(cell.holders);
        }
      }
    }
    return groups.stream().map(group -> Branch.ofHead(group.nextSetBit(0), 0)).toList();
  }

  public String render() {
    return switch (kind) {
      case BREAK -> String.valueOf(Words.PARAGRAPH_BREAK);
      case GAP -> Words.UNKNOWN_TEXT;
      default -> text.getCharacters();
    };
  }

  public boolean isIn(Branch branch) {
    return isCommon || holders.get(branch.head());
  }

  /** Returns whether {@code branch} may have unknown characters beside this cell. */
  public boolean isInGapOf(Branch branch) {
    return Lifetime.hasCopy(gaps, change -> change.isSeenBy(branch.head()));
  }

  /** Returns whether the changes that both have seen give this cell, or a merge of each does. */
  public boolean isInBase(Branch first, Branch second) {
    if (isCommon) {
      return true;
    }
    if (copies.size() == 1 && joins.isEmpty()) { // Most cells; a ranking asks for each branch.
      Change insertion = copies.getFirst().insertion();
      Change removal = copies.getFirst().removal();
      return first.hasSeen(insertion)
          && second.hasSeen(insertion)
          && (removal == null || !first.hasSeen(removal) || !second.hasSeen(removal));
    }
    Predicate<Change> isShared = change -> first.hasSeen(change) && second.hasSeen(change);
    return existsForBoth(first, second)
        || (wasRestoredIn(first, isShared) && wasRestoredIn(second, isShared));
  }

  /** Returns whether the changes that both branches have seen give this cell. */
  public boolean existsForBoth(Branch first, Branch second) {
    return isCommon || exists(change -> first.hasSeen(change) && second.hasSeen(change));
  }

  private boolean wasRestoredIn(Branch branch, Predicate<Change> isShared) {
    for (Lifetime copy : copies) {
      if (copy.isRestoredByMerge()
          && branch.hasSeen(copy.insertion())
          && !Lifetime.isRemoved(copy.copy(), copies, isShared)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the heads that have this cell, or had it until an author removed it. */
  public BitSet findPastHolders(int headCount) {
    BitSet heads = new BitSet(headCount);
    heads.set(0, isCommon ? headCount : 0);
    for (Lifetime copy : copies) {
      if (copy.removal() != null && !copy.removal().isCommon()) {
        heads.or(copy.removal().getViewers(headCount));
      }
    }
    for (Change change : listChanges()) {
      if (!change.isAuthored()) {
        heads.andNot(change.getViewers(headCount));
      }
    }
    heads.or(holders);
    return heads;
  }

  /** Returns false if a head has this cell as soon as it has seen its insertion. */
  public boolean hasRemoval() {
    return !isCommon
        && (!joins.isEmpty() || copies.stream().anyMatch(copy -> copy.removal() != null));
  }

  /**
   * Returns whether {@code other} lacks this cell by an author's change that is new to its holder.
   */
  public boolean isRemovedUnseen(Branch holder, Branch other) {
    return kind != Kind.BREAK
        && isIn(holder)
        && !isIn(other)
        && listChanges().stream()
            .anyMatch(
                each ->
                    each.isAuthored()
                        && other.hasSeen(each)
                        && !holder.hasSeen(each)
                        && isLastingRemoval(each, other)
                        && !revertsRestoration(each));
  }

  /**
   * Returns whether both authors have restored this cell, and another site has removed only the
   * copy of {@code other}. That may be a redo after a restart, or a deletion.
   */
  boolean hasDisputedRestoration(Branch holder, Branch other) {
    return copies.size() > 1
        && !isInBase(holder, other)
        && isRemovedUnseen(holder, other)
        && listChanges().stream().allMatch(Change::isAuthored)
        && copies.stream()
            .filter(copy -> copy.removal() != null && !holder.hasSeen(copy.removal()))
            .noneMatch(copy -> holder.hasSeen(copy.insertion()));
  }

  /** Returns whether the first change of this cell by the author of {@code removal} restored it. */
  private boolean revertsRestoration(Change removal) {
    long firstId =
        listChanges().stream()
            .filter(
                each ->
                    each.isAuthored()
                        && PackedIds.getSiteIndex(each.id())
                            == PackedIds.getSiteIndex(removal.id()))
            .mapToLong(Change::id)
            .min()
            .orElseThrow();
    return copies.stream().anyMatch(copy -> copy.copy() == firstId);
  }

  /** Returns false if {@code change} inserts this cell, or {@code branch} has seen its undo. */
  private boolean isLastingRemoval(Change change, Branch branch) {
    return copies.stream()
        .map(Lifetime::insertion)
        .noneMatch(
            insertion ->
                insertion.isAuthored()
                    && branch.hasSeen(insertion)
                    && PackedIds.getSiteIndex(insertion.id()) == PackedIds.getSiteIndex(change.id())
                    && insertion.id() >= change.id());
  }

  /** Returns whether {@code other} lacks this word of {@code holder} only by a stored merge. */
  public boolean isHiddenByMerge(Branch holder, Branch other) {
    return kind == Kind.WORD
        && isIn(holder)
        && !isIn(other)
        && !isRemovedUnseen(holder, other)
        && (isChangedByMergeIn(other)
            || copies.stream().anyMatch(copy -> !copy.insertion().isAuthored()));
  }

  /** Returns whether {@code branch} has seen two authors remove one copy of this cell. */
  public boolean hasEqualRemovalsIn(Branch branch) {
    List<Long> removed =
        copies.stream()
            .filter(
                copy ->
                    copy.removal() != null
                        && copy.removal().isAuthored()
                        && branch.hasSeen(copy.removal()))
            .map(Lifetime::copy)
            .toList();
    return removed.stream().distinct().count() < removed.size();
  }

  public boolean isChangedByMergeIn(Branch branch) {
    return listChanges().stream().anyMatch(each -> !each.isAuthored() && branch.hasSeen(each));
  }

  /** Moves {@code wordHolders}, the heads whose nearest cell is a word part, past this cell. */
  void updateWordHolders(BitSet wordHolders, BitSet heads) {
    if (isWordPart()) {
      wordHolders.or(isCommon ? heads : holders);
    } else {
      wordHolders.andNot(isCommon ? heads : holders);
    }
  }

  /** Reports no head if the cell is common. */
  void forEachHolder(IntConsumer consumer) {
    for (int head = holders.nextSetBit(0); head >= 0; head = holders.nextSetBit(head + 1)) {
      consumer.accept(head);
    }
  }

  /** Returns false if this cell is in no {@linkplain #isInBase base} of {@code branch}. */
  boolean hasInsertionSeenBy(Branch branch) {
    for (Lifetime copy : copies) {
      if (branch.hasSeen(copy.insertion())) {
        return true;
      }
    }
    return false;
  }

  public boolean isInAny(BitSet heads) {
    return isCommon || holders.intersects(heads);
  }

  public boolean isInAll(BitSet heads) {
    if (isCommon) {
      return true;
    }
    BitSet lacking = (BitSet) heads.clone();
    lacking.andNot(holders);
    return lacking.isEmpty();
  }

  /** Returns whether one change decides which heads have this cell, and it is its insertion. */
  public boolean isPlainInsertion() {
    return copies.size() == 1 && !hasRemoval();
  }

  /**
   * Returns whether an author typed this word of {@code holder}, and {@code other} never saw it.
   */
  public boolean isTypedUnseen(Branch holder, Branch other) {
    return kind == Kind.WORD
        && isIn(holder)
        && isPlainInsertion()
        && copies.getFirst().insertion().isAuthored()
        && !other.hasSeen(copies.getFirst().insertion());
  }

  public boolean isRemovedOrRestored() {
    return hasRemoval()
        || (!isCommon && copies.stream().anyMatch(copy -> copy.copy() != Run.ORIGINAL));
  }

  public int countHolders(List<Branch> branches) {
    if (isCommon) {
      return branches.size();
    }
    int count = 0;
    for (Branch branch : branches) {
      count += isIn(branch) ? 1 : 0;
    }
    return count;
  }

  public boolean isStoredBreak() {
    return kind == Kind.BREAK && isStored;
  }

  public boolean isWordPart() {
    return kind == Kind.WORD || kind == Kind.GAP;
  }

  /** Returns the changes of this cell that some head has not seen. */
  public List<Change> listChanges() {
    if (changes != null) {
      return changes;
    }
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
    return changes;
  }

  public int[] getFirstKey() {
    return text.getKey(0);
  }

  public int[] getLastKey() {
    return text.getKey(text.length() - 1);
  }

  /** Returns the index of the site that typed the last character. */
  public int getSiteIndex() {
    return OrderKeys.getSiteIndex(getLastKey());
  }

  public long getFirstId() {
    return Run.getNewestId(getFirstKey(), 1);
  }

  public long getLastId() {
    return Run.getNewestId(getLastKey(), 1);
  }

  private boolean exists(Predicate<Change> isSeen) {
    return Lifetime.hasCopy(copies, isSeen) && !Lifetime.hasCopy(joins, isSeen);
  }
}
