package keel.replication;

import keel.core.ByteWriter;
import keel.core.MalformedDataException;

/**
 * The wire format. A message is one frame: the ordinal of its type in one byte, then the fields
 * listed here. Numbers are varints; sites, digests and hashes are 8 bytes. <i>Counters</i> is a
 * count and that many pairs of site and counter. <i>Edits</i> is a sequence of length-prefixed
 * edits. Changing the order or the fields needs a new {@link Heartbeats#PROTOCOL_VERSION}.
 */
enum MessageType {
  /**
   * From the dialer, then in reply: magic, protocol version, instance id, host, port, then as a
   * heartbeat.
   */
  HELLO,
  /**
   * Device id + 1 (0 without a manual), whether it has the memory area, neighbour count, id count,
   * version digest, tree hash, a site to confirm, and the receiver's such site with its counter.
   */
  HEARTBEAT,
  /** The sender closes the link on purpose, and is not to be probed. */
  GOODBYE,
  /** A count, then host, port, device id, age in milliseconds and id count of each member. */
  MEMBERS,
  /** Whether this is the last fragment, then a part of a message that exceeds one frame. */
  FRAGMENT,
  /** Exchange number, depth, a count, and that many prefixes of the {@link VersionTree}. */
  QUERY,
  /** Exchange number, then for each queried prefix 0 and counters, or 1 and 16 child digests. */
  SUMMARY,
  /** A stream item: edits, uncompressed. */
  EDITS,
  /** A stream item: size, edit count, site count, and each site's first and last counter. */
  ANNOUNCE,
  /** The index of an announced stream item whose edits the sender needs. */
  FETCH,
  /** The index of a fetched item, then its edits as one Zstandard frame. */
  BODY,
  /** The number of stream items that the sender has consumed. */
  ACKNOWLEDGE,
  /**
   * The sender does not stream the difference: 1 if a checkpoint is faster, or 0 if the edits are
   * not stored; then the number of {@link #CHECKPOINT_INSTALLED} messages that it has received.
   */
  CHECKPOINT_ADVICE,
  /** The sender has installed a checkpoint, so the receiver compares versions again. */
  CHECKPOINT_INSTALLED,
  /** Transfer number; the id (or 0) and next chunk index of a checkpoint to resume. */
  CHECKPOINT_REQUEST,
  /** Transfer number, checkpoint id, chunk counts of the live part and of the whole. */
  CHECKPOINT_OFFER,
  /** Transfer number, chunk bytes. */
  CHECKPOINT_CHUNK,
  /** Transfer number; the sender has stored one more chunk. */
  CHECKPOINT_CREDIT,
  /** Transfer number; the source is busy or has failed. */
  CHECKPOINT_REFUSAL,
  /** Transfer number; the receiver has finished or given up. */
  CHECKPOINT_CLOSE,
  /** 1 and two counters (from, to) to start a range of old edits; 0 for its next part. */
  HISTORY_REQUEST,
  /** Size, then edits as one Zstandard frame; size 0 if the sender has no more of the range. */
  HISTORY_REPLY,
  /** A random message id, then the payload. */
  EPHEMERAL,
  /** An inquiry number of {@link CheckpointWitnesses}, and the counters to confirm. */
  WITNESS_REQUEST,
  /** Inquiry number; the sender has the memory area, and has synced the edits of the request. */
  WITNESS_REPLY,
  /** Transfer number; witnesses hold the checkpoint's edits. Precedes the last live chunk. */
  CHECKPOINT_WITNESSED;

  private static final MessageType[] VALUES = values();

  static MessageType parse(int code) {
    if (code >= VALUES.length) {
      throw new MalformedDataException("unknown message type " + code);
    }
    return VALUES[code];
  }

  /** Returns whether this type is part of the steady traffic, and can wait for the next round. */
  boolean isLiveTraffic() {
    return switch (this) {
      case EDITS, HEARTBEAT, MEMBERS, ACKNOWLEDGE, EPHEMERAL -> true;
      default -> false;
    };
  }

  /** Returns a writer that holds the type byte. */
  ByteWriter startMessage() {
    return startMessage(64);
  }

  ByteWriter startMessage(int capacity) {
    ByteWriter writer = new ByteWriter(capacity + 1);
    writer.writeByte(ordinal());
    return writer;
  }

  /** Returns a message whose fields are {@code numbers}. */
  byte[] encodeMessage(long... numbers) {
    ByteWriter writer = startMessage();
    for (long number : numbers) {
      writer.writeVarint(number);
    }
    return writer.toByteArray();
  }

  /** Returns a message whose fields are {@code number} and {@code payload}. */
  byte[] encodeWithPayload(long number, byte[] payload) {
    ByteWriter writer = startMessage(payload.length + 10);
    writer.writeVarint(number);
    writer.writeBytes(payload);
    return writer.toByteArray();
  }
}
