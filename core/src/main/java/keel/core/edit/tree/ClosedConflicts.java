package keel.core.edit.tree;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import keel.core.conflict.AttributeScopes;
import keel.core.conflict.ConditionConflicts;
import keel.core.conflict.ConditionConflicts.Summary;
import keel.core.conflict.ConditionPath;
import keel.core.conflict.ConditionRecord;
import keel.core.conflict.ConditionRecord.Kind;
import keel.core.conflict.Departures;
import keel.core.edit.context.BoundaryCopies;
import keel.core.edit.context.EditContext;
import keel.core.edit.context.TextRecorder;
import keel.core.state.Boundaries;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Inverse;
import keel.core.state.KeyRange;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.NodeTable;
import keel.core.state.PackedIds;
import keel.core.tree.Joins;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an undo or revert from reviewing a conflict of conditions. An edit names the conflicts that
 * it closes, and its undo reopens them. An undo itself closes only those whose cause it removes.
 */
public final class ClosedConflicts {
  /** {@code rootId} is a node that the edit changes, so that its revert reads the record. */
  private record OpenConflict(long rootId, Summary summary, boolean staysOpen) {}

  private record Visit(long id, ConditionPath parentPath) {}

  private final EditContext edit;

  /** The conflicts before this edit, by the node that has their content now. */
  private final Long2ObjectMap<OpenConflict> conflictsByNode =
      new Long2ObjectLinkedOpenHashMap<>(0);

  private final LongSet rootIds = new LongOpenHashSet(0);
  private final LongSet visitedIds = new LongOpenHashSet(0);
  private final LongSet examinedFamilyIds = new LongOpenHashSet(0);

  // What the undone edits have recorded.
  private final List<ConditionRecord> undoneClosures = new ArrayList<>(0);
  private final LongList separatedHostIds = new LongArrayList(0);
  private final LongSet earlierPartIds = new LongOpenHashSet(0);
  private final Long2ObjectMap<ConditionRecord> undoneErasuresByFamily =
      new Long2ObjectOpenHashMap<>(0);

  /** The conflicts that the undone edits have reopened, which a redo closes again. */
  private final LongSet undoneReopenings = new LongOpenHashSet(0);

  private boolean isUndo;

  public ClosedConflicts(EditContext edit) {
    this.edit = edit;
  }

  /** Reads the records among the {@code inverses} that this edit applies; returns the others. */
  public List<Inverse> takeRecords(List<Inverse> inverses) {
    isUndo = true;
    List<Inverse> others = new ArrayList<>(inverses.size());
    for (Inverse inverse : inverses) {
      if (!(inverse instanceof Inverse.RevertEntry(long node, Entry.CrossingContext entry, _))) {
        others.add(inverse);
        continue;
      }
      ConditionRecord record = ConditionRecord.fromEntry(entry);
      switch (record.kind()) {
        case CLOSED -> undoneClosures.add(record);
        case ERASED -> undoneErasuresByFamily.putIfAbsent(node, record);
        case NEXT_PART -> earlierPartIds.add(record.origin());
        case JOINED_PART -> separatedHostIds.add(node);
        default -> undoneReopenings.add(node);
      }
    }
    return others;
  }

  /** Returns what the witnesses had seen of the words that this edit restores in a family. */
  @Nullable ConditionRecord findUndoneErasure(long familyId) {
    return undoneErasuresByFamily.get(familyId);
  }

  /** Adds the conflicts of the words and nodes that this edit has erased or deleted. */
  void addRemovedContent() {
    Long2ObjectMap<LongList> wordIdsByMember = new Long2ObjectOpenHashMap<>(0);
    edit.texts.drainErasures(erasure -> addErasure(erasure, wordIdsByMember));
    for (Node node : List.copyOf(edit.nodes.getTouchedNodes())) {
      if (isDeletedNow(node)
          && !node.isUndonePart()
          && !isDeletedNow(edit.nodes.getOwner(node.placement))
          && !Joins.isJoined(edit.nodes, node)) {
        ConditionPath path = ConditionRecorder.findPath(createFormerSource(), node);
        // Otherwise its undo writes no record.
        if (path != null && !(path.isEmpty() && ConditionRecord.listRecords(node).isEmpty())) {
          addSubtree(node);
        }
      }
    }
  }

  private static boolean isDeletedNow(Node node) {
    Node former = NodeTable.getBefore(node);
    return former != null && former.state.isVisible() && !node.state.isVisible();
  }

  private void addErasure(TextRecorder.Erasure erasure, Long2ObjectMap<LongList> wordIdsByMember) {
    NodeSource before = edit.nodes.createSourceBeforeTransaction();
    Node family = before.findNode(erasure.family());
    if (family == null) {
      return;
    }
    long memberId = KeyRange.findOwner(family, EntryKind.TEXT_BOUNDARY, erasure.key(), edit.sites);
    if (wordIdsByMember.containsKey(memberId)
        && !hasSite(wordIdsByMember.get(memberId), erasure.siteIndex())) {
      return;
    }
    Summary summary = findSummary(before, memberId, false);
    boolean isUnreviewed = summary != null && hasSite(summary.wordIds(), erasure.siteIndex());
    wordIdsByMember.put(
        memberId, summary == null || isUnreviewed ? LongList.of() : summary.wordIds());
    if (summary != null && isUnreviewed) {
      writeClosure(family.id, Kind.ERASED, memberId, summary);
    }
  }

