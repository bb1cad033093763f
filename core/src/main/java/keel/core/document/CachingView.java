package keel.core.document;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import keel.core.DocumentView;
import keel.core.Id;
import keel.core.NodeState;
import keel.core.NodeStore;
import keel.core.state.Node;
import keel.core.state.NodeOutline;
import keel.core.state.NodeSource;
import keel.core.state.OrderKeys;
import keel.core.state.Run;
import keel.core.state.SiteTable;
import keel.core.tree.Joins;
import keel.core.tree.NodeText;
import keel.core.tree.TextSlice;
import org.jspecify.annotations.Nullable;

/**
 * A view for one request, which decodes each stored node once. Reading a node also reads its
 * parent, so without it the rows of a table cost time quadratic in their number. It belongs to the
 * thread of its source, and is invalid after the source's next edit.
 */
public class CachingView extends StateView {
  /**
   * The identities of consecutive characters, equal on every peer and after any edit or restart.
   *
   * @param site the site that typed them, or 0 for the text that {@code family} was created with
   * @param start the number of the first character; the others follow in steps of 1. A typed
   *     character's number is its counter, or the negated counter if its run grows backwards
   */
  public record CharacterRun(Id family, long site, int start, int length) {}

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
        new NodeSource(header.sites) {
          @Override
          public @Nullable Node findNode(long id) {
            Node node = cache.get(id);
            if (node == null) {
              node = uncached.findNode(id);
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

  /** Returns the type of {@code id}, which must be a node, at a fraction of a view's cost. */
  public final String getType(Id id) {
    return nodes.getType(header.sites.pack(id));
  }

  /** Returns the identities of the text of {@code id}. */
  public final List<CharacterRun> listCharacterRuns(Id id) {
    List<CharacterRun> runs = new ArrayList<>();
    for (TextSlice slice : NodeText.of(nodes, lookUp(id)).listSlices()) {
      for (Run run : slice.getText().getRuns()) {
        int siteIndex = run.getSiteIndex();
        runs.add(
            new CharacterRun(
                header.sites.unpack(slice.family().id),
                siteIndex == SiteTable.INITIAL_SITE ? 0 : header.sites.getSite(siteIndex),
                run.getOffset() / OrderKeys.OFFSET_STEP,
                run.length()));
      }
    }
    return runs;
  }

  /** Returns the node that shows the text of {@code id}: itself, unless it is joined. */
  public final Id findTextHost(Id id) {
    return header.sites.unpack(Joins.findHost(nodes, lookUp(id).id));
  }

  /** Returns the nodes whose text {@code id} shows after its own. */
  public final List<Id> listJoinedNodes(Id id) {
    return NodeText.of(nodes, lookUp(id)).listJoinedSegments().stream()
        .map(segment -> header.sites.unpack(segment.member().id))
        .toList();
  }

  /** Returns at least the nodes that show a character which {@code id} has ever shown. */
  public final List<Id> listRelatedTextNodes(Id id) {
    List<Id> related = new ArrayList<>();
    for (Node family : Joins.listConnectedFamilies(nodes, lookUp(id))) {
      for (long member : TextSlice.listMembers(family).toLongArray()) {
        if (Joins.findHost(nodes, member) == member) {
          related.add(header.sites.unpack(member));
        }
      }
    }
    return related;
  }

  @Override
  final NodeSource getNodes() {
    return nodes;
  }

  @Override
  final void forEachIndexed(int mask, long family, NodeStore.IndexConsumer consumer) {
    source.forEachIndexed(mask, family, consumer);
  }

  @Override
  final LongArrayList findUnlisted(long family) {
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
      return child instanceof Id id ? parent.findChild(header.sites.pack(id)) : -1;
    }

    @Override
    public boolean contains(@Nullable Object child) {
      return indexOf(child) >= 0;
    }
  }
}
