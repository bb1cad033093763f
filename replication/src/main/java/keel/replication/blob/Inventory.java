package keel.replication.blob;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.MalformedDataException;
import keel.replication.version.Counters;
import keel.replication.version.VersionExchange;
import keel.replication.version.VersionTree;
import keel.replication.wire.Connection;
import keel.replication.wire.Context;
import keel.replication.wire.MessageType;
import org.jspecify.annotations.Nullable;

/**
 * Which blobs this peer stores, and which others its neighbours do. A new link gets one digest, and
 * then each further key. If the digests differ on a link that is a source of downloads, the peers
 * compare their sets as they do versions, with a key for a site.
 */
final class Inventory {
  private static final long RETRY_MILLIS = 30_000;

  private static final class Neighbor {
    /** What it stores and this peer lacks, in the order of the announcements. */
    final LongLinkedOpenHashSet offeredKeys = new LongLinkedOpenHashSet();

    /** Its unsent blobs, until this peer has listed its own. */
    final LongArrayList unconfirmedKeys = new LongArrayList();

    /** The digest and the size of its set when the link opened. */
    long digest;

    int blobCount;

    long comparisonMillis = Long.MAX_VALUE;
    @Nullable VersionExchange comparison;
  }

  private final Context context;
  private final Long2ObjectOpenHashMap<String> hashesByKey = new Long2ObjectOpenHashMap<>();
  private final LongLinkedOpenHashSet unsentKeys = new LongLinkedOpenHashSet();
  private final Map<Connection, Neighbor> neighbors = new LinkedHashMap<>();
  private VersionTree tree = new VersionTree();

  /** Null until the stored blobs are listed. */
  private @Nullable Consumer<String> sentListener;

  Inventory(Context context) {
    this.context = context;
  }

  /**
   * Call it once the stored blobs are added. {@code onSent} gets each hash that ceases to be
   * unsent.
   */
  void start(Consumer<String> onSent) {
    sentListener = onSent;
    for (Connection connection : context.neighbors) {
      greetNeighbor(connection);
      confirmKeys(connection);
      connection.flush();
    }
  }

  @Nullable String findHash(long key) {
    return hashesByKey.get(key);
  }

  List<String> listHashes() {
    return List.copyOf(hashesByKey.values());
  }

  boolean isStored(long key) {
    return hashesByKey.containsKey(key);
  }

  int countUnsentBlobs() {
    return unsentKeys.size();
  }

  /** Counts the blobs that {@code referencedKeys} or a neighbour has and this peer lacks. */
  int countMissingBlobs(long[] referencedKeys) {
    LongOpenHashSet missing = new LongOpenHashSet();
    Arrays.stream(referencedKeys).filter(key -> !isStored(key)).forEach(missing::add);
    int minCount = 0;
    for (Neighbor neighbor : neighbors.values()) {
      missing.addAll(neighbor.offeredKeys);
      minCount = Math.max(minCount, neighbor.blobCount - hashesByKey.size());
    }
    return Math.max(minCount, missing.size());
  }

  boolean lacksBlobs() {
    return neighbors.values().stream()
        .anyMatch(
            neighbor -> !neighbor.offeredKeys.isEmpty() || neighbor.blobCount > hashesByKey.size());
  }

  LongLinkedOpenHashSet getOfferedKeys(Connection connection) {
    return getNeighbor(connection).offeredKeys;
  }

  void addBlob(String hash, boolean isUnsent) {
    long key = BlobKeys.parseKey(hash);
    if (isStored(key)) {
      return;
    }
    hashesByKey.put(key, hash);
    tree.raiseCounter(key, 1);
    if (isUnsent) {
      unsentKeys.add(key);
    }
    neighbors.values().forEach(neighbor -> neighbor.offeredKeys.remove(key));
    if (sentListener != null) {
      byte[] message = encodeKeys(LongArrayList.of(key), isUnsent);
      for (Connection connection : context.neighbors) {
        connection.send(message);
        // Outside the tree nobody downloads it, so it can share the packet of the next heartbeat.
        if (connection.isInTree()) {
          connection.flush();
        }
      }
    }
  }

  void removeBlob(String hash) {
    long key = BlobKeys.parseKey(hash);
    unsentKeys.remove(key);
    hashesByKey.remove(key);
    tree = new VersionTree();
    hashesByKey.keySet().forEach(stored -> tree.raiseCounter(stored, 1));
    context.neighbors.forEach(connection -> scheduleComparison(connection, 0));
  }

  /** Forgets that the neighbour offered {@code keys}, until a later comparison. */
  void withdrawOffers(Connection connection, LongArrayList keys) {
    keys.forEach(getOfferedKeys(connection)::remove);
    scheduleComparison(connection, RETRY_MILLIS);
  }

