package keel.core.text;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import keel.core.Mark;
import keel.core.state.Entry.MarkTombstone;
import keel.core.state.Entry.Markup;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.OrderKeys;
import keel.core.state.SiteTable;
import keel.core.state.Text;

/**
 * Compares and cuts stored marks. An <i>erasure</i> is a mark's tombstone that records the range
 * from which an author took the mark, while its characters stayed.
 */
public final class Markups {
  /** No attribute of a mark has an empty name. */
  private static final String ERASURE_ATTRIBUTE = "";

  private Markups() {}

  public static Markup copyWithRange(Markup markup, int[] first, int[] last) {
    return new Markup(markup.id(), first, last, markup.type(), markup.attributes());
  }

  static Markup copyWithType(Markup markup, String type) {
    return new Markup(markup.id(), markup.first(), markup.last(), type, markup.attributes());
  }

  public static void addIfAbsent(List<Markup> marks, Markup markup) {
    if (marks.stream().noneMatch(other -> haveSameValue(other, markup))) {
      marks.add(markup);
    }
  }

  public static boolean haveSameFormat(Markup first, Markup second) {
    return first.type().equals(second.type()) && first.attributes().equals(second.attributes());
  }

  public static boolean haveSameValue(Markup first, Markup second) {
    return Arrays.equals(first.first(), second.first())
        && Arrays.equals(first.last(), second.last())
        && haveSameFormat(first, second);
  }

  /** Returns whether both have the same format and a key in common. */
  public static boolean shareRange(Markup first, Markup second, SiteTable sites) {
    return haveSameFormat(first, second)
        && OrderKeys.compare(first.first(), second.last(), sites) <= 0
        && OrderKeys.compare(second.first(), first.last(), sites) <= 0;
  }

  public static Markup intersectRanges(Markup markup, Markup other, SiteTable sites) {
    return copyWithRange(
        markup,
        OrderKeys.compare(markup.first(), other.first(), sites) > 0
            ? markup.first()
            : other.first(),
        OrderKeys.compare(markup.last(), other.last(), sites) < 0 ? markup.last() : other.last());
  }

  /** Returns {@code markup} with the least range that contains both. */
  public static Markup uniteRanges(Markup markup, Markup other, SiteTable sites) {
    return copyWithRange(
        markup,
        OrderKeys.compare(markup.first(), other.first(), sites) <= 0
            ? markup.first()
            : other.first(),
        OrderKeys.compare(markup.last(), other.last(), sites) >= 0 ? markup.last() : other.last());
  }

  /** Returns whether {@code outer} has the format and all keys of {@code inner}. */
  public static boolean containsRange(Markup outer, Markup inner, SiteTable sites) {
    return shareRange(outer, inner, sites)
        && haveSameValue(intersectRanges(outer, inner, sites), inner);
  }

  public static int countCharacters(Markup markup, Text text, SiteTable sites) {
    return text.getRankAfter(markup.last(), sites) - text.getRank(markup.first(), sites);
  }

  /**
   * Returns the parts before and after the overlapping {@code other} that have characters of {@code
   * text}.
   */
  public static List<Markup> subtractRange(
      Markup markup, Markup other, Text text, SiteTable sites) {
    return subtractRange(
        markup,
        text.getRank(other.first(), sites),
        text.getRankAfter(other.last(), sites),
        text,
        sites);
  }

  private static List<Markup> subtractRange(
      Markup markup, int start, int end, Text text, SiteTable sites) {
    List<Markup> parts = new ArrayList<>(2);
    if (text.getRank(markup.first(), sites) < start) {
      parts.add(copyWithRange(markup, markup.first(), text.getKey(start - 1)));
    }
    if (end < text.getRankAfter(markup.last(), sites)) {
      parts.add(copyWithRange(markup, text.getKey(end), markup.last()));
    }
    return parts;
  }

  /**
   * Removes the range and format of {@code erased} from the {@code marks} that pass {@code filter}.
   */
  public static void eraseRange(
      List<Markup> marks, Markup erased, Predicate<Markup> filter, Text text, SiteTable sites) {
    eraseRange(marks, erased, filter, _ -> true, text, sites);
  }

