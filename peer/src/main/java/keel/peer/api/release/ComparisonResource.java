package keel.peer.api.release;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.Objects;
import keel.peer.api.context.ApiContext;
import keel.peer.api.context.ListingCache;
import keel.peer.api.context.Paging;
import keel.peer.api.presentation.PresentationQueries;
import keel.peer.control.EditAuthors;
import keel.peer.http.Exchange;
import keel.peer.http.Handler;
import keel.peer.http.HttpException;
import keel.peer.past.PastStates;
import keel.peer.past.SelectedState;
import keel.peer.past.StateSelector;

/** {@code GET /comparison}: the changes from one state to another. */
final class ComparisonResource implements Handler {
  private final ApiContext context;
  private final PresentationQueries queries;

  /** By version digest, the states that cursors name. Each is used under its own lock. */
  private final ListingCache<Long, SelectedState> pagedStates;

  /** Each is used under the lock of its state. */
  private final ListingCache<ListingKey, ComparisonListing> pagedListings;

  private record ListingKey(StateSelector baseline, long versionDigest, String node) {}

  ComparisonResource(ApiContext context, PresentationQueries queries) {
    this.context = context;
    this.queries = queries;
    pagedListings = new ListingCache<>(context.network());
    pagedStates = new ListingCache<>(context.network());
  }

  @Override
  public void handleRequest(Exchange exchange) {
    StateSelector state = StateSelector.parseState(exchange);
    StateSelector baseline = StateSelector.parseBaseline(exchange);
    if (baseline == null) {
      throw HttpException.createBadRequest("expected the parameter sinceRelease or sinceTime");
    }
    String node = Objects.requireNonNullElse(exchange.getQueryParameter("node"), "root");
    ComparisonPage page =
        new ComparisonPage(
            Objects.requireNonNullElse(exchange.getQueryParameter("cursor"), ""),
            Paging.getPageSize(exchange),
            "true".equals(exchange.getQueryParameter("authors"))
                ? new ComparisonAuthors(
                    new EditAuthors(context.replica().getStoredEdits()),
                    context.authorizer().getPeople())
                : null);
    PastStates states = context.pastStates();
    states.runQuery(
        exchange,
        history -> {
          ComparisonCursor cursor = ComparisonCursor.parse(page.cursor());
          SelectedState retained =
              cursor == null ? null : pagedStates.findValue(cursor.versionDigest());
          SelectedState compared = retained != null ? retained : states.openState(state, history);
          ListingKey key =
              new ListingKey(baseline, compared.snapshot().getVersion().getDigest(), node);
          ComparisonListing started = pagedListings.findValue(key);
          ComparisonListing listing =
              cursor != null && started != null
                  ? started
                  : new ComparisonListing(states.openState(baseline, history), compared, node);
          int index = cursor == null ? 0 : cursor.skipCount();
          exchange.sendJson(json -> writePage(json, page, index, key, listing));
        });
  }

  private void writePage(
      JsonGenerator json, ComparisonPage page, int index, ListingKey key, ComparisonListing started)
      throws IOException {
    synchronized (started.state) {
      ComparisonListing listing =
          started.canReadFrom(index)
              ? started
              : new ComparisonListing(started.baseline, started.state, key.node);
      if (page.writeFields(json, listing, queries::createPresenter)) {
        pagedStates.putValue(key.versionDigest, listing.state);
        pagedListings.putValue(key, listing);
      }
    }
  }
}
