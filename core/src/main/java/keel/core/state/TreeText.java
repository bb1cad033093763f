package keel.core.state;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** A long text as two balanced trees, of characters and of runs, that its versions share. */
final class TreeText extends Text {
  private record IdentityHasher(SiteTable sites)
      implements PersistentList.Summarizer<RunBlock, Long> {
    @Override
    public Long summarize(RunBlock block) {
      return block.hashIdentities(sites);
    }

    @Override
    public Long combine(Long left, Long right) {
      return left + right;
    }
  }

  /** The offsets of the {@code restored} runs do not tell how new their copies are. */
  private record Indexes(RunIndex all, RunIndex restored) {
    Indexes addRun(Run run) {
      return new Indexes(all.addRun(run), run.isRestored() ? restored.addRun(run) : restored);
    }

    Indexes removeRun(Run run) {
      return new Indexes(all.removeRun(run), run.isRestored() ? restored.removeRun(run) : restored);
    }
  }

  private final Rope characters;
  private final RunList runs;
  private final Lineage lineage;

  /** Built on demand; later versions then derive theirs from it. */
  private @Nullable Indexes indexes;

  TreeText(String characters, Run[] runs) {
    this(new Rope(characters), RunList.of(runs), new Lineage(characters.length()));
  }

  private TreeText(Rope characters, RunList runs, Lineage lineage) {
    this.characters = characters;
    this.runs = runs;
    this.lineage = lineage;
  }

  @Override
  public int length() {
    return runs.length();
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
    return runs.listRuns(0, length());
  }

  @Override
  public RunCursor openRunCursor() {
    return RunCursor.open(runs);
  }

  @Override
  public int[] getKey(int index) {
    Piece piece = runs.findRun(index);
    return piece.run().getKey(index - piece.index());
  }

  @Override
  int countKeys(int[] bound, boolean isInclusive, SiteTable sites) {
    int limit = isInclusive ? 1 : 0;
    Piece last = runs.findLast(run -> OrderKeys.compare(run.key(), bound, sites) < limit);
    return last == null ? 0 : last.index() + last.run().countKeys(bound, isInclusive);
  }

  @Override
  public @Nullable Piece findPiece(int siteIndex, long start, long end, SiteTable sites) {
    Run run = start < end ? getIndexes().all.findRun(siteIndex, start) : null;
    return run == null || run.getOffset() >= end
        ? null
        : run.findPiece(getRank(run.key(), sites), start, end);
  }

  @Override
  public boolean hasRecentId(IntPredicate siteFilter, int count, LongPredicate test) {
    LongList ids = new LongArrayList();
    getIndexes()
        .all
        .visitNewestRuns(
            () -> {
              int maxSize = ids.size() + count;
              return run ->
                  ids.size() < maxSize
                      && siteFilter.test(run.getSiteIndex())
                      && ids.add(run.getNewestId());
            });
    return ids.longStream().anyMatch(test);
  }

  @Override
  public List<Run> listRecentRuns(LongPredicate isOld) {
    RunList restored = getIndexes().restored.runs();
    List<Run> recent = new ArrayList<>(List.of(restored.listRuns(0, restored.length())));
    getIndexes()
        .all
        .visitNewestRuns(
            () -> run -> run.isRestored() || (recent.add(run) && !isOld.test(run.getNewestId())));
    return recent;
  }

  @Override
  public Text slice(int from, int to) {
    if (to - from == length()) {
      return this;
    }
    boolean isFlat =
        to - from <= FlatText.MAX_RUN_COUNT
            || (to - from <= FlatText.MAX_LENGTH
                && runs.estimateRunCount(from, to) <= FlatText.MAX_RUN_COUNT);
    return isFlat
        ? new FlatText(substring(from, to), runs.listRuns(from, to))
        : new TreeText(characters.slice(from, to), runs.slice(from, to), lineage);
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  public Text replace(int index, int count, @Nullable Run run, String replacement) {
    if (length() == 0) {
      return EMPTY.replace(index, count, run, replacement);
    }
    // The runs of the characters on both sides are rewritten too, as they may be joined.
    int start = runs.findRun(Math.max(0, index - 1)).index();
    Piece last = runs.findRun(Math.min(length() - 1, index + count));
    int end = last.index() + last.run().length();
    Run[] removed = runs.listRuns(start, end);
    Run[] added = Runs.replace(removed, index - start, index - start + count, run);
    TreeText result =
        new TreeText(
            characters.replace(index, index + count, replacement),
            runs.replace(start, end, added),
            lineage);
    Indexes updated = indexes;
    if (updated != null) {
      List<Run> unmatched = new ArrayList<>(List.of(added));
      for (Run old : removed) {
        updated = unmatched.removeIf(each -> each == old) ? updated : updated.removeRun(old);
      }
      for (Run each : unmatched) {
        updated = updated.addRun(each);
      }
      result.indexes = updated;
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
    return length() == 0 ? 0 : runs.blocks().getSummary(new IdentityHasher(sites));
  }

  @Override
  public Lineage getLineage() {
    return lineage;
  }

  private Indexes getIndexes() {
    if (indexes == null) {
      List<Run> all = List.of(getRuns());
      indexes =
          new Indexes(RunIndex.of(all.stream()), RunIndex.of(all.stream().filter(Run::isRestored)));
    }
    return indexes;
  }
}
