package keel.peer.api.context;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import keel.core.DocumentView;
import keel.core.Id;
import keel.formats.Json;
import keel.formats.JsonReader;
import keel.peer.http.Exchange;
import keel.peer.http.Handler;
import keel.peer.http.HttpException;
import org.jspecify.annotations.Nullable;

/**
 * A listing that a worker computes from a snapshot and serves in pages. A cursor is the sort key of
 * the last item sent, so an item that exists throughout a traversal appears exactly once, whatever
 * is edited meanwhile, and a cursor is valid on every peer.
 */
public abstract class PagedResource<T> implements Handler {
  private static final int DEFAULT_PAGE_SIZE = 1000;
  public static final int MAX_PAGE_SIZE = 10_000;

  /** The sort key of an item; {@code suffix} is URL-safe and tells the items of one node apart. */
  public record Cursor(Id node, String suffix) implements Comparable<Cursor> {
    public static Cursor parse(String text) {
      int separatorIndex = text.indexOf('.');
      Id node = separatorIndex < 0 ? null : Id.parse(text.substring(0, separatorIndex));
      if (node == null) {
        throw HttpException.createBadRequest(
            "cursor is " + JsonReader.quoteValue(text) + ", expected the \"next\" of a reply");
      }
      return new Cursor(node, text.substring(separatorIndex + 1));
    }

    @Override
    public int compareTo(Cursor other) {
      int order = node.compareTo(other.node);
      return order != 0 ? order : suffix.compareTo(other.suffix);
    }

    @Override
    public String toString() {
      return node + "." + suffix;
    }
  }

  private record Listing<T>(long versionDigest, List<Cursor> cursors, List<T> items) {}

  private final ApiContext context;

  /** Serves the later pages of an unchanged manual, until the next garbage collection. */
  private volatile WeakReference<@Nullable Listing<T>> latestListing = new WeakReference<>(null);

  protected PagedResource(ApiContext context) {
    this.context = context;
  }

  public static int getPageSize(Exchange exchange) {
    return exchange.getIntParameter("limit", DEFAULT_PAGE_SIZE, 1, MAX_PAGE_SIZE);
  }

  protected abstract List<T> listItems(DocumentView snapshot);

  protected abstract Cursor getCursor(T item);

  /** Writes the fields of {@code item} into the open object. */
  protected abstract void writeItem(JsonGenerator json, DocumentView snapshot, T item)
      throws IOException;

  @Override
  public final void handleRequest(Exchange exchange) {
    String text = exchange.getQueryParameter("cursor");
    Cursor cursor = text == null || text.isEmpty() ? null : Cursor.parse(text);
    int limit = getPageSize(exchange);
    DocumentView snapshot = context.replica().getDocument().createSnapshot();
    exchange.runStepOn(
        context.requestWorker(),
        _ -> {
          Listing<T> listing = computeListing(snapshot);
          exchange.sendJson(json -> writePage(json, snapshot, listing, cursor, limit));
        });
  }

  private Listing<T> computeListing(DocumentView snapshot) {
    long digest = snapshot.getVersion().getDigest();
    Listing<T> listing = latestListing.get();
    if (listing == null || listing.versionDigest != digest) {
      List<T> items = new ArrayList<>(listItems(snapshot));
      items.sort(Comparator.comparing(this::getCursor));
      listing = new Listing<>(digest, items.stream().map(this::getCursor).toList(), items);
      latestListing = new WeakReference<>(listing);
    }
    return listing;
  }

  private void writePage(
      JsonGenerator json,
      DocumentView snapshot,
      Listing<T> listing,
      @Nullable Cursor cursor,
      int limit)
      throws IOException {
    int match = cursor == null ? -1 : Collections.binarySearch(listing.cursors, cursor);
    int start = match >= 0 ? match + 1 : -match - 1;
    int end = Math.min(listing.items.size(), start + limit);
    json.writeArrayFieldStart("items");
    for (T item : listing.items.subList(start, end)) {
      json.writeStartObject();
      writeItem(json, snapshot, item);
      json.writeEndObject();
    }
    json.writeEndArray();
    Json.writeNullableField(
        json, "next", end < listing.items.size() ? listing.cursors.get(end - 1) : null);
    json.writeNumberField("totalCount", listing.items.size());
  }
}
