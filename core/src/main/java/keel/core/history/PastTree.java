package keel.core.history;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongCollection;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import keel.core.Edit;
import keel.core.Id;
import keel.core.codec.EditDecoder;
import keel.core.state.Boundaries;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.EntryOrder;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.PackedIds;
import keel.core.state.StepSink;
import keel.core.state.Text;
import keel.core.tree.Candidates;
import keel.core.tree.CycleResolver;
import keel.core.tree.Deletions;
import keel.core.tree.Parts;
import org.jspecify.annotations.Nullable;

/**
 * The tree that a reader knows: the edits up to their mark, and their own. Its nodes have no text,
 * values or children. It starts from the present entries, so of the read edits it needs only those
 * whose entries have been removed since. Used by one thread at a time.
 */
public final class PastTree extends NodeSource {
  final ReadMark mark;
  final ChangeReader reader;
  private final ComparedState current;
  private final EditReader edits;
  private final Long2ObjectMap<Long2ObjectMap<Entry>> entriesByNode =
      new Long2ObjectOpenHashMap<>();
  private final Long2ObjectMap<Node> nodesById = new Long2ObjectOpenHashMap<>();

  /** The nodes that have lost an entry whose insertion is in a history gap. */
  private final LongSet incompleteIds = new LongOpenHashSet();

  public PastTree(ComparedState current, ReadMark mark, ChangeReader reader, EditReader edits) {
    super(current.nodes());
    this.current = current;
    this.mark = mark;
    this.reader = reader;
    this.edits = edits;
  }

  /**
   * Returns each part that has lost its boundary or an inherited entry, with those of {@code
   * holders} that had such an entry.
   */
  public Map<Id, List<Id>> findAffectedParts(Collection<Id> holders) {
    loadEntries(
        LongArrayList.toList(holders.stream().mapToLong(sites::pack)),
        /* includesAncestors= */ false);
    Map<Id, List<Id>> holdersByPart = new HashMap<>();
    for (Id holderId : holders) {
      Node holder = getNode(sites.pack(holderId));
      Node present = current.nodes().getNode(holder.id);
      for (EntryKind kind : Boundaries.KINDS) {
        for (Entry.Boundary boundary : getNode(holder.getFamily(kind)).getBoundaries(kind)) {
          boolean isUndone =
              holder.getFamily(kind) == holder.id
                  && present.getBoundaries(kind).findMember(boundary.member()) < 0;
          if (isUndone
              || getNode(boundary.member()).getInheritedEntries().stream()
                  .mapToLong(Entry::id)
                  .anyMatch(id -> holder.findEntry(id) >= 0 && present.findEntry(id) < 0)) {
            holdersByPart
                .computeIfAbsent(sites.unpack(boundary.member()), _ -> new ArrayList<>())
                .add(holderId);
          }
        }
      }
    }
    return holdersByPart;
  }

  /** Returns whether a deletion up to the mark reaches the node {@code id}. */
  boolean isDeleted(long id) {
    List<Node> path = resolvePath(id);
    return path.size() > 1
        && Deletions.isReachedBy(this, path.get(1), path.getFirst(), this::isRead);
  }

  /** Returns false if a history gap hides an entry of the node {@code id} or of an ancestor. */
  boolean hasCompletePath(long id) {
    return incompleteIds.isEmpty()
        || !isRead(id)
        || resolvePath(id).stream().noneMatch(this::isIncomplete);
  }

  /** A part inherits entries from the earlier members of its family. */
  private boolean isIncomplete(Node node) {
    if (node.isPart()) {
      Boundaries boundaries = Parts.getBoundaries(this, node);
      for (int index = 0; index < Math.max(1, boundaries.findMember(node.id)); index++) {
        if (incompleteIds.contains(boundaries.getMember(index))) {
          return true;
        }
      }
    }
    return incompleteIds.contains(node.id);
  }

  /** Returns the node {@code id} and its ancestors, with the placements that were in effect. */
  List<Node> resolvePath(long id) {
    List<Node> path = new ArrayList<>();
    for (Node node = getNode(id); node != null; node = getParent(node)) {
      int cycleStart = path.indexOf(node);
      if (cycleStart >= 0) {
        node = CycleResolver.findLatest(this, node);
        node.setPlacement(Candidates.getNext(node, node.placement));
        path.subList(path.indexOf(node), path.size()).clear();
      }
      path.add(node);
    }
    return path;
  }

  @Override
  public Node findNode(long id) {
    if (!nodesById.containsKey(id)) {
      loadEntries(LongList.of(id));
      Node node = createNode(id);
      if (node.isPart() && Parts.getBoundaries(this, node).findMember(id) >= 0) {
        addMembers(Parts.getBoundaries(this, node));
      } else {
        addNode(node, null);
      }
    }
    return nodesById.get(id);
  }

  private void addMembers(Boundaries boundaries) {
    loadEntries(LongArrayList.toList(boundaries.stream().mapToLong(Entry.Boundary::member)));
    for (int index = 0; index < boundaries.size(); index++) {
      long member = boundaries.get(index).member();
      if (!nodesById.containsKey(member)) {
        addNode(createNode(member), getNode(boundaries.getMember(index)));
      }
    }
  }

  private void addNode(Node node, @Nullable Node previousMember) {
    if (node.isPart()) {
      Parts.updateInheritance(this, node, previousMember);
    }
    node.setPlacement(Candidates.getFirst(node));
    nodesById.put(node.id, node);
  }

