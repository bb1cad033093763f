package keel.core.history;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import keel.core.history.TokenList.Token;
import org.jspecify.annotations.Nullable;

/**
 * Finds the ranges in which the sides of a text conflict differ, so that a reviewer can choose a
 * side for each. No merge depends on it.
 */
public final class SideComparison {
  /**
   * One range of whole words.
   *
   * @param versions the text of each side
   * @param changedSide the side with the only change of the range; null if that is not known
   */
  public record DifferingRange(List<MarkedText> versions, @Nullable Integer changedSide) {}

  /** For each side and the base, a range of token indexes. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Range(int[] starts, int[] ends) {}

  private final List<TokenList> sides;
  private final List<Range> ranges = new ArrayList<>();
  private final List<@Nullable Integer> changedSides = new ArrayList<>();

  /** {@code base} is the text that all sides started from, or null if that is unknown. */
  SideComparison(List<MarkedText> versions, @Nullable MarkedText base) {
    sides = versions.stream().map(TokenList::new).toList();
    List<TokenList> texts = new ArrayList<>(sides);
    texts.add(base == null ? sides.getFirst() : new TokenList(base));
    for (Range range : findSmallestRanges(texts)) {
      List<List<Token>> parts =
          IntStream.range(0, texts.size())
              .mapToObj(
                  index -> texts.get(index).tokens.subList(range.starts[index], range.ends[index]))
              .toList();
      Set<List<Token>> distinctParts = new HashSet<>(parts.subList(0, sides.size()));
      if (distinctParts.size() == 1) {
        continue;
      }
      if (base != null && !ranges.isEmpty() && canOverlap(texts, ranges.getLast(), range)) {
        changedSides.removeLast();
        addRange(new Range(ranges.removeLast().starts, range.ends), null);
      } else {
        distinctParts.remove(parts.getLast());
        addRange(
            range,
            base != null && distinctParts.size() == 1
                ? parts.indexOf(distinctParts.iterator().next())
                : null);
      }
    }
  }

  /**
   * Whether repeated tokens let an insertion or deletion in one range also align inside the other.
   * "2 washers and 2 nuts" becomes "2 nuts" by the deletion of either 2.
   */
  private static boolean canOverlap(List<TokenList> texts, Range first, Range second) {
    int baseIndex = texts.size() - 1;
    List<Token> base = texts.getLast().tokens;
    int shift = second.starts[baseIndex] - first.ends[baseIndex] + 1;
    for (int side = 0; side < baseIndex; side++) {
      List<Token> tokens = texts.get(side).tokens;
      if ((changesLength(first, side)
              && hasEqualTokens(tokens, first.starts[side], base, first.starts[baseIndex], shift))
          || (changesLength(second, side)
              && hasEqualTokens(
                  tokens,
                  second.ends[side] - shift,
                  base,
                  second.ends[baseIndex] - shift,
                  shift))) {
        return true;
      }
    }
    return false;
  }

  private static boolean changesLength(Range range, int side) {
    int baseIndex = range.starts.length - 1;
    return range.ends[side] - range.starts[side] != range.ends[baseIndex] - range.starts[baseIndex];
  }

  private static boolean hasEqualTokens(
      List<Token> first, int firstStart, List<Token> second, int secondStart, int count) {
    return Math.min(firstStart, secondStart) >= 0
        && firstStart + count <= first.size()
        && secondStart + count <= second.size()
        && first
            .subList(firstStart, firstStart + count)
            .equals(second.subList(secondStart, secondStart + count));
  }

  /** Consecutive words with one {@code changedSide} are one range. */
  private void addRange(Range range, @Nullable Integer changedSide) {
    if (!ranges.isEmpty()
        && sides.getFirst().sliceText(ranges.getLast().ends[0], range.starts[0]).text().isBlank()
        && Objects.equals(changedSide, changedSides.getLast())) {
      ranges.add(new Range(ranges.removeLast().starts, range.ends));
    } else {
      ranges.add(range);
      changedSides.add(changedSide);
    }
  }

  public List<DifferingRange> listRanges() {
    return IntStream.range(0, ranges.size())
        .mapToObj(
            index ->
                new DifferingRange(
                    IntStream.range(0, sides.size())
                        .mapToObj(side -> sliceSide(side, ranges.get(index)))
                        .toList(),
                    changedSides.get(index)))
        .toList();
  }

  /**
   * Returns the text that has, in each range, the side with that element of {@code sideIndexes}.
   */
  public MarkedText combineSides(List<Integer> sideIndexes) {
    TokenList first = sides.getFirst();
    MarkedText result = MarkedText.EMPTY;
    int start = 0;
    for (int index = 0; index < ranges.size(); index++) {
      Range range = ranges.get(index);
      result =
          result
              .concat(first.sliceText(start, range.starts[0]))
              .concat(sliceSide(sideIndexes.get(index), range));
      start = range.ends[0];
    }
    return result.concat(first.sliceText(start, first.tokens.size()));
  }

  private MarkedText sliceSide(int side, Range range) {
    return sides.get(side).sliceText(range.starts[side], range.ends[side]);
  }

  /** Returns the ranges between the tokens that all share with the last of {@code texts}. */
  private static List<Range> findSmallestRanges(List<TokenList> texts) {
    List<int[]> matches = texts.stream().map(texts.getLast()::matchTokens).toList();
    int tokenCount = texts.getLast().tokens.size();
    List<Range> result = new ArrayList<>();
    int[] starts = new int[texts.size()];
    for (int index = 0; index <= tokenCount; index++) {
      int[] ends = new int[texts.size()];
      for (int side = 0; side < ends.length; side++) {
        ends[side] = index < tokenCount ? matches.get(side)[index] : texts.get(side).tokens.size();
      }
      if (Arrays.stream(ends).allMatch(end -> end >= 0)) {
        if (!Arrays.equals(starts, ends)) {
          result.add(new Range(starts, ends));
        }
        starts = Arrays.stream(ends).map(end -> end + 1).toArray();
      }
    }
    return result;
  }
}
