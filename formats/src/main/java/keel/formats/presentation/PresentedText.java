package keel.formats.presentation;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import keel.core.Mark;
import org.jspecify.annotations.Nullable;

/**
 * A stored text with what its marks add to it. Offsets are those of {@code source}, so an editor
 * can show the additions without changing any position.
 *
 * @param spans one for each mark, in the order of the marks
 * @param predatesFormatFive whether its plain text separates only an exponent between two digits
 */
public record PresentedText(String source, List<Span> spans, boolean predatesFormatFive) {
  /** The style of a span that is not printed. */
  public static final String UNPRINTED_STYLE = "unprinted";

  static final PresentedText EMPTY = fromString("");

  private static final Pattern EXPONENT_START = Pattern.compile("\\d[-+−–]?[.,]?\\d");

  /**
   * How one mark reads.
   *
   * @param content what replaces the character of an object; null for any other mark
   * @param note a footnote's text, or the content of an object that is not printed
   */
  public record Span(
      int from,
      int to,
      String style,
      Presentation.Generated generated,
      @Nullable PresentedText content,
      @Nullable PresentedText note) {
    public boolean isPrinted() {
      return !style.equals(UNPRINTED_STYLE);
    }
  }

  /** Receives a text in reading order. Spans may cross. */
  public interface Visitor {
    void addText(String text, boolean isGenerated);

    default void startSpan(Span span) {}

    default void endSpan(Span span) {}

    /**
     * Precedes the exponent of a number, which would extend the number in a text without styles.
     */
    default void startExponent() {
      addText("^", true);
    }

    /** Encloses struck-out text, which would read as valid in a text without styles. */
    default void delimitDeletion(boolean isStart) {
      addText(isStart ? "[deleted: " : "]", true);
    }
  }

  /** Generated {@code text} that stands before the index {@code offset} of a label. */
  public record Insertion(int offset, String text) {}

  /** The start or end of the span at {@code index}. */
  record Boundary(int offset, int index, boolean isStart) {}

  static PresentedText fromString(String text) {
    return new PresentedText(text, List.of(), false);
  }

  public boolean isEmpty() {
    return source.isEmpty();
  }

  /** Returns the text as it is printed, without its footnotes. */
  public String formatPrinted() {
    if (spans.isEmpty()) {
      return source;
    }
    StringBuilder printed = new StringBuilder();
    visitPlainText((text, _) -> printed.append(text), false);
    return printed.toString();
  }

  /** Returns the text with its unprinted ranges, and then its notes. */
  public String formatAll() {
    StringBuilder all = new StringBuilder();
    visitPlainText((text, _) -> all.append(text), true);
    for (Span span : spans) {
      if (span.note != null) {
        all.append(' ').append(span.note.formatAll());
      }
    }
    return all.toString();
  }

  /** Returns the footnotes in reading order, with those of reused text. */
  public List<Span> listFootnotes() {
    List<Span> footnotes = new ArrayList<>();
    for (Span span :
        spans.isEmpty()
            ? spans
            : spans.stream().sorted(Comparator.comparingInt(Span::from)).toList()) {
      if (span.content != null && span.isPrinted()) {
        footnotes.addAll(span.note != null ? List.of(span) : span.content.listFootnotes());
      }
    }
    return footnotes;
  }

  public void visitPrinted(Visitor visitor) {
    visitText(visitor, false, false);
  }

  /** Returns what turns {@code label}, the plain text of this title, into the printed title. */
  public List<Insertion> listInsertions(String label) {
    Map<Integer, String> insertions = new TreeMap<>();
    visitPlainText(
        new Visitor() {
          private int offset;

          @Override
          public void addText(String text, boolean isGenerated) {
            for (int index = 0; index < text.length(); index++) {
              char unit = text.charAt(index);
              if (!isGenerated && offset < label.length() && label.charAt(offset) == unit) {
                offset++;
              } else if (isGenerated || unit == ' ') {
                insertions.merge(offset, String.valueOf(unit), String::concat);
              }
            }
          }
        },
        false);
    return insertions.entrySet().stream()
        .map(entry -> new Insertion(entry.getKey(), entry.getValue()))
        .toList();
  }

