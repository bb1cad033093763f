package keel.core.tree;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import keel.core.NodeState;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Extent;
import keel.core.state.Node;
import keel.core.state.NodeOutline;
import keel.core.state.NodeSource;
import keel.core.state.PackedIds;
import keel.core.state.Run;
import keel.core.state.SiteTable;

/**
 * Collects the part of the local version that covers the entries and characters of a subtree. No
 * rule asks whether a deleter saw a word change, so those are left out, as are the unlisted
 * subtrees, which stay deleted under their own markers.
 */
public final class DeleteContext {
  /** A marker names its descendants, at about a byte each, up to the size of a whole manual. */
  public static final int MAX_NAMED_NODE_COUNT = 1 << 19;

  private static final Set<EntryKind> CONTENT_KINDS =
      EnumSet.of(
          EntryKind.TARGET,
          EntryKind.ORIGIN,
          EntryKind.INITIAL,
          EntryKind.LABEL,
          EntryKind.ATTRIBUTE,
          EntryKind.MARK);

  private final long root;
  private final boolean isContentOnly;
  private final LongConsumer idListener;
  private final LongArrayList descendants = new LongArrayList();
  private final List<Node> retainedRoots = new ArrayList<>(0);
  private final LongSet textFamilies = new LongOpenHashSet(2);
  private final Int2IntOpenHashMap counters = new Int2IntOpenHashMap();

  /** The highest of the latest ids that have one site; {@link #counters} may lack it. */
  private long latestId = PackedIds.NONE;

  /** A context that {@code isContentOnly} lacks the entries that only the merge rules read. */
  DeleteContext(long root, boolean isContentOnly) {
    this(root, isContentOnly, _ -> {});
  }

  DeleteContext(long root, boolean isContentOnly, LongConsumer idListener) {
    this.idListener = idListener;
    this.root = root;
    this.isContentOnly = isContentOnly;
  }

  /** Returns the highest id of each site in {@code members} and in their families. */
  public static long[] listLatestIds(NodeSource nodes, List<Node> members) {
    DeleteContext context = new DeleteContext(PackedIds.NONE, false);
    LongSet visited = new LongOpenHashSet();
    for (Node member : members) {
      for (long id : new long[] {member.id, member.childFamily, member.textFamily}) {
        if (visited.add(id)) {
          context.addNode(nodes, nodes.getNode(id));
        }
      }
    }
    return context.toIds();
  }

  /** Returns the marker that deletes the subtree. */
  public Entry.DeleteMarker createMarker(long id, long timestamp, Extent extent, boolean isWeak) {
    long[] nodes =
        descendants.size() > MAX_NAMED_NODE_COUNT
            ? LongArrays.EMPTY_ARRAY
            : descendants.toLongArray();
    Arrays.sort(nodes);
    return new Entry.DeleteMarker(id, timestamp, toIds(), extent, nodes, isWeak);
  }

  /** Returns the descendants that are deleted themselves, and only retained. */
  public List<Node> getRetainedRoots() {
    return retainedRoots;
  }

  /** Also covers the nodes that are joined to {@code node}, and the members of its families. */
  void addNode(NodeSource nodes, Node node) {
    if (node.id != root && node.state == NodeState.RETAINED && Deletions.isDeletedDirectly(node)) {
      retainedRoots.add(node);
    }
    for (Node member : Joins.listMembers(nodes, node)) {
      addDescendant(member.id);
      for (Entry entry : member.getEffectiveEntries()) {
        if (!isContentOnly
            || CONTENT_KINDS.contains(entry.kind())
            || (entry.kind() == EntryKind.DELETE && member.id != root)) {
          addId(entry.id());
        } else if (entry.kind() == EntryKind.UNDO && member.id != root) {
          idListener.accept(entry.id()); // The undo may have returned the member from elsewhere.
        }
      }
      if (textFamilies.add(member.textFamily)) {
        addText(nodes.getTextFamily(member));
      }
    }
    if (node.childFamily != node.id) {
      addMembers(nodes.getNode(node.childFamily), EntryKind.CHILD_BOUNDARY);
    }
  }

  private void addText(Node family) {
    addMembers(family, EntryKind.TEXT_BOUNDARY);
    if (!isContentOnly) {
      family.getList(EntryKind.TOMBSTONE).forEach(tombstone -> addId(tombstone.id()));
      family.getList(EntryKind.TEXT_MERGE).forEach(merge -> addId(merge.id()));
    }
    if (!family.text.isInitial()) {
      for (Run run : family.text.getRuns()) {
        run.forEachId(this::addId);
      }
    }
  }

  private void addMembers(Node family, EntryKind kind) {
    addId(family.id);
    for (Entry.Boundary boundary : family.<Entry.Boundary>getList(kind)) {
      addId(boundary.member());
    }
  }

  private void addDescendant(long id) {
    if (id != root && descendants.size() <= MAX_NAMED_NODE_COUNT) {
      descendants.add(id);
    }
  }

  void addOutline(NodeOutline node) {
    addDescendant(node.id);
    for (int index = 0; index < node.moveIds.size(); index++) {
      addId(node.moveIds.getLong(index));
    }
    for (int index = 0; index < node.contentIds.size(); index++) {
      addId(node.contentIds.getLong(index));
    }
  }

  /** Returns the highest id of each site, in ascending order. */
  public long[] toIds() {
    storeLatestId();
    counters.remove(SiteTable.INITIAL_SITE);
    LongArrayList ids = new LongArrayList();
    counters.forEach((siteIndex, counter) -> ids.add(PackedIds.pack(siteIndex, counter)));
    ids.sort(null);
    return ids.toLongArray();
  }

  private void addId(long id) {
    idListener.accept(id);
    if (PackedIds.getSiteIndex(id) != PackedIds.getSiteIndex(latestId)) {
      storeLatestId();
      latestId = id;
    } else if (id > latestId) {
      latestId = id;
    }
  }

  private void storeLatestId() {
    if (PackedIds.getCounter(latestId) > counters.get(PackedIds.getSiteIndex(latestId))) {
      counters.put(PackedIds.getSiteIndex(latestId), PackedIds.getCounter(latestId));
    }
  }
}
