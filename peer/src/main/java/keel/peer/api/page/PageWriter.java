package keel.peer.api.page;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import keel.core.Conflict;
import keel.core.DocumentView;
import keel.core.Id;
import keel.core.InvalidOperationException;
import keel.core.NodeState;
import keel.core.NodeView;
import keel.core.document.Document;
import keel.core.document.TextProvenance.CharacterRun;
import keel.core.table.Grid;
import keel.core.table.command.TablePlanner;
import keel.formats.json.Json;
import keel.formats.jsonl.NodeJson;
import keel.formats.presentation.Excerpts;
import keel.formats.presentation.ManualTree;
import keel.formats.presentation.Presenter;
import keel.formats.presentation.Role;
import keel.formats.presentation.TargetIndex;
import keel.peer.api.edit.BaseJson;
import org.jspecify.annotations.Nullable;

/**
 * Writes one page: a section's nodes with what an editor needs to change them. The page's size does
 * not depend on the length of its tables or the size of its subsections. Runs on the event loop, so
 * the result is the state after one event. docs/openapi.yaml describes the fields.
 */
public final class PageWriter {
  /** Subsections are shown as links if the section has more nodes than this in all. */
  private static final int MAX_EXPANDED_NODE_COUNT = 400;

  private static final Set<String> TABLE_TYPES = Set.of("table", "informaltable", "tgroup");
  private static final Set<String> ROW_TYPES = Set.of("row", "thead", "tbody", "tfoot");

  private final Document document;
  private final PageView view;

  /** Decides what is a section, and words excerpts. It resolves no imported reference. */
  private final Presenter structure;

  private final Map<Id, NodeView> writtenNodes = new LinkedHashMap<>();
  private final Set<Id> parentNodes = new HashSet<>();
  private final Set<Id> collapsedNodes = new HashSet<>();

  /** By text host, the requested nodes whose split was undone, and whose text it shows again. */
  private final Map<Id, List<Id>> undoneParts = new HashMap<>();

  private @Nullable Id pageSection;
  private final Map<Id, Grid.Row> gridRows = new HashMap<>();

  /**
   * @param focus the node with the cursor; windows open on it, and it is shown even if deleted
   * @param windowStarts for a node with a long child list, the index of the first child to show
   * @param windowSize the number of children to show of a list that is more than twice as long
   */
  public PageWriter(
      Document document, @Nullable Id focus, Map<Id, Integer> windowStarts, int windowSize) {
    this.document = document;
    view =
        new PageView(
            document, focus != null && isKnown(focus) ? focus : null, windowStarts, windowSize);
    structure = new Presenter(new ManualTree(view), () -> TargetIndex.EMPTY);
  }

  /** Returns the document, with the nodes of this page already decoded. */
  public DocumentView getView() {
    return view;
  }

  /**
   * Writes the presentations of the nodes that {@link #writePage} wrote. Any thread may call it.
   */
  public void writePresentations(JsonGenerator json, Presenter presenter) throws IOException {
    writtenNodes.values().forEach(presenter.tree::cacheNode);
    PresentationWriter writer = new PresentationWriter(json, presenter);
    json.writeArrayFieldStart("presentations");
    for (NodeView node : writtenNodes.values()) {
      writer.writeNode(
          node,
          parentNodes.contains(node.id()),
          collapsedNodes.contains(node.id()),
          node.id().equals(pageSection));
    }
    json.writeEndArray();
  }

  /**
   * Writes the warnings outside the page that govern it. The tree of {@code presenter} must have
   * whole child lists, which {@link #getView} has not.
   */
  public void writeInheritedWarnings(JsonGenerator json, Presenter presenter) throws IOException {
    new PresentationWriter(json, presenter)
        .writeInheritedWarnings(presenter.tree.getNode(Objects.requireNonNull(pageSection)));
  }

