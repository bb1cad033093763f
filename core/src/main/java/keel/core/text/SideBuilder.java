package keel.core.text;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.HiddenSide;
import keel.core.state.Node;
import keel.core.state.OrderKeys;
import keel.core.state.Run;
import keel.core.state.SiteTable;
import org.jspecify.annotations.Nullable;

/**
 * Describes the hidden versions of one hunk as an {@link Entry.TextSides} entry. A word that a
 * merge removes is always in an open side, and a side is dropped only for a later version of
 * itself.
 */
final class SideBuilder {
  private record RankedChange(Change change, int viewerCount) {}

  /** Includes the text, because different versions can be attributed to the same change. */
  private record VersionKey(long author, String text, Map<Marks.Format, BitSet> marks) {}

  private final Hunk hunk;
  private final List<Cell> cells;
  private final Heads heads;
  private final SiteTable sites;
  private final HunkMarks marks;
  private final Node family;
  private final int[] lower;
  private final long upperFamily;
  private final int[] upper;
  private final BitSet sideHeads = new BitSet();
  private @Nullable CharacterIndex characters;
  private @Nullable BranchCells versions;

  SideBuilder(List<Cell> allCells, Hunk hunk, Heads heads, SiteTable sites) {
    this.hunk = hunk;
    this.heads = heads;
    this.sites = sites;
    hunk.sides().forEach(branch -> sideHeads.set(branch.head()));
    cells = allCells.subList(hunk.from(), hunk.to());
    hunk.equalSides().forEach(branch -> sideHeads.set(branch.head()));
    marks = new HunkMarks(cells, heads, sites);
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
    LongSet continuedIds = new LongOpenHashSet(0);
    for (Entry.TextSides entry : heads.listDisputedSides(family)) {
      if (!entry.isClosed() && overlapsHunk(entry) && isInHunk(entry) && isContinued(entry)) {
        continuedIds.add(entry.id());
        removeEntry(entry, patch);
      }
    }
    if (hunk.listHiddenSides().isEmpty() && hunk.equalSides().isEmpty()) {
      return;
    }
    List<Entry.TextSides> closedEntries =
        family.<Entry.TextSides>getList(EntryKind.TEXT_SIDE).stream()
            .filter(Entry.TextSides::isClosed)
            .toList();
    List<Change> changes = rankChanges();
    Set<VersionKey> listedVersions = collectListedVersions(changes, continuedIds);
    long winner = findAuthor(hunk.sides().getFirst(), changes);
    Entry.TextSides entry =
        new Entry.TextSides(winner, winner, lower, upperFamily, upper, false, new ArrayList<>());
    List<Cell> unlistedWords = new ArrayList<>(cells);
    unlistedWords.removeIf(cell -> !cell.isWordPart() || !cell.isStored || cell.isShown);
    for (Branch branch : hunk.listHiddenSides()) {
      HiddenSide side = createSide(branch, findAuthor(branch, changes));
      boolean losesWord = unlistedWords.removeIf(cell -> cell.isIn(branch));
      if (listedVersions.add(createKey(side)) || losesWord) {
        List<Entry.TextSides> closing = new ArrayList<>(closedEntries);
        closing.removeIf(closed -> !SideIndex.closes(closed, entry, side));
        if (closing.isEmpty() || losesWord) {
          closing.forEach(closed -> removeEntry(closed, patch));
          entry.sides().add(side);
        }
      }
    }
    insertEntry(entry, patch);
    for (Branch branch : hunk.equalSides().stream().limit(1).toList()) {
      HiddenSide shown = createSide(hunk.sides().getFirst(), findAuthor(branch, changes));
      patch
          .insertedEntries()
          .add(new Patch.Item<>(family.id, Confirmations.createConfirmation(entry, shown)));
    }
  }

