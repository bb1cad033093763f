package keel.core.conflict;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import keel.core.Conflict;
import keel.core.Hashes;
import keel.core.Mark;
import keel.core.state.Entry;
import keel.core.state.HiddenSide;
import keel.core.state.SiteTable;
import keel.core.text.Marks;
import keel.core.text.Patch;
import keel.core.text.Words;
import org.jspecify.annotations.Nullable;

/**
 * An open conflict about a range of text.
 *
 * @param spans the range in each paragraph that it touches; the first one lists the conflict
 * @param deletedSpans the range in the deleted paragraphs that {@code spans} omits
 * @param shownMarks null under the rules of format 2, which compare no marks
 * @param versions the shown one first, unless the conflict dates from format 1
 * @param entries the hidden sides, which a resolution closes
 */
public record TextConflict(
    List<Span> spans,
    List<Span> deletedSpans,
    String shownText,
    @Nullable List<Mark> shownMarks,
    List<Version> versions,
    List<Patch.Item<Entry.TextSides>> entries) {
  /** The offsets from {@code from} to before {@code to} of the text that {@code host} shows. */
  public record Span(long host, int from, int to) {}

  /**
   * One author's text for the whole range.
   *
   * @param hidden the part of it that is not shown, at {@code hiddenOffset} of the range
   */
  public record Version(
      long author, String text, List<Mark> marks, @Nullable HiddenSide hidden, int hiddenOffset) {
    public Version(long author, String text, List<Mark> marks) {
      this(author, text, marks, null, 0);
    }

    /** Returns this text of a whole paragraph with {@code side} instead of {@code span}. */
    public Version replaceSpan(Span span, Version side) {
      int growth = side.text.length() - (span.to - span.from);
      List<Mark> kept =
          new ArrayList<>(side.marks.stream().map(mark -> mark.shift(span.from)).toList());
      for (Mark mark : marks) {
        if (mark.from() < span.from) {
          kept.add(
              new Mark(
                  mark.from(), Math.min(mark.to(), span.from), mark.type(), mark.attributes()));
        }
        if (span.to < mark.to()) {
          kept.add(
              new Mark(Math.max(mark.from(), span.to), mark.to(), mark.type(), mark.attributes())
                  .shift(growth));
        }
      }
      kept.sort(Comparator.comparingInt(Mark::from));
      String characters = side.text.replace(Words.PARAGRAPH_BREAK, ' ');
      return new Version(
          author, text.substring(0, span.from) + characters + text.substring(span.to), kept);
    }
  }

  /** Returns false if each side is the shown text. */
  public boolean isDisputed() {
    return versions.stream().anyMatch(version -> !isShown(version));
  }

  /**
   * Typing changes a side, but not its author. A conflict of format 1 keeps its id until then, so
   * its hash is 0.
   */
  long hashContent() {
    if (versions.stream()
        .anyMatch(version -> version.hidden != null && version.text.equals(shownText))) {
      return 0;
    }
    return versions.stream()
        .mapToLong(version -> version.text.hashCode())
        .reduce(shownText.hashCode(), Hashes::combine);
  }

  public boolean isShown(Version version) {
    return version.text.equals(shownText)
        && (shownMarks == null
            || Marks.computeCoverage(version.marks).equals(Marks.computeCoverage(shownMarks)));
  }

  public List<Conflict.Side> createSides(SiteTable sites) {
    return versions.stream()
        .map(
            each ->
                new Conflict.Side(
                    Conflict.Action.EDIT, sites.unpack(each.author), each.text, null, each.marks))
        .toList();
  }
}
