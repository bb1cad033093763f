package keel.core.ot;

import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.function.Consumer;
import keel.core.MalformedDataException;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.NodeTable;
import keel.core.state.PackedIds;
import keel.core.state.SiteTable;
import keel.core.state.StepSink;
import keel.core.state.Text;
import keel.core.tree.TreeResolver;
import org.jspecify.annotations.Nullable;

/**
 * Transforms each step against everything concurrent, and applies the result at its index.
 *
 * <p>Folding {@link PairwiseTransform} over any concurrent history gives the step whose index is
 * the rank of its entry in the current list, or a no-op if a removed entry is gone. This class
 * looks the rank up, so a step costs the same whatever the number of concurrent edits, and needs no
 * history.
 */
public final class IndexedIntegrator implements StepSink {
  private final NodeTable nodes;
  private final SiteTable sites;
  private final TreeResolver tree;
  private final @Nullable Consumer<Step> observer;
  private final EntryIntegrator entries;
  private final TextIntegrator characters;

  public IndexedIntegrator(NodeTable nodes, TreeResolver tree) {
    this(nodes, tree, null);
  }

  /** Reports each transformed step, one entry at a time, to {@code observer} if it is given. */
  public IndexedIntegrator(NodeTable nodes, TreeResolver tree, @Nullable Consumer<Step> observer) {
    this.nodes = nodes;
    this.sites = nodes.sites;
    this.tree = tree;
    this.observer = observer;
    entries = new EntryIntegrator(sites, observer);
    characters = new TextIntegrator(sites, observer);
  }

  @Override
  public void createNode(
      Entry.Placement initial, String type, long childFamily, long textFamily, String text) {
    // The family exists already, so initial placements form no cycle. A split-off node may never be
    // in its initial family, which can be archived, so that is not read.
    boolean isSplitOff = childFamily != initial.id() || textFamily != initial.id();
    if (isSplitOff
        && PackedIds.getSiteIndex(initial.family()) == PackedIds.getSiteIndex(initial.id())
        && initial.family() >= initial.id()) {
      throw new MalformedDataException(
          "node " + sites.unpack(initial.id()) + " is older than its family");
    } else if (!isSplitOff && initial.family() != PackedIds.NONE) {
      checkFamily(initial);
    }
    Node node =
        new Node(
            initial.id(),
            type,
            childFamily,
            textFamily,
            new Entry[] {initial},
            EntryKind.INITIAL.getMask(),
            initial,
            Text.createInitial(text));
    if (!nodes.addNode(node)) {
      throw new MalformedDataException("node " + sites.unpack(node.id) + " is created twice");
    }
    tree.onNodeCreated(node);
    if (observer != null) {
      observer.accept(new Step(true, node.id, 0, initial));
      characters.reportInitialText(node);
    }
  }

  @Override
  public void insertEntry(long nodeId, Entry entry) {
    insertEntry(touchNode(nodeId), entry);
  }

  private void insertEntry(Node node, Entry entry) {
    checkReferences(node, entry);
    tree.onEntryInserted(node, entries.insertEntry(node, entry), Entry.getId(entry));
  }

  /** As {@link #insertEntry} for each of {@code added}, whose ids differ. It reorders them. */
  void insertEntries(Node node, List<Entry> added) {
    nodes.touch(node);
    if (added.size() == 1) {
      insertEntry(node, added.get(0));
      return;
    }
    for (int index = 0; index < added.size(); index++) {
      checkReferences(node, added.get(index));
    }
    EntryKind[] kinds = entries.insertEntries(node, added);
    for (int index = 0; index < kinds.length; index++) {
      tree.onEntryInserted(node, kinds[index], Entry.getId(added.get(index)));
    }
  }

  @Override
  public void removeEntry(long nodeId, long entryId) {
    removeAnyEntry(nodeId, entryId);
  }

  /** As {@link #removeEntry}; returns the kind of the entry, or null for a no-op. */
  public @Nullable EntryKind removeAnyEntry(long nodeId, long entryId) {
    Entry[] removed = removeEntries(nodes.getNode(nodeId), LongList.of(entryId));
    return removed.length == 0 ? null : removed[0].kind();
  }

  /**
   * As {@link #removeEntry} for each of {@code entryIds}. Returns the entries that were present.
   */
  Entry[] removeEntries(Node node, LongList entryIds) {
    nodes.touch(node);
    Entry[] removed = entries.removeEntries(node, entryIds);
    for (Entry entry : removed) {
      EntryKind kind = Entry.getKind(entry);
      if (kind == EntryKind.INITIAL) {
        throw new MalformedDataException(
            "entry " + sites.unpack(entry.id()) + " of kind " + kind + " cannot be removed");
      }
      tree.onEntryRemoved(node, kind, Entry.getId(entry));
    }
    return removed;
  }

  @Override
  public void insertText(long familyId, int[] key, String text, long copy) {
    Node family = touchNode(familyId);
    characters.insertText(family, key, text, copy);
    tree.onListChanged(family, EntryKind.CHARACTER);
  }

  @Override
  public void removeText(long familyId, int siteIndex, int offset, int length, long copy) {
    characters.removeText(touchNode(familyId), siteIndex, offset, length, copy);
  }

  private void checkReferences(Node node, Entry entry) {
    if (entry instanceof Entry.Placement placement && placement.kind() == EntryKind.TARGET) {
      checkFamily(placement);
    } else if (entry instanceof Entry.Join join) {
      prepareJoin(node, join);
    }
  }

  /** Touches the member, whose record is not archived from now on. */
  private void prepareJoin(Node holder, Entry.Join join) {
    Node member = touchNode(join.member());
    if (nodes.getNode(join.family()).textFamily != join.family()
        || (holder.id != join.family() && holder.id != member.textFamily)) {
      throw new MalformedDataException(
          "join " + sites.unpack(join.id()) + " is not in one of the text families that it names");
    }
  }

  private void checkFamily(Entry.Placement placement) {
    if (nodes.getNode(placement.family()).childFamily != placement.family()) {
      throw new MalformedDataException(
          "placement " + sites.unpack(placement.id()) + " does not name a family");
    }
  }

  private Node touchNode(long id) {
    Node node = nodes.getNode(id);
    nodes.touch(node);
    return node;
  }
}
