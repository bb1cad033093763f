package keel.replication.engine;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.replication.Replica;
import keel.replication.wire.Connection;
import keel.replication.wire.Context;
import org.jspecify.annotations.Nullable;

/**
 * Compares this peer's recent tree hashes with those that neighbours had at the same versions. A
 * tree hash covers the stored state. What the merge rules derive from that is hashed once for each
 * version at which editing pauses; see journal/divergence-alarm.md.
 */
final class DivergenceAlarm {
  private static final int HISTORY_LENGTH = 32;
  private static final long NO_HASH = 0;
  private static final long MIN_IDLE_MILLIS = 2000;

  /** The idle time grows with the manual, which bounds the share of time spent on hashing it. */
  private static final int NODES_PER_IDLE_MILLISECOND = 2;

  /**
   * The pause after a hash, in multiples of its duration. It bounds that share for costly texts.
   */
  private static final int PAUSE_FACTOR = 10;

  private final Context context;

  /** The version of a lagging peer also stands still, but its workers are needed for the merge. */
  private final BooleanSupplier isCatchingUp;

  private final long[] digests = new long[HISTORY_LENGTH];
  private final long[] treeHashes = new long[HISTORY_LENGTH];
  private int latestIndex;

  // These three describe the version at latestIndex.
  private long versionStartMillis;
  private boolean hasRequestedShownHash;
  private long shownHash = NO_HASH;

  /** Cancels the running hash; null if none runs. */
  private @Nullable AtomicBoolean cancellation;

  private long nextHashMillis;
  private @Nullable String message;

  DivergenceAlarm(Context context, BooleanSupplier isCatchingUp) {
    this.isCatchingUp = isCatchingUp;
    this.context = context;
  }

  /** Returns the message of the alarm, or null if none was raised. */
  @Nullable String getMessage() {
    return message;
  }

  /** Writes the version digest and both hashes; zeros for an incomplete state. */
  void writeHashes(ByteWriter writer) {
    boolean isComplete = recordHashes();
    writer.writeLong(isComplete ? digests[latestIndex] : 0);
    writer.writeLong(isComplete ? treeHashes[latestIndex] : 0);
    writer.writeVarint(isComplete ? shownHash : NO_HASH);
  }

  void compareHashes(Connection connection, ByteReader reader) {
    long digest = reader.readLong();
    long treeHash = reader.readLong();
    long remoteShownHash = reader.readVarint();
    boolean isComplete = recordHashes();
    for (int index = 0; index < HISTORY_LENGTH && message == null; index++) {
      if (digest != 0 && digests[index] == digest && treeHashes[index] != treeHash) {
        message =
            ("this peer and %s hold the same edits (version %x) but different manuals: tree hash %x"
                    + " here, %x there. Compare `keel export` with a third peer's; stop the peer that"
                    + " differs, run `keel rejoin` on it and start it again. Its unsent edits are"
                    + " kept.")
                .formatted(connection, digest, treeHashes[index], treeHash);
        context.listener.onDivergence(message);
      }
    }
    if (message == null
        && isComplete
        && digest == digests[latestIndex]
        && shownHash != NO_HASH
        && remoteShownHash != NO_HASH
        && shownHash != remoteShownHash) {
      message =
          ("this peer and %s store the same manual (version %x) but show different text or tables:"
                  + " hash %x here, %x there. Their builds of Keel merge differently; install the"
                  + " same archive on both. No edit is lost.")
              .formatted(connection, digest, shownHash, remoteShownHash);
      context.listener.onDivergence(message);
    }
  }

  private boolean recordHashes() {
    Replica replica = context.replica;
    if (!replica.hasManual() || !replica.isComplete()) {
      return false;
    }
    long digest = replica.getVersionDigest();
    if (digest != digests[latestIndex]) {
      latestIndex = (latestIndex + 1) % HISTORY_LENGTH;
      digests[latestIndex] = digest;
      versionStartMillis = context.getMillis();
      hasRequestedShownHash = false;
      shownHash = NO_HASH;
      if (cancellation != null) {
        cancellation.set(true);
      }
    }
    treeHashes[latestIndex] = replica.getTreeHash();
    long idleMillis = MIN_IDLE_MILLIS + replica.getNodeCount() / NODES_PER_IDLE_MILLISECOND;
    if (!hasRequestedShownHash
        && cancellation == null
        && context.getMillis() >= nextHashMillis
        && context.getMillis() - versionStartMillis >= idleMillis
        && !isCatchingUp.getAsBoolean()) {
      requestShownHash(digest);
    }
    return true;
  }

  private void requestShownHash(long digest) {
    hasRequestedShownHash = true;
    AtomicBoolean isCancelled = new AtomicBoolean();
    long startMillis = context.getMillis();
    CompletableFuture<Long> result = context.replica.hashShownContent(isCancelled::get);
    cancellation = isCancelled;
    context.awaitResult(
        result,
        hash -> {
          endHash(startMillis);
          shownHash = digest == digests[latestIndex] ? hash : shownHash;
        },
        failure -> {
          endHash(startMillis);
          // Storage reports a damaged table itself.
          context.trace("cannot hash the shown content:", failure);
        });
  }

  private void endHash(long startMillis) {
    cancellation = null;
    nextHashMillis = context.getMillis() + PAUSE_FACTOR * (context.getMillis() - startMillis);
  }
}
