package keel.replication;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Sends checkpoints to a few neighbours at a time. It refuses further ones, which then turn to the
 * peers that have just joined, so that the number of sources grows with each wave of joiners.
 */
final class CheckpointServer {
  /** The chunks that may be sent and not yet stored. */
  static final int WINDOW_CHUNK_COUNT = 16;

  private static final int MAX_UPLOAD_COUNT = 4;

  /** The chunks of one upload that workers compress at once. */
  private static final int MAX_READ_COUNT = 4;

  /** A memory area this many times smaller than the live part is not worth a second commit. */
  private static final int SMALL_MEMORY_AREA_RATIO = 16;

  private static final class Upload {
    final Connection connection;
    final long number;
    final ArrayDeque<CompletableFuture<byte[]>> reads = new ArrayDeque<>();
    Replica.@Nullable CheckpointSource source;
    int sentCount;
    int storedCount;
    boolean awaitsWitnesses;

    /** Whether the receiver may commit the live part alone. */
    boolean isWitnessed;

    Upload(Connection connection, long number) {
      this.connection = connection;
      this.number = number;
    }
  }

  final CheckpointWitnesses witnesses;

  private final Context context;
  private final Map<Connection, Upload> uploads = new HashMap<>();

  CheckpointServer(Context context) {
    this.context = context;
    this.witnesses = new CheckpointWitnesses(context);
  }

  void onRequest(Connection connection, long number, long resumedId, int resumedIndex) {
    closeUpload(connection);
    Replica replica = context.replica;
    if (uploads.size() >= MAX_UPLOAD_COUNT || !replica.hasManual() || !replica.hasMemoryArea()) {
      connection.send(MessageType.CHECKPOINT_REFUSAL.encodeMessage(number));
      return;
    }
    Upload upload = new Upload(connection, number);
    uploads.put(connection, upload);
    context.awaitResult(
        connection.hasMemoryArea
            ? replica.openCatchUpSource(resumedId, connection.outbox.isCheckpointAdvisedForSpeed())
            : replica.openCheckpointSource(resumedId),
        source -> {
          if (isActive(upload)) {
            upload.source = source;
            upload.sentCount = source.getId() == resumedId ? resumedIndex : 0;
            upload.storedCount = upload.sentCount;
            connection.sendNow(
                MessageType.CHECKPOINT_OFFER.encodeMessage(
                    number, source.getId(), source.getLiveChunkCount(), source.getChunkCount()));
            requestWitnesses(upload, source);
            readChunks(upload);
          }
        },
        failure -> failUpload(upload, failure));
  }

  /** Holds back the last live chunk until it is known whether a joiner may edit after it. */
  private void requestWitnesses(Upload upload, Replica.CheckpointSource source) {
    int liveChunkCount = source.getLiveChunkCount();
    if (upload.connection.hasManual
        || source.getChunkCount() - liveChunkCount
            <= 1 + liveChunkCount / SMALL_MEMORY_AREA_RATIO) {
      return;
    }
    upload.awaitsWitnesses = true;
    context.awaitResult(
        witnesses.requestConfirmation(),
        isWitnessed -> {
          upload.awaitsWitnesses = false;
          upload.isWitnessed = isWitnessed;
          if (isWitnessed) {
            upload.connection.sendNow(
                MessageType.CHECKPOINT_WITNESSED.encodeMessage(upload.number));
          }
          sendChunks(upload);
        },
        failure -> failUpload(upload, failure));
  }

  private static boolean isHeldBack(Upload upload) {
    return upload.awaitsWitnesses
        && upload.sentCount + 1 == Objects.requireNonNull(upload.source).getLiveChunkCount();
  }

  void onCredit(Connection connection, long number) {
    Upload upload = uploads.get(connection);
    if (upload != null && upload.number == number && upload.storedCount < upload.sentCount) {
      upload.storedCount++;
      readChunks(upload);
    }
  }

  void onClose(Connection connection, long number) {
    Upload upload = uploads.get(connection);
    if (upload != null && upload.number == number) {
      closeUpload(connection);
    }
  }

  void closeUpload(Connection connection) {
    uploads.remove(connection);
  }

  private boolean isActive(Upload upload) {
    return uploads.get(upload.connection) == upload;
  }

  private void readChunks(Upload upload) {
    Replica.CheckpointSource source = upload.source;
    if (source == null) {
      return;
    }
    // The memory area waits until the live part is stored, so that it never delays the first edit.
    int endIndex =
        (upload.awaitsWitnesses || upload.isWitnessed)
                && upload.storedCount < source.getLiveChunkCount()
            ? source.getLiveChunkCount()
            : source.getChunkCount();
    for (int index = upload.sentCount + upload.reads.size();
        index < endIndex
            && index - upload.storedCount < WINDOW_CHUNK_COUNT
            && upload.reads.size() < MAX_READ_COUNT;
        index++) {
      CompletableFuture<byte[]> read = source.readChunk(index);
      upload.reads.add(read);
      context.awaitResult(read, _ -> sendChunks(upload), failure -> failUpload(upload, failure));
    }
  }

  private void sendChunks(Upload upload) {
    while (isActive(upload)
        && !isHeldBack(upload)
        && !upload.reads.isEmpty()
        && upload.reads.element().state() == Future.State.SUCCESS) {
      upload.sentCount++;
      byte[] chunk = upload.reads.remove().resultNow();
      upload.connection.sendNow(
          MessageType.CHECKPOINT_CHUNK.encodeWithPayload(upload.number, chunk));
    }
    if (isActive(upload)) {
      readChunks(upload);
    }
  }

  private void failUpload(Upload upload, Throwable failure) {
    if (isActive(upload)) {
      context.reportWarning("cannot send a checkpoint: " + failure.getMessage());
      closeUpload(upload.connection);
      upload.connection.sendNow(MessageType.CHECKPOINT_REFUSAL.encodeMessage(upload.number));
    }
  }
}
