package keel.peer.api.recovery;

import java.io.IOException;
import java.util.concurrent.TimeUnit;
import keel.peer.http.Exchange;
import keel.peer.http.Handler;
import keel.peer.http.HttpException;
import keel.storage.Replica;

/**
 * Gives the memory area a short time to arrive before a request that needs it fails. A joined peer
 * answers before it has that area, but usually only just. The retry is safe, because the failed
 * attempt changed nothing. Owned by the event loop.
 */
public record MemoryAreaRetry(Replica replica, Handler handler) implements Handler {
  private static final int POLL_INTERVAL_MILLIS = 20;
  private static final int MAX_POLL_COUNT = 100;

  @Override
  public void handleRequest(Exchange exchange) throws IOException {
    if (!replica.hasMemoryArea()) {
      exchange.setRecovery(
          HttpException.ARCHIVE_UNAVAILABLE, () -> retryRequest(exchange, MAX_POLL_COUNT));
    }
    handler.handleRequest(exchange);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The step turns its failure into the reply.
  private void retryRequest(Exchange exchange, int remainingPollCount) {
    if (replica.hasMemoryArea() || remainingPollCount == 0) {
      exchange.runStep(handler);
    } else {
      exchange
          .getEventLoop()
          .schedule(
              () -> retryRequest(exchange, remainingPollCount - 1),
              POLL_INTERVAL_MILLIS,
              TimeUnit.MILLISECONDS);
    }
  }
}
