package keel.benchmarks.dissemination;

import static keel.benchmarks.dissemination.WireEdit.createId;
import static keel.benchmarks.dissemination.WireEdit.getCounter;
import static keel.benchmarks.dissemination.WireEdit.getOrigin;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import keel.benchmarks.dissemination.DisseminationModel.Order;
import keel.benchmarks.dissemination.DisseminationModel.Route;
import org.jspecify.annotations.Nullable;

/**
 * One peer of the socket prototype, with each route and each source of causal order.
 *
 * <p>Per-origin trees build and repair themselves. The link that brings an origin's first edit
 * becomes the parent; any other link that brings one is pruned, and only announces that origin from
 * then on. If an announced edit does not arrive in time, the announcing link is grafted as the new
 * parent and resends what is missing. A frame is its length, its type, an id and perhaps a body.
 * Owned by one thread.
 */
final class SocketPeer {
  /** What the peers of one run share. It carries no edit from one peer to another. */
  interface Observer {
    void recordCreation(WireEdit edit, int[] version);

    /** Called before {@code version} includes the edit. */
    void recordDelivery(WireEdit edit, int[] version);

    /** Stands for the peer's own log: returns an edit that the peer has merged. */
    WireEdit getMergedEdit(long id);
  }

  private enum FrameType {
    EDIT,
    ANNOUNCEMENT,
    /** An edit that was asked for. It is not part of the link's causal stream. */
    REPAIR,
    PRUNE,
    GRAFT
  }

  private record GraftTimer(long id, SocketLink link, long dueNanos) {}

  private static final FrameType[] FRAME_TYPES = FrameType.values();

  final List<SocketLink> links = new ArrayList<>();
  final int[] version;
  long graftCount;
  private final int origin;
  private final SocketBenchmark.Setup setup;
  private final Observer observer;

  /** The edits that have arrived and wait for a predecessor. */
  private final Map<Long, WireEdit> pendingEdits = new LinkedHashMap<>();

  /** The origins whose latest edit no other merged edit depends on. */
  private final BitSet frontier = new BitSet();

  private final @Nullable SocketLink[] parents;
  private final long[] nextGraftNanos;
  private final Queue<GraftTimer> graftTimers = new ArrayDeque<>();
  private long nowNanos;

  SocketPeer(int origin, SocketBenchmark.Setup setup, Observer observer) {
    this.origin = origin;
    this.setup = setup;
    this.observer = observer;
    version = new int[setup.peerCount()];
    parents = new SocketLink[setup.peerCount()];
    nextGraftNanos = new long[setup.peerCount()];
    Arrays.fill(nextGraftNanos, System.nanoTime());
  }

  void createEdit(int payloadBytes) {
    long[] dependencies =
        frontier.stream()
            .filter(other -> other != origin)
            .mapToLong(other -> createId(other, version[other]))
            .toArray();
    long id = createId(origin, version[origin] + 1);
    WireEdit edit = new WireEdit(id, dependencies, new byte[payloadBytes]);
    observer.recordCreation(edit, version);
    mergeEdit(edit);
  }

  /** Reads each link once, merges what is ready, and writes to each link at most once. */
  void runRound() throws IOException {
    nowNanos = System.nanoTime();
    for (SocketLink link : links) {
      readFrames(link);
    }
    boolean hasProgress = true;
    while (hasProgress) {
      hasProgress = setup.order() == Order.LINKS ? mergeStreams() : mergeByDependencies();
    }
    graftOverdueEdits();
    for (SocketLink link : links) {
      writeEdits(link);
    }
  }

  private void readFrames(SocketLink link) throws IOException {
    link.readInput();
    ByteBuffer input = link.input;
    while (input.remaining() >= Character.BYTES
        && input.remaining() >= Character.BYTES + input.getChar(input.position())) {
      int end = input.getChar() + input.position();
      handleFrame(link, FRAME_TYPES[input.get()], WireEdit.readId(input), end);
      input.position(end);
    }
    input.compact();
  }

  private void handleFrame(SocketLink link, FrameType type, long id, int end) {
    int editOrigin = getOrigin(id);
    switch (type) {
      case EDIT -> {
        appendToStream(link, id);
        receiveBody(link, id, end);
        pruneUnlessParent(link, editOrigin);
      }
      case ANNOUNCEMENT -> {
        appendToStream(link, id);
        if (!hasBody(id)) {
          graftTimers.add(new GraftTimer(id, link, nowNanos + setup.graftTimeout().toNanos()));
        }
      }
      case REPAIR -> receiveBody(link, id, end);
      case PRUNE -> link.lazyOrigins.set(editOrigin);
      case GRAFT -> {
        link.lazyOrigins.clear(editOrigin);
        for (int counter = getCounter(id); counter <= version[editOrigin]; counter++) {
          writeEdit(link, FrameType.REPAIR, observer.getMergedEdit(createId(editOrigin, counter)));
        }
      }
    }
  }

  private void appendToStream(SocketLink link, long id) {
    link.heldCounters[getOrigin(id)] = getCounter(id);
    if (setup.order() == Order.LINKS && !isMerged(id)) {
      link.stream.add(id);
    }
  }