  private static boolean hasSite(LongList ids, int siteIndex) {
    return ids.longStream().anyMatch(id -> PackedIds.getSiteIndex(id) == siteIndex);
  }

  /** Adds the conflicts of the content of {@code root}. Call it before that gets a record. */
  void addSubtree(Node root) {
    NodeSource before = createFormerSource();
    Node source = rootIds.add(root.id) ? OrderRecorder.findSource(edit, before, root) : null;
    Node host = source == null ? null : findShownHost(before, source.id);
    ConditionPath rootPath = host == null ? null : ConditionRecorder.findPath(before, host);
    if (host == null || rootPath == null) {
      return;
    }
    List<Node> rootMembers = Joins.listMembers(before, host);
    Summary summary = ConditionConflicts.findSummary(before, rootPath, rootMembers, true);
    if (summary != null && isUndo && host.id != root.id && keepsUnreviewedText(root, rootPath)) {
      conflictsByNode.putIfAbsent(root.id, new OpenConflict(root.id, summary, true));
    }
    addConflict(root, root.id, summary);
    addDepartedNodes(before, root, host, rootPath);
    List<Visit> stack = new ArrayList<>();
    pushChildren(host, rootMembers, rootPath, stack);
    while (!stack.isEmpty()) {
      Visit visit = stack.removeLast();
      Node node = edit.nodes.readNodeBeforeTransaction(visit.id);
      if (node != null && node.state.isVisible()) {
        List<Node> members = Joins.listMembers(before, node);
        ConditionPath path = new ConditionPath(visit.parentPath, members);
        addConflict(root, node.id, ConditionConflicts.findSummary(before, path, members, false));
        addDepartedNodes(before, root, node, path);
        pushChildren(node, members, path, stack);
      }
    }
  }

  /** A separation can take the text of its host's conflict, and leave its conditions. */
  private boolean keepsUnreviewedText(Node separated, ConditionPath formerPath) {
    ConditionPath path = ConditionRecorder.findPath(edit.nodes, separated);
    return path != null && path.hash == formerPath.hash;
  }

  /**
   * A new change would count as having seen them leave, but its author reviews only the subtree.
   */
  private void addDepartedNodes(NodeSource before, Node root, Node parent, ConditionPath path) {
    if (path.changes.isEmpty() || !examinedFamilyIds.add(parent.childFamily)) {
      return;
    }
    for (Node departed : Departures.listDepartedNodes(before, parent)) {
      Summary summary = findSummary(before, departed.id, false);
      Node source = findShownHost(edit.nodes, parent.id);
      if (source == null && !root.state.isVisible()) { // The marks above a deletion remain.
        source = findShownHost(edit.nodes, edit.nodes.getOwner(root.placement).id);
      }
      ConditionPath sourcePath =
          source == null ? null : ConditionRecorder.findPath(edit.nodes, source);
      ConditionPath nodePath =
          ConditionRecorder.findPath(edit.nodes, edit.nodes.getNode(departed.id));
      if (summary != null && nodePath != null) {
        boolean staysOpen = sourcePath != null && !nodePath.hasConditionsOf(sourcePath);
        conflictsByNode.putIfAbsent(departed.id, new OpenConflict(root.id, summary, staysOpen));
      }
    }
  }

  /**
   * Adds the conflict of a {@code part} that lacked a concurrent mark of {@code formerHost}, to
   * which this edit has joined it. A separation would not list that again.
   */
  void addJoinedPart(Node part, Node formerHost) {
    NodeSource before = createFormerSource();
    if (AttributeScopes.lacksConditionChange(before, formerHost, part.id)) {
      writeClosure(
          formerHost.id, Kind.JOINED_PART, part.id, new Summary(0, LongList.of(), LongList.of()));
    }
  }

  /** The separation of a part has acknowledged the scopes of its host, but not their copies. */
  private void renewScopes(long hostId) {
    for (String name : ConditionPath.NAMES) {
      for (Entry.CrossingContext scope :
          AttributeScopes.listScopes(edit.nodes.getNode(hostId), name)) {
        edit.removeEntry(hostId, scope.id());
        edit.insertEntry(
            hostId,
            AttributeScopes.createScope(edit.createId(), name, LongList.of(scope.context())));
      }
    }
  }

  private void pushChildren(Node node, List<Node> members, ConditionPath path, List<Visit> stack) {
    if (node.getChildCount() > 0 && visitedIds.add(node.id)) {
      ConditionPath parentPath = members.size() == 1 ? path : path.excludeJoinedNodes();
      for (int index = node.getChildCount() - 1; index >= 0; index--) {
        stack.add(new Visit(node.getChild(index), parentPath));
      }
    }
  }

