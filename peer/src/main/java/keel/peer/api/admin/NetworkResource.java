package keel.peer.api.admin;

import java.io.IOException;
import keel.formats.json.JsonReader;
import keel.peer.api.context.NetworkControl;
import keel.peer.http.Exchange;
import keel.peer.http.Handler;

/** {@code PUT /network}: switches between working online and offline. */
public final class NetworkResource implements Handler {
  private final NetworkControl network;

  public NetworkResource(NetworkControl network) {
    this.network = network;
  }

  @Override
  public void handleRequest(Exchange exchange) throws IOException {
    boolean isOnline = parseBody(exchange);
    network.setOnline(isOnline);
    exchange.sendJson(json -> json.writeBooleanField("online", isOnline));
  }

  private static boolean parseBody(Exchange exchange) throws IOException {
    try (JsonReader reader = new JsonReader(exchange.openBody())) {
      reader.nextDocument();
      reader.expectObject();
      Boolean value = null;
      for (String name = reader.nextField(); name != null; name = reader.nextField()) {
        if (!name.equals("online")) {
          throw reader.createUnknownFieldError("online");
        }
        value = reader.readBoolean();
      }
      boolean isOnline = reader.requireField("online", value);
      reader.expectEnd();
      return isOnline;
    }
  }
}
