package keel.peer.api.recovery;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import keel.core.Edit;
import keel.core.Id;
import keel.core.NodePlanner;
import keel.core.Operation;
import keel.core.document.Document;
import keel.core.document.DocumentSnapshot;
import keel.core.document.TextProvenance;
import keel.core.history.NodeHistory;
import keel.core.history.NodeVersion;
import keel.core.history.NodeVersion.Change;
import keel.core.history.Reversion.Field;
import keel.core.view.CachingView;
import keel.formats.json.Json;
import keel.formats.json.JsonReader;
import keel.peer.api.context.ApiContext;
import keel.peer.api.context.Paging;
import keel.peer.api.context.RequestBody;
import keel.peer.api.context.RequestIds;
import keel.peer.api.edit.BaseJson;
import keel.peer.api.edit.EditSubmissionResource;
import keel.peer.http.Exchange;
import keel.peer.http.HttpException;
import keel.storage.StoredHistory;
import org.jspecify.annotations.Nullable;

/**
 * {@code GET /memory}, {@code GET /nodes/{id}/history} and {@code POST /nodes/{id}/revert}. Each
 * takes a snapshot on the event loop, and reads the archives on a worker.
 */
public final class RecoveryResource {
  private record RevertRequest(
      Id edit, String author, Set<Field> fields, Operation.@Nullable Base base) {}

  private final ApiContext context;
  private final EditSubmissionResource submissions;

  public RecoveryResource(ApiContext context, EditSubmissionResource submissions) {
    this.context = context;
    this.submissions = submissions;
  }

  public void listMemoryArea(Exchange exchange) {
    String query = getParameter(exchange, "q");
    String cursor = getParameter(exchange, "cursor");
    int limit = Paging.getPageSize(exchange);
    RecoveryPages pages = createPages();
    exchange.runStepOn(
        context.requestWorker(),
        _ -> exchange.sendJson(json -> pages.writeMemoryPage(json, query, cursor, limit)));
  }

  public void listVersions(Exchange exchange) {
    String node = exchange.getPathParameter();
    String cursor = getParameter(exchange, "cursor");
    int limit = Paging.getPageSize(exchange);
    RecoveryPages pages = createPages();
    exchange.runStepOn(
        context.requestWorker(),
        _ -> exchange.sendJson(json -> pages.writeHistoryPage(json, node, cursor, limit)));
  }

  public void revertNode(Exchange exchange) throws IOException {
    RevertRequest request = parseRequest(exchange);
    Document document = context.replica().getDocument();
    Id node = RequestIds.parseNodeId(exchange.getPathParameter(), document.getRootId());
    // The plan also names the revisions of the parts that have been split off, so they are issued.
    new TextProvenance(new CachingView(document))
        .listRelatedTextNodes(node)
        .forEach(document::getRevision);
    String revision = document.getRevision(node);
    RecoveryPages pages = createPages();
    submissions.submitPlannedEdit(
        exchange,
        request.author(),
        false,
        () ->
            Stream.concat(
                    planOperations(pages, node, revision, request).stream(),
                    Stream.ofNullable(request.base()))
                .toList());
  }

  /**
   * Refuses to overwrite a value that the author has not seen. An unseen move is merged instead.
   */
  private static void checkSeen(Id node, NodeVersion version, RevertRequest request) {
    Id edit = version.edit();
    if (request.fields().stream().anyMatch(field -> changesValue(version, field))
        && !isSeen(edit, request.base())) {
      throw new HttpException(
          HttpResponseStatus.CONFLICT,
          "stale_base",
          "edit " + edit + " changed node " + node + " after base.version; read its history again");
    }
  }

  private static boolean isSeen(Id edit, Operation.@Nullable Base base) {
    return base == null
        || base.version() == null
        || base.ownEdits().contains(edit)
        || base.version().stream()
            .anyMatch(seen -> seen.site() == edit.site() && seen.counter() >= edit.counter());
  }

  private static boolean changesValue(NodeVersion version, Field field) {
    Set<Change> changes = version.changes();
    return switch (field) {
      case LABEL -> changes.contains(Change.LABEL);
      case TEXT -> changes.contains(Change.TEXT) || changes.contains(Change.MARKS);
      case ATTRIBUTES -> changes.contains(Change.ATTRIBUTES);
      case LOCATION -> false;
    };
  }