  private void addConflict(Node root, long nodeId, @Nullable Summary summary) {
    if (summary != null && !conflictsByNode.containsKey(nodeId)) {
      boolean staysOpen =
          isUndo
              && !undoneReopenings.contains(nodeId)
              && findSummary(edit.nodes, nodeId, nodeId == root.id) != null;
      conflictsByNode.put(nodeId, new OpenConflict(root.id, summary, staysOpen));
    }
  }

  /** Call it after all other records of conditions. */
  void writeRecords() {
    List<Runnable> writes = new ArrayList<>(0);
    conflictsByNode.forEach(
        (id, conflict) -> {
          if (findSummary(edit.nodes, id, false) == null) {
            Summary summary = conflict.summary;
            writes.add(
                conflict.staysOpen
                    ? () -> writeUnreviewed(id, summary.seenHash(), summary.seenChangeIds())
                    : () -> recordClosure(conflict.rootId, id, summary));
          }
        });
    writes.forEach(Runnable::run);
    LongSet reopenedIds = new LongOpenHashSet(0);
    undoneClosures.forEach(closure -> reopenConflict(closure, reopenedIds));
    separatedHostIds.forEach(this::renewScopes);
  }

  /** Names each node that is joined to {@code nodeId} too, as it may be separated later. */
  private void recordClosure(long rootId, long nodeId, Summary summary) {
    Node host = findShownHost(edit.nodes, nodeId);
    Node node = edit.nodes.getNode(nodeId);
    for (Node member :
        host == null || host.id != nodeId ? List.of(node) : Joins.listMembers(edit.nodes, host)) {
      writeClosure(rootId, Kind.CLOSED, member.id, summary);
      for (EntryKind kind : Boundaries.KINDS) {
        Entry.Boundary end = new BoundaryCopies(edit).findEnd(member, kind);
        if (end != null) {
          writeClosure(rootId, Kind.NEXT_PART, end.member(), summary);
        }
      }
    }
  }

  /** The parts that have been split off since {@code closure} have some of its content. */
  private void reopenConflict(ConditionRecord closure, LongSet reopenedIds) {
    for (LongArrayList stack = LongArrayList.of(closure.origin()); !stack.isEmpty(); ) {
      Node node = edit.nodes.findFetchedNode(stack.popLong());
      if (node == null || !reopenedIds.add(node.id)) {
        continue;
      }
      Entry record = writeUnreviewed(node.id, closure.hash(), LongList.of(closure.context()));
      if (record == null) {
        continue;
      }
      edit.inverses.add(new Inverse.RevertEntry(node.id, record, true));
      for (EntryKind kind : Boundaries.KINDS) {
        Entry.Boundary end =
            node.isUndonePart() ? null : new BoundaryCopies(edit).findEnd(node, kind);
        if (end != null && !earlierPartIds.contains(end.member())) {
          stack.add(end.member());
        }
      }
    }
  }

  private @Nullable Entry writeUnreviewed(long nodeId, int seenHash, LongList seenChangeIds) {
    Node host = findShownHost(edit.nodes, nodeId);
    if (host == null) {
      return null;
    }
    long holderId = edit.nodes.resolveUndonePart(edit.nodes.getNode(nodeId)).id;
    long id = edit.createId();
    Entry record =
        ConditionRecord.createEntry(
            id, Kind.UNREVIEWED, id, seenHash, ConditionRecord.UNKNOWN_HASH, seenChangeIds);
    edit.insertEntry(holderId, record);
    return record;
  }

  /** A revert finds the record in the steps of the edit, so no state keeps it. */
  private void writeClosure(long holderId, Kind kind, long nodeId, Summary summary) {
    Entry record =
        ConditionRecord.createEntry(
            edit.createId(),
            kind,
            nodeId,
            summary.seenHash(),
            ConditionRecord.UNKNOWN_HASH,
            summary.seenChangeIds());
    edit.insertEntry(holderId, record);
    edit.removeEntry(holderId, record.id());
    edit.inverses.add(new Inverse.RevertEntry(holderId, record, true));
  }

  private static @Nullable Summary findSummary(
      NodeSource nodes, long nodeId, boolean includesAncestors) {
    Node host = findShownHost(nodes, nodeId);
    ConditionPath path = host == null ? null : ConditionRecorder.findPath(nodes, host);
    return host == null || path == null
        ? null
        : ConditionConflicts.findSummary(
            nodes, path, Joins.listMembers(nodes, host), includesAncestors);
  }

  private static @Nullable Node findShownHost(NodeSource nodes, long id) {
    Node node = nodes.findFetchedNode(id);
    Node host = node == null ? null : ConditionRecorder.findHost(nodes, node);
    return host != null && host.state.isVisible() ? host : null;
  }

  private NodeSource createFormerSource() {
    return edit.nodes.createSourceBeforeTransaction();
  }
}
