package keel.replication.holding;

import it.unimi.dsi.fastutil.longs.LongList;
import keel.core.Hashes;
import keel.core.Version;

/** Divides site ids into buckets, so that two versions can be compared in parts. */
public final class SiteBuckets {
  public static final int BUCKET_COUNT = 32;

  private SiteBuckets() {}

  public static int getBucket(long site) {
    return Math.floorMod(Hashes.mix(site), BUCKET_COUNT);
  }

  /** Returns, for each bucket, the sum of {@link Version#hashComponent} over its sites. */
  public static LongList computeDigests(Version version) {
    long[] digests = new long[BUCKET_COUNT];
    version.forEachSite(
        (site, counter) -> digests[getBucket(site)] += Version.hashComponent(site, counter));
    return LongList.of(digests);
  }
}
