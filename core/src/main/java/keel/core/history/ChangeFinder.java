package keel.core.history;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import keel.core.Change;
import keel.core.Id;
import keel.core.Mark;
import keel.core.NodeState;
import keel.core.Position;
import keel.core.paragraph.NodeText;
import keel.core.paragraph.NodeViews;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.table.ColumnPins;
import keel.core.text.Marks;
import keel.core.text.Words;
import keel.core.tree.Placements;
import org.jspecify.annotations.Nullable;

/** Names the differences of nodes between two states. Used by one thread. */
public final class ChangeFinder {
  private static final String BREAK = String.valueOf(Words.PARAGRAPH_BREAK);

  final ComparedState before;
  private final ComparedState after;
  private Set<Id> comparedIds = new HashSet<>();
  private final Long2LongMap sharedPredecessors = new Long2LongOpenHashMap(0);
  private final List<Change> changes = new ArrayList<>();
  private final Map<List<Id>, List<Change>> changesByCandidates = new HashMap<>();

  ChangeFinder(ComparedState before, ComparedState after) {
    this.before = before;
    this.after = after;
  }

  /**
   * Returns the changes of {@code candidates} in their order, with those of the nodes that they
   * were split from or joined to. Either state may lack a candidate.
   */
  public static List<Change> listChanges(
      ComparedState before, ComparedState after, Collection<Id> candidates) {
    ChangeFinder finder = new ChangeFinder(before, after);
    candidates.forEach(finder::compareNode);
    return finder.changes;
  }

  /**
   * As {@link #listChanges} for one node. The nodes that were joined to one host share its result.
   */
  List<Change> listChangesOf(Id id) {
    List<Id> candidates = listSubstitutes(id);
    return new ArrayList<>(
        changesByCandidates.computeIfAbsent(
            candidates,
            _ -> {
              comparedIds = new HashSet<>();
              changes.clear();
              candidates.forEach(this::compareNode);
              return List.copyOf(changes);
            }));
  }

  /** A node that is joined now and was not shown before has only the changes of these nodes. */
  private List<Id> listSubstitutes(Id id) {
    Node old = before.findNode(id);
    Node node = after.findNode(id);
    if (node == null
        || node.state.isVisible()
        || (old != null && old.state.isVisible())
        || after.findHost(id).equals(id)) {
      return List.of(id);
    }
    Id predecessor = before.isMember(id) ? null : findTextPredecessor(node);
    return Stream.of(before.findHost(id), after.findHost(id), predecessor)
        .filter(other -> other != null && !other.equals(id))
        .toList();
  }

  /**
   * As {@link #listChanges} for whole states, with only the root of an inserted or deleted subtree.
   */
  public static List<Change> listOutermostChanges(
      ComparedState before, ComparedState after, Collection<Id> candidates) {
    List<Change> changes = listChanges(before, after, candidates);
    changes.removeIf(
        change -> {
          boolean isInserted = change.kind() == Change.Kind.INSERTED;
          if (!isInserted && change.kind() != Change.Kind.DELETED) {
            return false;
          }
          ComparedState own = isInserted ? after : before;
          Node node = own.findNode(change.node());
          Node parent = node == null ? null : own.nodes().getParent(node);
          ComparedState other = isInserted ? before : after;
          if (parent == null) {
            return false;
          }
          Id parentId =
              own.getId(other.isMember(own.getId(parent.id)) ? parent.id : parent.childFamily);
          Node otherParent = other.findNode(other.findHost(parentId));
          return otherParent == null || !otherParent.state.isVisible();
        });
    return changes;
  }

  private void compareNode(Id id) {
    if (!comparedIds.add(id)) {
      return;
    }
    Node old = before.findNode(id);
    Node node = after.findNode(id);
    if (node == null || !node.state.isVisible()) {
      if (old != null && old.state.isVisible()) {
        compareRemoved(id, old, node);
      } else if (!after.findHost(id).equals(id)) {
        compareNode(before.findHost(id));
        compareNode(after.findHost(id));
      } else if (node != null) {
        compareHidden(id, old, node);
      }
      if (node != null && !before.isMember(id)) {
        comparePredecessor(node);
      }
      return;
    }
    Id origin = findSplitOrigin(id, node);
    if (origin != null) {
      compareNode(origin);
      addChange(id, Change.Kind.SPLIT, origin);
      comparePartPosition(id, old, node, origin);
    } else if (old == null || old.isUndonePart()) {
      addChange(id, Change.Kind.INSERTED, null);
      comparePredecessor(node);
    } else {
      comparePosition(id, old, node);
      compareValues(id, old, node);
      compareText(id);
      before.listUnsharedSuccessors(id, EntryKind.CHILD_BOUNDARY, after).forEach(this::compareNode);
    }
    before.listTextMembers(id).forEach(this::compareNode);
    after.listTextMembers(id).forEach(this::compareNode);
  }

