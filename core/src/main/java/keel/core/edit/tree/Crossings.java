package keel.core.edit.tree;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import keel.core.ArchiveUnavailableException;
import keel.core.NodeState;
import keel.core.conflict.AttributeScopes;
import keel.core.conflict.ConditionRecord;
import keel.core.conflict.Displacement;
import keel.core.conflict.Regroupings;
import keel.core.conflict.TextEnds;
import keel.core.conflict.UndoneMoves;
import keel.core.conflict.UnseenCrossings;
import keel.core.edit.context.ChildKeys;
import keel.core.edit.context.CrossedGaps;
import keel.core.edit.context.EditContext;
import keel.core.edit.context.KeyInterval;
import keel.core.edit.context.SeenTree;
import keel.core.state.Entry;
import keel.core.state.Entry.Crossing.Cause;
import keel.core.state.EntryKind;
import keel.core.state.KeyRange;
import keel.core.state.Node;
import keel.core.state.PackedIds;
import keel.core.tree.ChildLists;
import keel.core.tree.Joins;
import keel.core.tree.Placements;
import org.jspecify.annotations.Nullable;

/** Writes the {@link Entry.Crossing crossings}, and records which of them an author has seen. */
record Crossings(EditContext edit) {
  /** For each node, a family keeps the first generation of crossings and this many latest ones. */
  private static final int MAX_GENERATION_COUNT = 16;

  private static final int MAX_EARLIER_UNDO_COUNT = 3;

  /** Call it before {@code node} moves to {@code key} in {@code family}. */
  void recordMove(Node node, long family, int[] key) {
    CrossedGaps path = findPath(node, family, key);
    if (path == null) {
      edit.getSeenTree().recordDeparture(node);
      return;
    }
    for (SeenTree.Gap gap : path.gaps()) {
      KeyInterval keys = gap.keys();
      boolean isLast = gap.equals(path.gaps().getLast());
      KeyRange range =
          new KeyRange(
              isLast && !path.isForward() ? key : keys.left(),
              isLast && path.isForward() ? key : keys.right());
      boolean passesEnd = gap.next() == null && !(isLast && path.isForward());
      insertCrossings(
          gap.parent(),
          passesEnd,
          node,
          path.isForward() ? Cause.FORWARD_MOVE : Cause.BACKWARD_MOVE,
          List.of(range));
    }
  }

  /**
   * Call it before the undo or redo of the move to {@code target} takes {@code node} to {@code
   * destination}.
   */
  void recordReturn(Node node, Entry.Placement target, Entry.Placement destination) {
    if (Regroupings.isRegrouping(edit.nodes, node, target)) {
      recordMove(node, destination.family(), destination.key());
    }
  }

  /** The text of the new {@code part} has passed all but the present children of {@code host}. */
  void recordTextSplit(Node host, Node part) {
    recordKnownChildren(host, part);
    recordTextMove(host, part, true);
  }

  /** The text of {@code member} has passed all children of {@code host}, out of it or into it. */
  void recordTextMove(Node host, Node member, boolean isSeparated) {
    KeyRange range =
        KeyRange.ofMember(edit.nodes.getNode(host.childFamily), EntryKind.CHILD_BOUNDARY, host.id);
    if (isSeparated) {
      removeTextEnds(host);
    } else {
      recordKnownChildren(host, member);
    }
    insertCrossings(
        host, false, member, isSeparated ? Cause.TEXT_SPLIT : Cause.TEXT_JOIN, List.of(range));
  }

  /**
   * The text of the first {@code child} has passed all earlier keys into that of {@code parent}.
   */
  void recordJoinToParent(Node parent, Node child) {
    int[] start = KeyInterval.before(edit.nodes, parent, 0, PackedIds.NONE).left();
    insertCrossings(
        parent, false, child, Cause.TEXT_JOIN, List.of(new KeyRange(start, child.placement.key())));
  }

  /** Call it before an edit that ends the join of {@code node}, if it has one. */
  void recordSeparation(Node node) {
    Node host = edit.nodes.findVisibleNode(Joins.findHost(edit.nodes, node));
    if (host == null || host.id == node.id) {
      return;
    }
    if (host.childFamily != node.placement.family()) {
      recordTextMove(host, node, true);
    } else {
      removeTextEnds(host);
    }
    new AttributeCopier(edit, host).copyChangesSinceJoin(node);
    LongList seenIds = AttributeScopes.listScopeIds(edit.nodes, host);
    seenIds.removeIf((long id) -> !edit.isKnownToAuthor(id));
    node.getDeleteMarkers().forEach(marker -> seenIds.add(marker.id()));
    edit.insertEntry(node.id, AttributeScopes.createAcknowledgement(edit.createId(), seenIds));
  }

