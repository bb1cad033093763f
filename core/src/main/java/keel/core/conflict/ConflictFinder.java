package keel.core.conflict;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import keel.core.Conflict;
import keel.core.Id;
import keel.core.MergeRules;
import keel.core.NodeState;
import keel.core.paragraph.NodeText;
import keel.core.paragraph.WordChangeSides;
import keel.core.state.Dismissals;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.SiteTable;
import keel.core.tree.Candidates;
import keel.core.tree.Joins;
import org.jspecify.annotations.Nullable;

/** Computes the conflicts that name one node, from the state alone. */
public final class ConflictFinder {
  private final NodeSource nodes;
  private final SiteTable sites;
  private final Node node;
  private final NodeText text;

  /** If so, its host has the conflicts of its text, and its deletion hides no text. */
  private final boolean isJoined;

  private final List<Conflict> conflicts = new ArrayList<>();
  private final Map<String, Integer> idCounts = new HashMap<>(0);

  private ConflictFinder(NodeSource nodes, Node node) {
    this.nodes = nodes;
    this.sites = nodes.sites;
    this.node = node;
    text = NodeText.of(nodes, node);
    isJoined = Joins.isJoined(nodes, node);
  }

  /** Returns the conflicts of {@code node}, with the dismissed ones. */
  public static List<Conflict> findAll(NodeSource nodes, Node node) {
    ConflictFinder finder = new ConflictFinder(nodes, node);
    if (node.hasKind(EntryKind.REPETITION)) {
      finder.addRepetitionConflicts();
    }
    for (List<Conflict.Side> sides : Reversals.findConflictSides(nodes, node)) {
      finder.addConflict(Conflict.Kind.CONCURRENT_UNDO, sides);
    }
    if (node.isUndonePart()) {
      return finder.conflicts;
    }
    TreeConflicts tree = new TreeConflicts(nodes, finder.text, finder::addConflict);
    tree.addMoveConflicts();
    finder.addValueConflicts(EntryKind.LABEL);
    finder.addValueConflicts(EntryKind.ATTRIBUTE);
    if (!finder.isJoined) {
      finder.addTextConflicts();
      new SplitConflicts(nodes, finder.text, finder::addConflict).addConflicts();
      finder.addJoinConflict();
    }
    if (node.state == NodeState.DELETED) {
      tree.addLateEditConflict(finder.isJoined);
      if (AttributeScopes.hasConditionScope(node)
          && nodes.getRules().compareTo(MergeRules.FORMAT_5) >= 0) {
        finder.addScopeConflicts(ConditionPath.NAMES::contains);
      }
    } else if (node.state == NodeState.LIVE) {
      tree.addMoveAgainstDeleteConflict();
      tree.addLeftBehindConflicts();
    }
    if (node.state.isVisible()) {
      tree.addChangedOrderConflicts();
      OrderDetector.addConflict(nodes, finder.text, finder::addConflict);
      finder.addScopeConflicts(_ -> true);
      List<Conflict.Side> conditionSides =
          ConditionConflicts.findSides(nodes, finder.text.listMembers());
      if (!conditionSides.isEmpty()) {
        finder.addConflict(
            Conflict.Kind.CONCURRENT_CONDITION,
            ConditionPath.NAMES.getFirst(),
            0,
            0,
            conditionSides,
            0);
      }
      List<Conflict.Side> tableSides =
          TableConflicts.findSides(nodes, node, source -> hasLateEdit(nodes, source));
      if (!tableSides.isEmpty()) {
        finder.addConflict(Conflict.Kind.CONCURRENT_SPLIT, tableSides);
      }
      SlotConflicts.findSides(nodes, node, source -> hasLateEdit(nodes, source))
          .forEach(sides -> finder.addConflict(Conflict.Kind.CONCURRENT_SPLIT, sides));
    }
    if (!finder.isJoined) {
      tree.addUnseenRegroupingConflict();
    }
    finder.addChoiceConflicts();
    return finder.conflicts;
  }

  private static boolean hasLateEdit(NodeSource nodes, Node node) {
    return node.state == NodeState.DELETED
        && findAll(nodes, node).stream()
            .anyMatch(conflict -> conflict.kind() == Conflict.Kind.EDITED_WHILE_DELETED);
  }

