package keel.core.edit.tree;

import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import keel.core.ArchiveUnavailableException;
import keel.core.NodeState;
import keel.core.Operation;
import keel.core.Position;
import keel.core.conflict.AttributeScopes;
import keel.core.conflict.SeparatedInserts;
import keel.core.edit.context.Arguments;
import keel.core.edit.context.BoundaryCopies;
import keel.core.edit.context.ChildKeys;
import keel.core.edit.context.EditContext;
import keel.core.edit.context.KeyInterval;
import keel.core.edit.context.TextCursor;
import keel.core.edit.context.Withdrawals;
import keel.core.history.FormatOneSplits;
import keel.core.paragraph.NodeText;
import keel.core.paragraph.NodeViews;
import keel.core.state.Boundaries;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Extent;
import keel.core.state.Inverse;
import keel.core.state.KeyRange;
import keel.core.state.Node;
import keel.core.state.NodeTable;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;
import keel.core.state.PartKeys;
import keel.core.state.SiteTable;
import keel.core.tree.Candidates;
import keel.core.tree.ChildLists;
import keel.core.tree.Joins;
import keel.core.tree.Parts;
import keel.core.tree.TreeResolver;
import org.jspecify.annotations.Nullable;

/** The two splits, which insert a boundary and move nothing, and their undo, which removes it. */
public final class SplitOperations {

  private final EditContext edit;
  private final NodeTable nodes;
  private final TreeResolver tree;
  private final TreeEntries entries;
  private final MoveOperations moves;
  private final JoinOperations joins;
  private final BoundaryCopies copies;
  private final ChildKeys keys;
  private final Crossings crossings;

  public SplitOperations(
      EditContext edit,
      TreeResolver tree,
      TreeEntries entries,
      MoveOperations moves,
      JoinOperations joins) {
    this.edit = edit;
    this.nodes = edit.nodes;
    this.tree = tree;
    this.entries = entries;
    this.moves = moves;
    this.joins = joins;
    copies = new BoundaryCopies(edit);
    keys = new ChildKeys(edit);
    crossings = new Crossings(edit);
  }

  public void splitChildren(Node node, Node at, @Nullable String label) {
    checkSplittable(node);
    int index = ChildLists.findChild(nodes, node, at.id);
    if (index < 0) {
      throw Arguments.createBadRequest(
          "at="
              + edit.sites.unpack(at.id)
              + " is not a visible child of node "
              + edit.sites.unpack(node.id));
    }
    String partLabel =
        label == null ? NodeViews.getLabel(node) : Arguments.checkText("label", label);
    // What others have put before at follows it, as it does after a concurrent split.
    while (index > 0 && isUnseenArrival(node.getChild(index - 1))) {
      index--;
    }
    int[] left = keys.findGap(node, index, PackedIds.NONE).left();
    int[] boundary =
        PartKeys.createBoundaryKey(
            left, ChildLists.getChildKey(nodes, node, index), edit.createId(), edit.sites);
    Node family = nodes.getNode(node.childFamily);
    insertBoundary(
        family,
        EntryKind.CHILD_BOUNDARY,
        boundary,
        () -> createPart(node, family, EntryKind.CHILD_BOUNDARY, boundary, partLabel));
  }

  private boolean isUnseenArrival(long id) {
    Node child = edit.requestVersion == null ? null : nodes.findVisibleNode(id);
    return child != null
        && !edit.isKnownToAuthor(child.placement.id())
        && !PartKeys.isPartKey(child.placement.key());
  }

  /** Splits the node that shows the text at {@code cursor}. */
  public void splitText(TextCursor cursor) {
    Node node = nodes.getNode(Joins.findHost(nodes, cursor.member()));
    checkSplittable(node);
    int counter = PackedIds.getCounter(edit.createId());
    boolean isAtEnd =
        cursor.index() == cursor.slice().end()
            && Joins.listMembers(nodes, node).getLast().id == cursor.member();
    int[] boundary =
        isAtEnd
            ? edit.keys.createTextEndKey(cursor.getLeftKey(), cursor.getRightKey(), counter)
            : edit.keys.createTextBoundaryKey(cursor.getLeftKey(), cursor.getRightKey(), counter);
    Node family = cursor.slice().family();
    insertBoundary(
        family,
        EntryKind.TEXT_BOUNDARY,
        boundary,
        () -> createPart(node, family, EntryKind.TEXT_BOUNDARY, boundary, ""));
  }

