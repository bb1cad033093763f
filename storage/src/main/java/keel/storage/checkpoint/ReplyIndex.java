package keel.storage.checkpoint;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.Edit;
import keel.core.Hashes;
import keel.core.Id;
import keel.core.KeyedRequest;
import keel.core.NodeRecord;
import keel.core.RecordScan;
import keel.storage.EditReceipt;
import keel.storage.file.Encodings;
import keel.storage.table.LiveTable;
import keel.storage.table.RecordTable;
import org.jspecify.annotations.Nullable;

/**
 * The receipts of edits that had an idempotency key. Those since the last checkpoint are on the
 * heap; older ones are in the checkpoint's reply tables. Both are keyed by a salted 63-bit hash of
 * the key. Lookups in a table are uniformly random, so they read its file: through the mapping,
 * they would make all of it resident. Used on the owner thread.
 *
 * <p>Layout of a reply: the key; the positive wall-clock time, which {@link ReplyExpiry} extends;
 * the edit's site and last counter; its inverses as a field, which is empty if they are not kept;
 * and the counters of the created nodes, which have the same site, as signed deltas. The index
 * holds the inverses apart, in a reply without a key that it finds by a hash of the edit's id. So
 * an undo works after a restart.
 */
public final class ReplyIndex {
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Reply(String key, long timeMillis, EditReceipt receipt, byte[] inverses) {}

  /** The least time for which a reply is kept. */
  public static final long RETENTION_MILLIS = 48 * 60 * 60 * 1000L;

  private static final byte[] NO_INVERSES = {};

  /** The device ids whose keys are valid here. The first salts the new replies. */
  private final List<Integer> salts;

  private final Long2ObjectOpenHashMap<NodeRecord> recentReplies = new Long2ObjectOpenHashMap<>();

  /** The highest time of {@link #recentReplies}, below which no further one is added. */
  private long latestMillis;

  public ReplyIndex(List<Integer> salts) {
    this.salts = List.copyOf(salts);
  }

  public static byte[] encodeReply(
      String key, EditReceipt receipt, byte[] inverses, long nowMillis) {
    ByteWriter writer = new ByteWriter(key.length() + receipt.created().size() + 96);
    writer.writeString(key);
    writer.writeVarint(Math.max(1, nowMillis));
    writer.writeLong(receipt.edit().site());
    writer.writeVarint(receipt.edit().counter());
    Encodings.writeField(writer, inverses);
    int previousCounter = receipt.edit().counter();
    for (Id node : receipt.created()) {
      writer.writeSignedVarint(node.counter() - (long) previousCounter);
      previousCounter = node.counter();
    }
    return writer.toByteArray();
  }

  public void addReply(byte[] encoded) {
    Reply reply = decodeReply(encoded);
    EditReceipt receipt = reply.receipt();
    addRecord(
        hashKey(reply.key()),
        encodeReply(reply.key(), receipt, NO_INVERSES, advanceTime(reply.timeMillis())));
    addInverses(reply);
  }

  /** As {@link #addReply}, but another edit that answers the key goes on doing so. */
  public void addUnlessAnswered(byte[] encoded, List<RecordTable> tables) {
    Reply reply = decodeReply(encoded);
    EditReceipt answer = findReceipt(reply.key(), tables);
    if (!reply.key().isEmpty()
        && (answer == null || answer.edit().equals(reply.receipt().edit()))) {
      addReply(encoded);
    } else {
      addInverses(reply);
    }
  }

  private void addInverses(Reply reply) {
    if (reply.inverses().length > 0) {
      addRecord(
          hashEdit(salts.getFirst(), reply.receipt().edit()),
          encodeInverses(reply, advanceTime(reply.timeMillis())));
    }
  }

  /** Returns a reply that has the inverses of {@code encoded}, and answers no key. */
  public static byte[] removeKey(byte[] encoded) {
    Reply reply = decodeReply(encoded);
    return encodeInverses(reply, reply.timeMillis());
  }

  private static byte[] encodeInverses(Reply reply, long timeMillis) {
    return encodeReply(
        "", new EditReceipt(reply.receipt().edit(), List.of()), reply.inverses(), timeMillis);
  }

  public @Nullable EditReceipt findReceipt(String key, List<RecordTable> tables) {
    for (int salt : salts) {
      Reply reply = findReply(hashKey(salt, key), tables);
      if (reply != null && (reply.key().isEmpty() || reply.key().equals(key))) {
        return reply.receipt();
      }
    }
    return null;
  }

