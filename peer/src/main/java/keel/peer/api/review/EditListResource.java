package keel.peer.api.review;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import keel.core.Edit;
import keel.core.Id;
import keel.core.document.DocumentSnapshot;
import keel.core.history.ChangeHistory;
import keel.core.history.EditSubjects;
import keel.formats.json.Json;
import keel.formats.jsonl.NodeJson;
import keel.peer.api.context.ApiContext;
import keel.peer.api.context.RequestIds;
import keel.peer.api.editor.ChangeJson;
import keel.peer.api.editor.Locator;
import keel.peer.api.presentation.PresentationQueries;
import keel.peer.http.Exchange;
import keel.peer.http.Handler;
import keel.peer.people.People;
import keel.storage.StoredHistory;
import org.jspecify.annotations.Nullable;

/** {@code GET /edits}: the stored edits that a filter selects, the last stored first. */
final class EditListResource implements Handler {
  private static final int MAX_PAGE_SIZE = 200;
  private static final int DESCRIBED_NODE_COUNT = 3;

  /** A page ends after this many edits have been read, even if few were selected. */
  private static final int MAX_SCANNED_EDIT_COUNT = 2_000_000;

  /** One author's typing in one node is one item, up to a pause of this length. */
  private static final long MAX_PAUSE_MILLIS = 60_000;

  /** {@code edits} has the latest first. */
  private record Item(List<Edit> edits, List<Id> subjects) {
    List<Id> listDescribedNodes() {
      return subjects.subList(0, Math.min(DESCRIBED_NODE_COUNT, subjects.size()));
    }
  }

  private final ApiContext context;
  private final PresentationQueries queries;

  EditListResource(ApiContext context, PresentationQueries queries) {
    this.context = context;
    this.queries = queries;
  }

  @Override
  public void handleRequest(Exchange exchange) {
    StoredHistory history = StoredHistory.open(context.replica());
    People people = context.authorizer().getPeople();
    EditFilter filter =
        EditFilter.parse(
            people,
            exchange.getQueryParameter("by"),
            exchange.getQueryParameter("since"),
            exchange.getQueryParameter("until"),
            RequestIds.getSubtreeRoot(exchange, history.snapshot().getRootId()));
    String cursor = exchange.getQueryParameter("cursor");
    Id start = cursor == null || cursor.isEmpty() ? null : RequestIds.parseEditId(cursor);
    int limit = exchange.getIntParameter("limit", 25, 1, MAX_PAGE_SIZE);
    exchange.runStepOn(
        context.requestWorker(),
        _ -> {
          Page page = new Page(history.snapshot(), filter, limit);
          history.edits().forEachEditBackward(start, page::addEdit);
          exchange.sendJson(json -> writePage(json, history, page, people));
        });
  }

  private void writePage(JsonGenerator json, StoredHistory history, Page page, People people)
      throws IOException {
    ChangeHistory changes =
        history.readChanges(
            page.items.stream().flatMap(item -> item.listDescribedNodes().stream()).toList());
    Locator locator = new Locator(queries.createPresenter(history.snapshot()));
    json.writeBooleanField("complete", history.isComplete());
    Json.writeNullableField(json, "next", page.next);
    json.writeArrayFieldStart("items");
    for (Item item : page.items) {
      Edit latest = item.edits.getFirst();
      json.writeStartObject();
      NodeJson.writeIds(json, "edits", item.edits.reversed().stream().map(Edit::getId).toList());
      json.writeStringField("author", people.formatAuthor(latest.getEncodedAuthor()));
      json.writeNumberField("timeMillis", latest.wallClockMillis());
      json.writeNumberField("nodeCount", item.subjects.size());
      ChangeJson.writeChanges(
          json,
          locator,
          item.listDescribedNodes().stream()
              .flatMap(node -> changes.listChanges(node, item.edits.getLast(), latest).stream())
              .distinct()
              .toList());
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  private static final class Page {
    final List<Item> items = new ArrayList<>();
    @Nullable Id next;
    private final EditSubjects subjects;
    private final Predicate<Edit> isSelected;
    private final int limit;
    private final Map<Long, Item> lastItemsBySite = new HashMap<>();
    private int scannedCount;

    Page(DocumentSnapshot snapshot, EditFilter filter, int limit) {
      subjects = snapshot.createEditSubjects();
      isSelected = filter.createPredicate(snapshot);
      this.limit = limit;
    }

    /** Returns false if {@code edit} starts the next page. */
    boolean addEdit(Edit edit) {
      if (++scannedCount > MAX_SCANNED_EDIT_COUNT
          || (isSelected.test(edit) && !addSelected(edit))) {
        next = edit.getId();
      }
      return next == null;
    }

    private boolean addSelected(Edit edit) {
      List<Id> nodes = subjects.listSubjects(edit);
      if (nodes.isEmpty()) {
        return true; // A release changes no content.
      }
      Item item = lastItemsBySite.get(edit.site());
      if (item == null
          || nodes.size() != 1
          || !nodes.equals(item.subjects)
          || !isContinuedBy(edit, item.edits.getLast())) {
        if (items.size() == limit) {
          return false;
        }
        item = new Item(new ArrayList<>(), nodes);
        items.add(item);
        lastItemsBySite.put(edit.site(), item);
      }
      item.edits.add(edit);
      return true;
    }

    private boolean isContinuedBy(Edit edit, Edit later) {
      return edit.lastCounter() + 1 == later.firstCounter()
          && later.wallClockMillis() - edit.wallClockMillis() <= MAX_PAUSE_MILLIS
          && edit.getEncodedAuthor().equals(later.getEncodedAuthor())
          && subjects.isTyping(later)
          && subjects.isTyping(edit);
    }
  }
}