  /** Returns {@code node}, split off again if the request that names it raced with an undo. */
  public Node activatePart(Node node) {
    if (node.isUndonePart()) {
      Node host = findHost(node.getSplitKind(), nodes.resolveUndonePart(node));
      insertBoundary(node);
      if (host.state == NodeState.LIVE) {
        new AttributeCopier(edit, host).copyChangesSinceUndo(node);
      }
      crossings.removeKnownChildren(host, node);
      // No part inherits the deletion of an empty host, and an undo cannot merge it into that host.
      if (!host.state.isVisible() && node.state == NodeState.LIVE) {
        edit.inverses.set(edit.inverses.size() - 1, new Inverse.DeleteNode(node.id));
      }
    }
    return node;
  }

  /** Returns whether {@code node} is an undone part, and the author of the request saw the undo. */
  public boolean isSeenUndone(Node node) {
    return node.isUndonePart()
        && nodes
            .getNode(node.getFamily(node.getSplitKind()))
            .<Entry.Withdrawal>getList(EntryKind.WITHDRAWAL)
            .stream()
            .allMatch(undo -> undo.reference() != node.id || edit.hasSeen(undo.id()));
  }

  /** Returns false if the split is in effect again, or the node that it divided is not live. */
  public boolean repeatSplit(Node part) {
    if (!part.isPart()) {
      return refillPermanentHalf(part);
    }
    Node host =
        part.isUndonePart() ? findHost(part.getSplitKind(), nodes.resolveUndonePart(part)) : null;
    if (host == null || host.state != NodeState.LIVE) {
      return false;
    }
    insertBoundary(part);
    new AttributeCopier(edit, host).copyChangesSinceUndo(part);
    return true;
  }

  /**
   * Gives the children or the text of {@code part} back to the member before it. Returns false
   * unless both are live and adjacent, and nothing else would be lost with the part.
   */
  public boolean removeSplit(Node part) {
    if (part.isPart() && part.state != NodeState.LIVE) {
      return removeRestoredSplit(part);
    }
    if (!part.isPart() || hasOwnContent(part) || !isInitialPathFetched(part)) {
      return false;
    }
    EntryKind kind = part.getSplitKind();
    Node family = nodes.getNode(part.getFamily(kind));
    Boundaries boundaries = family.getBoundaries(kind);
    int index = boundaries.findMember(part.id) - 1;
    Node previous =
        nodes.findVisibleNode(
            kind == EntryKind.TEXT_BOUNDARY
                ? Joins.findHost(nodes, boundaries.getMember(index))
                : boundaries.getMember(index));
    if (previous == null
        || !isDirectlyBefore(previous, boundaries.getMember(index), part)
        || AttributeScopes.hasChangeOfOnePart(nodes, previous, part)
        || (kind == EntryKind.TEXT_BOUNDARY && crossings.hasChildBefore(previous, part))) {
      return false;
    }
    boolean isJoined = previous.id != boundaries.getMember(index);
    if (hasRejection(previous) || hasRejection(part)) {
      entries.skipRejectedCandidates(hasRejection(part) ? part : previous);
    }
    boolean haveSameEntries = isJoined || listTreeEntryIds(previous).equals(listTreeEntryIds(part));
    if (hasWiderEntry(part)
        || (!haveSameEntries
            && (kind == EntryKind.TEXT_BOUNDARY || !hasDerivedKey(previous, part)))) {
      return false;
    }
    // The same entries must apply throughout a node, because a later part inherits them.
    boolean needsMove =
        !haveSameEntries && !listTreeEntryIds(part).containsAll(listTreeEntryIds(previous));
    removeBoundary(family, boundaries.get(index), previous, part, isJoined);
    if (needsMove) {
      edit.runWithoutInverses(
          () -> moves.placeNode(previous, previous.placement.family(), previous.placement.key()));
    }
    edit.inverses.add(new Inverse.RepeatSplit(part.id));
    return true;
  }

