package keel.replication.holding;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import keel.core.ByteWriter;
import keel.core.Hashes;
import keel.core.Version;
import keel.replication.version.Counters;
import keel.replication.wire.Connection;
import keel.replication.wire.Context;
import keel.replication.wire.MessageType;

/**
 * Tells the neighbours in the tree what is durable here, so that they can answer for this device
 * once it has left. The first receipt has the copy id, and a later one only the changed counters.
 */
final class ReceiptSender {
  /** The pause after a receipt is proportional to its size: 100 bytes a second for each link. */
  private static final int MILLIS_PER_BYTE = 10;

  private static final int MAX_PAUSE_MILLIS = 120_000;

  /** What one neighbour has been told. */
  private static final class Recipient {
    Counters counters = new Counters();
    long digest;
    boolean isFetching;
    long dueMillis;
  }

  private final Context context;
  private final CopyKey copy;
  private final Supplier<CompletableFuture<Void>> flusher;
  private final Map<Connection, Recipient> recipients = new HashMap<>();
  private final LongLinkedOpenHashSet recentSites = new LongLinkedOpenHashSet();

  /**
   * The counters at the last receipt, in the order of iteration. They only select the recent sites.
   */
  private final IntArrayList previousCounters = new IntArrayList();

  private boolean isFlushing;

  ReceiptSender(Context context, CopyKey copy, Supplier<CompletableFuture<Void>> flusher) {
    this.context = context;
    this.copy = copy;
    this.flusher = flusher;
  }

  /** {@code fetchingTest} is exact only after the flush. */
  void sendDueReceipts(BooleanSupplier fetchingTest) {
    boolean isFetching = fetchingTest.getAsBoolean();
    recipients.keySet().removeIf(Connection::isClosed);
    // The first changes when a local edit is published, and the second when a deferred one is
    // merged.
    long digest = Hashes.combine(context.version.getDigest(), context.replica.getVersionDigest());
    List<Connection> due = new ArrayList<>();
    for (Connection connection : context.neighbors) {
      Recipient recipient = getRecipient(connection);
      if (connection.isInTree()
          && connection.remote.acceptsEdits()
          && context.getMillis() >= recipient.dueMillis
          && (recipient.digest != digest || recipient.isFetching != isFetching)) {
        due.add(connection);
      }
    }
    if (isFlushing || due.isEmpty()) {
      return;
    }
    long nowMillis = context.scheduler.getWallClockMillis();
    Version version = context.replica.getSendableVersion();
    updateRecentSites(version);
    LongList bucketDigests =
        previousCounters.size() > Receipt.MAX_SITE_COUNT
            ? SiteBuckets.computeDigests(version)
            : LongList.of();
    Map<Connection, Counters> changes = new LinkedHashMap<>();
    due.forEach(
        connection -> changes.put(connection, listChanges(getRecipient(connection), version)));
    isFlushing = true;
    context.awaitResult(
        flusher.get(),
        _ -> {
          isFlushing = false;
          boolean isStillFetching = fetchingTest.getAsBoolean();
          changes.forEach(
              (connection, changed) ->
                  sendReceipt(
                      connection,
                      new Receipt(
                          copy.deviceKey(), nowMillis, isStillFetching, changed, bucketDigests),
                      digest));
        },
        _ -> isFlushing = false);
  }

  private void sendReceipt(Connection connection, Receipt receipt, long digest) {
    Recipient recipient = getRecipient(connection);
    ByteWriter writer = MessageType.RECEIPT.startMessage();
    boolean isFirst = recipient.counters.size() == 0;
    writer.writeByte(isFirst ? 1 : 0);
    if (isFirst) {
      writer.writeLong(copy.copyId());
    }
    receipt.counters().forEachSite(recipient.counters::setCounter);
    receipt.writeTo(writer);
    recipient.digest = digest;
    recipient.isFetching = receipt.isFetching();
    recipient.dueMillis =
        context.getMillis() + Math.min((long) MILLIS_PER_BYTE * writer.size(), MAX_PAUSE_MILLIS);
    connection.sendNow(writer.toByteArray());
  }

  /**
   * The replica lists its sites in the order in which it learned of them, so the oldest are dropped
   * first.
   */
  private void updateRecentSites(Version version) {
    int[] index = {0};
    version.forEachSite(
        (site, counter) -> {
          if (index[0] == previousCounters.size()) {
            previousCounters.add(0);
          }
          if (previousCounters.set(index[0]++, counter) != counter
              && recentSites.addAndMoveToLast(site)
              && recentSites.size() > Receipt.MAX_SITE_COUNT) {
            recentSites.removeFirstLong();
          }
        });
  }

  /** Includes each site that {@code recipient} was told of, so none of its counters is outdated. */
  private Counters listChanges(Recipient recipient, Version version) {
    if (recipient.counters.size() > 2 * Receipt.MAX_SITE_COUNT) {
      recipient.counters = new Counters();
    }
    Counters changed = new Counters();
    LongConsumer addIfChanged =
        site -> {
          if (version.getCounter(site) != recipient.counters.getCounter(site)) {
            changed.setCounter(site, version.getCounter(site));
          }
        };
    recentSites.forEach(addIfChanged);
    recipient.counters.forEachSite((site, _) -> addIfChanged.accept(site));
    return changed;
  }

  private Recipient getRecipient(Connection connection) {
    return recipients.computeIfAbsent(connection, _ -> new Recipient());
  }
}
