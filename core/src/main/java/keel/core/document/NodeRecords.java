package keel.core.document;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Objects;
import keel.core.ArchiveUnavailableException;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.NodeStore;
import keel.core.RecordCursor;
import keel.core.codec.NodeDecoder;
import keel.core.codec.NodeEncoder;
import keel.core.history.MemoryArea;
import keel.core.state.Node;
import keel.core.state.NodeBacking;
import keel.core.state.NodeOutline;
import keel.core.state.OverlayState;
import keel.core.state.StateOverlay;
import keel.core.view.Header;
import keel.core.view.RecordIndex;
import org.jspecify.annotations.Nullable;

/**
 * The encoded nodes of a state: a checkpoint, and on the heap the records that have changed since.
 * A record is one array without references, so it is small and cheap to collect.
 */
final class NodeRecords implements NodeBacking {
  /** Replaying a changed record takes about as long as replaying this many changes of state. */
  private static final int STATES_PER_RECORD = 32;

  private static final int MAX_DECODED_COUNT = 32;

  private final Header header;
  private final NodeEncoder encoder;
  private final NodeDecoder decoder;
  private NodeStore store;
  private RecordCursor cursor;
  private boolean isScanning;
  private ChangedRecords changes;
  private UnlistedChanges unlisted = new UnlistedChanges();

  /** The largest changed records, for each of which {@link #changes} has only a stub. */
  private Long2ObjectLinkedOpenHashMap<DecodedRecord> decoded =
      new Long2ObjectLinkedOpenHashMap<>(0);

  /** The states that replace those in the records, both changed and stored. */
  private StateOverlay states = new StateOverlay();

  /** The states that were saved since the checkpoint, including the replaced ones. */
  private long savedStateCount;

  NodeRecords(Header header, NodeStore store) {
    this(header, store, new ChangedRecords());
  }

  private NodeRecords(Header header, NodeStore store, ChangedRecords changes) {
    this.header = header;
    this.encoder = new NodeEncoder(header.sites, header.symbols);
    this.decoder = new NodeDecoder(header.sites, header.symbols);
    this.store = store;
    this.cursor = store.openCursor();
    this.changes = changes;
  }

  /** Returns a copy for another thread, which reads it with {@code headerCopy}. */
  NodeRecords copy(Header headerCopy) {
    NodeRecords copy = new NodeRecords(headerCopy, store, changes.copy());
    copy.decoded = decoded.clone();
    copy.states = states.copy();
    copy.unlisted = unlisted.copy();
    copy.savedStateCount = savedStateCount;
    return copy;
  }

  /** From now on loads nodes through a cursor, which suits ids that mostly ascend. */
  void startScan() {
    isScanning = true;
  }

  NodeStore getStore() {
    return store;
  }

  /** Exchanges all changes with {@code other}, which has the same store. */
  void exchangeChanges(NodeRecords other) {
    ChangedRecords ownChanges = changes;
    StateOverlay ownStates = states;
    long ownStateCount = savedStateCount;
    changes = other.changes;
    states = other.states;
    savedStateCount = other.savedStateCount;
    other.changes = ownChanges;
    other.states = ownStates;
    other.savedStateCount = ownStateCount;
    UnlistedChanges ownUnlisted = unlisted;
    unlisted = other.unlisted;
    other.unlisted = ownUnlisted;
    Long2ObjectLinkedOpenHashMap<DecodedRecord> ownDecoded = decoded;
    decoded = other.decoded;
    other.decoded = ownDecoded;
  }

  @Override
  public @Nullable Node loadNode(long id) {
    ByteReader record = openRecord(id, isScanning);
    if (record == null && header.isProvisional) {
      throw new ArchiveUnavailableException(
          "node " + header.sites.unpack(id) + " is on no peer that this one has met");
    }
    if (record == null) {
      return null;
    }
    DecodedRecord whole = decoded.get(id);
    Node node = whole != null ? whole.createNode() : decoder.decode(id, record);
    OverlayState state = states.get(id);
    if (state != null) {
      state.applyTo(node);
    }
    return node;
  }

