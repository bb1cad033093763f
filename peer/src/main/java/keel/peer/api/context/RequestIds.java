package keel.peer.api.context;

import java.util.Objects;
import keel.core.Id;
import keel.core.InvalidOperationException;
import keel.formats.json.JsonReader;
import keel.peer.http.Exchange;

/** Parses the ids of requests. They are opaque to clients, so a malformed one is unknown. */
public final class RequestIds {
  private RequestIds() {}

  public static Id parseNodeId(String text, Id rootId) {
    Id id = text.equals("root") ? rootId : Id.parse(text);
    if (id == null) {
      throw new InvalidOperationException(
          InvalidOperationException.Code.UNKNOWN_NODE,
          "no node has the id " + JsonReader.quoteValue(text));
    }
    return id;
  }

  /** Returns the query parameter {@code node}, by default the root. */
  public static Id getSubtreeRoot(Exchange exchange, Id rootId) {
    return parseNodeId(
        Objects.requireNonNullElse(exchange.getQueryParameter("node"), "root"), rootId);
  }

  public static Id parseEditId(String text) {
    Id id = Id.parse(text);
    if (id == null) {
      throw createUnknownEdit(text);
    }
    return id;
  }

  public static InvalidOperationException createUnknownEdit(String text) {
    return new InvalidOperationException(
        InvalidOperationException.Code.UNKNOWN_EDIT,
        "this peer does not show the edit " + JsonReader.quoteValue(text));
  }
}
