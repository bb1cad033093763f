package keel.core.codec;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import keel.core.state.HiddenSide;
import keel.core.state.PackedIds;
import keel.core.state.Run;
import org.jspecify.annotations.Nullable;

/**
 * The characters of one source of a {@link HiddenSide}, or those between two sources. Two pieces
 * are equal wherever they lie in their sides.
 *
 * @param text has the characters from {@code from} to before {@code to}
 * @param family none if {@code run} is null
 */
record SidePiece(String text, int from, int to, long family, @Nullable Run run) {
  /** Returns null if the sources are out of order, or one starts or ends in a surrogate pair. */
  static @Nullable List<SidePiece> divideSide(HiddenSide side) {
    String text = side.text();
    List<SidePiece> pieces = new ArrayList<>(side.sources().size() + 1);
    int end = 0;
    for (HiddenSide.Source source : side.sources()) {
      int start = source.offset();
      if (start < end || source.family() == PackedIds.NONE || isInPair(text, start)) {
        return null;
      } else if (start > end) {
        pieces.add(new SidePiece(text, end, start, PackedIds.NONE, null));
      }
      end = start + source.run().length();
      if (end > text.length() || isInPair(text, end)) {
        return null;
      }
      pieces.add(new SidePiece(text, start, end, source.family(), source.run()));
    }
    if (end < text.length()) {
      pieces.add(new SidePiece(text, end, text.length(), PackedIds.NONE, null));
    }
    return pieces;
  }

  static int countCharacters(List<SidePiece> pieces) {
    int count = 0;
    for (SidePiece piece : pieces) {
      count += piece.to - piece.from;
    }
    return count;
  }

  private static boolean isInPair(String text, int offset) {
    return offset < text.length() && Character.isLowSurrogate(text.charAt(offset));
  }

  @Override
  public boolean equals(@Nullable Object object) {
    return object instanceof SidePiece other
        && to - from == other.to - other.from
        && family == other.family
        && Arrays.equals(getKey(), other.getKey())
        && text.regionMatches(from, other.text, other.from, to - from);
  }

  @Override
  public int hashCode() {
    return run == null
        ? text.substring(from, to).hashCode()
        : 31 * (8191 * run.getSiteIndex() + run.getOffset()) + run.length();
  }

  private int @Nullable [] getKey() {
    return run == null ? null : run.key();
  }
}
