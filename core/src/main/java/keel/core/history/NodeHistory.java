package keel.core.history;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.LongStream;
import keel.core.Edit;
import keel.core.Id;
import keel.core.Mark;
import keel.core.Version;
import keel.core.codec.EditDecoder;
import keel.core.history.NodeVersion.Change;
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
import keel.core.tree.Joins;
import keel.core.tree.NodeText;
import keel.core.tree.NodeViews;
import keel.core.tree.Parts;
import keel.core.tree.TextConflict;
import keel.core.tree.TextConflicts;
import keel.core.tree.TreeResolver;
import keel.core.tree.TreeSummary;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds the versions of one node from the edits that name it. A step changes the lists of one
 * node and depends on no other, so the replay holds only the node, the holder of its text, and the
 * nodes that joins connect them to. Used by one thread at a time.
 */
public final class NodeHistory {
  private final NodeSource current;
  private final Node currentNode;
  private final Version version;
  private final SiteTable sites;
  private final LongSet sourceIds = new LongLinkedOpenHashSet();
  private final LongSet textFamilyIds = new LongLinkedOpenHashSet();

  /** The source nodes, each after those from which it can inherit. */
  private final LongSet memberIds = new LongLinkedOpenHashSet();

  private final NodeTable replayed;
  private final StepSink sink;
  private @Nullable NodeVersion latest;
  private boolean isInheritanceOutdated;

  /** Starts the history of {@code node} in the state {@code current}, which has {@code version}. */
  public NodeHistory(NodeSource current, Node node, Version version) {
    this.current = current;
    this.currentNode = node;
    this.version = version;
    sites = current.sites;
    replayed = new NodeTable(sites, new HeapBacking());
    sink = new Replay();
    sourceIds.add(node.id);
    for (Node family : Joins.listConnectedFamilies(current, node)) {
      sourceIds.add(family.id);
      textFamilyIds.add(family.id);
      family.<Entry.Join>getList(EntryKind.JOIN).forEach(join -> sourceIds.add(join.member()));
    }
    for (long id : sourceIds.toLongArray()) {
      addEarlierMembers(current.getNode(id));
    }
    sourceIds.addAll(memberIds);
  }

  /** Adds the nodes whose moves and deletions {@code node} can inherit, and then itself. */
  private void addEarlierMembers(Node node) {
    if (node.isPart() && !memberIds.contains(node.id)) {
      Boundaries boundaries = Parts.getBoundaries(current, node);
      addEarlierMembers(current.getNode(boundaries.getMember(0)));
      boundaries
          .subList(0, boundaries.countBefore(node.getBoundaryKey(), sites))
          .forEach(earlier -> memberIds.add(earlier.member()));
    }
    memberIds.add(node.id);
  }

  /** A member that is not replayed, such as a part that is undone by now, passes everything on. */
  private void updateInheritance(Node part) {
    Boundaries boundaries = Parts.getBoundaries(replayed, part);
    Node previous = null;
    for (int index = boundaries.findMember(part.id) - 1; index >= 0 && previous == null; index--) {
      previous = replayed.findNode(boundaries.getMember(index));
    }
    replayed.touch(part);
    Parts.updateInheritance(replayed, part, previous);
  }

  /** Returns the nodes whose edits {@link #applyEdit} needs. */
  public List<Id> listSourceNodes() {
    return sourceIds.longStream().mapToObj(sites::unpack).toList();
  }

