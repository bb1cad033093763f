package keel.peer.api.editor;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import keel.core.Id;
import keel.core.NodeView;
import keel.formats.json.Json;
import keel.formats.json.JsonReader;
import keel.peer.api.presentation.PresentationQueries;
import keel.peer.http.Exchange;
import keel.peer.http.Handler;
import org.jspecify.annotations.Nullable;

/**
 * {@code POST /outline}: a window of the rows of the tree, given the set of expanded nodes. The
 * client holds no copy of the tree, and only the nodes in the window are read whole.
 */
final class OutlineResource implements Handler {
  private static final int MAX_EXPANDED_COUNT = 50_000;
  private static final int MAX_ROW_COUNT = 1000;

  /** If {@code anchor} has a row, the window is centred on it and {@code start} is ignored. */
  private record Request(Set<@Nullable Id> expanded, @Nullable Id anchor, int start, int count) {}

  /** Consecutive rows: the {@code siblings} from {@code from} to {@code to}, exclusive. */
  private record RowRange(@Nullable Id parent, List<Id> siblings, int depth, int from, int to) {
    RowRange slice(int newFrom, int newTo) {
      return new RowRange(parent, siblings, depth, newFrom, newTo);
    }
  }

  private final PresentationQueries queries;

  OutlineResource(PresentationQueries queries) {
    this.queries = queries;
  }

  @Override
  public void handleRequest(Exchange exchange) throws IOException {
    Request request = parseBody(exchange);
    queries.answerQuery(
        exchange, (json, presenter) -> writeWindow(json, new Locator(presenter), request));
  }

  private static void writeWindow(JsonGenerator json, Locator locator, Request request)
      throws IOException {
    List<RowRange> ranges = listRanges(locator, request.expanded);
    NodeView anchor = locator.tree.findNode(request.anchor);
    NodeView anchorParent = anchor == null ? null : locator.tree.findNode(anchor.parent());
    while (anchorParent != null && locator.tree.isTransparent(anchorParent)) {
      anchorParent = locator.tree.findNode(anchorParent.parent());
    }
    int start = request.start;
    int totalCount = 0;
    for (RowRange range : ranges) {
      if (anchor != null
          && Objects.equals(anchorParent == null ? null : anchorParent.id(), range.parent)) {
        int index = range.siblings.subList(range.from, range.to).indexOf(anchor.id());
        start = index < 0 ? start : totalCount + index - request.count / 2;
      }
      totalCount += range.to - range.from;
    }
    start = Math.clamp(start, 0, Math.max(0, totalCount - request.count));
    json.writeNumberField("start", start);
    json.writeNumberField("totalCount", totalCount);
    json.writeArrayFieldStart("rows");
    int skipCount = start;
    int remainingCount = request.count;
    for (RowRange range : ranges) {
      for (int index = range.from + skipCount; index < range.to && remainingCount > 0; index++) {
        writeRow(json, locator, range, index);
        remainingCount--;
      }
      skipCount = Math.max(0, skipCount - (range.to - range.from));
    }
    json.writeEndArray();
  }

  private static void writeRow(JsonGenerator json, Locator locator, RowRange range, int index)
      throws IOException {
    NodeView node = locator.tree.getNode(range.siblings.get(index));
    json.writeStartObject();
    locator.writeSummary(json, node);
    Json.writeNullableField(json, "parent", node.parent());
    json.writeNumberField("depth", range.depth);
    json.writeNumberField("siblingIndex", index);
    json.writeNumberField("siblingCount", range.siblings.size());
    boolean hasChildRow = !locator.rows.listChildRows(node, 1).isEmpty();
    json.writeNumberField("childCount", hasChildRow ? locator.tree.getChildren(node).size() : 0);
    json.writeEndObject();
  }

  /** Returns all rows in order. Only the last row of a range can be expanded. */
  private static List<RowRange> listRanges(Locator locator, Set<@Nullable Id> expanded) {
    List<RowRange> ranges = new ArrayList<>();
    ArrayDeque<RowRange> pending = new ArrayDeque<>();
    pending.push(new RowRange(null, List.of(locator.tree.getDocument().getRootId()), 0, 0, 1));
    while (!pending.isEmpty()) {
      RowRange range = pending.pop();
      int index = range.from;
      while (index < range.to && range.depth > 0 && !expanded.contains(range.siblings.get(index))) {
        index++;
      }
      ranges.add(range.slice(range.from, Math.min(range.to, index + 1)));
      if (index < range.to) {
        Id parent = range.siblings.get(index);
        List<Id> children =
            locator.rows.listChildRows(locator.tree.getNode(parent), Integer.MAX_VALUE);
        pending.push(range.slice(index + 1, range.to));
        pending.push(new RowRange(parent, children, range.depth + 1, 0, children.size()));
      }
    }
    return ranges;
  }

  private static Request parseBody(Exchange exchange) throws IOException {
    try (JsonReader reader = new JsonReader(exchange.openBody())) {
      reader.nextDocument();
      reader.expectObject();
      Set<@Nullable Id> expanded = new HashSet<>();
      Id anchor = null;
      int start = 0;
      int count = 100;
      for (String name = reader.nextField(); name != null; name = reader.nextField()) {
        switch (name) {
          case "expanded" -> expanded.addAll(RequestFields.readIds(reader, MAX_EXPANDED_COUNT));
          case "anchor" -> anchor = Id.parse(reader.readOptionalString());
          case "start" -> start = RequestFields.readInt(reader, Integer.MAX_VALUE);
          case "count" -> count = RequestFields.readInt(reader, MAX_ROW_COUNT);
          default -> throw reader.createUnknownFieldError("expanded, anchor, start, count");
        }
      }
      reader.expectEnd();
      return new Request(expanded, anchor, start, count);
    }
  }
}
