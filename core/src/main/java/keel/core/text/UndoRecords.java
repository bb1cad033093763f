package keel.core.text;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import keel.core.state.Entry.TextSides;
import keel.core.state.EntryKind;
import keel.core.state.HiddenSide;
import keel.core.state.Node;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;
import keel.core.state.SiteTable;
import keel.core.state.Text;

/**
 * The closed sides that an undo of format 3 wrote. A <i>promotion</i> closes a hidden side that is
 * shown because the shown one was undone. A <i>withdrawal</i> closes a hidden side that was undone,
 * and has its base as the second side.
 */
public final class UndoRecords {
  // The text of a last side without keys; see Confirmations.
  private static final String PROMOTION_FLAG = "\uffffp";
  private static final String WITHDRAWAL_FLAG = "\uffffw";

  private UndoRecords() {}

  /** Returns the sides that are listed once {@code entry} is opened again. */
  public static List<HiddenSide> listReopenedSides(TextSides entry) {
    return hasFlag(entry, PROMOTION_FLAG) || hasFlag(entry, WITHDRAWAL_FLAG)
        ? entry.sides().subList(0, 1)
        : entry.sides();
  }

  /** Returns the author of {@code shownText}: {@code winner}, unless a promotion replaced that. */
  public static long findShownAuthor(Node family, long winner, String shownText) {
    return listEntries(family, PROMOTION_FLAG).stream()
        .filter(entry -> entry.winner() == winner)
        .map(entry -> entry.sides().getFirst())
        .filter(side -> shownText.contains(side.text()))
        .mapToLong(HiddenSide::author)
        .findFirst()
        .orElse(winner);
  }

  public static boolean hasFlag(TextSides entry, String flag) {
    HiddenSide last = entry.sides().getLast();
    return last.text().equals(flag) && last.sources().isEmpty();
  }

  /** Lists the base of each withdrawn side that a concurrent version shows. */
  static void listWithdrawnBases(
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
        patch.insertedEntries().add(new Patch.Item<>(family.id, opened));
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

  private static Predicate<int[]> createWithdrawnKeyFilter(TextSides withdrawal, SiteTable sites) {
    Text side = withdrawal.sides().getFirst().toText(sites);
    Text base = withdrawal.sides().get(1).toText(sites);
    return key -> hasKey(side, key, sites) && !hasKey(base, key, sites);
  }

  private static boolean hasKey(Text text, int[] key, SiteTable sites) {
    return text.getRank(key, sites) < text.getRankAfter(key, sites);
  }

  private static List<TextSides> listEntries(Node family, String flag) {
    return family.<TextSides>getList(EntryKind.TEXT_SIDE).stream()
        .filter(entry -> entry.isClosed() && hasFlag(entry, flag))
        .toList();
  }
}
