package keel.core.history;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import keel.core.Change;
import keel.core.Edit;
import keel.core.Id;
import keel.core.NodeState;
import keel.core.Version;
import keel.core.codec.EditDecoder;
import keel.core.paragraph.TextResolution;
import keel.core.state.Boundaries;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.KeyRange;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.PackedIds;
import keel.core.state.Run;
import keel.core.state.StepSink;
import keel.core.state.Text;
import keel.core.text.Patch;
import keel.core.tree.Joins;
import keel.core.tree.ParentFinder;
import keel.core.tree.Parts;

/**
 * Finds the nodes that the author of an edit meant to change: not the neighbours that only get a
 * marker, nor the descendants of a new node. Text counts for the member that owns it now. Used by
 * one thread.
 */
public final class EditSubjects {
  private static final Set<EntryKind> OWN_KINDS =
      EnumSet.of(
          EntryKind.TARGET,
          EntryKind.LABEL,
          EntryKind.ATTRIBUTE,
          EntryKind.RETRACTION,
          EntryKind.DELETE,
          EntryKind.UNDO);

  private static final Map<EntryKind, List<Change.Kind>> CHANGE_KINDS =
      Map.of(
          EntryKind.DELETE,
          List.of(Change.Kind.DELETED, Change.Kind.JOINED),
          EntryKind.TARGET,
          List.of(Change.Kind.MOVED, Change.Kind.RESTORED),
          EntryKind.UNDO,
          List.of(Change.Kind.MOVED, Change.Kind.RESTORED),
          EntryKind.LABEL,
          List.of(Change.Kind.RENAMED),
          EntryKind.TEXT_HEAD,
          List.of(Change.Kind.TEXT));

  /** A node with up to this many placements has one in each parent that a move took it from. */
  private static final int MAX_UNPRUNED_PLACEMENT_COUNT = 4;

  private final NodeSource current;
  private final ParentFinder parents;
  private final long rootId;
  private final LongSet unsplitFamilies = new LongOpenHashSet();
  private final Long2ObjectMap<Node> splitFamilies = new Long2ObjectOpenHashMap<>();

  public EditSubjects(NodeSource current, ParentFinder parents, long rootId) {
    this.parents = parents;
    this.current = current;
    this.rootId = rootId;
  }

  /** Returns the device that made {@code edit}, which only the first edit of a site records. */
  public int getDeviceId(Edit edit) {
    return current.sites.getDeviceId(current.sites.findIndex(edit.site()));
  }

  /**
   * Returns whether {@code edit} is a part of the one that created the manual, or the one without
   * an author by which that site deleted the content that was imported as deleted.
   */
  public boolean isCreation(Edit edit) {
    int siteIndex = PackedIds.getSiteIndex(rootId);
    return edit.site() == current.sites.getSite(siteIndex)
        && (edit.timestamp() == current.sites.getStartTimestamp(siteIndex)
            || edit.getEncodedAuthor().isEmpty());
  }

  /**
   * The state must hold {@code edit}. If it only has markers and removals, it counts for their
   * nodes.
   */
  public List<Id> listSubjects(Edit edit) {
    return listSubjects(collectSteps(edit));
  }

  /**
   * As {@link #listSubjects(Edit)}, and adds the kinds of change that the edit can cause. Adds to
   * {@code holders} each node from which it may have removed a boundary or an inheritable entry;
   * see {@link PastTree#findAffectedParts}.
   */
  public List<Id> listSubjects(Edit edit, Set<Change.Kind> kinds, Collection<Id> holders) {
    Collector collector = collectSteps(edit);
    if (!collector.replacesContentOnly()) {
      holders.addAll(unpackIds(collector.removalIds));
    }
    kinds.addAll(collector.kinds);
    return listSubjects(collector);
  }

  private List<Id> listSubjects(Collector collector) {
    for (long id : collector.namedIds.toLongArray()) {
      // A marker on a deleted or joined neighbour can take that out of effect.
      if (!collector.subjects.contains(id) && current.getNode(id).hasKind(EntryKind.DELETE)) {
        collector.subjects.add(id);
      }
    }
    return unpackIds(collector.subjects.isEmpty() ? collector.namedIds : collector.subjects);
  }

