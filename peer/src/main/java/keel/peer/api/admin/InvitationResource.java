package keel.peer.api.admin;

import java.io.IOException;
import keel.peer.api.context.ApiContext;
import keel.peer.http.Exchange;
import keel.peer.http.Handler;

/** {@code GET /invitation}: the line with which another peer joins. It holds the secret. */
public final class InvitationResource implements Handler {
  private final ApiContext context;

  public InvitationResource(ApiContext context) {
    this.context = context;
  }

  @Override
  public void handleRequest(Exchange exchange) throws IOException {
    exchange.sendJsonWhenDone(
        context.network().createInvitation(),
        invitation -> json -> json.writeStringField("invitation", invitation));
  }
}
