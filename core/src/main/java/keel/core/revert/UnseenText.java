package keel.core.revert;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import keel.core.edit.text.SentenceContext;
import keel.core.edit.text.SplicedRange;
import keel.core.edit.text.WordContext;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Inverse;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.Run;
import keel.core.text.Words;
import keel.core.tree.Joins;

/**
 * Finds the changes in a replayed text that the author of an edit had not seen. Next to one, the
 * replay does not have the words that the author saw.
 *
 * @param heads those that the edit wrote, by family
 */
record UnseenText(NodeSource nodes, Long2ObjectMap<Entry.TextHead> heads) {
  /** Equals no word, so an undo applies only where it is safe whatever the surroundings were. */
  static final String UNKNOWN_WORD = "\uffff";

  /**
   * Returns {@code words}, which surround a range of indexes, with {@link #UNKNOWN_WORD} for those
   * that the author may not have seen.
   */
  WordContext checkWords(Node family, int start, int end, WordContext words) {
    String before = words.before();
    String after = words.after();
    String left = before.substring(Words.findStart(before, before.length()));
    String right = after.substring(0, Words.findEnd(after, 0));
    if (mayHaveChange(family, start - left.length() - 1, end + right.length() + 1)) {
      return new WordContext(UNKNOWN_WORD, UNKNOWN_WORD);
    }
    return new WordContext(
        mayHaveChange(family, start - before.length() - 1, start)
            ? UNKNOWN_WORD + " " + left
            : before,
        mayHaveChange(family, end, end + after.length() + 1) ? right + " " + UNKNOWN_WORD : after);
  }

  /** Returns whether {@code splice} has a word beside it that its author may not have seen. */
  static boolean hasUnknownWord(Inverse.RevertSplice splice) {
    return (splice.before() + splice.after()).contains(UNKNOWN_WORD);
  }

  /** Returns the hash of the sentence around {@code range}, if the author has seen it. */
  int hashSentence(SplicedRange range) {
    SentenceContext sentence = range.findSentence(nodes);
    return mayHaveChange(
            range.family(),
            range.getStart() - sentence.before().length(),
            range.getEnd() + sentence.after().length())
        ? SentenceContext.UNSEEN_HASH
        : sentence.computeHash();
  }

  private boolean mayHaveChange(Node family, int start, int end) {
    List<Node> families = Joins.listConnectedFamilies(nodes, family);
    Entry.TextHead head =
        families.stream()
            .map(each -> heads.get(each.id))
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(null);
    if (head == null) {
      return false; // An edit of format 1.
    }
    if (hasChange(family, Math.max(0, start), Math.min(family.text.length(), end), head)) {
      return true;
    }
    // A join puts distant indexes side by side, but only at the ends of the parts of a text.
    boolean reachesJoin =
        family.hasKind(EntryKind.JOIN)
            && (start <= 0
                || end >= family.text.length()
                || family.<Entry.Boundary>getList(EntryKind.TEXT_BOUNDARY).stream()
                    .mapToInt(boundary -> family.text.getRank(boundary.key(), nodes.sites))
                    .anyMatch(index -> start <= index && index <= end));
    return reachesJoin
        && families.stream()
            .filter(each -> each.id != family.id || family.hasKind(EntryKind.TEXT_BOUNDARY))
            .anyMatch(each -> hasChange(each, 0, each.text.length(), head));
  }

  private boolean hasChange(Node family, int start, int end, Entry.TextHead head) {
    LongArrayList ids = new LongArrayList();
    for (Run run : family.text.slice(start, end).getRuns()) {
      run.forEachId(ids::add);
    }
    Predicate<int[]> isBefore = key -> family.text.getRank(key, nodes.sites) < start;
    Predicate<int[]> isAfter = key -> family.text.getRank(key, nodes.sites) > end;
    Predicate<Entry.Tombstone> overlaps =
        tombstone ->
            !isAfter.test(tombstone.key())
                && !isBefore.test(
                    tombstone.toRun().getKey(Math.max(0, tombstone.characters().length() - 1)));
    for (Entry entry : family.getEntries()) {
      boolean isInRange =
          !head.covers(entry.id())
              && switch (entry) {
                case Entry.Tombstone tombstone -> overlaps.test(tombstone);
                case Entry.TextMerge merge -> merge.tombstones().stream().anyMatch(overlaps);
                case Entry.PrunedRange gap ->
                    !isAfter.test(gap.first()) && !isBefore.test(gap.last());
                case Entry.Boundary boundary ->
                    boundary.kind() == EntryKind.TEXT_BOUNDARY
                        && boundary.owner() == boundary.member()
                        && !isAfter.or(isBefore).test(boundary.key());
                case Entry.Join join -> !head.covers(join.markerId());
                default -> false;
              };
      if (isInRange) {
        return true;
      }
    }
    return !ids.longStream().allMatch(head::covers);
  }
}
