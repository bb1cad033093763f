package keel.core.state;

import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import keel.core.state.PersistentList.Location;
import org.jspecify.annotations.Nullable;

/** A long text as two balanced trees, of characters and of runs, that its versions share. */
final class TreeText extends Text {
  private record IdentityHasher(SiteTable sites) implements PersistentList.Summarizer<Run, Long> {
    @Override
    public Long summarize(Run run) {
      return hashRun(run, sites);
    }

    @Override
    public Long combine(Long left, Long right) {
      return left + right;
    }
  }

  private final Rope characters;
  private final PersistentList<Run> runs;
  private final Lineage lineage;

  /**
   * Mutable, so {@link #replace} hands it over to the next version. Only the newest version needs
   * it; after a rollback it is built again.
   */
  private @Nullable RunIndex runIndex;

  TreeText(String characters, Run[] runs) {
    this(new Rope(characters), createList(runs), new Lineage(characters.length()));
  }

  private TreeText(Rope characters, PersistentList<Run> runs, Lineage lineage) {
    this.characters = characters;
    this.runs = runs;
    this.lineage = lineage;
  }

  @Override
  public int length() {
    return runs.weight;
  }

  @Override
  public boolean isInitial() {
    return false;
  }

  @Override
  public char charAt(int index) {
    return characters.charAt(index);
  }

  @Override
  public String substring(int from, int to) {
    return characters.substring(from, to);
  }

  @Override
  public Run[] getRuns() {
    return getRuns(0, runs.size);
  }

  @Override
  public ListCursor<Run> openRunCursor() {
    return ListCursor.open(runs);
  }

  @Override
  public int[] getKey(int index) {
    Location<Run> location = runs.findByOffset(index);
    return location.element().getKey(index - location.offset());
  }

  @Override
  int countKeys(int[] bound, boolean isInclusive, SiteTable sites) {
    int limit = isInclusive ? 1 : 0;
    Location<Run> last = runs.findLast(run -> OrderKeys.compare(run.key(), bound, sites) < limit);
    return last == null ? 0 : last.offset() + last.element().countKeys(bound, isInclusive);
  }

  @Override
  public @Nullable Piece findPiece(int siteIndex, long start, long end, SiteTable sites) {
    Run run = start < end ? getRunIndex().findRun(siteIndex, start) : null;
    return run == null || run.getOffset() >= end
        ? null
        : run.findPiece(getRank(run.key(), sites), start, end);
  }

  @Override
  public boolean hasRecentId(IntPredicate siteFilter, int count, LongPredicate test) {
    return getRunIndex().hasRecentId(siteFilter, count, test);
  }

  @Override
  public Text slice(int from, int to) {
    if (to - from == length()) {
      return this;
    }
    if (from == to) {
      return new FlatText("", new Run[0]);
    }
    Location<Run> first = runs.findByOffset(from);
    Location<Run> last = runs.findByOffset(to - 1);
    int runCount = last.index() - first.index() + 1;
    if (runCount < 2 || (runCount <= FlatText.MAX_RUN_COUNT && to - from <= FlatText.MAX_LENGTH)) {
      Run[] parts =
          Runs.slice(
              getRuns(first.index(), last.index() + 1), from - first.offset(), to - first.offset());
      return to - from <= FlatText.MAX_LENGTH
          ? new FlatText(substring(from, to), parts)
          : new TreeText(characters.slice(from, to), createList(parts), lineage);
    }
    Run head = first.element().slice(from - first.offset(), first.element().length());
    Run tail = last.element().slice(0, to - last.offset());
    return new TreeText(
        characters.slice(from, to),
        runs.slice(first.index(), last.index() + 1)
            .replace(0, 1, createList(head))
            .replace(runCount - 1, runCount, createList(tail)),
        lineage);
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  public Text replace(int index, int count, @Nullable Run run, String replacement) {
    if (runs.size == 0) {
      return EMPTY.replace(index, count, run, replacement);
    }
    // The runs of the characters on both sides are rewritten too, as they may be joined.
    Location<Run> first = runs.findByOffset(Math.max(0, index - 1));
    int end = runs.findByOffset(Math.min(length() - 1, index + count)).index() + 1;
    Run[] removed = getRuns(first.index(), end);
    int from = index - first.offset();
    Run[] added = Runs.replace(removed, from, from + count, run);
    int start = 0;
    int keptTailCount = 0;
    int commonCount = Math.min(removed.length, added.length);
    while (start < commonCount && removed[start] == added[start]) {
      start++;
    }
    while (start + keptTailCount < commonCount
        && removed[removed.length - 1 - keptTailCount] == added[added.length - 1 - keptTailCount]) {
      keptTailCount++;
    }
    int addedEnd = added.length - keptTailCount;
    TreeText result =
        new TreeText(
            characters.replace(index, index + count, replacement),
            runs.replace(
                first.index() + start,
                end - keptTailCount,
                PersistentList.fromArray(added, start, addedEnd, Run::length)),
            lineage);
    RunIndex movedIndex = runIndex;
    if (movedIndex != null) {
      runIndex = null;
      result.runIndex = movedIndex;
      for (int at = start; at < removed.length - keptTailCount; at++) {
        movedIndex.removeRun(removed[at]);
      }
      for (int at = start; at < addedEnd; at++) {
        movedIndex.addRun(added[at]);
      }
    }
    return result;
  }

  @Override
  public Text toIndexed() {
    return this;
  }

  @Override
  public int hashCharacters() {
    return characters.hashCharacters();
  }

  @Override
  public long hashIdentities(SiteTable sites) {
    return runs.size == 0 ? 0 : runs.getSummary(new IdentityHasher(sites));
  }

  @Override
  public Lineage getLineage() {
    return lineage;
  }

  private Run[] getRuns(int from, int to) {
    return runs.copyTo(from, to, new Run[to - from], 0);
  }

  private RunIndex getRunIndex() {
    if (runIndex == null) {
      runIndex = new RunIndex();
      for (Run run : getRuns()) {
        runIndex.addRun(run);
      }
    }
    return runIndex;
  }

  private static PersistentList<Run> createList(Run... runs) {
    return PersistentList.fromArray(runs, 0, runs.length, Run::length);
  }
}