  /** Returns the stored sides that may equal a hidden side of the hunk. */
  private Set<VersionKey> collectListedVersions(List<Change> changes, LongSet continuedIds) {
    LongSet authors = new LongOpenHashSet();
    hunk.listHiddenSides().forEach(branch -> authors.add(findAuthor(branch, changes)));
    Set<VersionKey> keys = new HashSet<>();
    SideIndex index = null;
    for (Entry.TextSides entry : family.<Entry.TextSides>getList(EntryKind.TEXT_SIDE)) {
      if (!entry.isClosed()
          && hasAnyAuthor(entry, authors)
          && !continuedIds.contains(entry.id())
          && overlapsHunk(entry)
          && hasAllShownWords(entry)) {
        index = index == null ? new SideIndex(family) : index;
        index.listOpenSides(entry).forEach(side -> keys.add(createKey(side)));
      }
    }
    return keys;
  }

  private static boolean hasAnyAuthor(Entry.TextSides entry, LongSet authors) {
    for (HiddenSide side : entry.sides()) {
      if (authors.contains(side.author())) {
        return true;
      }
    }
    return false;
  }

  /** An equal text that replaces fewer words is another version. */
  private boolean hasAllShownWords(Entry.TextSides entry) {
    return Stream.of(cells, cells.reversed())
        .flatMap(
            order ->
                order.stream()
                    .filter(
                        cell ->
                            cell.isShown
                                && cell.kind == Cell.Kind.WORD
                                && cell.range.family().id == family.id)
                    .limit(1))
        .allMatch(cell -> Confirmations.isInRange(cell, entry, sites));
  }

  private VersionKey createKey(HiddenSide side) {
    return new VersionKey(side.author(), side.text(), Marks.computeCoverage(side.marks()));
  }

  private boolean overlapsHunk(Entry.TextSides entry) {
    return entry.upperFamily() == upperFamily
        && (upperFamily != family.id
            || (OrderKeys.compare(entry.lower(), upper, sites) < 0
                && OrderKeys.compare(lower, entry.upper(), sites) < 0));
  }

  /**
   * Returns whether a branch has changed each side of {@code entry} before anyone hid it there. An
   * entry is never rewritten in part: all peers would do so at once, and its copies would multiply.
   */
  private boolean isContinued(Entry.TextSides entry) {
    BitSet unaware = (BitSet) sideHeads.clone();
    unaware.andNot(getViewers(entry.id()));
    if (!unaware.isEmpty()) {
      unaware.andNot(getViewers(entry.winner()));
    }
    return !unaware.isEmpty()
        && entry.sides().stream().allMatch(side -> isContinued(side, unaware));
  }

  /** A side can hold the changes of several authors, and names only one. */
  private boolean isContinued(HiddenSide side, BitSet unaware) {
    if (side.sources().isEmpty() && !side.text().isEmpty()) {
      return false; // A side of format 1 has no keys that could show who has its words.
    }
    BitSet candidates = (BitSet) unaware.clone();
    candidates.and(getViewers(side.author()));
    characters = characters == null ? new CharacterIndex(cells, heads.size()) : characters;
    for (HiddenSide.Source source : side.sources()) {
      characters.retainPastHolders(source, candidates);
    }
    return candidates.stream()
        .mapToObj(head -> Branch.ofHead(head, 0))
        .map(branch -> Cell.renderView(listSideCells(branch), branch))
        .anyMatch(text -> !side.text().equals(text) && !isClosedVersion(side.author(), text));
  }

  /** An undo inside a side closes its former text, which is therefore no later version. */
  private boolean isClosedVersion(long author, String text) {
    return family.<Entry.TextSides>getList(EntryKind.TEXT_SIDE).stream()
        .filter(Entry.TextSides::isClosed)
        .flatMap(entry -> entry.sides().stream())
        .anyMatch(closed -> closed.author() == author && closed.text().equals(text));
  }

  private BitSet getViewers(long changeId) {
    return heads.getChange(family, changeId).getViewers(heads.size());
  }

  private void removeEntry(Entry entry, Patch patch) {
    if (patch.removedEntries().stream().noneMatch(item -> item.content().id() == entry.id())) {
      patch.removedEntries().add(new Patch.Item<>(family.id, entry));
    }
  }

