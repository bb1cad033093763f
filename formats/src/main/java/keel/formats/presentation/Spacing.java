package keel.formats.presentation;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import keel.core.Mark;
import keel.formats.xml.Vocabulary;
import keel.formats.xml.Whitespace;

/**
 * Puts the generated words of one text in reading order, and decides where a space is needed. The
 * words at one offset are gathered on the outermost span that ends there and the outermost that
 * starts there. Used once.
 */
final class Spacing {
  private static final String OPENING_PUNCTUATION = "([{“‘\"";
  private static final String CLOSING_PUNCTUATION = ")]}”’\".,;:!?";

  /** Scripts from here on, such as Japanese, are written without spaces. */
  private static final char FIRST_UNSPACED_CHARACTER = '\u2E80';

  /** These may cover part of a word or number, so they never imply a space. */
  private static final Set<String> FORMAT_STYLES =
      Set.of("bold", "italic", "code", "subscript", "superscript", "underline");

  /** The formats that change no space around them. */
  private static final Set<String> EMPHASIS_STYLES = Set.of("bold", "italic", "underline");

  private enum Gap {
    NONE,
    /** A space, if letters or digits would otherwise touch. */
    BETWEEN_WORDS,
    ALWAYS
  }

  private final PresentedText text;
  private final List<Mark> marks;
  private final Vocabulary vocabulary;
  private final boolean predatesFormatFive;
  private final StringBuilder[] befores;
  private final StringBuilder[] afters;

  /** Where generated words and spaces go now. */
  private StringBuilder output = new StringBuilder();

  private char lastCharacter = ' ';
  private Gap gap = Gap.NONE;

  /** Whether a script or code has started or ended since the last element ended. */
  private boolean isAttached;

  Spacing(PresentedText text, List<Mark> marks, Vocabulary vocabulary, boolean predatesFormatFive) {
    this.predatesFormatFive = predatesFormatFive;
    this.text = text;
    this.marks = marks;
    this.vocabulary = vocabulary;
    befores = new StringBuilder[marks.size()];
    afters = new StringBuilder[marks.size()];
    Arrays.setAll(befores, _ -> new StringBuilder());
    Arrays.setAll(afters, _ -> new StringBuilder());
  }

  /** {@code root} is the element whose content the text is. */
  PresentedText arrangeWords(Markup root) {
    Deque<Integer> openIndexes = new ArrayDeque<>();
    // The last element that ended, while only white space has followed it.
    int previousIndex = -1;
    PresentedText.Boundary last = new PresentedText.Boundary(0, -1, false);
    for (PresentedText.Boundary boundary : text.listBoundaries()) {
      int index = boundary.index();
      PresentedText.Span span = text.spans().get(index);
      boolean isAdjacent = boundary.offset() == last.offset();
      if (!isAdjacent && !(last.isStart() && text.spans().get(last.index()).content() != null)) {
        String source = text.source().substring(last.offset(), boundary.offset());
        passText(source);
        previousIndex = source.isBlank() ? previousIndex : -1;
      }
      if (!boundary.isStart()) {
        if (isAdjacent && !last.isStart()) {
          afters[index].append(output);
          output.setLength(0);
        }
        output = afters[index];
        addWords(span.generated().after());
        separateWords(index);
        openIndexes.remove(index);
        if (span.isPrinted() && !isFormat(index)) {
          previousIndex = index;
          isAttached = false;
        }
      } else {
        output = isAdjacent && last.isStart() ? output : befores[index];
        if (span.isPrinted()) {
          Mark parent =
              openIndexes.isEmpty()
                  ? new Mark(0, 0, root.type(), root.attributes())
                  : marks.get(openIndexes.getFirst());
          startElement(index, previousIndex, parent);
          previousIndex = isFormat(index) ? previousIndex : -1;
        }
        if (!isFormat(index)) {
          openIndexes.push(index);
        }
      }
      isAttached |= isFormat(index) && !EMPHASIS_STYLES.contains(span.style());
      last = boundary;
    }
    passText(text.source().substring(last.offset()));
    return new PresentedText(
        text.source(),
        IntStream.range(0, marks.size()).mapToObj(this::createSpan).toList(),
        predatesFormatFive);
  }