  /** Call it when a request has split {@code part} off again, without a choice of its children. */
  void removeKnownChildren(Node host, Node part) {
    listCrossings(host, part).stream()
        .filter(crossing -> crossing.cause() == Cause.KNOWN_CHILD)
        .forEach(crossing -> edit.removeEntry(host.childFamily, crossing.id()));
  }

  /**
   * The author of a redo has not seen the children that have left {@code host} since the first
   * split.
   */
  void removeAbsentChildren(Node host, Node part) {
    List<Entry.Crossing> crossings = listCrossings(host, part);
    if (crossings.stream().anyMatch(each -> each.cause() != Cause.KNOWN_CHILD)) {
      return; // The crossing of the first split is still there, and needs its children.
    }
    for (Entry.Crossing crossing : crossings) {
      if (UnseenCrossings.listChildren(
              edit.nodes, edit.nodes.getNode(host.childFamily), crossing.range())
          .isEmpty()) {
        edit.removeEntry(host.childFamily, crossing.id());
      }
    }
  }

  private void removeTextEnds(Node host) {
    TextEnds.listEnds(edit.nodes.getNode(host.childFamily))
        .forEach(end -> edit.removeEntry(host.childFamily, end.id()));
  }

  /**
   * Returns the record of the present {@linkplain TextEnds text end}, if {@code host} needs one.
   */
  private List<Entry.Crossing> recordTextEnd(Node host) {
    if (!Joins.hasJoinInFamily(edit.nodes, host) || host.childFamily != host.id) {
      return List.of();
    }
    Node last = Joins.listMembers(edit.nodes, host).getLast();
    long nextMember = Joins.findNextMember(edit.nodes.getTextFamily(last), last.id);
    List<Entry.Crossing> ends = TextEnds.listEnds(host);
    if (!ends.isEmpty()
        && ends.getLast().node() == last.id
        && ends.getLast().placementId() == nextMember) {
      return List.of(ends.getLast());
    }
    Entry.Crossing end =
        new Entry.Crossing(
            edit.createId(),
            last.id,
            PackedIds.NONE,
            nextMember,
            ends.isEmpty() ? 0 : ends.getLast().generation() + 1,
            Cause.TEXT_END,
            new KeyRange(null, null));
    edit.insertEntry(host.id, end);
    return List.of(end);
  }

  /**
   * The part that followed {@code node} has become the end of its {@code previous} sibling again.
   */
  void recordReunion(Node node, Node previous) {
    insertCrossings(
        edit.nodes.getOwner(node.placement),
        false,
        previous,
        Cause.BACKWARD_MOVE,
        List.of(KeyRange.around(node.placement.key())));
  }

  /** Reverts {@link #recordTextSplit}, except that a redo may pass the same children. */
  void removeTextSplit(Node host, Node part) {
    List<Entry.Crossing> crossings =
        listCrossings(host, part).stream()
            .filter(crossing -> crossing.cause() != Cause.KNOWN_CHILD)
            .toList();
    if (crossings.size() == 1) {
      edit.removeEntry(host.childFamily, crossings.getFirst().id());
    } else {
      recordTextMove(host, part, false);
    }
  }

  /** Removes the crossing that a split of the joined {@code member} has left in that node. */
  void removeSplitOfJoinedText(Node member, Node part) {
    List<Entry.Crossing> crossings = listCrossings(member, part);
    if (crossings.size() == 1 && crossings.getFirst().cause() == Cause.TEXT_SPLIT) {
      edit.removeEntry(member.childFamily, crossings.getFirst().id());
    }
  }

  /** Returns whether someone has put a child between the texts of {@code host} and {@code tail}. */
  boolean hasChildBefore(Node host, Node tail) {

    return ChildLists.getVisibleChildren(edit.nodes, host)
        .longStream()
        .anyMatch(id -> belongsBefore(edit.nodes.getNode(id), tail));
  }

