package keel.core.tree;

import java.util.ArrayList;
import java.util.List;
import keel.core.state.Entry;
import keel.core.state.KeyRange;
import keel.core.state.OrderKeys;
import keel.core.state.SiteTable;
import keel.core.state.Text;
import keel.core.state.WordChanges;

/**
 * Finds concurrent changes to one word. Two {@link Entry.WordChange} entries collide if their key
 * ranges overlap or their characters now stand in one word. They are no conflict if all wrote the
 * word that is there now.
 */
public final class WordConflicts {
  /** Colliding changes, with the range of the family's text that they affect. */
  public record Collision(List<Entry.WordChange> changes, int from, int to) {}

  private WordConflicts() {}

  public static List<Collision> findCollisions(TextSlice slice, SiteTable sites) {
    WordChanges changes = slice.family().wordChanges;
    return changes.size() < 2
        ? List.of()
        : collectCollisions(
            slice, changes.findEndingAfter(slice.range().lower(), 0, sites), changes.size(), sites);
  }

  /**
   * Returns at least the collisions of the word changes with the indexes from {@code first} to
   * {@code last} (inclusive). It reads only the changes on the words near them.
   */
  public static List<Collision> findCollisionsNear(
      TextSlice slice, int first, int last, SiteTable sites) {
    WordChanges changes = slice.family().wordChanges;
    if (changes.size() < 2) {
      return List.of();
    }
    int start = first;
    while (start > 0) {
      int earliest = findEarliestReaching(slice, changes.get(start), sites);
      if (earliest >= start) {
        break;
      }
      start = earliest;
    }
    return collectCollisions(slice, start, last, sites);
  }

  /** Returns the index of the first change that may reach the word where {@code change} starts. */
  private static int findEarliestReaching(
      TextSlice slice, Entry.WordChange change, SiteTable sites) {
    Text text = slice.family().text;
    int index = Math.clamp(text.getRank(change.first(), sites), slice.start(), slice.end());
    int wordStart = Words.findStart(text, index, slice.start());
    int start = index - wordStart < Words.MAX_EXTENT ? wordStart : index;
    int[] bound = start > slice.start() ? text.getKey(start - 1) : slice.range().lower();
    return slice.family().wordChanges.findEndingAfter(bound, 0, sites);
  }

  /** Groups the changes from {@code start}, where a group begins, to the group of {@code last}. */
  private static List<Collision> collectCollisions(
      TextSlice slice, int start, int last, SiteTable sites) {
    WordChanges changes = slice.family().wordChanges;
    Text text = slice.family().text;
    KeyRange range = slice.range();
    List<Collision> collisions = new ArrayList<>();
    List<Entry.WordChange> group = new ArrayList<>();
    int[] groupLastKey = {};
    int groupFrom = 0;
    int groupTo = 0;
    for (int index = start; index < changes.size(); index++) { // In order of their first keys.
      Entry.WordChange change = changes.get(index);
      if (range.upper() != null && OrderKeys.compare(change.first(), range.upper(), sites) >= 0) {
        break;
      }
      if (range.lower() != null && OrderKeys.compare(change.last(), range.lower(), sites) <= 0) {
        continue;
      }
      int from = Math.clamp(text.getRank(change.first(), sites), slice.start(), slice.end());
      int to = Math.clamp(text.getRankAfter(change.last(), sites), from, slice.end());
      from = Words.skipSeparators(text, from, to);
      to = Words.skipSeparatorsBackward(text, to, from);
      if (from < to) {
        int wordStart = Words.findStart(text, from, slice.start());
        int wordEnd = Words.findEnd(text, to, slice.end());
        if (wordEnd - wordStart < Words.MAX_EXTENT) { // A longer word may hold successive changes.
          from = wordStart;
          to = wordEnd;
        }
      }
      boolean collides =
          !group.isEmpty()
              && (OrderKeys.compare(change.first(), groupLastKey, sites) <= 0
                  || (from < to && from < groupTo));
      if (!collides && index > last) {
        break;
      } else if (!collides) {
        addIfConflicting(new Collision(group, groupFrom, groupTo), text, collisions);
        group = new ArrayList<>();
        groupLastKey = change.last();
        groupFrom = from;
        groupTo = to;
      } else if (OrderKeys.compare(change.last(), groupLastKey, sites) > 0) {
        groupLastKey = change.last();
      }
      group.add(change);
      groupFrom = Math.min(groupFrom, from);
      groupTo = Math.max(groupTo, to);
    }
    addIfConflicting(new Collision(group, groupFrom, groupTo), text, collisions);
    return collisions;
  }

  private static void addIfConflicting(Collision collision, Text text, List<Collision> collisions) {
    if (collision.changes().size() < 2) {
      return;
    }
    String current = text.substring(collision.from(), collision.to());
    for (Entry.WordChange change : collision.changes()) {
      if (!change.word().equals(current)) {
        collisions.add(collision);
        return;
      }
    }
  }
}
