package keel.core.state;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The mutable nodes of a document. Changes form a transaction that is committed or rolled back.
 *
 * <p>Only the nodes in use are objects. The end of a transaction hands the others back to the
 * {@link NodeBacking}, by the CLOCK rule, so most objects die before the garbage collector has to
 * copy them. No reference to a node may be kept beyond a transaction.
 */
@SuppressWarnings("ReferenceEquality")
public final class NodeTable extends NodeSource {
  // journal/merge-speed.md has the measurements behind these capacities.
  private static final int PROBATION_CAPACITY = 64;
  private static final int PROTECTED_CAPACITY = 8192;

  // Decoding a node up to these sizes again costs less than the collector's copying of its objects.
  private static final int MAX_SMALL_ELEMENT_COUNT = 8;
  private static final int MAX_SMALL_TEXT_LENGTH = 512;

  /** A minimized cache protects a node at this load. See journal/merge-cpu.md. */
  private static final int MIN_REPEATED_LOAD_COUNT = 3;

  public final PendingStates pendingStates;

  private final NodeBacking backing;

  /** It never shrinks below its initial capacity, which holds the nodes of a block. */
  private final Long2ObjectOpenHashMap<Node> cache = new Long2ObjectOpenHashMap<>(512, 0.5f);

  private ArrayDeque<Node> probationQueue = new ArrayDeque<>();

  /** Ancestors and large nodes that were needed soon after eviction. */
  private final ArrayDeque<Node> protectedQueue = new ArrayDeque<>();

  private final ArrayList<Node> touchedNodes = new ArrayList<>();

  /** In a minimized cache, the loads of each ancestor or large node since it was last protected. */
  private @Nullable Long2IntOpenHashMap loadCounts;

  private int transactionNumber;
  private int unsavedCount;
  private int visitStamp;
  private long stateVersion;
  private boolean isFrozen;

  public NodeTable(SiteTable sites, NodeBacking backing) {
    super(sites);
    this.backing = backing;
    pendingStates = new PendingStates(sites);
  }

  @Override
  public @Nullable Node findNode(long id) {
    return findNode(id, false);
  }

  private @Nullable Node findNode(long id, boolean isAncestor) {
    Node node = cache.get(id);
    if (node != null) {
      node.lastUse = transactionNumber;
      return node;
    }
    node = backing.loadNode(id);
    if (node != null) {
      cache.put(id, node);
      enqueueNode(node, admitNode(node, isAncestor) ? protectedQueue : probationQueue);
      if (pendingStates.contains(id)) {
        touch(node);
        pendingStates.moveTo(node);
      }
    }
    return node;
  }

  /** Only {@link #pendingStates} can change a node for which this returns true. */
  @Override
  public boolean readOutline(long id, NodeOutline outline, NodeOutline.Detail detail) {
    if (cache.containsKey(id) || !backing.readOutline(id, outline, detail)) {
      return false;
    }
    pendingStates.applyTo(outline);
    return true;
  }

  @Override
  public int[] getPlacementKey(long id) {
    int[] key = cache.containsKey(id) ? null : backing.readPlacementKey(id);
    return key != null ? key : super.getPlacementKey(id);
  }

  @Override
  long getStateVersion() {
    return isFrozen || (touchedNodes.isEmpty() && pendingStates.isEmpty())
        ? stateVersion
        : CHANGING;
  }

  /** Runs {@code query}, which changes nothing, within the open transaction. */
  public <T> T queryFrozen(Supplier<T> query) {
    stateVersion++;
    isFrozen = true;
    try {
      return query.get();
    } finally {
      isFrozen = false;
    }
  }

  private @Nullable Node findUncachedNode(long id) {
    Node node = cache.get(id);
    if (node == null) {
      node = backing.loadNode(id);
      if (node != null
          && (node.getChildCount() > Node.MAX_FLAT_CHILD_COUNT || node.isLargeTextFamily())
          && !pendingStates.contains(id)) {
        // An open page reads its long table after each keystroke, and a family for each member.
        cache.put(id, node);
        enqueueNode(node, protectedQueue);
      } else if (node != null) {
        pendingStates.applyTo(node);
      }
    }
    return node;
  }

  @Override
  public @Nullable Node getParent(Node node) {
    Node parent = node.knownParent;
    if (parent == null || parent.isEvicted || parent.childRangeVersion != node.knownParentVersion) {
      long id = node.placement.family();
      if (id == PackedIds.NONE) {
        return null;
      }
      Node family = requireNode(id, findNode(id, true));
      long owner =
          KeyRange.findOwner(family, EntryKind.CHILD_BOUNDARY, node.placement.key(), sites);
      parent = owner == id ? family : requireNode(owner, findNode(owner, true));
      node.knownParent = parent;
      node.knownParentVersion = parent.childRangeVersion;
    }
    parent.lastUse = transactionNumber;
    return parent;
  }

  /** Returns the current state as a source that leaves only large nodes on the heap. */
  public NodeSource createUncachedSource() {
    return new NodeSource(this) {
      @Override
      public @Nullable Node findNode(long id) {
        return findUncachedNode(id);
      }

      @Override
      long getStateVersion() {
        return NodeTable.this.getStateVersion();
      }

      @Override
      public boolean readOutline(long id, NodeOutline outline, NodeOutline.Detail detail) {
        return NodeTable.this.readOutline(id, outline, detail);
      }
    };
  }

  /** Returns the state at the start of the open transaction. */
  public NodeSource createSourceBeforeTransaction() {
    return new NodeSource(this) {
      @Override
      public @Nullable Node findNode(long id) {
        Node node = NodeTable.this.findNode(id);
        return node == null || node.before == null ? node : getBefore(node);
      }

      @Override
      public boolean readOutline(long id, NodeOutline outline, NodeOutline.Detail detail) {
        return !cache.containsKey(id) && backing.readOutline(id, outline, detail);
      }
    };
  }

