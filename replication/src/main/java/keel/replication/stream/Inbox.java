package keel.replication.stream;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.Edit;
import keel.core.MalformedDataException;
import keel.core.Version;
import keel.replication.stream.StreamItem.Edits;
import keel.replication.stream.StreamItem.Forwarded;
import keel.replication.stream.StreamItem.Marker;
import keel.replication.version.Counters;
import keel.replication.version.EditRanges;
import keel.replication.version.VersionExchange;
import keel.replication.wire.Connection;
import keel.replication.wire.Context;
import keel.replication.wire.EditCodec;
import keel.replication.wire.MessageType;
import keel.replication.wire.Tuning;
import org.jspecify.annotations.Nullable;

/**
 * The items of one neighbour's stream that are not merged yet. They are consumed in order, and a
 * marker only once the version covers it. With the invariant of {@link Outbox}, that gives causal
 * delivery however the streams interleave. Only a forwarded composition may pass earlier items.
 */
public final class Inbox {

  /**
   * After this time, further edits behind a marker are cheaper as a composition. A long link adds
   * the round trips of a download, or its stream would never resume.
   */
  private static final long MAX_BLOCKED_MILLIS = 400;

  public final Connection connection;

  /** With this peer's own version, it covers the neighbour's at the end of the received stream. */
  final Counters remoteVersion = new Counters();

  /** The counters of the compositions that the neighbour has forwarded. */
  final Counters forwardedVersion = new Counters();

  private final Context context;
  private final StreamCompressor compressor;
  private final EditCodec codec = new EditCodec();
  private final VersionExchange exchange;
  private final ArrayDeque<StreamItem> items = new ArrayDeque<>();
  private long editBytes;
  private long compositionBytes;

  /** Whether the version has covered what the version exchange found. */
  private boolean hasCaughtUp;

  private boolean hasSilentParent;
  private long arrivalMillis;
  private long emptyMillis;

  /** The time at which the first item became the first. */
  private long progressMillis;

  // The arguments and the result of the latest comparison in isQueued.
  private @Nullable Marker comparedMarker;
  private long comparedChangeCount;
  private boolean isComparedMarkerQueued;

  Inbox(Context context, Connection connection, StreamCompressor compressor) {
    this.context = context;
    this.connection = connection;
    this.compressor = compressor;
    this.exchange = new VersionExchange(context.version);
  }

  /** Returns counters that the neighbour holds, among them all that this peer lacks. */
  public Version getRemoteVersion() {
    return remoteVersion;
  }

  /**
   * Returns when the first marker came that is covered by none of the version, {@code queued} and
   * the compositions before it, or the maximum.
   */
  public long findBlockedMillis(Version... queued) {
    if (exchange.isComplete() && !items.isEmpty()) {
      Counters forwarded = new Counters();
      Version[] covering = Arrays.copyOf(queued, queued.length + 2);
      covering[queued.length] = context.version;
      covering[queued.length + 1] = forwarded;
      for (StreamItem item : items) {
        if (item instanceof Forwarded next) {
          next.composition().range().to().forEachSite(forwarded::raiseCounter);
        } else if (item instanceof Marker marker && !marker.counters().isCoveredBy(covering)) {
          return marker.arrivalMillis();
        }
      }
    }
    return Long.MAX_VALUE;
  }

  /** Returns whether items wait, and need no download besides {@code queued}. */
  boolean isWaitingForMerge(Version queued) {
    return exchange.isComplete() && !items.isEmpty() && findBlockedMillis(queued) == Long.MAX_VALUE;
  }

  /** Returns the time since this inbox was last empty. */
  public long getLagMillis() {
    return items.isEmpty() ? 0 : context.getMillis() - emptyMillis;
  }

  public boolean hasCaughtUp() {
    return hasCaughtUp;
  }

  /**
   * Returns whether the neighbour's latest item said that it, or a peer above it, has a silent
   * parent.
   */
  public boolean hasSilentParent() {
    return hasSilentParent;
  }

  /** Returns whether this stream has neither waiting items nor recent ones. */
  boolean isSilent() {
    return hasCaughtUp
        && items.isEmpty()
        && context.getMillis() - arrivalMillis
            >= Tuning.POLL_MILLIS
                + connection.roundTrip.getLatestMillis()
                + connection.getAllowanceMillis();
  }

  /**
   * A marker that {@code queue} covers needs no download, so edits go on behind it. Only those of a
   * slow parent are many enough to be worth a composition.
   */
  boolean acceptsEdits(MergeQueue queue) {
    if ((!connection.roundTrip.isSlow() || connection.remote.isChild())
        && editBytes < Tuning.MAX_BUFFER_BYTES / 2
        && items.peek() instanceof Marker marker
        && isQueued(marker, queue)) {
      return true;
    }
    return hasCaughtUp
        && (items.isEmpty()
            || !connection.isInTree()
            || (context.getMillis() - progressMillis
                    < MAX_BLOCKED_MILLIS
                        + connection.getCongestedMillis()
                        + connection.getAllowanceMillis()
                && (editBytes < Outbox.MAX_EDIT_BYTES || items.peek() instanceof Edits)));
  }

