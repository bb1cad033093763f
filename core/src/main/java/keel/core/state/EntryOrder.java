package keel.core.state;

import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.Comparator;

/**
 * The strict total order of entries. It depends on nothing but the two entries, which is why
 * transformation has no false ties and satisfies TP2.
 */
public record EntryOrder(SiteTable sites) implements Comparator<Entry> {
  private static final int MAX_SCANNED_COUNT = 128;
  private static final int MIN_HASHED_COUNT = 8;

  /** The entries that {@link #findEntry} reads for an id that a concurrent edit has removed. */
  private static final int READS_PER_SEARCH = 128;

  @Override
  public int compare(Entry first, Entry second) {
    if (first instanceof Entry.Placement a
        && second instanceof Entry.Placement b
        && a.kind() == b.kind()) {
      return compareTimes(b.timestamp(), b.id(), a.timestamp(), a.id());
    }
    if (first instanceof Entry.WordChange a && second instanceof Entry.WordChange b) {
      int order = OrderKeys.compare(a.first(), b.first(), sites);
      return order != 0 ? order : sites.compareIds(a.id(), b.id());
    }
    int order = first.kind().compareTo(second.kind());
    if (order != 0) {
      return order;
    }
    if (first instanceof Entry.Value a && second instanceof Entry.Value b) {
      order = a.name().compareTo(b.name());
      return order != 0 ? order : compareTimes(b.timestamp(), b.id(), a.timestamp(), a.id());
    }
    if (first instanceof Entry.Boundary a && second instanceof Entry.Boundary b) {
      order = OrderKeys.compare(a.key(), b.key(), sites);
    } else if (first instanceof Entry.CodeUnit a && second instanceof Entry.CodeUnit b) {
      order = OrderKeys.compare(a.key(), b.key(), sites);
    }
    return order != 0 ? order : sites.compareIds(first.id(), second.id());
  }

  /** As {@link Node#findEntry}, but logarithmic in the lists that are ordered by id. */
  public int findEntry(Node node, long id) {
    Entry[] entries = node.getEntries();
    if (entries.length <= MAX_SCANNED_COUNT) {
      return node.findEntry(id);
    }
    int unorderedCount = node.getStart(EntryKind.TEXT_HEAD);
    Entry sample = new Entry.Dismissal(id, 0);
    for (int start = unorderedCount, end; start < entries.length; start = end) {
      end = node.getEnd(entries[start].kind());
      int index =
          Arrays.binarySearch(
              entries, start, end, sample, (a, b) -> sites.compareIds(a.id(), b.id()));
      if (index >= 0) {
        return index;
      }
    }
    for (int index = 0; index < unorderedCount; index++) {
      if (Entry.getId(entries[index]) == id) {
        return index;
      }
    }
    return -1;
  }

  /**
   * Returns the result of {@link #findEntry} for each distinct one of {@code ids}, in any order.
   */
  public int[] findEntries(Node node, LongList ids) {
    Entry[] entries = node.getEntries();
    int[] indexes = new int[ids.size()];
    if (ids.size() < MIN_HASHED_COUNT || (long) ids.size() * READS_PER_SEARCH < entries.length) {
      for (int position = 0; position < indexes.length; position++) {
        indexes[position] = findEntry(node, ids.getLong(position));
      }
      return indexes;
    }
    Arrays.fill(indexes, -1);
    LongSet remaining = new LongOpenHashSet(ids);
    for (int index = 0, count = 0; index < entries.length; index++) {
      if (remaining.remove(Entry.getId(entries[index]))) {
        indexes[count++] = index;
      }
    }
    return indexes;
  }

  /** Compares by timestamp, site and counter: a strict order that extends causal order. */
  public int compareTimes(long firstTimestamp, long firstId, long secondTimestamp, long secondId) {
    int order = Long.compare(firstTimestamp, secondTimestamp);
    return order != 0 ? order : sites.compareIds(firstId, secondId);
  }
}
