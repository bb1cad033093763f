package keel.core.edit;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import keel.core.Conflict;
import keel.core.Id;
import keel.core.InvalidOperationException;
import keel.core.Mark;
import keel.core.Operation;
import keel.core.conflict.ConditionRecord;
import keel.core.conflict.ConflictFinder;
import keel.core.edit.context.Arguments;
import keel.core.edit.context.EditContext;
import keel.core.edit.text.TextConflictResolver;
import keel.core.edit.tree.MoveConflictResolver;
import keel.core.edit.tree.ValueOperations;
import keel.core.state.Dismissals;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Inverse;
import keel.core.state.Node;
import keel.core.text.Words;
import org.jspecify.annotations.Nullable;

/** Dismisses conflicts and chooses their sides. An undo reopens them. */
record ConflictOperations(
    EditContext edit,
    ChoiceRecorder choices,
    ValueOperations values,
    MoveConflictResolver moves,
    TextConflictResolver texts) {

  /** Refuses a mark that exists, also if its conflict has been dismissed. */
  void markRepetition(Operation.MarkRepetition mark) {

    long first = edit.sites.pack(mark.firstEdit());
    long second = edit.sites.pack(mark.secondEdit());
    if (mark.nodes().stream()
        .flatMap(id -> edit.getNode(id).<Entry.Repetition>getList(EntryKind.REPETITION).stream())
        .anyMatch(
            pair ->
                pair.secondEdit() == second
                    || List.of(pair.firstEdit(), pair.secondEdit())
                        .containsAll(List.of(first, second)))) {
      throw Arguments.createBadRequest(
          "edit " + mark.secondEdit() + " is already marked as a repetition");
    }
    edit.insertEntry(
        edit.getNode(mark.nodes().getFirst()).id,
        new Entry.Repetition(edit.createId(), first, second));
  }

  /** Does nothing if the conflict has been closed meanwhile. */
  void dismissConflict(String conflictId) {
    Conflict conflict = findOpenConflict(conflictId);
    if (conflict == null) {
      return;
    }
    Node node = edit.getNode(conflict.node());
    if (conflict.kind() == Conflict.Kind.CONCURRENT_TEXT) {
      texts.resolveConflict(node, conflict, -1);
      return;
    }
    if (edit.nodes.getTextFamily(node).hasKind(EntryKind.WORD_CHANGE)) {
      edit.texts.openText(node); // Only this makes the dismissals of their conflicts obsolete.
    }
    List<Long> fingerprints =
        ConflictFinder.findAll(edit.nodes, node).stream().map(Dismissals::getFingerprint).toList();
    for (Entry.Dismissal dismissal : node.<Entry.Dismissal>getList(EntryKind.DISMISSAL)) {
      if (!fingerprints.contains(dismissal.fingerprint())
          && listWitnesses(node, dismissal).isEmpty()) {
        edit.removeEntry(node.id, dismissal.id());
      }
    }
    setDismissed(node, Dismissals.getFingerprint(conflict), true);
    choices.recordDismissal(node, conflict);
  }

  void resolveConflict(String conflictId, int sideIndex) {
    Conflict conflict = getOpenConflict(conflictId);
    if (sideIndex < 0 || sideIndex >= conflict.sides().size()) {
      throw Arguments.createBadRequest(
          "side=" + sideIndex + ", expected 0 to " + (conflict.sides().size() - 1));
    }
    Conflict.Side side = conflict.sides().get(sideIndex);
    Node node = edit.getNode(conflict.node());
    if (side.action() == Conflict.Action.CROSSING_MOVE) {
      dismissConflict(conflictId);
      moves.confirmMove(edit.getNode(Objects.requireNonNull(side.target())));
    } else if (conflict.kind() == Conflict.Kind.CHANGED_ORDER && sideIndex == 0) {
      dismissConflict(conflictId);
    } else if (conflict.kind() == Conflict.Kind.CONCURRENT_TEXT && side.value() != null) {
      texts.resolveConflict(node, conflict, sideIndex);
    } else {
      applySide(node, conflict, sideIndex);
      choices.recordResolution(node, conflict, sideIndex);
    }
  }

  void resolveText(Operation.ResolveText resolve) {
    Conflict conflict = getOpenConflict(resolve.conflict());
    if (conflict.kind() != Conflict.Kind.CONCURRENT_TEXT) {
      throw Arguments.createBadRequest(
          "conflict '" + conflict.id() + "' is not about a text; pass side instead of value");
    }
    String text = Arguments.checkText("value", resolve.text());
    if (text.contains(Words.UNKNOWN_TEXT)) {
      throw Arguments.createBadRequest(
          "value has " + Words.UNKNOWN_TEXT + ", which stands for text that is no longer kept");
    }
    List<Mark> marks = new ArrayList<>();
    for (Mark mark : resolve.marks()) {
      Arguments.checkMarkRange(text, mark.from(), mark.to());
      marks.add(
          new Mark(
              mark.from(),
              mark.to(),
              Arguments.checkName("mark type", mark.type()),
              Arguments.checkAttributes(mark.attributes())));
    }
    texts.resolveWithText(edit.getNode(conflict.node()), conflict, text, marks);
  }

  private void applySide(Node node, Conflict conflict, int sideIndex) {
    Conflict.Side side = conflict.sides().get(sideIndex);
    String value = side.value();
    if (conflict.kind() == Conflict.Kind.CHANGED_ORDER && side.action() == Conflict.Action.INSERT) {
      moves.restoreOrder(node);
    } else if (conflict.kind() == Conflict.Kind.CONCURRENT_MOVE
        || conflict.kind() == Conflict.Kind.REJECTED_MOVE) {
      moves.applyMove(node, conflict, side);
    } else if (conflict.kind() == Conflict.Kind.CONCURRENT_SPLIT
        && conflict.attribute() != null
        && side.action() == Conflict.Action.EDIT) {
      for (Conflict.Side part : conflict.sides().subList(0, sideIndex)) {
        values.setAttribute(edit.getNode(part.entry()), conflict.attribute(), value);
      }
    } else if (value == null) {
      throw Arguments.createBadRequest(
          "conflict '" + conflict.id() + "' has no value or position to choose; dismiss it");
    } else if (conflict.attribute() == null) {
      values.setLabel(node, value, null);
    } else {
      values.setAttribute(node, conflict.attribute(), value);
    }
  }

  void setDismissed(Node node, long fingerprint, boolean isDismissed) {
    for (Entry.Dismissal other : node.<Entry.Dismissal>getList(EntryKind.DISMISSAL)) {
      if (other.fingerprint() == fingerprint) {
        edit.removeEntry(node.id, other.id());
        listWitnesses(node, other).forEach(witness -> edit.removeEntry(node.id, witness.id()));
      }
    }
    Entry.Dismissal dismissal = new Entry.Dismissal(edit.createId(), fingerprint);
    if (isDismissed) {
      edit.insertEntry(node.id, dismissal);
    }
    edit.inverses.add(new Inverse.RevertEntry(node.id, dismissal, isDismissed));
  }

  /** Returns the records by which {@code dismissal} has closed a conflict of conditions. */
  private static List<ConditionRecord> listWitnesses(Node node, Entry.Dismissal dismissal) {
    return ConditionRecord.listRecords(node).stream()
        .filter(record -> record.origin() == dismissal.id())
        .toList();
  }

  private Conflict getOpenConflict(String conflictId) {
    Conflict conflict = findOpenConflict(conflictId);
    if (conflict == null) {
      throw createUnknownConflict("'" + conflictId + "' is closed, or has other sides now");
    }
    return conflict;
  }

  private @Nullable Conflict findOpenConflict(String conflictId) {
    Id nodeId = Conflict.parseNodeId(conflictId);
    if (nodeId == null) {
      throw createUnknownConflict("'" + conflictId + "' is not the id of a conflict");
    }
    return ConflictFinder.findOpen(edit.nodes, edit.getNode(nodeId)).stream()
        .filter(conflict -> conflict.id().equals(conflictId))
        .findFirst()
        .orElse(null);
  }

  private static InvalidOperationException createUnknownConflict(String message) {
    return new InvalidOperationException(InvalidOperationException.Code.UNKNOWN_CONFLICT, message);
  }
}