  /** Returns the edit that answers the key with {@code requestHash}, or null. */
  public @Nullable Id findEdit(long requestHash, List<RecordTable> tables) {
    Reply reply = findReply(requestHash, tables);
    return reply == null ? null : reply.receipt().edit();
  }

  /** Adds the reply for an edit of this device of whose key only the hash is known. */
  public void addReplyOfRequest(KeyedRequest request) {
    EditReceipt receipt = new EditReceipt(request.edit(), request.created());
    addRecord(
        request.hash(),
        encodeReply("", receipt, NO_INVERSES, advanceTime(request.wallClockMillis())));
  }

  /** Implements {@link keel.core.edit.context.UndoHistory.Store}. */
  public byte @Nullable [] findInverses(Id edit, List<RecordTable> tables) {
    for (int salt : salts) {
      Reply reply = findReply(hashEdit(salt, edit), tables);
      if (reply != null && reply.receipt().edit().equals(edit)) {
        return reply.inverses();
      }
    }
    return null;
  }

  public static EditReceipt decodeReceipt(byte[] reply) {
    return decodeReply(reply).receipt();
  }

  private static Reply decodeReply(byte[] reply) {
    ByteReader reader = new ByteReader(reply);
    String key = reader.readString();
    long timeMillis = ReplyExpiry.readTimeMillis(reader);
    Id edit = new Id(reader.readLong(), reader.readInt(Edit.MAX_COUNTER));
    byte[] inverses = Encodings.readField(reader);
    List<Id> created = new ArrayList<>();
    for (int counter = edit.counter(); reader.hasRemaining(); ) {
      counter += (int) reader.readSignedVarint();
      created.add(new Id(edit.site(), counter));
    }
    return new Reply(key, timeMillis, new EditReceipt(edit, created), inverses);
  }

  private long advanceTime(long timeMillis) {
    latestMillis = Math.max(latestMillis, timeMillis);
    return latestMillis;
  }

  private void addRecord(long hash, byte[] reply) {
    recentReplies.put(hash, new NodeRecord(hash, reply));
  }

  private @Nullable Reply findReply(long hash, List<RecordTable> tables) {
    NodeRecord recent = recentReplies.get(hash);
    byte[] reply = recent != null ? recent.bytes() : readReply(tables, hash);
    return reply == null ? null : decodeReply(reply);
  }

  /** Returns the replies of {@code tables}, the oldest table first. */
  public static List<byte[]> readReplies(List<RecordTable> tables) {
    List<byte[]> replies = new ArrayList<>();
    for (RecordTable table : tables.reversed()) {
      for (RecordScan records = table.scanRecords(); records.advance(); ) {
        replies.add(records.toRecord().bytes());
      }
    }
    return replies;
  }

  /** Returns the replies on the heap, in ascending order of hash. */
  public List<NodeRecord> listRecentReplies() {
    return recentReplies.keySet().longStream().sorted().mapToObj(recentReplies::get).toList();
  }

  /** Drops the heap copies of replies that a committed checkpoint holds. */
  public void removeReplies(List<NodeRecord> stored) {
    for (NodeRecord reply : stored) {
      recentReplies.remove(reply.key(), reply);
    }
    latestMillis =
        recentReplies.values().stream().mapToLong(ReplyExpiry::decodeTimeMillis).max().orElse(0);
  }

  private static byte @Nullable [] readReply(List<RecordTable> tables, long hash) {
    for (RecordTable table : tables) {

      byte[] reply = ((LiveTable) table).readRecord(hash);
      if (reply != null) {
        return reply;
      }
    }
    return null;
  }

  private static long hashEdit(long salt, Id edit) {
    return Math.max(1, Hashes.combine(Hashes.combine(salt, edit.site()), edit.counter()) >>> 1);
  }

  /** Returns the {@link Edit#getRequestHash request hash} of {@code key} on this device. */
  public long hashKey(String key) {
    return hashKey(salts.getFirst(), key);
  }

  private static long hashKey(long salt, String key) {
    long hash = salt;
    for (byte next : key.getBytes(StandardCharsets.UTF_8)) {
      hash = Hashes.combine(hash, next);
    }
    return Math.max(1, hash >>> 1);
  }
}