  private void scheduleComparison(Connection connection, long delayMillis) {
    Neighbor neighbor = getNeighbor(connection);
    neighbor.blobCount = 0;
    neighbor.comparisonMillis =
        Math.min(neighbor.comparisonMillis, context.getMillis() + delayMillis);
  }

  void greetNeighbor(Connection connection) {
    if (sentListener != null && !hashesByKey.isEmpty()) {
      ByteWriter writer = MessageType.BLOB_DIGEST.startMessage();
      writer.writeLong(tree.getDigest());
      writer.writeVarint(hashesByKey.size());
      connection.send(writer.toByteArray());
      connection.send(encodeKeys(new LongArrayList(unsentKeys), true));
    }
  }

  void removeNeighbor(Connection connection) {
    neighbors.remove(connection);
  }

  /** Returns whether the neighbour may store further blobs than {@link #getOfferedKeys} has. */
  boolean awaitsComparison(Connection connection) {
    Neighbor neighbor = getNeighbor(connection);
    return neighbor.comparison != null || context.getMillis() >= neighbor.comparisonMillis;
  }

  void compareIfDue(Connection connection) {
    Neighbor neighbor = getNeighbor(connection);
    if (neighbor.comparison == null && context.getMillis() >= neighbor.comparisonMillis) {
      neighbor.comparisonMillis = Long.MAX_VALUE;
      if (neighbor.blobCount == 0 || neighbor.digest != tree.getDigest()) {
        neighbor.comparison = new VersionExchange(tree);
        sendQuery(connection, neighbor.comparison);
      }
    }
  }

  void handleMessage(Connection connection, MessageType type, ByteReader message) {
    Neighbor neighbor = getNeighbor(connection);
    switch (type) {
      case BLOB_DIGEST -> {
        neighbor.digest = message.readLong();
        neighbor.blobCount = message.readInt(Integer.MAX_VALUE);
        neighbor.comparisonMillis = neighbor.digest == tree.getDigest() ? Long.MAX_VALUE : 0;
      }
      case BLOB_KEYS -> {
        boolean areUnsent = message.readInt(1) == 1;
        LongArrayList keys = BlobKeys.readKeys(message);
        keys.forEach(key -> recordRemoteKey(neighbor, key));
        if (areUnsent) {
          neighbor.unconfirmedKeys.addAll(keys);
          confirmKeys(connection);
        }
      }
      case BLOB_QUERY -> {
        ByteWriter writer = MessageType.BLOB_SUMMARY.startMessage();
        VersionExchange.writeSummary(tree, message, writer);
        connection.send(writer.toByteArray());
      }
      case BLOB_SUMMARY -> onSummary(connection, neighbor, message);
      default -> throw new IllegalArgumentException(type + " is not an inventory message");
    }
  }

  private void onSummary(Connection connection, Neighbor neighbor, ByteReader message) {
    VersionExchange comparison = neighbor.comparison;
    if (comparison == null) {
      throw new MalformedDataException("summary of blobs without a query");
    }
    Counters remote = new Counters();
    comparison.readSummary(message, remote);
    remote.forEachSite((key, _) -> recordRemoteKey(neighbor, key));
    if (comparison.isComplete()) {
      neighbor.comparison = null;
    } else {
      sendQuery(connection, comparison);
    }
  }

  private static void sendQuery(Connection connection, VersionExchange comparison) {
    ByteWriter writer = MessageType.BLOB_QUERY.startMessage();
    comparison.writeQuery(writer);
    connection.sendNow(writer.toByteArray());
  }

  private void recordRemoteKey(Neighbor neighbor, long key) {
    if (!isStored(key)) {
      neighbor.offeredKeys.add(key);
    } else {
      markSent(key);
    }
  }

  /** Records that another peer stores the blob {@code key}. */
  void markSent(long key) {
    if (sentListener != null && unsentKeys.remove(key)) {
      sentListener.accept(hashesByKey.get(key));
    }
  }

  /** Tells the neighbour which of its unsent blobs are stored here already. */
  private void confirmKeys(Connection connection) {
    LongArrayList keys = getNeighbor(connection).unconfirmedKeys;
    if (sentListener != null) {
      keys.removeIf(key -> !isStored(key));
      if (!keys.isEmpty()) {
        connection.send(encodeKeys(keys, false));
        keys.clear();
      }
    }
  }

  private static byte[] encodeKeys(LongArrayList keys, boolean areUnsent) {
    ByteWriter writer = MessageType.BLOB_KEYS.startMessage();
    writer.writeByte(areUnsent ? 1 : 0);
    return BlobKeys.appendKeys(writer, keys);
  }

  private Neighbor getNeighbor(Connection connection) {
    return connection.isClosed()
        ? new Neighbor()
        : neighbors.computeIfAbsent(connection, _ -> new Neighbor());
  }
}
