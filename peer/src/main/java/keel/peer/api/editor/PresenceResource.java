package keel.peer.api.editor;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.TimeUnit;
import keel.core.Id;
import keel.core.MalformedDataException;
import keel.formats.json.JsonReader;
import keel.peer.api.context.ApiContext;
import keel.peer.api.context.NetworkControl;
import keel.peer.http.Exchange;

/**
 * {@code PUT /presence} and {@code GET /presence}: the open editors on all peers. Nothing is
 * stored; an entry expires unless its editor repeats it. A peer that has been without links asks
 * the others for theirs once an editor reads the list. Owned by the event loop.
 */
final class PresenceResource implements NetworkControl.Listener {
  /** Browsers run the timers of a hidden tab only once a minute. */
  private static final long LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(90);

  /** Asks every peer to broadcast its own editors again. */
  private static final byte[] QUERY = {'Q'};

  /** Many peers that return together share one answer. */
  private static final long ANSWER_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final int MAX_ENTRY_COUNT = 5000;
  private static final int MAX_PATH_LENGTH = 64;
  private static final int MAX_SESSION_LENGTH = 64;
  private static final int MAX_NAME_LENGTH = 200;

  private record Entry(Presence presence, long expiryNanos, boolean isLocal) {}

  private final ApiContext context;

  /** By session, in order of expiry. A closed editor's entry stays, to outrank late messages. */
  private final LinkedHashMap<String, Entry> entries = new LinkedHashMap<>();

  /** Starts from the clock, so that a client's value from before a restart does not match. */
  private long revision = System.currentTimeMillis();

  /** Whether broadcasts from and to this peer may have been lost. */
  private boolean wasIsolated = true;

  private boolean isAnswerDue;
  private long nextAnswerNanos = System.nanoTime();

  PresenceResource(ApiContext context) {
    this.context = context;
    context.network().addListener(this);
  }

  void publishPresence(Exchange exchange) throws IOException {
    Presence presence = parseBody(exchange);
    storeEntry(presence, true);
    context.network().broadcastEphemeral(presence.encode());
    exchange.sendJson(_ -> {});
  }

  void listPresences(Exchange exchange) {
    if (wasIsolated && isConnected()) {
      wasIsolated = false;
      isAnswerDue = true;
      context.network().broadcastEphemeral(QUERY);
    }
    removeExpiredEntries();
    String current = Long.toString(revision);
    boolean isUnchanged = current.equals(exchange.getQueryParameter("revision"));
    exchange.sendJson(
        json -> {
          json.writeStringField("revision", current);
          if (isUnchanged) {
            return;
          }
          json.writeArrayFieldStart("items");
          for (Entry entry : entries.values()) {
            if (!entry.presence.path().isEmpty()) {
              json.writeStartObject();
              entry.presence.writeFields(json);
              json.writeEndObject();
            }
          }
          json.writeEndArray();
        });
  }

  @Override
  public void onEphemeral(byte[] payload) {
    if (Arrays.equals(payload, QUERY)) {
      isAnswerDue = true;
      return;
    }
    try {
      Presence presence = Presence.decode(payload);
      if (presence != null) {
        storeEntry(presence, false);
      }
    } catch (MalformedDataException e) {
      // The sender only relayed it, so its link stays; the editor's next message replaces it.
    }
  }

  @Override
  public void onOffline() {
    entries.values().removeIf(entry -> !entry.isLocal);
    revision++;
    wasIsolated = true;
  }

  @Override
  public void onMaintenance() {
    wasIsolated |= !isConnected();
    if (isAnswerDue && System.nanoTime() - nextAnswerNanos >= 0) {
      isAnswerDue = false;
      nextAnswerNanos = System.nanoTime() + ANSWER_INTERVAL_NANOS;
      removeExpiredEntries();
      for (Entry entry : entries.values()) {
        if (entry.isLocal) {
          context.network().broadcastEphemeral(entry.presence.encode());
        }
      }
    }
  }

  private boolean isConnected() {
    return context.network().getStatus().connectedPeerCount() > 0;
  }

  private void storeEntry(Presence presence, boolean isLocal) {
    Entry previous = entries.get(presence.session());
    if (previous == null || previous.presence.sequence() < presence.sequence()) {
      entries.putLast(
          presence.session(), new Entry(presence, System.nanoTime() + LIFETIME_NANOS, isLocal));
      revision++;
    }
    removeExpiredEntries();
  }

  private void removeExpiredEntries() {
    long nowNanos = System.nanoTime();
    while (entries.size() > MAX_ENTRY_COUNT
        || (!entries.isEmpty() && entries.firstEntry().getValue().expiryNanos - nowNanos < 0)) {
      entries.pollFirstEntry();
      revision++;
    }
  }

  private Presence parseBody(Exchange exchange) throws IOException {
    try (JsonReader reader = new JsonReader(exchange.openBody())) {
      reader.nextDocument();
      reader.expectObject();
      String session = null;
      Integer sequence = null;
      String userName = "";
      List<Id> path = new ArrayList<>();
      Id node = null;
      int anchor = 0;
      int head = 0;
      for (String name = reader.nextField(); name != null; name = reader.nextField()) {
        switch (name) {
          case "session" -> session = RequestFields.readString(reader, MAX_SESSION_LENGTH);
          case "sequence" -> sequence = RequestFields.readInt(reader, Integer.MAX_VALUE);
          case "name" -> userName = RequestFields.readString(reader, MAX_NAME_LENGTH);
          case "path" -> {
            for (Id id : RequestFields.readIds(reader, MAX_PATH_LENGTH)) {
              if (id == null) {
                throw reader.createError("holds a string that is not a node id");
              }
              path.add(id);
            }
          }
          case "node" -> node = Id.parse(reader.readOptionalString());
          case "anchor" -> anchor = RequestFields.readInt(reader, Integer.MAX_VALUE);
          case "head" -> head = RequestFields.readInt(reader, Integer.MAX_VALUE);
          default ->
              throw reader.createUnknownFieldError(
                  "session, sequence, name, path, node, anchor, head");
        }
      }
      Presence presence =
          new Presence(
              reader.requireField("session", session),
              userName,
              reader.requireField("sequence", sequence),
              context.replica().getManifest().deviceId(),
              path,
              node,
              anchor,
              head);
      reader.expectEnd();
      return presence;
    }
  }
}
