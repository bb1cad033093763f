package keel.core.replace;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import keel.core.Mark;
import keel.core.replace.NumberTokens.Operand;
import org.jspecify.annotations.Nullable;

/** Divides a {@link RangeReplacement} so that the marks inside it keep their meaning. Used once. */
final class ReplacementDiff {
  /** Bounds the search for unchanged text between two differences. */
  private static final int MAX_SKIPPED_TOKEN_COUNT = 32;

  private static final int MAX_PART_COUNT = 100;

  /** Bounds the depth of the recursion, as an unchanged number adds no part. */
  private static final int MAX_ANCHOR_COUNT = 300;

  private static final Pattern MULTIPLICATION_SIGN = Pattern.compile("\\h*[xX×*·]\\h*");

  /** The old and the new tokens that correspond, as ranges of indexes. */
  private record Segment(int oldStart, int oldEnd, int newStart, int newEnd) {}

  private final RangeReplacement range;
  private final String text;

  /** The marks that start or end inside the range. */
  private final List<Mark> marks;

  private final List<Mark> exponents;
  private final NumberTokens tokens;

  /** The offset of each token and of their end, in {@code text} and in the inserted text. */
  private final int[] oldOffsets;

  private final int[] newOffsets;
  private final List<RangeReplacement> parts = new ArrayList<>();
  private int anchorCount;

  ReplacementDiff(RangeReplacement range, String text, List<Mark> marks) {
    this.range = range;
    this.text = text;
    this.marks = marks;
    exponents =
        marks.stream()
            .filter(mark -> mark.from() > range.from() && RangeReplacement.isExponent(mark, text))
            .toList();
    BitSet markEdges = new BitSet();
    for (Mark mark : marks) {
      markEdges.set(Math.max(0, mark.from() - range.from()));
      markEdges.set(Math.min(mark.to(), range.to()) - range.from());
    }
    tokens = new NumberTokens(text.substring(range.from(), range.to()), markEdges, range.insert());
    oldOffsets = computeOffsets(range.from(), tokens.oldTokens);
    newOffsets = computeOffsets(0, tokens.newTokens);
  }

  List<RangeReplacement> listParts() {
    addDifferences(new Segment(0, tokens.oldTokens.size(), 0, tokens.newTokens.size()));
    return parts;
  }

  /**
   * Keeps a marked number that passes a word, else one of a series, else the longest common run,
   * else any marked number, and compares what is on each side.
   */
  private void addDifferences(Segment segment) {
    Segment run = findCommonRun(segment);
    Segment number = pairReordered(segment);
    if (number == null) {
      number = pairInSeries(segment);
    }
    if (number == null && run != null) {
      number = findMovedNumber(segment, run);
    }
    if (number == null && (run == null || createPart(run).insert().isBlank())) {
      number = pairNumber(segment);
    }
    Segment anchor = number != null ? number : run;
    if (anchor != null && parts.size() < MAX_PART_COUNT && anchorCount++ < MAX_ANCHOR_COUNT) {
      addDifferences(
          new Segment(segment.oldStart, anchor.oldStart, segment.newStart, anchor.newStart));
      if (number != null && !isUnchanged(number)) {
        parts.add(createPart(number));
      }
      addDifferences(new Segment(anchor.oldEnd, segment.oldEnd, anchor.newEnd, segment.newEnd));
    } else if (segment.oldStart < segment.oldEnd || segment.newStart < segment.newEnd) {
      parts.addAll(createPart(segment).separateExponent(text, exponents));
    }
  }

  private RangeReplacement createPart(Segment segment) {
    return new RangeReplacement(
        oldOffsets[segment.oldStart],
        oldOffsets[segment.oldEnd],
        range.insert().substring(newOffsets[segment.newStart], newOffsets[segment.newEnd]));
  }

