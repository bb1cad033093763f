package keel.peer.api.editor;

import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import keel.peer.http.Exchange;
import keel.peer.http.Handler;
import keel.peer.http.Router;

/**
 * {@code GET /} and {@code GET /assets/{id}}: the built editor, from the directory that the
 * launcher names in {@value #DIRECTORY_VARIABLE}. The files hold nothing of the manual, so they
 * need no token. A worker reads them for each request; none stays on the heap.
 */
public final class StaticFiles implements Handler {
  private static final String DIRECTORY_VARIABLE = "KEEL_EDITOR_DIRECTORY";

  /**
   * Only this peer's own files run, and nothing loads from elsewhere. ProseMirror sets style
   * attributes, which cannot load anything under this policy.
   */
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; style-src-attr 'unsafe-inline';"
          + " img-src 'self' data:; connect-src 'self'; base-uri 'none'; form-action 'none';"
          + " frame-ancestors 'none'";

  private static final String MISSING_EDITOR_MESSAGE =
      "This peer was started without the browser editor. Install Node.js and npm, then start it"
          + " again with bin/keel, which builds the editor.\n";

  private final Executor worker;

  private StaticFiles(Executor worker) {
    this.worker = worker;
  }

  public static void addRoutes(Router router, Executor worker) {
    StaticFiles files = new StaticFiles(worker);
    router.addPublicRoute(HttpMethod.GET, "/", files);
    router.addPublicRoute(HttpMethod.GET, "/assets/{id}", files);
  }

  @Override
  public void handleRequest(Exchange exchange) {
    exchange.setReplyHeader("content-security-policy", CONTENT_SECURITY_POLICY);
    exchange.setReplyHeader("referrer-policy", "no-referrer");
    exchange.setReplyHeader("cross-origin-opener-policy", "same-origin");
    exchange.runStepOn(worker, StaticFiles::sendFile);
  }

  private static void sendFile(Exchange exchange) throws IOException {
    String assetName = exchange.getPathParameter();
    String directory = System.getenv(DIRECTORY_VARIABLE);
    if (directory != null && assetName.matches("|[\\w-][\\w.-]*")) {
      String name = assetName.isEmpty() ? "index.html" : "assets/" + assetName;
      Path file = Path.of(directory, name);
      if (Files.isRegularFile(file)) {
        exchange.sendContent(HttpResponseStatus.OK, getMediaType(name), Files.readAllBytes(file));
        return;
      }
    }
    String message = assetName.isEmpty() ? MISSING_EDITOR_MESSAGE : "No such file.\n";
    exchange.sendContent(
        HttpResponseStatus.NOT_FOUND,
        "text/plain; charset=utf-8",
        message.getBytes(StandardCharsets.UTF_8));
  }

  private static String getMediaType(String name) {
    return switch (name.substring(name.lastIndexOf('.') + 1)) {
      case "html" -> "text/html; charset=utf-8";
      case "js" -> "text/javascript; charset=utf-8";
      case "css" -> "text/css; charset=utf-8";
      case "svg" -> "image/svg+xml";
      default -> "application/octet-stream";
    };
  }
}
