package keel.core.conflict;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import keel.core.Conflict;
import keel.core.Id;
import keel.core.MergeRules;
import keel.core.NodeState;
import keel.core.paragraph.NodeText;
import keel.core.state.Dismissals;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.Text;
import keel.core.tree.Candidates;
import keel.core.tree.Deletion;
import keel.core.tree.Deletions;
import keel.core.tree.Joins;
import keel.core.tree.Parts;
import keel.core.tree.Placements;
import keel.core.tree.Restorations;

/** Finds the conflicts that moves and deletions cause for the node of {@code text}. */
record TreeConflicts(NodeSource nodes, NodeText text, ConflictSink sink) {

  static Conflict.Side createMoveSide(NodeSource nodes, Entry.Placement placement) {
    return new Conflict.Side(
        Conflict.Action.MOVE,
        nodes.sites.unpack(placement.id()),
        null,
        nodes.sites.unpack(nodes.getOwner(placement).id));
  }

  void addMoveConflicts() {
    Node node = text.getNode();
    List<Entry.Placement> rejected = new ArrayList<>();
    List<Entry.Placement> others = new ArrayList<>(List.of(node.placement));
    for (Entry.Placement target : Candidates.listLatestTargets(node)) {
      if (node.findPlacement(target.id()) < node.findPlacement(node.placement.id())) {
        rejected.add(target);
      } else if (!target.hasSamePosition(node.placement)
          && !JoinedChildren.isEqualMove(nodes, node, target)) {
        others.add(target); // Two restorations to the same position agree.
      }
    }
    if (!rejected.isEmpty()) {
      List<Conflict.Side> sides = new ArrayList<>(createMoveSides(rejected));
      rejected.stream()
          .map(target -> Placements.findCrossingNode(nodes, node, target))
          .filter(Objects::nonNull)
          .map(
              crossing ->
                  new Conflict.Side(
                      Conflict.Action.CROSSING_MOVE,
                      nodes.sites.unpack(crossing.placement.id()),
                      null,
                      nodes.sites.unpack(crossing.id)))
          .distinct()
          .forEach(sides::add);
      sink.addConflict(Conflict.Kind.REJECTED_MOVE, sides);
    }
    Entry.Placement origin = JoinedChildren.findOverriddenOrigin(nodes, node);
    if (origin != null) {
      others.add(origin);
    }
    Entry.Placement undone = UndoneMoves.findOverriddenDestination(node);
    // An indent, outdent or join has kept the position of the undone move without choosing it.
    if (others.size() == 1
        && undone != null
        && (Regroupings.isRegrouping(nodes, node, node.placement)
            || Joins.hasJoinInFamily(nodes, nodes.getOwner(node.placement)))) {
      others.add(undone);
    } else if (others.size() == 1 && undone != null && Joins.isJoined(nodes, node)) {
      Conflict.Side join =
          new Conflict.Side(
              Conflict.Action.JOIN,
              nodes.sites.unpack(node.getDeleteMarkers().getFirst().id()),
              null,
              nodes.sites.unpack(node.id));
      sink.addConflict(Conflict.Kind.CONCURRENT_JOIN, List.of(join, createMoveSide(nodes, undone)));
    }
    if (others.size() > 1) {
      sink.addConflict(Conflict.Kind.CONCURRENT_MOVE, createMoveSides(others));
    }
  }

  /** The live node survives a deletion of itself or of an ancestor, which did not see its move. */
  void addMoveAgainstDeleteConflict() {
    Node node = text.getNode();
    Entry.Placement first = node.getFirstPlacement();
    List<Entry.UndoMarker> undos = node.getEffectiveList(EntryKind.UNDO);
    if (first.kind() != EntryKind.TARGET && undos.isEmpty()) {
      return;
    }
    Node parent = Objects.requireNonNull(nodes.getParent(node));
    List<Conflict.Side> sides = Deletion.of(node).createSides(nodes.sites);
    // A node that was inserted under a retained node, or restored there, is where it was created.
    if (parent.state == NodeState.RETAINED
        && !(node.placement.kind() == EntryKind.TARGET
            && node.placement.hasSamePosition(node.getInitialPlacement())
            && !Restorations.wasRestoredUnderLiveParent(node))) {
      Deletion[] reaching = Deletions.findReaching(nodes, parent);
      sides.addAll(reaching[reaching.length - 1].createSides(nodes.sites));
    }
    if (!sides.isEmpty()) {
      sides.addFirst(
          first.kind() == EntryKind.TARGET
              ? createMoveSide(nodes, first)
              : new Conflict.Side(
                  Conflict.Action.MOVE,
                  nodes.sites.unpack(undos.getFirst().id()),
                  null,
                  nodes.sites.unpack(parent.id)));
      sink.addConflict(Conflict.Kind.MOVED_WHILE_DELETED, sides);
    }
  }

  /** The live node was moved without a node that was inserted before it. */
  void addLeftBehindConflicts() {
    Node node = text.getNode();
    for (Node inserted : SeparatedInserts.findLeftBehind(nodes, node)) {
      if (Displacement.find(nodes, inserted) != null) {
        continue; // It has a conflict of its own.
      }
      Id id = nodes.sites.unpack(inserted.id);
      sink.addConflict(
          Conflict.Kind.CONCURRENT_SPLIT,
          List.of(
              createMoveSide(nodes, node.placement),
              new Conflict.Side(Conflict.Action.INSERT, id, null, id)));
    }
  }