  private void insertEntry(Entry.TextSides entry, Patch patch) {
    if (!entry.sides().isEmpty()) {
      patch.insertedEntries().add(new Patch.Item<>(family.id, entry));
    }
  }

  private static boolean isSpaceOf(TextRange range, List<Cell> allCells, int index) {
    return index >= 0
        && index < allCells.size()
        && allCells.get(index).kind == Cell.Kind.SPACE
        && allCells.get(index).range.equals(range);
  }

  private boolean isInHunk(Entry.TextSides entry) {
    return entry.upperFamily() == upperFamily
        && OrderKeys.compare(lower, entry.lower(), sites) <= 0
        && OrderKeys.compare(entry.upper(), upper, sites) <= 0;
  }

  /** Returns first the authored changes, then those that the fewest sides have, then the latest. */
  private List<Change> rankChanges() {
    ChangeClasses latest =
        new ChangeClasses((kept, next) -> sites.compareIds(next.id(), kept.id()) > 0 ? next : kept);
    latest.addChanges(hunk.markChanges());
    Cell.listHistories(cells).forEach(history -> latest.addChanges(history.listChanges()));
    return latest.listChanges().stream()
        .map(change -> new RankedChange(change, change.countViewers(sideHeads)))
        .sorted(
            Comparator.comparing((RankedChange each) -> !each.change.isAuthored())
                .thenComparingInt(RankedChange::viewerCount)
                .thenComparing((a, b) -> sites.compareIds(b.change.id(), a.change.id())))
        .map(RankedChange::change)
        .toList();
  }

  private long findAuthor(Branch branch, List<Change> ranked) {
    for (Change change : ranked) {
      if (change.isSeenBy(branch.head())) {
        return change.id();
      }
    }
    return ranked.isEmpty() ? family.id : ranked.getFirst().id();
  }

  private List<Cell> listSideCells(Branch branch) {
    versions = versions == null ? new BranchCells(cells) : versions;
    List<Cell> own = versions.listCells(branch);
    own.removeIf(cell -> !cell.isIn(branch));
    while (!own.isEmpty() && own.getFirst().kind == Cell.Kind.BREAK) {
      own.removeFirst();
    }
    while (!own.isEmpty() && own.getLast().kind == Cell.Kind.BREAK) {
      own.removeLast();
    }
    for (int index = own.size() - 1; index > 0; index--) {
      if (own.get(index).kind == Cell.Kind.GAP && own.get(index - 1).kind == Cell.Kind.GAP) {
        own.remove(index);
      }
    }
    return own;
  }

  private HiddenSide createSide(Branch branch, long author) {
    return createSide(listSideCells(branch), marks, branch, author);
  }

  /** {@code branch} has each of the cells {@code own}. */
  static HiddenSide createSide(List<Cell> own, HunkMarks marks, Branch branch, long author) {
    StringBuilder text = new StringBuilder();
    List<HiddenSide.Source> sources = new ArrayList<>();
    for (Cell cell : own) {
      addSources(cell, text.length(), sources);
      text.append(cell.render());
    }
    return new HiddenSide(author, text.toString(), marks.renderMarks(own, branch), sources);
  }

  private static void addSources(Cell cell, int cellOffset, List<HiddenSide.Source> sources) {
    long familyId = cell.range.family().id;
    int offset = cellOffset;
    for (Run stored : cell.text.getRuns()) {
      Run run = new Run(stored.key(), stored.length(), Run.ORIGINAL_ONLY);
      HiddenSide.Source last = sources.isEmpty() ? null : sources.getLast();
      if (last != null
          && last.family() == familyId
          && last.offset() + last.run().length() == offset
          && last.run().isContinuedBy(run)) {
        sources.set(
            sources.size() - 1,
            new HiddenSide.Source(last.offset(), familyId, last.run().append(run)));
      } else {
        sources.add(new HiddenSide.Source(offset, familyId, run));
      }
      offset += run.length();
    }
  }
}
