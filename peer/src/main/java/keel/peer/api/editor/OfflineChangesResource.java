package keel.peer.api.editor;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import keel.core.DocumentView;
import keel.core.Edit;
import keel.core.Id;
import keel.core.NodeState;
import keel.core.NodeView;
import keel.core.document.Document;
import keel.peer.api.context.ApiContext;
import keel.peer.api.editor.OfflinePeriods.Period;
import keel.peer.api.presentation.PresentationQueries;
import keel.peer.http.Exchange;
import keel.peer.http.Handler;
import keel.peer.people.People;
import keel.storage.EditCursor;

/**
 * {@code GET /offline-changes}: what others changed during the latest offline period, by section.
 * It is computed from the stored edits for each request, one batch at a time on a worker.
 */
final class OfflineChangesResource implements Handler {
  private static final int BATCH_BYTES = 256 << 10;
  private static final int MAX_SECTION_COUNT = 1000;

  private final ApiContext context;
  private final PresentationQueries queries;
  private final OfflinePeriods periods;

  OfflineChangesResource(ApiContext context, PresentationQueries queries) {
    this.context = context;
    this.queries = queries;
    periods = new OfflinePeriods(context);
  }

  @Override
  public void handleRequest(Exchange exchange) {
    int limit = exchange.getIntParameter("limit", 100, 0, MAX_SECTION_COUNT);
    Period period = periods.getLatest();
    if (period == null) {
      exchange.sendJson(json -> json.writeNullField("endMillis"));
    } else if (limit == 0 || !context.replica().canReadEdits(period.from(), period.to())) {
      exchange.sendJson(json -> writePeriod(json, period));
    } else {
      Summary summary =
          new Summary(
              context.replica().getDocument().createSnapshot(), period, periods.copyOwnSites());
      readBatch(exchange, context.replica().readEdits(period.from(), period.to()), summary, limit);
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Every outcome becomes the reply.
  private void readBatch(Exchange exchange, EditCursor cursor, Summary summary, int limit) {
    cursor
        .readBatch(BATCH_BYTES)
        .whenComplete(
            (edits, error) -> {
              if (error != null) {
                exchange.sendError(error);
                return;
              }
              exchange.runStepOn(
                  context.requestWorker(),
                  _ -> {
                    if (edits.isEmpty()) {
                      exchange.sendJson(json -> summary.writeFields(json, limit));
                    } else {
                      edits.forEach(summary::addEdit);
                      exchange.runStepOn(
                          exchange.getEventLoop(),
                          _ -> readBatch(exchange, cursor, summary, limit));
                    }
                  });
            });
  }

  private static void writePeriod(JsonGenerator json, Period period) throws IOException {
    Long startMillis = period.startMillis();
    if (startMillis != null) {
      json.writeNumberField("startMillis", startMillis);
    }
    json.writeNumberField("endMillis", period.endMillis());
  }

  private static final class SectionChanges {
    final Id section;
    final Set<String> authors = new TreeSet<>();
    int editCount;
    long timeMillis;
    boolean isSectionEdited;

    SectionChanges(Id section) {
      this.section = section;
    }
  }

  private final class Summary {
    private final DocumentView snapshot;
    private final Period period;
    private final People people = context.authorizer().getPeople();
    private final Set<Long> ownSites;
    private final Map<Id, SectionChanges> sections = new HashMap<>();
    private final Map<String, String> authors = new HashMap<>();
    private int editCount;

    Summary(DocumentView snapshot, Period period, Set<Long> ownSites) {
      this.snapshot = snapshot;
      this.period = period;
      this.ownSites = ownSites;
    }

    void addEdit(Edit edit) {
      if (ownSites.contains(edit.site())) {
        return;
      }
      editCount++;
      String author = authors.computeIfAbsent(edit.getEncodedAuthor(), people::formatAuthor);
      Locator locator = new Locator(queries.createPresenter(snapshot));
      Set<Id> countedSections = new HashSet<>();
      for (Id id : Document.listEditedNodes(edit)) {
        NodeView node = locator.tree.findNode(id);
        if (node == null) {
          continue;
        }
        SectionChanges changes =
            sections.computeIfAbsent(locator.tree.findSection(node).id(), SectionChanges::new);
        changes.isSectionEdited |= id.equals(changes.section);
        if (countedSections.add(changes.section)) {
          changes.editCount++;
          changes.authors.add(author);
          changes.timeMillis = Math.max(changes.timeMillis, edit.wallClockMillis());
        }
      }
    }

    void writeFields(JsonGenerator json, int limit) throws IOException {
      writePeriod(json, period);
      json.writeNumberField("editCount", editCount);
      json.writeNumberField("authorCount", Set.copyOf(authors.values()).size());
      json.writeNumberField("sectionCount", sections.size());
      List<SectionChanges> busiest =
          sections.values().stream()
              .sorted(
                  Comparator.comparingInt((SectionChanges changes) -> -changes.editCount)
                      .thenComparing(changes -> changes.section))
              .limit(limit)
              .toList();
      Locator locator = new Locator(queries.createPresenter(snapshot));
      json.writeArrayFieldStart("items");
      for (SectionChanges changes : busiest) {
        NodeView section = locator.tree.getNode(changes.section);
        json.writeStartObject();
        locator.writeLocation(json, section);
        json.writeStringField("change", classifyChange(section, changes));
        json.writeNumberField("editCount", changes.editCount);
        json.writeNumberField("timeMillis", changes.timeMillis);
        json.writeFieldName("authors");
        json.writeArray(changes.authors.toArray(String[]::new), 0, changes.authors.size());
        json.writeEndObject();
      }
      json.writeEndArray();
    }

    private String classifyChange(NodeView section, SectionChanges changes) {
      if (section.state() != NodeState.LIVE && changes.isSectionEdited) {
        return "deleted";
      }
      if (!period.from().contains(section.id())) {
        return "added";
      }
      return changes.isSectionEdited ? "section" : "content";
    }
  }
}
