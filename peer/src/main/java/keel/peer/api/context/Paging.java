package keel.peer.api.context;

import keel.core.Id;
import keel.formats.json.JsonReader;
import keel.peer.http.Exchange;
import keel.peer.http.HttpException;

/** The parameters and cursors of listings that are served in pages. */
public final class Paging {
  private static final int DEFAULT_PAGE_SIZE = 1000;
  public static final int MAX_PAGE_SIZE = 10_000;

  /** The sort key of an item; {@code suffix} is URL-safe and tells the items of one node apart. */
  public record Cursor(Id node, String suffix) implements Comparable<Cursor> {
    public static Cursor parse(String text) {
      int separatorIndex = text.indexOf('.');
      Id node = separatorIndex < 0 ? null : Id.parse(text.substring(0, separatorIndex));
      if (node == null) {
        throw createCursorError(text);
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

  private Paging() {}

  public static int getPageSize(Exchange exchange) {
    return exchange.getIntParameter("limit", DEFAULT_PAGE_SIZE, 1, MAX_PAGE_SIZE);
  }

  public static HttpException createCursorError(String cursor) {
    return HttpException.createBadRequest(
        "cursor is " + JsonReader.quoteValue(cursor) + ", expected the \"next\" of a reply");
  }
}