  /** Reverts the split by which the restore that this edit has undone took {@code part} out. */
  private boolean removeRestoredSplit(Node part) {
    if (part.isUndonePart()
        || edit.inverses.isEmpty()
        || !(edit.inverses.getLast() instanceof Inverse.RepeatMove move && move.node() == part.id)
        || hasOwnContent(part)) {
      return false;
    }
    Boundaries boundaries = Parts.getBoundaries(nodes, part);
    int index = boundaries.findMember(part.id) - 1;
    Node previous = nodes.getNode(boundaries.getMember(index));
    if (!listTreeEntryIds(previous).equals(listTreeEntryIds(part))) {
      return false;
    }
    Node family = nodes.getNode(part.getFamily(part.getSplitKind()));
    removeBoundary(family, boundaries.get(index), previous, part, false);
    return true; // The redo of the restore splits it off again.
  }

  /**
   * Reverts a section's split of format 1, whose boundary is permanent, by moving the children of
   * {@code half} back. Returns whether it did; the caller then deletes {@code half}.
   */
  public boolean emptyPermanentHalf(Node half) {
    if (half.isPart() || half.state != NodeState.LIVE || hasOwnContent(half)) {
      return false;
    }
    Node previous = keys.findPreviousSibling(half);
    if (previous == null
        || previous.childFamily != half.childFamily
        || previous.state != NodeState.LIVE) {
      return false;
    }
    Node family = nodes.getNode(half.childFamily);
    int[] boundary = KeyRange.ofMember(family, EntryKind.CHILD_BOUNDARY, half.id).lower();
    if (boundary == null
        || nodes.getOwner(mapPlacement(family, boundary, boundary)).id != previous.id) {
      return false;
    }
    while (half.getChildCount() > 0) {
      Node child = nodes.getNode(half.getChild(0));
      moves.placeNode(
          child, family.id, mapPlacement(family, child.placement.key(), boundary).key());
    }
    new ValueOperations(edit).setAttribute(half, FormatOneSplits.UNDONE_ATTRIBUTE, "true");
    return true;
  }

  /** Repeats a section's split of format 1, which that release has undone. */
  private boolean refillPermanentHalf(Node half) {
    Node family = nodes.getNode(half.childFamily);
    int[] boundary = KeyRange.ofMember(family, EntryKind.CHILD_BOUNDARY, half.id).lower();
    if (boundary == null || half.state != NodeState.DELETED) {
      return false;
    }
    Entry.Placement start = mapPlacement(family, boundary, boundary);
    Node previous = nodes.getOwner(start);
    if (previous.state != NodeState.LIVE) {
      return false;
    }
    moves.moveNode(
        half,
        nodes.getOwner(previous.placement),
        new Position.After(edit.sites.unpack(previous.id)));
    new ValueOperations(edit).setAttribute(half, FormatOneSplits.UNDONE_ATTRIBUTE, null);
    for (long id : ChildLists.getVisibleChildren(nodes, previous)) {
      if (OrderKeys.compare(nodes.getPlacementKey(id), start.key(), edit.sites) >= 0) {
        moves.moveNode(nodes.getNode(id), half, Position.LAST);
      }
    }
    return true;
  }

  private Entry.Placement mapPlacement(Node family, int[] key, int[] boundary) {
    int[] mapped = FormatOneSplits.mapKeyBeforeBoundary(key, boundary);
    return FormatOneSplits.resolvePlacement(
        nodes, Entry.Placement.createInitial(PackedIds.NONE, family.id, mapped));
  }

  private void checkSplittable(Node node) {
    if (node.placement.family() == PackedIds.NONE) {
      throw Arguments.createBadRequest("the root cannot be split");
    }
    Arguments.checkLive(node, edit.sites);
  }

  /** The initial placement is beside the family's own, and so in a family older than both. */
  private Node createPart(Node source, Node family, EntryKind kind, int[] boundary, String label) {
    boolean dividesChildren = kind == EntryKind.CHILD_BOUNDARY;
    Entry.Placement initial = family.getInitialPlacement();
    long id = edit.createId();
    edit.createNode(
        Entry.Placement.createInitial(
            id, initial.family(), PartKeys.createPartKey(initial.key(), kind, boundary)),
        source.type,
        dividesChildren ? family.id : id,
        dividesChildren ? id : family.id,
        "");
    Map<String, String> attributes = new TreeMap<>(NodeViews.getAttributes(source));
    if (!dividesChildren && attributes.containsKey("id")) {
      attributes.put(Operation.SplitText.ORIGIN_ATTRIBUTE, attributes.get("id"));
    } else if (!dividesChildren
        && NodeText.of(nodes, source).getMarks(edit.sites).stream()
            .anyMatch(mark -> mark.attributes().containsKey("id"))) {
      attributes.putIfAbsent(Operation.SplitText.ORIGIN_ATTRIBUTE, "");
    }
    attributes.keySet().removeAll(AttributeScopes.IDENTIFYING_ATTRIBUTES);
    edit.insertInitialValues(id, label, attributes);
    new AttributeCopier(edit, source).copyConflicts(nodes.getNode(id));
    LongList scopeIds = AttributeScopes.listScopeIds(nodes, source);
    if (!scopeIds.isEmpty()) {
      edit.insertEntry(id, AttributeScopes.createAcknowledgement(edit.createId(), scopeIds));
    }
    if (source.getFirstPlacement().kind() == EntryKind.TARGET || source.hasKind(EntryKind.UNDO)) {
      // The part inherits the entries of the node's move conflicts.
      for (Entry.Dismissal dismissal : source.<Entry.Dismissal>getList(EntryKind.DISMISSAL)) {
        edit.insertEntry(id, new Entry.Dismissal(edit.createId(), dismissal.fingerprint()));
      }
    }
    return nodes.getNode(id);
  }

