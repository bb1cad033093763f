package keel.core.text;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import keel.core.state.HiddenSide;
import keel.core.state.Run;

/** Finds the heads that have had given characters of a hunk, in logarithmic time. */
public final class CharacterIndex {
  private record Origin(long family, int siteIndex) {}

  private record IndexedRun(long endOffset, BitSet heads) {}

  private final Map<Origin, TreeMap<Long, IndexedRun>> runsByOrigin = new HashMap<>();

  public CharacterIndex(List<Cell> cells, int headCount) {
    for (Cell cell : cells) {
      BitSet heads = cell.findPastHolders(headCount);
      for (Run run : cell.text.getRuns()) {
        runsByOrigin
            .computeIfAbsent(
                new Origin(cell.range.family().id, run.getSiteIndex()), _ -> new TreeMap<>())
            .put((long) run.getOffset(), new IndexedRun(run.getEndOffset(), heads));
      }
    }
  }

  /**
   * Clears each of {@code heads} that lacks a character of {@code source} which no author erased.
   */
  public void retainPastHolders(HiddenSide.Source source, BitSet heads) {
    Run run = source.run();
    TreeMap<Long, IndexedRun> runs =
        runsByOrigin.get(new Origin(source.family(), run.getSiteIndex()));
    for (long offset = run.getOffset(); offset < run.getEndOffset() && !heads.isEmpty(); ) {
      Map.Entry<Long, IndexedRun> found = runs == null ? null : runs.floorEntry(offset);
      if (found == null || found.getValue().endOffset <= offset) {
        heads.clear();
      } else {
        heads.and(found.getValue().heads);
        offset = found.getValue().endOffset;
      }
    }
  }
}