  /**
   * Returns whether an author has chosen a join of {@code tail} that passed children of {@code
   * host}.
   */
  boolean wasJoinedTo(Node host, Node tail) {
    return listCrossings(host, tail).stream().anyMatch(each -> each.cause() == Cause.TEXT_JOIN);
  }

  /** Records that this author has chosen the position of {@code node} after the known crossings. */
  void markSeen(Node node) {
    if (!node.state.isVisible()) {
      return;
    }
    if (node.isPart()) {
      extendContext(
          node,
          node.getBoundaryKey(),
          Stream.concat(
                  UnseenCrossings.listBoundaryCrossings(edit.nodes, node).stream(),
                  UnseenCrossings.listExitsFromPart(edit.nodes, node).stream())
              .toList());
    }
    List<Entry.Crossing> seen = new ArrayList<>(UnseenCrossings.listAll(edit.nodes, node));
    Node parent = edit.nodes.getOwner(node.placement);
    seen.addAll(UnseenCrossings.listSplitsOfEarlierMember(edit.nodes, parent));
    seen.addAll(recordTextEnd(parent));
    extendContext(node, node.placement.key(), seen);
  }

  /**
   * Returns an open displacement of the outermost ancestor that a move of {@code node} leaves
   * without passing content, or null. The author has then chosen no order, so it applies to {@code
   * node} too.
   */
  @Nullable Displacement findInheritedDisplacement(Node node, Node parent, int index) {
    CrossedGaps path = new ChildKeys(edit).findPath(node, parent, index);
    if (path == null || !path.isForward()) {
      return null;
    }
    Node ancestor = path.gaps().get(path.gaps().size() - 2).parent();
    try {
      Displacement displacement =
          ancestor.placement.family() == parent.childFamily
              ? Displacement.find(edit.nodes, ancestor)
              : null;
      return displacement == null
              || displacement.crossing().node() == node.id
              || displacement.isDismissed(edit.nodes)
          ? null
          : displacement;
    } catch (ArchiveUnavailableException e) {
      return null; // Such a conflict is not listed on this peer yet.
    }
  }

  /**
   * Marks the crossings over {@code node} as seen that the author of its former {@code ancestor}
   * saw.
   */
  void inheritContext(Node node, Node ancestor) {
    extendContext(
        node,
        node.placement.key(),
        UnseenCrossings.listAll(edit.nodes, node).stream()
            .filter(crossing -> Regroupings.isSeen(ancestor, ancestor.placement.key(), crossing))
            .toList());
  }

  /**
   * Returns whether a deleted node has passed {@code node}, whose move to {@code index} chooses no
   * order.
   */
  boolean keepsHiddenDisplacement(Node node, Node parent, int index) {
    return Regroupings.selectUnreverted(UnseenCrossings.listAll(edit.nodes, node)).stream()
            .anyMatch(crossing -> crossing.isMove() && !Joins.isShown(edit.nodes, crossing.node()))
        && new ChildKeys(edit).findPath(node, parent, index) != null;
  }

  /**
   * Call it when an undo or redo has restored {@code node}. The redo of a text split writes a new
   * crossing in place of the one that the node's author saw; see {@link #removeTextSplit}.
   */
  void markRedoneSplitsSeen(Node node) {
    int[] key = node.placement.key();
    for (Entry.CrossingContext seen :
        node.<Entry.CrossingContext>getList(EntryKind.CROSSING_CONTEXT)) {
      if (Arrays.equals(seen.key(), key)) {
        List<Entry.Crossing> splits =
            UnseenCrossings.listCrossingsOver(
                edit.nodes, edit.nodes.getNode(node.placement.family()), key);
        splits.removeIf(
            each ->
                each.cause() != Cause.TEXT_SPLIT
                    || !PackedIds.isCovered(each.node(), seen.context()));
        List<Long> seenParts =
            splits.stream()
                .filter(each -> PackedIds.isCovered(each.id(), seen.context()))
                .map(Entry.Crossing::node)
                .toList();
        splits.removeIf(each -> seenParts.contains(each.node()));
        extendContext(node, key, splits);
        return;
      }
    }
  }

