package keel.core.history;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import keel.core.DocumentView;
import keel.core.Id;
import keel.core.NodeState;
import keel.core.NodeStore;
import keel.core.history.DeletedSubtree.SortKey;
import keel.core.paragraph.NodeText;
import keel.core.paragraph.NodeViews;
import keel.core.search.SearchText;
import keel.core.state.Entry;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.PackedIds;
import keel.core.tree.ChildLists;
import keel.core.tree.Deletions;
import keel.core.tree.Joins;
import keel.core.tree.ParentFinder;
import keel.core.tree.TextSlice;
import org.jspecify.annotations.Nullable;

/**
 * Lists and searches the deleted subtrees of one snapshot, a page at a time. A page takes memory in
 * proportion to its size. A listing reads the index and the nodes of the page; a search may read
 * every record once. Used by one thread.
 */
public final class MemoryArea {
  /** Bounds the cache of the keys that a search has found for parents. */
  private static final int MAX_CACHED_ROOT_COUNT = 50_000;

  /** A search walks up to about this many subtrees for each that it has found. */
  private static final int WALK_FACTOR = 10;

  private static final int FIRST_BATCH_SIZE = 40;

  /** What the snapshot can enumerate without a walk of the tree. */
  public interface Scanner {
    /** Reports at least each node that is in no child list, with {@link #getDeletionMillis}. */
    void forEachUnlisted(UnlistedConsumer consumer);

    /** Returns at least the retained nodes. */
    long[] findRetained();

    /** As {@link DocumentView#walkSubtree}. */
    void walkSubtree(Id root, DocumentView.Visitor visitor);

    /** Reports at least the newest record of each node to the visitor of its tier. */
    void forEachRecord(NodeStore.RecordVisitor liveVisitor, NodeStore.RecordVisitor archiveVisitor);
  }

  /** Receives an entry of the index, which may be superseded. */
  public interface UnlistedConsumer {
    void accept(long id, long deletionMillis);
  }

  private final NodeSource nodes;
  private final ParentFinder parents;
  private final Scanner scanner;

  /** The roots under retained nodes, which the index lacks. */
  private @Nullable List<SortKey> retainedKeys;

  public MemoryArea(NodeSource nodes, ParentFinder parents, Scanner scanner) {
    this.parents = parents;
    this.nodes = nodes;
    this.scanner = scanner;
  }

  /** Returns the logical time of the node's own first deletion, or 0 if it has none. */
  public static long getDeletionMillis(Node node) {
    return node.hasDeleteMarker() ? findFirstMarker(node).timestamp() / 1000 : 0;
  }

  /** Returns the first {@code limit} subtrees that follow {@code cursor}. */
  public List<DeletedSubtree> listSubtrees(@Nullable SortKey cursor, int limit) {
    List<DeletedSubtree> subtrees = new ArrayList<>();
    SortKey lastKey = cursor;
    // Some candidates are restored, or inside another deleted subtree, so one pass may not suffice.
    for (int capacity = 2 * limit + 64; ; capacity = Math.min(4 * capacity, 1 << 17)) {
      Selection candidates = selectCandidates(lastKey, capacity);
      for (SortKey key : candidates.entries.keySet()) {
        Node node = nodes.getNode(nodes.sites.pack(key.node()));
        if (isRoot(node) && createKey(node).equals(key)) {
          subtrees.add(describeSubtree(node, PackedIds.NONE));
          if (subtrees.size() == limit) {
            return subtrees;
          }
        }
        lastKey = key;
      }
      if (!candidates.isFull()) {
        return subtrees;
      }
    }
  }

  /**
   * As {@link #listSubtrees}, for those in which one node has all {@linkplain SearchText#parseTerms
   * terms} of {@code query}.
   */
  public List<DeletedSubtree> searchSubtrees(String query, @Nullable SortKey cursor, int limit) {
    List<String> terms = SearchText.parseTerms(query);
    if (terms.isEmpty()) {
      return listSubtrees(cursor, limit);
    }
    // A scan would find the root of every match, which is slow for a text that most nodes have.
    List<DeletedSubtree> found = new ArrayList<>();
    SortKey lastKey = cursor;
    for (int walkCount = 0; walkCount <= WALK_FACTOR * found.size(); ) {
      int batchSize = Math.max(Math.min(FIRST_BATCH_SIZE, limit), 2 * walkCount);
      List<DeletedSubtree> batch = listSubtrees(lastKey, batchSize);
      for (DeletedSubtree subtree : batch) {
        long match = findMatch(subtree.root().id(), terms);
        if (match != PackedIds.NONE) {
          found.add(describeSubtree(nodes.getNode(nodes.sites.pack(subtree.root().id())), match));
          if (found.size() == limit) {
            return found;
          }
        }
      }
      if (batch.size() < batchSize) {
        return found;
      }
      walkCount += batchSize;
      lastKey = batch.getLast().key();
    }
    return scanSubtrees(terms, cursor, limit);
  }

