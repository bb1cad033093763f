package keel.replication.stream;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import keel.core.ByteReader;
import keel.core.Edit;
import keel.core.Id;
import keel.core.MalformedDataException;
import keel.core.Version;
import keel.replication.version.Counters;
import keel.replication.version.EditRanges;
import keel.replication.wire.Connection;
import keel.replication.wire.Context;
import keel.replication.wire.MessageType;

/** The two streams of each link between peers that hold the manual. */
public final class Streams {
  private record Pair(Inbox inbox, Outbox outbox, StreamCompressor compressor) {}

  final MergeQueue queue;

  private final Context context;
  private final ActiveSites activeSites = new ActiveSites();
  private final Map<Connection, Pair> pairs = new LinkedHashMap<>();
  private final List<Edit> withheldEdits = new ArrayList<>();
  private List<Inbox> inboxes = List.of();

  public Streams(Context context) {
    this.context = context;
    this.queue = new MergeQueue(context.version);
  }

  public List<Inbox> listInboxes() {
    return inboxes;
  }

  /**
   * Starts the streams of a link, unless they run already or one of its ends lacks the manual. The
   * neighbour must have been sent a heartbeat that says that this peer has it.
   */
  public void openStreams(Connection connection) {
    if (context.replica.hasManual()
        && connection.remote.hasManual()
        && !connection.isClosed()
        && !pairs.containsKey(connection)) {
      StreamCompressor compressor = new StreamCompressor();
      Inbox inbox = new Inbox(context, connection, compressor);
      Outbox outbox = new Outbox(context, inbox, compressor, this::isParentSilent);
      pairs.put(connection, new Pair(inbox, outbox, compressor));
      inboxes = pairs.values().stream().map(Pair::inbox).toList();
      inbox.sendQuery();
    }
  }

  public void closeStreams(Connection connection) {
    Pair removed = pairs.remove(connection);
    if (removed != null) {
      removed.compressor.close();
      inboxes = pairs.values().stream().map(Pair::inbox).toList();
    }
  }

  /** Handles a query, a summary or a stream item. */
  public void handleMessage(Connection connection, MessageType type, ByteReader message) {
    Pair pair = pairs.get(connection);
    if (pair == null) {
      throw new MalformedDataException(type + " arrived before both peers hold the manual");
    }
    switch (type) {
      case QUERY -> pair.outbox.answerQuery(message);
      case SUMMARY -> pair.inbox.onSummary(message);
      case EDITS, MARKER, COMPOSITION -> pair.inbox.onItem(type, message);
      default -> throw new IllegalArgumentException(type + " is not a stream message");
    }
  }

  /** Returns whether the neighbour should stream edits, if the link is in the tree. */
  public boolean acceptsEdits(Connection connection) {
    Pair pair = pairs.get(connection);
    return pair != null && pair.inbox.acceptsEdits(queue);
  }

  /**
   * Returns whether some link towards the root streams nothing; on a root, whether no child does.
   */
  public boolean isParentSilent() {
    for (Inbox inbox : inboxes) {
      if (inbox.connection.isParent) {
        return inbox.isSilent() || inbox.hasSilentParent();
      }
    }
    return inboxes.stream().allMatch(inbox -> !inbox.connection.isInTree() || inbox.isSilent());
  }

  /** Returns the counters of the queue, and of each stream that only waits for its merge. */
  public Version[] listBufferedVersions() {
    Version queued = queue.getVersion();
    return Stream.concat(
            Stream.of(queued),
            inboxes.stream()
                .filter(inbox -> inbox.isWaitingForMerge(queued))
                .map(Inbox::getRemoteVersion))
        .toArray(Version[]::new);
  }

  /**
   * Returns the sites whose edits may be waiting in the streams when a composition from {@code
   * source} is forwarded, or none if it would go to nobody or the list would be too costly.
   */
  public long[] listActiveSites(Connection source) {
    if (source.distance.isNarrow()
        || context.neighbors.stream().noneMatch(other -> other != source && other.isInTree())) {
      return new long[0];
    }
    long now = context.getMillis();
    queue.getVersion().forEachSite((site, _) -> activeSites.recordSite(site, now));
    return activeSites.listSites(now);
  }

  /** Adds edits that the replica holds to the version, and to each stream. */
  void publishEdits(List<Edit> edits) {
    long now = context.getMillis();
    for (Edit edit : edits) {
      context.version.raiseCounter(edit.site(), edit.lastCounter());
      activeSites.recordSite(edit.site(), now);
    }
    for (Pair pair : pairs.values()) {
      pair.outbox.enqueueEdits(edits);
    }
  }

  /** Keeps a durable local edit out of the version until {@link #publishWithheldEdits}. */
  public void withholdEdit(Edit edit) {
    withheldEdits.add(edit);
  }

  void publishWithheldEdits() {
    publishEdits(withheldEdits);
    withheldEdits.clear();
  }

  /**
   * Publishes the withheld edits if a neighbour or {@code queued} has one, which a checkpoint or a
   * stored composition can cause. Their successors must not be published before them.
   */
  void publishLeakedEdits(Version queued) {
    if (!withheldEdits.isEmpty()) {
      Id first = withheldEdits.getFirst().getId();
      if (queued.contains(first)
          || inboxes.stream().anyMatch(inbox -> inbox.remoteVersion.contains(first))) {
        publishWithheldEdits();
      }
    }
  }

  /** Writes every stream now, before its link is closed. */
  public void flushStreams() {
    for (Pair pair : pairs.values()) {
      pair.outbox.writeItems();
      pair.inbox.connection.flush();
    }
  }

  /** Publishes, as a marker, whatever else the replica has gained. */
  void publishVersion() {
    Counters withheld = new Counters();
    withheldEdits.forEach(edit -> withheld.raiseCounter(edit.site(), edit.lastCounter()));
    Version gained =
        EditRanges.subtract(context.replica.getSendableVersion(), context.version, withheld).to();
    context.version.raiseCounters(gained);
    long now = context.getMillis();
    gained.forEachSite((site, _) -> activeSites.recordSite(site, now));
    for (Pair pair : pairs.values()) {
      pair.outbox.enqueueMarker(gained);
    }
  }

  /** As {@link Outbox#forwardCompositions}, for all links. */
  void forwardCompositions(MergeQueue queue) {
    if (!queue.entries.isEmpty()) {
      pairs.values().forEach(pair -> pair.outbox.forwardCompositions(queue));
    }
  }

  /** As {@link Outbox#writeIfDue}, for all links. */
  long writeDueStreams(boolean isForwarding) {
    boolean hasParent = false;
    for (Connection connection : pairs.keySet()) {
      hasParent |= connection.isParent;
    }
    long dueMillis = Long.MAX_VALUE;
    for (Pair pair : pairs.values()) {
      dueMillis = Math.min(dueMillis, pair.outbox.writeIfDue(hasParent, isForwarding));
      pair.inbox.connection.flush();
    }
    return dueMillis;
  }
}
