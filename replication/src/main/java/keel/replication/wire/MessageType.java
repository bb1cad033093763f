package keel.replication.wire;

import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.MalformedDataException;

/**
 * The wire format. A message is the ordinal of its type in one byte, then the fields listed here.
 * Numbers are varints; sites, digests and hashes are 8 bytes. Changing the order or the fields
 * needs a new protocol version in the hello.
 */
public enum MessageType {
  /**
   * From the dialer, then in reply: the sender's protocol version and identity, and a heartbeat.
   */
  HELLO,
  /** The sender's state, its route to the root of the tree, and confirmations of edits. */
  HEARTBEAT,
  /** The sender closes the link on purpose, and is not to be dialed for this many milliseconds. */
  GOODBYE,
  /** A sample of the sender's member table. */
  MEMBERS,
  /** Whether this is the last fragment, then a part of a message that exceeds one frame. */
  FRAGMENT,
  /** A query of a version exchange. The first one starts the receiver's stream. */
  QUERY,
  /** The answer to a query. */
  SUMMARY,
  /** A stream item: the flag of a marker, the size of some encoded edits, and those compressed. */
  EDITS,
  /** A stream item: whether the sender's parent is silent, and the counters of omitted edits. */
  MARKER,
  /**
   * A stream item: the flag of a marker, then a composition's predecessors, range, edit count and
   * bytes.
   */
  COMPOSITION,
  /** Transfer number, kind, hash and received size of a part to resume, credit, parameters. */
  REQUEST,
  /** Transfer number; hash, size and first offset of the next part, then its description. */
  PART,
  /** Transfer number, then the next bytes of the part. */
  SLICE,
  /** Transfer number, and its outcome. */
  END,
  /** Transfer number, and the total size of the slices that may be sent. */
  CREDIT,
  /** Transfer number; the sender no longer needs it. */
  CANCEL,
  /** No fields; a sign of life from a source that is reading, or waits for credit. */
  KEEPALIVE,
  /** A random message id, then the payload. */
  EPHEMERAL,
  /** A random poll id, the topic, the milliseconds left for the answer, then the question. */
  QUESTION,
  /** The poll id, then the combined answer of the sender and the peers behind it. */
  ANSWER,
  /** Whether it replaces the link's earlier receipts, then the sender's durable counters. */
  RECEIPT,
  /** The digest and the size of the sender's set of blobs. */
  BLOB_DIGEST,
  /** Whether the sender awaits their confirmation, then keys of blobs that it stores. */
  BLOB_KEYS,
  /** As {@link #QUERY}, for the sets of blobs. */
  BLOB_QUERY,
  /** The answer to that query. */
  BLOB_SUMMARY,
  /** The milliseconds for which no peer is to download blobs in the background. */
  PAUSE,
  /** 0 to request a packet train; 1 for its first message; 2 and padding for its second. */
  PROBE,
  /**
   * In place of a hello, from the dialer and then in reply: the sender's instance id, and the
   * number of the link that this connection is a subflow of.
   */
  SUBFLOW,
  /**
   * The number of a {@link #PART}, {@link #SLICE} or {@link #END} on its link, then that message.
   */
  NUMBERED,
  /** No fields; one for each numbered message that has arrived on this subflow. */
  ACKNOWLEDGEMENT,
  /**
   * The sender's role on this link of the tree, and the changes of its set of reachable devices and
   * zones. On an idle link it is repeated without changes, as a sign of life.
   */
  REACHABLE;

  private static final MessageType[] VALUES = values();

  public static MessageType parse(int code) {
    if (code >= VALUES.length) {
      throw new MalformedDataException("unknown message type " + code);
    }
    return VALUES[code];
  }

  /** Returns the last field of a message, which has no length prefix. */
  public static byte[] readRest(ByteReader reader) {
    return reader.readBytes(reader.getEnd() - reader.getPosition());
  }

  /** Returns a writer that holds the type byte. */
  public ByteWriter startMessage() {
    return startMessage(128);
  }

  public ByteWriter startMessage(int capacity) {
    ByteWriter writer = new ByteWriter(capacity + 1);
    writer.writeByte(ordinal());
    return writer;
  }

  /** Returns a message whose fields are {@code numbers}. */
  public byte[] encodeMessage(long... numbers) {
    ByteWriter writer = startMessage();
    for (long number : numbers) {
      writer.writeVarint(number);
    }
    return writer.toByteArray();
  }
}
