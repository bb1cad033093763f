package keel.peer.api.editor;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import keel.core.DocumentView;
import keel.core.document.DocumentSnapshot;
import keel.core.search.SearchText;
import keel.formats.presentation.Excerpts;
import keel.formats.presentation.Presenter;
import keel.formats.xml.Whitespace;
import keel.peer.api.context.ApiContext;
import keel.peer.api.presentation.BackgroundIndex;
import keel.peer.api.presentation.PresentationQueries;
import keel.peer.http.Exchange;
import keel.peer.http.Handler;
import keel.peer.http.HttpException;
import keel.peer.past.StateSelector;
import keel.storage.past.PastState;
import org.jspecify.annotations.Nullable;

/** {@code GET /search}. A worker searches a snapshot. */
final class SearchResource implements Handler {
  private static final int MAX_QUERY_LENGTH = 500;
  private static final int MAX_HIT_COUNT = 1000;
  private static final int EXCERPT_LENGTH = 160;
  private static final int EXCERPT_LEAD_LENGTH = 40;
  private static final Function<DocumentView, List<ManualSearch.GeneratedText>> TEXT_INDEXER =
      ManualSearch::indexGeneratedTexts;

  private final ApiContext context;
  private final PresentationQueries queries;
  private final BackgroundIndex<List<ManualSearch.GeneratedText>> generatedTexts;

  SearchResource(ApiContext context, PresentationQueries queries) {
    this.context = context;
    this.queries = queries;
    generatedTexts = new BackgroundIndex<>(TEXT_INDEXER, context.streamWorker());
  }

  @Override
  public void handleRequest(Exchange exchange) {
    String query = exchange.getQueryParameter("q");
    if (query == null || query.length() > MAX_QUERY_LENGTH) {
      throw HttpException.createBadRequest(
          "expected the parameter q, with at most " + MAX_QUERY_LENGTH + " characters");
    }
    int limit = exchange.getIntParameter("limit", 50, 1, MAX_HIT_COUNT);
    List<String> terms = SearchText.parseTerms(Whitespace.collapseRuns(query));
    String hull = exchange.getQueryParameter("hull");
    StateSelector selector = StateSelector.parseState(exchange);
    if (!(selector instanceof StateSelector.Present)) {
      queries.answerOnState(
          exchange,
          selector,
          state ->
              (json, presenter) ->
                  writeResult(
                      json,
                      presenter.selectHull(hull),
                      terms,
                      limit,
                      state.snapshot(),
                      state.source()));
      return;
    }
    DocumentSnapshot snapshot = context.replica().getDocument().createSnapshot();
    queries.answerOnWorker(
        exchange,
        snapshot,
        (json, presenter) -> {
          if (BackgroundIndex.isBuildShort(snapshot)) {
            generatedTexts.buildValue(snapshot);
          }
          writeResult(json, presenter.selectHull(hull), terms, limit, snapshot, null);
          if (generatedTexts.isOutdated(
              snapshot)) { // After the scan, so that the two do not compete.
            exchange
                .getEventLoop()
                .execute(
                    () ->
                        generatedTexts.scheduleBuild(
                            context.replica().getDocument()::createSnapshot));
          }
        });
  }

  /** {@code source} is null if {@code snapshot} is the present state. */
  private void writeResult(
      JsonGenerator json,
      Presenter presenter,
      List<String> terms,
      int limit,
      DocumentSnapshot snapshot,
      @Nullable PastState source)
      throws IOException {
    List<ManualSearch.GeneratedText> texts =
        source == null
            ? generatedTexts.getValueOrDefault(List.of())
            : source.getIndex(TEXT_INDEXER);
    List<ManualSearch.Hit> hits =
        new ManualSearch(presenter, terms).findHits(snapshot, texts, limit + 1);
    writeHits(json, new Locator(presenter), terms, hits.subList(0, Math.min(limit, hits.size())));
    json.writeBooleanField("hasMore", hits.size() > limit);
  }

  private static void writeHits(
      JsonGenerator json, Locator locator, List<String> terms, List<ManualSearch.Hit> hits)
      throws IOException {
    json.writeArrayFieldStart("items");
    for (ManualSearch.Hit hit : hits) {
      json.writeStartObject();
      locator.writeLocation(json, hit.node());
      writeExcerpt(json, findRanges(hit.text(), terms).isEmpty() ? hit.title() : hit.text(), terms);
      writeRanges(json, "matches", findRanges(hit.node().text(), terms));
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  private static void writeExcerpt(JsonGenerator json, String text, List<String> terms)
      throws IOException {
    int matchStart =
        findRanges(text, terms).stream().mapToInt(range -> range[0]).findFirst().orElse(0);
    int start =
        Excerpts.findBoundary(
            text,
            Math.max(0, matchStart - EXCERPT_LEAD_LENGTH),
            Math.max(0, matchStart - EXCERPT_LENGTH));
    int endLimit = Math.min(text.length(), matchStart + 2 * EXCERPT_LENGTH);
    int end =
        Excerpts.findBoundary(
            text,
            Math.min(endLimit, Math.max(0, matchStart - EXCERPT_LEAD_LENGTH) + EXCERPT_LENGTH),
            endLimit);
    String excerpt =
        (start > 0 ? "…" : "")
            + text.substring(alignIndex(text, start), alignIndex(text, end)).stripLeading()
            + (end < text.length() ? "…" : "");
    json.writeStringField("excerpt", excerpt);
    writeRanges(json, "highlights", findRanges(excerpt, terms));
  }

  private static void writeRanges(JsonGenerator json, String name, List<int[]> ranges)
      throws IOException {
    json.writeArrayFieldStart(name);
    for (int[] range : ranges) {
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
        int end = SearchText.findMatchEnd(text, term, start);
        ranges.add(new int[] {start, end});
        start = SearchText.findTerm(text, term, end);
      }
    }
    ranges.sort(Comparator.comparingInt(range -> range[0]));
    return ranges;
  }

  /** Returns {@code index}, or the index before it if it is inside a surrogate pair. */
  private static int alignIndex(String text, int index) {
    return index > 0 && index < text.length() && Character.isLowSurrogate(text.charAt(index))
        ? index - 1
        : index;
  }
}
