package keel.formats.replacement;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import keel.core.Mark;
import keel.core.replace.RangeReplacement;
import keel.formats.presentation.PresentedText;
import keel.formats.xml.InlineContent;
import org.jspecify.annotations.Nullable;

/** A stored text without the objects that add no word to it, such as index terms and footnotes. */
final class RunningText {
  /** One occurrence in the stored text. Its {@code parts} ascend, and include no omitted object. */
  record Match(int from, int to, List<RangeReplacement> parts) {}

  private static final Pattern LAST_TOKEN =
      Pattern.compile(
          "(?s)(?:(?<![\\p{L}\\p{N}])([-+−]?\\p{N}++(?:[.,]\\p{N}++)?)\\P{N}*+|"
              + "(?<![\\p{L}\\p{N}])[-+−]?[\\p{L}\\p{N}]++(?:[.,]\\p{N}++)?|.)\\z");

  final String text;
  private final List<Mark> marks;

  /** The stored offset of each character of {@link #text}. */
  private final int[] storedOffsets;

  RunningText(InlineContent content, List<PresentedText.Span> spans) {
    BitSet omitted = new BitSet();
    spans.stream().filter(RunningText::isOmitted).forEach(span -> omitted.set(span.from()));
    storedOffsets =
        IntStream.range(0, content.text().length())
            .filter(offset -> !omitted.get(offset))
            .toArray();
    StringBuilder kept = new StringBuilder();
    Arrays.stream(storedOffsets).forEach(offset -> kept.append(content.text().charAt(offset)));
    text = kept.toString();
    marks =
        content.marks().stream()
            .filter(mark -> mapOffset(mark.from()) < mapOffset(mark.to()))
            .map(
                mark ->
                    new Mark(
                        mapOffset(mark.from()),
                        mapOffset(mark.to()),
                        mark.type(),
                        mark.attributes()))
            .toList();
  }

  /** Returns the offset in {@link #text}. */
  int mapOffset(int storedOffset) {
    int index = Arrays.binarySearch(storedOffsets, storedOffset);
    return index < 0 ? -index - 1 : index;
  }

  /** Maps the non-empty {@code range} of {@link #text} to the stored text. */
  Match createMatch(RangeReplacement range) {
    List<RangeReplacement> parts = new ArrayList<>();
    for (RangeReplacement part : range.listParts(text, listAlignedMarks(range)).reversed()) {
      if (part.from() < part.to()) {
        addStoredParts(part, parts);
      } else {
        int offset =
            part.from() == range.from() ? storedOffsets[part.from()] : getStoredEnd(part.to());
        parts.add(new RangeReplacement(offset, offset, part.insert()));
      }
    }
    return new Match(storedOffsets[range.from()], getStoredEnd(range.to()), parts.reversed());
  }

  /**
   * As {@link #createMatch}, but the new text has only the marks of the space before {@code range}.
   * Returns null without such a space, or if a mark other than a script would be lost.
   */
  @Nullable Match createBaselineMatch(RangeReplacement range, BitSet scriptEdges) {
    int start = range.from() - 1;
    if (start < 0
        || !Character.isSpaceChar(text.charAt(start))
        || !marks.stream()
            .filter(mark -> mark.from() < range.to() && start < mark.to())
            .allMatch(
                mark ->
                    mark.from() <= start
                        ? range.to() <= mark.to()
                        : mark.to() <= range.to()
                            && scriptEdges.nextSetBit(mark.from() + 1) == mark.to()
                            && scriptEdges.get(mark.from()))) {
      return null;
    }
    List<RangeReplacement> parts = new ArrayList<>();
    addStoredParts(
        new RangeReplacement(start, range.to(), text.charAt(start) + range.insert()), parts);
    return new Match(storedOffsets[start], getStoredEnd(range.to()), parts.reversed());
  }

  /**
   * Adds a mark on the last number, or else token, before each object in {@code range}, which then
   * stays after it.
   */
  private List<Mark> listAlignedMarks(RangeReplacement range) {
    List<Mark> aligned = new ArrayList<>(marks);
    Matcher token = LAST_TOKEN.matcher(text);
    int start = range.from();
    for (int end = start + 1; end < range.to(); end++) {
      if (getStoredEnd(end) < storedOffsets[end] && token.region(start, end).find()) {
        aligned.add(
            new Mark(
                token.start(), token.group(1) != null ? token.end(1) : end, "token", Map.of()));
        start = end;
      }
    }
    return aligned;
  }

  /** Adds them in descending order. The text after an object stays if it ends the new text. */
  private void addStoredParts(RangeReplacement part, List<RangeReplacement> parts) {
    String insert = part.insert();
    int end = part.to();
    for (int start = end - 1; start > part.from(); start--) {
      if (getStoredEnd(start) < storedOffsets[start]) {
        if (insert.endsWith(text.substring(start, end))) {
          insert = insert.substring(0, insert.length() - (end - start));
        } else {
          parts.add(new RangeReplacement(storedOffsets[start], getStoredEnd(end), ""));
        }
        end = start;
      }
    }
    parts.add(new RangeReplacement(storedOffsets[part.from()], getStoredEnd(end), insert));
  }

  private int getStoredEnd(int end) {
    return storedOffsets[end - 1] + 1;
  }

  private static boolean isOmitted(PresentedText.Span span) {
    PresentedText content = span.content();
    return content != null
        && (!span.isPrinted()
            || span.note() != null
            || (content.isEmpty()
                && span.style().isEmpty()
                && span.generated().before().isEmpty()
                && span.generated().after().isEmpty()));
  }
}
