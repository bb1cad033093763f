package keel.core.legacy;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import keel.core.state.Entry.TextSides;
import keel.core.state.EntryKind;
import keel.core.state.HiddenSide;
import keel.core.state.Node;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;
import keel.core.state.SiteTable;
import keel.core.state.Text;
import keel.core.text.Cell;
import keel.core.text.Heads;
import keel.core.text.Patch;

/**
 * The closed sides that an undo writes. A <i>promotion</i> closes a hidden side that is shown
 * because the shown one was undone. A <i>withdrawal</i> closes a hidden side that was undone, and
 * has its base as the second side. A merge reverts a withdrawn side that a concurrent version
 * shows.
 */
final class UndoRecords {
  // The text of a last side without keys; see Confirmations.
  private static final String PROMOTION_FLAG = "\uffffp";
  private static final String WITHDRAWAL_FLAG = "\uffffw";

  private UndoRecords() {}

  static boolean hasFlag(TextSides entry, String flag) {
    HiddenSide last = entry.sides().getLast();
    return last.text().equals(flag) && last.sources().isEmpty();
  }

  /** Shows the base of each such side, or lists it if the shown text has changed. */
  static void revertWithdrawnPromotions(
      Node family,
      List<Cell> cells,
      Heads heads,
      SiteTable sites,
      SideExtender extender,
      Patch patch) {
    for (TextSides withdrawal : listEntries(family, WITHDRAWAL_FLAG)) {
      BitSet viewers = heads.getChange(family, withdrawal.id()).getViewers(heads.size());
      HiddenSide base = withdrawal.sides().get(1);
      List<TextSides> reverted = new ArrayList<>(0);
      for (TextSides promotion : listEntries(family, PROMOTION_FLAG)) {
        HiddenSide promoted = promotion.sides().getFirst();
        if (PackedIds.getSiteIndex(promoted.author()) == PackedIds.getSiteIndex(base.author())
            && promoted.author() <= base.author()
            && OrderKeys.compare(promotion.lower(), withdrawal.upper(), sites) < 0
            && OrderKeys.compare(withdrawal.lower(), promotion.upper(), sites) < 0
            && !heads.getChange(family, promotion.id()).isSeenByAny(viewers)) {
          reverted.add(promotion);
        }
      }
      if (reverted.isEmpty()
          && viewers.cardinality() < heads.size()
          && showsWithdrawnWord(withdrawal, family, cells, viewers, sites)) {
        reverted.add(withdrawal);
      }
      for (TextSides entry : reverted) {
        List<Cell> range = Confirmations.listCells(entry, family, cells, sites);
        TextSides opened =
            extender.extendEntry(
                family,
                new TextSides(
                    entry.id(),
                    entry.id(),
                    withdrawal.lower(),
                    family.id,
                    withdrawal.upper(),
                    false,
                    List.of(base)),
                viewers);
        if (isChosen(withdrawal, family, sites)
            || !opened.sides().equals(List.of(base))
            || !tryShowBase(cells, range, entry.sides().getFirst(), base, sites)) {
          patch.insertedEntries().add(new Patch.Item<>(family.id, opened));
        }
      }
    }
  }

  /**
   * Returns whether the merge shows a word that {@code withdrawal} took back, and that none of its
   * {@code viewers} has.
   */
  private static boolean showsWithdrawnWord(
      TextSides withdrawal, Node family, List<Cell> cells, BitSet viewers, SiteTable sites) {
    return Confirmations.listCells(withdrawal, family, cells, sites).stream()
        .filter(cell -> cell.isShown && cell.kind == Cell.Kind.WORD && !cell.isInAny(viewers))
        .map(Cell::getFirstKey)
        .anyMatch(createWithdrawnKeyFilter(withdrawal, sites));
  }

  /** Returns whether a confirmation has a character that {@code withdrawal} took back. */
  private static boolean isChosen(TextSides withdrawal, Node family, SiteTable sites) {
    return family.<TextSides>getList(EntryKind.TEXT_SIDE).stream()
        .filter(Confirmations::isConfirmation)
        .anyMatch(
            entry ->
                hasWithdrawnKey(
                    entry.sides().getFirst().toText(family.id, sites), withdrawal, sites));
  }

  private static boolean hasWithdrawnKey(Text text, TextSides withdrawal, SiteTable sites) {
    return IntStream.range(0, text.length())
        .mapToObj(text::getKey)
        .anyMatch(createWithdrawnKeyFilter(withdrawal, sites));
  }

  private static Predicate<int[]> createWithdrawnKeyFilter(TextSides withdrawal, SiteTable sites) {
    Text side = withdrawal.sides().getFirst().toText(sites);
    Text base = withdrawal.sides().get(1).toText(sites);
    return key -> hasKey(side, key, sites) && !hasKey(base, key, sites);
  }

  private static boolean hasKey(Text text, int[] key, SiteTable sites) {
    return text.getRank(key, sites) < text.getRankAfter(key, sites);
  }

  private static boolean tryShowBase(
      List<Cell> cells, List<Cell> range, HiddenSide promoted, HiddenSide base, SiteTable sites) {
    Text text = base.toText(sites);
    List<Cell> baseCells =
        range.stream().filter(cell -> hasKey(text, cell.getFirstKey(), sites)).toList();
    if (promoted.author() != base.author()
        || promoted.hasMarkChange()
        || !promoted.hasBase(text, sites)
        || !Cell.renderShown(range).equals(promoted.text())
        || range.stream().map(cell -> cell.range).distinct().count() != 1
        || startsWithWord(cells.subList(0, cells.indexOf(range.getFirst())).reversed())
        || startsWithWord(cells.subList(cells.indexOf(range.getLast()) + 1, cells.size()))
        || baseCells.stream().mapToInt(cell -> cell.text.length()).sum() != text.length()) {
      return false;
    }
    range.forEach(cell -> cell.isShown = false);
    baseCells.forEach(cell -> cell.isShown = true);
    return true;
  }

  private static boolean startsWithWord(List<Cell> cells) {
    return cells.stream()
        .filter(cell -> cell.isShown || cell.isStoredBreak())
        .limit(1)
        .anyMatch(Cell::isWordPart);
  }

  private static List<TextSides> listEntries(Node family, String flag) {
    return family.<TextSides>getList(EntryKind.TEXT_SIDE).stream()
        .filter(entry -> entry.isClosed() && hasFlag(entry, flag))
        .toList();
  }
}
