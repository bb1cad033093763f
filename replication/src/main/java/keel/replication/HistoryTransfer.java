package keel.replication;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.Edit;
import keel.core.MalformedDataException;
import org.jspecify.annotations.Nullable;

/**
 * Fetches, in the background, the old edits that came inside a checkpoint, and serves them to
 * neighbours. A peer needs them to show history and to bring a long-absent peer up to date by
 * edits. One part is in flight at a time, and the gap itself records the progress.
 */
final class HistoryTransfer {
  /** The edits of a larger part would outlive the young generation on both peers. */
  private static final int PART_BYTES = 256 << 10;

  private static final int MAX_UPLOAD_COUNT = 2;
  private static final long RETRY_MILLIS = 3000;
  private static final long REPLY_TIMEOUT_MILLIS = 120_000;

  private final Context context;
  private final Map<Connection, Replica.EditReader> uploads = new HashMap<>();
  private @Nullable Connection source;
  private boolean isStoring;
  private long requestMillis;
  private long retryMillis;

  HistoryTransfer(Context context) {
    this.context = context;
  }

  /** Starts a download if there is a gap; with {@code isBusy}, postpones it. */
  void maintainDownload(boolean isBusy) {
    long now = context.getMillis();
    if (source != null && !isStoring && now - requestMillis > REPLY_TIMEOUT_MILLIS) {
      source.fail("no reply to a history request within " + REPLY_TIMEOUT_MILLIS + " ms");
    }
    if (isBusy) {
      retryMillis = now + context.addJitter(RETRY_MILLIS);
    }
    if (source != null || isStoring || now < retryMillis || !context.replica.hasManual()) {
      return;
    }
    retryMillis = now + context.addJitter(RETRY_MILLIS);
    Replica.EditRange gap = context.replica.getHistoryGap();
    List<Connection> candidates = new ArrayList<>(context.neighbors);
    candidates.removeIf(connection -> !connection.hasMemoryArea || connection.isSuspect());
    if (gap != null && !candidates.isEmpty()) {
      ByteWriter writer = MessageType.HISTORY_REQUEST.startMessage();
      writer.writeByte(1);
      Counters.copyOf(gap.from()).writeTo(writer);
      Counters.copyOf(gap.to()).writeTo(writer);
      sendRequest(context.pickRandom(candidates), writer.toByteArray());
    }
  }

  private void sendRequest(Connection connection, byte[] request) {
    if (!connection.isClosed()) {
      source = connection;
      requestMillis = context.getMillis();
      connection.sendNow(request);
    }
  }

  void onReply(Connection connection, int byteCount, byte[] compressed) {
    if (connection != source || isStoring) {
      throw new MalformedDataException("history reply without a request");
    }
    source = null;
    if (byteCount == 0) {
      return;
    }
    isStoring = true;
    context.awaitResult(
        CompletableFuture.supplyAsync(
                () -> EditCodec.decodeEdits(EditCodec.decompress(compressed, byteCount)),
                context.replica.getWorker())
            .thenComposeAsync(context.replica::appendHistory, context.scheduler),
        _ -> {
          isStoring = false;
          sendRequest(connection, MessageType.HISTORY_REQUEST.encodeMessage(0));
        },
        failure -> {
          isStoring = false;
          retryMillis = context.getMillis() + context.addJitter(10 * RETRY_MILLIS);
          // Closing the link also ends the upload at its other end.
          connection.fail("cannot store old edits: " + failure.getMessage());
        });
  }

  void onRequest(Connection connection, ByteReader request) {
    Replica.EditReader reader = uploads.remove(connection);
    if (request.readInt(1) == 1) {
      Counters from = Counters.readFrom(request);
      Counters to = Counters.readFrom(request);
      boolean[] isHeld = {context.replica.hasManual() && uploads.size() < MAX_UPLOAD_COUNT};
      to.forEachSite((site, counter) -> isHeld[0] &= counter <= context.version.getCounter(site));
      reader = isHeld[0] ? context.replica.openEditReader(new Replica.EditRange(from, to)) : null;
    }
    if (reader == null) {
      connection.send(encodeReply(List.of()));
      return;
    }
    uploads.put(connection, reader);
    context.awaitResult(
        reader
            .readEdits(PART_BYTES)
            .thenApplyAsync(
                edits -> edits.isEmpty() ? null : encodeReply(edits), context.replica.getWorker()),
        reply -> sendReply(connection, reply),
        failure -> {
          context.reportWarning("cannot read old edits: " + failure.getMessage());
          sendReply(connection, null);
        });
  }

  private void sendReply(Connection connection, byte @Nullable [] reply) {
    if (reply == null) {
      uploads.remove(connection);
    }
    connection.sendNow(reply == null ? encodeReply(List.of()) : reply);
  }

  private static byte[] encodeReply(List<Edit> edits) {
    byte[] payload = EditCodec.encodeEdits(edits);
    return MessageType.HISTORY_REPLY.encodeWithPayload(
        payload.length, edits.isEmpty() ? payload : EditCodec.compress(payload));
  }

  void onNeighborRemoved(Connection connection) {
    uploads.remove(connection);
    if (connection == source) {
      source = null;
    }
  }
}
