package keel.formats.comparison;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import keel.core.Change;
import keel.core.Conflict;
import keel.core.DocumentView;
import keel.core.Id;
import keel.core.Mark;
import keel.core.NodeState;
import keel.core.NodeView;
import keel.core.document.DocumentSnapshot;
import keel.formats.presentation.Presenter;
import org.jspecify.annotations.Nullable;

/**
 * One walk over what differs in a subtree between two states. It compares the states themselves, so
 * it needs no history, neither state need precede the other, and a change that was undone is none.
 */
public final class Comparison {
  private static final String SIDE_SEPARATOR = " | ";

  /** The position before {@code child}, or at the end of {@code parent} if that is null. */
  record Gap(Id parent, @Nullable Id child) {}

  /** {@code rejectedValue} tells the resolved conflicts of one node apart. */
  private record ChangeKey(
      Id node, Change.Kind kind, @Nullable String attribute, String rejectedValue) {}

  final DocumentSnapshot before;
  final DocumentSnapshot after;
  final Id root;

  /** By their former position, the children that the walked nodes no longer have. */
  final Map<Gap, List<Id>> removedChildren = new HashMap<>();

  final Predicate<NodeView> entersNode;
  private final Predicate<Id> isInSubtree;
  private final Set<Id> reorderedNodes = new HashSet<>();
  private final Map<Id, Set<Id>> reorderedChildrenByParent = new HashMap<>();
  private final Set<ChangeKey> reportedKeys = new HashSet<>();
  private @Nullable PrintedDifferences printedDifferences;

  /**
   * Compares the subtree of {@code root} in {@code after}, below the nodes that {@code entersNode}
   * accepts.
   */
  public Comparison(
      DocumentSnapshot before, DocumentSnapshot after, Id root, Predicate<NodeView> entersNode) {
    this.before = before;
    this.after = after;
    this.root = root;
    this.entersNode = entersNode;
    isInSubtree = after.createSubtreeFilter(root);
  }

  /**
   * Makes later walks report the nodes that print something else although their text is unchanged,
   * and the changed warnings outside the subtree that govern it. A comparison of the whole manual
   * lists the sources of those changes instead.
   */
  public void includeDerivedChanges(Presenter baseline, Presenter presenter) {
    printedDifferences =
        root.equals(after.getRootId()) ? null : new PrintedDifferences(baseline, presenter);
  }

  /** Returns the node {@code id}, or null if {@code state} lacks it or has deleted it. */
  public static @Nullable NodeView findVisibleNode(DocumentView state, Id id) {
    NodeView node = state.getVersion().contains(id) ? state.getNode(id) : null;
    return node == null || node.state() == NodeState.DELETED ? null : node;
  }

  /**
   * Reports about {@code limit} changes in document order, with a deleted node at its former
   * position. Returns the {@code start} of a walk that continues this one, or null at the end.
   */
  public @Nullable Id reportChanges(Id start, int limit, Consumer<Change> consumer) {
    Walk walk = new Walk(start, limit, consumer);
    if (findVisibleNode(after, root) != null) {
      after.walkSubtree(root, walk);
    } else if (findVisibleNode(before, root) != null) {
      walk.reportNode(root, before.getNode(root), null);
    }
    return walk.next;
  }

  private final class Walk implements DocumentView.Visitor {
    private final int limit;
    private final Consumer<Change> consumer;

    /** The path to the first node, as far as it is not walked yet. */
    private final Set<Id> remainingPath = new HashSet<>();

    @Nullable Id next;

    /** If {@code start} was deleted or has left the subtree since, some changes are repeated. */
    Walk(Id start, int limit, Consumer<Change> consumer) {
      this.limit = limit;
      this.consumer = consumer;
      remainingPath.add(root);
      for (Id id = isInSubtree.test(start) ? start : root;
          !id.equals(root);
          id = Objects.requireNonNull(after.getNode(id).parent())) {
        if (findVisibleNode(after, id) != null) {
          remainingPath.add(id);
        }
      }
    }

