package keel.peer.release;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.Objects;
import keel.peer.api.context.ApiContext;
import keel.peer.api.context.ListingCache;
import keel.peer.api.context.Paging;
import keel.peer.http.Exchange;
import keel.peer.http.Handler;
import keel.peer.http.HttpException;
import keel.peer.past.PastStates;
import keel.peer.past.SelectedState;
import keel.peer.past.StateSelector;
import keel.peer.presentation.PresentationQueries;

/** {@code GET /comparison}: the changes from one state to another. */
final class ComparisonResource implements Handler {
  private final ApiContext context;
  private final PresentationQueries queries;

  /** By version digest, the states that cursors name. Each is used under its own lock. */
  private final ListingCache<Long, SelectedState> pagedStates;

  ComparisonResource(ApiContext context, PresentationQueries queries) {
    this.context = context;
    this.queries = queries;
    pagedStates = new ListingCache<>(context.network());
  }

  @Override
  public void handleRequest(Exchange exchange) {
    StateSelector state = StateSelector.parseState(exchange);
    StateSelector baseline = StateSelector.parseBaseline(exchange);
    if (baseline == null) {
      throw HttpException.createBadRequest("expected the parameter sinceRelease or sinceTime");
    }
    ComparisonPage page =
        new ComparisonPage(
            Objects.requireNonNullElse(exchange.getQueryParameter("node"), "root"),
            Objects.requireNonNullElse(exchange.getQueryParameter("cursor"), ""),
            Paging.getPageSize(exchange));
    PastStates states = context.pastStates();
    states.runQuery(
        exchange,
        history -> {
          ComparisonCursor cursor = ComparisonCursor.parse(page.cursor());
          SelectedState retained =
              cursor == null ? null : pagedStates.findValue(cursor.versionDigest());
          SelectedState compared = retained != null ? retained : states.openState(state, history);
          SelectedState earlier = states.openState(baseline, history);
          exchange.sendJson(json -> writePage(json, page, earlier, compared));
        });
  }

  private void writePage(
      JsonGenerator json, ComparisonPage page, SelectedState baseline, SelectedState state)
      throws IOException {
    synchronized (state) {
      if (page.writeFields(json, baseline, state, queries::createPresenter)) {
        pagedStates.putValue(state.snapshot().getVersion().getDigest(), state);
      }
    }
  }
}
