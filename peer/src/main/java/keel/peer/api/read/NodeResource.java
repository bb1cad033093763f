package keel.peer.api.read;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.List;
import keel.core.DocumentView;
import keel.core.Id;
import keel.core.NodeState;
import keel.core.NodeView;
import keel.core.document.Document;
import keel.formats.jsonl.NodeJson;
import keel.peer.api.context.ApiContext;
import keel.peer.api.context.RequestIds;
import keel.peer.http.Exchange;
import keel.peer.http.Handler;

/** {@code GET /nodes/{id}}: one node, the ids of its children, and the revision of its text. */
public final class NodeResource implements Handler {
  private final ApiContext context;

  public NodeResource(ApiContext context) {
    this.context = context;
  }

  @Override
  public void handleRequest(Exchange exchange) {
    Document document = context.replica().getDocument();
    Id id = RequestIds.parseNodeId(exchange.getPathParameter(), document.getRootId());
    NodeView node = document.getNode(id);
    String revision = document.getRevision(id);
    boolean hasMemoryArea = context.replica().hasMemoryArea();
    context.events().addSequenceHeader(exchange);
    if (node.state() == NodeState.LIVE) {
      exchange.sendJson(json -> writeNode(json, document, node, revision, hasMemoryArea));
      return;
    }
    // The deleted children may be thousands of compressed records, which saves must not wait for.
    DocumentView snapshot = document.createSnapshot();
    exchange.runStepOn(
        context.requestWorker(),
        _ -> exchange.sendJson(json -> writeNode(json, snapshot, node, revision, hasMemoryArea)));
  }

  private static void writeNode(
      JsonGenerator json,
      DocumentView document,
      NodeView node,
      String revision,
      boolean hasMemoryArea)
      throws IOException {
    List<Id> children = document.getChildren(node.id());
    NodeJson.writeFields(json, node);
    NodeJson.writeHost(json, node, document.findTextHost(node.id()));
    if (node.state() == NodeState.RETAINED && hasMemoryArea) {
      writeMissingChildren(json, document, node.id(), children);
    } else if (node.state() == NodeState.RETAINED) {
      // Only the memory area knows them, and a visible node must be readable without it.
      json.writeNullField("missing");
    }
    NodeJson.writeIds(json, "children", children);
    json.writeStringField("revision", revision);
  }

  /** Writes the deleted children, each with the number of visible children before it. */
  private static void writeMissingChildren(
      JsonGenerator json, DocumentView document, Id id, List<Id> visibleChildren)
      throws IOException {
    int index = 0;
    json.writeArrayFieldStart("missing");
    for (Id child : document.getContentChildren(id)) {
      if (index < visibleChildren.size() && child.equals(visibleChildren.get(index))) {
        index++;
      } else {
        json.writeStartObject();
        json.writeStringField("node", child.toString());
        json.writeNumberField("index", index);
        json.writeEndObject();
      }
    }
    json.writeEndArray();
  }
}
