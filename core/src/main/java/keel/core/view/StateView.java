package keel.core.view;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.RandomAccess;
import java.util.function.Consumer;
import java.util.function.Function;
import keel.core.ArchiveUnavailableException;
import keel.core.Conflict;
import keel.core.DocumentView;
import keel.core.Id;
import keel.core.InvalidOperationException;
import keel.core.MergeRules;
import keel.core.NodeState;
import keel.core.NodeStore;
import keel.core.NodeView;
import keel.core.ReleasedContent;
import keel.core.Version;
import keel.core.conflict.ConflictFinder;
import keel.core.conflict.JoinedChildren;
import keel.core.conflict.UnseenCrossings;
import keel.core.history.Releases;
import keel.core.paragraph.NodeViews;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.KeyRange;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;
import keel.core.state.SiteTable;
import keel.core.tree.ChildLists;
import keel.core.tree.Joins;
import keel.core.tree.NodeLookup;
import keel.core.tree.TextSlice;
import org.jspecify.annotations.Nullable;

/** The read methods that a document and its snapshots share. */
public abstract class StateView implements DocumentView {
  private record ViewedNode(Node node, NodeView view) {}

  public final Header header;

  /** Null unless the views of one release share an index. */
  private @Nullable ConflictCache releaseConflicts;

  public StateView(Header header) {
    this.header = header;
  }

  public abstract NodeSource getNodes();

  /** Calls {@link NodeRecords#forEachIndexed} on this state. */
  public abstract void forEachIndexed(int mask, long family, NodeStore.IndexConsumer consumer);

  /** Returns at least the unlisted nodes whose placement names {@code family}. */
  public LongArrayList findUnlisted(long family) {
    LongArrayList ids = new LongArrayList();
    forEachIndexed(RecordIndex.UNLISTED, family, (id, _, _, _) -> ids.add(id));
    return ids;
  }

  /** Returns at least the unlisted children of {@code parent}. */
  public LongArrayList findUnlistedChildren(Node parent) {
    return findUnlisted(parent.childFamily);
  }

  /** Returns the unlisted nodes whose parent is visible, in any order. */
  public LongArrayList findUnlistedRoots() {
    NodeSource nodes = getNodes();
    LongArrayList roots = new LongArrayList(findIndexed(RecordIndex.UNLISTED));
    roots.removeIf(
        id -> {
          Node node = nodes.getNode(id);
          return node.isListed || !nodes.getOwner(node.placement).state.isVisible();
        });
    return roots;
  }

  public NodeView createView(Node node) {
    return NodeViews.createView(getNodes(), node);
  }

  @Override
  public Id getRootId() {
    if (header.summary.rootId == PackedIds.NONE) {
      throw new InvalidOperationException(
          InvalidOperationException.Code.UNKNOWN_NODE, "the document is empty");
    }
    return header.sites.unpack(header.summary.rootId);
  }

  @Override
  public NodeView getNode(Id id) {
    return createView(lookUp(id));
  }

  @Override
  public List<Id> getChildren(Id id) {
    return unpackIds(listChildren(lookUp(id)));
  }

  @Override
  public List<Id> getRestorableChildren(Id id) {
    return unpackIds(ChildLists.listRestorableChildren(getNodes(), lookUp(id)));
  }

  @Override
  public List<Id> getAllChildren(Id id) {
    return unpackIds(listAllChildren(lookUp(id)));
  }

  @Override
  public List<Id> getContentChildren(Id id) {
    LongArrayList children = listAllChildren(lookUp(id));
    children.removeIf(child -> isJoinedLeaf(getNodes().getNode(child)));
    return unpackIds(children);
  }

  @Override
  public Id findTextHost(Id id) {
    return header.sites.unpack(
        Joins.findHost(getNodes(), getNodes().resolveUndonePart(lookUp(id))));
  }

  @Override
  public void walkSubtree(Id id, Visitor visitor) {
    walkNodes(id, visitor, _ -> {});
  }

  @Override
  public void walkWithConflicts(Id id, ConflictVisitor visitor) {
    walkNodes(
        id,
        (_, _) -> true,
        viewed -> visitor.visitNode(viewed.view(), findValueConflicts(viewed.node())));
  }

  @Override
  public List<Conflict> getValueConflicts(Id id) {
    Node node = lookUp(id);
    return node.state.isVisible() ? findValueConflicts(node) : List.of();
  }

  private List<Conflict> findValueConflicts(Node node) {
    ReleasedContent content = getNodes().getReleasedContent();
    return content == null || !node.state.isVisible()
        ? ConflictFinder.findOpenValueConflicts(getNodes(), node)
        : content.getValueConflicts(header.sites.unpack(node.id));
  }

