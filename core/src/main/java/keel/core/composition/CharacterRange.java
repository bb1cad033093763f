package keel.core.composition;

import keel.core.Edit;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;
import keel.core.state.Run;
import keel.core.state.SiteTable;
import org.jspecify.annotations.Nullable;

/**
 * One copy of the characters that a site numbered consecutively from {@code offset}.
 *
 * @param key the key of the first character; empty if the range only names its characters
 * @param characters empty if the range only names its characters
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record CharacterRange(
    long copy, int siteIndex, int offset, int length, int[] key, String characters) {
  private static final int[] NO_KEY = {};

  /** Returns a range that names characters, as a removal does. */
  public static CharacterRange ofIds(int siteIndex, int offset, int length, long copy) {
    return new CharacterRange(copy, siteIndex, offset & -OrderKeys.OFFSET_STEP, length, NO_KEY, "");
  }

  /** Returns a range that carries characters, as an insertion does. */
  public static CharacterRange ofText(int[] key, String characters, long copy) {
    return new CharacterRange(
        copy,
        OrderKeys.getSiteIndex(key),
        OrderKeys.getOffset(key),
        characters.length(),
        key,
        characters);
  }

  /** Returns whether each character has an id of its own, and not that of its node or its copy. */
  public boolean isTyped() {
    return copy == Run.ORIGINAL && siteIndex != SiteTable.INITIAL_SITE;
  }

  /** Returns the site that inserted these characters into the text of {@code node}. */
  public int getAuthorIndex(long node) {
    return isTyped() ? siteIndex : PackedIds.getSiteIndex(getSharedId(node));
  }

  /**
   * Returns the characters whose ids have counters above {@code from} and at most {@code to}, or
   * null if there are none.
   */
  public @Nullable CharacterRange selectCounters(long node, int from, int to) {
    if (!isTyped()) {
      int counter = PackedIds.getCounter(getSharedId(node));
      return from < counter && counter <= to ? this : null;
    }
    long step = OrderKeys.OFFSET_STEP;
    // A run that was typed backwards has negated counters.
    long start = Math.max(offset, offset > 0 ? step * (from + 1) : -step * to);
    long end = Math.min(getEndOffset(), offset > 0 ? step * (to + 1) : -step * from);
    return start < end ? slice(start, end) : null;
  }

  long getEndOffset() {
    return offset + (long) OrderKeys.OFFSET_STEP * length;
  }

  /** Returns the characters with the offsets from {@code start} to before {@code end}. */
  CharacterRange slice(long start, long end) {
    if (start == offset && end == getEndOffset()) {
      return this;
    }
    int from = (int) ((start - offset) / OrderKeys.OFFSET_STEP);
    int to = (int) Math.min((end - offset) / OrderKeys.OFFSET_STEP, Edit.MAX_COUNTER);
    return key.length == 0
        ? ofIds(siteIndex, (int) start, to - from, copy)
        : ofText(
            OrderKeys.addOffset(key, (int) (start - offset)), characters.substring(from, to), copy);
  }

  private long getSharedId(long node) {
    return copy == Run.ORIGINAL ? node : copy;
  }
}
