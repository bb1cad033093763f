package keel.core.history;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongCollection;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import keel.core.Id;
import keel.core.NodeState;
import keel.core.ot.IndexedIntegrator;
import keel.core.state.Boundaries;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.EntryOrder;
import keel.core.state.Node;
import keel.core.state.NodeBacking;
import keel.core.state.NodeSource;
import keel.core.state.NodeTable;
import keel.core.state.SiteTable;
import keel.core.state.StepSink;
import keel.core.state.Text;
import keel.core.tree.Candidates;
import keel.core.tree.Deletions;
import keel.core.tree.Parts;
import keel.core.tree.TreeResolver;
import keel.core.tree.TreeSummary;
import org.jspecify.annotations.Nullable;

/**
 * Applies the steps that name the {@link ReplaySources} of some nodes, or a part of one. It builds
 * no tree: a node has the position that the steps ask for, and is deleted only by its own markers.
 * Used by one thread at a time.
 */
public final class NodeReplay implements StepSink {
  private final LongSet sourceIds;
  private final boolean mergesText;
  private final HeapBacking backing = new HeapBacking();
  private final NodeTable nodes;
  private final EntryOrder order;
  private final StepSink texts;
  private final Long2ObjectMap<LongList> partsByFamily = new Long2ObjectOpenHashMap<>();
  private final Long2ObjectMap<Entry.Value> removedValues = new Long2ObjectOpenHashMap<>(0);

  /** The nodes whose position, state or parts have yet to follow their entries. */
  private final LongList unresolvedIds = new LongArrayList();

  /**
   * Starts before the creation of {@code nodeIds}, which are nodes of {@code current}.
   *
   * @param mergesText if false, text heads are left out, so a text shows all its stored characters
   */
  public NodeReplay(NodeSource current, LongCollection nodeIds, boolean mergesText) {
    this(current.sites, ReplaySources.findSources(current, nodeIds), mergesText);
  }

  /** {@code sourceIds} must include the sources of each of them. */
  NodeReplay(SiteTable sites, LongSet sourceIds, boolean mergesText) {
    this.mergesText = mergesText;
    this.sourceIds = sourceIds;
    nodes = new NodeTable(sites, backing);
    order = new EntryOrder(sites);
    texts = new IndexedIntegrator(nodes, new TreeResolver(nodes, new TreeSummary()));
  }

  /** Returns an independent replay of the finished edits. It shares their entries and texts. */
  NodeReplay copy() {
    nodes.evictAllNodes();
    NodeReplay copy = new NodeReplay(nodes.sites, sourceIds, mergesText);
    copy.backing.nodes.putAll(backing.nodes);
    partsByFamily.forEach(
        (family, parts) -> copy.partsByFamily.put(family, new LongArrayList(parts)));
    return copy;
  }

  /** Returns the nodes whose edits the replay needs. */
  public List<Id> listSourceNodes() {
    return sourceIds.longStream().mapToObj(nodes.sites::unpack).toList();
  }

  LongSet getSourceIds() {
    return sourceIds;
  }

  public NodeSource getNodes() {
    return nodes;
  }

  /** Returns the parts that inherit the entry {@code entryId} of {@code holder}. */
  public List<Node> listInheritingParts(Node holder, long entryId) {
    List<Node> parts = new ArrayList<>();
    addInheritingParts(
        holder.isPart() ? holder.getFamily(holder.getSplitKind()) : holder.id, entryId, parts);
    return parts;
  }

  private void addInheritingParts(long familyId, long entryId, List<Node> parts) {
    for (long id : partsByFamily.getOrDefault(familyId, LongList.of())) {
      Node part = nodes.getNode(id);
      if (part.getInheritedEntries().stream().anyMatch(entry -> entry.id() == entryId)) {
        parts.add(part);
      }
      addInheritingParts(id, entryId, parts);
    }
  }

  /** Ends an edit, and returns whether it has changed a replayed node. */
  public boolean finishEdit() {
    if (nodes.getTouchedNodes().isEmpty()) {
      return false;
    }
    resolveNodes();
    nodes.commit();
    return true;
  }

  /** Brings the positions and states in line with the steps so far. */
  public void resolveNodes() {
    LongSet resolvedIds = new LongOpenHashSet(unresolvedIds.size());
    for (long id : unresolvedIds.toLongArray()) {
      Node origin = nodes.findNode(id);
      while (origin != null && origin.isPart()) {
        origin = nodes.findNode(origin.getFamily(origin.getSplitKind()));
      }
      if (origin != null && resolvedIds.add(origin.id)) {
        resolveWithParts(origin);
      }
    }
    unresolvedIds.clear();
  }

  /** Gives each resolved node of the current edit what only a tree can tell. */
  void resolveInTree(Consumer<Node> resolver) {
    nodes.getTouchedNodes().forEach(resolver);
  }

