package keel.core.edit;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import keel.core.Conflict;
import keel.core.Id;
import keel.core.NodeState;
import keel.core.conflict.ChoiceConflicts;
import keel.core.conflict.ConflictFinder;
import keel.core.edit.context.EditContext;
import keel.core.edit.tree.ValueOperations;
import keel.core.state.ChoiceOutcome;
import keel.core.state.Dismissals;
import keel.core.state.Entry;
import keel.core.state.Entry.Choice;
import keel.core.state.EntryKind;
import keel.core.state.Inverse;
import keel.core.state.Node;
import keel.core.state.PackedIds;

/**
 * Writes a {@link Choice} for each conflict that an edit closes. That of a text conflict is a
 * {@link keel.core.text.Confirmations confirmation} instead, which also competes with typing.
 */
final class ChoiceRecorder {
  /** A choice matters until each concurrent one has arrived, so a node keeps only the latest. */
  private static final int MAX_CLOSED_CONFLICT_COUNT = 32;

  /** {@code states} has those of the conflict's nodes when it was dismissed. */
  private record PendingDismissal(Conflict conflict, Long2ObjectMap<NodeState> states) {}

  private final EditContext edit;
  private final List<PendingDismissal> pendingDismissals = new ArrayList<>(0);

  ChoiceRecorder(EditContext edit) {
    this.edit = edit;
  }

  /** Call it after the side at {@code sideIndex} has been applied. */
  void recordResolution(Node node, Conflict conflict, int sideIndex) {
    String name = Objects.requireNonNullElse(conflict.attribute(), "");
    insertChoice(
        conflict,
        switch (conflict.kind()) {
          case CONCURRENT_LABEL -> readValue(node, ChoiceOutcome.Type.LABEL, EntryKind.LABEL, name);
          case CONCURRENT_ATTRIBUTE ->
              readValue(node, ChoiceOutcome.Type.ATTRIBUTE, EntryKind.ATTRIBUTE, name);
          case CONCURRENT_MOVE, REJECTED_MOVE ->
              new ChoiceOutcome(
                  ChoiceOutcome.Type.POSITION,
                  sideIndex,
                  "",
                  "",
                  node.placement.family(),
                  node.placement.key());
          case CONCURRENT_SPLIT ->
              new ChoiceOutcome(
                  ChoiceOutcome.Type.PART_ATTRIBUTE, 0, name, "", PackedIds.NONE, null);
          case CHANGED_ORDER ->
              new ChoiceOutcome(
                  ChoiceOutcome.Type.REORDERING, edit.nodes.getOwner(node.placement).id);
          default ->
              throw new IllegalArgumentException(
                  "kind " + conflict.kind() + " has no side to apply");
        });
  }

  void recordDismissal(Node node, Conflict conflict) {
    switch (conflict.kind()) {
      case CONCURRENT_LABEL, CONCURRENT_ATTRIBUTE, CONCURRENT_MOVE ->
          recordResolution(node, conflict, 0);
      // No side of it has the position that is in effect.
      case REJECTED_MOVE -> recordResolution(node, conflict, Integer.MAX_VALUE);
      default -> {
        Long2ObjectMap<NodeState> states = new Long2ObjectLinkedOpenHashMap<>();
        Stream.concat(
                Stream.of(conflict.node()), conflict.sides().stream().map(Conflict.Side::target))
            .filter(Objects::nonNull)
            .map(edit::getNode)
            .forEach(each -> states.put(each.id, each.state));
        pendingDismissals.add(new PendingDismissal(conflict, states));
      }
    }
  }

  /** A deletion or restoration that follows a dismissal in its edit is part of the choice. */
  void finishDismissals() {
    pendingDismissals.forEach(each -> insertChoice(each.conflict(), findOutcome(each)));
    pendingDismissals.clear();
  }

  /** Undoes or redoes {@code choice}, which an earlier redo may have given another id. */
  void setChoicePresent(Node node, Choice choice, boolean isPresent) {
    for (Choice other : node.<Choice>getList(EntryKind.CHOICE)) {
      if (other.fingerprint() == choice.fingerprint()
          && other.timestamp() == choice.timestamp()
          && other.outcome().agreesWith(choice.outcome())) {
        edit.removeEntry(node.id, other.id());
      }
    }
    Choice copy =
        new Choice(edit.createId(), choice.timestamp(), choice.fingerprint(), choice.outcome());
    if (isPresent) {
      edit.insertEntry(node.id, copy);
    }
    edit.inverses.add(new Inverse.RevertEntry(node.id, copy, isPresent));
  }

  private static ChoiceOutcome readValue(
      Node node, ChoiceOutcome.Type type, EntryKind kind, String name) {
    Entry.Value shown = ValueOperations.listValues(node, kind, name).getFirst();
    return new ChoiceOutcome(type, 0, name, shown.value(), shown.origin(), null);
  }

  private ChoiceOutcome findOutcome(PendingDismissal dismissal) {
    for (Long2ObjectMap.Entry<NodeState> before : dismissal.states().long2ObjectEntrySet()) {
      NodeState state = edit.nodes.getNode(before.getLongKey()).state;
      if (state != before.getValue()) {
        return new ChoiceOutcome(
            state == NodeState.LIVE ? ChoiceOutcome.Type.RESTORATION : ChoiceOutcome.Type.DELETION,
            before.getLongKey());
      }
    }
    return new ChoiceOutcome(ChoiceOutcome.Type.NO_CHANGE, PackedIds.NONE);
  }

  private void insertChoice(Conflict conflict, ChoiceOutcome outcome) {
    Node node = edit.getNode(conflict.node());
    pruneChoices(node);
    long fingerprint = Dismissals.getFingerprint(conflict);
    setChoicePresent(node, new Choice(PackedIds.NONE, edit.timestamp, fingerprint, outcome), true);
  }

  /** Keeps each choice that is a side of an open conflict. */
  private void pruneChoices(Node node) {
    List<List<Choice>> groups = ChoiceConflicts.listGroups(node);
    if (groups.size() < MAX_CLOSED_CONFLICT_COUNT) {
      return;
    }
    List<Id> listedIds =
        ConflictFinder.findOpen(edit.nodes, node).stream()
            .flatMap(conflict -> conflict.sides().stream().map(Conflict.Side::entry))
            .toList();
    groups.stream()
        .filter(group -> !listedIds.contains(edit.sites.unpack(group.getFirst().id())))
        .sorted(Comparator.comparingLong(group -> -group.getFirst().timestamp()))
        .skip(MAX_CLOSED_CONFLICT_COUNT - 1)
        .flatMap(List::stream)
        .forEach(choice -> edit.removeEntry(node.id, choice.id()));
  }
}
