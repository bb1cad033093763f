package keel.peer;

import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import keel.peer.api.editor.StaticFiles;
import keel.peer.http.AccessGuard;
import keel.peer.http.Exchange;
import keel.peer.http.HttpException;
import keel.peer.http.HttpServer;
import keel.peer.http.Router;
import keel.peer.link.InvalidInvitationException;
import keel.peer.link.Invitation;
import keel.storage.directory.DataDirectory;
import keel.storage.disk.LocalDisk;
import org.jspecify.annotations.Nullable;

/**
 * Serves a page on which an engineer pastes an invitation, and starts the peer with it. The page
 * has a loopback port and a token of its own, so it outlasts the join and can then open the editor.
 */
public final class JoinPage implements AutoCloseable {
  public static final String FILE_NAME = "join.html";

  private static final Pattern PROCESS_COMMENT = Pattern.compile("<!-- pid=(\\d{1,18}) -->");

  /** Linux reports the start time of a process to within a second. */
  private static final int START_TIME_TOLERANCE_SECONDS = 2;

  /** The time that the browser has to receive the result of the join. */
  private static final int SHUTDOWN_DELAY_SECONDS = 10;

  private final PeerOptions options;
  private final PeerThreads threads = new PeerThreads();
  private final CompletableFuture<String> invitation = new CompletableFuture<>();
  private final CompletableFuture<String> editorUrl = new CompletableFuture<>();
  private final String url;

  /** Starts the server, and writes {@link #getLinkFile}. */
  public JoinPage(PeerOptions options) throws IOException {
    this.options = options;
    Router router = new Router();
    StaticFiles.addRoutes(router, threads.getRequestWorker());
    router.addRoute(HttpMethod.POST, "/join", this::acceptInvitation);
    String token = LastRun.createToken();
    AccessGuard guard = new AccessGuard(token, Set.of());
    InetSocketAddress address = new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0);
    InetSocketAddress bound =
        HttpFrontEnd.awaitBind(
            address, HttpServer.bindServer(threads.getEventLoop(), address, guard, router));
    url = "http://127.0.0.1:" + bound.getPort() + "/#join=" + token;
    String redirect = formatRedirect(url) + "<!-- pid=" + ProcessHandle.current().pid() + " -->\n";
    new LocalDisk(options.dataDirectory()).createDirectory();
    new DataDirectory(options.dataDirectory())
        .writeSideFile(FILE_NAME, redirect.getBytes(StandardCharsets.UTF_8));
    getLinkFile().toFile().deleteOnExit(); // Ctrl-C does not reach close.
  }

  /** Returns an HTML page that leads to {@code url}, which must need no escaping. */
  public static String formatRedirect(String url) {
    return "<!doctype html><title>Keel</title><meta http-equiv=\"refresh\" content=\"0; url=%s\">\n"
        .formatted(url);
  }

  /** Returns the process that serves a join page for {@code dataDirectory}, or null. */
  public static @Nullable ProcessHandle findProcess(Path dataDirectory) throws IOException {
    Path file = dataDirectory.resolve(FILE_NAME);
    try {
      Matcher comment =
          PROCESS_COMMENT.matcher(Files.readString(file, StandardCharsets.ISO_8859_1));
      // A killed peer leaves the file, and a later process may have its id.
      Instant latestStart =
          Files.getLastModifiedTime(file).toInstant().plusSeconds(START_TIME_TOLERANCE_SECONDS);
      return !comment.find()
          ? null
          : ProcessHandle.of(Long.parseLong(comment.group(1)))
              .filter(process -> process.info().command().isPresent())
              .filter(
                  process ->
                      process.info().startInstant().orElse(Instant.MAX).isBefore(latestStart))
              .orElse(null);
    } catch (NoSuchFileException e) {
      return null;
    }
  }

  /** Returns the page's address, which includes its token. */
  public String getUrl() {
    return url;
  }

  /** Returns an owner-only HTML file that opens the page. */
  public Path getLinkFile() {
    return options.dataDirectory().resolve(FILE_NAME);
  }

  /** Waits for an invitation, and then acts as {@link Peer#start}. */
  public Peer startPeer() throws IOException, InterruptedException {
    try {
      Peer peer = Peer.start(options.withInvitation(invitation.join()));
      editorUrl.complete(peer.getEndpoint().editorUrl());
      return peer;
    } catch (IOException e) {
      editorUrl.completeExceptionally(
          new HttpException(
              HttpResponseStatus.CONFLICT, "join_failed", String.valueOf(e.getMessage())));
      throw e;
    }
  }

  /** Takes the invitation as the request's body, and replies once the manual can be edited. */
  private void acceptInvitation(Exchange exchange) throws IOException {
    String text;
    try {
      byte[] body = exchange.openBody().readAllBytes();
      text = Invitation.parse(new String(body, StandardCharsets.UTF_8)).encode();
    } catch (InvalidInvitationException e) {
      throw HttpException.createBadRequest(String.valueOf(e.getMessage()));
    }
    if (!invitation.complete(text) && !invitation.join().equals(text)) {
      throw new HttpException(
          HttpResponseStatus.CONFLICT,
          "join_in_progress",
          "Keel is already joining with another invitation; restart Keel to use this one");
    }
    exchange.sendJsonWhenDone(editorUrl, link -> json -> json.writeStringField("editorUrl", link));
  }

  @Override
  public void close() throws IOException {
    CompletableFuture.delayedExecutor(SHUTDOWN_DELAY_SECONDS, TimeUnit.SECONDS)
        .execute(threads::stopThreads);
    Files.deleteIfExists(getLinkFile());
  }
}
