package keel.cli;

import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.UUID;
import keel.peer.Endpoint;
import keel.peer.IdentityProof;
import keel.peer.http.Router;
import org.jspecify.annotations.Nullable;

/** A running peer that has given its {@link IdentityProof}, and so may be sent the token. */
final class VerifiedPeer {
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(60);

  /** For an invisible process id: the peer is in another process namespace, or has ended. */
  private static final Duration STALE_ENDPOINT_TIMEOUT = Duration.ofSeconds(5);

  private final Endpoint endpoint;

  /** For a peer in this process; {@link #findPeer} verifies any other. */
  VerifiedPeer(Endpoint endpoint) {
    this.endpoint = endpoint;
  }

  /** Returns null unless a peer of this release runs in {@code dataDirectory} itself. */
  static @Nullable VerifiedPeer findPeer(Path dataDirectory) throws IOException {
    Endpoint endpoint = Endpoint.read(dataDirectory);
    if (endpoint == null) {
      return null;
    }
    VerifiedPeer peer = new VerifiedPeer(endpoint);
    boolean isProcessVisible = ProcessHandle.of(endpoint.pid()).isPresent();
    String challenge = UUID.randomUUID().toString();
    try (InputStream reply =
        peer.openConnection(
                IdentityProof.PATH + "?challenge=" + challenge,
                isProcessVisible ? READ_TIMEOUT : STALE_ENDPOINT_TIMEOUT)
            .getInputStream()) {
      byte[] expected = IdentityProof.computeProof(endpoint, dataDirectory, challenge);
      return MessageDigest.isEqual(expected, reply.readNBytes(expected.length)) ? peer : null;
    } catch (IOException | IllegalArgumentException e) {
      if (isProcessVisible && e instanceof SocketTimeoutException) {
        throw new IOException(peer.describeTimeout(), e);
      }
      return null;
    }
  }

  /** Returns an unsent request with the token; {@code path} is relative to {@code /api/v1}. */
  HttpURLConnection createRequest(String path) throws IOException {
    HttpURLConnection connection = openConnection(Router.API_PREFIX + path, READ_TIMEOUT);
    // The token of a sign-in on another peer is not sent.
    String personalToken = System.getenv().getOrDefault("KEEL_TOKEN", "").strip();
    String token = personalToken.startsWith(endpoint.token()) ? personalToken : endpoint.token();
    connection.setRequestProperty("Authorization", "Bearer " + token);
    return connection;
  }

  String getEditorUrl() {
    return endpoint.editorUrl();
  }

  long getProcessId() {
    return endpoint.pid();
  }

  String describeTimeout() {
    return "the peer with process id %d sent nothing for %d seconds"
        .formatted(endpoint.pid(), READ_TIMEOUT.toSeconds());
  }

  private HttpURLConnection openConnection(String path, Duration timeout) throws IOException {
    URI uri = URI.create("http://" + endpoint.http() + path);
    HttpURLConnection connection = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
    connection.setInstanceFollowRedirects(false);
    connection.setConnectTimeout((int) timeout.toMillis());
    connection.setReadTimeout((int) timeout.toMillis());
    return connection;
  }
}