  /** Two edits have together changed the order of the visible node and a neighbour. */
  void addChangedOrderConflicts() {
    Node node = text.getNode();
    Displacement displacement = Displacement.find(nodes, node);
    if (displacement != null && !displacement.isListedElsewhere(nodes)) {
      sink.addConflict(Conflict.Kind.CHANGED_ORDER, displacement.createSides(nodes));
    }
  }

  /** Also applies to a deleted node, as one that was outdented from it has stayed behind. */
  void addUnseenRegroupingConflict() {
    Node node = text.getNode();
    List<Conflict.Side> regroupings = Regroupings.findUnseenByMover(nodes, node);
    if (!regroupings.isEmpty()) {
      sink.addConflict(
          Conflict.Kind.CHANGED_ORDER,
          Stream.concat(Stream.of(createMoveSide(nodes, node.placement)), regroupings.stream())
              .toList());
    }
  }

  /** The deleted node has content that its deleters did not see. */
  void addLateEditConflict(boolean isJoined) {
    Node node = text.getNode();
    // The flag depends on the order of delivery, and is reliable only for the node's stored text.
    if (!node.mayHaveLateEdit
        && node.textFamily == node.id
        && !node.hasDerivedText()
        && (nodes.getRules() == MergeRules.FORMAT_2 || !node.hasKind(EntryKind.WORD_CHANGE))
        && !node.hasKind(EntryKind.TEXT_BOUNDARY)) {
      return;
    }
    Deletion[] reaching = Deletions.findReaching(nodes, node);
    Deletion innermost = reaching[reaching.length - 1];
    boolean isOwn = innermost.node().id == node.id;
    // Below the deleted node, all markers must count, as they do for Node.mayHaveLateEdit.
    Deletion deletion = isOwn ? Joins.excludeJoinDeletions(nodes, node) : innermost;
    Node parent = Objects.requireNonNull(nodes.getParent(node));
    if (!isOwn
        && !parent.state.isVisible()
        && deletion.isInsertedLate(node)
        && deletion.isInsertedLate(parent)) {
      return; // The root of a subtree that was inserted late stands for all of it.
    }
    List<Conflict.Side> sides =
        listLateEditSides(deletion, isJoined, nodes.getRules() != MergeRules.FORMAT_2);
    if (sides.isEmpty()) {
      return;
    }
    if (node.hasKind(EntryKind.DISMISSAL)) {
      // A dismissal of format 1 or 2 names sides that include undone removals.
      List<Conflict.Side> formerSides = listLateEditSides(deletion, isJoined, false);
      if (Dismissals.isDismissed(node, Conflict.Kind.EDITED_WHILE_DELETED, formerSides)) {
        sides = formerSides;
      }
    }
    sink.addConflict(Conflict.Kind.EDITED_WHILE_DELETED, sides);
  }

  private List<Conflict.Side> listLateEditSides(
      Deletion deletion, boolean isJoined, boolean excludesUndoneRemovals) {
    Map<Long, Conflict.Side> newestBySite = new TreeMap<>();
    for (long id :
        findLateEdits(deletion, isJoined, excludesUndoneRemovals).longStream().sorted().toArray()) {

      Id entry = nodes.sites.unpack(id);
      newestBySite.put(entry.site(), new Conflict.Side(Conflict.Action.EDIT, entry, null, null));
    }
    if (newestBySite.isEmpty()) {
      return List.of();
    }
    List<Conflict.Side> sides = deletion.createSides(nodes.sites);
    sides.addAll(newestBySite.values());
    return sides;
  }

  private LongArrayList findLateEdits(
      Deletion deletion, boolean isJoined, boolean excludesUndoneRemovals) {
    Node node = text.getNode();
    if (isJoined) { // The host shows the text and its marks.
      LongArrayList ids = deletion.findLateEdits(node, Text.EMPTY);
      node.getList(EntryKind.MARK).forEach(mark -> ids.rem(mark.id()));
      return ids;
    }
    Text ownText = text.segments().getFirst().slice().getText();
    LongArrayList ids = deletion.findLateEdits(node, ownText);
    if (excludesUndoneRemovals) {
      deletion.excludeUndoneRemovals(text.segments().getFirst().slice().family(), ownText, ids);
    }
    for (NodeText.Segment segment : text.listJoinedSegments()) {
      deletion.addLateText(segment.slice().getText(), ids);
      if (excludesUndoneRemovals) {
        deletion.excludeUndoneRemovals(segment.slice().family(), segment.slice().getText(), ids);
      }
    }
    ids.addAll(JoinConflicts.findUnseenJoins(nodes, text, deletion));
    // The deleter may have seen the text in a host that has been moved away.
    if (Joins.findCarriedMarker(node) != null && !node.listOverriddenMarkers().isEmpty()) {
      node.getList(EntryKind.KEEP).stream()
          .mapToLong(Entry::id)
          .filter(id -> !deletion.covers(id))
          .forEach(ids::add);
    }
    if (isPartOfShownText(node) && !deletion.covers(node.id)) {
      ids.add(node.id);
    }
    return ids;
  }

  private List<Conflict.Side> createMoveSides(List<Entry.Placement> placements) {
    return placements.stream().map(placement -> createMoveSide(nodes, placement)).toList();
  }

  /** A part of a joined node stays at the position of that, which the host may have left. */
  private boolean isPartOfShownText(Node node) {
    Node previous =
        node.isPart() && Joins.hasJoinInFamily(nodes, node)
            ? Parts.findPreviousMember(nodes, node)
            : null;
    return previous != null
        && Joins.isJoined(nodes, previous)
        && nodes.isVisible(Joins.findHost(nodes, previous));
  }
}
