package keel.replication.version;

import keel.core.Hashes;
import keel.core.Version;

/**
 * A version as a hash trie with a digest at each node, so that two peers find the sites on which
 * they differ without listing the others. A <i>prefix</i> of depth {@code d} is the first {@code d}
 * hexadecimal digits of the hash of a site.
 *
 * <p>The trie is implicit. The sites are in a table with linear probing from the leading bits of
 * their hashes, so those of a prefix are adjacent. Only the prefixes of {@link #BUCKET_DEPTH} store
 * a digest; that of a shorter prefix is their sum, and that of a longer one is computed from its
 * sites. Owned by one thread.
 */
public final class VersionTree implements Version {
  public static final int DIGIT_BITS = 4;
  public static final int FANOUT = 1 << DIGIT_BITS;
  public static final int MAX_DEPTH = 7;
  private static final int BUCKET_DEPTH = 3;
  private static final int BUCKET_COUNT = 1 << (BUCKET_DEPTH * DIGIT_BITS);
  private static final int MIN_SLOT_COUNT = 16;

  private final long[] bucketDigests = new long[BUCKET_COUNT];
  private final int[] bucketSiteCounts = new int[BUCKET_COUNT];
  private long[] sites = new long[MIN_SLOT_COUNT];

  /** The counter of an empty slot is 0. At least a quarter of the slots are empty. */
  private int[] counters = new int[MIN_SLOT_COUNT];

  private int siteCount;
  private long idCount;
  private long digest;

  private SiteConsumer listener = (_, _) -> {};

  /** Makes {@code listener} get each counter that is raised. */
  public void setListener(SiteConsumer listener) {
    this.listener = listener;
  }

  /** Returns the sum of all counters. */
  public long getIdCount() {
    return idCount;
  }

  @Override
  public long getDigest() {
    return digest;
  }

  @Override
  public int getCounter(long site) {
    return counters[findSlot(site)];
  }

  /** Raises the counter of {@code site} to at least {@code counter}. */
  public void raiseCounter(long site, int counter) {
    int slot = findSlot(site);
    int previous = counters[slot];
    if (counter <= previous) {
      return;
    }
    sites[slot] = site;
    counters[slot] = counter;
    idCount += counter - previous;
    long change = Version.hashComponent(site, counter) - Version.hashComponent(site, previous);
    int bucket = getPrefix(site, BUCKET_DEPTH);
    digest += change;
    bucketDigests[bucket] += change;
    if (previous == 0) {
      bucketSiteCounts[bucket]++;
      reserveSlots(++siteCount);
    }
    listener.accept(site, counter);
  }

  /** Raises each counter to at least that of {@code version}. */
  public void raiseCounters(Version version) {
    int[] count = {0};
    version.forEachSite((_, _) -> count[0]++);
    reserveSlots(count[0]);
    version.forEachSite(this::raiseCounter);
  }

  @Override
  public void forEachSite(SiteConsumer consumer) {
    forEachSite(0, 0, consumer);
  }

  /** Visits the sites under a prefix. */
  public void forEachSite(int depth, int prefix, SiteConsumer consumer) {
    int shift = (MAX_DEPTH - depth) * DIGIT_BITS;
    int first = getHomeSlot(prefix << shift);
    int last = getHomeSlot(((prefix + 1) << shift) - 1);
    // Probing may have put a site behind the last home slot, but not behind an empty slot.
    for (int index = first; index < first + counters.length; index++) {
      int slot = index < counters.length ? index : index - counters.length;
      if (counters[slot] == 0) {
        if (index >= last) {
          break;
        }
      } else if (getPrefix(sites[slot], depth) == prefix) {
        consumer.accept(sites[slot], counters[slot]);
      }
    }
  }

  /** Returns the number of sites under a prefix. */
  public int countSites(int depth, int prefix) {
    int[] count = {0};
    if (depth > BUCKET_DEPTH) {
      forEachSite(depth, prefix, (_, _) -> count[0]++);
    } else {
      int shift = (BUCKET_DEPTH - depth) * DIGIT_BITS;
      for (int bucket = prefix << shift; bucket < (prefix + 1) << shift; bucket++) {
        count[0] += bucketSiteCounts[bucket];
      }
    }
    return count[0];
  }

  /** Returns the digests of the prefixes that extend {@code prefix} by one digit. */
  public long[] getChildDigests(int depth, int prefix) {
    long[] digests = new long[FANOUT];
    if (depth >= BUCKET_DEPTH) {
      forEachSite(
          depth,
          prefix,
          (site, counter) ->
              digests[getPrefix(site, depth + 1) % FANOUT] += Version.hashComponent(site, counter));
    } else {
      int shift = (BUCKET_DEPTH - depth) * DIGIT_BITS;
      for (int bucket = prefix << shift; bucket < (prefix + 1) << shift; bucket++) {
        digests[(bucket >> (shift - DIGIT_BITS)) % FANOUT] += bucketDigests[bucket];
      }
    }
    return digests;
  }

  /** Returns the slot that holds {@code site}, or the empty one that would. */
  private int findSlot(long site) {
    int slot = getHomeSlot(getPrefix(site, MAX_DEPTH));
    while (counters[slot] != 0 && sites[slot] != site) {
      slot = slot + 1 == counters.length ? 0 : slot + 1;
    }
    return slot;
  }

  /** Scales a prefix of {@link #MAX_DEPTH} to the table, which preserves the order of prefixes. */
  private int getHomeSlot(int prefix) {
    return (int) (((long) prefix * counters.length) >>> (MAX_DEPTH * DIGIT_BITS));
  }

  private void reserveSlots(int expectedSiteCount) {
    if (4L * expectedSiteCount <= 3L * counters.length) {
      return;
    }
    long[] previousSites = sites;
    int[] previousCounters = counters;
    sites = new long[expectedSiteCount + expectedSiteCount * 2 / 3];
    counters = new int[sites.length];
    for (int index = 0; index < previousSites.length; index++) {
      if (previousCounters[index] != 0) {
        int slot = findSlot(previousSites[index]);
        sites[slot] = previousSites[index];
        counters[slot] = previousCounters[index];
      }
    }
  }

  private static int getPrefix(long site, int depth) {
    return depth == 0 ? 0 : (int) (Hashes.mix(site) >>> (Long.SIZE - depth * DIGIT_BITS));
  }
}