  /**
   * Replays the next edit in causal order. Returns the version that it makes, or null if it does
   * not change the node, is newer than the state, or the node's creation has not been replayed.
   */
  public @Nullable NodeVersion applyEdit(Edit edit) {
    if (!version.contains(edit.getId())) {
      return null;
    }
    EditDecoder.inspect(edit, sites, sink);
    if (replayed.getTouchedNodes().isEmpty()) {
      return null;
    }
    for (long id : isInheritanceOutdated ? memberIds.toLongArray() : LongArrays.EMPTY_ARRAY) {
      Node member = replayed.findNode(id);
      if (member != null
          && member.isPart()
          && replayed.findNode(member.getFamily(member.getSplitKind())) != null) {
        updateInheritance(member);
      }
    }
    isInheritanceOutdated = false;
    for (Node touched : replayed.getTouchedNodes()) {
      touched.setPlacement(Candidates.getFirst(touched));
    }
    replayed.commit();
    Node node = replayed.findNode(currentNode.id);
    Node family = replayed.findNode(currentNode.textFamily);
    if (node == null || family == null || hasMissingJoinedNode()) {
      return null;
    }
    NodeText shown = NodeText.of(replayed, node);
    String label = NodeViews.getLabel(node);
    TextConflict.Version authored =
        new TextConflict.Version(
            sites.pack(edit.getId()), shown.getCharacters(), shown.getMarks(sites));
    // The version is its author's also where the merge shows another's, so every side is
    // recoverable.
    for (TextConflict conflict : TextConflicts.findOpen(replayed, node).reversed()) {
      for (TextConflict.Version side : conflict.versions()) {
        Id change = sites.unpack(side.author());
        if (change.site() == edit.site()
            && change.counter() >= edit.firstCounter()
            && !side.text().equals(conflict.shownText())) {
          authored = authored.replaceSpan(conflict.spans().getFirst(), side);
          break;
        }
      }
    }
    String text = authored.text();
    Map<String, String> attributes = NodeViews.getAttributes(node);
    List<Mark> marks = authored.marks();
    Entry.Placement placement = Candidates.getFirst(node);
    boolean isDeleted = node.hasDeleteMarker();
    Set<Change> changes = EnumSet.noneOf(Change.class);
    if (latest == null) {
      changes.add(Change.CREATED);
    } else {
      addChange(changes, Change.LABEL, latest.label(), label);
      addChange(changes, Change.TEXT, latest.text(), text);
      addChange(changes, Change.ATTRIBUTES, latest.attributes(), attributes);
      // Typing shifts the offsets of the marks.
      boolean isShifted = changes.contains(Change.TEXT) && latest.marks().size() == marks.size();
      addChange(changes, Change.MARKS, isShifted ? marks : latest.marks(), marks);
      if (placement.family() != latest.placement().family()
          || !Arrays.equals(placement.key(), latest.placement().key())) {
        changes.add(Change.MOVED);
      }
      addChange(
          changes, isDeleted ? Change.DELETED : Change.RESTORED, latest.isDeleted(), isDeleted);
    }
    if (changes.isEmpty()) {
      return null;
    }
    latest =
        new NodeVersion(
            edit.getId(),
            edit.getAuthor(),
            edit.wallClockMillis(),
            changes,
            label,
            text,
            attributes,
            marks,
            shown.listSlices().stream()
                .map(
                    slice ->
                        new NodeVersion.Source(slice.family().id, slice.range(), slice.getText()))
                .toList(),
            placement,
            isDeleted);
    return latest;
  }

  /** Returns the node that now holds the position of {@code earlier}, or null for the root. */
  public @Nullable Id findParent(NodeVersion earlier) {
    return current.getParent(currentNode) == null
        ? null
        : sites.unpack(current.getOwner(earlier.placement()).id);
  }

  /** Returns the operations that give the node the selected values of an earlier version. */
  public Reversion createReversion(NodeVersion earlier) {
    return new Reversion(current, currentNode, earlier);
  }

  /** Returns whether a replayed join names a node whose creation is in a gap of the history. */
  private boolean hasMissingJoinedNode() {
    return textFamilyIds
        .longStream()
        .mapToObj(replayed::findNode)
        .filter(Objects::nonNull)
        .flatMap(family -> family.<Entry.Join>getList(EntryKind.JOIN).stream())
        .flatMapToLong(
            join ->
                LongStream.of(
                    join.family(), join.member(), current.getNode(join.member()).textFamily))
        .anyMatch(id -> replayed.findNode(id) == null);
  }

  private static void addChange(Set<Change> changes, Change change, Object before, Object after) {
    if (!Objects.equals(before, after)) {
      changes.add(change);
    }
  }

  /** Applies the steps that name the source nodes, without resolving the tree. */
  private final class Replay implements StepSink {
    private final EntryOrder order = new EntryOrder(sites);
    private final StepSink texts =
        new IndexedIntegrator(replayed, new TreeResolver(replayed, new TreeSummary()));

    @Override
    public void createNode(
        Entry.Placement initial, String type, long childFamily, long textFamily, String text) {
      long id = initial.id();
      if (sourceIds.contains(id)) {
        Entry[] entries = {initial};
        replayed.addNode(
            new Node(
                id, type, childFamily, textFamily, entries, initial, Text.createInitial(text)));
      }
    }

    @Override
    public void insertEntry(long nodeId, Entry entry) {
      Node node = touchNode(nodeId);
      if (node != null) {
        isInheritanceOutdated |= entry.kind().changesTree();
        node.insertEntry(~Arrays.binarySearch(node.getEntries(), entry, order), entry);
      }
    }

    @Override
    public void removeEntry(long nodeId, long entryId) {
      Node node = touchNode(nodeId);
      if (node != null && node.findEntry(entryId) >= 0) {
        isInheritanceOutdated |= node.removeEntry(node.findEntry(entryId)).changesTree();
      }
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

    private @Nullable Node touchNode(long id) {
      Node node = replayed.findNode(id);
      if (node != null) {
        replayed.touch(node);
      }
      return node;
    }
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
