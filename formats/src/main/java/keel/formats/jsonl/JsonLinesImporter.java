package keel.formats.jsonl;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.io.JsonEOFException;
import java.io.CharConversionException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import keel.core.Id;
import keel.core.Mark;
import keel.core.NodeContent;
import keel.core.NodeState;
import keel.formats.importer.ImportException;
import keel.formats.importer.ImportedManual;
import keel.formats.json.JsonReader;
import keel.formats.presentation.Grids;
import keel.formats.presentation.Role;
import keel.formats.xml.ConflictNotes;
import keel.formats.xml.InlineContent;
import keel.formats.xml.Reserved;
import org.jspecify.annotations.Nullable;

/**
 * Builds a manual from one JSON object a line, in preorder, in one pass and without recursion.
 * Lines whose {@code state} is {@code deleted} go to the memory area and may name any earlier line
 * as their parent.
 */
public final class JsonLinesImporter {
  private static final int MAX_EMPTY_COLUMN_COUNT = 9999;
  private static final String FIELDS =
      "id, key, parent, type, label, text, attributes, marks, state, joinedTo, conflicts, index, column, emptyColumnCount";

  private record Line(
      @Nullable String id,
      @Nullable String parent,
      @Nullable String column,
      int emptyColumnCount,
      Node node) {}

  private record Node(
      NodeContent content, int lineNumber, NodeState state, boolean isJoined, int index) {
    boolean isDeleted() {
      return state == NodeState.DELETED;
    }
  }

  private record DeletedChild(NodeContent parent, Node node) {}

  private final Path file;
  private final List<DeletedChild> deletedChildren = new ArrayList<>();
  private final Map<String, Node> nodesById = new HashMap<>();

  /** One instance of each type name. */
  private final Map<String, String> types = new HashMap<>();

  /** The latest visible node and its ancestors, the root last. */
  private final Deque<Node> ancestors = new ArrayDeque<>();

  private final Set<NodeContent> deletedRoots = Collections.newSetFromMap(new IdentityHashMap<>());
  private final Set<NodeContent> retainedNodes = Collections.newSetFromMap(new IdentityHashMap<>());
  private final Deque<NodeContent> retainedRoots = new ArrayDeque<>();
  private int lineNumber = 1;

  private JsonLinesImporter(Path file) {
    this.file = file;
  }

  /** Reads {@code input}; {@code file} is its name in error messages. */
  public static ImportedManual readManual(Path file, InputStream input) throws IOException {
    return new JsonLinesImporter(file).readLines(input);
  }

  private ImportedManual readLines(InputStream input) throws IOException {
    boolean isInsideLine = false;
    try (JsonReader reader = new JsonReader(input)) {
      while (reader.nextDocument()) {
        isInsideLine = true;
        lineNumber = reader.getLineNumber();
        addNode(readLine(reader));
        isInsideLine = false;
      }
    } catch (JsonProcessingException e) {
      // The parser notices an unclosed object on a later line; the object's own line is the cause.
      if (!isInsideLine && !(e instanceof JsonEOFException) && e.getLocation() != null) {
        lineNumber = e.getLocation().getLineNr();
      }
      throw createError(JsonReader.describeError(e));
    } catch (CharConversionException e) {
      throw createError("invalid character encoding: " + e.getMessage());
    }
    if (ancestors.isEmpty()) {
      throw createError("the file has no nodes, expected at least the root");
    }
    deletedChildren.sort(Comparator.comparingInt(child -> child.node.index));
    for (DeletedChild child : deletedChildren) {
      List<NodeContent> siblings = child.parent.children();
      siblings.add(Math.clamp(child.node.index, 0, siblings.size()), child.node.content);
    }
    markRetainedSubtrees();
    assignAliases();
    NodeContent root = ancestors.getLast().content;
    return new ImportedManual(root, listDeletedIndexes(root));
  }

