package keel.core.document;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import keel.core.ByteReader;
import keel.core.NodeRecord;
import keel.core.NodeStore;
import keel.core.RecordCursor;
import keel.core.codec.EditDecoder;
import keel.core.codec.NodeDecoder;
import keel.core.codec.NodeEncoder;
import keel.core.history.MemoryArea;
import keel.core.ot.ContentIntegrator;
import keel.core.state.Node;
import keel.core.state.NodeBacking;
import keel.core.state.NodeOutline;
import keel.core.state.OverlayState;
import keel.core.state.PackedIds;
import keel.core.state.SiteTable;
import keel.core.state.StateOverlay;
import keel.core.tree.NodeHashes;
import org.jspecify.annotations.Nullable;

/**
 * The encoded nodes of a state: a checkpoint, and on the heap the records that have changed since.
 * A record is one array without references, so it is small and cheap to collect.
 *
 * <p>A node is its record plus its {@link DeferredEdits}. Loading applies them to the new object
 * only, and saving the node removes them. A method that exposes records applies them all first.
 */
final class NodeRecords implements NodeBacking {
  private record AppliedChain(long node, long hashChange) {}

  private static final int INITIAL_CAPACITY = 1024;

  private final Header header;
  private final NodeEncoder encoder;
  private final NodeDecoder decoder;
  private final EditDecoder editDecoder;
  private NodeStore store;
  private RecordCursor cursor;
  private Long2ObjectOpenHashMap<byte[]> changes;

  /** The states that replace those in the records, both changed and stored. */
  private StateOverlay states = new StateOverlay();

  final DeferredEdits deferred;

  /** What the removed chains add to the tree hash, until {@link #takeHashChange}. */
  private long hashChange;

  /** Only in a snapshot: the chains that it has applied, which its checkpoint includes. */
  private final @Nullable List<AppliedChain> appliedChains;

  NodeRecords(Header header, NodeStore store) {
    this(header, store, new Long2ObjectOpenHashMap<>(INITIAL_CAPACITY), new DeferredEdits(), null);
  }

  private NodeRecords(
      Header header,
      NodeStore store,
      Long2ObjectOpenHashMap<byte[]> changes,
      DeferredEdits deferred,
      @Nullable List<AppliedChain> appliedChains) {
    this.header = header;
    this.encoder = new NodeEncoder(header.sites, header.symbols);
    this.decoder = new NodeDecoder(header.sites, header.symbols);
    this.editDecoder = new EditDecoder(header.sites, header.version);
    this.store = store;
    this.cursor = store.openCursor();
    this.changes = changes;
    this.deferred = deferred;
    this.appliedChains = appliedChains;
  }

  /** Returns a copy for another thread, which reads it with {@code headerCopy}. */
  NodeRecords copy(Header headerCopy) {
    NodeRecords copy =
        new NodeRecords(headerCopy, store, changes.clone(), deferred.copy(), new ArrayList<>());
    copy.states.putAll(states);
    return copy;
  }

  @Override
  public @Nullable Node loadNode(long id) {
    byte[] record = findRecord(id);
    if (record == null) {
      return null;
    }
    Node node = decodeNode(id, record);
    if (deferred.hasChain(id)) {
      applyChain(node);
    }
    return node;
  }

  @Override
  public boolean readOutline(long id, NodeOutline outline, boolean includesRuns) {
    if (deferred.hasChain(id)) {
      return false;
    }
    byte[] changed = changes.get(id);
    ByteReader record = changed != null ? new ByteReader(changed) : cursor.openRecord(id);
    if (record == null) {
      return false;
    }
    decoder.readOutline(id, record, outline, includesRuns);
    OverlayState state = states.get(id);
    if (state != null) {
      outline.setState(state);
    }
    return true;
  }

  @Override
  public void saveStates(StateOverlay newStates) {
    states.putAll(newStates);
  }

  @Override
  public void saveNode(Node node) {
    changes.put(node.id, encoder.encode(node));
    states.remove(node.id);
    if (deferred.removeChain(node.id)) {
      hashChange += node.deferredHashChange;
      if (appliedChains != null) {
        appliedChains.add(new AppliedChain(node.id, node.deferredHashChange));
      }
    }
  }

  /** Returns whether every record is readable, which deferring an edit relies on. */
  boolean hasMemoryArea() {
    return store.hasMemoryArea();
  }

  /** Writes the deferred edits of up to {@code nodeCount} nodes into their records. */
  void applyDeferredEdits(int nodeCount) {
    long id = deferred.findNextNode();
    for (int count = 0; count < nodeCount && id != PackedIds.NONE; count++) {
      Node node = loadNode(id);
      if (node == null) {
        deferred.removeChain(id); // The edits name an id that is not a node, so they are no-ops.
      } else {
        saveNode(node);
      }
      id = deferred.findNextNode();
    }
  }

  void applyDeferredEdits() {
    applyDeferredEdits(Integer.MAX_VALUE);
  }

  /** Returns what the deferred edits applied since the previous call add to the tree hash. */
  long takeHashChange() {
    long change = hashChange;
    hashChange = 0;
    return change;
  }

  private void applyChain(Node node) {
    SiteTable sites = header.sites;
    Node before = node.copy();
    ContentIntegrator integrator = new ContentIntegrator(node, sites, null);
    deferred.readChain(node.id, editDecoder, integrator);
    node.deferredHashChange =
        integrator.getEntryHashChange() + NodeHashes.hashChange(before, node, sites);
  }

