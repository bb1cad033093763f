package keel.peer.api.control;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import keel.core.Id;
import keel.core.NodeView;
import keel.core.document.DocumentSnapshot;
import keel.formats.json.Json;
import keel.formats.presentation.Excerpts;
import keel.formats.presentation.Presenter;
import keel.peer.api.editor.Locator;
import keel.peer.control.Approvals;
import keel.peer.control.CommentThread;
import keel.peer.control.Comments;
import keel.peer.people.People;
import keel.storage.past.History;

/** Lists what a publisher should settle before a release. The API and the command line share it. */
public final class ReleaseCheck {
  /** Further findings of one kind are only counted. */
  private static final int MAX_LISTED_COUNT = 200;

  private record Finding(Id node, String text) {}

  private final Map<String, List<Finding>> findingsByKind = new LinkedHashMap<>();
  private final Map<String, Integer> countsByKind = new HashMap<>();

  /** Reads the whole manual. {@code storedBlobs} are the hashes of this peer's pictures. */
  public ReleaseCheck(History history, People people, Set<String> storedBlobs) {
    DocumentSnapshot snapshot = history.present();
    snapshot.requireMemoryArea();
    Approvals approvals = new Approvals(snapshot, people, history.isComplete());
    boolean needsApprovals = people.hasGrants();
    snapshot
        .listConflicts()
        .forEach(each -> addFinding("open_conflict", each.node(), Json.getPublicName(each.kind())));
    approvals.reader.visitSections(
        snapshot.getRootId(),
        (section, content) -> {
          content
              .defects()
              .forEach(
                  each -> addFinding(Json.getPublicName(each.kind()), each.node(), each.text()));
          content
              .blobs()
              .forEach(
                  (hash, node) -> {
                    if (!storedBlobs.contains(hash)) {
                      addFinding("missing_picture", node, "this computer has not received it");
                    }
                  });
          Approvals.Status status = approvals.getOwnStatus(section).status();
          if (needsApprovals && status != Approvals.Status.APPROVED) {
            String cause =
                status == Approvals.Status.DRAFT ? approvals.findDraftCause(section) : null;
            addFinding(
                "unapproved_section",
                section,
                Json.getPublicName(status) + (cause == null ? "" : ": " + cause));
          }
          return true;
        });
    Comments comments = new Comments(approvals.reader.presenter.tree.getDocument());
    for (CommentThread thread : comments.listThreads()) {
      if (thread.resolution() == null) {
        addFinding(
            "open_comment", comments.findRange(thread).node(), thread.messages().getFirst().text());
      }
    }
  }

  public void writeFields(JsonGenerator json, Presenter presenter) throws IOException {
    Locator locator = new Locator(presenter);
    json.writeArrayFieldStart("groups");
    for (Map.Entry<String, List<Finding>> group : findingsByKind.entrySet()) {
      json.writeStartObject();
      json.writeStringField("kind", group.getKey());
      json.writeNumberField("count", countsByKind.getOrDefault(group.getKey(), 0));
      json.writeArrayFieldStart("items");
      for (Finding finding : group.getValue()) {
        NodeView node = presenter.tree.getNode(finding.node);
        json.writeStartObject();
        json.writeStringField("node", node.id().toString());
        json.writeStringField("text", Excerpts.shortenText(finding.text));
        json.writeObjectFieldStart("section");
        locator.writeSummary(json, presenter.tree.findSection(node));
        json.writeEndObject();
        json.writeEndObject();
      }
      json.writeEndArray();
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  private void addFinding(String kind, Id node, String text) {
    if (countsByKind.merge(kind, 1, Integer::sum) <= MAX_LISTED_COUNT) {
      findingsByKind.computeIfAbsent(kind, _ -> new ArrayList<>()).add(new Finding(node, text));
    }
  }
}
