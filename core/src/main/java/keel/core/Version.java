package keel.core;

/** A causally closed set of edits, as the highest counter held for each site. */
public interface Version {
  /** Receives one component of a version. */
  interface SiteConsumer {
    void accept(long site, int counter);
  }

  /** Returns the highest counter held for {@code site}, or 0. */
  int getCounter(long site);

  /** Visits each site whose counter is positive, in no defined order. */
  void forEachSite(SiteConsumer consumer);

  /**
   * Returns the sum of {@link #hashComponent} over all sites. A document's version takes constant
   * time.
   */
  long getDigest();

  /**
   * Returns the number of sites. A hash table that grows while it is filled in the order of a
   * larger one takes quadratic time, so each copy reserves this capacity.
   */
  default int countSites() {
    int[] siteCount = {0};
    forEachSite((_, _) -> siteCount[0]++);
    return siteCount[0];
  }

  /** Returns whether the edit that created {@code id} is in this version. */
  default boolean contains(Id id) {
    return id.counter() <= getCounter(id.site());
  }

  /** Returns the contribution of one site to {@link #getDigest}; 0 if {@code counter} is 0. */
  static long hashComponent(long site, int counter) {
    return counter == 0 ? 0 : Hashes.combine(site, counter);
  }
}
