package keel.core.text;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import keel.core.state.OrderKeys;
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

  final CellHistory history;
  final boolean isCommon;

  /** The heads that have this cell, unless it is common. */
  private final BitSet holders;

  /** The heads that have one of {@code gaps}, which are complete before the merge reads them. */
  private @Nullable BitSet gapHolders;

  /** Set for a break across which a stored merge or a resolution may have moved characters. */
  public boolean isInDisputedConflict;

  /** Set for a gap that {@link Gap#endsWithSeparator}. */
  public boolean endsWithSeparator;

  // The result of the merge.
  public boolean isShown;
  public boolean needsSpaceBefore;

  Cell(Kind kind, TextRange range, Text text, boolean isStored, CellHistory history) {
    this.kind = kind;
    this.range = range;
    this.text = text;
    this.isStored = isStored;
    this.history = history;
    isCommon = history.isCommon;
    holders = history.holders;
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

  /** Returns the histories of {@code cells}; that of consecutive cells only once. */
  static List<CellHistory> listHistories(List<Cell> cells) {
    List<CellHistory> histories = new ArrayList<>();
    for (Cell cell : cells) {
      if (histories.isEmpty() || !histories.getLast().equals(cell.history)) {
        histories.add(cell.history);
      }
    }
    return histories;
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
    if (gapHolders == null) {
      gapHolders = CopyIndex.of(gaps).findHolders(history.headCount);
    }
    return gapHolders.get(branch.head());
  }

  /** Returns whether the changes that both have seen give this cell, or a merge of each does. */
  public boolean isInBase(Branch first, Branch second) {
    return history.isInBase(first, second);
  }

  /** Returns whether the changes that both branches have seen give this cell. */
  public boolean existsForBoth(Branch first, Branch second) {
    return history.existsForBoth(first, second);
  }

  /** Returns the heads that have this cell, or had it until an author removed it. */
  public BitSet findPastHolders(int headCount) {
    BitSet heads = new BitSet(headCount);
    heads.set(0, isCommon ? headCount : 0);
    for (Lifetime copy : history.copies) {
      if (copy.removal() != null && !copy.removal().isCommon()) {
        heads.or(copy.removal().getViewers(headCount));
      }
    }
    for (Change change : history.listChangeClasses()) {
      if (!change.isAuthored()) {
        heads.andNot(change.getViewers(headCount));
      }
    }
    heads.or(holders);
    return heads;
  }

  /** Returns false if a head has this cell as soon as it has seen its insertion. */
  public boolean hasRemoval() {
    return history.hasRemoval;
  }

  /**
   * Returns whether {@code other} lacks this cell by an author's change that is new to its holder.
   */
  public boolean isRemovedUnseen(Branch holder, Branch other) {
    return kind != Kind.BREAK
        && isIn(holder)
        && !isIn(other)
        && history.hasLastingRemovalUnseenBy(other, holder);
  }

  /**
   * Returns whether both authors have restored this cell, and another site has removed only the
   * copy of {@code other}. That may be a redo after a restart, or a deletion.
   */
  boolean hasDisputedRestoration(Branch holder, Branch other) {
    return history.copies.size() > 1
        && isRemovedUnseen(holder, other)
        && !isInBase(holder, other)
        && listChanges().stream().allMatch(Change::isAuthored)
        && history.copies.stream()
            .filter(copy -> copy.removal() != null && !holder.hasSeen(copy.removal()))
            .noneMatch(copy -> holder.hasSeen(copy.insertion()));
  }

  /** Returns whether {@code other} lacks this word of {@code holder} only by a stored merge. */
  public boolean isHiddenByMerge(Branch holder, Branch other) {
    return kind == Kind.WORD
        && isIn(holder)
        && !isIn(other)
        && !isRemovedUnseen(holder, other)
        && (isChangedByMergeIn(other) || history.isInsertedByMerge);
  }

  /** Returns whether {@code branch} has seen two authors remove one copy of this cell. */
  public boolean hasEqualRemovalsIn(Branch branch) {
    List<Long> removed =
        history.copies.stream()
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
    return history.isChangedByMergeIn(branch);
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
    for (Lifetime copy : history.copies) {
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
    return history.copies.size() == 1 && !hasRemoval();
  }

  /**
   * Returns whether an author typed this word of {@code holder}, and {@code other} never saw it.
   */
  public boolean isTypedUnseen(Branch holder, Branch other) {
    return kind == Kind.WORD
        && isIn(holder)
        && isPlainInsertion()
        && history.copies.getFirst().insertion().isAuthored()
        && !other.hasSeen(history.copies.getFirst().insertion());
  }

  public boolean isRemovedOrRestored() {
    return history.isRemovedOrRestored;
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
    return history.listChanges();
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
}