  /** Writes the section that holds {@code id}, and the nodes with text of {@code extraNodes}. */
  public void writePage(JsonGenerator json, Id id, List<Id> extraNodes) throws IOException {
    NodeView section = findSection(view.findTextHost(id));
    pageSection = section.id();
    for (Id extra : extraNodes) {
      if (isKnown(extra) && view.composition.isUndoneTextPart(extra)) {
        undoneParts.computeIfAbsent(view.findTextHost(extra), _ -> new ArrayList<>()).add(extra);
      }
    }
    json.writeStringField("section", section.id().toString());
    json.writeArrayFieldStart("ancestors");
    for (Id ancestor = section.parent(); ancestor != null; ) {
      NodeView node = view.getNode(ancestor);
      json.writeStartObject();
      writeSummary(json, node);
      json.writeEndObject();
      ancestor = node.parent();
    }
    json.writeEndArray();
    json.writeArrayFieldStart("nodes");
    boolean expandsSections = fitsOnPage(section.id());
    Deque<Id> pending = new ArrayDeque<>(List.of(section.id()));
    while (!pending.isEmpty()) {
      NodeView node = view.getNode(pending.removeFirst());
      beginNode(json, node);
      if (!expandsSections && structure.tree.isSection(node) && !node.equals(section)) {
        collapsedNodes.add(node.id());
        json.writeBooleanField("isCollapsed", true);
      } else {
        pending.addAll(writeStructure(json, node));
      }
      json.writeEndObject();
    }
    for (Id extra : extraNodes) {
      writeRelatedNodes(json, extra);
    }
    json.writeEndArray();
    List<Long> sites = view.composition.listSites(writtenNodes.keySet());
    json.writeStringField("baseVersion", BaseJson.formatVersion(document.getVersion(), sites));
  }

  private void writeRelatedNodes(JsonGenerator json, Id id) throws IOException {
    for (Id member : isKnown(id) ? view.composition.listRelatedTextNodes(id) : List.<Id>of()) {
      if (!writtenNodes.containsKey(member)) {
        beginNode(json, view.getNode(member));
        json.writeStringField("section", findSection(member).id().toString());
        json.writeEndObject();
      }
    }
  }

  /** A client may name a node that this peer has lost, after a backup was restored. */
  private boolean isKnown(Id id) {
    try {
      document.getNode(id);
      return true;
    } catch (InvalidOperationException e) {
      return false;
    }
  }

  private NodeView findSection(Id id) {
    return structure.tree.findSection(view.getNode(id));
  }

  private boolean fitsOnPage(Id section) {
    List<Id> ids = new ArrayList<>(List.of(section));
    for (int index = 0; index < ids.size() && ids.size() <= MAX_EXPANDED_NODE_COUNT; index++) {
      ids.addAll(view.getWindow(ids.get(index)).children());
    }
    return ids.size() <= MAX_EXPANDED_NODE_COUNT;
  }