  /** A new part may have taken text that has been deleted or replaced since. */
  private void comparePredecessor(Node node) {
    Id predecessor = findTextPredecessor(node);
    if (predecessor != null) {
      compareNode(predecessor);
    }
  }

  private @Nullable Id findTextPredecessor(Node node) {
    return node.textFamily == node.id
        ? null
        : after.findSharedPredecessor(node, before, sharedPredecessors);
  }

  private void compareRemoved(Id id, Node old, @Nullable Node node) {
    Id host = after.findHost(id);
    if (!host.equals(id)) {
      if (node != null && isMoved(old, node)) {
        addChange(id, Change.Kind.MOVED, before.getId(before.tree().getOwner(old.placement).id));
      }
      addChange(id, Change.Kind.JOINED, host);
      compareNode(host);
    } else if (node == null
        || node.hasDeleteMarker()
        || isMoved(old, node)
        || hasRetainedParent(node)) {
      addChange(id, Change.Kind.DELETED, null);
    }
  }

  /**
   * Content that was split off or joined, and then deleted, is missing from the node that had it.
   */
  private void compareHidden(Id id, @Nullable Node old, Node node) {
    Id origin = findSplitOrigin(id, node);
    if (origin != null) {
      compareNode(origin);
    }
    boolean hadContent =
        origin != null
            ? node.childFamily != node.id
            : old != null || after.hasSharedText(id, before);
    if (hadContent && hasUnsharedMarker(node, after, before)) {
      addChange(id, Change.Kind.DELETED, null);
    }
    after.listTextMembers(id).forEach(this::compareNode);
  }

  /** A further deletion of a retained node, or the undo of one, changes what is shown below it. */
  private static boolean hasUnsharedMarker(Node node, ComparedState own, ComparedState other) {
    Node counterpart = other.findNode(own.getId(node.id));
    List<Id> shared =
        counterpart == null
            ? List.of()
            : counterpart.getDeleteMarkers().stream()
                .map(marker -> other.getId(marker.id()))
                .toList();
    return node.getDeleteMarkers().stream()
        .anyMatch(marker -> !shared.contains(own.getId(marker.id())));
  }

  /** A paragraph without any of the earlier text is new, although a split created it. */
  private @Nullable Id findSplitOrigin(Id id, Node node) {
    Node old = before.findNode(id);
    if (old != null && !old.isUndonePart()) {
      Id host = before.findHost(id);
      return host.equals(id) ? null : host;
    }
    boolean isSplit =
        node.childFamily != node.id
            || (node.textFamily != node.id && after.hasSharedText(id, before));
    Id predecessor = isSplit ? after.findSharedPredecessor(node, before, sharedPredecessors) : null;
    return predecessor == null ? null : before.findHost(predecessor);
  }

  /** A new part has moved if its own target differs from the position at which it was split off. */
  private void comparePartPosition(Id id, @Nullable Node old, Node part, Id origin) {
    if (old != null
        || !part.isPart()
        || part.findEntry(part.placement.id()) < 0
        || part.placement.hasSamePosition(part.getInitialPlacement())) {
      return;
    }
    // The split of joined text itself gives the part a target, directly after its origin.
    if (!Placements.findPosition(after.tree(), part, part.placement)
        .equals(new Position.After(origin))) {
      addChange(
          id, Change.Kind.MOVED, after.getId(after.tree().getOwner(part.getInitialPlacement()).id));
    }
  }

  private void comparePosition(Id id, Node old, Node node) {
    boolean isMoved = isMoved(old, node);
    if (node.state != NodeState.LIVE && hasUnsharedMarker(node, after, before)) {
      addChange(id, Change.Kind.DELETED, null);
    } else if (isRestored(old, node)) {
      addChange(id, Change.Kind.RESTORED, null);
    }
    if (isMoved) {
      addChange(id, Change.Kind.MOVED, before.getId(before.tree().getOwner(old.placement).id));
    }
  }

  /**
   * The replay of one edit does not know that an ancestor had deleted the node, but that ancestor
   * is retained now.
   */
  private boolean isRestored(Node old, Node node) {
    boolean hasNewPlacement =
        !before.getId(old.placement.id()).equals(after.getId(node.placement.id()));
    if (old.state == NodeState.LIVE) {
      return hasNewPlacement && !isMoved(old, node) && hasRetainedParent(node);
    }
    return hasNewPlacement
        || hasUnsharedMarker(old, before, after)
        || (node.state == NodeState.LIVE && (old.hasDeleteMarker() || hasRetainedParent(node)));
  }

  /** Such a parent is shown with only some of its children, so it explains no change of them. */
  private boolean hasRetainedParent(Node node) {
    return after.tree().getOwner(node.placement).state == NodeState.RETAINED;
  }

