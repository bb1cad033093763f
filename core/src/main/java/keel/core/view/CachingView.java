package keel.core.view;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.function.Function;
import java.util.stream.LongStream;
import keel.core.DocumentView;
import keel.core.Hashes;
import keel.core.Id;
import keel.core.NodeState;
import keel.core.NodeStore;
import keel.core.conflict.ConditionRecord;
import keel.core.state.Boundaries;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.NodeOutline;
import keel.core.state.NodeSource;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;
import keel.core.tree.ChildLists;
import keel.core.tree.Deletions;
import keel.core.tree.Joins;
import org.jspecify.annotations.Nullable;

/**
 * A view for one request, which decodes each stored node once. Reading a node also reads its
 * parent, so without it the rows of a table cost time quadratic in their number. It belongs to the
 * thread of its source, and is invalid after the source's next edit.
 */
public class CachingView extends StateView {
  /** A power of 2. */
  private static final int RECENT_NODE_COUNT = 256;

  private final StateView source;
  private final NodeSource nodes;

  /** {@code source} is a {@link Document} or a {@link DocumentSnapshot}. */
  public CachingView(DocumentView source) {
    this(source, 0);
  }

  /**
   * Keeps only the nodes with at least {@code minChildCount} children, which cost most to decode.
   */
  public CachingView(DocumentView source, int minChildCount) {
    super(((StateView) source).header);
    this.source = (StateView) source;
    NodeSource uncached = this.source.getNodes();
    Long2ObjectOpenHashMap<Node> cache = new Long2ObjectOpenHashMap<>();
    nodes =
        new NodeSource(uncached) {
          // Reading a view, its children and its conflicts asks for one node three times.
          private final @Nullable Node[] recentNodes = new Node[RECENT_NODE_COUNT];

          @Override
          public @Nullable Node findNode(long id) {
            int slot = (int) Hashes.mix(id) & (RECENT_NODE_COUNT - 1);
            Node recent = recentNodes[slot];
            Node node = recent != null && recent.id == id ? recent : cache.get(id);
            if (node == null) {
              node = uncached.findNode(id);
              recentNodes[slot] = node;
              if (node != null && node.getChildCount() >= minChildCount) {
                cache.put(id, node);
              }
            }
            return node;
          }

          @Override
          public boolean readOutline(long id, NodeOutline outline, NodeOutline.Detail detail) {
            return uncached.readOutline(id, outline, detail);
          }
        };
  }

  /** Creates each id on demand, so a window into a long list costs only its own size. */
  @Override
  public List<Id> getChildren(Id id) {
    Node parent = lookUp(id);
    return parent.state == NodeState.LIVE ? new ChildList(parent) : super.getChildren(id);
  }

  /** Returns whether {@code id} stays deleted when an ancestor is restored. */
  public final boolean isDeletedDirectly(Id id) {
    return Deletions.isDeletedDirectly(lookUp(id));
  }

  /** Returns the node under which {@code id} was created, before any split; null for the root. */
  public final @Nullable Id findInitialParent(Id id) {
    return id.equals(getRootId())
        ? null
        : header.sites.unpack(lookUp(id).getInitialPlacement().family());
  }

  /** Returns whether the insert that created {@code id} also created its initial parent. */
  public final boolean isCreatedWithParent(Id id) {
    return OrderKeys.getInitialIndex(lookUp(id).getInitialPlacement().key()) >= 0;
  }

  /**
   * Returns the visible ones of the siblings that one insert has created from {@code first} to
   * {@code last}, and of their parts.
   *
   * @param known nodes that spare the search of all ids between the two, if they include the result
   */
  public final List<Id> listCreatedSiblings(Id first, Id last, List<Id> known) {
    Entry.Placement start = lookUp(first).getInitialPlacement();
    Entry.Placement end = lookUp(last).getInitialPlacement();
    int firstIndex = OrderKeys.getInitialIndex(start.key());
    int lastIndex = OrderKeys.getInitialIndex(end.key());
    if (start.family() != end.family() || firstIndex < 0 || lastIndex < firstIndex) {
      return List.of();
    }
    Function<LongStream, List<Node>> selectSiblings =
        ids ->
            ids.filter(id -> start.id() <= id && id <= end.id())
                .mapToObj(nodes::findVisibleNode)
                .filter(node -> node != null && node.getInitialPlacement().family() == end.family())
                .toList();
    List<Node> siblings = selectSiblings.apply(known.stream().mapToLong(header.sites::pack));
    if (siblings.size() <= lastIndex - firstIndex) {
      siblings = selectSiblings.apply(LongStream.rangeClosed(start.id(), end.id()));
    }
    List<Id> result = new ArrayList<>();
    for (Node sibling : siblings) {
      result.add(header.sites.unpack(sibling.id));
      for (EntryKind kind : Boundaries.KINDS) {
        for (Entry.Boundary boundary : sibling.getBoundaries(kind)) {
          if (nodes.findVisibleNode(boundary.member()) != null) {
            result.add(header.sites.unpack(boundary.member()));
          }
        }
      }
    }
    return result;
  }

