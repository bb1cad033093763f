package keel.replication;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import keel.core.ByteWriter;
import keel.core.Version;

/**
 * Finds out whether a joiner could obtain a checkpoint's memory area without its source. A
 * <i>witness</i> is a neighbour of the source that has the memory area and has synced every edit of
 * the checkpoint. Without one, the edits of a joiner that has only the live part would depend on
 * state that the loss of one disk destroys. Used on the scheduler's thread.
 */
final class CheckpointWitnesses {
  /** Each further witness tolerates one more lost disk, and costs one more copy of a version. */
  private static final int MAX_WITNESS_COUNT = 2;

  private static final long TIMEOUT_MILLIS = 500;
  private static final long POLL_MILLIS = 5;

  private record Inquiry(Set<Connection> unconfirmed, CompletableFuture<Boolean> result) {}

  private record Request(Connection source, long number, Counters required, long deadlineMillis) {}

  private final Context context;
  private final Timer timer;
  private final Map<Long, Inquiry> inquiries = new HashMap<>();
  private final List<Request> requests = new ArrayList<>();
  private long inquiryCount;

  CheckpointWitnesses(Context context) {
    this.context = context;
    this.timer = new Timer(context, this::answerRequests);
  }

  /**
   * Asks neighbours to confirm this peer's sendable edits. The result is true if at least one was
   * asked, and all confirmed within {@link #TIMEOUT_MILLIS}.
   */
  CompletableFuture<Boolean> requestConfirmation() {
    List<Connection> candidates = new ArrayList<>(context.neighbors);
    candidates.removeIf(connection -> !connection.hasMemoryArea || connection.isSuspect());
    if (candidates.isEmpty()) {
      return CompletableFuture.completedFuture(false);
    }
    while (candidates.size() > MAX_WITNESS_COUNT) {
      candidates.remove(context.pickRandom(candidates));
    }
    long number = ++inquiryCount;
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    inquiries.put(number, new Inquiry(new HashSet<>(candidates), result));
    candidates.forEach(witness -> witness.sendNow(encodeRequest(witness, number)));
    context.scheduler.schedule(
        () -> {
          inquiries.remove(number);
          result.complete(false);
        },
        TIMEOUT_MILLIS);
    return result;
  }

  private byte[] encodeRequest(Connection witness, long number) {
    Counters required = new Counters();
    context
        .replica
        .getSendableVersion()
        .forEachSite(
            (site, counter) -> {
              if (counter > witness.remoteVersion.getCounter(site)) {
                required.setCounter(site, counter);
              }
            });
    ByteWriter writer = MessageType.WITNESS_REQUEST.startMessage();
    writer.writeVarint(number);
    required.writeTo(writer);
    return writer.toByteArray();
  }

  void onConfirmation(Connection witness, long number) {
    Inquiry inquiry = inquiries.get(number);
    if (inquiry != null && inquiry.unconfirmed.remove(witness) && inquiry.unconfirmed.isEmpty()) {
      inquiry.result.complete(true);
    }
  }

  void onRequest(Connection source, long number, Counters required) {
    if (context.replica.hasManual() && context.replica.hasMemoryArea()) {
      requests.add(new Request(source, number, required, context.getMillis() + TIMEOUT_MILLIS));
      answerRequests();
    }
  }

  /** Confirms the requests whose edits have arrived; the others wait for the source's stream. */
  private void answerRequests() {
    Version held = context.replica.getSendableVersion();
    long now = context.getMillis();
    requests.removeIf(request -> now > request.deadlineMillis || confirmIfHeld(request, held));
    if (!requests.isEmpty()) {
      timer.scheduleAt(now + POLL_MILLIS);
    }
  }

  private boolean confirmIfHeld(Request request, Version held) {
    if (!request.required.isCoveredBy(held, held)) {
      return false;
    }
    context.awaitResult(
        context.replica.flush(),
        _ -> request.source.sendNow(MessageType.WITNESS_REPLY.encodeMessage(request.number)),
        failure -> context.reportWarning("cannot sync edits: " + failure.getMessage()));
    return true;
  }
}