  /** As above, but keeps only the remainders that pass {@code remainderFilter}. */
  static void eraseRange(
      List<Markup> marks,
      Markup erased,
      Predicate<Markup> filter,
      Predicate<Markup> remainderFilter,
      Text text,
      SiteTable sites) {
    int start = text.getRank(erased.first(), sites);
    int end = text.getRankAfter(erased.last(), sites);
    Set<MarkValue> adjacentValues = null;
    for (int index = marks.size() - 1; index >= 0; index--) {
      Markup markup = marks.get(index);
      if (shareRange(markup, erased, sites) && filter.test(markup)) {
        marks.remove(index);
        if (adjacentValues == null) {
          adjacentValues = collectAdjacentValues(marks, start, end, text);
        }
        for (Markup rest : subtractRange(markup, start, end, text, sites).reversed()) {
          if (adjacentValues.add(new MarkValue(rest)) && remainderFilter.test(rest)) {
            marks.add(index, rest);
          }
        }
      }
    }
  }

  /** Returns the {@code marks} that adjoin the offsets from {@code start} to before {@code end}. */
  private static Set<MarkValue> collectAdjacentValues(
      List<Markup> marks, int start, int end, Text text) {
    int[] before = start > 0 ? text.getKey(start - 1) : null;
    int[] after = end < text.length() ? text.getKey(end) : null;
    Set<MarkValue> values = new HashSet<>();
    for (Markup markup : marks) {
      if (Arrays.equals(markup.last(), before) || Arrays.equals(markup.first(), after)) {
        values.add(new MarkValue(markup));
      }
    }
    return values;
  }

  /**
   * Returns the offsets of {@code text} to which {@code markups} give the format of {@code format}.
   */
  public static BitSet computeCoverage(
      List<Markup> markups, Markup format, Text text, SiteTable sites) {
    BitSet offsets = new BitSet();
    for (Markup markup : markups) {
      if (haveSameFormat(markup, format) && countCharacters(markup, text, sites) > 0) {
        offsets.set(text.getRank(markup.first(), sites), text.getRankAfter(markup.last(), sites));
      }
    }
    return offsets;
  }

  /** Returns the marks that {@code markups} give {@code text}, with its offsets. */
  public static List<Mark> renderMarks(List<Markup> markups, Text text, SiteTable sites) {
    return markups.stream()
        .filter(markup -> countCharacters(markup, text, sites) > 0)
        .map(
            markup ->
                new Mark(
                    text.getRank(markup.first(), sites),
                    text.getRankAfter(markup.last(), sites),
                    markup.type(),
                    markup.attributes()))
        .toList();
  }

  /** Returns the marks of {@code family}, and those that were removed with their characters. */
  public static List<Markup> listPresentAndRemoved(Node family) {
    return Stream.concat(
            family.<Markup>getList(EntryKind.MARK).stream(),
            family.<MarkTombstone>getList(EntryKind.MARK_TOMBSTONE).stream()
                .filter(tombstone -> !isErasure(tombstone))
                .map(MarkTombstone::markup))
        .toList();
  }

  public static MarkTombstone createErasure(long id, Markup erased) {
    Map<String, String> attributes = new TreeMap<>(erased.attributes());
    attributes.put(ERASURE_ATTRIBUTE, "");
    return new MarkTombstone(
        id, new Markup(id, erased.first(), erased.last(), erased.type(), attributes));
  }

  public static boolean isErasure(MarkTombstone tombstone) {
    return tombstone.markup().attributes().containsKey(ERASURE_ATTRIBUTE);
  }

  /** Returns the mark of a tombstone or an erasure. */
  public static Markup getRemovedMarkup(MarkTombstone tombstone) {
    Markup stored = tombstone.markup();
    if (stored.attributes().size() == (isErasure(tombstone) ? 1 : 0)) {
      return new Markup(stored.id(), stored.first(), stored.last(), stored.type(), Map.of());
    }
    Map<String, String> attributes = new TreeMap<>(stored.attributes());
    attributes.remove(ERASURE_ATTRIBUTE);
    return new Markup(stored.id(), stored.first(), stored.last(), stored.type(), attributes);
  }
}
