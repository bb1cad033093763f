package keel.replication.engine;

import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.replication.Replica;
import keel.replication.wire.Connection;
import keel.replication.wire.Context;
import org.jspecify.annotations.Nullable;

/** Compares this peer's recent tree hashes with those that neighbours had at the same versions. */
final class DivergenceAlarm {
  private static final int HISTORY_LENGTH = 32;

  private final Context context;
  private final long[] digests = new long[HISTORY_LENGTH];
  private final long[] treeHashes = new long[HISTORY_LENGTH];
  private int latestIndex;
  private @Nullable String message;

  DivergenceAlarm(Context context) {
    this.context = context;
  }

  /** Returns the message of the alarm, or null if none was raised. */
  @Nullable String getMessage() {
    return message;
  }

  /** Writes the version digest and the tree hash; zeros for an incomplete state. */
  void writeHashes(ByteWriter writer) {
    boolean isComplete = recordHashes();
    writer.writeLong(isComplete ? digests[latestIndex] : 0);
    writer.writeLong(isComplete ? treeHashes[latestIndex] : 0);
  }

  void compareHashes(Connection connection, ByteReader reader) {
    long digest = reader.readLong();
    long treeHash = reader.readLong();
    recordHashes();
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
    }
    treeHashes[latestIndex] = replica.getTreeHash();
    return true;
  }
}