  @Override
  public boolean wasSavedRecently(long id) {
    return changes.containsKey(id);
  }

  int getChangeCount() {
    return changes.size() + deferred.getNodeCount() + states.size();
  }

  /** Returns the ids of the changed records in ascending order. */
  long[] listChangedIds() {
    applyDeferredEdits();
    LongArrayList changedIds = new LongArrayList(changes.keySet());
    states.forEachId(
        id -> {
          if (!changes.containsKey(id) && !hasStoredState(id)) {
            changedIds.add(id);
          }
        });
    long[] ids = changedIds.toLongArray();
    Arrays.sort(ids);
    return ids;
  }

  /** Returns whether the overlay repeats the store, as after a delete and its undo. */
  private boolean hasStoredState(long id) {
    return NodeDecoder.hasState(
        Objects.requireNonNull(cursor.openRecord(id)), Objects.requireNonNull(states.get(id)));
  }

  /** Returns the record of {@code id}, without its deferred edits. */
  byte @Nullable [] findRecord(long id) {
    byte[] record = changes.get(id);
    if (record == null) {
      record = store.readRecord(id);
    }
    return record == null ? null : applyState(id, record);
  }

  private byte[] applyState(long id, byte[] record) {
    OverlayState state = states.get(id);
    return state == null ? record : NodeDecoder.replaceState(record, state);
  }

  Node decodeNode(long id, byte[] record) {
    return decoder.decode(id, record);
  }

  /** Decodes and reports each node whose record passes {@code filter}. */
  void forEachNode(Predicate<byte[]> filter, Consumer<Node> consumer) {
    applyDeferredEdits();
    for (Iterator<NodeRecord> stored = store.scanRecords(); stored.hasNext(); ) {
      NodeRecord record = stored.next();
      if (filter.test(record.bytes()) && !changes.containsKey(record.key())) {
        consumer.accept(decodeNode(record.key(), applyState(record.key(), record.bytes())));
      }
    }
    for (long id : listChangedIds()) {
      byte[] record = changes.get(id);
      if (record != null && filter.test(record)) {
        consumer.accept(decodeNode(id, applyState(id, record)));
      }
    }
  }

  /**
   * Reports at least the newest record of each visible node and of its text family, in any order.
   * The state in a record may be outdated.
   */
  void forEachLiveRecord(NodeStore.RecordVisitor visitor) {
    applyDeferredEdits();
    store.forEachLiveRecord(visitor);
    changes
        .long2ObjectEntrySet()
        .fastForEach(
            change ->
                visitor.visitRecord(
                    change.getLongKey(), change.getValue(), 0, change.getValue().length));
    states.forEachId(
        id -> {
          // The record of a restored node may still be in the archive.
          if (states.get(id) == OverlayState.LIVE) {
            byte[] record = Objects.requireNonNull(findRecord(id));
            visitor.visitRecord(id, record, 0, record.length);
          }
        });
  }

  /**
   * Switches to {@code newStore}, which holds the nodes of {@code saved}. No node that was loaded
   * before may be saved afterwards.
   */
  @SuppressWarnings("ReferenceEquality") // A record that was saved again is another array.
  void installCheckpoint(NodeRecords saved, NodeStore newStore) {
    Long2ObjectOpenHashMap<byte[]> remaining = new Long2ObjectOpenHashMap<>(INITIAL_CAPACITY);
    changes
        .long2ObjectEntrySet()
        .fastForEach(
            change -> {
              if (change.getValue() != saved.changes.get(change.getLongKey())) {
                remaining.put(change.getLongKey(), change.getValue());
              }
            });
    long savedPosition = saved.deferred.getEndPosition();
    for (AppliedChain chain : Objects.requireNonNull(saved.appliedChains)) {
      if (deferred.hasEditBefore(chain.node(), savedPosition)) {
        hashChange += chain.hashChange();
        remaining.remove(chain.node());
      }
    }
    deferred.releaseBefore(savedPosition);
    StateOverlay remainingStates = states.subtract(saved.states);
    for (long id : remaining.keySet().toLongArray()) {
      OverlayState state = states.get(id);
      if (state != null) {
        remainingStates.put(id, state);
      }
    }
    states = remainingStates;
    changes = remaining;
    store = newStore;
    cursor = newStore.openCursor();
  }

  /**
   * Reports at least each node that has a {@link RecordIndex} flag of {@code mask}, possibly more
   * than once.
   */
  void forEachIndexed(int mask, long family, NodeStore.IndexConsumer consumer) {
    if ((mask & RecordIndex.MAY_HAVE_CONFLICT) != 0) {
      applyDeferredEdits(); // The other flags do not depend on content.
    }
    store.forEachIndexed(mask, family, consumer);
    changes
        .long2ObjectEntrySet()
        .fastForEach(
            change -> {
              if ((mask & RecordIndex.MAY_HAVE_CONFLICT) != 0
                  || !NodeDecoder.isLive(change.getValue())) {
                Node node = decodeNode(change.getLongKey(), change.getValue());
                int flags = RecordIndex.getFlags(node, header.sites, mask);
                if (flags != 0
                    && (family == NodeStore.ANY_VALUE || family == node.placement.family())) {
                  consumer.accept(
                      node.id, flags, node.placement.family(), MemoryArea.getDeletionMillis(node));
                }
              }
            });
  }
}
