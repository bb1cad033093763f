package keel.replication;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.Edit;
import keel.core.Version;

/** A counter for each of a few sites. Unlike most versions, it need not be causally closed. */
final class Counters implements Version {
  private final Long2IntOpenHashMap counters;

  Counters() {
    this(4);
  }

  Counters(int expectedSiteCount) {
    counters = new Long2IntOpenHashMap(expectedSiteCount);
  }

  static Counters copyOf(Version version) {
    Counters copy = new Counters();
    version.forEachSite(copy::raiseCounter);
    return copy;
  }

  static Counters readFrom(ByteReader reader) {
    Counters result = new Counters();
    for (int count = reader.readCount(); count > 0; count--) {
      result.raiseCounter(reader.readLong(), reader.readInt(Edit.MAX_COUNTER));
    }
    return result;
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarint(counters.size());
    forEachEntry(
        (site, counter) -> {
          writer.writeLong(site);
          writer.writeVarint(counter);
        });
  }

  @Override
  public int getCounter(long site) {
    return counters.get(site);
  }

  int size() {
    return counters.size();
  }

  /** Returns the sum of all counters. */
  long getIdCount() {
    return counters.values().intStream().asLongStream().sum();
  }

  void clear() {
    counters.clear();
  }

  /** Returns the previous counter. */
  int setCounter(long site, int counter) {
    return counters.put(site, counter);
  }

  void raiseCounter(long site, int counter) {
    if (counter > counters.get(site)) {
      counters.put(site, counter);
    }
  }

  /** Lowers the entry of {@code site} to {@code counter}, or creates it. */
  void lowerCounter(long site, int counter) {
    if (counter < counters.getOrDefault(site, Integer.MAX_VALUE)) {
      counters.put(site, counter);
    }
  }

  /** Returns whether each counter is reached by at least one of the two versions. */
  boolean isCoveredBy(Version first, Version second) {
    for (var iterator = counters.long2IntEntrySet().fastIterator(); iterator.hasNext(); ) {
      Long2IntMap.Entry entry = iterator.next();
      long site = entry.getLongKey();
      if (entry.getIntValue() > first.getCounter(site)
          && entry.getIntValue() > second.getCounter(site)) {
        return false;
      }
    }
    return true;
  }

  /** Visits every entry, also those that are 0. */
  void forEachEntry(SiteConsumer consumer) {
    for (var iterator = counters.long2IntEntrySet().fastIterator(); iterator.hasNext(); ) {
      Long2IntMap.Entry entry = iterator.next();
      consumer.accept(entry.getLongKey(), entry.getIntValue());
    }
  }

  @Override
  public void forEachSite(SiteConsumer consumer) {
    forEachEntry(
        (site, counter) -> {
          if (counter > 0) {
            consumer.accept(site, counter);
          }
        });
  }

  @Override
  public long getDigest() {
    long[] digest = {0};
    forEachEntry((site, counter) -> digest[0] += Version.hashComponent(site, counter));
    return digest[0];
  }
}
