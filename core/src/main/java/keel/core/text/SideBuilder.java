package keel.core.text;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import keel.core.Mark;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.OrderKeys;
import keel.core.state.SiteTable;

/** Describes the hidden versions of one hunk as {@link Entry.TextSide} entries. */
final class SideBuilder {
  private record RankedChange(Change change, int viewerCount) {}

  private final Hunk hunk;
  private final List<Cell> cells;
  private final Heads heads;
  private final SiteTable sites;
  private final Node family;
  private final int[] lower;
  private final long upperFamily;
  private final int[] upper;

  SideBuilder(List<Cell> allCells, Hunk hunk, Heads heads, SiteTable sites) {
    this.hunk = hunk;
    this.heads = heads;
    this.sites = sites;
    cells = allCells.subList(hunk.from(), hunk.to());
    TextRange first = cells.getFirst().range;
    TextRange last = cells.getLast().range;
    family = first.family();
    lower =
        isSpaceOf(first, allCells, hunk.from() - 1)
            ? allCells.get(hunk.from() - 1).getLastKey()
            : first.lower();
    upperFamily = last.family().id;
    upper =
        isSpaceOf(last, allCells, hunk.to()) ? allCells.get(hunk.to()).getFirstKey() : last.upper();
  }

  void addSides(Patch patch) {
    for (Entry.TextSide side : family.<Entry.TextSide>getList(EntryKind.TEXT_SIDE)) {
      if (side.text() != null && isInHunk(side) && isContinued(side)) {
        patch.removedEntries().add(new Patch.Item<>(family.id, side));
      }
    }
    if (hunk.sides().size() > 1) {
      List<Change> changes = rankChanges();
      long winner = findAuthor(hunk.sides().getFirst(), changes);
      for (Branch branch : hunk.sides().subList(1, hunk.sides().size())) {
        Entry side = createSide(branch, findAuthor(branch, changes), winner);
        patch.insertedEntries().add(new Patch.Item<>(family.id, side));
      }
    }
  }

  private static boolean isSpaceOf(TextRange range, List<Cell> allCells, int index) {
    return index >= 0
        && index < allCells.size()
        && allCells.get(index).kind == Cell.Kind.SPACE
        && allCells.get(index).range.equals(range);
  }

  private boolean isInHunk(Entry.TextSide side) {
    return side.upperFamily() == upperFamily
        && OrderKeys.compare(lower, side.lower(), sites) <= 0
        && OrderKeys.compare(side.upper(), upper, sites) <= 0;
  }

  /** Returns whether a branch changed the text of {@code side} before anyone hid it there. */
  private boolean isContinued(Entry.TextSide side) {
    Change author = heads.getChange(family, side.author());
    Change winner = heads.getChange(family, side.winner());
    Change hiding = heads.getChange(family, side.id());
    return hunk.sides().stream()
        .anyMatch(
            branch ->
                author.isSeenBy(branch.head())
                    && !winner.isSeenBy(branch.head())
                    && !hiding.isSeenBy(branch.head())
                    && hasHadCharacters(branch, Objects.requireNonNull(side.text())));
  }

  /** A side can hold the changes of several authors, and names only one. */
  private boolean hasHadCharacters(Branch branch, String text) {
    int matchedCount = 0;
    for (Cell cell : cells) {
      String characters = cell.wasIn(branch) ? cell.render() : "";
      for (int index = 0; index < characters.length() && matchedCount < text.length(); index++) {
        matchedCount += characters.charAt(index) == text.charAt(matchedCount) ? 1 : 0;
      }
    }
    return matchedCount == text.length();
  }

  /** Returns first the authored changes, then those that the fewest sides have, then the latest. */
  private List<Change> rankChanges() {
    BitSet sideHeads = new BitSet();
    hunk.sides().forEach(branch -> sideHeads.set(branch.head()));
    return cells.stream()
        .flatMap(cell -> cell.listChanges().stream())
        .map(change -> new RankedChange(change, change.countViewers(sideHeads)))
        .sorted(
            Comparator.comparing((RankedChange each) -> !each.change.isAuthored())
                .thenComparingInt(RankedChange::viewerCount)
                .thenComparing((a, b) -> sites.compareIds(b.change.id(), a.change.id())))
        .map(RankedChange::change)
        .toList();
  }

  private static long findAuthor(Branch branch, List<Change> ranked) {
    for (Change change : ranked) {
      if (change.isSeenBy(branch.head())) {
        return change.id();
      }
    }
    return ranked.getFirst().id();
  }

  private Entry.TextSide createSide(Branch branch, long author, long winner) {
    List<Cell> own = new ArrayList<>(cells);
    own.removeIf(cell -> !cell.isIn(branch));
    while (!own.isEmpty() && own.getFirst().kind == Cell.Kind.BREAK) {
      own.removeFirst();
    }
    while (!own.isEmpty() && own.getLast().kind == Cell.Kind.BREAK) {
      own.removeLast();
    }
    StringBuilder text = new StringBuilder();
    Map<Long, Mark> marks = new LinkedHashMap<>();
    for (Cell cell : own) {
      for (Entry.Markup markup : listMarks(cell.range.family(), branch)) {
        int from = text.length() + cell.text.getRank(markup.first(), sites);
        int to = text.length() + cell.text.getRankAfter(markup.last(), sites);
        if (from < to) {
          marks.merge(
              markup.id(),
              new Mark(from, to, markup.type(), markup.attributes()),
              (start, end) -> new Mark(start.from(), end.to(), end.type(), end.attributes()));
        }
      }
      text.append(cell.render());
    }
    return new Entry.TextSide(
        author,
        author,
        winner,
        lower,
        upperFamily,
        upper,
        text.toString(),
        List.copyOf(marks.values()));
  }

  private List<Entry.Markup> listMarks(Node holder, Branch branch) {
    List<Entry.Markup> marks = new ArrayList<>(holder.getList(EntryKind.MARK));
    for (Entry.MarkTombstone tombstone :
        holder.<Entry.MarkTombstone>getList(EntryKind.MARK_TOMBSTONE)) {
      if (!heads.getChange(holder, tombstone.id()).isSeenBy(branch.head())) {
        marks.add(tombstone.markup());
      }
    }
    return marks;
  }
}
