package keel.peer.api.review;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.Stream;
import keel.core.Change;
import keel.core.Edit;
import keel.core.Id;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.document.Document;
import keel.core.document.DocumentSnapshot;
import keel.core.document.PendingEdit;
import keel.core.history.EditSubjects;
import keel.formats.json.JsonReader;
import keel.formats.jsonl.NodeJson;
import keel.peer.api.context.ApiContext;
import keel.peer.api.context.RequestBody;
import keel.peer.api.context.RequestIds;
import keel.peer.api.edit.BaseJson;
import keel.peer.api.edit.EditSubmissionResource;
import keel.peer.api.editor.ChangeJson;
import keel.peer.api.editor.Locator;
import keel.peer.api.presentation.PresentationQueries;
import keel.peer.api.recovery.PreviewBase;
import keel.peer.http.Exchange;
import keel.peer.http.HttpException;
import keel.storage.StoredHistory;
import org.jspecify.annotations.Nullable;

/** Reverts anyone's edits, chosen by id or by a filter, and previews that. */
final class RevertResource {
  private static final int MAX_EDIT_COUNT = 100_000;
  private static final int PREVIEWED_NODE_COUNT = 100;

  /** {@code filter} selects the edits if {@code edits} is null, and always limits the subtree. */
  private record Request(
      String author, @Nullable List<Id> edits, EditFilter filter, Operation.@Nullable Base base) {}

  private final ApiContext context;
  private final PresentationQueries queries;
  private final EditSubmissionResource submissions;

  RevertResource(
      ApiContext context, PresentationQueries queries, EditSubmissionResource submissions) {
    this.context = context;
    this.queries = queries;
    this.submissions = submissions;
  }

  /** {@code POST /edits/{id}/revert} and {@code POST /reverts}. */
  void revertEdits(Exchange exchange) throws IOException {
    Request request = parseRequest(exchange);
    StoredHistory history = StoredHistory.open(context.replica());
    submissions.submitPlannedEdit(
        exchange,
        request.author,
        true,
        () -> {
          if (request.edits == null && !history.isComplete()) {
            throw StoredHistory.createUnavailable(
                "edits that the filter may select (a preview lists the stored ones, which can be reverted by id)");
          }
          StoredHistory.RevertPlan plan =
              history.planRevert(findEdits(request, history), request.filter.root());
          PreviewBase.checkNodesAreSeen(
              request.base, history, streamSubjects(plan, request, history.snapshot()));
          List<Operation> revert = plan.operations();
          if (revert.isEmpty()) {
            Objects.requireNonNullElse(request.edits, List.<Id>of())
                .forEach(history.snapshot().getReleases()::checkRevertible);
            throw HttpException.createUnchanged(
                "the selected edits changed nothing that can be reverted");
          }
          return revert;
        });
  }

  private static Stream<Id> streamSubjects(
      StoredHistory.RevertPlan plan, Request request, DocumentSnapshot snapshot) {
    EditSubjects subjects = snapshot.createEditSubjects();
    return plan.edits().stream()
        .flatMap(edit -> subjects.listSubjects(edit).stream())
        .distinct()
        .filter(snapshot.createSubtreeFilter(request.filter.root()));
  }

  /** {@code POST /reverts/preview} applies the revert to a copy of the manual. */
  void previewRevert(Exchange exchange) throws IOException {
    Request request = parseRequest(exchange);
    StoredHistory history = StoredHistory.open(context.replica());
    exchange.runStepOn(
        context.requestWorker(),
        _ -> exchange.sendJson(json -> writePreview(json, request, history)));
  }

  private void writePreview(JsonGenerator json, Request request, StoredHistory history)
      throws IOException {
    StoredHistory.RevertPlan revert =
        history.planRevert(findEdits(request, history), request.filter.root());
    Document copy = Document.copyOf(history.snapshot(), new SplittableRandom());
    PendingEdit pending =
        copy.prepareEdit(request.author, revert.operations(), System.currentTimeMillis());
    pending.commit();
    DocumentSnapshot result = copy.createSnapshot();
    List<Id> nodes =
        result.createEditSubjects().listSubjects(pending.getEdit()).reversed().stream()
            .filter(node -> isChanged(history.snapshot(), result, node))
            .toList();
    json.writeBooleanField("complete", request.edits != null || history.isComplete());
    NodeJson.writeIds(json, "edits", revert.edits().stream().map(Edit::getId).toList());
    NodeJson.writeIds(json, "skipped", copy.listSkippedNodes(pending.getEdit().getId()));
    json.writeNumberField("nodeCount", nodes.size());
    List<Id> previewed = nodes.subList(0, Math.min(nodes.size(), PREVIEWED_NODE_COUNT));
    List<Change> changes = new ArrayList<>(result.listChangesSince(history.snapshot(), previewed));
    previewed.forEach(node -> changes.addAll(listDeletedChanges(history.snapshot(), result, node)));
    ChangeJson.writeChanges(json, new Locator(queries.createPresenter(result)), changes);
  }

