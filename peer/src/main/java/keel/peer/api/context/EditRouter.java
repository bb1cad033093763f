package keel.peer.api.context;

import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import keel.peer.http.Exchange;
import keel.peer.http.Handler;
import keel.peer.http.HttpException;
import keel.peer.http.Router;
import keel.peer.people.Role;
import keel.storage.EditReceipt;
import org.jspecify.annotations.Nullable;

/**
 * Adds the routes that make an edit. A handler runs only for a request that has the role and is no
 * retry: a retry waits for the first request with its idempotency key, and gets that one's reply.
 * Owned by the event loop.
 */
public final class EditRouter {
  private static final int MAX_KEY_LENGTH = 255;

  /** Answers a retry. It must store nothing from the request, whose role nobody has checked. */
  public interface RetryHandler {
    void repeatReply(Exchange exchange, CompletableFuture<EditReceipt> first) throws IOException;
  }

  private final Router router;
  private final ApiContext context;

  /** For each key whose request is in flight, what resumes its retries. */
  private final Map<String, List<Runnable>> retriesByKey = new HashMap<>();

  public EditRouter(Router router, ApiContext context) {
    this.router = router;
    this.context = context;
  }

  public static @Nullable String getIdempotencyKey(Exchange exchange) {
    String key = exchange.getHeader("idempotency-key");
    if (key != null && (key.isEmpty() || key.length() > MAX_KEY_LENGTH)) {
      throw HttpException.createBadRequest(
          "Idempotency-Key has length %d, expected 1 to %d"
              .formatted(key.length(), MAX_KEY_LENGTH));
    }
    return key;
  }

  /**
   * Adds a {@code POST} route.
   *
   * @param role what it needs in a manual with people; null if a signing key authorizes it instead
   */
  public void addRoute(
      String pattern, @Nullable Role role, Handler handler, RetryHandler retryHandler) {
    router.addRoute(
        HttpMethod.POST,
        pattern,
        new Handler() {
          @Override
          public void handleRequest(Exchange exchange) throws IOException {
            String key = getIdempotencyKey(exchange);
            List<Runnable> retries = retriesByKey.get(key);
            if (retries != null) {
              retries.add(() -> exchange.runStepOn(exchange.getEventLoop(), this));
              return;
            }
            CompletableFuture<EditReceipt> first =
                key == null ? null : context.replica().findReceipt(key);
            if (first != null) {
              retryHandler.repeatReply(exchange, first);
              return;
            }
            if (role != null && context.authorizer().getPeople().hasGrants()) {
              context.authorizer().requireRole(exchange, role);
            }
            if (key != null) {
              List<Runnable> waiting = new ArrayList<>(0);
              retriesByKey.put(key, waiting);
              exchange.setReplyListener(
                  () -> {
                    retriesByKey.remove(key);
                    waiting.forEach(Runnable::run);
                  });
            }
            handler.handleRequest(exchange);
          }
        });
  }
}
