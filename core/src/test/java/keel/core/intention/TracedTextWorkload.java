package keel.core.intention;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import keel.core.Conflict;
import keel.core.Edit;
import keel.core.Id;
import keel.core.InvalidOperationException;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.Position;
import keel.core.document.TextProvenance;
import keel.core.intention.Action.Kind;
import keel.core.view.CachingView;

/**
 * Every command that affects text, on paragraphs of unique tokens: splices, also against stale
 * revisions, splits, joins, moves, deletes, resolutions, and bursts that prune tombstones.
 */
abstract class TracedTextWorkload extends ParagraphWorkload {
  /** Replaces {@code deleteCount} characters at {@code offset} by {@code insert}. */
  record Splice(int offset, int deleteCount, String insert) {
    String applyTo(String text) {
      return text.substring(0, offset) + insert + text.substring(offset + deleteCount);
    }

    Operation toOperation(Id node, String revision) {
      return new Operation.Splice(node, offset, deleteCount, insert, revision);
    }
  }

  private record Read(NodeView paragraph, String revision) {}

  /** More removals than a short text keeps tombstones for. */
  private static final int BURST_REMOVAL_COUNT = 110;

  private final Map<Author, Read> readsByAuthor = new HashMap<>();
  private final BitSet staleActions = new BitSet();
  private final TokenRules rules =
      new TokenRules(this::listTokens, view -> history.listCompleteConflicts(view));

  /** Returns the parts of {@code text} that only one action types. */
  abstract List<String> listTokens(String text);

  /** Returns a splice of {@code text} that changes it. */
  abstract Splice planSplice(String text, RandomGenerator random);

  abstract int pickSplitOffset(String text, RandomGenerator random);

  /** Returns false if a join to a paragraph with {@code text} would destroy a token. */
  abstract boolean isJoinTarget(String text);

  @Override
  void editRandomly(Author author, RandomGenerator random) {
    List<NodeView> paragraphs = author.view.listNodes("para");
    if (paragraphs.isEmpty()) {
      return;
    }
    int index = random.nextInt(paragraphs.size());
    NodeView paragraph = paragraphs.get(index);
    Id id = paragraph.id();
    switch (random.nextInt(24)) {
      case 0, 1 -> splitParagraph(author, paragraph, pickSplitOffset(paragraph.text(), random));
      case 2, 3, 4 -> {
        if (index > 0 && isJoinTarget(paragraphs.get(index - 1).text())) {
          joinParagraph(author, paragraph);
        }
      }
      case 5 -> {
        Operation move = new Operation.Move(id, author.view.root, Position.LAST);
        history.perform(author, Kind.MOVE, id, "to the end", move);
      }
      case 6 -> {
        if (paragraphs.size() > 1) {
          history.perform(author, Kind.DELETE, id, "", new Operation.Delete(id));
        }
      }
      case 7 -> pruneTombstones(author, paragraph, random);
      case 8, 9, 10 -> resolveConflict(author, random);
      default -> typeText(author, paragraph, random);
    }
  }

  /** Edits {@code paragraph}, or the revision that a second client of the peer has read earlier. */
  final void typeText(Author author, NodeView paragraph, RandomGenerator random) {
    Read read = random.nextInt(3) == 0 ? readsByAuthor.remove(author) : null;
    if (read != null) {
      String text = read.paragraph.text();
      Splice splice = planSplice(text, random);
      Id id = read.paragraph.id();
      String description = splice + " of '" + text + "'";
      staleActions.set(history.actions.size());
      rules.recordSplice(
          history.perform(
              author, Kind.TYPE, id, description, splice.toOperation(id, read.revision)),
          text,
          splice.applyTo(text));
      return;
    }
    readsByAuthor.put(author, new Read(paragraph, author.document.getRevision(paragraph.id())));
    Splice splice = planSplice(paragraph.text(), random);
    rules.recordSplice(
        replaceText(
            author,
            paragraph.id(),
            splice.offset,
            splice.deleteCount,
            splice.insert,
            random.nextBoolean()),
        paragraph.text(),
        splice.applyTo(paragraph.text()));
  }

  final void resolveConflict(Author author, RandomGenerator random) {
    List<Conflict> conflicts = new ArrayList<>(author.view.conflicts);
    conflicts.removeIf(conflict -> conflict.kind() != Conflict.Kind.CONCURRENT_TEXT);
    if (!conflicts.isEmpty()) {
      Conflict conflict = pickElement(conflicts, random);
      int side = random.nextInt(conflict.sides().size());
      Operation resolution = new Operation.Resolve(conflict.id(), side);
      if (conflict.sides().get(side).value().contains(TokenRules.UNKNOWN_TEXT)) {
        checkRefusal(author, resolution);
        history.addCount("sides that cannot be chosen", 1);
        return;
      }
      Conflict complete =
          history.listCompleteConflicts(author.view).get(author.view.conflicts.indexOf(conflict));
      Action action =
          history.perform(author, Kind.TYPE, conflict.node(), "side " + side, resolution);
      rules.recordResolution(action, complete, side);
      String typed = readTypedText(author, action);
      if (!typed.isBlank()
          && history.hasAction(
              author.view, each -> each.kind() == Kind.SPLIT || each.kind() == Kind.JOIN)) {
        history.addCount("resolutions that type", 1);
        rules.recordRetyping(typed);
      }
    }
  }

  private static void checkRefusal(Author author, Operation resolution) {
    try {
      author.document.prepareEdit(author.name, List.of(resolution), 0).commit();
    } catch (InvalidOperationException refusal) {
      checkEqual(
          "refusal of a choice", InvalidOperationException.Code.BAD_REQUEST, refusal.getCode());
      checkEqual("refused choice", author.view.conflicts, author.document.listConflicts());
      return;
    }
    throw new Violation("choice of an incomplete side", resolution.toString());
  }

  /** Returns the characters that {@code action}, the latest of {@code author}, has created. */
  private static String readTypedText(Author author, Action action) {
    Edit edit = action.edits().getFirst();
    TextProvenance composition = new TextProvenance(new CachingView(author.document));
    List<NodeView> nodes = new ArrayList<>(author.view.nodes.values());
    nodes.addAll(author.view.deletedNodes.values());
    StringBuilder typed = new StringBuilder();
    for (NodeView node : nodes) {
      int offset = 0;
      for (TextProvenance.CharacterRun run : composition.listCharacterRuns(node.id())) {
        if (run.site() == edit.site() && Math.abs(run.start()) >= edit.firstCounter()) {
          typed.append(node.text(), offset, offset + run.length());
        }
        offset += run.length();
      }
    }
    return typed.toString();
  }

  static int countCodePoints(String text) {
    return text.codePointCount(0, text.length());
  }

  private void pruneTombstones(Author author, NodeView paragraph, RandomGenerator random) {
    if (!paragraph.text().isEmpty()) {
      String text = paragraph.text();
      int offset = text.offsetByCodePoints(0, random.nextInt(countCodePoints(text)));
      Splice removal = new Splice(offset, Character.charCount(text.codePointAt(offset)), "");
      history.performAndUndo(
          author,
          paragraph.id(),
          removal.toString(),
          removal.toOperation(paragraph.id(), null),
          BURST_REMOVAL_COUNT);
    }
  }

  @Override
  final boolean isStale(Action action) {
    return staleActions.get(action.getOriginal().index());
  }

  @Override
  final void checkView(View view) {
    rules.checkView(history, view);
  }
}
