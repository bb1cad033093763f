package keel.core.revert;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Collection;
import keel.core.Edit;
import keel.core.codec.EditDecoder;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.StepSink;

/**
 * Finds the nodes that no {@link RevertScope} of a root can contain, without a replay: they are
 * outside it, and the reverted edits have neither moved nor split them or their ancestors.
 */
final class UnrelatedTexts implements StepSink {
  private final NodeSource current;
  private final long rootId;

  /** The nodes whose position or parts a reverted edit may have changed. */
  private final LongSet rearrangedIds = new LongOpenHashSet();

  /** The nodes from which the present edit has removed one entry, and that have no new head yet. */
  private final LongSet openedIds = new LongOpenHashSet();

  private final Long2ObjectMap<Boolean> resultsByAncestor = new Long2ObjectOpenHashMap<>();

  UnrelatedTexts(NodeSource current, Collection<Edit> edits, long rootId) {
    this.current = current;
    this.rootId = rootId;
    for (Edit edit : edits) {
      EditDecoder.inspect(edit, current.sites, this);
      rearrangedIds.addAll(openedIds);
      openedIds.clear();
    }
  }

  boolean contains(long id) {
    if (id == rootId || rearrangedIds.contains(id)) {
      return false;
    }
    Node node = current.getNode(id);
    return node.textFamily == id
        && node.childFamily == id
        && !node.hasKind(EntryKind.TEXT_BOUNDARY)
        && !node.hasKind(EntryKind.CHILD_BOUNDARY)
        && !node.hasKind(EntryKind.JOIN)
        && hasUnrelatedAncestors(node);
  }

  private boolean hasUnrelatedAncestors(Node node) {
    LongList path = new LongArrayList();
    Boolean result = null;
    for (Node parent = current.getParent(node); result == null; ) {
      if (parent == null) {
        result = true;
      } else if (parent.id == rootId
          || rearrangedIds.contains(parent.id)
          || (parent.isPart() && !rearrangedIds.isEmpty())) { // A part inherits moves.
        result = false;
      } else {
        result = resultsByAncestor.get(parent.id);
        path.add(parent.id);
        parent = result == null ? current.getParent(parent) : null;
      }
    }
    for (long id : path) {
      resultsByAncestor.put(id, result);
    }
    return result;
  }

  @Override
  public void createNode(
      Entry.Placement initial, String type, long childFamily, long textFamily, String text) {
    rearrangedIds.add(initial.id());
  }

  @Override
  public void insertEntry(long node, Entry entry) {
    if (entry.kind() == EntryKind.TEXT_HEAD) {
      openedIds.remove(node);
    } else if (entry.kind().changesTree() || entry.kind() == EntryKind.JOIN) {
      rearrangedIds.add(node);
    }
  }

  /** A step does not state the kind of the entry. An edit of a text removes its head. */
  @Override
  public void removeEntry(long node, long entryId) {
    if (!openedIds.add(node)) {
      rearrangedIds.add(node);
    }
  }

  @Override
  public void insertText(long family, int[] key, String characters, long copy) {}

  @Override
  public void removeText(long family, int siteIndex, int offset, int length, long copy) {}
}