  /**
   * The merge of concurrent edits can change the text of a member that none of them names. Returns,
   * for each such member, the {@code editedNodes} of the families that are merged with its own.
   */
  public Map<Id, List<Id>> findMergedMembers(Collection<Id> editedNodes) {
    Map<Id, List<Id>> causesByMember = new HashMap<>();
    Long2ObjectMap<List<Id>> causesByFamily = new Long2ObjectOpenHashMap<>();
    for (Id edited : editedNodes) {
      Node family = current.getTextFamily(current.getNode(current.sites.pack(edited)));
      if (causesByFamily.containsKey(family.id)) {
        causesByFamily.get(family.id).add(edited);
      } else if (family.hasKind(EntryKind.TEXT_BOUNDARY) || family.hasKind(EntryKind.JOIN)) {
        List<Id> causes = new ArrayList<>(List.of(edited));
        TextResolution merge = TextResolution.of(current, family);
        merge.listFamilies().forEach(connected -> causesByFamily.put(connected.id, causes));
        listPatchedMembers(merge).forEach(member -> causesByMember.put(member, causes));
      }
    }
    editedNodes.forEach(causesByMember::remove);
    return causesByMember;
  }

  /**
   * A move or deletion can show or hide a deleted ancestor, and cover split-off parts. Returns, for
   * each node that has changed so between two marks, the {@code editedNodes} that can have caused
   * that, which may be none.
   */
  public Map<Id, List<Id>> findIndirectChanges(
      Collection<Id> editedNodes, ReadMark before, ReadMark present) {
    Map<Id, List<Id>> causesByNode = new HashMap<>();
    Stream.concat(before.retainedNodes().stream(), present.retainedNodes().stream())
        .filter(id -> before.retainedNodes().contains(id) != present.retainedNodes().contains(id))
        .filter(present.version()::contains)
        .forEach(id -> causesByNode.put(id, new ArrayList<>()));
    for (Id edited : causesByNode.isEmpty() ? List.<Id>of() : editedNodes) {
      List<Id> starts = new ArrayList<>(listFormerHolders(edited, before.version()));
      starts.add(edited);
      for (Id start : starts) {
        Node node = current.getNode(current.sites.pack(start));
        do {
          List<Id> causes = causesByNode.get(current.sites.unpack(node.id));
          if (causes != null) {
            causes.add(edited);
          }
          node = current.getParent(node);
        } while (node != null && node.state != NodeState.LIVE);
      }
    }
    for (Id edited : editedNodes) {
      for (Id part : listInheritingParts(edited, before.version())) {
        causesByNode.computeIfAbsent(part, _ -> new ArrayList<>()).add(edited);
      }
    }
    return causesByNode;
  }

  /** Returns the parts of {@code version} that a later move or deletion of {@code id} covers. */
  private List<Id> listInheritingParts(Id id, Version version) {
    Node node = current.getNode(current.sites.pack(id));
    LongSet newIds =
        LongOpenHashSet.toSet(
            Arrays.stream(node.getEntries())
                .filter(entry -> entry instanceof Entry.Ranged && entry.id() != node.id)
                .mapToLong(Entry::id)
                .filter(entryId -> !version.contains(current.sites.unpack(entryId))));
    List<Id> parts = new ArrayList<>();
    for (EntryKind kind : newIds.isEmpty() ? List.<EntryKind>of() : Boundaries.KINDS) {
      Boundaries boundaries = current.getNode(node.getFamily(kind)).getBoundaries(kind);
      boundaries.stream()
          .skip(
              node.isUndonePart()
                  ? boundaries.countBefore(node.getBoundaryKey(), current.sites)
                  : Math.max(0, boundaries.findMember(node.id)))
          .map(boundary -> current.getNode(boundary.member()))
          .takeWhile(
              part ->
                  Arrays.stream(part.getEffectiveEntries())
                      .anyMatch(entry -> newIds.contains(entry.id())))
          .map(part -> current.sites.unpack(part.id))
          .filter(version::contains)
          .forEach(parts::add);
    }
    return parts;
  }

  /** Returns whether {@code edit} creates no node, and changes no position or value. */
  public boolean isTyping(Edit edit) {
    return collectSteps(edit).isTyping;
  }