  /** Returns the first node of a subtree that contains {@code terms}, or none. */
  private long findMatch(Id root, List<String> terms) {
    long[] match = {PackedIds.NONE};
    scanner.walkSubtree(
        root,
        (node, _) -> {
          if (match[0] == PackedIds.NONE
              && SearchText.containsTerms(
                  selectTitle(node.label(), node.attributes()), node.text(), terms)
              && !Joins.isJoined(nodes, nodes.getNode(nodes.sites.pack(node.id())))) {
            match[0] = nodes.sites.pack(node.id());
          }
          return match[0] == PackedIds.NONE;
        });
    return match[0];
  }

  private List<DeletedSubtree> scanSubtrees(
      List<String> terms, @Nullable SortKey cursor, int limit) {
    Selection selection = new Selection(cursor, limit);
    Long2ObjectMap<SortKey> keysByParent = new Long2ObjectOpenHashMap<>();
    LongConsumer checkFamily =
        id -> {
          Node family = nodes.getNode(id);
          LongArrayList members = TextSlice.listMembers(family);
          for (int index = 0; index < members.size(); index++) {
            Node node = index == 0 ? family : nodes.getNode(members.getLong(index));
            if (node.state == NodeState.DELETED
                && containsTerms(node, family, terms)
                && !Joins.isJoined(nodes, node)) {
              selection.add(findRootKey(node, keysByParent), node.id);
            }
          }
        };
    // A record with a join is never archived.
    scanner.forEachRecord(
        new RecordFilter(terms, true, checkFamily), new RecordFilter(terms, false, checkFamily));
    List<DeletedSubtree> subtrees = new ArrayList<>();
    for (Map.Entry<SortKey, Long> entry : selection.entries.entrySet()) {
      Node root = nodes.getNode(nodes.sites.pack(entry.getKey().node()));
      subtrees.add(describeSubtree(root, entry.getValue()));
    }
    return subtrees;
  }

  private Selection selectCandidates(@Nullable SortKey cursor, int capacity) {
    Selection selection = new Selection(cursor, capacity);
    scanner.forEachUnlisted(
        (id, deletionMillis) -> {
          if (selection.mayAccept(deletionMillis)) {
            selection.add(new SortKey(deletionMillis, nodes.sites.unpack(id)), id);
          }
        });
    if (retainedKeys == null) {
      retainedKeys = listRetainedKeys();
    }
    retainedKeys.forEach(key -> selection.add(key, nodes.sites.pack(key.node())));
    return selection;
  }

  private List<SortKey> listRetainedKeys() {
    List<SortKey> keys = new ArrayList<>();
    for (long id : scanner.findRetained()) {
      Node parent = nodes.isVisible(id) ? nodes.getNode(id) : null;
      for (int index = 0;
          parent != null && parent.state == NodeState.RETAINED && index < parent.getChildCount();
          index++) {
        if (!nodes.isVisible(parent.getChild(index))) {
          keys.add(createKey(nodes.getNode(parent.getChild(index))));
        }
      }
    }
    return keys;
  }

  private boolean containsTerms(Node node, Node loaded, List<String> terms) {
    Node family = node.textFamily == loaded.id ? loaded : nodes.getTextFamily(node);
    return SearchText.containsTerms(
        selectTitle(NodeViews.getLabel(node), NodeViews.getAttributes(node)),
        NodeText.of(nodes, node, family).getCharacters(),
        terms);
  }

  /** An entry of a DITA map may have its title in an attribute. */
  private static String selectTitle(String label, Map<String, String> attributes) {
    return label.isEmpty() ? attributes.getOrDefault("navtitle", "") : label;
  }

  /** A joined node or undone part without children has nothing that its host does not show. */
  private boolean isRoot(Node node) {
    return node.state == NodeState.DELETED
        && nodes.isVisible(parents.findParentId(node))
        && (!(node.isUndonePart() || Joins.isJoined(nodes, node)) || hasChildren(node));
  }

  /** Also finds unlisted children. */
  private boolean hasChildren(Node parent) {
    boolean[] hasChild = {false};
    scanner.walkSubtree(
        nodes.sites.unpack(parent.id),
        (_, depth) -> {
          hasChild[0] |= depth > 0;
          return depth == 0;
        });
    return hasChild[0];
  }