  /** Returns this text, whose notes also separate scripts as format 4 did. */
  public PresentedText useFormatFourScripts() {
    return new PresentedText(
        source,
        spans.stream()
            .map(
                span ->
                    new Span(
                        span.from,
                        span.to,
                        span.style,
                        span.generated,
                        span.content == null ? null : span.content.useFormatFourScripts(),
                        span.note == null ? null : span.note.useFormatFourScripts()))
            .toList(),
        true);
  }

  /** Returns this text after the generated {@code prefix}. */
  PresentedText prependGenerated(String prefix) {
    return fromString("").appendGenerated(prefix).appendGenerated(this);
  }

  /** Returns this text followed by the generated {@code suffix}. */
  PresentedText appendGenerated(String suffix) {
    return appendGenerated(fromString(suffix));
  }

  /** Returns this text followed by the generated {@code suffix}, which keeps its spans. */
  PresentedText appendGenerated(PresentedText suffix) {
    List<Span> all = new ArrayList<>(spans);
    all.add(
        new Span(
            source.length(), source.length() + 1, "", Presentation.Generated.NONE, suffix, null));
    return suffix.isEmpty()
        ? this
        : new PresentedText(
            source + Mark.OBJECT_CHARACTER, all, predatesFormatFive || suffix.predatesFormatFive);
  }

  /**
   * Returns the boundaries in reading order: at one offset, inner ends first and outer starts
   * first.
   */
  List<Boundary> listBoundaries() {
    List<Integer> outerFirst =
        IntStream.range(0, spans.size())
            .boxed()
            .sorted(
                Comparator.<Integer>comparingInt(index -> spans.get(index).from)
                    .thenComparingInt(index -> -spans.get(index).to)
                    .thenComparing(index -> spans.get(index).content != null))
            .toList();
    List<Boundary> boundaries = new ArrayList<>();
    outerFirst
        .reversed()
        .forEach(index -> boundaries.add(new Boundary(spans.get(index).to, index, false)));
    outerFirst.forEach(index -> boundaries.add(new Boundary(spans.get(index).from, index, true)));
    boundaries.sort(Comparator.comparingInt(Boundary::offset));
    return boundaries;
  }

  private boolean isExponent(Span span) {
    return span.style.equals("superscript")
        && span.from > 0
        && EXPONENT_START.matcher(source).region(span.from - 1, span.to).lookingAt();
  }

  private void visitPlainText(Visitor visitor, boolean includesUnprinted) {
    visitText(
        predatesFormatFive ? visitor : new ScriptSeparator(visitor), includesUnprinted, false);
  }

  private void visitText(Visitor visitor, boolean includesUnprinted, boolean isGenerated) {
    int offset = 0;
    int omittedCount = 0;
    for (Boundary boundary : spans.isEmpty() ? List.<Boundary>of() : listBoundaries()) {
      Span span = spans.get(boundary.index);
      if (offset < boundary.offset && omittedCount == 0) {
        visitor.addText(source.substring(offset, boundary.offset), isGenerated);
      }
      offset = span.content != null ? span.to : Math.max(offset, boundary.offset);
      if (boundary.isStart && omittedCount == 0) {
        visitor.addText(span.generated.before(), true);
      }
      if (omittedCount == 0 && span.style.equals("deleted")) {
        visitor.delimitDeletion(boundary.isStart);
      }
      if (!span.isPrinted() && (!includesUnprinted || span.content != null)) {
        omittedCount += boundary.isStart ? 1 : -1;
      } else if (!boundary.isStart) {
        visitor.endSpan(span);
      } else {
        if (omittedCount == 0 && isExponent(span)) {
          visitor.startExponent();
        }
        visitor.startSpan(span);
        if (span.content != null && omittedCount == 0) {
          span.content.visitText(visitor, includesUnprinted, true);
        }
      }
      if (!boundary.isStart && omittedCount == 0) {
        visitor.addText(span.generated.after(), true);
      }
    }
    visitor.addText(source.substring(offset), isGenerated);
  }
}