  /** Of equally long runs, it returns a common prefix, else a common suffix, else the first. */
  private @Nullable Segment findCommonRun(Segment segment) {
    Segment longest = null;
    int oldLimit = Math.min(segment.oldEnd, segment.oldStart + MAX_SKIPPED_TOKEN_COUNT);
    int newLimit = Math.min(segment.newEnd, segment.newStart + MAX_SKIPPED_TOKEN_COUNT);
    for (int oldIndex = segment.oldStart; oldIndex < oldLimit; oldIndex++) {
      for (int newIndex = segment.newStart; newIndex < newLimit; newIndex++) {
        int count = countCommonTokens(segment, oldIndex, newIndex);
        boolean isSuffix = oldIndex + count == segment.oldEnd && newIndex + count == segment.newEnd;
        boolean winsTie = longest != null && isSuffix && longest.oldStart > segment.oldStart;
        if (count + (winsTie ? 1 : 0) > (longest == null ? 0 : longest.oldEnd - longest.oldStart)) {
          longest = new Segment(oldIndex, oldIndex + count, newIndex, newIndex + count);
        }
      }
    }
    return longest;
  }

  private int countCommonTokens(Segment segment, int oldIndex, int newIndex) {
    int count = 0;
    while (oldIndex + count < segment.oldEnd
        && newIndex + count < segment.newEnd
        && tokens.oldTokens.get(oldIndex + count).equals(tokens.newTokens.get(newIndex + count))) {
      count++;
    }
    while (count > 0
        && !acceptsRun(oldOffsets[oldIndex], oldOffsets[oldIndex + count], newOffsets[newIndex])) {
      count--;
    }
    return count;
  }

  /**
   * Returns whether the old text from {@code start} to {@code end} can stay at {@code insertStart}.
   */
  private boolean acceptsRun(int start, int end, int insertStart) {
    return tokens.acceptsRun(start - range.from(), insertStart, end - start)
        && exponents.stream()
            .allMatch(
                mark ->
                    keepsBase(mark, start, end, insertStart)
                        && keepsExponent(mark, start, end, insertStart));
  }

  /** The digits of a numeric base match only together, and only at the start of a new number. */
  private boolean keepsBase(Mark exponent, int start, int end, int insertStart) {
    int baseStart = exponent.from();
    while (baseStart > range.from() && Character.isDigit(text.charAt(baseStart - 1))) {
      baseStart--;
    }
    if (Math.min(end, exponent.from()) <= Math.max(start, baseStart)) {
      return true;
    }
    int newBaseStart = insertStart + baseStart - start;
    return start <= baseStart
        && exponent.from() <= end
        && (newBaseStart == 0 || !Character.isDigit(range.insert().charAt(newBaseStart - 1)));
  }

  /** Without its base, an exponent matches only the whole exponent of a base of the same kind. */
  private boolean keepsExponent(Mark mark, int start, int end, int insertStart) {
    if (start < mark.from() || mark.to() <= start) {
      return true;
    }
    if (start > mark.from() || insertStart == 0) {
      return false;
    }
    String insert = range.insert();
    int base = insert.codePointBefore(insertStart);
    int insertEnd = insertStart + end - start;
    return Character.isLetterOrDigit(base)
        && Character.isDigit(base) == Character.isDigit(text.codePointBefore(start))
        && (end != mark.to()
            || insertEnd == insert.length()
            || !Character.isDigit(insert.codePointAt(insertEnd)));
  }