    @Override
    public boolean enterNode(NodeView node, int depth) {
      if (next == null && reportedKeys.size() >= limit) {
        next = node.id();
      }
      if (next != null || (!remainingPath.isEmpty() && !remainingPath.remove(node.id()))) {
        return false;
      }
      NodeView former = findVisibleNode(before, node.id());
      if (remainingPath.isEmpty()) {
        if (node.parent() != null) {
          reportRemovals(new Gap(node.parent(), node.id()));
        }
        if (reorderedNodes.remove(node.id()) || !node.equals(former)) {
          reportNode(node.id(), former, node);
        }
        if (former != null) {
          listResolvedConflicts(node).forEach(this::reportChange);
          if (printedDifferences != null) {
            if (node.id().equals(root)) {
              printedDifferences.listGoverningChanges(former, node).forEach(this::reportChange);
            }
            printedDifferences.findDerivedChange(former, node).ifPresent(this::reportChange);
          }
        }
      }
      boolean isEntered = entersNode.test(node);
      if (former != null && isEntered) {
        compareChildren(node.id());
      }
      return isEntered;
    }

    @Override
    public void leaveNode(NodeView node, int depth) {
      if (next == null && remainingPath.isEmpty()) {
        reportRemovals(new Gap(node.id(), null));
      }
    }

    private void reportChange(Change change) {
      if (reportedKeys.add(
          new ChangeKey(
              change.node(),
              change.kind(),
              change.attribute(),
              change.kind() == Change.Kind.RESOLVED ? change.before() : ""))) {
        consumer.accept(change);
      }
    }

    private void reportRemovals(Gap gap) {
      Deque<Id> pending = new ArrayDeque<>(removedChildren.getOrDefault(gap, List.of()));
      while (!pending.isEmpty()) {
        Id id = pending.pop();
        NodeView node = findVisibleNode(after, id);
        // A node that has moved within the subtree is reported at its new position.
        if (node == null || !isInSubtree.test(id)) {
          reportNode(id, before.getNode(id), node);
        }
        if (node == null && isSplitOrJoined(id)) {
          pending.addAll(before.getChildren(id));
        }
      }
    }

    /** The changes of a node include those of the nodes that it was split from or joined to. */
    private void reportNode(Id id, @Nullable NodeView former, @Nullable NodeView node) {
      List<Change> changes = new ArrayList<>(after.listChangesSince(before, List.of(id)));
      changes.removeIf(Comparison.this::isMoveWithoutEffect);
      Change remainder = findRemainder(id, former, node, changes);
      if (remainder != null) {
        changes.add(remainder);
      }
      for (Change change : changes) {
        reportChange(change);
        if (isSplitOrJoin(change) && id.equals(change.node())) {
          reportMovesPastPart(Objects.requireNonNull(change.source()));
        }
      }
    }

    /** The walk skips an equal child list, though a child may have passed content of a part. */
    private void reportMovesPastPart(Id parent) {
      NodeView node = findVisibleNode(after, parent);
      if (node != null
          && findVisibleNode(before, parent) != null
          && isInSubtree.test(parent)
          && entersNode.test(node)
          && after.getChildren(parent).equals(before.getChildren(parent))) {
        for (Id child : findReorderedChildren(parent)) {
          reportNode(child, before.getNode(child), after.getNode(child));
        }
      }
    }
  }

  /**
   * Returns the visible difference of a node that {@code changes} do not account for, or null. They
   * name what authors did, which may have been done to a node that neither state shows, as when a
   * part is split off and then deleted.
   */
  private @Nullable Change findRemainder(
      Id id, @Nullable NodeView former, @Nullable NodeView node, List<Change> changes) {
    if (former != null && node != null) {
      boolean isNamed =
          changes.stream()
              .anyMatch(
                  change ->
                      isSplitOrJoin(change)
                          ? id.equals(change.node()) || id.equals(change.source())
                          : change.kind() == Change.Kind.TEXT && id.equals(change.node()));
      return isNamed || former.text().equals(node.text())
          ? null
          : Change.createTextChange(id, former.text(), former.marks(), node.text(), node.marks());
    }
    Id parent = node == null || id.equals(root) ? null : node.parent();
    boolean isInNewSubtree =
        parent != null && findVisibleNode(before, parent) == null && !isSplitOrJoined(parent);
    return isInNewSubtree || changes.stream().anyMatch(change -> id.equals(change.node()))
        ? null
        : new Change(
            id, node == null ? Change.Kind.DELETED : Change.Kind.INSERTED, null, "", "", null);
  }

