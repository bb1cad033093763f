package keel.replication;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.Edit;
import keel.core.MalformedDataException;
import keel.core.Version;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive edits of a stream that are announced by their counter ranges, and sent only to the
 * neighbours that fetch them. A batch is compressed at most once, by the peer that formed it; every
 * relay forwards the same bytes. It is also the unit of merging, hence its small size.
 */
final class Batch {
  private static final int TARGET_BYTES = 32 << 10;

  /** The uncompressed size. */
  final int byteCount;

  final int editCount;

  /** For each site, the counter before its first edit in this batch. */
  final Counters from;

  /** For each site, the last counter in this batch. */
  final Counters to;

  private byte @Nullable [] announcement;
  private byte @Nullable [] payload;
  private @Nullable CompletableFuture<byte[]> body;
  private @Nullable CompletableFuture<List<Edit>> decoded;

  private Batch(int byteCount, int editCount, Counters from, Counters to) {
    this.byteCount = byteCount;
    this.editCount = editCount;
    this.from = from;
    this.to = to;
  }

  /** Cuts {@code edits} into batches. */
  static List<Batch> splitEdits(List<Edit> edits) {
    List<Batch> batches = new ArrayList<>();
    int start = 0;
    long byteCount = 0;
    for (int end = 1; end <= edits.size(); end++) {
      byteCount += edits.get(end - 1).bytes().length;
      if (byteCount >= TARGET_BYTES || end == edits.size()) {
        batches.add(createBatch(edits.subList(start, end)));
        start = end;
        byteCount = 0;
      }
    }
    return batches;
  }

  private static Batch createBatch(List<Edit> edits) {
    byte[] payload = EditCodec.encodeEdits(edits);
    Batch batch = new Batch(payload.length, edits.size(), new Counters(), new Counters());
    batch.payload = payload;
    for (Edit edit : edits) {
      batch.from.lowerCounter(edit.site(), edit.firstCounter() - 1);
      batch.to.setCounter(edit.site(), edit.lastCounter());
    }
    return batch;
  }

  /** Returns a batch whose body is yet to be fetched. */
  static Batch readAnnouncement(ByteReader reader) {
    int byteCount = reader.readInt(EditCodec.MAX_PAYLOAD_BYTES);
    int editCount = reader.readInt(byteCount);
    int siteCount = reader.readCount();
    Batch batch = new Batch(byteCount, editCount, new Counters(siteCount), new Counters(siteCount));
    for (int index = 0; index < siteCount; index++) {
      long site = reader.readLong();
      batch.from.setCounter(site, reader.readInt(Edit.MAX_COUNTER));
      batch.to.setCounter(site, reader.readInt(Edit.MAX_COUNTER));
    }
    return batch;
  }

  /** Returns the message that announces this batch, which is the same for every link. */
  byte[] getAnnouncement() {
    if (announcement == null) {
      announcement = encodeAnnouncement();
    }
    return announcement;
  }

  private byte[] encodeAnnouncement() {
    ByteWriter writer = MessageType.ANNOUNCE.startMessage(16 * to.size() + 32);
    writer.writeVarint(byteCount);
    writer.writeVarint(editCount);
    writer.writeVarint(to.size());
    to.forEachEntry(
        (site, counter) -> {
          writer.writeLong(site);
          writer.writeVarint(from.getCounter(site));
          writer.writeVarint(counter);
        });
    return writer.toByteArray();
  }

  /** Returns whether each edit is in at least one of the two versions. */
  boolean isCoveredBy(Version first, Version second) {
    return to.isCoveredBy(first, second);
  }

  boolean isCoveredBy(Version version) {
    return isCoveredBy(version, version);
  }

  void setBody(byte[] compressed) {
    body = CompletableFuture.completedFuture(compressed);
  }

  boolean hasBody() {
    return body != null;
  }

  /** Starts to decode a fetched batch on {@code worker}, for {@link #takeEdits}. */
  void prefetchEdits(Executor worker) {
    if (decoded == null) {
      decoded = getBody(worker).thenApplyAsync(this::decodeEdits, worker);
    }
  }

  /**
   * Returns the edits of a fetched batch, and frees the prefetched ones. It never waits for the
   * worker, which may be busy with a checkpoint.
   *
   * @throws MalformedDataException if the body is invalid or differs from the announcement
   */
  List<Edit> takeEdits() {
    CompletableFuture<List<Edit>> prefetched = decoded;
    decoded = null;
    if (prefetched != null) {
      if (prefetched.state() == Future.State.SUCCESS) {
        return prefetched.resultNow();
      }
      prefetched.cancel(false);
    }
    return decodeEdits(requireBody().join());
  }

  /** Checks the announcement against the edits, since it is relayed unchanged. Thread-safe. */
  private List<Edit> decodeEdits(byte[] compressed) {
    List<Edit> edits = EditCodec.decodeEdits(EditCodec.decompress(compressed, byteCount));
    Counters reached = new Counters(from.size());
    from.forEachEntry(reached::setCounter);
    for (Edit edit : edits) {
      int previous = reached.setCounter(edit.site(), edit.lastCounter());
      if (edit.firstCounter() != previous + 1 || edit.lastCounter() > to.getCounter(edit.site())) {
        throw new MalformedDataException(edit + " was not announced to follow counter " + previous);
      }
    }
    if (!isCoveredBy(reached)) {
      throw new MalformedDataException("the body lacks announced edits");
    }
    return edits;
  }

  private CompletableFuture<byte[]> requireBody() {
    if (body == null) {
      throw new IllegalStateException("the batch has not been fetched");
    }
    return body;
  }

  /** Returns the edits of a batch that was formed here or fetched. */
  byte[] getPayload() {
    return payload != null ? payload : EditCodec.decompress(requireBody().join(), byteCount);
  }

  /** Yields the compressed edits; the first call for a batch formed here uses {@code worker}. */
  CompletableFuture<byte[]> getBody(Executor worker) {
    byte[] uncompressed = payload;
    if (uncompressed != null) {
      payload = null;
      body = CompletableFuture.supplyAsync(() -> EditCodec.compress(uncompressed), worker);
    }
    return requireBody();
  }
}