  private static List<Operation> planOperations(
      RecoveryPages pages, Id node, String revision, RevertRequest request) {
    StoredHistory.NodeEdits nodeEdits = pages.readNodeEdits(node);
    if (!nodeEdits.isComplete()) {
      throw createHistoryUnavailable(node); // The request may not have seen an omitted version.
    }
    List<Edit> stored = nodeEdits.edits();
    int seenCount =
        (int) stored.stream().takeWhile(edit -> isSeen(edit.getId(), request.base())).count();
    if (seenCount < stored.size()) {
      pages.replayVersions(node, stored, seenCount, version -> checkSeen(node, version, request));
    }
    List<NodeVersion> matches = new ArrayList<>();
    int index = stored.stream().map(Edit::getId).toList().indexOf(request.edit());
    if (index >= 0) {
      pages.replayVersions(node, stored.subList(0, index + 1), index, matches::add);
    }
    if (matches.isEmpty()
        && !pages.replayVersions(node, stored, stored.size(), _ -> {}).hasVersion()) {
      throw createHistoryUnavailable(node);
    }
    if (matches.isEmpty()) {
      throw new HttpException(
          HttpResponseStatus.NOT_FOUND,
          "unknown_edit",
          "the history of node " + node + " has no edit " + request.edit());
    }
    NodeHistory history = pages.snapshot().startHistory(node);
    if (history.isUndonePart()) {
      return planAfterRestore(pages.snapshot(), node, matches.getFirst(), request.fields());
    }
    List<Operation> operations =
        history.createReversion(matches.getFirst()).planOperations(request.fields(), revision);
    if (operations.isEmpty()) {
      throw HttpException.createUnchanged(
          "node "
              + node
              + " already has the values that it had after edit "
              + request.edit()
              + ", except for any text that has since been split off and moved");
    }
    PreviewBase.checkNodesAreSeen(
        request.base(),
        new StoredHistory(pages.snapshot(), pages.edits()),
        operations.stream()
            .flatMap(RecoveryResource::streamRewrittenNodes)
            .filter(other -> !other.equals(node))
            .distinct());
    return operations;
  }

  private static HttpException createHistoryUnavailable(Id node) {
    return new HttpException(
        HttpResponseStatus.SERVICE_UNAVAILABLE,
        "history_unavailable",
        "this peer has not fetched all edits of node " + node + "; retry later");
  }

  /** The history of a node lacks the edits of the parts that a revert joins to it again. */
  private static Stream<Id> streamRewrittenNodes(Operation operation) {
    return switch (operation) {
      case Operation.Splice splice -> Stream.of(splice.node());
      case Operation.RemoveMark remove -> Stream.of(remove.node());
      case Operation.JoinText join -> Stream.of(join.node());
      default -> Stream.empty();
    };
  }

  /** Splits an undone part off again. Its text has no revision until then. */
  private static List<Operation> planAfterRestore(
      DocumentSnapshot snapshot, Id node, NodeVersion version, Set<Field> fields) {
    Operation restore = new Operation.Restore(node);
    Document copy = Document.copyOf(snapshot, new SplittableRandom());
    copy.prepareEdit("", List.of(restore), System.currentTimeMillis()).commit();
    String expectedText = copy.getNode(node).text();
    List<Operation> operations =
        copy.createSnapshot()
            .startHistory(node)
            .createReversion(version)
            .planOperations(fields, null);
    NodePlanner planner =
        restored -> {
          if (!restored.text().equals(expectedText)) {
            throw HttpException.createBusy("the text of node " + node + " has just changed; retry");
          }
          return operations;
        };
    return List.of(restore, new Operation.Replace(node, planner));
  }

  private static RevertRequest parseRequest(Exchange exchange) throws IOException {
    try (JsonReader reader = new JsonReader(exchange.openBody(), 100)) {
      reader.nextDocument();
      reader.expectObject();
      Id edit = null;
      String author = "";
      Operation.Base base = null;
      Set<Field> fields = EnumSet.of(Field.LABEL, Field.TEXT, Field.ATTRIBUTES);
      for (String name = reader.nextField(); name != null; name = reader.nextField()) {
        switch (name) {
          case "edit" -> edit = RequestIds.parseEditId(reader.readString());
          case "author" -> author = RequestBody.readAuthor(reader);
          case "fields" -> fields = readFields(reader);
          case "base" -> base = BaseJson.readBase(reader);
          default -> throw reader.createUnknownFieldError("edit, author, fields, base");
        }
      }
      RevertRequest request =
          new RevertRequest(reader.requireField("edit", edit), author, fields, base);
      reader.expectEnd();
      return request;
    }
  }

  private static Set<Field> readFields(JsonReader reader) throws IOException {
    List<String> names = EnumSet.allOf(Field.class).stream().map(Json::getPublicName).toList();
    Set<Field> fields = EnumSet.noneOf(Field.class);
    reader.expectArray();
    while (reader.nextElement()) {
      String name = reader.readString();
      if (!names.contains(name)) {
        throw reader.createError(
            "is " + JsonReader.quoteValue(name) + ", expected one of " + names);
      }
      fields.add(Field.values()[names.indexOf(name)]);
    }
    return fields;
  }

  private RecoveryPages createPages() {
    return new RecoveryPages(
        context.replica().getDocument().createSnapshot(),
        context.replica().getStoredEdits(),
        context.authorizer().getPeople());
  }

  private static String getParameter(Exchange exchange, String name) {
    return Objects.requireNonNullElse(exchange.getQueryParameter(name), "");
  }
}