  private Line readLine(JsonReader reader) throws IOException {
    reader.expectObject();
    String id = null;
    String parent = null;
    String type = null;
    String label = "";
    String text = "";
    Map<String, String> attributes = Map.of();
    List<Mark> marks = List.of();
    List<DisputeJson.ParsedDispute> parsedDisputes = List.of();
    NodeState state = NodeState.LIVE;
    int index = Integer.MAX_VALUE;
    String column = null;
    int emptyColumnCount = 0;
    boolean isJoined = false;
    for (String name = reader.nextField(); name != null; name = reader.nextField()) {
      switch (name) {
        case "id", "key" -> {
          if (id != null) {
            throw createError("the line has both \"id\" and \"key\", expected one of them");
          }
          id = reader.readStringOrInteger();
        }
        case "parent" -> parent = reader.isNull() ? null : reader.readStringOrInteger();
        case "type" -> type = types.computeIfAbsent(NodeJson.readType(reader), key -> key);
        case "label" -> label = reader.readOptionalString();
        case "text" -> text = reader.readOptionalString();
        case "attributes" -> attributes = NodeJson.readAttributes(reader);
        case "marks" -> marks = NodeJson.readMarks(reader);
        case "conflicts" -> parsedDisputes = DisputeJson.readDisputes(reader);
        case "state" -> state = readState(reader);
        case "index" -> index = reader.readClampedInt();
        case "column" -> column = reader.readString();
        case "emptyColumnCount" ->
            emptyColumnCount = Math.clamp(reader.readClampedInt(), 0, MAX_EMPTY_COLUMN_COUNT);
        case "joinedTo" -> isJoined = !reader.readOptionalString().isEmpty();
        default -> throw reader.createUnknownFieldError(FIELDS);
      }
    }
    for (Mark mark : marks) {
      checkMark(mark, text);
    }
    if (!parsedDisputes.isEmpty()) {
      List<ConflictNotes.Dispute> disputes =
          parsedDisputes.stream().map(DisputeJson.ParsedDispute::dispute).toList();
      for (ConflictNotes.Dispute dispute : disputes) {
        for (InlineContent value : dispute.values()) {
          for (Mark mark : value.marks()) {
            checkMark(mark, value.text());
          }
        }
        if (!isBoundary(text, dispute.from())
            || !isBoundary(text, dispute.to())
            || dispute.from() > dispute.to()) {
          throw createError(
              "a conflict has from=%d, to=%d; expected 0 <= from <= to <= %d, outside surrogate pairs"
                  .formatted(dispute.from(), dispute.to(), text.length()));
        }
      }
      InlineContent shown = new InlineContent(text, marks);
      InlineContent annotated =
          ConflictNotes.annotateText(
              shown, parsedDisputes.stream().map(dispute -> dispute.resolveMarks(shown)).toList());
      text = annotated.text();
      marks = annotated.marks();
      label = ConflictNotes.annotateLabel(label, disputes);
    }
    NodeContent content =
        new NodeContent(
            reader.requireField("type", type),
            label,
            text,
            new TreeMap<>(attributes),
            marks,
            new ArrayList<>());
    return new Line(
        id,
        parent,
        column,
        emptyColumnCount,
        new Node(content, lineNumber, state, isJoined, index));
  }

  private static NodeState readState(JsonReader reader) throws IOException {
    String state = reader.readString();
    return switch (state) {
      case "live" -> NodeState.LIVE;
      case "retained" -> NodeState.RETAINED;
      case "deleted" -> NodeState.DELETED;
      default ->
          throw reader.createError(
              "is " + JsonReader.quoteValue(state) + ", expected live, retained or deleted");
    };
  }

  private void checkMark(Mark mark, String text) throws ImportException {
    if (mark.from() >= mark.to()
        || !isBoundary(text, mark.from())
        || !isBoundary(text, mark.to())) {
      throw createError(
          "a mark has from=%d, to=%d; expected 0 <= from < to <= %d, outside surrogate pairs"
              .formatted(mark.from(), mark.to(), text.length()));
    }
  }

  private static boolean isBoundary(String text, int offset) {
    return offset == text.length()
        || (offset >= 0
            && offset < text.length()
            && !Character.isLowSurrogate(text.charAt(offset)));
  }

