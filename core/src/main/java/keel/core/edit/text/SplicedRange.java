package keel.core.edit.text;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import keel.core.paragraph.TextDifference;
import keel.core.state.EntryKind;
import keel.core.state.Inverse;
import keel.core.state.KeyRange;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.OrderKeys;
import keel.core.state.SiteTable;
import keel.core.state.Text;
import keel.core.text.Marks;
import keel.core.text.Markups;
import keel.core.text.Words;
import org.jspecify.annotations.Nullable;

/** The keys of a family from the {@code first} to the {@code last} that a splice has changed. */
@SuppressWarnings("ArrayRecordComponent")
public // Never compared.
record SplicedRange(Node family, int[] first, int[] last, SiteTable sites) {
  /** One of the two texts is not empty. */
  public static SplicedRange of(Node family, Text removed, Text inserted, SiteTable sites) {
    Text one = removed.length() > 0 ? removed : inserted;
    Text other = inserted.length() > 0 ? inserted : removed;
    return new SplicedRange(family, one.getKey(0), one.getKey(one.length() - 1), sites)
        .addKeys(other.getKey(0), other.getKey(other.length() - 1));
  }

  /**
   * Returns what reverts the change of {@code family} since {@code before}; null if there is none.
   */
  public static Inverse.@Nullable RevertSplice createInverse(
      NodeSource nodes, Node family, Text before) {
    List<TextDifference> splices = TextDifference.compute(before, family.text, nodes.sites);
    if (splices.isEmpty()) {
      return null;
    }
    TextDifference first = splices.getFirst();
    TextDifference last = splices.getLast();
    Text removed = before.slice(first.oldIndex(), last.oldIndex() + last.deleteCount());
    Text inserted = family.text.slice(first.newIndex(), last.newIndex() + last.insertCount());
    SplicedRange range = of(family, removed, inserted, nodes.sites);
    WordContext words = range.findSurroundings(nodes);
    return new Inverse.RevertSplice(
        family.id,
        removed,
        inserted,
        words.before(),
        words.after(),
        range.hashNumberMarks(words, removed),
        range.findSentence(nodes).computeHash());
  }

  /**
   * Returns a positive hash of the marks that start or end among the unchanged digits of the words
   * in and beside the range, which replaced {@code removed}. New characters get their marks only
   * after a splice.
   */
  int hashNumberMarks(WordContext words, Text removed) {
    int start = getStart();
    int end = getEnd();
    int from =
        Math.max(
            0,
            start
                - words.before().length()
                + Words.findStart(words.before(), words.before().length()));
    int to = Math.min(family.text.length(), end + Words.findEnd(words.after(), 0));
    int hash = 31 * hashPartialMarks(from, start) + hashPartialMarks(end, to);
    for (Text kept : TextDifference.findCommonParts(family.text, removed, sites)) {
      int index = family.text.getRank(kept.getKey(0), sites);
      hash = 31 * hash + hashPartialMarks(index, index + kept.length());
    }
    return Math.floorMod(hash, Integer.MAX_VALUE) + 1;
  }

  private int hashPartialMarks(int from, int to) {
    if (from == to
        || !family.hasKind(EntryKind.MARK)
        || !Words.hasDigit(family.text.substring(from, to))) {
      return 0;
    }
    int hash = 0;
    for (Map.Entry<Marks.Format, BitSet> format :
        Marks.computeCoverage(
                Markups.renderMarks(
                    family.getList(EntryKind.MARK), family.text.slice(from, to), sites))
            .entrySet()) {
      if (format.getValue().cardinality() < to - from) {
        hash += format.getKey().type().hashCode() * format.getValue().hashCode();
      }
    }
    return hash;
  }

  /** Returns this range, with {@code other} and all between them if one member holds both. */
  SplicedRange extendOver(SplicedRange other) {
    return getFirstMember() != other.getFirstMember() ? this : addKeys(other.first, other.last);
  }

  private SplicedRange addKeys(int[] otherFirst, int[] otherLast) {
    return new SplicedRange(
        family,
        OrderKeys.compare(first, otherFirst, sites) < 0 ? first : otherFirst,
        OrderKeys.compare(last, otherLast, sites) > 0 ? last : otherLast,
        sites);
  }

  public int getStart() {
    return family.text.getRank(first, sites);
  }

  public int getEnd() {
    return family.text.getRankAfter(last, sites);
  }

  public long getFirstMember() {
    return KeyRange.findOwner(family, EntryKind.TEXT_BOUNDARY, first, sites);
  }

  public long getLastMember() {
    return KeyRange.findOwner(family, EntryKind.TEXT_BOUNDARY, last, sites);
  }

  TextLocation locateStart(NodeSource nodes) {
    return TextLocation.of(nodes, getFirstMember(), getStart());
  }

  TextLocation locateEnd(NodeSource nodes) {
    return TextLocation.of(nodes, getLastMember(), getEnd());
  }

  /** Returns whether one paragraph shows the range, with nothing else inside it. */
  boolean isContiguous(NodeSource nodes) {
    TextLocation start = locateStart(nodes);
    TextLocation end = locateEnd(nodes);
    return start.text().node() == end.text().node()
        && end.offset() - start.offset() == getEnd() - getStart();
  }

  /** Returns whether no shown character lies between the two ranges. */
  boolean adjoins(SplicedRange other, NodeSource nodes) {
    if (family.id == other.family.id
        && getStart() <= other.getEnd()
        && other.getStart() <= getEnd()) {
      return true;
    }
    TextLocation start = locateStart(nodes);
    TextLocation otherStart = other.locateStart(nodes);
    return start.text().node() == otherStart.text().node()
        && start.offset() <= otherStart.offset() + other.getEnd() - other.getStart()
        && otherStart.offset() <= start.offset() + getEnd() - getStart();
  }

  /** Returns whether only a part of one word lies between the two ranges. */
  boolean sharesWord(SplicedRange other, NodeSource nodes) {
    return reachesInWord(locateEnd(nodes), other.locateStart(nodes))
        || reachesInWord(other.locateEnd(nodes), locateStart(nodes));
  }

  private static boolean reachesInWord(TextLocation from, TextLocation to) {
    return from.text().node() == to.text().node()
        && from.offset() <= to.offset()
        && to.offset() <= Words.findEnd(from.text(), from.offset());
  }

  public SentenceContext findSentence(NodeSource nodes) {
    TextLocation start = locateStart(nodes);
    TextLocation end = locateEnd(nodes);
    return new SentenceContext(
        SentenceContext.readBefore(start.text(), start.offset()),
        SentenceContext.readAfter(end.text(), end.offset()));
  }

  WordContext findSurroundings(NodeSource nodes) {
    TextLocation start = locateStart(nodes);
    TextLocation end = locateEnd(nodes);
    return new WordContext(
        WordContext.readBefore(start.text(), start.offset()),
        WordContext.readAfter(end.text(), end.offset()));
  }
}