  /** Returns the conflicts of {@code node} that were closed without a change of the shown value. */
  private List<Change> listResolvedConflicts(NodeView node) {
    List<Change> changes = new ArrayList<>(0);
    for (Conflict conflict : before.getValueConflicts(node.id())) {
      List<String> values =
          conflict.sides().stream()
              .map(side -> Objects.requireNonNullElse(side.value(), ""))
              .toList();
      String shown = values.getFirst();
      boolean isKept =
          switch (conflict.kind()) {
            case CONCURRENT_LABEL -> node.label().equals(shown);
            case CONCURRENT_ATTRIBUTE -> shown.equals(node.attributes().get(conflict.attribute()));
            default -> hasOnlyShownText(node, conflict, values);
          };
      if (isKept
          && after.getValueConflicts(node.id()).stream()
              .flatMap(open -> open.sides().stream())
              .noneMatch(side -> side.entry().equals(conflict.sides().getLast().entry()))) {
        changes.add(
            new Change(
                node.id(),
                Change.Kind.RESOLVED,
                conflict.attribute(),
                String.join(SIDE_SEPARATOR, values.subList(1, values.size())),
                shown,
                null,
                joinHiddenMarks(conflict),
                conflict.sides().getFirst().marks()));
      }
    }
    return changes;
  }

  /**
   * Returns the marks of the hidden sides, in a text that joins them by {@link #SIDE_SEPARATOR}.
   */
  private static List<Mark> joinHiddenMarks(Conflict conflict) {
    List<Mark> marks = new ArrayList<>();
    int offset = 0;
    for (Conflict.Side side : conflict.sides().subList(1, conflict.sides().size())) {
      for (Mark mark : side.marks()) {
        marks.add(mark.shift(offset));
      }
      offset += Objects.requireNonNullElse(side.value(), "").length() + SIDE_SEPARATOR.length();
    }
    return marks;
  }

  /** A side that was chosen may contain the text that was shown. */
  private boolean hasOnlyShownText(NodeView node, Conflict conflict, List<String> values) {
    String former = before.getNode(node.id()).text();
    boolean hasEqualSides = values.stream().distinct().count() < values.size();
    return (!hasEqualSides || node.marks().equals(before.getNode(node.id()).marks()))
        && node.text().contains(former.substring(conflict.from(), conflict.to()))
        && values.stream()
            .allMatch(value -> former.contains(value) || !node.text().contains(value));
  }

  private boolean isSplitOrJoined(Id id) {
    return after.listChangesSince(before, List.of(id)).stream()
        .anyMatch(change -> isSplitOrJoin(change) && id.equals(change.node()));
  }

  private static boolean isSplitOrJoin(Change change) {
    return change.kind() == Change.Kind.SPLIT || change.kind() == Change.Kind.JOINED;
  }

  private void compareChildren(Id parent) {
    List<Id> formerChildren = before.getChildren(parent);
    List<Id> children = formerChildren.isEmpty() ? formerChildren : after.getChildren(parent);
    if (children.equals(formerChildren)) {
      return;
    }
    Set<Id> remaining = new HashSet<>(children);

    List<Id> removed = new ArrayList<>();
    for (Id child : formerChildren) {
      if (remaining.contains(child)) {

        moveRemovals(removed, new Gap(parent, child));
      } else {
        removed.add(child);
      }
    }
    moveRemovals(removed, new Gap(parent, null));
    reorderedNodes.addAll(findReorderedChildren(parent));
  }

  /** A node that was moved away and back has another key, but the same position. */
  private boolean isMoveWithoutEffect(Change change) {
    NodeView former =
        change.kind() == Change.Kind.MOVED ? findVisibleNode(before, change.node()) : null;
    Id parent = former == null ? null : former.parent();
    return parent != null
        && parent.equals(after.findParent(change.node()))
        && !findReorderedChildren(parent).contains(change.node());
  }

  private Set<Id> findReorderedChildren(Id parent) {
    return reorderedChildrenByParent.computeIfAbsent(
        parent, _ -> ChildOrder.findReorderedChildren(before, after, parent));
  }

  private void moveRemovals(List<Id> removed, Gap gap) {
    if (!removed.isEmpty()) {
      removedChildren.put(gap, List.copyOf(removed));
      removed.clear();
    }
  }
}
