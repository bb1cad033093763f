package keel.peer.api.control;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import keel.core.Id;
import keel.core.NodeView;
import keel.formats.json.Json;
import keel.formats.presentation.ManualTree;
import keel.peer.api.context.ApiContext;
import keel.peer.api.context.Paging;
import keel.peer.api.context.RequestBody;
import keel.peer.api.editor.Locator;
import keel.peer.api.presentation.PresentationQueries;
import keel.peer.control.Approvals;
import keel.peer.control.Message;
import keel.peer.http.Exchange;
import keel.peer.people.Person;
import keel.peer.people.Role;
import keel.storage.past.History;

/** The statuses of many sections, and the queue. */
record ApprovalListResource(ApiContext context, PresentationQueries queries) {
  void listStatuses(Exchange exchange) throws IOException {
    List<String> nodes =
        RequestBody.requireField("nodes", new RequestBody(exchange, "nodes[]").findList("nodes"));
    History history = context.pastStates().captureHistory();
    Approvals approvals =
        new Approvals(history.present(), context.authorizer().getPeople(), history.isComplete());
    exchange.runStepOn(
        context.requestWorker(),
        _ ->
            exchange.sendJson(
                json -> {
                  ManualTree tree = approvals.reader.presenter.tree;
                  json.writeArrayFieldStart("items");
                  for (String id : nodes) {
                    NodeView node =
                        tree.findNode(
                            id.equals("root") ? history.present().getRootId() : Id.parse(id));
                    if (node != null && node.state().isVisible() && tree.isSection(node)) {
                      json.writeStartObject();
                      json.writeStringField("node", id);
                      ApprovalResource.writeStatus(json, approvals, node.id());
                      json.writeEndObject();
                    }
                  }
                  json.writeEndArray();
                }));
  }

  void listRequests(Exchange exchange) {
    Person approver =
        "true".equals(exchange.getQueryParameter("mine"))
            ? context.authorizer().requireRole(exchange, Role.APPROVER).person()
            : null;
    int limit = Paging.getPageSize(exchange);
    Predicate<Message> followsCursor = CommentListResource.parseCursor(exchange);
    History history = context.pastStates().captureHistory();
    Approvals approvals =
        new Approvals(history.present(), context.authorizer().getPeople(), history.isComplete());
    queries.answerOnWorker(
        exchange,
        history.present(),
        (json, presenter) -> {
          List<Map.Entry<Id, List<Message>>> sections =
              approvals.listRequests().entrySet().stream()
                  .filter(
                      each ->
                          approver == null
                              || approver.mayApprove(approvals.listPathIds(each.getKey())))
                  .toList();
          Locator locator = new Locator(presenter);
          json.writeNumberField("totalCount", sections.size());
          json.writeArrayFieldStart("items");
          List<Map.Entry<Id, List<Message>>> remaining =
              sections.stream()
                  .filter(each -> followsCursor.test(each.getValue().getFirst()))
                  .toList();
          for (Map.Entry<Id, List<Message>> section : remaining.stream().limit(limit).toList()) {
            json.writeStartObject();
            json.writeObjectFieldStart("location");
            locator.writeLocation(json, presenter.tree.getNode(section.getKey()));
            json.writeEndObject();
            ApprovalResource.writeRequests(json, section.getValue(), approvals.people);
            json.writeEndObject();
          }
          json.writeEndArray();
          Json.writeNullableField(
              json,
              "next",
              remaining.size() > limit
                  ? remaining.get(limit - 1).getValue().getFirst().formatCursor()
                  : null);
        });
  }
}