  private void receiveBody(SocketLink link, long id, int end) {
    if (!hasBody(id)) {
      pendingEdits.put(id, WireEdit.readBody(id, link.input, end));
    }
  }

  private void pruneUnlessParent(SocketLink link, int editOrigin) {
    if (parents[editOrigin] == null) {
      parents[editOrigin] = link;
    } else if (setup.route() == Route.ORIGIN_TREES
        && !link.equals(parents[editOrigin])
        && !link.prunedOrigins.get(editOrigin)) {
      link.prunedOrigins.set(editOrigin);
      writeHeader(link, FrameType.PRUNE, createId(editOrigin, 0), 0);
    }
  }

  private void graftOverdueEdits() {
    long retryNanos = nowNanos + setup.graftTimeout().toNanos();
    while (!graftTimers.isEmpty() && graftTimers.element().dueNanos() - nowNanos <= 0) {
      GraftTimer timer = graftTimers.remove();
      int editOrigin = getOrigin(timer.id());
      if (hasBody(timer.id())) {
        continue;
      } else if (nextGraftNanos[editOrigin] - nowNanos > 0) {
        // An earlier graft is outstanding, and its link may be dead.
        graftTimers.add(new GraftTimer(timer.id(), timer.link(), retryNanos));
        continue;
      }
      nextGraftNanos[editOrigin] = retryNanos;
      parents[editOrigin] = timer.link();
      timer.link().prunedOrigins.clear(editOrigin);
      writeHeader(timer.link(), FrameType.GRAFT, createId(editOrigin, version[editOrigin] + 1), 0);
      graftCount++;
    }
  }

  /** An announcement blocks its stream until the body has come on any link. */
  private boolean mergeStreams() {
    boolean hasProgress = false;
    for (SocketLink link : links) {
      while (!link.stream.isEmpty() && hasBody(link.stream.element())) {
        WireEdit edit = pendingEdits.remove(link.stream.remove());
        if (edit != null) {
          deliverEdit(edit);
          hasProgress = true;
        }
      }
    }
    return hasProgress;
  }

  private boolean mergeByDependencies() {
    int pendingCount = pendingEdits.size();
    for (var iterator = pendingEdits.values().iterator(); iterator.hasNext(); ) {
      WireEdit edit = iterator.next();
      boolean isReady = getCounter(edit.id()) == version[getOrigin(edit.id())] + 1;
      for (long dependency : edit.dependencies()) {
        isReady &= isMerged(dependency);
      }
      if (isReady) {
        iterator.remove();
        deliverEdit(edit);
      }
    }
    return pendingEdits.size() < pendingCount;
  }

  private void deliverEdit(WireEdit edit) {
    observer.recordDelivery(edit, version);
    mergeEdit(edit);
  }

  private void mergeEdit(WireEdit edit) {
    version[getOrigin(edit.id())] = getCounter(edit.id());
    if (setup.order() == Order.DEPENDENCIES) {
      for (long dependency : edit.dependencies()) {
        if (version[getOrigin(dependency)] == getCounter(dependency)) {
          frontier.clear(getOrigin(dependency));
        }
      }
      frontier.set(getOrigin(edit.id()));
    }
    links.forEach(link -> link.unsent.add(edit));
  }

  /** Announcements alone cause a write only every half graft timeout. */
  private void writeEdits(SocketLink link) throws IOException {
    link.unsent.removeIf(edit -> getCounter(edit.id()) <= link.heldCounters[getOrigin(edit.id())]);
    boolean isDue = nowNanos - link.flushNanos >= setup.graftTimeout().toNanos() / 2;
    if (link.hasOutput() || link.unsent.stream().anyMatch(edit -> isDue || isEager(link, edit))) {
      for (WireEdit edit : link.unsent) {
        if (isEager(link, edit)) {
          writeEdit(link, FrameType.EDIT, edit);
        } else {
          writeHeader(link, FrameType.ANNOUNCEMENT, edit.id(), 0);
        }
      }
      link.unsent.clear();
      link.writeOutput(nowNanos);
    }
  }

  private static boolean isEager(SocketLink link, WireEdit edit) {
    return !link.lazyOrigins.get(getOrigin(edit.id()));
  }

  private static void writeEdit(SocketLink link, FrameType type, WireEdit edit) {
    edit.writeBody(writeHeader(link, type, edit.id(), edit.getBodySize()));
  }

  @SuppressWarnings("EnumOrdinal") // Both ends of a link are in one process.
  private static ByteBuffer writeHeader(SocketLink link, FrameType type, long id, int bodySize) {
    int length = 1 + WireEdit.ID_BYTES + bodySize;
    ByteBuffer output = link.reserveOutput(Character.BYTES + length);
    WireEdit.writeId(output.putChar((char) length).put((byte) type.ordinal()), id);
    return output;
  }

  private boolean isMerged(long id) {
    return getCounter(id) <= version[getOrigin(id)];
  }

  private boolean hasBody(long id) {
    return isMerged(id) || pendingEdits.containsKey(id);
  }
}
