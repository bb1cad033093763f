package keel.core.state;

import java.util.Arrays;
import keel.core.Version;

/** The highest counter held for each site of a {@link SiteTable}. */
public final class VersionVector implements Version {
  private final SiteTable sites;
  private int[] counters = new int[16];
  private long digest;

  public VersionVector(SiteTable sites) {
    this.sites = sites;
  }

  public VersionVector copy(SiteTable view) {
    VersionVector copy = new VersionVector(view);
    copy.assignFrom(this);
    return copy;
  }

  public void assignFrom(VersionVector source) {
    counters = source.counters.clone();
    digest = source.digest;
  }

  public int getCounterAt(int siteIndex) {
    return siteIndex < counters.length ? counters[siteIndex] : 0;
  }

  public void setCounterAt(int siteIndex, int counter) {
    if (siteIndex >= counters.length) {
      counters = Arrays.copyOf(counters, 2 * siteIndex);
    }
    long site = sites.getSite(siteIndex);
    digest +=
        Version.hashComponent(site, counter) - Version.hashComponent(site, counters[siteIndex]);
    counters[siteIndex] = counter;
  }

  public boolean containsPacked(long id) {
    return PackedIds.getCounter(id) <= getCounterAt(PackedIds.getSiteIndex(id));
  }

  @Override
  public int getCounter(long site) {
    int index = sites.findIndex(site);
    return index < 0 ? 0 : getCounterAt(index);
  }

  @Override
  public void forEachSite(SiteConsumer consumer) {
    for (int index = 1; index < counters.length; index++) {
      if (counters[index] > 0) {
        consumer.accept(sites.getSite(index), counters[index]);
      }
    }
  }

  @Override
  public long getDigest() {
    return digest;
  }
}
