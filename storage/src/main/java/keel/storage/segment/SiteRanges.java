package keel.storage.segment;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.IntSupplier;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.Edit;
import keel.core.EditRange;
import keel.core.FixedVersion;
import keel.core.Id;
import keel.core.Version;

/**
 * A set of edits, as one non-empty counter range for each site. Not thread-safe.
 *
 * <p>Encoding: for each site, its id (8 bytes), then as varints the counter before the range and
 * the length of the range.
 */
public final class SiteRanges {
  /** The counters above {@code from}, up to and including {@code to}. */
  private static final class Range {
    int from;
    int to;

    Range(int from, int to) {
      this.from = from;
      this.to = to;
    }
  }

  /** Receives the counters above {@code from}, up to and including {@code to}. */
  public interface RangeConsumer {
    void accept(long site, int from, int to);
  }

  /** A copy that reaches this size reserves its whole capacity; see {@link Version#countSites}. */
  private static final int LARGE_SITE_COUNT = 1024;

  private final Long2ObjectOpenHashMap<Range> ranges = new Long2ObjectOpenHashMap<>();

  /** Returns the edits that are in {@code to} and not in {@code from}. */
  public static SiteRanges subtract(Version to, Version from) {
    SiteRanges difference = new SiteRanges();
    to.forEachSite(
        (site, counter) ->
            difference.copyRange(site, from.getCounter(site), counter, to::countSites));
    return difference;
  }

  public static SiteRanges of(EditRange range) {
    return subtract(range.to(), range.from());
  }

  public static SiteRanges decode(byte[] encoded) {
    SiteRanges decoded = new SiteRanges();
    decoded.addEncoded(encoded);
    return decoded;
  }

  /** Returns those of {@code ids} that the {@code encoded} ranges include. */
  public static NavigableSet<Id> selectIds(byte[] encoded, NavigableSet<Id> ids) {
    NavigableSet<Id> selected = new TreeSet<>();
    for (ByteReader reader = new ByteReader(encoded); reader.hasRemaining(); ) {
      Id before = new Id(reader.readLong(), reader.readInt(Edit.MAX_COUNTER));
      long last = before.counter() + reader.readVarint();
      for (Id next = ids.higher(before);
          next != null && next.site() == before.site() && next.counter() <= last;
          next = ids.higher(next)) {
        selected.add(next);
      }
    }
    return selected;
  }

  /** Calls {@link #addRange} for each of the {@code encoded} ranges. */
  public void addEncoded(byte[] encoded) {
    EncodedRanges source = new EncodedRanges(encoded);
    IntSupplier maxSiteCount = source::getMaxSiteCount;
    source.forEachRange((site, from, to) -> copyRange(site, from, to, maxSiteCount));
  }

  public byte[] encode() {
    ByteWriter writer = new ByteWriter(ranges.size() * 16);
    forEachRange((site, from, to) -> EncodedRanges.writeRange(writer, site, from, to));
    return writer.toByteArray();
  }

  public void forEachRange(RangeConsumer consumer) {
    ranges.forEach((site, range) -> consumer.accept(site, range.from, range.to));
  }

  public boolean isEmpty() {
    return ranges.isEmpty();
  }

  /** Also shrinks a large table, since each later traversal would scan its whole capacity. */
  public void clear() {
    ranges.clear();
    ranges.trim(LARGE_SITE_COUNT);
  }

  /** Returns whether {@code version} holds every range. */
  public boolean isCoveredBy(Version version) {
    for (Long2ObjectMap.Entry<Range> entry : ranges.long2ObjectEntrySet()) {
      if (entry.getValue().to > version.getCounter(entry.getLongKey())) {
        return false;
      }
    }
    return true;
  }

  /** Adds a range, or extends the range of {@code site} to {@code to}. */
  public void addRange(long site, int from, int to) {
    if (to > from) {
      Range range = ranges.get(site);
      if (range == null) {
        ranges.put(site, new Range(from, to));
      } else {
        range.to = Math.max(range.to, to);
      }
    }
  }

  /** As {@link #addRange}, but also extends the range of {@code site} down to {@code from}. */
  public void includeRange(long site, int from, int to) {
    addRange(site, from, to);
    Range range = ranges.get(site);
    if (to > from && range != null) {
      range.from = Math.min(range.from, from);
    }
  }

  public void addEdit(Edit edit) {
    addRange(edit.site(), edit.firstCounter() - 1, edit.lastCounter());
  }

