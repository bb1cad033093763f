package keel.peer.api.editor;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import keel.core.Id;
import keel.core.NodeView;
import keel.formats.jsonl.NodeJson;
import keel.formats.presentation.ManualTree;
import keel.formats.presentation.PresentedText;
import keel.formats.presentation.Presenter;
import keel.formats.xml.ConflictNotes;

/**
 * Writes the titles, numbers and ancestors of nodes. One instance serves one request on one thread.
 */
public final class Locator {
  final ManualTree tree;
  final OutlineRows rows;
  final Presenter presenter;
  final CellJson cells;
  private final Map<Id, Presenter.Summary> summaries = new HashMap<>();
  private final Map<Id, Boolean> disputesByNode = new HashMap<>();

  public Locator(Presenter presenter) {
    this.presenter = presenter;
    tree = presenter.tree;
    rows = new OutlineRows(presenter);
    cells = new CellJson(presenter);
  }

  /** Writes the fields that identify {@code node} to a reader. */
  public void writeSummary(JsonGenerator json, NodeView node) throws IOException {
    writeIdentity(json, node);
    if (hasDisputedWords(presenter.findLabelNode(getSummary(node).source()))) {
      json.writeBooleanField("hasConflict", true);
    }
  }

  /** As {@link #writeSummary}, with the summaries of the ancestors. */
  public void writeLocation(JsonGenerator json, NodeView node) throws IOException {
    writeSummary(json, node);
    json.writeBooleanField("hasRow", rows.hasRow(node));
    List<NodeView> path = tree.listPath(node);
    json.writeArrayFieldStart("ancestors");
    for (NodeView ancestor : path.subList(0, path.size() - 1)) {
      json.writeStartObject();
      writeIdentity(json, ancestor);
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  private void writeIdentity(JsonGenerator json, NodeView node) throws IOException {
    json.writeStringField("id", node.id().toString());
    json.writeStringField("type", node.type());
    json.writeStringField("title", getSummary(node).text());
    json.writeStringField("number", presenter.numberNode(node).shown());
    json.writeStringField("state", NodeJson.getStateName(node.state()));
    json.writeBooleanField("isSection", tree.isSection(node));
    NodeView labelNode = presenter.findLabelNode(node);
    if (!labelNode.id().equals(node.id())) {
      json.writeStringField("labelNode", labelNode.id().toString());
    }
    if (!labelNode.label().equals(getSummary(node).text())) {
      json.writeStringField("label", labelNode.label());
      json.writeBooleanField("hasGeneratedWords", hasGeneratedWords(labelNode));
    }
  }

  /** The name of an S1000D module's information follows a dash, and so suits any label. */
  private boolean hasGeneratedWords(NodeView node) {
    PresentedText title = presenter.presentNode(node, false).title();
    return !title.spans().isEmpty()
        && title.listInsertions(node.label()).stream()
            .anyMatch(insertion -> !insertion.text().startsWith(" – "));
  }

  private Presenter.Summary getSummary(NodeView node) {
    return summaries.computeIfAbsent(node.id(), _ -> presenter.summarizeNode(node));
  }

  private boolean hasDisputedWords(NodeView node) {
    return disputesByNode.computeIfAbsent(
        node.id(),
        id -> !ConflictNotes.listDisputes(tree.getDocument().getValueConflicts(id)).isEmpty());
  }
}