  /** The cache has the key of the root above each deleted parent. */
  private SortKey findRootKey(Node node, Long2ObjectMap<SortKey> keysByParent) {
    if (keysByParent.size() > MAX_CACHED_ROOT_COUNT) {
      keysByParent.clear();
    }
    LongArrayList path = new LongArrayList();
    long ancestor = parents.findParentId(node);
    for (;
        !keysByParent.containsKey(ancestor) && !nodes.isVisible(ancestor);
        ancestor = parents.findParentOfAncestor(ancestor)) {
      path.add(ancestor);
    }
    SortKey key =
        keysByParent.containsKey(ancestor)
            ? keysByParent.get(ancestor)
            : createKey(path.isEmpty() ? node : nodes.getNode(path.topLong()));
    path.forEach(id -> keysByParent.put(id, key));
    return key;
  }

  private SortKey createKey(Node root) {
    return new SortKey(getDeletionMillis(findDeletedAncestor(root)), nodes.sites.unpack(root.id));
  }

  private DeletedSubtree describeSubtree(Node root, long match) {
    List<String> labels = new ArrayList<>();
    for (Node node = nodes.getParent(root); node != null; node = nodes.getParent(node)) {
      labels.add(NodeViews.getLabel(node));
    }
    return new DeletedSubtree(
        createKey(root),
        NodeViews.createView(nodes, root),
        nodes.sites.unpack(findFirstMarker(findDeletedAncestor(root)).id()),
        countNodes(root),
        labels.reversed(),
        match == PackedIds.NONE ? null : NodeViews.createView(nodes, nodes.getNode(match)),
        match == PackedIds.NONE ? null : findNestedSubtree(root, match));
  }

  private @Nullable DeletedSubtree findNestedSubtree(Node root, long match) {
    for (Node node = nodes.getNode(match);
        node != null && node.id != root.id;
        node = nodes.getParent(node)) {
      if (Deletions.isDeletedDirectly(node) && !Joins.isJoined(nodes, node)) {
        return describeSubtree(node, match);
      }
    }
    return null;
  }

  /**
   * Omits the subtrees that a restore leaves deleted. Whether they are listed depends on the peer.
   */
  private int countNodes(Node root) {
    int nodeCount = 0;
    for (LongArrayList stack = LongArrayList.of(root.id); !stack.isEmpty(); ) {
      Node node = nodes.getNode(stack.popLong());
      if (node.id == root.id || !Deletions.isDeletedDirectly(node)) {
        nodeCount++;
        ChildLists.pushChildren(node, stack);
      }
    }
    return nodeCount;
  }

  /** Returns the nearest of the deleted {@code node} and its ancestors that has a delete marker. */
  private Node findDeletedAncestor(Node node) {
    Node ancestor = node;
    while (!ancestor.hasDeleteMarker()) {
      ancestor = getParent(ancestor);
    }
    return ancestor;
  }

  private Node getParent(Node nonLiveNode) {
    return Objects.requireNonNull(nodes.getParent(nonLiveNode));
  }

  private static Entry.DeleteMarker findFirstMarker(Node node) {
    List<Entry.DeleteMarker> markers = node.getDeleteMarkers();
    Entry.DeleteMarker first = markers.getFirst();
    for (Entry.DeleteMarker marker : markers) {
      first = marker.timestamp() < first.timestamp() ? marker : first;
    }
    return first;
  }

  /** The lowest keys after a cursor, each with the lowest node id that was added for it. */
  private static final class Selection {
    final TreeMap<SortKey, Long> entries = new TreeMap<>();
    private final @Nullable SortKey cursor;
    private final int capacity;
    private long minMillis = Long.MIN_VALUE;

    Selection(@Nullable SortKey cursor, int capacity) {
      this.cursor = cursor;
      this.capacity = capacity;
    }

    boolean isFull() {
      return entries.size() >= capacity;
    }

    boolean mayAccept(long timeMillis) {
      return timeMillis >= minMillis && (cursor == null || timeMillis <= cursor.timeMillis());
    }

    void add(SortKey key, long node) {
      if (key.timeMillis() < minMillis || (cursor != null && key.compareTo(cursor) <= 0)) {
        return;
      }
      entries.merge(key, node, Math::min);
      if (entries.size() > capacity) {
        entries.pollLastEntry();
        minMillis = entries.lastKey().timeMillis();
      }
    }
  }
}