  private void walkNodes(Id id, Visitor visitor, Consumer<ViewedNode> observer) {
    NodeSource nodes = getNodes();
    Node root = lookUp(id);
    new PreorderWalk<ViewedNode>() {
      @Override
      public ViewedNode readChild(long childId, ViewedNode parent) {
        Node child = nodes.getNode(childId);
        return new ViewedNode(child, NodeViews.createView(nodes, child, parent.view().id()));
      }

      @Override
      public LongList enterNode(ViewedNode viewed, int depth) {
        Node node = viewed.node();
        observer.accept(viewed);
        return visitor.enterNode(viewed.view(), depth)
                && (node.getChildCount() > 0 || node.state == NodeState.DELETED)
            ? listChildren(node)
            : LongList.of();
      }

      @Override
      public void leaveNode(ViewedNode viewed, int depth) {
        visitor.leaveNode(viewed.view(), depth);
      }
    }.walkFrom(new ViewedNode(root, createView(root)));
  }

  @Override
  public List<Id> listMemoryRoots() {
    requireMemoryArea();
    NodeSource nodes = getNodes();
    LongArrayList roots = findUnlistedRoots();
    for (long id : findIndexed(RecordIndex.RETAINED)) {
      Node node = nodes.getNode(id);
      for (int index = 0;
          node.state == NodeState.RETAINED && index < node.getChildCount();
          index++) {
        if (!nodes.isVisible(node.getChild(index))) {
          roots.add(node.getChild(index));
        }
      }
    }
    roots.trim();
    roots.unstableSort(header.sites::compareIds);
    return new UnpackingList(roots, header.sites);
  }

  @Override
  public List<Conflict> getConflicts(Id id) {
    return findConflicts(getNodes(), lookUp(id));
  }

  @Override
  public List<Conflict> listConflicts() {
    return queryConflicts(index -> index.listConflicts(getNodes()));
  }

  /**
   * The arrival of the memory area adds conflicts without a change, so no earlier index is kept. A
   * release's rules and content do too, so such a view never uses the document's index.
   */
  public final <T> T queryConflicts(Function<ConflictIndex, T> query) {
    if (header.changePosition >= 0 && header.hasMemoryArea) {
      if (getRules() == MergeRules.CURRENT && getNodes().getReleasedContent() == null) {
        return header.conflicts.runQuery(this, header.changePosition, query);
      } else if (releaseConflicts != null) {
        return releaseConflicts.runQuery(this, 0, query);
      }
    }
    return query.apply(ConflictIndex.searchAll(this));
  }

  /** All views that get {@code cache} must have one state, and the same rules and content. */
  public final void shareReleaseConflicts(ConflictCache cache) {
    cache.markPosition();
    releaseConflicts = cache;
  }

  /**
   * Adds the nodes whose conflicts {@link ConflictFinder#mayHaveConflict} of {@code node} covers.
   */
  static void addConflictCandidates(NodeSource nodes, Node node, LongSet candidates) {
    candidates.addAll(TextSlice.listMembers(node));
    node.getBoundaries(EntryKind.CHILD_BOUNDARY).forEach(end -> candidates.add(end.member()));
    UnseenCrossings.addCandidates(nodes, node, candidates);
    JoinedChildren.addCandidates(nodes, node, candidates);
    if (node.state == NodeState.RETAINED) {
      candidates.addAll(ChildLists.getVisibleChildren(nodes, node));
    }
  }

  @Override
  public final MergeRules getRules() {
    return getNodes().getRules();
  }

  /** Makes a new snapshot show the text of a release that was issued under {@code rules}. */
  public final void setRules(MergeRules rules) {
    getNodes().setRules(rules);
  }

  /** Makes this view show {@code content} instead of deriving it; null derives it. */
  public final void setReleasedContent(@Nullable ReleasedContent content) {
    getNodes().setReleasedContent(content);
  }

  /**
   * Returns what a release of this state must store. It reads only the nodes that may be merged.
   */
  public final ReleasedContent deriveReleasedContent() {
    NodeSource nodes = getNodes();
    Map<Id, ReleasedContent.DerivedNode> derived = new HashMap<>();
    for (long indexedId : findIndexed(RecordIndex.MAY_HAVE_CONFLICT)) {
      LongSet ids = new LongOpenHashSet(TextSlice.listMembers(nodes.getNode(indexedId)));
      ids.add(indexedId);
      for (long id : ids.toLongArray()) {
        Node node = nodes.findVisibleNode(id);
        if (node != null) {
          List<Conflict> conflicts = findValueConflicts(node);
          Node family = nodes.getTextFamily(node);
          if (!conflicts.isEmpty()
              || family.hasDerivedText()
              || family.hasKind(EntryKind.WORD_CHANGE)) {
            NodeView view = NodeViews.createView(nodes, node, null);
            derived.put(
                view.id(), new ReleasedContent.DerivedNode(view.text(), view.marks(), conflicts));
          }
        }
      }
    }
    return new ReleasedContent(derived);
  }

