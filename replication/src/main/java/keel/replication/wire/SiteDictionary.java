package keel.replication.wire;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.Edit;
import keel.core.MalformedDataException;

/**
 * Abbreviates the ids in one sequence of messages: a site becomes an index, and a counter the
 * difference from that site's previous one. The writer and the reader each keep one.
 */
final class SiteDictionary {
  /** A full dictionary starts again, which drops the sites of ended processes. */
  private static final int MAX_SITE_COUNT = 8192;

  private final Long2IntOpenHashMap indexes = new Long2IntOpenHashMap();
  private final LongArrayList sites = new LongArrayList();
  private final IntArrayList counters = new IntArrayList();

  /** Writes the index, the site if the index is new, and the signed difference of the counter. */
  int writeId(ByteWriter writer, long site, int counter) {
    int index = indexes.getOrDefault(site, sites.size());
    writer.writeVarint(index);
    if (index == sites.size()) {
      writer.writeLong(site);
      index = addSite(site);
      indexes.put(site, index);
    }
    writer.writeSignedVarint((long) counter - counters.set(index, counter));
    return index;
  }

  /** Reads an id, and returns its index for {@link #getSite} and {@link #getCounter}. */
  int readId(ByteReader reader) {
    int index = reader.readInt(sites.size());
    if (index == sites.size()) {
      index = addSite(reader.readLong());
    }
    long counter = counters.getInt(index) + reader.readSignedVarint();
    if (counter < 0 || counter > Edit.MAX_COUNTER) {
      throw new MalformedDataException(
          "counter=" + counter + ", expected 0 to " + Edit.MAX_COUNTER);
    }
    counters.set(index, (int) counter);
    return index;
  }

  long getSite(int index) {
    return sites.getLong(index);
  }

  int getCounter(int index) {
    return counters.getInt(index);
  }

  void setCounter(int index, int counter) {
    counters.set(index, counter);
  }

  private int addSite(long site) {
    if (sites.size() == MAX_SITE_COUNT) {
      indexes.clear();
      sites.clear();
      counters.clear();
    }
    sites.add(site);
    counters.add(0);
    return sites.size() - 1;
  }
}
