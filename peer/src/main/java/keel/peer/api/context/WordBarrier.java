package keel.peer.api.context;

import keel.peer.http.Exchange;
import keel.peer.http.Handler;

/**
 * Runs {@code next}, which captures a state for others, between two words of this peer's editors.
 */
public record WordBarrier(ApiContext context, Handler next) implements Handler {
  @Override
  public void handleRequest(Exchange exchange) {
    var _ =
        context
            .network()
            .getTypingBursts()
            .awaitFinishedWords()
            .thenRun(() -> exchange.runStep(next));
  }
}
