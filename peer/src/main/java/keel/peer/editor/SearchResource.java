package keel.peer.editor;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import keel.core.DocumentView;
import keel.core.Id;
import keel.core.NodeView;
import keel.core.TreeChange;
import keel.peer.api.ApiContext;
import keel.peer.api.EventStream;
import keel.peer.http.Exchange;
import keel.peer.http.Handler;
import keel.peer.http.HttpException;
import keel.peer.http.JsonFields;
import org.jspecify.annotations.Nullable;

/**
 * {@code GET /search}. The index exists only from a request until {@value #IDLE_MINUTES} minutes
 * after the last, so a peer without an open editor pays nothing. The event loop collects the ids of
 * changed nodes; tasks on a worker, one at a time and in order, add them to the index and search.
 */
final class SearchResource implements Handler, EventStream.Observer {
  private static final int IDLE_MINUTES = 5;
  private static final int MAX_QUERY_LENGTH = 500;
  private static final int MAX_HIT_COUNT = 1000;
  private static final int MIN_OUTDATED_COUNT = 8192;
  private static final int EXCERPT_LENGTH = 160;
  private static final int EXCERPT_LEAD_LENGTH = 40;

  /** An index without outdated entries, and the nodes that have changed since its snapshot. */
  private record Rebuild(CompletableFuture<SearchIndex> index, Set<Id> changedNodes) {}

  private final ApiContext context;

  /** Completes when the last task has ended. Null if the next task must build a new index. */
  private @Nullable CompletableFuture<SearchIndex> index;

  /** Present while a replacement is being built; searches use the old index meanwhile. */
  private @Nullable Rebuild rebuild;

  private Set<Id> changedNodes = new HashSet<>();
  private int outdatedEntryCount;
  private @Nullable Future<?> expiry;

  SearchResource(ApiContext context) {
    this.context = context;
  }

  @Override
  public void handleRequest(Exchange exchange) {
    String query = exchange.getQueryParameter("q");
    if (query == null || query.length() > MAX_QUERY_LENGTH) {
      throw HttpException.createBadRequest(
          "expected the parameter q, with at most " + MAX_QUERY_LENGTH + " characters");
    }
    int limit = exchange.getIntParameter("limit", 50, 1, MAX_HIT_COUNT);
    postponeExpiry(exchange.getEventLoop());
    exchange.sendJsonWhenDone(
        submitTask(
            (current, snapshot) -> {
              List<String> terms = SearchText.parseTerms(query);
              List<NodeView> hits =
                  terms.isEmpty() ? List.of() : current.findNodes(snapshot, terms, limit + 1);
              return encodeHits(snapshot, terms, hits, limit);
            }),
        fields -> fields);
  }

  @Override
  public void onChanges(List<TreeChange> changes) {
    if (index == null) {
      return;
    }
    for (TreeChange change : changes) {
      switch (change) {
        case TreeChange.Insert insert -> changedNodes.add(insert.node().id());
        case TreeChange.Relabel relabel -> changedNodes.add(relabel.node());
        case TreeChange.Splice splice -> changedNodes.add(splice.node());
        default -> {}
      }
    }
  }

  @Override
  public void onReset() {
    index = null;
    rebuild = null;
    changedNodes = new HashSet<>();
  }

  private void postponeExpiry(ScheduledExecutorService eventLoop) {
    if (expiry == null) {
      context.events().addObserver(this);
    } else {
      expiry.cancel(false);
    }
    expiry = eventLoop.schedule(this::discardIndex, IDLE_MINUTES, TimeUnit.MINUTES);
  }

  private void discardIndex() {
    expiry = null;
    context.events().removeObserver(this);
    onReset();
  }

  /** Runs {@code task} with a snapshot of the present state and an index that covers it. */
  private <T> CompletableFuture<T> submitTask(BiFunction<SearchIndex, DocumentView, T> task) {
    DocumentView snapshot = context.replica().getDocument().createSnapshot();
    Set<Id> ids = changedNodes;
    changedNodes = new HashSet<>();
    outdatedEntryCount += ids.size();
    if (index == null || index.isCompletedExceptionally()) {
      index = buildIndex(snapshot);
      rebuild = null;
    } else if (rebuild != null) {
      rebuild.changedNodes().addAll(ids);
      if (rebuild.index().isDone()) {
        index = rebuild.index();
        ids = rebuild.changedNodes();
        rebuild = null;
      }
    } else if (outdatedEntryCount > MIN_OUTDATED_COUNT + snapshot.getNodeCount() / 4) {
      // A snapshot is used by one thread at a time, so the rebuild needs its own.
      rebuild =
          new Rebuild(
              buildIndex(context.replica().getDocument().createSnapshot()), new HashSet<>());
    }
    Set<Id> addedNodes = ids;
    CompletableFuture<SearchIndex> updated =
        index.thenApplyAsync(
            previous -> {
              previous.addNodes(snapshot, addedNodes);
              return previous;
            },
            context.requestWorker());
    CompletableFuture<T> result =
        updated.thenApplyAsync(current -> task.apply(current, snapshot), context.requestWorker());
    index = result.thenCompose(_ -> updated);
    return result;
  }

  private CompletableFuture<SearchIndex> buildIndex(DocumentView snapshot) {
    outdatedEntryCount = 0;
    return CompletableFuture.supplyAsync(() -> new SearchIndex(snapshot), context.requestWorker());
  }

  private static JsonFields encodeHits(
      DocumentView snapshot, List<String> terms, List<NodeView> hits, int limit) {
    Locator locator = new Locator(snapshot);
    return json -> {
      json.writeArrayFieldStart("items");
      for (NodeView node : hits.subList(0, Math.min(limit, hits.size()))) {
        json.writeStartObject();
        locator.writeLocation(json, node);
        writeExcerpt(json, node, terms);
        json.writeEndObject();
      }
      json.writeEndArray();
      json.writeBooleanField("hasMore", hits.size() > limit);
    };
  }

  private static void writeExcerpt(JsonGenerator json, NodeView node, List<String> terms)
      throws IOException {
    String text = findRanges(node.text(), terms).isEmpty() ? node.label() : node.text();
    int matchStart = findRanges(text, terms).getFirst()[0];
    int start = 0;
    if (matchStart > EXCERPT_LEAD_LENGTH) {
      int spaceIndex = text.indexOf(' ', matchStart - EXCERPT_LEAD_LENGTH, matchStart);
      start =
          spaceIndex < 0
              ? Locator.alignIndex(text, matchStart - EXCERPT_LEAD_LENGTH)
              : spaceIndex + 1;
    }
    int end = Locator.alignIndex(text, Math.min(text.length(), start + EXCERPT_LENGTH));
    String excerpt =
        (start > 0 ? "…" : "") + text.substring(start, end) + (end < text.length() ? "…" : "");
    json.writeStringField("excerpt", excerpt);
    json.writeArrayFieldStart("highlights");
    for (int[] range : findRanges(excerpt, terms)) {
      json.writeArray(range, 0, 2);
    }
    json.writeEndArray();
  }

  /** Returns the ranges that match a term, in order of their starts. They may overlap. */
  private static List<int[]> findRanges(String text, List<String> terms) {
    List<int[]> ranges = new ArrayList<>();
    for (String term : terms) {
      int start = SearchText.findTerm(text, term, 0);
      while (start >= 0 && ranges.size() < EXCERPT_LENGTH) {
        ranges.add(new int[] {start, start + term.length()});
        start = SearchText.findTerm(text, term, start + term.length());
      }
    }
    ranges.sort(Comparator.comparingInt(range -> range[0]));
    return ranges;
  }
}
