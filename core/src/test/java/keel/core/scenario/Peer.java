package keel.core.scenario;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.StringTokenizer;
import java.util.stream.Collectors;
import keel.core.Conflict;
import keel.core.Edit;
import keel.core.Id;
import keel.core.Mark;
import keel.core.MemoryNodeStore;
import keel.core.NodeContent;
import keel.core.NodeState;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.Position;
import keel.core.document.Document;
import keel.core.document.DocumentSnapshot;
import keel.core.document.PendingEdit;
import keel.core.edit.context.UndoHistory;
import keel.core.history.KnownSides;
import keel.core.revert.RevertPlanner;

/**
 * A document that tests edit by node name. In the tree notation, {@code P(a'text' b*(c))} is a node
 * P with two children, of which a has a text and b is retained.
 */
final class Peer {
  final List<Edit> log = new ArrayList<>();
  final Random random;
  Document document;
  long clockMillis = 1000;

  /** A change takes effect at the next restart. */
  int deviceId;

  private final Map<String, Id> ids;
  private final int rank;
  private final Set<Id> heldEdits = new HashSet<>();
  private MemoryNodeStore store = MemoryNodeStore.EMPTY;
  private int startCount;

  /** Clocks are equal, so of two first edits the one with the higher {@code rank} is the later. */
  Peer(Map<String, Id> ids, int rank) {
    this.ids = ids;
    this.rank = rank;
    deviceId = rank + 1;
    random = new Random(rank);
    document = openDocument();
  }

  /**
   * Writes a checkpoint and reopens it, with the same device id and undo history and a new site id.
   */
  void restart() {
    UndoHistory undoHistory = document.getUndoHistory();
    restartWithoutUndoHistory();
    document.getUndoHistory().addAll(undoHistory);
  }

  void restartWithoutUndoHistory() {
    DocumentSnapshot snapshot = document.createSnapshot();
    store = store.withChanges(snapshot.encodeHeader(), snapshot.encodeChangedRecords());
    document = openDocument();
  }

  static void synchronize(List<Peer> peers) {
    peers.forEach(target -> peers.forEach(source -> target.receiveEdits(source.log)));
  }

  void receiveEdits(List<Edit> edits) {
    List<Edit> missing =
        edits.stream()
            .filter(edit -> heldEdits.add(edit.getId()))
            .map(edit -> Edit.parse(edit.bytes()))
            .toList();
    document.integrate(missing);
    log.addAll(missing);
  }

  PendingEdit commitEdit(List<Operation> operations) {
    return commitEdit("peer" + rank, operations);
  }

  PendingEdit commitEdit(String author, List<Operation> operations) {
    PendingEdit pending = document.prepareEdit(author, operations, clockMillis);
    pending.commit();
    log.add(pending.getEdit());
    heldEdits.add(pending.getEdit().getId());
    return pending;
  }

  /** Returns the id of the edit. */
  Id apply(Operation... operations) {
    return commitEdit(List.of(operations)).getEdit().getId();
  }

  Id getId(String name) {
    return Objects.requireNonNull(ids.get(name), name);
  }

  NodeView getNode(String name) {
    return document.getNode(getId(name));
  }

  String getText(String name) {
    return getNode(name).text();
  }

  String getRevision(String name) {
    return document.getRevision(getId(name));
  }

  /** Inserts the subtree {@code notation}; a null {@code parent} makes it the root. */
  Id insertNode(String parent, int index, String notation) {
    List<String> names = new ArrayList<>();
    NodeContent content = parseNode(new StringTokenizer(notation, "()' ", true), names).getFirst();
    return createNodes(
        parent == null
            ? new Operation.Insert(null, Position.LAST, content)
            : new Operation.Insert(getId(parent), getPosition(parent, index), content),
        names);
  }

  Id moveNode(String node, String parent, int index) {
    return apply(new Operation.Move(getId(node), getId(parent), getPosition(parent, index)));
  }

  Id deleteNode(String node) {
    return apply(new Operation.Delete(getId(node)));
  }

  Id restoreNode(String node) {
    return apply(new Operation.Restore(getId(node)));
  }

  Id relabelNode(String node, String label) {
    return apply(new Operation.Relabel(getId(node), label));
  }

  Id setAttribute(String node, String name, String value) {
    return apply(new Operation.SetAttribute(getId(node), name, value));
  }

  Id splitNode(String node, String at, String sibling) {
    return createNodes(new Operation.Split(getId(node), getId(at), sibling), List.of(sibling));
  }

  /** Splits before the first occurrence of {@code tail}. */
  Id splitText(String node, String tail, String sibling) {
    return createNodes(
        new Operation.SplitText(getId(node), getText(node).indexOf(tail), null), List.of(sibling));
  }

  Id joinText(String node, String target) {
    return apply(new Operation.JoinText(getId(node), getId(target)));
  }

  Id spliceText(String node, int offset, int deleteCount, String insert) {
    return apply(new Operation.Splice(getId(node), offset, deleteCount, insert, null));
  }

