package keel.peer;

import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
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

/**
 * Serves a page on which an engineer pastes an invitation, and starts the peer with it. The page
 * has a loopback port and a token of its own, so it outlasts the join and can then open the editor.
 */
public final class JoinPage implements AutoCloseable {
  public static final String FILE_NAME = "join.html";

  /** The time that the browser has to receive the result of the join. */
  private static final int SHUTDOWN_DELAY_SECONDS = 10;

  private final PeerOptions options;
  private final PeerThreads threads = new PeerThreads();
  private final CompletableFuture<String> invitation = new CompletableFuture<>();
  private final CompletableFuture<String> editorUrl = new CompletableFuture<>();
  private final Closeable lock;
  private final String url;

  /** Locks the directory, starts the server, and writes {@link #getLinkFile}. */
  public JoinPage(PeerOptions options) throws IOException {
    this.options = options;
    LocalDisk disk = new LocalDisk(options.dataDirectory());
    disk.createDirectory();
    Closeable acquired = disk.tryLock(false);
    if (acquired == null) {
      throw new IOException(disk + " is in use by another Keel process");
    }
    lock = acquired;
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
    String redirect = formatRedirect(url) + formatProcessComment(ProcessHandle.current().pid());
    new DataDirectory(options.dataDirectory())
        .writeSideFile(FILE_NAME, redirect.getBytes(StandardCharsets.UTF_8));
    getLinkFile().toFile().deleteOnExit(); // Ctrl-C does not reach close.
  }

  /** Returns an HTML page that leads to {@code url}, which must need no escaping. */
  public static String formatRedirect(String url) {
    return "<!doctype html><title>Keel</title><meta http-equiv=\"refresh\" content=\"0; url=%s\">\n"
        .formatted(url);
  }

  /** Returns whether the process {@code processId} wrote the page; a killed peer leaves its own. */
  public static boolean isServedBy(Path dataDirectory, long processId) throws IOException {
    try {
      return Files.readString(dataDirectory.resolve(FILE_NAME), StandardCharsets.ISO_8859_1)
          .endsWith(formatProcessComment(processId));
    } catch (NoSuchFileException e) {
      return false;
    }
  }

  private static String formatProcessComment(long processId) {
    return "<!-- pid=" + processId + " -->\n";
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
      String text = invitation.join();
      lock.close();
      Peer peer = Peer.start(options.withInvitation(text));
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
    lock.close();
  }
}
