package keel.core.edit;

import java.util.List;
import keel.core.Edit;
import keel.core.Id;
import keel.core.InvalidOperationException;
import keel.core.Operation;
import keel.core.codec.InverseDecoder;
import keel.core.codec.InverseEncoder;
import keel.core.ot.IndexedIntegrator;
import keel.core.state.EntryKind;
import keel.core.state.Inverse;
import keel.core.state.Node;
import keel.core.state.NodeTable;
import keel.core.state.PackedIds;
import keel.core.state.VersionVector;
import keel.core.tree.TreeResolver;
import keel.core.tree.TreeSummary;
import keel.core.tree.UndoneSplits;

/** Builds one local edit. Each operation is applied at once, so the next one sees its result. */
public final class EditBuilder {
  /** The parts of a document that an edit works on. */
  public record Workspace(
      NodeTable nodes,
      VersionVector version,
      TreeSummary summary,
      TreeResolver tree,
      IndexedIntegrator integrator,
      RevisionCache revisions,
      UndoHistory undoHistory) {}

  private final MoveOperations moves;
  private final JoinOperations joins;
  private final InsertOperations inserts;
  private final SplitReverter splits;
  private final ValueOperations values;
  private final MarkOperations marks;
  private final TextOperations texts;
  private final EditContext edit;
  private final Workspace workspace;

  /** Starts the next edit of the site at {@code siteIndex}, and advances the version as it goes. */
  public EditBuilder(Workspace workspace, int siteIndex, long timestamp) {
    edit =
        new EditContext(
            workspace.nodes(), workspace.version(), workspace.integrator(), siteIndex, timestamp);
    this.workspace = workspace;
    moves = new MoveOperations(edit, workspace.tree(), workspace.summary());
    joins = new JoinOperations(edit, moves);
    values = new ValueOperations(edit);
    inserts = new InsertOperations(edit, workspace.tree(), workspace.summary(), moves, joins);
    splits = new SplitReverter(edit, moves, values);
    marks = new MarkOperations(edit, workspace.revisions());
    texts = new TextOperations(edit, workspace.revisions(), marks);
  }

  /** Applies {@code operation}. After an exception, the caller rolls the transaction back. */
  public void applyOperation(Operation operation) {
    switch (operation) {
      case Operation.Splice splice ->
          texts.spliceText(
              edit.getNode(splice.node()),
              splice.offset(),
              splice.deleteCount(),
              splice.insert(),
              splice.revision());
      case Operation.Insert insert -> {
        if (insert.parent() == null) {
          inserts.insertRoot(insert.content());
        } else {
          inserts.insertSubtree(edit.getNode(insert.parent()), insert.position(), insert.content());
        }
      }
      case Operation.Move move ->
          moves.moveNode(edit.getNode(move.node()), edit.getNode(move.parent()), move.position());
      case Operation.Delete delete -> deleteNode(edit.getNode(delete.node()));
      case Operation.Restore restore -> moves.restoreNode(edit.getNode(restore.node()));
      case Operation.Relabel relabel ->
          values.setValue(
              edit.getNode(relabel.node()),
              EntryKind.LABEL,
              "",
              Arguments.checkText("label", relabel.label()));
      case Operation.SetAttribute set ->
          values.setValue(
              edit.getNode(set.node()),
              EntryKind.ATTRIBUTE,
              Arguments.checkName("name", set.name()),
              set.value() == null ? null : Arguments.checkText("value", set.value()));
      case Operation.Split split ->
          inserts.splitChildren(
              edit.getNode(split.node()), edit.getNode(split.at()), split.label());
      case Operation.SplitText split ->
          inserts.splitText(
              texts.findCursor(edit.getNode(split.node()), split.offset(), split.revision()));
      case Operation.JoinText join ->
          joins.joinText(edit.getNode(join.node()), edit.getNode(join.target()));
      case Operation.AddMark add ->
          marks.addMark(edit.getNode(add.node()), add.mark(), add.revision());
      case Operation.RemoveMark remove ->
          marks.removeMark(
              edit.getNode(remove.node()),
              remove.from(),
              remove.to(),
              remove.type(),
              remove.revision());
      case Operation.Dismiss dismiss -> values.dismissConflict(dismiss.conflict());
      case Operation.Undo undo -> applyInverses(findInverses(undo.edit()));
    }
  }

  public Edit finish(long wallClockMillis, String author) {
    return edit.finish(wallClockMillis, Arguments.checkText("author", author));
  }

  /** Returns the ids of the new nodes, in the order of the operations and in preorder. */
  public List<Id> getCreatedNodes() {
    return edit.createdNodes;
  }

  /** Returns what a later undo of this edit needs, for the {@link UndoHistory}. */
  public byte[] encodeInverses() {
    return InverseEncoder.encode(edit.inverses, edit.sites);
  }

  private void deleteNode(Node node) {
    if (UndoneSplits.hasAttribute(node)) { // It was restored, and is an ordinary section now.
      values.setValue(node, EntryKind.ATTRIBUTE, UndoneSplits.ATTRIBUTE, null);
    }
    moves.deleteNode(node);
  }

  /** A store may outlive an edit that was lost with a damaged log, so the version decides. */
  private List<Inverse> findInverses(Id id) {
    byte[] inverses =
        workspace.version().contains(id) ? workspace.undoHistory().findInverses(id) : null;
    if (inverses == null) {
      throw new InvalidOperationException(
          InvalidOperationException.Code.UNKNOWN_EDIT,
          "edit " + id + " was not made on this peer, or is too old to be undone");
    }
    return InverseDecoder.decode(inverses, edit.sites);
  }

  private void applyInverses(List<Inverse> inverses) {
    inverses.reversed().forEach(this::applyInverse);
  }

  private void applyInverse(Inverse inverse) {
    Node node = edit.nodes.getNode(inverse.node());
    switch (inverse) {
      case Inverse.DeleteNode _ -> moves.deleteUnlessExtended(node, List.of());
      case Inverse.RestoreNode _ -> moves.revertDelete(node);
      case Inverse.SeparateText _ -> joins.separateText(node);
      case Inverse.RevertMove move -> revertMove(node, move);
      case Inverse.JoinChildren _ -> splits.joinChildren(node);
      case Inverse.SplitChildren split -> repeatSplit(split);
      case Inverse.JoinText join -> joins.rejoinText(node, join.family());
      case Inverse.RevertValue value ->
          values.revertValue(node, value.kind(), value.name(), value.value(), value.previous());
      case Inverse.RevertSplice splice ->
          texts.revertSplice(node, splice.removed(), splice.inserted());
      case Inverse.RevertMark mark -> marks.revertMark(node, mark.markup(), mark.wasInserted());
    }
  }

  /** Its undo is that of a new split: the children and their keys may have changed by then. */
  private void repeatSplit(Inverse.SplitChildren split) {
    Node half = edit.nodes.getNode(split.node());
    Runnable redo = () -> splits.repeatSplit(half, () -> applyInverses(split.steps()));
    if (splits.canRepeatSplit(half, split.steps()) && !edit.captureInverses(redo).isEmpty()) {
      edit.inverses.add(new Inverse.JoinChildren(split.node()));
    }
  }

  private void revertMove(Node node, Inverse.RevertMove move) {
    if (!moves.revertMove(node, move)) {
      return;
    }
    if (move.joinFamily() != PackedIds.NONE) {
      joins.rejoinText(node, move.joinFamily());
    } else if (!move.deleteMarkers().isEmpty()) {
      moves.deleteUnlessExtended(node, move.deleteMarkers());
    }
  }
}