  /**
   * Call it when {@code host} has got a text. This author knows its end, and earlier splits there.
   */
  void markEarlierSplitsSeen(Node host) {
    if (host.getChildCount() == 0) {
      return;
    }
    List<Entry.Crossing> splits = new ArrayList<>(recordTextEnd(host));
    splits.addAll(UnseenCrossings.listSplitsOfEarlierMember(edit.nodes, host));
    if (!splits.isEmpty()) {
      ChildLists.getVisibleChildren(edit.nodes, host)
          .longStream()
          .mapToObj(edit.nodes::getNode)
          .filter(child -> edit.isKnownToAuthor(child.placement.id()))
          .forEach(child -> extendContext(child, child.placement.key(), splits));
    }
  }

  /**
   * Records that the author who withdraws {@code target} has seen the crossings that rely on it.
   */
  void confirmWithdrawal(Node node, Entry.Placement target) {
    extendContext(
        node,
        Regroupings.WITHDRAWN_KEY,
        edit.nodes.getNode(node.childFamily).<Entry.Crossing>getList(EntryKind.CROSSING).stream()
            .filter(crossing -> crossing.placementId() == target.id())
            .toList());
  }

  /**
   * Records that the author who undoes a move of {@code holder} has seen the indents of {@code
   * part}.
   */
  void confirmRegroupedPart(Node holder, Node part) {
    extendContext(
        holder,
        Regroupings.WITHDRAWN_KEY,
        listCrossings(edit.nodes.getOwner(part.placement), part));
  }

  /** Call it when the withdrawal of {@code target} has moved {@code node}. */
  void recordUndoneMove(Node node, Entry.Placement target) {
    Entry.CrossingContext latest = UndoneMoves.createRecord(edit.createId(), node, target);
    int keptCount = 0;
    // A concurrent move may have seen only the target of an earlier undo to the same position.
    for (Entry.CrossingContext undo : UndoneMoves.listRecords(node).reversed()) {
      if (!Arrays.equals(undo.key(), latest.key()) || ++keptCount > MAX_EARLIER_UNDO_COUNT) {
        edit.removeEntry(node.id, undo.id());
      }
    }
    edit.insertEntry(node.id, latest);
  }

  /**
   * Returns whether the move of {@code node} from {@code origin} to {@code target} kept the
   * document order, and its undo or redo to {@code destination} would not, as there is content in
   * between now.
   */
  boolean wouldReorder(
      Node node,
      int[] arrivalKey,
      Entry.Placement origin,
      Entry.Placement target,
      Entry.Placement destination) {
    return node.state == NodeState.LIVE
        && !node.placement.hasSamePosition(destination)
        && Regroupings.isRegroupingFrom(edit.nodes, node, origin, target)
        && (hasArrivedInOrder(node, arrivalKey) || hasUnrecordedReturn(node, destination))
        && passesContent(node, destination);
  }

  /** A node that returns into a deleted subtree is shown at the position of that. */
  private boolean passesContent(Node node, Entry.Placement destination) {
    Node parent = edit.nodes.getOwner(destination);
    return parent.state.isVisible()
        ? CrossedGaps.passesContent(
            edit.getSeenTree(),
            node,
            edit.getSeenTree().findGap(parent, destination.key(), PackedIds.NONE))
        : passesContent(node, parent.placement);
  }

  /** Returns whether this author has taken {@code node} to {@code key} without passing content. */
  private boolean hasArrivedInOrder(Node node, int[] key) {
    return findLastMove(node, node.placement.family())
        .filter(last -> last.endsAt(key) || last.endsAt(node.placement.key()))
        .isPresent();
  }

  /**
   * Returns whether this author's last crossing of {@code node} still ends at {@code destination}.
   * An undo into a deleted parent writes no crossing. That matters once the parent is live again.
   */
  private boolean hasUnrecordedReturn(Node node, Entry.Placement destination) {
    return edit.nodes.getOwner(node.placement).state == NodeState.LIVE
        && findLastMove(node, destination.family())
            .filter(last -> last.endsAt(destination.key()))
            .isPresent();
  }

  private Optional<Entry.Crossing> findLastMove(Node node, long family) {
    return Regroupings.listCrossings(edit.nodes.getNode(family), node.id).stream()
        .filter(crossing -> crossing.isMove() && edit.isByUndoingAuthor(crossing.id()))
        .reduce((_, later) -> later);
  }

  private @Nullable CrossedGaps findPath(Node node, long family, int[] key) {
    Node parent = edit.nodes.findVisibleNode(edit.findOwner(family, key));
    return parent == null ? null : CrossedGaps.find(edit.getSeenTree(), node, parent, key);
  }