  @Override
  public int @Nullable [] readPlacementKey(long id) {
    ByteReader record = openRecord(id, isScanning);
    return record == null ? null : decoder.readPlacementKey(id, record);
  }

  @Override
  public boolean readOutline(long id, NodeOutline outline, NodeOutline.Detail detail) {
    ByteReader record = openRecord(id, /* usesCursor= */ true);
    if (record == null || (detail != NodeOutline.Detail.STATE && decoded.containsKey(id))) {
      return false;
    }
    decoder.readOutline(id, record, outline, detail);
    OverlayState state = states.get(id);
    if (state != null) {
      outline.setState(state);
    }
    return true;
  }

  @Override
  public void saveStates(StateOverlay newStates) {
    states.putAll(newStates);
    savedStateCount += newStates.size();
  }

  @Override
  public void saveNode(Node node) {
    DecodedRecord previous = decoded.remove(node.id);
    int elementCount = DecodedRecord.countElements(node);
    if (elementCount < DecodedRecord.MIN_ELEMENT_COUNT) {
      ByteWriter record = encoder.encodeToBuffer(node);
      changes.put(node.id, record.getArray(), record.size());
    } else {
      saveDecoded(node.id, new DecodedRecord(node, elementCount, header.symbols, previous));
    }
    states.remove(node.id);
    if (!node.isListed) {
      unlisted.addNode(node.placement.family(), node.id);
    }
  }

  private void saveDecoded(long id, DecodedRecord record) {
    changes.put(id, record.encodeStub(encoder));
    decoded.put(id, record);
    if (decoded.size() > MAX_DECODED_COUNT) {
      long smallest =
          Collections.min(
                  decoded.long2ObjectEntrySet(),
                  Comparator.comparingInt(each -> each.getValue().elementCount))
              .getLongKey();
      changes.put(smallest, decoded.remove(smallest).encodeRecord(encoder));
    }
  }

  /** Returns {@code changed}, the changed record of {@code id}, or what that is a stub of. */
  private byte[] replaceStub(long id, byte[] changed) {
    DecodedRecord whole = decoded.get(id);
    return whole == null ? changed : whole.encodeRecord(encoder);
  }

  @Override
  public boolean wasSavedRecently(long id) {
    return changes.contains(id);
  }

  int getChangeCount() {
    return changes.size() + (int) Math.ceilDiv(savedStateCount, STATES_PER_RECORD);
  }

  /** Returns the ids of the changed records in ascending order. */
  long[] listChangedIds() {
    LongArrayList ids = changes.listIds();
    states.forEachId(
        id -> {
          if (!changes.contains(id) && !hasStoredState(id)) {
            ids.add(id);
          }
        });
    LongArrays.radixSort(ids.elements(), 0, ids.size());
    return ids.toLongArray();
  }

  /** Returns whether the overlay repeats the store, as after a delete and its undo. */
  private boolean hasStoredState(long id) {
    return NodeDecoder.hasState(
        Objects.requireNonNull(cursor.openRecord(id)), Objects.requireNonNull(states.get(id)));
  }

  byte @Nullable [] findRecord(long id) {
    byte[] changed = changes.get(id);
    byte[] record = changed != null ? replaceStub(id, changed) : store.readRecord(id);
    return record == null ? null : applyState(id, record);
  }

  /** The result is valid until the next read, may be a stub, and its state may be outdated. */
  private @Nullable ByteReader openRecord(long id, boolean usesCursor) {
    ByteReader changed = changes.openRecord(id);
    if (changed != null || usesCursor) {
      return changed != null ? changed : cursor.openRecord(id);
    }
    byte[] stored = store.readRecord(id);
    return stored == null ? null : new ByteReader(stored);
  }