  /** Returns the node {@code id} before the open transaction, and leaves no object on the heap. */
  public @Nullable Node readNodeBeforeTransaction(long id) {
    Node node = cache.get(id);
    if (node == null) {
      return backing.loadNode(id);
    }
    return node.before == null ? node : getBefore(node);
  }

  /** Returns whether the node {@code id} is an object, so that finding it reads no record. */
  public boolean isCached(long id) {
    return cache.containsKey(id);
  }

  /** Returns a value that no node has as its {@link Node#visitStamp}. */
  public int createVisitStamp() {
    return ++visitStamp;
  }

  /** Adds a new node and returns whether its id was free among the nodes on the heap. */
  public boolean addNode(Node node) {
    if (cache.putIfAbsent(node.id, node) != null) {
      return false;
    }
    enqueueNode(node, probationQueue);
    node.before = node;
    touchedNodes.add(node);
    return true;
  }

  /** Makes {@code node} part of the open transaction. */
  public void touch(Node node) {
    if (node.before == null) {
      node.before = node.copy();
      node.lastResolved = null;
      touchedNodes.add(node);
    }
  }

  public List<Node> getTouchedNodes() {
    return touchedNodes;
  }

  /** Returns a touched node as it was before the transaction, or null if it is new. */
  public static @Nullable Node getBefore(Node node) {
    return node.before == node ? null : node.before;
  }

  /** Returns the number of nodes whose latest change the backing lacks. */
  public int getUnsavedCount() {
    return unsavedCount;
  }

  /** Returns whether a node whose latest change the backing lacks passes {@code test}. */
  public boolean hasUnsavedNode(Predicate<Node> test) {
    return unsavedCount > 0
        && Stream.concat(probationQueue.stream(), protectedQueue.stream())
            .anyMatch(node -> node.isUnsaved && test.test(node));
  }

  /** Passes every committed change to the backing. */
  public void saveNodes() {
    if (unsavedCount > 0) {
      probationQueue.forEach(this::saveNode);
      protectedQueue.forEach(this::saveNode);
    }
  }

  public void commit() {
    for (Node node : touchedNodes) {
      unsavedCount += node.isUnsaved ? 0 : 1;
      node.isUnsaved = true;
      node.before = null;
    }
    pendingStates.saveTo(backing);
    endTransaction();
  }

  /**
   * From now on keeps only the nodes that are loaded repeatedly, as in a scan that seldom returns
   * to one. A kept node outlives a collection, which costs more than decoding it twice.
   */
  public void minimizeCache() {
    if (loadCounts == null) {
      loadCounts = new Long2IntOpenHashMap();
    }
  }

  /** Hands every node back to the backing. No transaction may be open. */
  public void evictAllNodes() {
    evictNodes(probationQueue, 0);
    evictNodes(protectedQueue, 0);
    visitStamp = 0;
  }

  public void rollBack() {
    for (Node node : touchedNodes) {
      Node before = getBefore(node);
      if (before == null) {
        cache.remove(node.id);
        node.isEvicted = true;
      } else {
        node.assignFrom(before);
      }
      node.before = null;
    }
    probationQueue.removeIf(node -> node.isEvicted);
    endTransaction();
  }

  /** Returns whether the newly loaded {@code node} is to be protected. */
  private boolean admitNode(Node node, boolean isAncestor) {
    if (!isAncestor && !isCostlyToLoad(node)) {
      return false;
    }
    if (loadCounts == null) {
      return isAncestor || backing.wasSavedRecently(node.id);
    }
    boolean isRepeated = loadCounts.addTo(node.id, 1) + 1 >= MIN_REPEATED_LOAD_COUNT;
    if (isRepeated) {
      loadCounts.remove(node.id);
    }
    return isRepeated;
  }

  private static boolean isCostlyToLoad(Node node) {
    return node.getChildCount() + countEntries(node) > MAX_SMALL_ELEMENT_COUNT
        || node.text.length() > MAX_SMALL_TEXT_LENGTH;
  }

  private static int countEntries(Node node) {
    return node.getEntries().length + node.getInheritedEntries().size();
  }

  private void endTransaction() {
    boolean wasLarge = probationQueue.size() > PROTECTED_CAPACITY;

    touchedNodes.clear();
    pendingStates.clear();
    evictNodes(probationQueue, PROBATION_CAPACITY);
    evictNodes(protectedQueue, PROTECTED_CAPACITY);
    if (visitStamp > Integer.MAX_VALUE / 2) {
      evictAllNodes(); // This clears the stamps, long before their counter can wrap.
    }
    transactionNumber++;
    if (wasLarge) {
      touchedNodes.trimToSize();
      probationQueue = new ArrayDeque<>(probationQueue);
    }
  }

  private void evictNodes(ArrayDeque<Node> queue, int capacity) {
    stateVersion++; // Also if the state is the same, as what was derived from it refers to nodes.
    while (queue.size() > capacity) {
      Node node = queue.removeFirst();
      if (node.lastUse != node.queuedAt) {
        enqueueNode(node, queue);
      } else {
        saveNode(node);
        cache.remove(node.id);
        node.isEvicted = true;
        node.knownParent = null;
      }
    }
  }

  private void enqueueNode(Node node, ArrayDeque<Node> queue) {
    node.queuedAt = transactionNumber;
    node.lastUse = transactionNumber;
    queue.addLast(node);
  }

  private void saveNode(Node node) {
    if (node.isUnsaved) {
      backing.saveNode(node);
      node.isUnsaved = false;
      unsavedCount--;
    }
  }
}
