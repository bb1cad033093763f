package keel.core;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntMaps;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;

/** An immutable version. */
public final class FixedVersion implements Version {
  public static final FixedVersion EMPTY = new Builder().build();

  /** Collects the highest counter of each site, for one version. */
  public static final class Builder implements SiteConsumer {
    private final Long2IntMap counters;
    private long digest;

    public Builder() {
      counters = new Long2IntOpenHashMap();
    }

    public Builder(int expectedSiteCount) {
      counters = new Long2IntOpenHashMap(expectedSiteCount);
    }

    @Override
    public void accept(long site, int counter) {
      int previous = counters.get(site);
      if (counter > previous) {
        counters.put(site, counter);
        digest += Version.hashComponent(site, counter) - Version.hashComponent(site, previous);
      }
    }

    public FixedVersion build() {
      return new FixedVersion(counters, digest);
    }
  }

  private final Long2IntMap counters;
  private final long digest;

  private FixedVersion(Long2IntMap counters, long digest) {
    this.counters = counters;
    this.digest = digest;
  }

  public static FixedVersion copyOf(Version version) {
    Builder builder = new Builder(version.countSites());
    version.forEachSite(builder);
    return builder.build();
  }

  @Override
  public int getCounter(long site) {
    return counters.get(site);
  }

  @Override
  public void forEachSite(SiteConsumer consumer) {
    Long2IntMaps.fastForEach(
        counters, entry -> consumer.accept(entry.getLongKey(), entry.getIntValue()));
  }

  @Override
  public long getDigest() {
    return digest;
  }
}
