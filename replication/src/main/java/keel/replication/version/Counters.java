package keel.replication.version;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.Edit;
import keel.core.Version;

/** A counter for each of a few sites. Unlike most versions, it need not be causally closed. */
public final class Counters implements Version {
  private final Long2IntOpenHashMap counters;

  public Counters() {
    this(4);
  }

  public Counters(int expectedSiteCount) {
    counters = new Long2IntOpenHashMap(expectedSiteCount);
  }

  public static Counters copyOf(Version version) {
    Counters copy = new Counters(version.countSites());
    version.forEachSite(copy::raiseCounter);
    return copy;
  }

  public static Counters readFrom(ByteReader reader) {
    int siteCount = reader.readCount();
    Counters result = new Counters(siteCount);
    for (int count = siteCount; count > 0; count--) {
      result.setCounter(reader.readLong(), reader.readInt(Edit.MAX_COUNTER));
    }
    return result;
  }

  public void writeTo(ByteWriter writer) {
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

  public int size() {
    return counters.size();
  }

  /** Returns the previous counter. */
  public int setCounter(long site, int counter) {
    return counters.put(site, counter);
  }

  public void raiseCounter(long site, int counter) {
    if (counter > counters.get(site)) {
      counters.put(site, counter);
    }
  }

  /** Returns a copy in which no counter exceeds its entry in {@code bounds}, if it has one. */
  public Counters limitTo(Counters bounds) {
    Counters limited = new Counters(size());
    forEachSite(
        (site, counter) ->
            limited.raiseCounter(
                site, Math.min(counter, bounds.counters.getOrDefault(site, counter))));
    return limited;
  }

  public boolean hasCommonSite(Counters other) {
    return counters.keySet().longStream().anyMatch(other.counters::containsKey);
  }

  /** Returns the highest counter of {@code site} in any of {@code versions}. */
  static int findMaxCounter(long site, Version... versions) {
    int counter = 0;
    for (Version version : versions) {
      counter = Math.max(counter, version.getCounter(site));
    }
    return counter;
  }

  /** Returns whether each counter is reached by at least one of {@code versions}. */
  public boolean isCoveredBy(Version... versions) {
    for (var iterator = counters.long2IntEntrySet().fastIterator(); iterator.hasNext(); ) {
      Long2IntMap.Entry entry = iterator.next();
      if (entry.getIntValue() > findMaxCounter(entry.getLongKey(), versions)) {
        return false;
      }
    }
    return true;
  }

  /** Visits every entry, also those that are 0. */
  public void forEachEntry(SiteConsumer consumer) {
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