  public final Releases getReleases() {
    return new Releases(lookUp(getRootId()), header.sites);
  }

  public final int countStatements() {
    return lookUp(getRootId()).getList(EntryKind.STATEMENT).size();
  }

  public final RootStatements indexStatements() {
    return new RootStatements(lookUp(getRootId()).getList(EntryKind.STATEMENT), header.sites);
  }

  /** Returns the signed statements of the manual. */
  public final List<String> listStatements() {
    return lookUp(getRootId()).<Entry.Statement>getList(EntryKind.STATEMENT).stream()
        .map(Entry.Statement::content)
        .toList();
  }

  @Override
  public Version getVersion() {
    return header.version;
  }

  @Override
  public int getNodeCount() {
    return header.summary.visibleNodeCount;
  }

  @Override
  public long getTreeHash() {
    return header.summary.treeHash;
  }

  /** A conflict that involves a node that is not fetched is listed once that arrives. */
  static List<Conflict> findConflicts(NodeSource nodes, Node node) {
    try {
      List<Conflict> conflicts = ConflictFinder.findOpen(nodes, node);
      ReleasedContent content = nodes.getReleasedContent();
      return content == null || !node.state.isVisible()
          ? conflicts
          : content.replaceValueConflicts(nodes.sites.unpack(node.id), conflicts);
    } catch (ArchiveUnavailableException e) {
      return List.of();
    }
  }

  /** Refuses a listing of deleted nodes that would silently omit some. */
  public final void requireMemoryArea() {
    if (!header.hasMemoryArea) {
      throw new ArchiveUnavailableException(
          "the memory area is still being fetched from another peer; retry shortly");
    }
  }

  public final Node lookUp(Id id) {
    return NodeLookup.getNode(getNodes(), header.version, id);
  }

  private boolean isJoinedLeaf(Node node) {
    return (node.isUndonePart() || Joins.isJoined(getNodes(), node))
        && listAllChildren(node).isEmpty();
  }

  final LongArrayList listChildren(Node node) {
    if (!node.state.isVisible()) {
      requireMemoryArea();
    }
    return node.state.isVisible()
        ? ChildLists.getVisibleChildren(getNodes(), node)
        : listAllChildren(node);
  }

  protected final LongArrayList listAllChildren(Node parent) {
    NodeSource nodes = getNodes();
    LongArrayList ids = new LongArrayList();
    for (int index = 0; index < parent.getChildCount(); index++) {
      ids.add(parent.getChild(index));
    }
    LongArrayList unlisted = findUnlistedChildren(parent);
    if (unlisted.isEmpty()) {
      return ids;
    }
    ids.addAll(unlisted);
    Node family = parent.childFamily == parent.id ? parent : nodes.getNode(parent.childFamily);
    List<Node> children = new ArrayList<>();
    for (long id : new LongOpenHashSet(ids).toLongArray()) {
      Node child = nodes.getNode(id);
      if (child.placement.family() == family.id
          && KeyRange.findOwner(
                  family, EntryKind.CHILD_BOUNDARY, child.placement.key(), header.sites)
              == parent.id) {
        children.add(child);
      }
    }
    children.sort(
        (first, second) -> {
          int order =
              OrderKeys.compare(first.placement.key(), second.placement.key(), header.sites);
          return order != 0 ? order : header.sites.compareIds(first.id, second.id);
        });
    ids.clear();
    children.forEach(child -> ids.add(child.id));
    return ids;
  }

  /** Returns distinct ids in ascending order, which is the order of the stored records. */
  public final long[] findIndexed(int mask) {
    LongArrayList ids = new LongArrayList();
    forEachIndexed(mask, NodeStore.ANY_VALUE, (id, _, _, _) -> ids.add(id));
    return SortedIds.sortDistinct(ids.elements(), ids.size());
  }

  private List<Id> unpackIds(LongArrayList ids) {
    List<Id> result = new ArrayList<>(ids.size());
    for (int index = 0; index < ids.size(); index++) {
      result.add(header.sites.unpack(ids.getLong(index)));
    }
    return result;
  }

  /** A memory area has millions of roots, so an id is unpacked when it is read. */
  private static final class UnpackingList extends AbstractList<Id> implements RandomAccess {
    private final LongList ids;
    private final SiteTable sites;

    UnpackingList(LongList ids, SiteTable sites) {
      this.ids = ids;
      this.sites = sites;
    }

    @Override
    public Id get(int index) {
      return sites.unpack(ids.getLong(index));
    }

    @Override
    public int size() {
      return ids.size();
    }
  }
}
