package keel.core.edit.context;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import keel.core.state.Entry.TextSides;

/** Assigns the {@link TextSides#generation generation} of the entries that one edit rewrites. */
final class SideGenerations {
  private final Long2IntMap nextGenerationsByAuthor = new Long2IntOpenHashMap(0);

  void recordRemoval(TextSides entry) {
    int next = Math.clamp(entry.generation() + 1L, 1, Integer.MAX_VALUE);
    entry.sides().forEach(side -> nextGenerationsByAuthor.mergeInt(side.author(), next, Math::max));
  }

  /** Requires that the entries which {@code entry} replaces are already removed. */
  TextSides assignGeneration(TextSides entry) {
    return entry.withGeneration(
        entry.sides().stream()
            .mapToInt(side -> nextGenerationsByAuthor.get(side.author()))
            .reduce(entry.generation(), Math::max));
  }
}
