package keel.peer.api.control;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import keel.core.Id;
import keel.formats.approval.GridDescription;
import keel.formats.approval.SectionContent;
import keel.formats.approval.SectionContent.Line;
import keel.formats.json.Json;
import keel.formats.presentation.Presenter;
import keel.peer.api.context.ApiContext;
import keel.peer.api.context.Authorizer;
import keel.peer.api.editor.Locator;
import keel.peer.api.presentation.PresentationQueries;
import keel.peer.control.ApprovalDifferences;
import keel.peer.control.Approvals;
import keel.peer.control.Decision;
import keel.peer.control.DecisionPlanner;
import keel.peer.control.Message;
import keel.peer.http.Exchange;
import keel.peer.http.Handler;
import keel.peer.people.People;
import keel.storage.past.History;
import org.jspecify.annotations.Nullable;

/** {@code GET /nodes/{id}/approval}: a section's status, and what an approval would now cover. */
record ApprovalResource(ApiContext context, PresentationQueries queries) implements Handler {
  /** Once the listed sections have this many changes, further ones are on the next page. */
  private static final int MAX_CHANGE_COUNT = 2000;

  @Override
  public void handleRequest(Exchange exchange) {
    Id section = DecisionResource.findSection(exchange, context.replica().getDocument());
    boolean includesSubsections = "true".equals(exchange.getQueryParameter("subsections"));
    int firstIndex = exchange.getIntParameter("cursor", 0, 0, Integer.MAX_VALUE);
    Authorizer.Principal principal = context.authorizer().findPrincipal(exchange);
    History history = context.pastStates().captureHistory();
    Approvals approvals =
        new Approvals(history.present(), context.authorizer().getPeople(), history.isComplete());
    CompletableFuture<List<String>> blobs = context.blobs().listHashes();
    queries.answerOnWorker(
        exchange,
        history.present(),
        (json, presenter) -> {
          List<Id> unapproved = new ArrayList<>();
          DecisionPlanner planner =
              new DecisionPlanner(approvals, history.edits(), section, includesSubsections);
          String hash =
              planner.hashSections(
                  (id, _) -> {
                    if (planner.needsApproval(id)) {
                      unapproved.add(id);
                    }
                  });
          json.writeStringField("node", section.toString());
          json.writeStringField("hash", hash);
          writeStatus(json, approvals, section);
          json.writeBooleanField(
              "mayDecide",
              principal != null && principal.person().mayApprove(approvals.listPathIds(section)));
          Approvals.Review review = approvals.readReview(section);
          writeRequests(json, review.requests(), approvals.people);
          json.writeArrayFieldStart("decisions");
          for (Decision decision : review.decisions()) {
            writeDecision(json, approvals, decision);
          }
          json.writeEndArray();
          json.writeNumberField("unapprovedCount", unapproved.size());
          json.writeArrayFieldStart("unapproved");
          ApprovalDifferences differences = new ApprovalDifferences(approvals, history.edits());
          Set<String> storedBlobs = Set.copyOf(blobs.join());
          Locator locator = new Locator(presenter);
          int index = firstIndex;
          for (int changeCount = 0;
              index < unapproved.size() && changeCount < MAX_CHANGE_COUNT;
              index++) {
            changeCount +=
                writeSection(
                    json, approvals, differences, locator, storedBlobs, unapproved.get(index));
          }
          json.writeEndArray();
          Json.writeNullableField(json, "next", index < unapproved.size() ? index : null);
        });
  }

  static void writeStatus(JsonGenerator json, Approvals approvals, Id section) throws IOException {
    json.writeStringField("status", Json.getPublicName(approvals.getStatus(section)));
    json.writeStringField("statusText", approvals.formatStatus(section));
    if (approvals.hasOnlyDraftObstacles(section)) {
      json.writeBooleanField("hasDraftSubsection", true);
    }
    Decision approval = approvals.getOwnStatus(section).approval();
    if (approval != null) {
      json.writeFieldName("approval");
      writeDecision(json, approvals, approval);
    }
  }

  static void writeRequests(JsonGenerator json, List<Message> requests, People people)
      throws IOException {
    json.writeArrayFieldStart("requests");
    for (Message request : requests) {
      CommentListResource.writeMessage(json, request, people);
    }
    json.writeEndArray();
  }

  private static void writeDecision(JsonGenerator json, Approvals approvals, Decision decision)
      throws IOException {
    json.writeStartObject();
    json.writeStringField("verdict", Json.getPublicName(decision.leaf().verdict()));
    json.writeStringField("author", approvals.people.getIssuerName(decision.statement()));
    json.writeNumberField("timeMillis", decision.statement().timeMillis());
    json.writeStringField("reason", decision.leaf().reason());
    json.writeBooleanField("isSelfApproval", decision.leaf().isSelfApproval());
    json.writeBooleanField("isAuthorized", approvals.isAuthorized(decision));
    json.writeBooleanField("isInEffect", approvals.isInEffect(decision));
    json.writeEndObject();
  }

  /** Returns the number of changes that it has written. */
  private static int writeSection(
      JsonGenerator json,
      Approvals approvals,
      ApprovalDifferences differences,
      Locator locator,
      Set<String> storedBlobs,
      Id section)
      throws IOException {
    Presenter presenter = approvals.reader.presenter;
    SectionContent content = approvals.reader.readSection(section);
    List<ApprovalDifferences.LineChange> changes =
        approvals.getOwnStatus(section).status() == Approvals.Status.APPROVED
            ? null // It is signed again, so all of it is displayed.
            : differences.findChanges(section, content.lines());
    json.writeStartObject();
    json.writeObjectFieldStart("section");
    locator.writeSummary(json, presenter.tree.getNode(section));
    json.writeEndObject();
    Json.writeNullableField(json, "obstacle", approvals.findSigningObstacle(section, storedBlobs));
    json.writeArrayFieldStart("objections");
    for (Decision decision : approvals.readReview(section).listObjections()) {
      writeDecision(json, approvals, decision);
    }
    json.writeEndArray();
    json.writeBooleanField("hasBaseline", changes != null);
    if (changes == null) {
      changes =
          content.lines().stream()
              .map(line -> new ApprovalDifferences.LineChange(null, line, null, List.of()))
              .toList();
    }
    json.writeArrayFieldStart("changes");
    for (ApprovalDifferences.LineChange change : changes) {
      json.writeStartObject();
      writeLine(json, "before", change.before(), change.after(), presenter);
      writeLine(json, "after", change.after(), change.before(), presenter);
      if (change.movedAfter() != null) {
        json.writeStringField("movedAfter", change.movedAfter());
      }
      json.writeArrayFieldStart("authors");
      for (String author : approvals.people.formatAuthors(change.encodedAuthors())) {
        json.writeString(author);
      }
      json.writeEndArray();
      json.writeEndObject();
    }
    json.writeEndArray();
    json.writeEndObject();
    return changes.size();
  }

  private static void writeLine(
      JsonGenerator json,
      String name,
      @Nullable Line line,
      @Nullable Line other,
      Presenter presenter)
      throws IOException {
    if (line != null) {
      json.writeObjectFieldStart(name);
      json.writeStringField("node", line.node().toString());
      json.writeStringField(
          "text",
          line.isSubsection()
              ? "Subsection “" + presenter.formatTitle(presenter.tree.getNode(line.node())) + "”"
              : line.isGrid() ? GridDescription.describeGrid(presenter, line, other) : line.text());
      json.writeStringField("markup", line.markup());
      json.writeEndObject();
    }
  }
}