  /**
   * Returns whether the author of {@code child} saw it before the separate text of {@code tail}.
   */
  private boolean belongsBefore(Node child, Node tail) {
    int[] key = child.placement.key();
    List<Entry.Crossing> over =
        UnseenCrossings.listCrossingsOver(
            edit.nodes, edit.nodes.getNode(child.placement.family()), key);
    Node host = edit.nodes.getOwner(child.placement);
    if (listCrossings(host, tail).isEmpty()) {
      over.addAll(UnseenCrossings.listSplitsOfEarlierMember(edit.nodes, host));
    }
    over.removeIf(each -> each.node() != tail.id);
    over.sort(Comparator.comparingInt(Entry.Crossing::generation));
    return !over.isEmpty()
        && over.getLast().cause() == Cause.TEXT_SPLIT
        && over.stream()
            .filter(each -> !Regroupings.isSeen(child, key, each))
            .limit(1)
            .noneMatch(Entry.Crossing::isForward);
  }

  /** Includes the children whose text is joined to {@code host}, which an undo can separate. */
  private void recordKnownChildren(Node host, Node member) {
    insertCrossings(
        host,
        false,
        member,
        Cause.KNOWN_CHILD,
        Stream.concat(
                Joins.listMembers(edit.nodes, host).stream()
                    .filter(joined -> joined.placement.family() == host.childFamily)
                    .map(joined -> joined.placement.key()),
                IntStream.range(0, host.getChildCount())
                    .filter(
                        index ->
                            edit.requestVersion == null
                                || edit.isKnownToAuthor(
                                    edit.nodes.getNode(host.getChild(index)).placement.id()))
                    .mapToObj(index -> ChildLists.getChildKey(edit.nodes, host, index)))
            .map(KeyRange::around)
            .toList());
  }

  /** The contexts of withdrawn placements stay for a redo, until they are many. */
  private void extendContext(Node node, int[] key, List<Entry.Crossing> crossings) {
    LongArrayList ids =
        LongArrayList.toList(crossings.stream().mapToLong(Entry::id).filter(edit::isKnownToAuthor));
    if (ids.isEmpty()) {
      return;
    }
    List<Entry.CrossingContext> contexts = node.getList(EntryKind.CROSSING_CONTEXT);
    for (Entry.CrossingContext earlier : contexts) {
      boolean isReplaced = Arrays.equals(earlier.key(), key);
      if (isReplaced) {
        ids.addElements(ids.size(), earlier.context());
      }
      if (isReplaced || (contexts.size() > MAX_GENERATION_COUNT && !hasKey(node, earlier.key()))) {
        edit.removeEntry(node.id, earlier.id());
      }
    }
    edit.insertEntry(
        node.id, new Entry.CrossingContext(edit.createId(), key, PackedIds.createContext(ids)));
  }

  private static boolean hasKey(Node node, int[] key) {
    return Arrays.equals(key, Regroupings.WITHDRAWN_KEY)
        || AttributeScopes.isRecordKey(key)
        || ConditionRecord.isRecordKey(key)
        || (node.isPart() && Arrays.equals(key, node.getBoundaryKey()))
        || Placements.hasKey(node, key);
  }

  private void insertCrossings(
      Node parent, boolean passesEnd, Node node, Cause cause, List<KeyRange> ranges) {
    List<Entry.Crossing> earlier = listCrossings(parent, node);
    int generation = earlier.isEmpty() ? 0 : earlier.getLast().generation() + 1;
    for (Entry.Crossing crossing : earlier) {
      if (crossing.generation() > 0
          && crossing.generation()
              <= generation / 2 * 2 - MAX_GENERATION_COUNT) { // In pairs, which cancel.

        edit.removeEntry(parent.childFamily, crossing.id());
      }
    }
    for (KeyRange range : ranges) {
      edit.insertEntry(
          parent.childFamily,
          new Entry.Crossing(
              edit.createId(),
              node.id,
              passesEnd ? parent.id : PackedIds.NONE,
              passesEnd ? edit.getSeenTree().getPlacement(parent).id() : PackedIds.NONE,
              generation,
              cause,
              range));
    }
  }

  private List<Entry.Crossing> listCrossings(Node parent, Node node) {
    return Regroupings.listCrossings(edit.nodes.getNode(parent.childFamily), node.id);
  }
}
