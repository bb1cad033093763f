package keel.core.state;

import java.util.Comparator;

/**
 * The strict total order of entries. It depends on nothing but the two entries, which is why
 * transformation has no false ties and satisfies TP2.
 */
public record EntryOrder(SiteTable sites) implements Comparator<Entry> {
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

  /** Compares by timestamp, site and counter: a strict order that extends causal order. */
  public int compareTimes(long firstTimestamp, long firstId, long secondTimestamp, long secondId) {
    int order = Long.compare(firstTimestamp, secondTimestamp);
    return order != 0 ? order : sites.compareIds(firstId, secondId);
  }
}