  /** Pairs the only marked number, if the words and the other numbers merely change their order. */
  private @Nullable Segment pairReordered(Segment segment) {
    List<String> oldWords =
        NumberTokens.listWords(tokens.oldTokens, segment.oldStart, segment.oldEnd);
    List<String> newWords =
        NumberTokens.listWords(tokens.newTokens, segment.newStart, segment.newEnd);
    if (!exponents.isEmpty()
        || oldWords.equals(newWords)
        || !oldWords.stream().sorted().toList().equals(newWords.stream().sorted().toList())) {
      return null;
    }
    int from = oldOffsets[segment.oldStart];
    int insertStart = newOffsets[segment.newStart];
    List<MatchResult> marked = new ArrayList<>();
    List<MatchResult> unpaired =
        new ArrayList<>(listValues(range.insert(), insertStart, newOffsets[segment.newEnd]));
    for (MatchResult number : listValues(text, from, oldOffsets[segment.oldEnd])) {
      if (hasOwnMark(from + number.start(), from + number.end())) {
        marked.add(number);
      } else {
        unpaired.stream()
            .filter(other -> other.group().equals(number.group()))
            .findFirst()
            .ifPresent(unpaired::remove);
      }
    }
    if (marked.size() != 1 || unpaired.size() != 1) {
      return null;
    }
    int start = from + marked.getFirst().start();
    int end = from + marked.getFirst().end();
    // The words are typed again, which would drop a mark of theirs.
    return marks.stream().allMatch(mark -> mark.from() <= start && end <= mark.to())
        ? findSegment(
            start,
            end,
            insertStart + unpaired.getFirst().start(),
            insertStart + unpaired.getFirst().end())
        : null;
  }

  /**
   * Pairs the first marked number of a series or range with the new one of the same index, so that
   * "20, 30" by "30, 40" leaves no mark on 30. Other words between the numbers may reorder them.
   */
  private @Nullable Segment pairInSeries(Segment segment) {
    List<Operand> oldOperands =
        NumberTokens.listOperands(tokens.oldTokens, segment.oldStart, segment.oldEnd);
    List<Operand> newOperands =
        NumberTokens.listOperands(tokens.newTokens, segment.newStart, segment.newEnd);
    if (oldOperands.size() < 2
        || oldOperands.size() != newOperands.size()
        || !IntStream.range(1, oldOperands.size())
            .allMatch(
                index -> oldOperands.get(index).hasSimilarSeparator(newOperands.get(index)))) {
      return null;
    }
    for (int index = 0; index < oldOperands.size(); index++) {
      Operand before = oldOperands.get(index);
      Operand after = newOperands.get(index);
      if (hasOwnMark(oldOffsets[before.start()], oldOffsets[before.end()])) {
        return new Segment(before.start(), before.end(), after.start(), after.end());
      }
    }
    return null;
  }

  /** Returns a marked number whose side of {@code run} has no new number, if the other has it. */
  private @Nullable Segment findMovedNumber(Segment segment, Segment run) {
    List<Operand> newOperands =
        NumberTokens.listOperands(tokens.newTokens, segment.newStart, segment.newEnd);
    for (Operand before :
        NumberTokens.listOperands(tokens.oldTokens, segment.oldStart, segment.oldEnd)) {
      boolean precedesRun = before.end() <= run.oldStart;
      if ((!precedesRun && before.start() < run.oldEnd)
          || !exponents.isEmpty()
          || newOperands.stream()
              .anyMatch(
                  after -> precedesRun ? after.end() <= run.newStart : run.newEnd <= after.start())
          || !hasOwnMark(oldOffsets[before.start()], oldOffsets[before.end()])) {
        continue;
      }
      for (Operand after : newOperands) {
        Segment number = new Segment(before.start(), before.end(), after.start(), after.end());
        if ((after.end() <= run.newStart || run.newEnd <= after.start()) && isUnchanged(number)) {
          return number;
        }
      }
    }
    return null;
  }

  private boolean isUnchanged(Segment segment) {
    RangeReplacement part = createPart(segment);
    return part.insert().equals(text.substring(part.from(), part.to()));
  }

  private boolean hasOwnMark(int start, int end) {
    List<Mark> overlapping =
        marks.stream().filter(mark -> mark.from() < end && start < mark.to()).toList();
    return overlapping.stream().anyMatch(mark -> mark.from() == start && mark.to() == end)
        && overlapping.stream().allMatch(mark -> mark.from() <= start && end <= mark.to());
  }