  private Node createNode(long id) {
    Node present = current.nodes().getNode(id);
    return new Node(
        id,
        present.type,
        present.childFamily,
        present.textFamily,
        entriesByNode.get(id).values().stream().sorted(new EntryOrder(sites)).toArray(Entry[]::new),
        present.getInitialPlacement(),
        Text.createInitial(""));
  }

  /** Reads the edits of {@code ids}, and of their present ancestors and families, in one pass. */
  void loadEntries(LongCollection ids) {
    loadEntries(ids, /* includesAncestors= */ true);
  }

  private void loadEntries(LongCollection ids, boolean includesAncestors) {
    Long2ObjectMap<LongSet> insertedIdsByNode = new Long2ObjectOpenHashMap<>();
    for (LongArrayList pending = new LongArrayList(ids); !pending.isEmpty(); ) {
      long id = pending.popLong();
      Node node =
          id == PackedIds.NONE || entriesByNode.containsKey(id)
              ? null
              : current.nodes().findFetchedNode(id);
      if (node == null) {
        continue;
      }
      insertedIdsByNode.put(id, new LongOpenHashSet(2));
      entriesByNode.put(id, new Long2ObjectOpenHashMap<>(2));
      pending.addAll(LongList.of(node.childFamily, node.textFamily));
      if (includesAncestors) {
        pending.add(node.placement.family());
      }
      for (Entry entry : node.getEntries()) {
        if (entry.kind() == EntryKind.INITIAL || isRead(entry.id())) {
          addEntry(id, entry);
        }
        if (entry instanceof Entry.Boundary boundary) {
          pending.add(boundary.member());
        }
      }
    }
    if (!insertedIdsByNode.isEmpty()) {
      replayUnreadEdits(insertedIdsByNode);
    }
    if (!insertedIdsByNode.isEmpty()) {
      edits.forEachEdit(
          listNodes(insertedIdsByNode),
          edit -> replayEdit(edit, new Recorder(edit, insertedIdsByNode)));
    }
  }

  /**
   * Completes each node in which no unread edit names a read entry, and removes it from {@code
   * insertedIdsByNode}. That spares the whole history of most ancestors.
   */
  private void replayUnreadEdits(Long2ObjectMap<LongSet> insertedIdsByNode) {
    LongSet replayedIds = new LongOpenHashSet();
    List<Edit> ownEdits = new ArrayList<>();
    StepSink finder =
        new EntrySink() {
          @Override
          public void insertEntry(long node, Entry entry) {
            removeEntry(node, entry.id());
          }

          @Override
          public void removeEntry(long node, long entryId) {
            if (insertedIdsByNode.containsKey(node) && isRead(entryId)) {
              replayedIds.add(node);
            }
          }
        };
    boolean hasUnreadEdits =
        edits.forEachEditSince(
            mark.version(),
            listNodes(insertedIdsByNode),
            edit -> {
              if (!mark.version().contains(edit.getId())) {
                replayEdit(edit, finder);
                if (reader.isAuthorOf(edit)) {
                  ownEdits.add(edit);
                }
              }
            });
    if (hasUnreadEdits) {
      Long2ObjectMap<LongSet> completed = new Long2ObjectOpenHashMap<>(insertedIdsByNode);
      completed.keySet().removeAll(replayedIds);
      insertedIdsByNode.keySet().retainAll(replayedIds);
      ownEdits.forEach(edit -> replayEdit(edit, new Recorder(edit, completed)));
    }
  }

  private List<Id> listNodes(Long2ObjectMap<LongSet> insertedIdsByNode) {
    return insertedIdsByNode.keySet().longStream().mapToObj(sites::unpack).toList();
  }

  private void replayEdit(Edit edit, StepSink sink) {
    if (current.version().contains(edit.getId())) {
      EditDecoder.inspect(edit, sites, sink);
    }
  }

  private void addEntry(long node, Entry entry) {
    if (entry.kind().changesTree()) {
      entriesByNode.get(node).put(entry.id(), entry);
    }
  }

  private boolean isRead(long id) {
    return mark.version().contains(sites.unpack(id));
  }

  private final class Recorder extends EntrySink {
    private final boolean isKnown;
    private final Long2ObjectMap<LongSet> insertedIdsByNode;

    Recorder(Edit edit, Long2ObjectMap<LongSet> insertedIdsByNode) {
      isKnown = mark.version().contains(edit.getId()) || reader.isAuthorOf(edit);
      this.insertedIdsByNode = insertedIdsByNode;
    }

    @Override
    public void insertEntry(long node, Entry entry) {
      if (insertedIdsByNode.containsKey(node)) {
        insertedIdsByNode.get(node).add(entry.id());
        if (isKnown) {
          addEntry(node, entry);
        }
      }
    }

    @Override
    public void removeEntry(long node, long entryId) {
      if (!insertedIdsByNode.containsKey(node)) {
        return;
      }
      if (isKnown) {
        entriesByNode.get(node).remove(entryId);
      } else if (isRead(entryId) && !insertedIdsByNode.get(node).contains(entryId)) {
        incompleteIds.add(node);
      }
    }
  }

  /** Ignores the steps that insert or remove no entry. */
  private abstract static class EntrySink implements StepSink {
    @Override
    public void createNode(
        Entry.Placement initial, String type, long childFamily, long textFamily, String text) {}

    @Override
    public void insertText(long family, int[] key, String characters, long copy) {}

    @Override
    public void removeText(long family, int siteIndex, int offset, int length, long copy) {}
  }
}
