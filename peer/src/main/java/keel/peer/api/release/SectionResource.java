package keel.peer.api.release;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import keel.core.DocumentView;
import keel.core.Id;
import keel.core.NodeView;
import keel.formats.comparison.ChangeBars;
import keel.formats.comparison.Comparison;
import keel.formats.html.SectionRenderer;
import keel.formats.picture.BlobSource;
import keel.formats.presentation.Presenter;
import keel.formats.presentation.Role;
import keel.formats.presentation.TargetIndex;
import keel.formats.xml.Reserved;
import keel.peer.api.context.ApiContext;
import keel.peer.api.context.RequestIds;
import keel.peer.api.editor.Locator;
import keel.peer.api.presentation.PresentationQueries;
import keel.peer.blob.ExportBlobs;
import keel.peer.http.Exchange;
import keel.peer.http.Handler;
import keel.peer.past.PastStates;
import keel.peer.past.SelectedState;
import keel.peer.past.StateSelector;
import org.jspecify.annotations.Nullable;

/** {@code GET /sections/{id}}: the section that holds a node in any state, as read-only HTML. */
final class SectionResource implements Handler {
  private static final class LazyTargets implements Supplier<TargetIndex> {
    private final PresentationQueries queries;
    private final SelectedState state;
    private @Nullable TargetIndex index;

    LazyTargets(PresentationQueries queries, SelectedState state) {
      this.queries = queries;
      this.state = state;
    }

    @Override
    public TargetIndex get() {
      if (index == null) {
        index = queries.getCurrentTargets(state);
      }
      return index;
    }
  }

  private final ApiContext context;
  private final PresentationQueries queries;

  SectionResource(ApiContext context, PresentationQueries queries) {
    this.context = context;
    this.queries = queries;
  }

  @Override
  public void handleRequest(Exchange exchange) {
    StateSelector selector = StateSelector.parseState(exchange);
    StateSelector baseline = StateSelector.parseBaseline(exchange);
    String hull = exchange.getQueryParameter("hull");
    PastStates states = context.pastStates();
    Id id =
        RequestIds.parseNodeId(
            exchange.getPathParameter(), context.replica().getDocument().getRootId());
    BlobSource blobs = ExportBlobs.fromService(context.blobs(), exchange.getEventLoop(), true);
    states.runQuery(
        exchange,
        history -> {
          SelectedState state = states.openState(selector, history);
          Presenter presenter = queries.createPresenter(state).selectHull(hull);
          NodeView node = findNearestNode(state.snapshot(), history.present(), id);
          NodeView section = presenter.tree.findSection(node);
          // The status is that of this state, so the keys must be too.
          SectionRenderer renderer =
              new SectionRenderer(
                  state.snapshot(), section.id(), hull, new LazyTargets(queries, state));
          SelectedState earlier = baseline == null ? null : states.openState(baseline, history);
          String html =
              renderer.renderSection(
                  earlier == null
                      ? ChangeBars.NONE
                      : renderer.findChangeBars(
                          earlier.snapshot(), earlier.title(), queries.createPresenter(earlier)),
                  states.createStatusFormatter(state, history),
                  blobs);
          exchange.sendJson(
              json -> {
                json.writeStringField(
                    "caption", presenter.hullFilter.formatCaption(state.caption()));
                json.writeBooleanField(
                    "isDateAmbiguous",
                    state.isAmbiguous() || (earlier != null && earlier.isAmbiguous()));
                json.writeBooleanField("hasNode", node.id().equals(id));
                writeOutline(json, presenter, section);
                json.writeStringField("html", html);
              });
        });
  }

  /**
   * Returns {@code requested} or the nearest of its present ancestors that is visible in {@code
   * state}.
   */
  private static NodeView findNearestNode(DocumentView state, DocumentView present, Id requested) {
    for (Id id = requested; ; id = Objects.requireNonNull(present.getNode(id).parent())) {
      NodeView node = Comparison.findVisibleNode(state, id);
      if (node != null) {
        return node;
      }
    }
  }

  private static void writeOutline(JsonGenerator json, Presenter presenter, NodeView section)
      throws IOException {
    Locator locator = new Locator(presenter);
    List<NodeView> path = presenter.tree.listPath(section);
    json.writeBooleanField(
        "isMultiFile", path.stream().anyMatch(SectionResource::isMapOrPublication));
    json.writeObjectFieldStart("section");
    locator.writeLocation(json, section);
    json.writeEndObject();
    json.writeArrayFieldStart("procedures");
    for (NodeView procedure :
        findDescendants(presenter, section, node -> node.type().equals("procedure"))) {
      json.writeStartObject();
      locator.writeSummary(json, procedure);
      json.writeEndObject();
    }
    json.writeEndArray();
    json.writeArrayFieldStart("contents");
    writeContents(json, presenter, locator, path);
    json.writeEndArray();
  }

  private static boolean isMapOrPublication(NodeView node) {
    return node.attributes().containsKey(Reserved.VOCABULARY)
        && (node.type().endsWith("map") || node.type().equals("pm"));
  }

  /** Writes the root, and the subsections of each section on {@code path}, in document order. */
  private static void writeContents(
      JsonGenerator json, Presenter presenter, Locator locator, List<NodeView> path)
      throws IOException {
    record Row(NodeView section, int depth) {}
    Set<Id> expanded = path.stream().map(NodeView::id).collect(Collectors.toSet());
    Deque<Row> pending = new ArrayDeque<>(List.of(new Row(path.getFirst(), 0)));
    while (!pending.isEmpty()) {
      Row row = pending.pop();
      json.writeStartObject();
      locator.writeSummary(json, row.section);
      json.writeNumberField("depth", row.depth);
      json.writeEndObject();
      if (expanded.contains(row.section.id())) {
        for (NodeView child :
            findDescendants(presenter, row.section, presenter.tree::isSection).reversed()) {
          pending.push(new Row(child, row.depth + 1));
        }
      }
    }
  }

  /**
   * Returns the outermost printed nodes that {@code filter} accepts; it enters no subsection or
   * table.
   */
  private static List<NodeView> findDescendants(
      Presenter presenter, NodeView section, Predicate<NodeView> filter) {
    List<NodeView> matches = new ArrayList<>();
    presenter
        .tree
        .getDocument()
        .walkSubtree(
            section.id(),
            (node, depth) -> {
              if (depth == 0
                  || !presenter.isPrintedContent(node)
                  || presenter.hullFilter.isExcluded(node)) {
                return depth == 0;
              }
              if (filter.test(node)) {
                matches.add(node);
                return false;
              }
              return !presenter.tree.isSection(node) && Role.fromType(node.type()) != Role.TABLE;
            });
    return matches;
  }
}