  /** Each round asks, and a marker may name every site. */
  @SuppressWarnings("ReferenceEquality")
  private boolean isQueued(Marker marker, MergeQueue queue) {
    if (marker != comparedMarker || queue.getChangeCount() != comparedChangeCount) {
      comparedMarker = marker;
      comparedChangeCount = queue.getChangeCount();
      isComparedMarkerQueued =
          exchange.isComplete()
              && marker.counters().isCoveredBy(context.version, queue.getVersion());
    }
    return isComparedMarkerQueued;
  }

  void sendQuery() {
    ByteWriter query = MessageType.QUERY.startMessage();
    exchange.writeQuery(query);
    connection.send(query.toByteArray());
  }

  void onSummary(ByteReader summary) {
    if (exchange.isComplete()) {
      throw new MalformedDataException("version summary without a query");
    }
    exchange.readSummary(summary, remoteVersion);
    if (exchange.isComplete()) {
      progressMillis = context.getMillis();
      emptyMillis = progressMillis;
      items.addFirst(createMarkerOfAll());
    } else {
      sendQuery();
    }
  }

  void onItem(MessageType type, ByteReader message) {
    hasSilentParent = message.readInt(1) == 1;
    switch (type) {
      case EDITS ->
          addEdits(codec.decodeEdits(compressor.decompress(message, 2 * Outbox.MAX_EDIT_BYTES)));
      case MARKER -> addMarker(codec.readMarker(message));
      default -> addForwarded(Forwarded.readFrom(message, codec));
    }
    if (editBytes + compositionBytes > Tuning.MAX_BUFFER_BYTES) {
      editBytes = 0;
      compositionBytes = 0;
      items.clear();
      items.add(createMarkerOfAll());
    }
  }

  private void addEdits(List<Edit> edits) {
    edits.forEach(edit -> remoteVersion.raiseCounter(edit.site(), edit.lastCounter()));
    addItem(new Edits(edits));
    editBytes += EditCodec.sumBytes(edits);
  }

  private void addForwarded(Forwarded forwarded) {
    forwarded.composition().range().to().forEachSite(forwardedVersion::raiseCounter);
    if (exchange.isComplete()) {
      addItem(forwarded.resolvePredecessors(remoteVersion, context.version));
      compositionBytes += forwarded.composition().bytes().length;
    }
  }

  private void addMarker(Counters counters) {
    counters.forEachSite(remoteVersion::raiseCounter);
    // The first marker stays as it is, so that a stream of markers cannot keep it uncovered.
    if (items.size() > 1 && items.getLast() instanceof Marker previous) {
      items.removeLast();
      previous.counters().forEachSite(counters::raiseCounter);
    }
    addItem(new Marker(counters, context.getMillis()));
  }

  private Marker createMarkerOfAll() {
    Version lacking = EditRanges.subtract(remoteVersion, context.version).to();
    return new Marker(Counters.copyOf(lacking), context.getMillis());
  }

  private void addItem(StreamItem item) {
    arrivalMillis = context.getMillis();
    if (items.isEmpty()) {
      progressMillis = context.getMillis();
      emptyMillis = progressMillis;
    }
    items.add(item);
  }

  /** Consumes the covered markers at the start, and returns the next item unless it is a marker. */
  @Nullable StreamItem peekItem() {
    if (!exchange.isComplete()) {
      return null;
    }
    while (items.peek() instanceof Marker marker
        && marker.counters().isCoveredBy(context.version)) {
      consumeItem();
    }
    return items.peek() instanceof Marker ? null : items.peek();
  }

  /** Offers each forwarded composition to {@code isConsumed}, in order. */
  void removeForwardedIf(Predicate<Forwarded> isConsumed) {
    for (Iterator<StreamItem> rest = items.iterator(); compositionBytes > 0 && rest.hasNext(); ) {
      if (rest.next() instanceof Forwarded forwarded && isConsumed.test(forwarded)) {
        rest.remove();
        compositionBytes -= forwarded.composition().bytes().length;
      }
    }
  }

  void consumeItem() {
    hasCaughtUp = true;
    progressMillis = context.getMillis();
    switch (items.remove()) {
      case Edits consumed -> editBytes -= EditCodec.sumBytes(consumed.edits());
      case Forwarded consumed -> compositionBytes -= consumed.composition().bytes().length;
      case Marker _ -> {}
    }
  }
}