  /**
   * Returns the root of the deleted subtree, or of the new one, that holds {@code id}; else itself.
   */
  public Id findReportedNode(Id id, Predicate<Id> isNew) {
    Node node = current.getNode(current.sites.pack(id));
    boolean isDeleted = !node.state.isVisible();
    if (isDeleted
        && (Joins.wasJoined(current, node)
            || node.isUndonePart()
            || current.isVisible(node.textFamily))) {
      return id; // Another node shows its content, or has shown it.
    }
    while (isDeleted && !node.hasDeleteMarker() && node.state != NodeState.LIVE) {
      if (Stream.concat(Stream.of(node.placement), node.getEffectiveList(EntryKind.UNDO).stream())
              .anyMatch(entry -> isNew.test(current.sites.unpack(entry.id())))
          && !isNew.test(current.sites.unpack(node.id))) {
        break; // The reader has not seen it in the deleted subtree.
      }
      node = current.getOwner(node.placement);
    }
    while (isNew.test(current.sites.unpack(node.id))) {
      Node parent = current.getParent(node);
      if (parent == null || parent.isPart() || !isNew.test(current.sites.unpack(parent.id))) {
        break;
      }
      node = parent;
    }
    return current.sites.unpack(node.id);
  }

  /** Returns the nodes that a split or move after {@code version} has taken {@code id} from. */
  public List<Id> listFormerHolders(Id id, Version version) {
    return listFormerHolders(
        id,
        !version.contains(id),
        placement -> !version.contains(current.sites.unpack(placement.id())));
  }

  /** Returns the nodes that a split or move in {@code edit} has taken {@code id} from. */
  public List<Id> listFormerHolders(Id id, Edit edit) {
    LongPredicate isInEdit =
        packedId -> {
          Id spent = current.sites.unpack(packedId);
          return spent.site() == edit.site()
              && edit.firstCounter() <= spent.counter()
              && spent.counter() <= edit.lastCounter();
        };
    Node node = current.getNode(current.sites.pack(id));
    boolean isMoved = listPlacements(node).stream().mapToLong(Entry::id).anyMatch(isInEdit);
    return listFormerHolders(
        id,
        isInEdit.test(node.id),
        placement -> isMoved && placement.timestamp() >= edit.timestamp());
  }

  private List<Id> listFormerHolders(
      Id id, boolean isNewNode, Predicate<Entry.Placement> isNewPlacement) {
    Node node = current.getNode(current.sites.pack(id));
    LongSet holders = new LongLinkedOpenHashSet();
    if (isNewNode && node.isPart()) {
      holders.add(findSplitSource(node));
    } else if (!isNewNode && isNewPlacement.test(node.placement) && node.id != rootId) {
      listPlacements(node).stream()
          .filter(isNewPlacement.negate())
          .findFirst()
          .ifPresent(placement -> holders.add(parents.findOwnerId(placement)));
    }
    return unpackIds(holders);
  }

  /**
   * Returns a test for at least the nodes that a revert of moves and splits can bring into the
   * subtree of {@code root}.
   */
  public Predicate<Id> createCandidateFilter(Id root) {
    long subtreeId = current.sites.pack(root);
    LongSet outsideIds = new LongOpenHashSet();
    return id -> {
      LongSet visited = new LongOpenHashSet();
      for (LongArrayList pending = LongArrayList.of(current.sites.pack(id)); !pending.isEmpty(); ) {
        long nodeId = pending.popLong();
        if (outsideIds.contains(nodeId) || !visited.add(nodeId)) {
          continue;
        }
        Node node = current.getNode(nodeId);
        List<Entry.Placement> placements = listPlacements(node);
        // An undo withdraws a placement, and further moves remove old ones.
        if (nodeId == subtreeId
            || node.hasKind(EntryKind.UNDO)
            || placements.size() > MAX_UNPRUNED_PLACEMENT_COUNT) {
          return true;
        }
        if (nodeId != rootId) {
          placements.forEach(placement -> pending.add(parents.findOwnerId(placement)));
        }
        if (node.isPart()) {
          pending.add(findSplitSource(node));
        }
      }
      outsideIds.addAll(visited);
      return false;
    };
  }

  /** Returns the member that would have the content of {@code part} without its split. */
  public long findSplitSource(Node part) {
    Boundaries boundaries = Parts.getBoundaries(current, part);
    return boundaries.getMember(boundaries.countBefore(part.getBoundaryKey(), current.sites));
  }

  /** Returns the placements that {@code node} retains, the latest first. */
  static List<Entry.Placement> listPlacements(Node node) {
    return Arrays.stream(node.getEffectiveEntries())
        .takeWhile(Entry.Placement.class::isInstance)
        .map(Entry.Placement.class::cast)
        .toList();
  }

