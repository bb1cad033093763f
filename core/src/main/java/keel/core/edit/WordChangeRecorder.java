package keel.core.edit;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.EntryOrder;
import keel.core.state.KeyRange;
import keel.core.state.Node;
import keel.core.state.OrderKeys;
import keel.core.state.SiteTable;
import keel.core.state.Text;
import keel.core.state.WordChanges;
import keel.core.tree.ConflictFinder;
import keel.core.tree.Joins;
import keel.core.tree.TextDifference;
import keel.core.tree.TextSlice;
import keel.core.tree.WordConflicts;
import keel.core.tree.Words;

/**
 * Writes the {@link Entry.WordChange} entries for one splice that has been applied. They replace
 * the entries seen on the same words, so that the entries of successive edits never collide. Only
 * the first and the last word are recorded: nobody can have changed the new words between them.
 */
final class WordChangeRecorder {
  private static final int MAX_WORD_LENGTH = 4 * Words.MAX_EXTENT;

  private final EditContext edit;
  private final SiteTable sites;
  private final Node family;
  private final Text before;
  private final Text after;
  private final TextDifference splice;
  private final long member;
  private final TextSlice slice;

  /** Receives the ids of the new entries. */
  private final LongSet ownChanges;

  /** The keys of the outermost characters, present or removed, that the change covers. */
  private final List<int[]> coveredKeys = new ArrayList<>();

  WordChangeRecorder(
      EditContext edit, Node family, Text before, TextDifference splice, LongSet ownChanges) {
    this.ownChanges = ownChanges;
    this.edit = edit;
    this.sites = edit.sites;
    this.family = family;
    this.before = before;
    this.after = family.text;
    this.splice = splice;
    member = findMember(family, before, splice, sites);
    slice = TextSlice.of(family, member, sites);
  }

  /** Returns the member of {@code family} in whose range the applied {@code splice} starts. */
  static long findMember(Node family, Text before, TextDifference splice, SiteTable sites) {
    int[] key =
        splice.insertCount() > 0
            ? family.text.getKey(splice.newIndex())
            : before.getKey(splice.oldIndex());
    return KeyRange.findOwner(family, EntryKind.TEXT_BOUNDARY, key, sites);
  }

  void record() {
    int oldFrom = splice.oldIndex();
    int oldTo = oldFrom + splice.deleteCount();
    int from = Math.clamp(splice.newIndex(), slice.start(), slice.end());
    int to = Math.clamp(splice.newIndex() + splice.insertCount(), from, slice.end());
    // A word at an end of the splice is unchanged if a separator adjoined it and still does.
    boolean changesLeftWord = isWordAfter(from - 1) && (isWordBefore(oldFrom) || isWordAfter(from));
    boolean changesRightWord = isWordAfter(to) && (isWordBefore(oldTo - 1) || isWordAfter(to - 1));
    from = changesLeftWord ? Words.findStart(after, from, slice.start()) : from;
    to = changesRightWord ? Words.findEnd(after, to, slice.end()) : to;
    coverWords(before, oldFrom, oldTo);
    boolean replacesWord = changesLeftWord || changesRightWord || !coveredKeys.isEmpty();
    coverWords(after, from, to);
    if (coveredKeys.isEmpty()) {
      return;
    }
    List<Entry.WordChange> seen = findChangesBetween(from, to);
    if (removeDisputedChanges(seen) && !replacesWord) {
      return; // Typing beside a conflict is no part of it.
    }
    for (Entry.WordChange change : seen) {
      edit.removeEntry(family.id, change.id());
      coveredKeys.add(change.first());
      coveredKeys.add(change.last());
      from = Math.clamp(after.getRank(change.first(), sites), slice.start(), from);
      to = Math.clamp(after.getRankAfter(change.last(), sites), to, slice.end());
    }
    from = Words.skipSeparators(after, from, to);
    insertChanges(from, Words.skipSeparatorsBackward(after, to, from));
  }

  private void insertChanges(int from, int to) {
    coverWords(after, from, to);
    coveredKeys.sort((first, second) -> OrderKeys.compare(first, second, sites));
    int firstEnd = from;
    while (firstEnd < to && isWordAfter(firstEnd)) {
      firstEnd++;
    }
    if (firstEnd == to) {
      insertChange(coveredKeys.getFirst(), coveredKeys.getLast(), from, to, true);
      return;
    }
    int lastStart = to;
    while (isWordAfter(lastStart - 1)) {
      lastStart--;
    }
    int[] separator = after.getKey(lastStart - 1);
    int[] lastWordFirst = after.getKey(lastStart);
    for (int[] key : coveredKeys) {
      if (OrderKeys.compare(separator, key, sites) < 0
          && OrderKeys.compare(key, lastWordFirst, sites) < 0) {
        lastWordFirst = key;
      }
    }
    insertChange(coveredKeys.getFirst(), after.getKey(firstEnd - 1), from, firstEnd, false);
    insertChange(lastWordFirst, coveredKeys.getLast(), lastStart, to, true);
  }

