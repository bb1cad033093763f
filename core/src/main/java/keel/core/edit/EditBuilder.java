package keel.core.edit;

import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import keel.core.DocumentView;
import keel.core.Edit;
import keel.core.Id;
import keel.core.InvalidOperationException;
import keel.core.Mark;
import keel.core.NodePlanner;
import keel.core.NodeState;
import keel.core.Operation;
import keel.core.codec.InverseDecoder;
import keel.core.codec.InverseEncoder;
import keel.core.conflict.RowCopies;
import keel.core.edit.context.Arguments;
import keel.core.edit.context.BaseVersion;
import keel.core.edit.context.BoundaryCopies;
import keel.core.edit.context.EditContext;
import keel.core.edit.context.TextCursor;
import keel.core.edit.context.UndoHistory;
import keel.core.edit.text.CursorOperations;
import keel.core.edit.text.EditRevisions;
import keel.core.edit.text.MarkOperations;
import keel.core.edit.text.MarkSnapshot;
import keel.core.edit.text.RevisionCache;
import keel.core.edit.text.SideOperations;
import keel.core.edit.text.SideWithdrawal;
import keel.core.edit.text.TextConflictResolver;
import keel.core.edit.text.TextOperations;
import keel.core.edit.text.TextReverter;
import keel.core.edit.text.UnseenMarks;
import keel.core.edit.tree.ClosedConflicts;
import keel.core.edit.tree.ConditionRecorder;
import keel.core.edit.tree.DeleteOperations;
import keel.core.edit.tree.InsertOperations;
import keel.core.edit.tree.JoinOperations;
import keel.core.edit.tree.KeepMarkers;
import keel.core.edit.tree.MoveConflictResolver;
import keel.core.edit.tree.MoveOperations;
import keel.core.edit.tree.OrderRecorder;
import keel.core.edit.tree.SplitOperations;
import keel.core.edit.tree.TreeEntries;
import keel.core.edit.tree.ValueOperations;
import keel.core.history.Releases;
import keel.core.ot.IndexedIntegrator;
import keel.core.paragraph.NodeText;
import keel.core.paragraph.NodeViews;
import keel.core.state.Entry;
import keel.core.state.Inverse;
import keel.core.state.Node;
import keel.core.state.NodeTable;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;
import keel.core.state.VersionVector;
import keel.core.table.command.EntryPinner;
import keel.core.table.command.RestoredSpans;
import keel.core.table.command.SpanDivider;
import keel.core.table.command.TableSummaries;
import keel.core.text.Words;
import keel.core.tree.ChildLists;
import keel.core.tree.Joins;
import keel.core.tree.TreeResolver;
import keel.core.tree.TreeSummary;
import org.jspecify.annotations.Nullable;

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
      UndoHistory undoHistory,
      DocumentView view,
      TableSummaries tables) {}

  private final MoveOperations moves;
  private final JoinOperations joins;
  private final InsertOperations inserts;
  private final DeleteOperations deletes;
  private final SplitOperations splits;
  private final ValueOperations values;
  private final MarkOperations marks;
  private final TextOperations texts;
  private final CursorOperations cursors;
  private final SideOperations sides;
  private final TextReverter textReverter;
  private final ConflictOperations conflicts;
  private final SideWithdrawal withdrawal;
  private final EditRevisions revisions;
  private final EntryPinner pinner;
  private final SlotRecorder slots;
  private final ReversalRecorder reversals;
  private final ClosedConflicts closedConflicts;
  private final EditContext edit;
  private final Workspace workspace;

  /** That of the splice or split which is the only operation. */
  private @Nullable String cursor;

  private List<Operation> requestedOperations = List.of();

  /** Starts the next edit of the site at {@code siteIndex}, and advances the version as it goes. */
  public EditBuilder(Workspace workspace, int siteIndex, long timestamp) {
    edit =
        new EditContext(
            workspace.nodes(), workspace.version(), workspace.integrator(), siteIndex, timestamp);
    this.workspace = workspace;
    pinner = new EntryPinner(workspace.view(), workspace.tables());
    slots = new SlotRecorder(edit, workspace.view(), workspace.tables());
    reversals = new ReversalRecorder(edit);
    closedConflicts = new ClosedConflicts(edit);
    TreeEntries entries = new TreeEntries(edit, workspace.tree(), workspace.summary());
    deletes = new DeleteOperations(edit, workspace.tree(), entries);
    moves = new MoveOperations(edit, workspace.tree(), entries, deletes);
    joins = new JoinOperations(edit, moves, deletes);
    values = new ValueOperations(edit);
    inserts = new InsertOperations(edit, workspace.tree(), workspace.summary(), moves);
    splits = new SplitOperations(edit, workspace.tree(), entries, moves, joins);
    revisions = new EditRevisions(edit, workspace.revisions());
    marks = new MarkOperations(edit, revisions);
    sides = new SideOperations(edit);
    texts = new TextOperations(edit, revisions, marks, sides);
    cursors = new CursorOperations(edit, revisions, texts, marks);
    workspace.revisions().cursors.removeAbortedStates(workspace.version());
    textReverter = new TextReverter(edit, texts, marks, sides, this::applyInverse);
    conflicts =
        new ConflictOperations(
            edit,
            new ChoiceRecorder(edit),
            values,
            new MoveConflictResolver(edit, moves),
            new TextConflictResolver(
                edit, texts, marks, sides, this::splitText, this::separateText, this::joinText));
    withdrawal = new SideWithdrawal(edit, conflicts.texts());
  }

  /** Call it before the operations. */
  public void setWallClock(long wallClockMillis) {
    edit.setWallClock(wallClockMillis);
  }

  /** Has a large insert run {@code committer} between its parts, so that few nodes are objects. */
  public void setPartCommitter(Runnable committer) {
    inserts.partCommitter = committer;
  }

  /** Applies {@code operations}. After an exception, the caller rolls the transaction back. */
  public void applyOperations(String author, List<Operation> operations) {
    if (!operations.isEmpty() && operations.getFirst() instanceof Operation.Splice splice) {
      texts.reserveIds(splice.insert());
    }
    cursor = cursors.selectCursor(operations);
    requestedOperations = operations;
    edit.requestingAuthor =
        id ->
            edit.isNew(id)
                || (edit.isOwnSite(id)
                    && author.equals(workspace.undoHistory().findAuthor(edit.sites.unpack(id))));
    BaseVersion baseVersion = null;
    if (!operations.isEmpty() && operations.getLast() instanceof Operation.Base base) {
      revisions.seenTexts = base.texts();
      baseVersion =
          base.version() == null
              ? null
              : new BaseVersion(edit, base.version(), base.ownEdits(), workspace.undoHistory());
    }
    for (Operation operation : operations) {
      if (operation instanceof Operation.Splice splice) {
        new UnseenMarks(edit, revisions, marks).checkRevision(splice, baseVersion);
      }
    }
    for (Operation operation : operations) {
      if (operation instanceof Operation.Undo undo) {
        textReverter.extendSidesForDigits(findInverses(undo.edit()));
      }
    }
    SpanDivider divider = new SpanDivider(workspace.view(), workspace.tables());
    for (Operation requested : operations) {
      if (!SpanDivider.maySeparateRows(requested)) {
        divideSpans(author, divider);
      }
      if (baseVersion != null) {
        repeatSeenSplits(baseVersion.listRequiredParts(requested));
      }
      edit.baseVersion =
          switch (requested) {
            case Operation.Insert _, Operation.Move _, Operation.Delete _ -> baseVersion;
            default -> null;
          };
      Operation operation =
          baseVersion == null
              ? requested
              : baseVersion.transformOperation(requested, this::getActiveNode);
      if (operation instanceof Operation.Splice splice) {
        new UnseenMarks(edit, revisions, marks).checkUnversioned(splice, baseVersion);
      }
      for (Operation pin : pinner.listPins(operation)) {
        edit.runWithoutInverses(() -> applyOperation(author, pin));
      }
      divider.recordSpans(operation);
      applyWithImpliedChanges(author, operation);
    }
    divideSpans(author, divider);
    textReverter.reportSkippedParagraphs();
    sides.closeDeferredSides();
    ConditionRecorder conditions =
        new ConditionRecorder(edit, workspace.tree(), closedConflicts, baseVersion);
    conditions.recordChanges();
    OrderRecorder.recordOrder(edit, operations, conditions, this::finishTexts);
    reversals.removeOutdatedRecords();
    slots.recordSlots(operations, baseVersion, this::finishTexts);
  }

  /** As after a concurrent edit, the undo of this one leaves the splits. */
  private void repeatSeenSplits(List<Node> parts) {
    edit.baseVersion = null;
    edit.requestVersion = null;
    edit.runWithoutInverses(() -> parts.forEach(splits::activatePart));
  }

  /** The copies have the present content, whatever the author of the request saw. */
  private void divideSpans(String author, SpanDivider divider) {
    for (Operation change : divider.takeChanges()) {
      edit.baseVersion = null;
      edit.requestVersion = null;
      applyWithImpliedChanges(author, change);
    }
  }

  private void applyWithImpliedChanges(String author, Operation operation) {
    for (Operation change : new MergedCells(edit, workspace.view()).listImpliedChanges(operation)) {
      applyOperation(author, change);
    }
    applyOperation(author, operation);
  }

  private void applyOperation(String author, Operation operation) {
    switch (operation) {
      case Operation.Base _ -> {}
      case Operation.Splice splice -> spliceText(splice);
      case Operation.Insert insert -> {
        if (insert.parent() == null) {
          inserts.insertRoot(insert.content());
        } else {
          inserts.insertSubtree(
              getActiveNode(insert.parent()), insert.position(), insert.content());
        }
      }
      case Operation.Move move -> moveNode(move);
      case Operation.Delete delete -> deleteNode(edit.getNode(delete.node()));
      case Operation.Restore restore -> {
        Node node = getActiveNode(restore.node());
        List<Id> restoredEntries =
            new MergedCells(edit, workspace.view()).listRestoredEntries(node);
        // It could not rejoin a deleted host, nor from the other parent that it gets if its own
        // is joined too.
        if (Joins.isJoined(edit.nodes, node)
            && edit.nodes.isVisible(Joins.findHost(edit.nodes, node))
            && !Joins.isJoined(edit.nodes, edit.nodes.getOwner(node.placement))) {
          separateText(node);
        } else {
          moves.restoreInHost(node, () -> moves.restoreNode(node));
        }
        moves.confirmPosition(node);
        restoreSpanRows(restoredEntries);
      }
      case Operation.Relabel relabel ->
          values.setLabel(
              getActiveNode(relabel.node()),
              Arguments.checkText("label", relabel.label()),
              relabel.previous());
      case Operation.SetAttribute set ->
          values.setAttribute(
              getActiveNode(set.node()),
              Arguments.checkName("name", set.name()),
              set.value() == null ? null : Arguments.checkText("value", set.value()),
              set.previous());
      case Operation.Split split ->
          splits.splitChildren(edit.getNode(split.node()), edit.getNode(split.at()), split.label());
      case Operation.SplitText split -> applyTextSplit(split);
      case Operation.JoinText join ->
          joinText(edit.getNode(join.node()), edit.getNode(join.target()));
      case Operation.AddMark add ->
          marks.addMark(edit.getNode(add.node()), add.mark(), add.revision());
      case Operation.RemoveMark remove ->
          marks.removeMark(
              edit.getNode(remove.node()),
              remove.from(),
              remove.to(),
              remove.type(),
              remove.revision());
      case Operation.Dismiss dismiss -> conflicts.dismissConflict(dismiss.conflict());
      case Operation.Resolve resolve ->
          conflicts.resolveConflict(resolve.conflict(), resolve.side());
      case Operation.ResolveText resolve -> conflicts.resolveText(resolve);
      case Operation.MarkRepetition mark -> conflicts.markRepetition(mark);
      case Operation.RecordStatements(List<String> statements) ->
          statements.forEach(
              each ->
                  edit.insertEntry(
                      workspace.summary().rootId, new Entry.Statement(edit.createId(), each)));
      case Operation.Annotate(Id node, String content) ->
          edit.insertEntry(edit.getNode(node).id, new Entry.Statement(edit.createId(), content));
      case Operation.AttachContent(byte[] content) -> edit.recordContent(content);
      case Operation.IssueRelease release -> issueRelease(release, author);
      case Operation.Undo undo -> undoEdit(undo.edit(), author);
      case Operation.Revert revert -> revertEdits(revert);
      // A change would show the outdated copy of a merged cell again.
      case Operation.Replace replace
          when RowCopies.isOmitted(edit.nodes, edit.getNode(replace.node())) -> {}
      case Operation.Replace(Id node, NodePlanner replacement) ->
          replacement
              .planOperations(NodeViews.createView(edit.nodes, edit.getNode(node), null))
              .forEach(step -> applyOperation(author, step));
    }
    workspace.tree().resolve();
  }

  /** A retained part of an undone split shows only its children, so its former content stays. */
  private void deleteNode(Node node) {
    if (node.state == NodeState.RETAINED && splits.isSeenUndone(node)) {
      ChildLists.getVisibleChildren(edit.nodes, node)
          .forEach(child -> deleteNode(edit.nodes.getNode(child)));
    } else {
      deletes.deleteNode(splits.activatePart(node));
    }
  }

  /** Values that leave their table are moved too, so they survive a deletion of their column. */
  private void moveNode(Operation.Move move) {
    Node node = getActiveNode(move.node());
    Node parent = getActiveNode(move.parent());
    boolean changesTable = pinner.changesTable(move);
    List<Long> key = move.formerKey();
    moves.moveNode(
        node, parent, move.position(), key == null ? null : OrderKeys.packKey(key, edit.sites));
    if (changesTable) {
      pinner.listFilledEntries(move.node()).forEach(id -> moves.renewPlacement(edit.getNode(id)));
    }
  }

  /** Completes the texts that were changed so far, after which the builder holds no node. */
  public void finishTexts() {
    sides.closeDeferredSides();
    MarkSnapshot.finishTexts(edit);
    textReverter.reset();
  }

  public Edit finish(long wallClockMillis, String author) {
    conflicts.choices().finishDismissals();
    MarkSnapshot.finishTexts(edit);
    return edit.finish(wallClockMillis, Arguments.checkText("author", author));
  }

  /** Returns the ids of the new nodes, in the order of the operations and in preorder. */
  public List<Id> getCreatedNodes() {
    return edit.createdNodes;
  }

  /** Returns what a later undo of this edit needs, for the {@link UndoHistory}. */
  public byte[] encodeInverses() {
    return InverseEncoder.encode(
        edit.inverses, edit.sites, edit.getLatestId() + 1 - edit.getFirstId());
  }

  /** The marker takes the edit's last id, so that id names both. */
  private void issueRelease(Operation.IssueRelease release, String author) {
    String name =
        readReleases()
            .checkNewName(Arguments.checkText("name", release.name()), release.ignoredReleases());
    edit.insertEntry(
        workspace.summary().rootId,
        new Entry.ReleaseMarker(
            edit.createId(),
            name,
            author,
            release.timeMillis(),
            release.version().getDigest(),
            release.sha256(),
            release.conflictCount()));
    edit.recordVersion(release.version());
    edit.recordContent(release.content());
  }

  private Releases readReleases() {
    return new Releases(edit.nodes.getNode(workspace.summary().rootId), edit.sites);
  }

  private void applyTextSplit(Operation.SplitText split) {
    Node node = edit.getNode(split.node());
    Runnable ownSplit = cursors.planOwnSplit(node, cursor, splits::splitText);
    if (ownSplit == null) {
      splitText(texts.findSplitPoint(node, split.offset(), split.revision()));
    } else {
      textReverter.changeBreak(ownSplit, /* storesMerge= */ false);
    }
  }

  private void splitText(TextCursor cursor) {
    textReverter.changeBreak(() -> splits.splitText(cursor));
  }

  /** Its undo is a new join: a merge would treat the former one as concurrent with this edit. */
  private void separateText(Node node) {
    long family = Objects.requireNonNull(Joins.findJoin(edit.nodes, node)).family();
    textReverter.changeBreak(
        () -> {
          edit.runWithoutInverses(() -> moves.restoreNode(node));
          edit.inverses.add(new Inverse.JoinText(node.id, family));
        });
  }

  private void joinText(Node node, Node target) {
    NodeText text = joins.findTextBeforeUnseenWord(node, target);
    if (text != null) {
      spliceText(
          new Operation.Splice(
              edit.sites.unpack(text.getNode().id), text.getCharacters().length(), 0, " ", null));
    }
    textReverter.changeBreak(() -> joins.joinText(node, target));
  }

  private Node getActiveNode(Id id) {
    return splits.activatePart(edit.getNode(id));
  }

  /** The typed characters take the first ids, by which a client finds them. */
  private void spliceText(Operation.Splice splice) {
    Node node = edit.getNode(splice.node());
    for (Mark mark : splice.insertedMarks()) {
      Arguments.checkMarkRange(
          splice.insert(), Math.max(0, mark.from()), Math.min(splice.insert().length(), mark.to()));
    }
    if (revisions.isOfUndonePart(node, splice.revision())) {
      spliceUndonePart(node, splice);
      return;
    }
    // A revision of a paragraph names characters, which the undo of its split has not changed.
    if (splice.revision() == null || node.textFamily == node.id) {
      splits.activatePart(node);
    }
    KeepMarkers keeps = new KeepMarkers(edit);
    if (!splice.insert().isEmpty()) {
      keeps.findDeletedEmptyBlock(node).ifPresent(moves::restoreNode);
    }
    boolean isFirstText =
        (splice.offset() == 0 || keeps.isRevivedByOther(node))
            && !splice.insert().isEmpty()
            && keeps.prepareChange(node, true);
    new UnseenMarks(edit, revisions, marks).hideChanges(node, splice);
    marks.divideMarksAtBreak(node, splice);
    if (cursor == null) {
      texts.spliceText(node, splice);
    } else {
      cursors.spliceText(node, splice, cursor);
    }
    new BoundaryCopies(edit).renewForText(node);
    if (isFirstText) {
      keeps.setKept(node, true);
    }
  }

  /** The author saw {@code part} undone and empty, so a space keeps its own first word apart. */
  private void spliceUndonePart(Node part, Operation.Splice splice) {
    Arguments.checkRange("", splice.offset(), (long) splice.offset() + splice.deleteCount());
    String insert = splice.insert();
    String text = insert + NodeText.of(edit.nodes, splits.activatePart(part)).getCharacters();
    boolean fusesWords =
        Words.findStart(text, insert.length()) < insert.length()
            && Words.findEnd(text, insert.length()) > insert.length();
    spliceText(
        new Operation.Splice(
            splice.node(), 0, 0, insert, null, null, null, splice.insertedMarks()));
    if (fusesWords) {
      spliceText(new Operation.Splice(splice.node(), insert.length(), 0, " ", null));
    }
  }

  /**
   * Several engineers can share a workstation, so its content is the undoing author's only if it is
   * no newer than the undone edit, or is known to have that author.
   */
  private void undoEdit(Id undone, String author) {
    UndoHistory history = workspace.undoHistory();
    List<Inverse> inverses = findInverses(undone);
    readReleases().checkRevertible(undone);
    int firstCounter = undone.counter() - history.countIds(undone, edit.sites) + 1;
    edit.includesUndoneEdit =
        packedId -> {
          Id id = edit.sites.unpack(packedId);
          return id.site() == undone.site() && id.counter() >= firstCounter;
        };
    edit.isInUndoneEdit =
        edit.includesUndoneEdit.and(id -> PackedIds.getCounter(id) <= undone.counter());
    String undoneAuthor = history.findAuthor(undone);
    edit.undoingAuthor =
        packedId -> {
          Id id = edit.sites.unpack(packedId);
          String name = history.findAuthor(id);
          return edit.hasSpent(packedId)
              || (id.site() == undone.site() && id.counter() <= undone.counter())
              || (name != null && (name.equals(author) || name.equals(undoneAuthor)));
        };
    CopiedCellReverter copiedCells =
        new CopiedCellReverter(edit, workspace.view(), workspace.tables(), inverses);
    applyInverses(inverses, List.of(inverses.size()), List.of(undone));
    copiedCells.reportOutdatedCopies();
  }

  /** Reverts the last edit first. Each has as many {@code inverses} as {@code editSizes} says. */
  private void applyInverses(
      List<Inverse> inverses, List<Integer> editSizes, List<@Nullable Id> editIds) {
    Set<Inverse> remaining = Collections.newSetFromMap(new IdentityHashMap<>());
    remaining.addAll(
        textReverter.startUndo(
            withdrawal.withdrawSides(
                closedConflicts.takeRecords(inverses),
                id ->
                    workspace
                        .undoHistory()
                        .isUndoneBy(requestedOperations, edit.sites.unpack(id), edit.sites))));
    List<Inverse> applied = new ArrayList<>();
    int end = inverses.size();
    for (int index = editSizes.size() - 1; index >= 0; index--) {
      int size = editSizes.get(index);
      List<Inverse> steps =
          inverses.subList(end - size, end).stream().filter(remaining::contains).toList();
      slots.addUndoneEdit(editIds.get(index), steps);
      reversals.startReversal(editIds.get(index), steps);
      applied.addAll(revertEdit(steps).reversed());
      reversals.finishReversal();
      end -= size;
    }
    for (Inverse inverse : applied.reversed()) {
      if (inverse instanceof Inverse.RevertDelete
          || inverse instanceof Inverse.RevertMove
          || inverse instanceof Inverse.RepeatMove) {
        moves.confirmPosition(edit.nodes.getNode(inverse.node()));
      }
    }
  }

  /** Applies the {@code inverses} of one edit, and returns those that no table has rejected. */
  private List<Inverse> revertEdit(List<Inverse> inverses) {
    MergedCells mergedCells = new MergedCells(edit, workspace.view());
    List<Inverse> changes = new ArrayList<>(inverses);
    changes.removeIf(
        each ->
            each instanceof Inverse.RevertEntry change
                && (change.entry() instanceof Entry.SlotRecord
                    || Inverse.isReadByUndo(change.entry())));
    List<Inverse> steps =
        new RenewedEntries(edit.nodes)
            .removeOutdatedRenewals(mergedCells.skipUnsafeTables(changes));
    List<Id> restoredEntries = mergedCells.listRestoredEntries(steps);
    textReverter.startEdit(steps);
    steps.reversed().forEach(this::applyInverse);
    restoreSpanRows(restoredEntries);
    return steps;
  }

  private void restoreSpanRows(List<Id> restoredEntries) {
    RestoredSpans.restoreRows(
            workspace.view(), restoredEntries, change -> applyOperation("", change))
        .forEach(entry -> edit.reportSkipped(edit.sites.pack(entry)));
  }

  private void revertEdits(Operation.Revert revert) {
    edit.includesUndoneEdit = id -> revert.isReverted().test(edit.sites.unpack(id));
    edit.isInUndoneEdit = edit.includesUndoneEdit;
    edit.undoingAuthor = id -> edit.hasSpent(id) || edit.includesUndoneEdit.test(id);
    List<Inverse> inverses = InverseDecoder.decode(revert.inverses(), edit.sites);
    textReverter.extendSidesForDigits(inverses);
    CopiedCellReverter copiedCells =
        new CopiedCellReverter(edit, workspace.view(), workspace.tables(), inverses);
    applyInverses(inverses, revert.editSizes(), revert.editIds());
    copiedCells.updateCopies(operation -> applyOperation("", operation));
    copiedCells.reportOutdatedCopies();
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

  private void applyInverse(Inverse inverse) {
    Node node = edit.nodes.getNode(inverse.node());
    switch (inverse) {
      case Inverse.DeleteNode _, Inverse.RepeatDelete _ when textReverter.hasUnrestoredText(node) ->
          edit.reportSkipped(node.id);
      case Inverse.DeleteNode _ -> reportDeletion(node, deletes.revertInsert(node));
      case Inverse.RevertDelete delete ->
          moves.restoreInHost(
              node, delete.timestamp(), () -> reportUndo(node, deletes.revertDelete(node, delete)));
      case Inverse.RepeatDelete delete -> reportDeletion(node, deletes.repeatDelete(node, delete));
      case Inverse.RepeatMove move ->
          reportUndo(
              node,
              moves.repeatMove(
                  move.state() == NodeState.LIVE ? node : splits.activatePart(node), move));
      case Inverse.SeparateText _ -> {
        moves.separateInHost(node, () -> joins.separateText(node));
        reportUndo(node, !Joins.isJoined(edit.nodes, node));
      }
      case Inverse.RevertMove move -> revertMove(node, move);
      case Inverse.RemoveSplit _ -> reportUndo(node, revertSplit(node));
      case Inverse.RepeatSplit _ -> reportUndo(node, splits.repeatSplit(node));
      case Inverse.JoinText join -> revertTextSplit(node, join.family());
      case Inverse.RevertValues change -> reportUndo(node, values.revertValues(node, change));
      case Inverse.RevertSplice splice -> textReverter.revertSplice(node, splice);
      case Inverse.RevertBreak change -> textReverter.revertBreak(node, change);
      case Inverse.RevertResize resize -> textReverter.revertResize(node, resize);
      case Inverse.RevertMark mark ->
          textReverter.revertMark(node, mark.markup(), mark.wasInserted());
      case Inverse.RevertEntry change ->
          setEntryPresent(node, change.entry(), !change.wasInserted());
      case Inverse.Skipped _, Inverse.RevertSideChange _ -> {}
    }
  }

  private void reportDeletion(Node node, boolean isApplied) {
    reportUndo(node, isApplied);
    if (!isApplied && node.state == NodeState.LIVE) {
      textReverter.repeatMovedRemoval(node);
    }
  }

  private void reportUndo(Node node, boolean isApplied) {
    if (!isApplied) {
      edit.reportSkipped(node.id);
    }
  }

  private void setEntryPresent(Node node, Entry entry, boolean isPresent) {
    switch (entry) {
      case Entry.TextSides side -> textReverter.revertSide(node, side, isPresent);
      case Entry.KeepMarker _ -> {
        KeepMarkers keeps = new KeepMarkers(edit);
        if (keeps.prepareChange(node, isPresent)) {
          keeps.setKept(node, isPresent);
        }
      }
      case Entry.Choice choice -> conflicts.choices().setChoicePresent(node, choice, isPresent);
      default -> conflicts.setDismissed(node, ((Entry.Dismissal) entry).fingerprint(), isPresent);
    }
  }

  /** If the split stays, so do the children that this undo has just taken out of {@code part}. */
  private void revertTextSplit(Node part, long family) {
    if (splits.removeSplit(part)
        || (!splits.hasForeignLabel(part) && joins.rejoinText(part, family))) {
      return;
    }
    edit.reportSkipped(part.id);
    for (Inverse inverse : List.copyOf(edit.inverses)) {
      if (part.state == NodeState.LIVE
          && inverse instanceof Inverse.RepeatMove move
          && move.target().family() == part.childFamily) {
        moves.repeatMove(edit.nodes.getNode(move.node()), move);
      }
    }
  }

  private boolean revertSplit(Node part) {
    if (!splits.emptyPermanentHalf(part)) {
      return splits.removeSplit(part);
    }
    deletes.deleteNode(part);
    return true;
  }

  private void revertMove(Node node, Inverse.RevertMove move) {
    boolean isReverted = moves.revertMove(node, move);
    if (move.joinFamily() != PackedIds.NONE && node.placement.hasSamePosition(move.previous())) {
      joins.rejoinText(node, move.joinFamily());
    } else {
      reportUndo(node, isReverted);
    }
  }
}
