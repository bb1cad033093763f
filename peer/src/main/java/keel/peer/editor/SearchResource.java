package keel.peer.editor;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import keel.core.DocumentView;
import keel.core.NodeView;
import keel.core.document.DocumentSnapshot;
import keel.core.document.NodeSearch;
import keel.core.search.SearchText;
import keel.peer.api.context.ApiContext;
import keel.peer.http.Exchange;
import keel.peer.http.Handler;
import keel.peer.http.HttpException;
import keel.peer.http.JsonFields;

/** {@code GET /search}. A worker scans a snapshot, so nothing is kept between requests. */
final class SearchResource implements Handler {
  private static final int MAX_QUERY_LENGTH = 500;
  private static final int MAX_HIT_COUNT = 1000;
  private static final int EXCERPT_LENGTH = 160;
  private static final int EXCERPT_LEAD_LENGTH = 40;

  private final ApiContext context;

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
    DocumentSnapshot snapshot = context.replica().getDocument().createSnapshot();
    exchange.runStepOn(
        context.requestWorker(),
        _ -> {
          List<String> terms = SearchText.parseTerms(query);
          List<NodeView> hits = NodeSearch.findNodes(snapshot, terms, limit + 1);
          exchange.sendJson(encodeHits(snapshot, terms, hits, limit));
        });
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
        int end = SearchText.findMatchEnd(text, term, start);
        ranges.add(new int[] {start, end});
        start = SearchText.findTerm(text, term, end);
      }
    }
    ranges.sort(Comparator.comparingInt(range -> range[0]));
    return ranges;
  }
}
