package keel.replication.stream;

import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import keel.core.Difference;
import keel.core.Version;
import keel.replication.version.Counters;
import keel.replication.version.EditRanges;
import keel.replication.wire.Connection;
import org.jspecify.annotations.Nullable;

/**
 * The downloaded and forwarded differences that wait for their merge. The causal predecessors of
 * each are merged, or earlier in the queue.
 */
public final class MergeQueue {
  /** A composition that adds fewer edits costs more in its log and history gap than in them. */
  private static final int MIN_LARGE_EDIT_COUNT = 128;

  /** One is being merged, and the next is ready. */
  private static final int MAX_SMALL_COUNT = 2;

  /** A forwarded composition may have this many times the ids that a peer lacks of it. */
  private static final int MAX_FORWARDED_OVERHEAD = 4;

  /** One difference. */
  static final class Entry {
    /** Grows by 1 with each entry. */
    final long sequence;

    final Difference difference;

    /** The counters that the version reaches with it. */
    final Counters end;

    /**
     * For some sites, a counter above which it depends on no edit. A laptop's backlog can so pass
     * the live edits that wait in a stream.
     */
    final Counters bounds;

    /** The neighbour that has merged it, or null if it was forwarded before that. */
    final @Nullable Connection source;

    final CompletableFuture<Void> removal = new CompletableFuture<>();

    /** Completes with the first failure that makes the queue wait for a retry. */
    final CompletableFuture<Throwable> firstFailure = new CompletableFuture<>();

    /** The merge that the replica runs in the background, once it is started. */
    @Nullable CompletableFuture<Void> merge;

    long startMillis;

    /** The ids that it added to the version and the queue when it was queued. */
    long idCount;

    private boolean isSmall;

    private Entry(
        long sequence, Difference difference, Counters bounds, @Nullable Connection source) {
      this.sequence = sequence;
      this.bounds = bounds;
      this.difference = difference;
      this.end = Counters.copyOf(EditRanges.computeRange(difference).to());
      this.source = source;
    }
  }

  final ArrayDeque<Entry> entries = new ArrayDeque<>();

  private final Version mergedVersion;
  private Counters version = new Counters();
  private long editCount;
  private long idCount;
  private long addedCount;
  private int smallCount;

  MergeQueue(Version mergedVersion) {
    this.mergedVersion = mergedVersion;
  }

  /** Returns the counters that the version reaches once all entries are merged. */
  public Version getVersion() {
    return version;
  }

  /** Returns the number of sites of {@link #getVersion}. */
  public int getSiteCount() {
    return version.size();
  }

  /** Returns the ids that the entries added to the version and the queue when they were queued. */
  public long getIdCount() {
    return idCount;
  }

  /** Returns a number that grows whenever an entry is added or removed. */
  long getChangeCount() {
    return 2 * addedCount - entries.size();
  }

  public long getEditCount() {
    return editCount;
  }

  /**
   * Returns whether the peer should take no further small difference. What it lacks then
   * accumulates at its neighbours, and comes as one part.
   */
  public boolean isSaturated() {
    return smallCount >= MAX_SMALL_COUNT;
  }

  /** Returns whether {@code composition} is small for a peer that lacks {@code idCount} ids. */
  static boolean isSmall(Difference.Composition composition, long idCount) {
    return composition.editCount() > 0
        && (double) composition.editCount() * (double) idCount
            < (double) MIN_LARGE_EDIT_COUNT * (double) EditRanges.countIds(composition.range());
  }

  /**
   * Returns whether to forward {@code composition} to a peer that lacks {@code idCount} of its ids.
   * A few edits are better downloaded from a peer that has merged and trimmed it.
   */
  static boolean isWorthForwarding(Difference.Composition composition, long idCount) {
    return idCount * MAX_FORWARDED_OVERHEAD > EditRanges.countIds(composition.range());
  }

  Entry addEntry(Difference difference, Counters bounds, @Nullable Connection source) {
    Entry entry = new Entry(++addedCount, difference, bounds, source);
    entries.add(entry);
    entry.idCount = EditRanges.countIds(EditRanges.subtract(entry.end, mergedVersion, version));
    idCount += entry.idCount;
    entry.isSmall =
        difference instanceof Difference.Composition composition
            && isSmall(composition, entry.idCount);
    smallCount += entry.isSmall ? 1 : 0;
    entry.end.forEachSite(version::raiseCounter);
    editCount += difference.editCount();
    return entry;
  }

  void removeFirstEntry() {
    Entry removed = entries.remove();
    idCount -= removed.idCount;
    smallCount -= removed.isSmall ? 1 : 0;
    editCount -= removed.difference.editCount();
    if (entries.isEmpty()) {
      version = new Counters();
    }
    removed.removal.complete(null);
  }

  /** Returns the counters of the entries before {@code entry}, on which it may depend. */
  Counters collectPredecessors(Entry entry) {
    Counters counters = new Counters();
    entries.stream()
        .takeWhile(earlier -> earlier != entry)
        .forEach(earlier -> earlier.end.forEachSite(counters::raiseCounter));
    return counters;
  }
}