  private byte[] applyState(long id, byte[] record) {
    OverlayState state = states.get(id);
    return state == null ? record : NodeDecoder.replaceState(record, state);
  }

  Node decodeNode(long id, byte[] record) {
    return decoder.decode(id, record);
  }

  /** As {@link #decodeNode} for the present record of {@code id}, which may be kept decoded. */
  Node decodeCurrentNode(long id, byte[] record) {
    return decoded.containsKey(id) ? Objects.requireNonNull(loadNode(id)) : decodeNode(id, record);
  }

  void forEachArchivedRecord(NodeStore.RecordVisitor visitor) {
    store.forEachArchivedRecord(visitor);
  }

  /**
   * Reports at least the newest record of each visible node and of its text family, in any order.
   * The state in a record may be outdated.
   */
  void forEachLiveRecord(NodeStore.RecordVisitor visitor) {
    forEachLiveRecord(visitor, /* allowsStubs= */ false);
  }

  /** With {@code allowsStubs}, a record may lack the entries that only a text merge reads. */
  void forEachLiveRecord(NodeStore.RecordVisitor visitor, boolean allowsStubs) {
    store.forEachLiveRecord(visitor);
    changes.forEach(
        (id, changed) -> {
          byte[] record = allowsStubs ? changed : replaceStub(id, changed);
          visitor.visitRecord(id, record, 0, record.length);
        });
    states.forEachId(
        id -> {
          // The record of a restored node may still be in the archive.
          if (states.get(id) == OverlayState.LIVE) {
            byte[] record = Objects.requireNonNull(findRecord(id));
            visitor.visitRecord(id, record, 0, record.length);
          }
        });
  }

  /** Switches to {@code newStore}, which holds the records of {@code saved}. */
  void installCheckpoint(NodeRecords saved, NodeStore newStore) {
    changes = changes.subtract(saved.changes);
    decoded.keySet().removeIf(id -> !changes.contains(id));
    StateOverlay remainingStates = states.subtract(saved.states);
    for (long id : changes.listIds().toLongArray()) {
      OverlayState state = states.get(id);
      if (state != null) {
        remainingStates.put(id, state);
      }
    }
    states = remainingStates;
    unlisted = unlisted.subtract(saved.unlisted);
    savedStateCount -= saved.savedStateCount;
    store = newStore;
    cursor = newStore.openCursor();
  }

  /**
   * Reports at least each node that has a {@link RecordIndex} flag of {@code mask}, possibly more
   * than once. A {@code family} selects only unlisted nodes.
   */
  void forEachIndexed(int mask, long family, NodeStore.IndexConsumer consumer) {
    store.forEachIndexed(mask, family, consumer);
    ChangedRecords.RecordConsumer reporter =
        (id, record) -> {
          if ((mask & (RecordIndex.MAY_HAVE_CONFLICT | RecordIndex.ANNOTATED)) != 0
              || !NodeDecoder.isLive(record)) {
            Node node = decodeCurrentNode(id, record);
            int flags = RecordIndex.getFlags(node, header.sites, mask);
            if (flags != 0
                && (family == NodeStore.ANY_VALUE || family == node.placement.family())) {
              consumer.accept(
                  node.id, flags, node.placement.family(), MemoryArea.getDeletionMillis(node));
            }
          }
        };
    if (family == NodeStore.ANY_VALUE) {
      changes.forEach(reporter);
      if ((mask & RecordIndex.MAY_HAVE_CONFLICT) != 0) { // That flag depends on the state.
        states.forEachId(
            id -> {
              if (states.get(id) == OverlayState.LIVE) {
                reporter.accept(id, Objects.requireNonNull(findRecord(id)));
              }
            });
      }
    } else {
      unlisted
          .findNodes(family)
          .forEach(id -> reporter.accept(id, Objects.requireNonNull(changes.get(id))));
    }
  }
}