  private void insertBoundary(Node part) {
    EntryKind kind = part.getSplitKind();
    insertBoundary(
        activatePart(nodes.getNode(part.getFamily(kind))), kind, part.getBoundaryKey(), () -> part);
  }

  /** Gets the part from {@code partSupplier} once no other change has to be resolved before it. */
  private void insertBoundary(Node family, EntryKind kind, int[] key, Supplier<Node> partSupplier) {
    Node owner = nodes.getNode(KeyRange.findOwner(family, kind, key, edit.sites));
    Node host = findHost(kind, owner);
    boolean isLive = host.state == NodeState.LIVE && host.placement.family() != PackedIds.NONE;
    if (kind == EntryKind.CHILD_BOUNDARY || hasRejection(owner)) {
      entries.skipRejectedCandidates(owner);
    }
    boolean isAdjacent =
        !isLive
            || (inheritsLiveness(owner, host)
                && isNextPosition(
                    host,
                    owner.placement.family(),
                    PartKeys.derivePartKey(owner, owner.placement, kind, key)));
    if (!isAdjacent && owner.id == host.id) {
      moves.renewKey(host);
    }
    NodeText text = NodeText.of(nodes, host);
    int headCount = text.findSegment(owner.id) + 1;
    Node part = partSupplier.get();
    Entry.Boundary boundary = new Entry.Boundary(edit.createId(), kind, key, part.id, part.id);
    edit.insertEntry(family.id, boundary);
    copies.copyStart(family, part.id);
    if (!isAdjacent && owner.id != host.id) {
      Node parent = nodes.getOwner(host.placement);
      int index = ChildLists.findChild(nodes, parent, host.id) + 1;
      KeyInterval gap = keys.findGap(parent, index, part.id);
      // As a derived key does, it precedes what others insert after the host.
      int[] anchored =
          createAnchoredKey(
              host,
              Objects.requireNonNull(gap.left()),
              key,
              text.listMembers().subList(headCount, text.segments().size()));
      entries.insertTarget(
          part,
          parent.childFamily,
          edit.keys.isOrdered(anchored, gap.right())
              ? anchored
              : keys.createKey(parent, index, part.id, edit.createId()),
          Stream.concat(Stream.of(part), text.listMembers().stream()).toList());
    }

    edit.removeEntries(host, EntryKind.SPLIT);
    edit.insertEntry(
        host.id, new Entry.SplitMarker(edit.createId(), host.getFirstPlacement().id(), part.id));
    tree.resolve();
    crossings.markSeen(part);
    if (kind == EntryKind.CHILD_BOUNDARY) {
      copies.copyAnchors(family.id, key, part.id);
      if (part.isNew()) { // The author of a redo has not chosen its position anew.
        SeparatedInserts.findChildren(nodes, host, boundary)
            .forEach(child -> edit.removeEntries(child, EntryKind.NEXT_SIBLING));
      }
      // The part goes between the host and the positions of its joined nodes.
      text.listJoinedSegments()
          .forEach(each -> edit.removeEntries(each.member(), EntryKind.JOIN_MARKER));
      new KeepMarkers(edit).keepText(findFirstChild(part), part.id);
      edit.inverses.add(new Inverse.RemoveSplit(part.id));
    } else {
      if (isLive) {
        joins.moveTail(part, text.segments().subList(headCount, text.segments().size()));
        if (part.isNew()) {
          crossings.recordTextSplit(host, part);
          boolean hasUnseenJoin =
              text.listMembers().stream()
                  .skip(Math.max(1, headCount - 1))
                  .anyMatch(this::isJoinUnseen);
          if (hasUnseenJoin) {
            crossings.removeKnownChildren(host, part); // The author saw the text in its own node.
          }
          if (owner.id != host.id
              && owner.childFamily
                  != host.childFamily) { // Others may see it separate, and give it a child.
            crossings.recordTextMove(owner, part, true);
            if (!hasUnseenJoin) {
              crossings.markEarlierSplitsSeen(host);
            }
          }
        } else {
          crossings.removeAbsentChildren(host, part);
          crossings.recordTextMove(host, part, true);
        }
      }
      edit.inverses.add(new Inverse.JoinText(part.id, family.id));
    }
  }