  /** A member that is not replayed passes everything on. */
  private void resolveWithParts(Node family) {
    nodes.touch(family);
    family.setPlacement(Candidates.getFirst(family));
    family.state = Deletions.isDeletedDirectly(family) ? NodeState.DELETED : NodeState.LIVE;
    for (long id : partsByFamily.getOrDefault(family.id, LongList.of()).toLongArray()) {
      Node part = nodes.getNode(id);
      if (Parts.getBoundaries(nodes, part).findMember(id) < 0) {
        resolvePart(part, null);
      }
    }
    for (EntryKind kind :
        partsByFamily.containsKey(family.id) ? Boundaries.KINDS : List.<EntryKind>of()) {
      Node previous = family;
      for (Entry.Boundary boundary : family.getBoundaries(kind)) {
        Node member = nodes.findNode(boundary.member());
        if (member != null && member.isPart()) {
          resolvePart(member, previous);
        }
        previous = member == null ? previous : member;
      }
    }
  }

  private void resolvePart(Node part, @Nullable Node previous) {
    nodes.touch(part);
    Parts.updateInheritance(nodes, part, previous);
    resolveWithParts(part);
  }

  @Override
  public void createNode(
      Entry.Placement initial, String type, long childFamily, long textFamily, String text) {
    long id = initial.id();
    if (sourceIds.contains(id)
        || sourceIds.contains(textFamily)
        || sourceIds.contains(childFamily)) {
      Entry[] entries = {initial};
      Node node =
          new Node(id, type, childFamily, textFamily, entries, initial, Text.createInitial(text));
      nodes.addNode(node);
      unresolvedIds.add(id);
      if (node.isPart()) {
        partsByFamily
            .computeIfAbsent(node.getFamily(node.getSplitKind()), _ -> new LongArrayList())
            .add(id);
      }
    }
  }

  @Override
  public void insertEntry(long nodeId, Entry entry) {
    Node node = touchNode(nodeId);
    if (node != null && isReplayed(entry)) {
      node.insertEntry(~Arrays.binarySearch(node.getEntries(), entry, order), entry);
      if (entry.kind().changesTree()) {
        unresolvedIds.add(nodeId);
      }
    }
  }

  /** As {@link #insertEntry} for each of {@code added}, none of which changes the tree. */
  void insertEntries(long nodeId, Collection<Entry> added) {
    Node node = touchNode(nodeId);
    if (node != null) {
      List<Entry> entries = new ArrayList<>(Arrays.asList(node.getEntries()));
      long addedMask = 0;
      for (Entry entry : added) {
        if (isReplayed(entry)) {
          entries.add(entry);
          addedMask |= entry.kind().getMask();
        }
      }
      entries.sort(order);
      node.extendEntries(entries.toArray(Entry[]::new), addedMask);
    }
  }

  @Override
  public void removeEntry(long nodeId, long entryId) {
    Node node = touchNode(nodeId);
    int index = node == null ? -1 : order.findEntry(node, entryId);
    if (node == null || index < 0) {
      return;
    }
    if (node.getEntries()[index] instanceof Entry.Value value) {
      removedValues.put(entryId, value);
    }
    if (node.removeEntry(index).changesTree()) {
      unresolvedIds.add(nodeId);
    }
  }

  /** Returns the label or attribute value {@code entryId} if a replayed edit has removed it. */
  public Optional<Entry.Value> findRemovedValue(long entryId) {
    return Optional.ofNullable(removedValues.get(entryId));
  }

  @Override
  public void insertText(long family, int[] key, String characters, long copy) {
    if (touchNode(family) != null) {
      texts.insertText(family, key, characters, copy);
    }
  }

  @Override
  public void removeText(long family, int siteIndex, int offset, int length, long copy) {
    if (touchNode(family) != null) {
      texts.removeText(family, siteIndex, offset, length, copy);
    }
  }

  /** A join that has been removed since may name a node that is no source. */
  private boolean isReplayed(Entry entry) {
    if (entry instanceof Entry.Join join) {
      return LongStream.of(join.family(), join.member())
          .allMatch(id -> sourceIds.contains(id) || nodes.findNode(id) != null);
    }
    return mergesText || entry.kind() != EntryKind.TEXT_HEAD;
  }

  private @Nullable Node touchNode(long id) {
    Node node = nodes.findNode(id);
    if (node != null) {
      nodes.touch(node);
    }
    return node;
  }

  /** Keeps the nodes that the table evicts. */
  private static final class HeapBacking implements NodeBacking {
    private final Long2ObjectMap<Node> nodes = new Long2ObjectOpenHashMap<>();

    @Override
    public @Nullable Node loadNode(long id) {
      Node node = nodes.get(id);
      return node == null ? null : node.copy();
    }

    @Override
    public void saveNode(Node node) {
      nodes.put(node.id, node);
    }

    @Override
    public boolean wasSavedRecently(long id) {
      return false;
    }
  }
}
