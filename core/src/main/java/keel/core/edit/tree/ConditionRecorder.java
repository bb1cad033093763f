package keel.core.edit.tree;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import keel.core.ArchiveUnavailableException;
import keel.core.Conflict;
import keel.core.conflict.Arrival;
import keel.core.conflict.ConditionConflicts;
import keel.core.conflict.ConditionPath;
import keel.core.conflict.ConditionRecord;
import keel.core.conflict.ConditionRecord.Kind;
import keel.core.conflict.Departures;
import keel.core.edit.context.BaseVersion;
import keel.core.edit.context.EditContext;
import keel.core.edit.context.TextRecorder;
import keel.core.state.Dismissals;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.KeyRange;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.NodeTable;
import keel.core.state.PackedIds;
import keel.core.tree.ChildLists;
import keel.core.tree.Joins;
import keel.core.tree.TreeResolver;
import org.jspecify.annotations.Nullable;

/**
 * Writes the {@linkplain ConditionRecord records} of the open transaction. It compares the states
 * before and after that, and so knows no command. Where no condition is near, it writes nothing.
 *
 * @param base what the author saw, or null for the present state
 */
public record ConditionRecorder(
    EditContext edit,
    TreeResolver tree,
    ClosedConflicts closedConflicts,
    @Nullable BaseVersion base) {
  /** Beyond this many typing records in a family, the unused ones are removed. */
  private static final int MIN_PRUNED_COUNT = 16;

  /** The entries by which a node gets other conditions. */
  private static final Set<EntryKind> CONDITION_KINDS =
      EnumSet.of(
          EntryKind.ATTRIBUTE,
          EntryKind.RETRACTION,
          EntryKind.TARGET,
          EntryKind.UNDO,
          EntryKind.WITHDRAWAL);

  /** Records the conditions of the new characters, and the nodes whose own have been written. */
  public void recordChanges() {
    closedConflicts.addRemovedContent();
    edit.texts.drainInsertions(this::recordTyping);
    for (Node node : List.copyOf(edit.nodes.getTouchedNodes())) {
      Node former = NodeTable.getBefore(node);
      if (former != null
          && node.placement.family() != PackedIds.NONE
          && !edit.isNew(node.id)
          && !ConditionPath.listValues(former).equals(ConditionPath.listValues(node))
          && findHost(edit.nodes, node).id == node.id) {
        writeRecord(node, Kind.CHANGE);
      } else if (node.hasKind(EntryKind.DISMISSAL)) {
        recordDismissal(node);
      }
    }
  }

  /** Makes a reviewer a witness. The record replaces none, so its removal reopens the conflict. */
  private void recordDismissal(Node node) {
    for (Entry.Dismissal dismissal : node.<Entry.Dismissal>getList(EntryKind.DISMISSAL)) {
      if (edit.isNew(dismissal.id())
          && node.state.isVisible()
          && dismissal.fingerprint()
              == Dismissals.computeFingerprint(
                  Conflict.Kind.CONCURRENT_CONDITION,
                  ConditionConflicts.findSides(edit.nodes, Joins.listMembers(edit.nodes, node)))) {
        insertRecord(node, Kind.CHANGE, dismissal.id());
      }
    }
  }

  private void recordTyping(TextRecorder.Insertion insertion) {
    Node family = edit.nodes.getNode(insertion.family());
    long member = KeyRange.findOwner(family, EntryKind.TEXT_BOUNDARY, insertion.key(), edit.sites);
    Node node = edit.nodes.findFetchedNode(member); // A stored merge can restore deleted text.
    ConditionPath path = node == null ? null : findPath(edit.nodes, node);
    if (path == null) {
      return;
    }
    List<ConditionRecord> records = ConditionRecord.listTypingRecords(family);
    ConditionRecord latest = Arrival.findTypingRecord(records, insertion.firstId());
    LongList seenIds = listChangeIds(path);
    seenIds.removeIf((long id) -> !isSeen(id));
    int hash = hasSeenConditions(path) ? path.hash : ConditionRecord.UNKNOWN_HASH;
    ConditionRecord erasure = closedConflicts.findUndoneErasure(family.id);
    if (erasure != null) {
      hash = erasure.hash();
      seenIds = LongList.of(erasure.context());
    }
    if (latest == null
        ? path.isEmpty() && erasure == null
        : hash == latest.hash() && seenIds.longStream().allMatch(latest::coversId)) {
      return;
    }
    if (records.size() >= MIN_PRUNED_COUNT) {
      pruneTypingRecords(family, records);
    }
    edit.insertEntry(
        family.id,
        ConditionRecord.createEntry(
            edit.createId(),
            Kind.TYPING,
            insertion.firstId(),
            hash,
            erasure == null ? path.getParentHash() : erasure.parentHash(),
            seenIds));
  }

  /** Keeps the latest record of a site of another device, which may still be typing under it. */
  private void pruneTypingRecords(Node family, List<ConditionRecord> records) {
    LongSet usedIds = new LongOpenHashSet();
    Arrival.forEachWordId(
        family.text,
        records,
        id -> {
          ConditionRecord record = Arrival.findTypingRecord(records, id);
          usedIds.add(record == null ? PackedIds.NONE : record.id());
        });
    int deviceId = edit.sites.getDeviceId(PackedIds.getSiteIndex(edit.getFirstId()));
    for (ConditionRecord record : records) {
      int site = PackedIds.getSiteIndex(record.id());
      ConditionRecord latest =
          Arrival.findTypingRecord(records, PackedIds.pack(site, Integer.MAX_VALUE));
      if (!usedIds.contains(record.id())
          && (edit.sites.getDeviceId(site) == deviceId
              || (latest != null && latest.id() != record.id()))) {
        edit.removeEntry(family.id, record.id());
      }
    }
  }

  /** {@code positioned} has the nodes that were placed, split off, joined or merged back. */
  void recordPositions(List<Node> positioned, NodeSource before) {
    Map<Long, Kind> kindsById = new TreeMap<>(edit.sites::compareIds);
    Set<Long> unreviewedIds = new TreeSet<>(edit.sites::compareIds);
    for (Node node : positioned) {
      selectRecords(node, before, kindsById, unreviewedIds);
    }
    kindsById.forEach((id, kind) -> writeRecord(edit.nodes.getNode(id), kind));
    unreviewedIds.forEach(id -> writeRecord(edit.nodes.getNode(id), Kind.UNREVIEWED));
  }

  private void selectRecords(
      Node node, NodeSource before, Map<Long, Kind> kindsById, Set<Long> unreviewedIds) {
    Node host = findHost(edit.nodes, node);
    ConditionPath path = host.state.isVisible() ? findPath(edit.nodes, host) : null;
    if (path == null) {
      return;
    }
    Node source = findSource(node, before);
    ConditionPath formerPath = source == null ? path : findPath(before, source);
    if (formerPath != null
        && formerPath.isEmpty()
        && path.isEmpty()
        && (source == null || ConditionRecord.listRecords(source).isEmpty())) {
      return;
    }
    long holder = node.isUndonePart() ? host.id : node.id;
    if (source == null) {
      kindsById.putIfAbsent(holder, Kind.ARRIVAL);
      return;
    }
    boolean isSplit = node.isPart() && !wasPresent(node, before);
    boolean hasSameConditions =
        formerPath != null && source.state.isVisible() && formerPath.hash == path.hash;
    if (isSplit
        && hasSameConditions
        && Joins.listMembers(before, source).size() == 1
        && !hasNewTarget(node)) {
      copyRecords(source, node);
      return;
    }
    boolean isMerged = host.id != node.id;
    Node formerHost = isMerged ? before.findVisibleNode(host.id) : null;
    boolean hasSameWitnesses =
        hasSameConditions
            && !isSplit
            && hasSameChanges(formerPath, path)
            && (formerHost == null || hasSameChanges(findPath(before, formerHost), path));
    if (hasSameWitnesses && node.isUndonePart() && !hasRecords(source, Kind.UNREVIEWED)) {
      return;
    }
    boolean hadConflict = hasConflict(before, source);
    if (hasSameWitnesses && !hadConflict && !(isMerged && hasRecords(source, Kind.CHANGE))) {
      kindsById.putIfAbsent(holder, Kind.ARRIVAL);
      return;
    }
    kindsById.put(holder, Kind.CHANGE);
    closedConflicts.addSubtree(node);
    // The record covers the whole subtree, but the author of a split or join reviews no conflict.
    if (isSplit || isMerged) {
      addConflicts(before, source, holder, unreviewedIds);
    }
    if (formerHost != null) {
      addConflicts(before, formerHost, holder, unreviewedIds);
      closedConflicts.addJoinedPart(node, formerHost);
    }
  }

  private static boolean hasSameChanges(@Nullable ConditionPath former, ConditionPath present) {
    return former != null
        && new LongOpenHashSet(listChangeIds(former))
            .equals(new LongOpenHashSet(listChangeIds(present)));
  }

  /** Adds the descendants of {@code root} that have a conflict, and {@code heir} for its own. */
  private static void addConflicts(NodeSource nodes, Node root, long heir, Set<Long> ids) {
    for (LongArrayList stack = LongArrayList.of(root.id); !stack.isEmpty(); ) {
      Node node = nodes.findVisibleNode(stack.popLong());
      if (node != null) {
        if (hasConflict(nodes, node)) {
          ids.add(node.id == root.id ? heir : node.id);
        }
        ChildLists.pushChildren(node, stack);
      }
    }
  }

  private static boolean hasConflict(NodeSource nodes, Node node) {
    return node.state.isVisible()
        && !ConditionConflicts.findSides(nodes, Joins.listMembers(nodes, node)).isEmpty();
  }

  private boolean hasNewTarget(Node node) {
    return node.placement.kind() == EntryKind.TARGET && edit.isNew(node.placement.id());
  }

  private static boolean wasPresent(Node node, NodeSource before) {
    Node former = before.findFetchedNode(node.id);
    return former != null && !former.isUndonePart();
  }

  private static boolean hasRecords(Node node, Kind kind) {
    return !ConditionRecord.listRecords(node, kind).isEmpty();
  }

  /** Returns the node that showed the content of {@code node} before, or null for new content. */
  private @Nullable Node findSource(Node node, NodeSource before) {
    Node source = OrderRecorder.findSource(edit, before, node);
    return source == null || edit.isNew(source.id) ? null : findHost(before, source);
  }

  /** The author of a split has chosen no conditions, so each part keeps its witnesses. */
  private void copyRecords(Node source, Node part) {
    listReplacedRecords(part, Kind.CHANGE)
        .forEach(record -> edit.removeEntry(part.id, record.id()));
    for (ConditionRecord record : ConditionRecord.listRecords(source)) {
      if (record.kind() != Kind.TYPING) {
        edit.insertEntry(part.id, record.createCopy(edit.createId()));
      }
    }
  }

  private void writeRecord(Node node, Kind kind) {
    if (kind == Kind.CHANGE) {
      closedConflicts.addSubtree(node);
    }
    List<ConditionRecord> replaced = listReplacedRecords(node, kind);
    insertRecord(node, kind, PackedIds.NONE);
    replaced.forEach(record -> edit.removeEntry(node.id, record.id()));
  }

  /** Without an {@code origin}, the record is its own. */
  private void insertRecord(Node node, Kind kind, long origin) {
    Node host = findHost(edit.nodes, node);
    ConditionPath path = findPath(edit.nodes, host);
    if (path == null) {
      return;
    }
    LongList ids = listChangeIds(path);
    boolean hasSeenPath = !ids.removeIf((long id) -> !isSeen(id));
    LongList content = new LongArrayList(Arrival.ofPosition(edit.nodes, node).ids());
    if (kind == Kind.CHANGE) {
      // The highest id of a site may be one that a delayed request did not see.
      content.addElements(0, tree.readFullContext(host, base == null ? _ -> {} : content::add));
      for (Node member : Joins.listMembers(edit.nodes, host)) {
        content.addAll(Departures.listReviewedIds(edit.nodes, member));
      }
    } else {
      content.removeIf((long id) -> edit.isOwnSite(id));
    }
    content
        .longStream()
        .filter(id -> isSeen(id) && (hasSeenPath || !edit.isNew(id)))
        .forEach(ids::add);
    long id = edit.createId();
    boolean isKnown = kind != Kind.UNREVIEWED && hasSeenConditions(path);
    int hash = isKnown ? path.hash : ConditionRecord.UNKNOWN_HASH;
    int parentHash = isKnown ? path.getParentHash() : ConditionRecord.UNKNOWN_HASH;
    edit.insertEntry(
        node.id,
        ConditionRecord.createEntry(
            id, kind, origin == PackedIds.NONE ? id : origin, hash, parentHash, ids));
  }

  private List<ConditionRecord> listReplacedRecords(Node node, Kind kind) {
    return ConditionRecord.listRecords(node).stream()
        .filter(
            each ->
                isSeen(each.id())
                    && (each.kind() == kind || (kind == Kind.CHANGE && each.kind() != Kind.TYPING)))
        .toList();
  }

  /** Returns null if a deleted ancestor is not fetched yet, which must not refuse the edit. */
  static @Nullable ConditionPath findPath(NodeSource nodes, Node node) {
    try {
      return ConditionPath.read(nodes, Joins.listMembers(nodes, findHost(nodes, node)));
    } catch (ArchiveUnavailableException e) {
      return null;
    }
  }

  static Node findHost(NodeSource nodes, Node node) {
    long host = Joins.findHost(nodes, nodes.resolveUndonePart(node));
    return host == node.id ? node : nodes.getNode(host);
  }

  /** Returns false if a change that a delayed request missed may have changed the conditions. */
  private boolean hasSeenConditions(ConditionPath path) {
    return path.changes.stream()
        .filter(change -> !isSeen(change.record().origin()))
        .allMatch(
            change ->
                !change.isOverriddenByHost()
                    && Arrays.stream(change.holder().getEffectiveEntries())
                        .filter(entry -> CONDITION_KINDS.contains(entry.kind()))
                        .allMatch(entry -> isSeen(entry.id())));
  }

  private boolean isSeen(long id) {
    return base == null || base.containsId(id);
  }

  private static LongList listChangeIds(ConditionPath path) {
    LongList ids = new LongArrayList(path.changes.size());
    path.changes.forEach(change -> ids.add(change.record().origin()));
    return ids;
  }
}