  Id replaceText(String node, String target, String replacement) {
    return spliceText(node, getText(node).indexOf(target), target.length(), replacement);
  }

  /** Makes one edit for each character. */
  void typeText(String node, int offset, String text) {
    for (int index = 0; index < text.length(); index++) {
      spliceText(node, offset + index, 0, text.substring(index, index + 1));
    }
  }

  Id addMark(String node, String target, String type) {
    int from = getText(node).indexOf(target);
    return apply(
        new Operation.AddMark(
            getId(node), new Mark(from, from + target.length(), type, Map.of()), null));
  }

  Id removeMark(String node, String target, String type) {
    int from = getText(node).indexOf(target);
    return apply(new Operation.RemoveMark(getId(node), from, from + target.length(), type, null));
  }

  Id undoEdit(Id edit) {
    return apply(new Operation.Undo(edit));
  }

  /** Reverts any peer's edits from the history, in one edit. */
  Id revertEdits(Id... edits) {
    RevertPlanner planner =
        document
            .createSnapshot()
            .startRevert(
                log.stream().filter(edit -> List.of(edits).contains(edit.getId())).toList());
    log.forEach(planner::addEdit);
    return commitEdit(planner.planOperations()).getEdit().getId();
  }

  /** Returns {@code type:text} for each mark. */
  List<Conflict.Side> readSides(Conflict conflict) {
    return readKnownSides(conflict).listCompleteSides();
  }

  KnownSides readKnownSides(Conflict conflict) {
    return document.createSnapshot().readSides(conflict, (_, consumer) -> log.forEach(consumer));
  }

  List<String> describeMarks(String name) {
    NodeView node = getNode(name);
    return node.marks().stream()
        .map(mark -> mark.type() + ":" + node.text().substring(mark.from(), mark.to()))
        .toList();
  }

  /** Returns {@code kind:node} for each open conflict. */
  List<String> describeConflicts() {
    return document.listConflicts().stream()
        .map(
            conflict ->
                conflict.kind().name().toLowerCase(Locale.ROOT) + ":" + getName(conflict.node()))
        .toList();
  }

  /** Returns all that a client can read. */
  List<Object> describeState() {
    List<Object> state =
        new ArrayList<>(
            List.of(
                document.getTreeHash(),
                document.getVersion().getDigest(),
                document.listConflicts()));
    document.walkSubtree(document.getRootId(), (node, _) -> state.add(node));
    document
        .listMemoryRoots()
        .forEach(root -> document.walkSubtree(root, (node, _) -> state.add(node)));
    return state;
  }

  String renderTree() {
    return renderNode(document.getRootId());
  }

  private String renderNode(Id id) {
    NodeView node = document.getNode(id);
    List<Id> children = document.getChildren(id);
    return (node.label().isEmpty() ? getName(id) : node.label())
        + (node.state() == NodeState.RETAINED ? "*" : "")
        + (node.text().isEmpty() ? "" : "'" + node.text() + "'")
        + (children.isEmpty()
            ? ""
            : children.stream().map(this::renderNode).collect(Collectors.joining(" ", "(", ")")));
  }

  private String getName(Id id) {
    return ids.keySet().stream().filter(name -> ids.get(name).equals(id)).findAny().orElse("_");
  }

  private Document openDocument() {
    long site = 1000L * (rank + 1) + startCount++;
    return Document.open(store, deviceId, () -> site << 1);
  }

  Position getPosition(String parent, int index) {
    return index == 0
        ? Position.FIRST
        : new Position.After(document.getChildren(getId(parent)).get(index - 1));
  }

  private Id createNodes(Operation operation, List<String> names) {
    PendingEdit edit = commitEdit(List.of(operation));
    for (int index = 0; index < names.size(); index++) {
      ids.put(names.get(index), edit.getCreated().get(index));
    }
    return edit.getEdit().getId();
  }

  /** Parses siblings up to a closing parenthesis, and adds their names in preorder. */
  private static List<NodeContent> parseNode(StringTokenizer tokens, List<String> names) {
    List<NodeContent> nodes = new ArrayList<>();
    while (tokens.hasMoreTokens()) {
      String token = tokens.nextToken();
      switch (token) {
        case ")" -> {
          return nodes;
        }
        case " " -> {}
        case "(" -> {
          NodeContent node = nodes.removeLast();
          nodes.add(
              new NodeContent(
                  node.type(),
                  node.label(),
                  node.text(),
                  Map.of(),
                  List.of(),
                  parseNode(tokens, names)));
        }
        case "'" -> {
          StringBuilder text = new StringBuilder();
          for (String part = tokens.nextToken(); !part.equals("'"); part = tokens.nextToken()) {
            text.append(part);
          }
          nodes.add(NodeContent.of("para", nodes.removeLast().label(), text.toString()));
        }
        default -> {
          names.add(token);
          nodes.add(NodeContent.of("section", token, ""));
        }
      }
    }
    return nodes;
  }
}