  /**
   * Returns the key of a part of joined text. Its {@code boundary} is not comparable with those of
   * {@code host}, so a prefix puts it after their parts, unless that would pass the key of a node
   * in {@code tail}.
   */
  private int[] createAnchoredKey(Node host, int[] base, int[] boundary, List<Node> tail) {
    int[] prefix = {Integer.MAX_VALUE, SiteTable.INITIAL_SITE, OrderKeys.OFFSET_STEP};
    int[] key =
        PartKeys.createPartKey(
            base, EntryKind.TEXT_BOUNDARY, OrderKeys.concatenate(prefix, boundary));
    KeyRange passed = new KeyRange(base, key);
    return tail.stream()
            .anyMatch(
                member ->
                    member.placement.family() == host.placement.family()
                        && passed.contains(member.placement.key(), edit.sites))
        ? PartKeys.createPartKey(base, EntryKind.TEXT_BOUNDARY, boundary)
        : key;
  }

  private boolean isJoinUnseen(Node member) {
    return member.getDeleteMarkers().stream()
        .noneMatch(marker -> edit.isKnownToAuthor(marker.id()));
  }

  /**
   * A part of a joined {@code owner} lacks the move that keeps {@code host} in a deleted parent.
   */
  private boolean inheritsLiveness(Node owner, Node host) {
    return owner.id == host.id || nodes.getOwner(host.placement).state == NodeState.LIVE;
  }

  /**
   * Returns whether {@code key} lies between {@code host} and its next sibling. A derived key does
   * not if that sibling is anchored to a removed boundary or is a part of the other kind, or if the
   * split text was joined from elsewhere.
   */
  private boolean isNextPosition(Node host, long family, int[] key) {
    Node parent = nodes.getOwner(host.placement);
    KeyInterval gap =
        KeyInterval.before(
            nodes, parent, ChildLists.findChild(nodes, parent, host.id) + 1, PackedIds.NONE);
    return family == host.placement.family()
        && edit.keys.isOrdered(gap.left(), key)
        && edit.keys.isOrdered(key, gap.right());
  }

  private void removeBoundary(
      Node family, Entry.Boundary boundary, Node previous, Node part, boolean keepsTargets) {
    Extent extent = copies.getExtent(previous);
    for (Entry entry : part.getEntries()) {
      if (entry instanceof Entry.UndoMarker marker) {
        entries.insertUndoMarker(
            previous,
            marker.node(),
            extent.withEnd(boundary.kind(), marker.extent().getEnd(boundary.kind())));
      }
      if (entry.kind() == EntryKind.TARGET && !keepsTargets) {
        entries.insertUndoMarker(
            previous,
            part.id,
            extent.withEnd(boundary.kind(), copies.getExtent(part).getEnd(boundary.kind())));
      }
      if (entry.kind().isRanged() && entry.id() != part.id && !keepsTargets) {
        copies.removeEntry(part, entry);
      }
    }
    for (Entry.SplitMarker marker : previous.<Entry.SplitMarker>getList(EntryKind.SPLIT)) {
      if (marker.sibling() == part.id) {
        edit.removeEntry(previous.id, marker.id());
      }
    }
    if (boundary.kind() == EntryKind.CHILD_BOUNDARY) {
      new KeepMarkers(edit).releaseNode(findFirstChild(part), part.id);
      copies.removeAnchorCopies(family.id, boundary.key(), part.id);
    } else {
      crossings.removeTextSplit(previous, part);
      Joins.listMembers(nodes, previous).stream()
          .filter(member -> member.childFamily != previous.childFamily)
          .forEach(member -> crossings.removeSplitOfJoinedText(member, part));
    }
    new Withdrawals(edit).recordRemoval(family, boundary);
    for (Entry.Boundary copy : family.<Entry.Boundary>getList(boundary.kind())) {
      if (copy.member() == part.id) {
        edit.removeEntry(family.id, copy.id());
      }
    }
    copies.removeCopies(family, part.id);
    edit.removeEntries(part, EntryKind.SPLIT);
    tree.resolve();
    crossings.markEarlierSplitsSeen(previous);
  }