  private void insertChange(int[] first, int[] last, int from, int to, boolean isLast) {
    int end = Math.min(to, from + MAX_WORD_LENGTH);
    if (end < to && Character.isLowSurrogate(after.charAt(end))) {
      end++;
    }
    long id = edit.createWordChangeId(isLast);
    ownChanges.add(id);
    edit.insertEntry(family.id, new Entry.WordChange(id, first, last, after.substring(from, end)));
  }

  /** Returns the changes that reach between the characters on both sides of the range. */
  private List<Entry.WordChange> findChangesBetween(int from, int to) {
    List<Entry.WordChange> changes = new ArrayList<>();
    int[] lower = from > slice.start() ? after.getKey(from - 1) : slice.range().lower();
    int[] upper = to < slice.end() ? after.getKey(to) : slice.range().upper();
    WordChanges all = family.wordChanges;
    for (int index = all.findEndingAfter(lower, 0, sites);
        index < all.size();
        index = all.findEndingAfter(lower, index + 1, sites)) {
      Entry.WordChange change = all.get(index);
      if (upper != null && OrderKeys.compare(change.first(), upper, sites) >= 0) {
        break;
      }
      changes.add(change);
    }
    return changes;
  }

  /**
   * Removes those of {@code changes} that are sides of an open conflict which this splice does not
   * resolve, and returns whether there were any. Typing a word in front of a number touches the
   * number until the space is typed, so only removing a disputed character counts as a resolution.
   */
  private boolean removeDisputedChanges(List<Entry.WordChange> changes) {
    if (changes.isEmpty() || family.wordChanges.size() < 2) {
      return false;
    }
    Node unchanged = family.copy();
    unchanged.text = before;
    EntryOrder order = new EntryOrder(sites);
    List<WordConflicts.Collision> collisions =
        WordConflicts.findCollisionsNear(
            TextSlice.of(unchanged, member, sites),
            family.wordChanges.search(changes.getFirst(), order),
            family.wordChanges.search(changes.getLast(), order),
            sites);
    if (collisions.isEmpty()) {
      return false;
    }
    LongSet disputedIds = new LongOpenHashSet();
    for (WordConflicts.Collision collision : collisions) {
      String shown = before.substring(collision.from(), collision.to());
      if (isWithinEdit(collision)
          || removesDisputedCharacter(collision, shown)
          || isDismissed(collision)) {
        continue;
      }
      // A side that only repeats a shown word is superseded, so keystrokes do not pile up sides.
      Set<String> shownWords = new HashSet<>(Arrays.asList(shown.split(" ", -1)));
      List<Entry.WordChange> hidden = new ArrayList<>(collision.changes());
      hidden.removeIf(change -> !change.word().isEmpty() && shownWords.contains(change.word()));
      for (Entry.WordChange change : hidden.isEmpty() ? collision.changes() : hidden) {
        disputedIds.add(change.id());
      }
    }
    return changes.removeIf(change -> disputedIds.contains(change.id()));
  }

  /** The words that an earlier splice of an undo has separated are one word in {@link #before}. */
  private boolean isWithinEdit(WordConflicts.Collision collision) {
    return collision.changes().stream().allMatch(change -> ownChanges.contains(change.id()));
  }

  private boolean isDismissed(WordConflicts.Collision collision) {
    return ConflictFinder.isDismissed(edit.nodes.getNode(member), collision, sites)
        || ConflictFinder.isDismissed(
            edit.nodes.getNode(Joins.findHost(edit.nodes, member)), collision, sites);
  }

  private boolean removesDisputedCharacter(WordConflicts.Collision collision, String shown) {
    if (splice.deleteCount() == 0) {
      return false;
    }
    int oldEnd = splice.oldIndex() + splice.deleteCount();
    for (Entry.WordChange change : collision.changes()) {
      int from = Math.max(splice.oldIndex(), before.getRank(change.first(), sites));
      int to = Math.min(oldEnd, before.getRankAfter(change.last(), sites));
      for (int index = from; index < to && !shown.equals(change.word()); index++) {
        if (change.word().indexOf(before.charAt(index)) >= 0) {
          return true;
        }
      }
    }
    // Removing all that is shown resolves a conflict whose other side is a deletion.
    return !shown.isEmpty() && splice.oldIndex() <= collision.from() && collision.to() <= oldEnd;
  }

  private void coverWords(Text text, int from, int to) {
    int start = Words.skipSeparators(text, from, to);
    if (start < to) {
      coveredKeys.add(text.getKey(start));
      coveredKeys.add(text.getKey(Words.skipSeparatorsBackward(text, to, start) - 1));
    }
  }

  private boolean isWordBefore(int index) {
    return index >= slice.range().getStart(before, sites)
        && index < slice.range().getEnd(before, sites)
        && !Words.isSeparator(before.charAt(index));
  }

  private boolean isWordAfter(int index) {
    return index >= slice.start() && index < slice.end() && !Words.isSeparator(after.charAt(index));
  }
}
