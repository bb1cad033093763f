package keel.storage.segment;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.function.LongPredicate;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.Edit;
import keel.core.EditRange;
import keel.core.Version;
import org.jspecify.annotations.Nullable;

/**
 * Reads and changes {@link SiteRanges} in their encoding, in one sequential pass. A history gap can
 * name every past site, and decoding it for each fetched part would stall the owner thread.
 * Thread-safe.
 */
public final class EncodedRanges {
  /** Fewer lookups than this cost less as passes than an index does. */
  private static final int MAX_UNINDEXED_LOOKUP_COUNT = 8;

  private final byte[] encoded;

  /**
   * The counter before each site's range in the high half, and its last counter in the low half.
   */
  private @Nullable Long2LongMap boundsBySite;

  private int lookupCount;

  public EncodedRanges(byte[] encoded) {
    this.encoded = encoded;
  }

  /** Returns the ranges of the sites that pass {@code isSelected}. */
  public SiteRanges selectSites(LongPredicate isSelected) {
    SiteRanges selected = new SiteRanges();
    forEachRange(
        (site, from, to) -> {
          if (isSelected.test(site)) {
            selected.addRange(site, from, to);
          }
        });
    return selected;
  }

  /** Returns the encoding after {@link SiteRanges#removePrefixes}. */
  public byte[] encodeWithoutPrefixes(SiteRanges prefixes) {
    ByteWriter writer = new ByteWriter(encoded.length + 64);
    forEachRange(
        (site, from, to) -> {
          int start = Math.max(from, prefixes.getLastCounter(site));
          if (start < to) {
            writeRange(writer, site, start, to);
          }
        });
    return writer.toByteArray();
  }

  /** As {@link SiteRanges#isCoveredBy}. */
  public boolean isCoveredBy(Version version) {
    boolean[] isCovered = {true};
    forEachRange((site, _, to) -> isCovered[0] = isCovered[0] && to <= version.getCounter(site));
    return isCovered[0];
  }

  /** Returns a view, in constant time. */
  public EditRange toEditRange() {
    return new EditRange(new Bound(false), new Bound(true));
  }

  static void writeRange(ByteWriter writer, long site, int from, int to) {
    writer.writeLong(site);
    writer.writeVarint(from);
    writer.writeVarint(to - from);
  }

  /** Returns an upper bound of the number of sites. */
  int getMaxSiteCount() {
    return encoded.length / (Long.BYTES + 2);
  }

  void forEachRange(SiteRanges.RangeConsumer consumer) {
    for (ByteReader reader = new ByteReader(encoded); reader.hasRemaining(); ) {
      long site = reader.readLong();
      int from = reader.readInt(Edit.MAX_COUNTER);
      consumer.accept(site, from, from + reader.readInt(Edit.MAX_COUNTER - from));
    }
  }

  private synchronized long findBounds(long site) {
    if (boundsBySite != null) {
      return boundsBySite.get(site);
    }
    boolean indexesAll = ++lookupCount > MAX_UNINDEXED_LOOKUP_COUNT;
    Long2LongMap bounds = new Long2LongOpenHashMap(indexesAll ? getMaxSiteCount() : 1);
    forEachRange(
        (other, from, to) -> {
          if (indexesAll || other == site) {
            bounds.put(other, (long) from << Integer.SIZE | to);
          }
        });
    boundsBySite = indexesAll ? bounds : null;
    return bounds.get(site);
  }

  private final class Bound implements Version {
    private final boolean isUpper;

    Bound(boolean isUpper) {
      this.isUpper = isUpper;
    }

    @Override
    public int getCounter(long site) {
      return (int) (findBounds(site) >>> (isUpper ? 0 : Integer.SIZE));
    }

    @Override
    public void forEachSite(SiteConsumer consumer) {
      forEachRange(
          (site, from, to) -> {
            if (isUpper || from > 0) {
              consumer.accept(site, isUpper ? to : from);
            }
          });
    }

    @Override
    public long getDigest() {
      long[] digest = {0};
      forEachSite((site, counter) -> digest[0] += Version.hashComponent(site, counter));
      return digest[0];
    }
  }
}