  private void beginNode(JsonGenerator json, NodeView node) throws IOException {
    writtenNodes.put(node.id(), node);
    structure.tree.cacheNode(node);
    json.writeStartObject();
    NodeJson.writeFields(json, node);
    if (structure.findRole(node) == Role.SECTION) {
      json.writeBooleanField("isSection", true);
    }
    json.writeStringField("revision", document.getRevision(node.id()));
    List<Id> joined = new ArrayList<>(view.composition.listJoinedNodes(node.id()));
    joined.addAll(undoneParts.getOrDefault(node.id(), List.of()));
    if (!joined.isEmpty()) {
      NodeJson.writeIds(json, "joined", joined);
    }
    json.writeArrayFieldStart("runs");
    for (CharacterRun run : view.composition.listCharacterRuns(node.id())) {
      json.writeStartObject();
      json.writeStringField(
          "source", run.site() == 0 ? run.family().toString() : formatSite(run.site()));
      json.writeNumberField("start", run.start());
      json.writeNumberField("length", run.length());
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  /** Returns the {@code source} of the characters that {@code site} typed. */
  public static String formatSite(long site) {
    return Long.toString(site, Character.MAX_RADIX);
  }

  /** Writes the children and what depends on them; returns the children that were listed. */
  private List<Id> writeStructure(JsonGenerator json, NodeView node) throws IOException {
    PageView.Window window = view.getWindow(node.id());
    NodeJson.writeIds(json, "children", window.children());
    if (!window.children().isEmpty()) {
      parentNodes.add(node.id());
    }
    if (window.children().size() < window.totalCount()) {
      json.writeObjectFieldStart("window");
      json.writeNumberField("from", window.from());
      json.writeNumberField("totalCount", window.totalCount());
      json.writeEndObject();
    }
    if (TABLE_TYPES.contains(node.type())
        && window.children().stream().anyMatch(id -> ROW_TYPES.contains(view.getNode(id).type()))
        && window.children().stream().noneMatch(this::holdsHtmlRows)) {
      writeColumns(json, view.readGrid(node.id()));
    }
    Grid.Row row = gridRows.get(node.id());
    if (row != null) {
      writeCells(json, row);
    }
    if (node.state() != NodeState.LIVE) {
      writeMissingChildren(json, node.id(), window);
    }
    writeConflicts(json, view.getConflicts(node.id()));
    return window.children();
  }

  private boolean holdsHtmlRows(Id group) {
    return ROW_TYPES.contains(view.getType(group))
        && view.getWindow(group).children().stream()
            .map(view::getType)
            .filter(type -> type.equals("tr") || type.equals("row"))
            .limit(1)
            .anyMatch("tr"::equals);
  }

  private void writeColumns(JsonGenerator json, Grid grid) throws IOException {
    grid.rows().forEach(row -> gridRows.put(row.node().id(), row));
    json.writeArrayFieldStart("columns");
    for (Grid.Column column : grid.columns()) {
      json.writeStartObject();
      json.writeStringField("id", column.id());
      json.writeBooleanField("isRetained", column.isRetained());
      json.writeObjectFieldStart("entryAttributes");
      for (Map.Entry<String, String> entry : TablePlanner.getEntryAttributes(column).entrySet()) {
        json.writeStringField(entry.getKey(), entry.getValue());
      }
      json.writeEndObject();
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  private static void writeCells(JsonGenerator json, Grid.Row row) throws IOException {
    json.writeArrayFieldStart("cells");
    for (Grid.Cell cell : row.cells()) {
      json.writeStartObject();
      json.writeNumberField("columnIndex", cell.columnIndex());
      json.writeNumberField("columnSpan", cell.columnSpan());
      json.writeNumberField("rowSpan", cell.rowSpan());
      NodeJson.writeIds(json, "entries", cell.entries().stream().map(NodeView::id).toList());
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  /** Writes the deleted children that border on the window, each with the shown one before it. */
  private void writeMissingChildren(JsonGenerator json, Id id, PageView.Window window)
      throws IOException {
    Set<Id> visible = new HashSet<>(view.getVisibleChildren(id));
    Set<Id> shown = new HashSet<>(window.children());
    boolean isInWindow = window.from() == 0;
    Id previous = null;
    json.writeArrayFieldStart("missing");
    for (Id child : view.getContentChildren(id)) {
      if (shown.contains(child) || visible.contains(child)) {
        isInWindow = shown.contains(child);
        previous = child;
      } else if (isInWindow) {
        json.writeStartObject();
        writeSummary(json, view.getNode(child));
        Json.writeNullableField(json, "after", previous);
        json.writeEndObject();
      }
    }
    json.writeEndArray();
  }

  /** The excerpt is the start of the label or text, or else of the first descendant with one. */
  private void writeSummary(JsonGenerator json, NodeView node) throws IOException {
    json.writeStringField("id", node.id().toString());
    json.writeStringField("type", node.type());
    json.writeStringField("state", NodeJson.getStateName(node.state()));
    NodeView first = node;
    while (first.label().isEmpty() && first.text().isEmpty()) {
      List<Id> children = view.getVisibleChildren(first.id());
      if (children.isEmpty()) {
        break;
      }
      first = view.getNode(children.getFirst());
    }
    String text = first.text().isEmpty() ? "" : structure.presentNode(first, false).formatText();
    json.writeStringField(
        "excerpt", Excerpts.shortenText((structure.formatTitle(first) + " " + text).strip()));
  }

  private static void writeConflicts(JsonGenerator json, List<Conflict> conflicts)
      throws IOException {
    if (conflicts.isEmpty()) {
      return;
    }
    json.writeArrayFieldStart("conflicts");
    for (Conflict conflict : conflicts) {
      json.writeStartObject();
      json.writeStringField("id", conflict.id());
      json.writeStringField("kind", Json.getPublicName(conflict.kind()));
      json.writeStringField("attribute", conflict.attribute());
      json.writeNumberField("from", conflict.from());
      json.writeNumberField("to", conflict.to());
      List<Conflict.Side> sides =
          conflict.sides().stream().filter(side -> side.value() != null).toList();
      json.writeArrayFieldStart("values");
      for (Conflict.Side side : sides) {
        json.writeString(side.value());
      }
      json.writeEndArray();
      if (sides.stream().anyMatch(side -> !side.marks().isEmpty())) {
        json.writeArrayFieldStart("sides");
        for (Conflict.Side side : sides) {
          json.writeStartObject();
          NodeJson.writeMarks(json, side.marks());
          json.writeEndObject();
        }
        json.writeEndArray();
      }
      json.writeEndObject();
    }
    json.writeEndArray();
  }
}