  /** Returns whether {@code root} or a listed descendant has an open conflict of a late edit. */
  public static boolean hasOpenLateEdit(NodeSource nodes, Node root) {
    List<Node> stack = new ArrayList<>(List.of(root));
    while (!stack.isEmpty()) {
      Node node = stack.removeLast();
      if (node.state == NodeState.DELETED && !node.isUndonePart()) {
        ConflictFinder finder = new ConflictFinder(nodes, node);
        new TreeConflicts(nodes, finder.text, finder::addConflict)
            .addLateEditConflict(finder.isJoined);
        if (finder.conflicts.stream()
            .anyMatch(each -> !Dismissals.isDismissed(node, Dismissals.getFingerprint(each)))) {
          return true;
        }
      }
      for (int index = 0; index < node.getChildCount(); index++) {
        stack.add(nodes.getNode(node.getChild(index)));
      }
    }
    return false;
  }

  /** Returns the conflicts of {@code node} that nobody has dismissed. */
  public static List<Conflict> findOpen(NodeSource nodes, Node node) {
    List<Conflict> conflicts = findAll(nodes, node);
    conflicts.removeIf(
        conflict -> Dismissals.isDismissed(node, Dismissals.getFingerprint(conflict)));
    return conflicts;
  }

  /** Returns those of {@link #findOpen} over the label, attributes or text. */
  public static List<Conflict> findOpenValueConflicts(NodeSource nodes, Node node) {
    if (node.isUndonePart()
        || (node.textFamily == node.id && !mayHaveConflict(node, nodes.sites))) {
      return List.of();
    }
    ConflictFinder finder = new ConflictFinder(nodes, node);
    finder.addValueConflicts(EntryKind.LABEL);
    finder.addValueConflicts(EntryKind.ATTRIBUTE);
    if (!finder.isJoined) {
      finder.addTextConflicts();
    }
    finder.addChoiceConflicts();
    finder.conflicts.removeIf(
        conflict ->
            conflict.kind() == Conflict.Kind.CONCURRENT_MOVE
                || conflict.kind() == Conflict.Kind.CONCURRENT_CHOICE
                || Dismissals.isDismissed(node, Dismissals.getFingerprint(conflict)));
    return finder.conflicts;
  }

  /**
   * Returns true at least if a conflict names {@code node}, a member of its text family, or one of
   * its children for being under a retained node. Reads no other node, so it misses a node that has
   * only a conflict of conditions, and no record of them.
   */
  public static boolean mayHaveConflict(Node node, SiteTable sites) {
    if (node.state == NodeState.RETAINED
        || (node.mayHaveLateEdit && node.state == NodeState.DELETED)
        || node.hasKind(EntryKind.TEXT_BOUNDARY)
        || node.hasKind(EntryKind.CHILD_BOUNDARY)
        || node.hasKind(EntryKind.SPLIT)
        || (node.state.isVisible()
            && (node.hasKind(EntryKind.SEEN_ORDER) || !ConditionRecord.listRecords(node).isEmpty()))
        || node.<Entry.Crossing>getList(EntryKind.CROSSING).stream()
            .anyMatch(crossing -> crossing.cause() != Entry.Crossing.Cause.DEPARTURE)
        || node.hasDerivedText()
        || node.hasKind(EntryKind.TEXT_SIDE)
        || node.hasKind(EntryKind.REPETITION)
        || ChoiceConflicts.hasDisagreement(node)
        || (node.state.isVisible()
            && (!SeparatedInserts.listUnseenKeeps(node).isEmpty()
                || SeparatedInserts.mayHaveUndoneMove(node)))
        || TableConflicts.mayHaveConflict(node)
        || SlotConflicts.mayHaveConflict(node)
        || Reversals.hasDisagreement(node)
        || UndoneMoves.findOverriddenDestination(node) != null
        || (node.state.isVisible() && node.hasDeleteMarker())) {
      return true;
    }
    Entry[] entries = node.getEntries();
    if (node.getFirstPlacement().id() != node.placement.id()
        || Candidates.listLatestTargets(node).size() > 1) {
      return true;
    }
    for (int index = 1; index < entries.length; index++) {
      if (entries[index] instanceof Entry.Value value
          && entries[index - 1] instanceof Entry.Value previous
          && value.name().equals(previous.name())) {
        return true;
      }
    }
    return WordChangeSides.hasCollision(node, sites);
  }

  private void addScopeConflicts(Predicate<String> isSelectedName) {
    AttributeScopes.findConflictSides(nodes, node)
        .forEach(
            (name, sides) -> {
              if (isSelectedName.test(name)) {
                addConflict(Conflict.Kind.CONCURRENT_SPLIT, name, 0, 0, sides, 0);
              }
            });
  }