  private void startElement(int index, int previousIndex, Mark parent) {
    PresentedText.Span span = text.spans().get(index);
    if (previousIndex >= 0) {
      String separator =
          Wording.findSeparator(
              parent.type(), parent.attributes(), marks.get(previousIndex).type());
      String previousStyle = text.spans().get(previousIndex).style();
      boolean hasFormat =
          FORMAT_STYLES.contains(previousStyle) || FORMAT_STYLES.contains(span.style());
      if (!hasFormat && separator != null) {
        addWords(separator);
      } else if (!hasFormat
          && !isAttached
          && (isField(previousIndex) || isField(index))
          && !isDecimalSign(marks.get(previousIndex))) {
        gap = Gap.ALWAYS;
      }
    }
    separateWords(index);
    addWords(span.generated().before());
    if (span.content() != null) {
      passText(span.content().formatPrinted());
    }
  }

  /**
   * Returns whether the span at {@code index} only formats source text. It can start and end
   * anywhere, so it is neither the parent nor the neighbour of an element.
   */
  private boolean isFormat(int index) {
    PresentedText.Span span = text.spans().get(index);
    return !predatesFormatFive && FORMAT_STYLES.contains(span.style()) && span.content() == null;
  }

  /** Equation editors write 1,5 as two numbers and an operator. */
  private boolean isDecimalSign(Mark mark) {
    return mark.type().matches("(.*:)?mo")
        && mark.from() > 0
        && text.source().substring(mark.from() - 1, mark.to()).matches("\\d[.,]");
  }

  /** Returns whether the element is a value of its own, not a style of part of a sentence. */
  private boolean isField(int index) {
    String style = text.spans().get(index).style();
    return style.isEmpty() || style.equals("line") || style.equals("term");
  }

  /** Keeps an unknown or struck-out element apart from the words that it touches. */
  private void separateWords(int index) {
    String type = marks.get(index).type();
    boolean isUnknown =
        isField(index)
            && (vocabulary.blocks.contains(type)
                || vocabulary == Vocabulary.S1000D
                || !Wording.isKnown(vocabulary, type));
    if (gap == Gap.NONE && (isUnknown || text.spans().get(index).style().equals("deleted"))) {
      gap = Gap.BETWEEN_WORDS;
    }
  }

  private void addWords(String words) {
    String trimmed = Whitespace.normalizeText(words);
    gap = words.startsWith(" ") ? Gap.ALWAYS : gap;
    passText(trimmed);
    output.append(trimmed);
    gap = words.endsWith(" ") ? Gap.ALWAYS : gap;
  }

  /** Adds the pending space if {@code next} needs it, and moves past {@code next}. */
  private void passText(String next) {
    if (next.isEmpty()) {
      return;
    }
    char first = next.charAt(0);
    boolean isClosing =
        CLOSING_PUNCTUATION.indexOf(first) >= 0
            && !(next.length() > 1 && Character.isDigit(next.charAt(1)));
    boolean needsSpace =
        switch (gap) {
          case NONE -> false;
          case BETWEEN_WORDS -> isWordCharacter(lastCharacter) && isWordCharacter(first);
          case ALWAYS ->
              !Character.isWhitespace(lastCharacter)
                  && !Character.isWhitespace(first)
                  && OPENING_PUNCTUATION.indexOf(lastCharacter) < 0
                  && !isClosing;
        };
    output.append(needsSpace ? " " : "");
    lastCharacter = next.charAt(next.length() - 1);
    gap = Gap.NONE;
  }

  private static boolean isWordCharacter(char unit) {
    return unit < FIRST_UNSPACED_CHARACTER && Character.isLetterOrDigit(unit);
  }

  private PresentedText.Span createSpan(int index) {
    PresentedText.Span span = text.spans().get(index);
    return new PresentedText.Span(
        span.from(),
        span.to(),
        span.style(),
        span.generated().replaceWords(befores[index].toString(), afters[index].toString()),
        span.content(),
        span.note());
  }
}