  /**
   * Pairs the first number that has its own mark with the new number of the same index, if both
   * sides have equally many. A single old number pairs with all new ones, as in "60 to 70", and a
   * single new one gets the marks that all old ones have, or those of the product that it replaces.
   */
  private @Nullable Segment pairNumber(Segment segment) {
    RangeReplacement part = createPart(segment);
    int insertStart = newOffsets[segment.newStart];
    List<MatchResult> oldNumbers = listValues(text, part.from(), part.to());
    List<MatchResult> newNumbers =
        listValues(range.insert(), insertStart, newOffsets[segment.newEnd]);
    MatchResult factor = findMarkedFactor(oldNumbers, part.from());
    if (factor != null
        && newNumbers.size() == 1
        && newNumbers.getFirst().group().equals(part.insert())) {
      return findSegment(
          part.from() + factor.start(),
          part.from() + factor.end(),
          insertStart,
          newOffsets[segment.newEnd]);
    }
    boolean isSingle =
        (oldNumbers.size() == 1 && !newNumbers.isEmpty())
            || (newNumbers.size() == 1 && haveEqualMarks(oldNumbers, part.from()));
    if (!isSingle && oldNumbers.size() != newNumbers.size()) {
      return null;
    }
    for (int index = 0; index < oldNumbers.size(); index++) {
      int start = part.from() + oldNumbers.get(index).start();
      int end = part.from() + oldNumbers.get(index).end();
      if (hasOwnMark(start, end)) {
        MatchResult last = isSingle ? newNumbers.getLast() : newNumbers.get(index);
        return findSegment(
            start, end, insertStart + newNumbers.get(index).start(), insertStart + last.end());
      }
    }
    return null;
  }

  /**
   * Returns the quantity if {@code numbers}, whose offsets are relative to {@code from}, are the
   * product of an unmarked count and a marked quantity, as in "2 x 50".
   */
  private @Nullable MatchResult findMarkedFactor(List<MatchResult> numbers, int from) {
    if (numbers.size() != 2
        || !MULTIPLICATION_SIGN
            .matcher(text)
            .region(from + numbers.getFirst().end(), from + numbers.getLast().start())
            .matches()) {
      return null;
    }
    List<MatchResult> marked =
        numbers.stream()
            .filter(number -> hasOwnMark(from + number.start(), from + number.end()))
            .toList();
    return marked.size() == 1 ? marked.getFirst() : null;
  }

  /**
   * Returns whether all {@code numbers}, whose offsets are relative to {@code from}, have equal
   * marks.
   */
  private boolean haveEqualMarks(List<MatchResult> numbers, int from) {
    return numbers.stream()
                .map(
                    number ->
                        marks.stream()
                            .filter(
                                mark ->
                                    mark.from() < from + number.end()
                                        && from + number.start() < mark.to())
                            .map(mark -> Map.entry(mark.type(), mark.attributes()))
                            .toList())
                .distinct()
                .count()
            == 1
        && hasOwnMark(from + numbers.getFirst().start(), from + numbers.getFirst().end());
  }

  private Segment findSegment(int start, int end, int insertStart, int insertEnd) {
    return new Segment(
        findTokenIndex(oldOffsets, start),
        findTokenIndex(oldOffsets, end),
        findTokenIndex(newOffsets, insertStart),
        findTokenIndex(newOffsets, insertEnd));
  }

  /**
   * Returns the numbers that continue no word or number, with offsets relative to {@code start}.
   */
  private static List<MatchResult> listValues(String source, int start, int end) {
    return NumberTokens.listNumbers(source.substring(start, end)).stream()
        .filter(
            number ->
                start + number.start() == 0
                    || !Character.isLetterOrDigit(source.codePointBefore(start + number.start())))
        .toList();
  }

  /** Returns the index of the first token that starts at or after {@code offset}. */
  private static int findTokenIndex(int[] offsets, int offset) {
    int index = Arrays.binarySearch(offsets, offset);
    return index < 0 ? -index - 1 : index;
  }

  private static int[] computeOffsets(int start, List<String> tokens) {
    int[] offsets = new int[tokens.size() + 1];
    offsets[0] = start;
    for (int index = 0; index < tokens.size(); index++) {
      offsets[index + 1] = offsets[index] + tokens.get(index).length();
    }
    return offsets;
  }
}
