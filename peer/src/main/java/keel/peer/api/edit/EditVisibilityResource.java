package keel.peer.api.edit;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import keel.core.Edit;
import keel.core.Id;
import keel.formats.json.JsonReader;
import keel.peer.api.context.RequestIds;
import keel.peer.http.Exchange;
import keel.storage.Replica;
import keel.storage.ReplicaListener;
import org.jspecify.annotations.Nullable;

/**
 * {@code GET /edits/{id}} and {@code POST /edits/missing}: each replies as soon as this peer shows
 * the edits that it names. A connection has at most one waiter, which ends with the connection.
 * Owned by the event loop.
 */
public final class EditVisibilityResource implements ReplicaListener {
  private static final int MAX_WAIT_MILLIS = 3_600_000;

  /** Bounds the time for which one request occupies the event loop to a few milliseconds. */
  private static final int MAX_EDIT_COUNT = 10_000;

  /** Is in {@link #waitersBySite} under the last of {@code edits}, which is not shown yet. */
  private static final class Waiter implements Comparable<Waiter> {
    final List<Id> edits;
    final Runnable reply;
    final long serial;
    @Nullable Future<?> timeout;

    Waiter(List<Id> edits, Runnable reply, long serial) {
      this.edits = edits;
      this.reply = reply;
      this.serial = serial;
    }

    @Override
    public int compareTo(Waiter other) {
      int order = edits.getLast().compareTo(other.edits.getLast());
      return order != 0 ? order : Long.compare(serial, other.serial);
    }
  }

  private final Replica replica;
  private final Map<Long, NavigableSet<Waiter>> waitersBySite = new HashMap<>();
  private long nextSerial;

  public EditVisibilityResource(Replica replica) {
    this.replica = replica;
    replica.addListener(this);
  }

  public void awaitEdit(Exchange exchange) {
    int waitMillis = exchange.getIntParameter("waitMs", 0, 0, MAX_WAIT_MILLIS);
    Id edit = RequestIds.parseEditId(exchange.getPathParameter());
    replyWhenShown(exchange, List.of(edit), waitMillis, () -> sendEdit(exchange, edit));
  }

  public void listMissingEdits(Exchange exchange) throws IOException {
    int waitMillis = exchange.getIntParameter("waitMs", 0, 0, MAX_WAIT_MILLIS);
    List<Id> edits = readEditIds(exchange);
    replyWhenShown(exchange, edits, waitMillis, () -> sendMissingEdits(exchange, edits));
  }

  private static List<Id> readEditIds(Exchange exchange) throws IOException {
    try (JsonReader reader = new JsonReader(exchange.openBody())) {
      reader.nextDocument();
      reader.expectObject();
      List<Id> edits = null;
      for (String field; (field = reader.nextField()) != null; ) {
        if (!field.equals("edits")) {
          throw reader.createUnknownFieldError("edits");
        }
        edits = new ArrayList<>();
        reader.expectArray();
        while (reader.nextElement()) {
          Id edit = Id.parse(reader.readString());
          if (edit == null) {
            throw reader.createError("is not an edit id");
          } else if (edits.size() == MAX_EDIT_COUNT) {
            throw reader.createError("exceeds the limit of " + MAX_EDIT_COUNT + " ids");
          }
          edits.add(edit);
        }
      }
      List<Id> result = reader.requireField("edits", edits);
      reader.expectEnd();
      return result;
    }
  }

  private void replyWhenShown(Exchange exchange, List<Id> edits, int waitMillis, Runnable reply) {
    Waiter waiter = new Waiter(new ArrayList<>(edits), reply, nextSerial++);
    if (waitMillis == 0 || !enqueueWaiter(waiter)) {
      reply.run();
      return;
    }
    Runnable cancel =
        () -> {
          if (dequeueWaiter(waiter)) {
            finishWaiter(waiter);
          }
        };
    waiter.timeout = exchange.getEventLoop().schedule(cancel, waitMillis, TimeUnit.MILLISECONDS);
    exchange.setCloseListener(cancel);
  }

  @Override
  public void onEditsSendable(List<Edit> edits, boolean isLocal) {
    if (waitersBySite.isEmpty()) {
      return;
    }
    for (Edit edit : edits) {
      NavigableSet<Waiter> waiters = waitersBySite.get(edit.site());
      if (waiters != null) {
        finishShownWaiters(waiters);
      }
    }
  }

  @Override
  public void onDocumentReplaced() {
    List.copyOf(waitersBySite.values()).forEach(this::finishShownWaiters);
  }

  private void finishShownWaiters(NavigableSet<Waiter> waiters) {
    while (!waiters.isEmpty() && isShown(waiters.first().edits.getLast())) {
      Waiter waiter = waiters.first();
      dequeueWaiter(waiter);
      if (!enqueueWaiter(waiter)) {
        finishWaiter(waiter);
      }
    }
  }

  /** Returns false, and does not enqueue {@code waiter}, if all of its edits are shown. */
  private boolean enqueueWaiter(Waiter waiter) {
    while (!waiter.edits.isEmpty() && isShown(waiter.edits.getLast())) {
      waiter.edits.removeLast();
    }
    return !waiter.edits.isEmpty()
        && waitersBySite
            .computeIfAbsent(waiter.edits.getLast().site(), _ -> new TreeSet<>())
            .add(waiter);
  }

  /** Returns false if {@code waiter} has already finished. */
  private boolean dequeueWaiter(Waiter waiter) {
    if (waiter.edits.isEmpty()) {
      return false;
    }
    long site = waiter.edits.getLast().site();
    NavigableSet<Waiter> waiters = waitersBySite.get(site);
    if (waiters == null || !waiters.remove(waiter)) {
      return false;
    }
    if (waiters.isEmpty()) {
      waitersBySite.remove(site);
    }
    return true;
  }

  private static void finishWaiter(Waiter waiter) {
    if (waiter.timeout != null) {
      waiter.timeout.cancel(false);
    }
    waiter.reply.run();
  }

  private boolean isShown(Id edit) {
    return replica.getDocument().getVersion().contains(edit);
  }

  private void sendMissingEdits(Exchange exchange, List<Id> edits) {
    exchange.sendJson(
        json -> {
          json.writeArrayFieldStart("missing");
          for (Id edit : edits) {
            if (!isShown(edit)) {
              json.writeString(edit.toString());
            }
          }
          json.writeEndArray();
        });
  }

  private void sendEdit(Exchange exchange, Id edit) {
    if (isShown(edit)) {
      exchange.sendJson(json -> json.writeStringField("edit", edit.toString()));
    } else {
      exchange.sendError(RequestIds.createUnknownEdit(edit.toString()));
    }
  }
}