  /**
   * Returns whether the site that has positioned {@code moved} has since set the attribute {@code
   * name} of {@code holder}. A later timestamp of another site proves no knowledge of the move.
   */
  public final boolean isAttributeSetAfterMove(Id moved, Id holder, String name) {
    long moveId = lookUp(moved).placement.id();
    return lookUp(holder).getValues(EntryKind.ATTRIBUTE).stream()
        .anyMatch(
            value ->
                value.name().equals(name)
                    && PackedIds.getSiteIndex(value.origin()) == PackedIds.getSiteIndex(moveId)
                    && value.origin() > moveId);
  }

  /** Returns false unless an edit has changed the conditions of the subtree of {@code id}. */
  public final boolean hasConditionChange(Id id) {
    return !ConditionRecord.listRecords(lookUp(id), ConditionRecord.Kind.CHANGE).isEmpty();
  }

  /** Returns the id of the move that is in effect for {@code id}, or null. */
  public final @Nullable Id findMove(Id id) {
    Entry.Placement placement = lookUp(id).placement;
    return placement.kind() == EntryKind.INITIAL ? null : header.sites.unpack(placement.id());
  }

  /**
   * Returns whether {@code id} shows a value of the attribute {@code name} that an edit set after
   * its creation.
   */
  public final boolean isAttributeEdited(Id id, String name) {
    return lookUp(id).getValues(EntryKind.ATTRIBUTE).stream()
        .filter(value -> value.name().equals(name))
        .limit(1)
        .anyMatch(value -> !value.isInitial());
  }

  /**
   * Returns whether the text of {@code id} was never edited, and its label, attributes and marks
   * have ids among the {@code idCount} that start at its own.
   */
  public final boolean hasInitialContent(Id id, int idCount) {
    for (Entry entry : lookUp(id).getEntries()) {
      EntryKind kind = entry.kind();
      if (kind == EntryKind.LABEL || kind == EntryKind.ATTRIBUTE || kind == EntryKind.MARK) {
        Id entryId = header.sites.unpack(entry.id());
        if (entryId.site() != id.site() || entryId.counter() >= id.counter() + idCount) {
          return false;
        }
      } else if (kind.isContent()) {
        return false;
      }
    }
    return true;
  }

  /** Returns the nodes whose text host is {@code id}, without itself. */
  public final List<Id> listJoinedNodes(Id id) {
    return Joins.listMembers(nodes, lookUp(id)).stream()
        .skip(1)
        .map(member -> header.sites.unpack(member.id))
        .toList();
  }

  /** Returns the type of {@code id}, which must be a node, at a fraction of a view's cost. */
  public final String getType(Id id) {
    return nodes.getType(header.sites.pack(id));
  }

  @Override
  public final NodeSource getNodes() {
    return nodes;
  }

  @Override
  public final void forEachIndexed(int mask, long family, NodeStore.IndexConsumer consumer) {
    source.forEachIndexed(mask, family, consumer);
  }

  @Override
  public final LongArrayList findUnlisted(long family) {
    return source.findUnlisted(family);
  }

  /** The children of a live node, which lists no deleted child. */
  private final class ChildList extends AbstractList<Id> implements RandomAccess {
    private final Node parent;

    ChildList(Node parent) {
      this.parent = parent;
    }

    @Override
    public Id get(int index) {
      return header.sites.unpack(parent.getChild(Objects.checkIndex(index, size())));
    }

    @Override
    public int size() {
      return parent.getChildCount();
    }

    @Override
    public int indexOf(@Nullable Object child) {
      if (!(child instanceof Id id)) {
        return -1;
      }
      long packedId = header.sites.pack(id);
      return packedId == PackedIds.NONE
              || (size() > Node.MAX_FLAT_CHILD_COUNT && nodes.findVisibleNode(packedId) == null)
          ? -1
          : ChildLists.findChild(nodes, parent, packedId);
    }

    @Override
    public boolean contains(@Nullable Object child) {
      return indexOf(child) >= 0;
    }
  }
}