  private boolean isMoved(Node old, Node node) {
    return !before.describePosition(old).equals(after.describePosition(node));
  }

  private void compareValues(Id id, Node old, Node node) {
    addIfDifferent(
        id, Change.Kind.RENAMED, null, NodeViews.getLabel(old), NodeViews.getLabel(node));
    Map<String, String> oldValues = NodeViews.getAttributes(old);
    Map<String, String> values = NodeViews.getAttributes(node);
    Set<String> names = new TreeSet<>(oldValues.keySet());
    names.addAll(values.keySet());
    for (String name : names) {
      // Either state may be the earlier one.
      if (!ColumnPins.isPin(name, oldValues.keySet(), values.keySet())
          && !ColumnPins.isPin(name, values.keySet(), oldValues.keySet())) {
        addIfDifferent(
            id,
            Change.Kind.ATTRIBUTE,
            name,
            oldValues.getOrDefault(name, ""),
            values.getOrDefault(name, ""));
      }
    }
  }

  /** Text that a split or join has only carried to another node is no change. */
  private void compareText(Id id) {
    List<Node> oldPieces =
        listPieces(id, before, after, piece -> after.findHost(before.getId(piece.id)));
    List<Node> pieces =
        listPieces(id, after, before, piece -> findSplitOrigin(after.getId(piece.id), piece));
    String oldText = concatenateTexts(before, oldPieces);
    String text = concatenateTexts(after, pieces);
    boolean hasEqualCharacters = oldText.replace(BREAK, "").equals(text.replace(BREAK, ""));
    List<Mark> oldMarks = concatenateMarks(before, oldPieces, "");
    List<Mark> marks = concatenateMarks(after, pieces, "");
    if (!hasEqualCharacters
        || !Marks.computeCoverage(oldMarks).equals(Marks.computeCoverage(marks))) {
      Change change =
          Change.createTextChange(
              id,
              oldText,
              concatenateMarks(before, oldPieces, BREAK),
              text,
              concatenateMarks(after, pieces, BREAK));
      changes.add(
          hasEqualCharacters && listObjects(oldMarks).equals(listObjects(marks))
              ? change.withKind(Change.Kind.FORMATTED)
              : change);
    }
    oldPieces.forEach(piece -> compareNode(before.getId(piece.id)));
    pieces.forEach(piece -> compareNode(after.getId(piece.id)));
  }

  /**
   * Returns {@code id} and the visible nodes of {@code own} for which {@code origin} gives that.
   */
  private static List<Node> listPieces(
      Id id, ComparedState own, ComparedState other, Function<Node, @Nullable Id> origin) {
    Set<Id> hosts = new LinkedHashSet<>(List.of(id));
    Set<Id> members = new LinkedHashSet<>(other.listTextMembers(id));
    members.addAll(own.listTextMembers(id));
    for (Id member : members) {
      hosts.add(own.findHost(member));
      own.listUnsharedSuccessors(member, EntryKind.TEXT_BOUNDARY, other)
          .forEach(part -> hosts.add(own.findHost(part)));
    }
    return hosts.stream()
        .map(own::findNode)
        .filter(Objects::nonNull)
        .filter(
            node ->
                own.getId(node.id).equals(id)
                    || (node.state.isVisible() && id.equals(origin.apply(node))))
        .toList();
  }

  private static String concatenateTexts(ComparedState state, List<Node> pieces) {
    return pieces.stream()
        .map(piece -> NodeText.of(state.nodes(), piece).getCharacters())
        .collect(Collectors.joining(BREAK));
  }

  /** The mark of an inline object is its content, and no format. */
  private static List<Mark> listObjects(List<Mark> marks) {
    return marks.stream()
        .filter(mark -> mark.attributes().containsKey(Mark.OBJECT_ATTRIBUTE))
        .toList();
  }

  private static List<Mark> concatenateMarks(
      ComparedState state, List<Node> pieces, String separator) {
    List<Mark> marks = new ArrayList<>();
    int start = 0;
    for (Node piece : pieces) {
      NodeText text = NodeText.of(state.nodes(), piece);
      for (Mark mark : text.getMarks(state.nodes().sites)) {
        marks.add(mark.shift(start));
      }
      start += text.getCharacters().length() + separator.length();
    }
    return List.copyOf(marks);
  }

  private void addChange(Id id, Change.Kind kind, @Nullable Id source) {
    changes.add(new Change(id, kind, null, "", "", source));
  }

  private void addIfDifferent(
      Id id, Change.Kind kind, @Nullable String attribute, String oldValue, String value) {
    if (!oldValue.equals(value)) {
      changes.add(new Change(id, kind, attribute, oldValue, value, null));
    }
  }
}