  /** Returns the member of the text family {@code familyId} that owns {@code key}. */
  public long findTextOwner(long familyId, int[] key) {
    if (unsplitFamilies.contains(familyId)) {
      return familyId;
    }
    Node family = splitFamilies.get(familyId);
    family = family == null ? current.getNode(familyId) : family;
    if (family.hasKind(EntryKind.TEXT_BOUNDARY)) {
      splitFamilies.put(familyId, family);
    } else {
      unsplitFamilies.add(familyId);
    }
    return KeyRange.findOwner(family, EntryKind.TEXT_BOUNDARY, key, current.sites);
  }

  private List<Id> listPatchedMembers(TextResolution merge) {
    LongSet members = new LongLinkedOpenHashSet();
    for (Patch patch : merge.getPatches()) {
      for (List<Patch.Item<Text>> items : List.of(patch.removedText(), patch.insertedText())) {
        items.forEach(item -> addOwners(members, item.family(), item.content().getRuns()[0]));
      }
    }
    return unpackIds(members);
  }

  /** A concurrent split may have divided {@code run}. */
  private void addOwners(LongSet owners, long family, Run run) {
    owners.add(findTextOwner(family, run.key()));
    for (int index = 1; index < run.length() && splitFamilies.containsKey(family); index++) {
      owners.add(findTextOwner(family, run.getKey(index)));
    }
  }

  private Collector collectSteps(Edit edit) {
    Collector collector = new Collector();
    EditDecoder.inspect(edit, current.sites, collector);
    return collector;
  }

  private List<Id> unpackIds(LongSet ids) {
    List<Id> unpacked = new ArrayList<>(ids.size());
    ids.forEach(id -> unpacked.add(current.sites.unpack(id)));
    return unpacked;
  }

  private final class Collector implements StepSink {
    final LongSet subjects = new LongLinkedOpenHashSet(2);
    final LongSet namedIds = new LongLinkedOpenHashSet(2);
    final Set<Change.Kind> kinds = EnumSet.noneOf(Change.Kind.class);
    boolean isTyping = true;
    final LongSet removalIds = new LongLinkedOpenHashSet(2);
    private final LongSet createdIds = new LongOpenHashSet(0);

    /** The nodes that get a text head or a value, which replaces their earlier one. */
    private final LongSet replacementIds = new LongOpenHashSet(2);

    private boolean removesTextBoundary;

    boolean replacesContentOnly() {
      return !removesTextBoundary && replacementIds.containsAll(removalIds);
    }

    @Override
    public void createNode(
        Entry.Placement initial, String type, long childFamily, long textFamily, String text) {
      if (!createdIds.contains(initial.family())) {
        subjects.add(initial.id());
      }
      isTyping = false;
      createdIds.add(initial.id());
    }

    @Override
    public void insertEntry(long node, Entry entry) {
      if (createdIds.contains(node)
          || entry.kind() == EntryKind.RELEASE
          || entry.kind() == EntryKind.STATEMENT) {
        return;
      }
      namedIds.add(node);
      kinds.addAll(CHANGE_KINDS.getOrDefault(entry.kind(), List.of()));
      isTyping &= !OWN_KINDS.contains(entry.kind());
      if (entry instanceof Entry.TextHead || entry instanceof Entry.Value) {
        replacementIds.add(node);
      }
      if (entry instanceof Entry.Tombstone tombstone) {
        removesTextBoundary |= tombstone.characters().isEmpty();
        addOwners(subjects, node, tombstone.toRun());
      } else if (entry instanceof Entry.TextMerge merge) {
        merge.tombstones().forEach(tombstone -> addOwners(subjects, node, tombstone.toRun()));
      } else if (entry instanceof Entry.Markup markup) {
        subjects.add(findTextOwner(node, markup.first()));
      } else if (entry instanceof Entry.Boundary boundary
          && boundary.owner() == boundary.member()) {
        subjects.add(boundary.member());
      } else if (OWN_KINDS.contains(entry.kind())) {
        subjects.add(node);
      }
    }

    @Override
    public void removeEntry(long node, long entryId) {
      namedIds.add(node);
      removalIds.add(node);
    }

    @Override
    public void insertText(long family, int[] key, String characters, long copy) {
      subjects.add(findTextOwner(family, key));
    }

    @Override
    public void removeText(long family, int siteIndex, int offset, int length, long copy) {
      namedIds.add(family);
    }
  }
}
