package keel.core.text;

import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import keel.core.state.Entry.TextSides;
import keel.core.state.EntryKind;
import keel.core.state.HiddenSide;
import keel.core.state.Node;
import keel.core.state.OrderKeys;
import keel.core.state.SiteTable;

/**
 * A <i>confirmation</i> is a closed side with the shown text. Its author wrote the same text
 * concurrently, or chose it in a conflict. It opens if a concurrent edit takes that text away.
 */
public final class Confirmations {
  /**
   * The text of a second side without keys, which tells a confirmation from a resolved conflict.
   */
  private static final String FLAG_TEXT = "\uffff";

  /** The cells of a longer text may omit its middle. */
  private static final int MAX_COMPARED_WORD_COUNT = 3;

  private Confirmations() {}

  /** Returns a confirmation of {@code shown} between the bounds of {@code range}. */
  public static TextSides createConfirmation(TextSides range, HiddenSide shown) {
    return new TextSides(
        shown.author(),
        shown.author(),
        range.lower(),
        range.upperFamily(),
        range.upper(),
        true,
        List.of(shown, new HiddenSide(shown.author(), FLAG_TEXT, List.of(), List.of())));
  }

  public static boolean isConfirmation(TextSides entry) {
    return entry.isClosed() && UndoRecords.hasFlag(entry, FLAG_TEXT);
  }

  /** Each peer that stores a merge writes a copy, so it is enough to have seen one. */
  static void openOverridden(
      Node family,
      List<Cell> cells,
      Heads heads,
      SiteTable sites,
      SideExtender extender,
      Patch patch) {
    for (List<TextSides> copies :
        family.<TextSides>getList(EntryKind.TEXT_SIDE).stream()
            .filter(Confirmations::isConfirmation)
            .collect(
                Collectors.groupingBy(
                    entry -> List.of(entry.winner(), entry.sides().getFirst().text()),
                    LinkedHashMap::new,
                    Collectors.toList()))
            .values()) {
      BitSet viewers = new BitSet();
      copies.forEach(
          copy -> viewers.or(heads.getChange(family, copy.id()).getViewers(heads.size())));
      TextSides entry = copies.getFirst();
      if (viewers.cardinality() == heads.size()) {
        continue;
      }
      BitSet holders = findHolders(entry, family, listCells(entry, family, cells, sites), viewers);
      if (!holders.isEmpty()) {
        cells.stream()
            .filter(
                cell ->
                    cell.range.family().id == family.id
                        && cell.isRemovedOrRestored()
                        && !(cell.isShown && isConfirmed(cell, entry))
                        && isInRange(cell, entry, sites))
            .flatMap(cell -> cell.listChanges().stream())
            .filter(change -> change.isAuthored() && !change.isSeenByAny(viewers))
            .findFirst()
            .or(
                () ->
                    findUnseenChoice(entry, family, heads, viewers, sites)
                        .filter(_ -> hidesConfirmedText(entry, family, cells, sites)))
            .map(
                change ->
                    new TextSides(
                        change.id(),
                        change.id(),
                        entry.lower(),
                        entry.upperFamily(),
                        entry.upper(),
                        false,
                        entry.sides().subList(0, 1)))
            .filter(_ -> !isShown(entry, family, cells, sites))
            .map(opened -> extender.extendEntry(family, opened, holders))
            .ifPresent(opened -> patch.insertedEntries().add(new Patch.Item<>(family.id, opened)));
      }
    }
  }

  /** Keeping a shown text changes no character, so only its confirmation tells who chose it. */
  private static Optional<Change> findUnseenChoice(
      TextSides entry, Node family, Heads heads, BitSet viewers, SiteTable sites) {
    return family.<TextSides>getList(EntryKind.TEXT_SIDE).stream()
        .filter(other -> isConfirmation(other) && other.id() == other.winner())
        .filter(other -> !other.sides().getFirst().text().equals(entry.sides().getFirst().text()))
        .filter(other -> startsBeforeEnd(other, entry, family, sites))
        .filter(other -> startsBeforeEnd(entry, other, family, sites))
        .map(other -> heads.getChange(family, other.id()))
        .filter(choice -> !choice.isSeenByAny(viewers))
        .findFirst();
  }

  private static boolean hidesConfirmedText(
      TextSides entry, Node family, List<Cell> cells, SiteTable sites) {
    return listCells(entry, family, cells, sites).stream()
        .anyMatch(cell -> !cell.isShown && isConfirmed(cell, entry));
  }

  private static boolean startsBeforeEnd(
      TextSides first, TextSides second, Node family, SiteTable sites) {
    return second.upperFamily() != family.id
        || OrderKeys.compare(first.lower(), second.upper(), sites) < 0;
  }

  /** Returns those {@code viewers} that have neither replaced nor hidden the confirmed text. */
  private static BitSet findHolders(
      TextSides entry, Node family, List<Cell> range, BitSet viewers) {
    HiddenSide side = entry.sides().getFirst();
    BitSet holders = (BitSet) viewers.clone();
    if (side.sources().stream().allMatch(source -> source.family() == family.id)
        && Words.split(side.text()).size() <= MAX_COMPARED_WORD_COUNT) {
      viewers.stream()
          .filter(head -> !Cell.renderView(range, Branch.ofHead(head, 0)).contains(side.text()))
          .forEach(holders::clear);
    }
    return holders;
  }

  private static boolean isShown(TextSides entry, Node family, List<Cell> cells, SiteTable sites) {
    return Cell.renderShown(listCells(entry, family, cells, sites))
        .equals(entry.sides().getFirst().text());
  }

  /**
   * Returns the {@code cells} with characters of {@code family} between the bounds of {@code
   * entry}.
   */
  static List<Cell> listCells(TextSides entry, Node family, List<Cell> cells, SiteTable sites) {
    return cells.stream()
        .filter(cell -> cell.range.family().id == family.id && isInRange(cell, entry, sites))
        .toList();
  }

  private static boolean isConfirmed(Cell cell, TextSides entry) {
    return cell.text.length() > 0
        && entry.sides().getFirst().sources().stream()
            .anyMatch(source -> source.run().countSharedCharacters(cell.text.getRuns()[0]) > 0);
  }

  static boolean isInRange(Cell cell, TextSides entry, SiteTable sites) {
    return cell.text.length() > 0
        && OrderKeys.compare(entry.lower(), cell.getFirstKey(), sites) < 0
        && (entry.upperFamily() != cell.range.family().id
            || OrderKeys.compare(cell.getLastKey(), entry.upper(), sites) < 0);
  }
}
