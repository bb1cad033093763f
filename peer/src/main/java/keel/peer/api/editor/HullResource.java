package keel.peer.api.editor;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import keel.core.DocumentView;
import keel.core.Id;
import keel.core.NodeView;
import keel.core.Operation;
import keel.formats.presentation.Hulls;
import keel.formats.presentation.ManualTree;
import keel.formats.presentation.Presenter;
import keel.peer.api.context.ApiContext;
import keel.peer.api.context.RequestBody;
import keel.peer.api.context.RequestIds;
import keel.peer.api.edit.BaseJson;
import keel.peer.api.edit.KeyedEdits;
import keel.peer.api.presentation.PresentationQueries;
import keel.peer.http.Exchange;
import keel.peer.people.Role;

/** The list of hulls, and the hulls of a node. Each change is an edit that sets attributes. */
final class HullResource {
  private final ApiContext context;
  private final PresentationQueries queries;

  HullResource(ApiContext context, PresentationQueries queries) {
    this.context = context;
    this.queries = queries;
  }

  /** {@code GET /hulls}. */
  void listHulls(Exchange exchange) {
    queries.answerQuery(
        exchange,
        (json, presenter) ->
            writeNames(json, "items", Hulls.readHulls(presenter.tree.getDocument()).names()));
  }

  /** {@code POST /hulls}. */
  void changeListing(Exchange exchange) throws IOException {
    RequestBody body = new RequestBody(exchange, "name", "remove?", "author");
    DocumentView document = context.replica().getDocument();
    submitEdit(
        exchange,
        body,
        () -> List.of(Hulls.planListing(document, body.getValue("name"), !body.isTrue("remove"))));
  }

  /** {@code GET /nodes/{id}/hulls}: the node and its ancestors, the innermost first. */
  void listMarkings(Exchange exchange) {
    Id id = parseNodeId(exchange);
    queries.answerQuery(exchange, (json, presenter) -> writeMarkings(json, presenter, id));
  }

  /** {@code POST /nodes/{id}/hulls}. */
  void markNode(Exchange exchange) throws IOException {
    RequestBody body = new RequestBody(exchange, "hulls[]", "previous[]", "baseVersion", "author");
    List<String> names = RequestBody.requireField("hulls", body.findList("hulls"));
    submitEdit(exchange, body, () -> planMarking(parseNodeId(exchange), names, body));
  }

  /** A marking other than the {@code previous} one of {@code body} stays, as a conflict's side. */
  private List<Operation> planMarking(Id id, List<String> names, RequestBody body) {
    ManualTree tree = new ManualTree(context.replica().getDocument());
    Hulls hulls = Hulls.readHulls(tree.getDocument());
    NodeView node = tree.getNode(id);
    List<Operation> operations = new ArrayList<>(hulls.planMarking(tree, node, names));
    List<String> seen = body.findList("previous");
    List<String> marked =
        Objects.requireNonNullElse(hulls.findMarkedHulls(node.attributes()), List.of());
    if (seen != null && !Set.copyOf(seen).equals(Set.copyOf(marked))) {
      operations.replaceAll(
          operation ->
              operation instanceof Operation.SetAttribute set
                  ? new Operation.SetAttribute(
                      set.node(), set.name(), set.value(), String.join(";", seen))
                  : operation);
    }
    String baseVersion = body.findValue("baseVersion");
    if (baseVersion != null) {
      operations.add(BaseJson.parseBase(baseVersion));
    }
    return operations;
  }

  private static void writeMarkings(JsonGenerator json, Presenter presenter, Id id)
      throws IOException {
    Hulls hulls = Hulls.readHulls(presenter.tree.getDocument());
    Locator locator = new Locator(presenter);
    json.writeArrayFieldStart("items");
    for (NodeView node : presenter.tree.listPath(presenter.tree.getNode(id)).reversed()) {
      json.writeStartObject();
      locator.writeSummary(json, node);
      List<String> marked = hulls.findMarkedHulls(node.attributes());
      writeNames(json, "hulls", Objects.requireNonNullElse(marked, List.of()));
      json.writeBooleanField("isExcludable", presenter.hullFilter.isExcludable(node));
      json.writeBooleanField("startsStep", startsStep(presenter, node));
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  private static boolean startsStep(Presenter presenter, NodeView node) {
    NodeView parent = presenter.tree.findNode(node.parent());
    return parent != null
        && parent.text().isEmpty()
        && presenter.isNumberedItem(parent)
        && presenter.hullFilter.listInstructions(parent).stream()
            .limit(1)
            .anyMatch(first -> first.id().equals(node.id()));
  }

  private void submitEdit(Exchange exchange, RequestBody body, Supplier<List<Operation>> planner) {
    String author =
        context.authorizer().authorizeEdit(exchange, Role.AUTHOR, body.getValueOrEmpty("author"));
    KeyedEdits edits = new KeyedEdits(context.replica());
    edits.submitEdit(exchange, author, planner.get(), KeyedEdits::encodeReceipt);
  }

  private Id parseNodeId(Exchange exchange) {
    return RequestIds.parseNodeId(
        exchange.getPathParameter(), context.replica().getDocument().getRootId());
  }

  private static void writeNames(JsonGenerator json, String field, List<String> names)
      throws IOException {
    json.writeFieldName(field);
    json.writeArray(names.toArray(String[]::new), 0, names.size());
  }
}