  /** Returns the node that shows the children or the text of {@code member}. */
  private Node findHost(EntryKind kind, Node member) {
    return kind == EntryKind.TEXT_BOUNDARY ? nodes.getNode(Joins.findHost(nodes, member)) : member;
  }

  /** Returns whether the live {@code host} precedes {@code part} and ends with {@code member}. */
  private boolean isDirectlyBefore(Node host, long member, Node part) {
    Node sibling = keys.findPreviousSibling(part);
    return sibling != null
        && sibling.id == host.id
        && host.state == NodeState.LIVE
        && (part.getSplitKind() == EntryKind.CHILD_BOUNDARY
            || NodeText.of(nodes, host).segments().getLast().member().id == member);
  }

  /**
   * An undone part inherits no move, so it returns to its initial placement, which may be archived.
   */
  private boolean isInitialPathFetched(Node part) {
    try {
      Entry.Placement placement = part.getInitialPlacement();
      for (Node parent = nodes.getOwner(placement);
          !parent.state.isVisible();
          parent = nodes.getOwner(placement)) {
        for (int index = 0; index < parent.getChildCount(); index++) {
          nodes.getNode(parent.getChild(index));
        }
        placement = parent.placement;
      }
      return true;
    } catch (ArchiveUnavailableException e) {
      return false;
    }
  }

  /** Returns whether another author has named {@code part}, which a join would hide. */
  public boolean hasForeignLabel(Node part) {
    return part.isPart()
        && part.state == NodeState.LIVE
        && copies.hasValueCopy(part)
        && part.getValues(EntryKind.LABEL).stream()
            .anyMatch(label -> !label.isInitial() && !edit.isByUndoingAuthor(label.origin()));
  }

  private boolean hasOwnContent(Node part) {
    return (copies.hasValueCopy(part)
            && new ForeignContent(edit, AttributeScopes.getCreationContext(part)).isInValues(part))
        || (part.getSplitKind() == EntryKind.CHILD_BOUNDARY
            ? part.hasKind(EntryKind.TEXT_BOUNDARY)
                || part.text.length() > 0
                || NodeText.of(nodes, part).segments().size() > 1
            : part.hasKind(EntryKind.CHILD_BOUNDARY) || part.getChildCount() > 0);
  }

  /** Returns whether a later part has inherited an own entry of {@code part}. */
  private boolean hasWiderEntry(Node part) {
    Extent extent = copies.getExtent(part);
    return Arrays.stream(part.getEntries())
        .anyMatch(
            entry ->
                entry instanceof Entry.Ranged ranged
                    && entry.id() != part.id
                    && entry.kind() != EntryKind.UNDO
                    && !extent.contains(ranged.extent(), edit.sites));
  }

  private @Nullable Node findFirstChild(Node part) {
    return part.getChildCount() == 0 ? null : nodes.findVisibleNode(part.getChild(0));
  }

  /** Returns false if one of the two has been moved, so that merging them would be a move too. */
  private static boolean hasDerivedKey(Node previous, Node part) {
    int[] key = previous.placement.key();
    int[] base =
        PartKeys.isPartKey(part.placement.key()) ? PartKeys.getBase(part.placement.key()) : null;
    return Arrays.equals(base, key)
        || (PartKeys.isPartKey(key) && Arrays.equals(base, PartKeys.getBase(key)));
  }

  private static boolean hasRejection(Node node) {
    return Candidates.getFirst(node).id() != node.placement.id();
  }

  private List<Long> listTreeEntryIds(Node node) {
    return Arrays.stream(node.getEffectiveEntries())
        .filter(
            entry ->
                entry.kind().isRanged() && entry.kind() != EntryKind.UNDO && entry.id() != node.id)
        .filter(entry -> Parts.isInheritable(nodes, node, entry))
        .map(Entry::id)
        .toList();
  }
}