  private void addNode(Line line) throws ImportException {
    Node node = line.node;
    if (line.id == null) {
      throw createError("the line has neither \"id\" nor \"key\"");
    }
    if (line.parent != null) {
      attachNode(line, line.parent);
    } else if (!ancestors.isEmpty()) {
      throw createError(
          "parent is null, but line " + ancestors.getLast().lineNumber + " is the root");
    } else if (node.isDeleted()) {
      throw createError("the root has the state \"deleted\"");
    } else if (node.state == NodeState.RETAINED) {
      retainedRoots.add(node.content);
    }
    Node earlier = nodesById.putIfAbsent(line.id, node);
    if (earlier != null) {
      throw createError(
          "id " + JsonReader.quoteValue(line.id) + " is also the id of line " + earlier.lineNumber);
    }
    if (!node.isDeleted()) {
      ancestors.push(node);
    }
  }

  @SuppressWarnings("ReferenceEquality") // Equal content does not make two lines one node.
  private void attachNode(Line line, String parentId) throws ImportException {
    Node node = line.node;
    Node parent = nodesById.get(parentId);
    if (parent == null) {
      throw createError(
          "parent " + JsonReader.quoteValue(parentId) + " is not the id of an earlier line");
    }
    if (node.isDeleted()) {
      if (!parent.isDeleted() || node.isJoined) { // A joined node does not return with its parent.
        deletedRoots.add(node.content);
      }
    } else if (parent.isDeleted()) {
      throw createError(
          "the node is visible, but its parent (line " + parent.lineNumber + ") is deleted");
    } else {
      while (ancestors.peek() != parent) {
        if (ancestors.poll() == null) {
          throw createError(
              "the lines are not in preorder: the subtree of the parent (line "
                  + parent.lineNumber
                  + ") has already ended");
        }
      }
    }
    if (Role.fromType(parent.content.type()) == Role.ROW
        && Role.fromType(node.content.type()) == Role.ENTRY
        && !node.isDeleted()) {
      keepColumn(line, parent);
    }
    if (node.state == NodeState.RETAINED) {
      retainedNodes.add(node.content);
      if (parent.state != NodeState.RETAINED) {
        retainedRoots.add(node.content);
      }
    }
    if (node.isDeleted()) {
      deletedChildren.add(new DeletedChild(parent.content, node));
    } else {
      parent.content.children().add(node.content);
    }
  }

  /** The deleted cells that decided the column of {@code cell} no longer do. */
  private void keepColumn(Line cell, Node row) {
    NodeContent content = cell.node.content;
    if (cell.column != null) {
      boolean isTableLive =
          ancestors.stream()
              .filter(ancestor -> !Grids.holdsCells(ancestor.content.type()))
              .limit(1)
              .allMatch(table -> table.state == NodeState.LIVE);
      RetainedImport.pinColumn(content, cell.column, isTableLive);
      row.content.children().addAll(RetainedImport.createFillers(content, cell.emptyColumnCount));
    } else if (row.state == NodeState.RETAINED) {
      RetainedImport.markUnknownColumn(content);
    }
  }

  private void markRetainedSubtrees() {
    while (!retainedRoots.isEmpty()) {
      NodeContent node = retainedRoots.pop();
      if (RetainedImport.canHoldNotice(node)) {
        RetainedImport.markIncomplete(node);
      } else {
        node.children().stream().filter(retainedNodes::contains).forEach(retainedRoots::add);
      }
    }
  }

  /** Every node gets a new id, so cross-references name their targets by an alias. */
  private void assignAliases() {
    nodesById.forEach(
        (_, node) -> {
          for (Mark mark : node.content.marks()) {
            String id = mark.attributes().getOrDefault(Reserved.TARGET, "");
            Node target = Id.parse(id) == null ? null : nodesById.get(id);
            if (target != null) {
              mark.attributes()
                  .put(
                      Reserved.TARGET,
                      target.content.attributes().computeIfAbsent(Reserved.ALIAS, _ -> "@" + id));
            }
          }
        });
  }

  private List<Integer> listDeletedIndexes(NodeContent root) {
    List<Integer> indexes = new ArrayList<>();
    Deque<NodeContent> pending = new ArrayDeque<>(List.of(root));
    for (int index = 0; indexes.size() < deletedRoots.size(); index++) {
      NodeContent node = pending.pop();
      if (deletedRoots.contains(node)) {
        indexes.add(index);
      }
      node.children().reversed().forEach(pending::push);
    }
    return indexes;
  }

  private ImportException createError(String cause) {
    return new ImportException(file, lineNumber, cause);
  }
}