  /** Two copies of one directory can each mark the same pair. */
  private void addRepetitionConflicts() {
    node.<Entry.Repetition>getList(EntryKind.REPETITION).stream()
        .map(
            pair ->
                List.of(
                    createEditSide(pair.firstEdit(), null),
                    createEditSide(pair.secondEdit(), null)))
        .distinct()
        .forEach(sides -> addConflict(Conflict.Kind.REPEATED_REQUEST, sides));
  }

  /** Two choices that have each written a value or a move are already listed as those. */
  private void addChoiceConflicts() {
    if (!ChoiceConflicts.hasDisagreement(node)) {
      return;
    }
    for (ChoiceConflicts.Disagreement each : ChoiceConflicts.findDisagreements(nodes, node)) {
      if (each.kind() == Conflict.Kind.CONCURRENT_CHOICE
          || conflicts.stream()
              .noneMatch(
                  listed ->
                      listed.kind() == each.kind()
                          && Objects.equals(listed.attribute(), each.attribute())
                          && each.sides().stream().allMatch(side -> hasEqualSide(listed, side)))) {
        addConflict(each.kind(), each.attribute(), 0, 0, each.sides(), 0);
      }
    }
  }

  private static boolean hasEqualSide(Conflict conflict, Conflict.Side side) {
    return conflict.sides().stream()
        .anyMatch(
            other ->
                Objects.equals(other.value(), side.value())
                    && Objects.equals(other.target(), side.target()));
  }

  private void addValueConflicts(EntryKind kind) {
    List<Entry.Value> values = node.getValues(kind);
    int end;
    for (int start = 0; start < values.size(); start = end) {
      Entry.Value shown = values.get(start);
      List<Conflict.Side> sides = new ArrayList<>();
      boolean differs = false;
      for (end = start; end < values.size() && values.get(end).name().equals(shown.name()); end++) {
        Entry.Value value = values.get(end);
        // The author of a change has seen the initial value, so an undo to that is no conflict.
        if (!value.isInitial()) {
          sides.add(createEditSide(value.origin(), value.value()));
          differs |= !value.value().equals(shown.value());
        }
      }
      if (differs && kind == EntryKind.LABEL) {
        addConflict(Conflict.Kind.CONCURRENT_LABEL, sides);
      } else if (differs) {
        addConflict(Conflict.Kind.CONCURRENT_ATTRIBUTE, shown.name(), 0, 0, sides, 0);
      }
    }
  }

  private void addTextConflicts() {
    Node family = nodes.getTextFamily(node);
    for (TextConflict conflict : TextConflicts.findOpen(nodes, node)) {
      TextConflict.Span span = conflict.spans().getFirst();
      addConflict(
          Conflict.Kind.CONCURRENT_TEXT,
          null,
          span.from(),
          span.to(),
          SideTypists.createSides(nodes, family, conflict),
          conflict.hashContent());
    }
  }

  private void addJoinConflict() {
    List<Conflict.Side> sides = JoinConflicts.findSides(nodes, text);
    if (!sides.isEmpty()) {
      addConflict(Conflict.Kind.CONCURRENT_JOIN, sides);
    }
  }

  private Conflict.Side createEditSide(long id, @Nullable String value) {
    return new Conflict.Side(Conflict.Action.EDIT, sites.unpack(id), value, null);
  }

  private void addConflict(Conflict.Kind kind, List<Conflict.Side> sides) {
    addConflict(kind, null, 0, 0, sides, 0);
  }

  private void addConflict(
      Conflict.Kind kind,
      @Nullable String attribute,
      int from,
      int to,
      List<Conflict.Side> sides,
      long contentHash) {
    Id nodeId = sites.unpack(node.id);
    long hash = (Dismissals.computeFingerprint(kind, sides) + contentHash) & Long.MAX_VALUE;
    String id =
        nodeId.toString() + Conflict.ID_SEPARATOR + Long.toString(hash, Character.MAX_RADIX);
    // The same changes can conflict in several ranges of a text.
    int repeatCount =
        kind == Conflict.Kind.CONCURRENT_TEXT ? idCounts.merge(id, 1, Integer::sum) - 1 : 0;
    id += "0".repeat(repeatCount);
    conflicts.add(new Conflict(id, kind, nodeId, attribute, from, to, List.copyOf(sides)));
  }
}