  /** Returns whether {@code site} has no range, or one that ends at {@code counter}. */
  private boolean isContinuedAt(long site, int counter) {
    Range range = ranges.get(site);
    return range == null || range.to == counter;
  }

  /** Returns whether the union with {@code next} has no gap in any site. */
  public boolean isContinuedBy(SiteRanges next) {
    return next.ranges.long2ObjectEntrySet().stream()
        .allMatch(entry -> isContinuedAt(entry.getLongKey(), entry.getValue().from));
  }

  public boolean contains(Edit edit) {
    Range range = ranges.get(edit.site());
    return range != null && range.from < edit.lastCounter() && edit.lastCounter() <= range.to;
  }

  /** Returns the first counter of {@code site}, or 0. */
  public int getFirstCounter(long site) {
    Range range = ranges.get(site);
    return range == null ? 0 : range.from + 1;
  }

  /** Returns the last counter of {@code site}, or 0. */
  public int getLastCounter(long site) {
    Range range = ranges.get(site);
    return range == null ? 0 : range.to;
  }

  /** Removes {@code edit} and returns true if it holds the first counter of its site's range. */
  public boolean removeIfNext(Edit edit) {
    Range range = ranges.get(edit.site());
    if (range == null || edit.lastCounter() <= range.from || edit.firstCounter() > range.from + 1) {
      return false;
    }
    removePrefix(edit.site(), edit.lastCounter());
    return true;
  }

  /** Removes the counters of each site up to the last one in {@code other}. */
  public void removePrefixes(SiteRanges other) {
    other.ranges.forEach((site, range) -> removePrefix(site, range.to));
  }

  /** Removes the counters of each site from the first one in {@code other} on. */
  public void removeSuffixes(SiteRanges other) {
    other.forEachRange((site, from, _) -> removeSuffix(site, from));
  }

  /** Removes the counters of {@code site} above {@code counter}. */
  public void removeSuffix(long site, int counter) {
    Range range = ranges.remove(site);
    if (range != null) {
      addRange(site, range.from, Math.min(range.to, counter));
    }
  }

  /** Removes and returns the counters that {@code version} holds. */
  public SiteRanges takePrefixes(Version version) {
    SiteRanges taken = new SiteRanges();
    forEachRange(
        (site, from, to) ->
            taken.copyRange(site, from, Math.min(to, version.getCounter(site)), ranges::size));
    removePrefixes(taken);
    return taken;
  }

  /** Returns the digest after these edits of a version that has {@code digest} before them. */
  public long addToDigest(long digest) {
    long[] sum = {digest};
    forEachRange(
        (site, from, to) ->
            sum[0] += Version.hashComponent(site, to) - Version.hashComponent(site, from));
    return sum[0];
  }

  public long countCounters() {
    long counterCount = 0;
    for (Range range : ranges.values()) {
      counterCount += range.to - range.from;
    }
    return counterCount;
  }

  /** Returns the number of counters that are both here and in the {@code encoded} ranges. */
  public long countOverlap(byte[] encoded) {
    long counterCount = 0;
    for (ByteReader reader = new ByteReader(encoded); reader.hasRemaining(); ) {
      Range range = ranges.get(reader.readLong());
      long from = reader.readVarint();
      long to = from + reader.readVarint();
      if (range != null) {
        counterCount += Math.max(0, Math.min(to, range.to) - Math.max(from, range.from));
      }
    }
    return counterCount;
  }

  public EditRange toEditRange() {
    FixedVersion.Builder from = new FixedVersion.Builder(ranges.size());
    FixedVersion.Builder to = new FixedVersion.Builder(ranges.size());
    ranges.forEach(
        (site, range) -> {
          from.accept(site, range.from);
          to.accept(site, range.to);
        });
    return new EditRange(from.build(), to.build());
  }

  private void copyRange(long site, int from, int to, IntSupplier sourceSiteCount) {
    if (to > from && ranges.size() == LARGE_SITE_COUNT && !ranges.containsKey(site)) {
      ranges.ensureCapacity(LARGE_SITE_COUNT + sourceSiteCount.getAsInt());
    }
    addRange(site, from, to);
  }

  private void removePrefix(long site, int counter) {
    Range range = ranges.get(site);
    if (range != null) {
      range.from = Math.max(range.from, counter);
      if (range.from >= range.to) {
        ranges.remove(site);
      }
    }
  }
}
