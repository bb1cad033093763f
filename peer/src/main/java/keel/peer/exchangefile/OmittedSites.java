package keel.peer.exchangefile;

import it.unimi.dsi.fastutil.longs.LongList;
import java.util.BitSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import keel.core.Edit;
import keel.core.Version;
import keel.replication.holding.Receipt;
import keel.replication.holding.SiteBuckets;
import keel.replication.version.Counters;

/**
 * Recovers the counters that a receipt omits. Those sites had long been unchanged, so this peer
 * probably once had the same counters. It takes back its edits, the latest first, until the digest
 * of each bucket equals the receipt's. The omitted sites of a bucket that never matches count as 0.
 */
final class OmittedSites {
  private final Receipt receipt;
  private final Counters candidates;
  private final long[] digests;
  private final BitSet unmatchedBuckets = new BitSet();

  private OmittedSites(Receipt receipt, Version own) {
    this.receipt = receipt;
    candidates = Counters.copyOf(own);
    receipt.counters().forEachSite(candidates::setCounter);
    digests = SiteBuckets.computeDigests(candidates).toLongArray();
    for (int bucket = 0; bucket < digests.length; bucket++) {
      compareBucket(bucket);
    }
  }

  /**
   * Returns a lower bound of the version of the device of {@code receipt}.
   *
   * @param backwardScan reports the edits of {@code own}, the latest first, while its argument
   *     returns true
   */
  static Counters recoverCounters(
      Receipt receipt, Version own, Consumer<Predicate<Edit>> backwardScan) {
    Counters recovered = Counters.copyOf(receipt.counters());
    if (receipt.bucketDigests().isEmpty()) {
      return recovered;
    }
    OmittedSites search = new OmittedSites(receipt, own);
    if (!search.unmatchedBuckets.isEmpty()) {
      backwardScan.accept(search::removeEdit);
    }
    search.candidates.forEachSite(
        (site, counter) -> {
          if (!search.unmatchedBuckets.get(SiteBuckets.getBucket(site))) {
            recovered.setCounter(site, counter);
          }
        });
    return recovered;
  }

  /** Returns whether a bucket is still unmatched. */
  private boolean removeEdit(Edit edit) {
    long site = edit.site();
    int bucket = SiteBuckets.getBucket(site);
    int counter = edit.firstCounter() - 1;
    if (unmatchedBuckets.get(bucket)
        && receipt.counters().getCounter(site) == 0
        && counter < candidates.getCounter(site)) {
      digests[bucket] +=
          Version.hashComponent(site, counter)
              - Version.hashComponent(site, candidates.setCounter(site, counter));
      compareBucket(bucket);
    }
    return !unmatchedBuckets.isEmpty();
  }

  private void compareBucket(int bucket) {
    LongList expected = receipt.bucketDigests();
    unmatchedBuckets.set(bucket, digests[bucket] != expected.getLong(bucket));
  }
}