  /** A comparison of two states omits the label and text of a node that is deleted in both. */
  private static List<Change> listDeletedChanges(
      DocumentSnapshot before, DocumentSnapshot after, Id id) {
    if (!before.getVersion().contains(id)) {
      return List.of();
    }
    NodeView former = before.getNode(id);
    NodeView node = after.getNode(id);
    if (former.state().isVisible() || node.state().isVisible()) {
      return List.of();
    }
    return Stream.of(
            new Change(id, Change.Kind.RENAMED, null, former.label(), node.label(), null),
            Change.createTextChange(id, former.text(), former.marks(), node.text(), node.marks()))
        .filter(
            change ->
                !change.before().equals(change.after())
                    || !change.beforeMarks().equals(change.afterMarks()))
        .toList();
  }

  /** A skipped step may still write markers. The revert of a choice changes only a conflict. */
  private static boolean isChanged(DocumentSnapshot before, DocumentSnapshot after, Id node) {
    return !before.getVersion().contains(node)
        || !after.listChangesSince(before, List.of(node)).isEmpty()
        || after.getConflicts(node).size() != before.getConflicts(node).size();
  }

  private static List<Edit> findEdits(Request request, StoredHistory history) {
    if (request.edits == null) {
      return selectEdits(request.filter, history);
    }
    Map<Id, Edit> stored = history.edits().findEdits(request.edits);
    List<Edit> edits = new ArrayList<>();
    for (Id id : request.edits) {
      Edit edit = stored.get(id);
      if (!history.snapshot().getVersion().contains(id)
          || (edit != null && !edit.getId().equals(id))) {
        throw RequestIds.createUnknownEdit(id.toString());
      } else if (edit == null) {
        throw StoredHistory.createUnavailable("selected edits, such as " + id);
      }
      edits.add(edit);
    }
    return edits;
  }

  private static List<Edit> selectEdits(EditFilter filter, StoredHistory history) {
    Predicate<Edit> isSelected = filter.createRevertPredicate(history.snapshot());
    List<Edit> edits = new ArrayList<>();
    history
        .edits()
        .forEachEditBackward(
            null,
            edit -> !isSelected.test(edit) || (edits.add(edit) && edits.size() <= MAX_EDIT_COUNT));
    checkEditCount(edits.size());
    return edits.reversed();
  }

  private Request parseRequest(Exchange exchange) throws IOException {
    boolean isSingle = !exchange.getPathParameter().isEmpty();
    List<Id> edits = isSingle ? List.of(RequestIds.parseEditId(exchange.getPathParameter())) : null;
    String author = "";
    Operation.Base base = null;
    Id root = context.replica().getDocument().getRootId();
    Map<String, String> criteria = new HashMap<>();
    try (JsonReader reader = new JsonReader(exchange.openBody(), 2L * MAX_EDIT_COUNT)) {
      if (reader.nextDocument()) {
        reader.expectObject();
        for (String name = reader.nextField(); name != null; name = reader.nextField()) {
          if (name.equals("author")) {
            author = RequestBody.readAuthor(reader);
          } else if (name.equals("base")) {
            base = BaseJson.readBase(reader);
          } else if (name.equals("node")) {
            root = RequestIds.parseNodeId(reader.readString(), root);
          } else if (!isSingle && name.equals("edits")) {
            edits = readEditIds(reader);
          } else if (!isSingle && Set.of("by", "since", "until").contains(name)) {
            criteria.put(name, reader.readString());
          } else {
            throw reader.createUnknownFieldError(
                isSingle ? "author, node, base" : "author, node, base, edits, by, since, until");
          }
        }
        reader.expectEnd();
      }
    }
    if (edits != null
        ? !criteria.isEmpty()
        : !criteria.containsKey("by") && !criteria.containsKey("since")) {
      throw HttpException.createBadRequest(
          "expected either edits, or a filter with at least by or since");
    }
    return new Request(
        author,
        edits,
        EditFilter.parse(
            context.authorizer().getPeople(),
            criteria.get("by"),
            criteria.get("since"),
            criteria.get("until"),
            root),
        base);
  }

  private static List<Id> readEditIds(JsonReader reader) throws IOException {
    reader.expectArray();
    Set<Id> ids = new LinkedHashSet<>();
    while (reader.nextElement()) {
      ids.add(RequestIds.parseEditId(reader.readString()));
      checkEditCount(ids.size());
    }
    return List.copyOf(ids);
  }

  private static void checkEditCount(int editCount) {
    if (editCount > MAX_EDIT_COUNT) {
      throw HttpException.createTooLarge(
          "the selection exceeds the limit of "
              + MAX_EDIT_COUNT
              + " edits; revert its latest part first");
    }
  }
}
