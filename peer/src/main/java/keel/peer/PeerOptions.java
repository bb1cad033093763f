package keel.peer;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of one peer. Addresses may be unresolved; port 0 picks a free port.
 *
 * @param listenAddress for peer links; null is all interfaces, on the port of the previous run,
 *     else 7700, else a free port
 * @param advertiseAddress what other peers connect to; null derives it from {@code listenAddress}
 * @param httpAddress null is loopback, on the port of the previous run, else 7701, else a free port
 * @param invitation fills an empty {@code dataDirectory}; otherwise it must name the same manual
 * @param peerAddresses further addresses to connect to
 * @param isDiscoveryEnabled whether to use multicast DNS
 * @param token the HTTP token for this run; null is the data directory's own
 */
public record PeerOptions(
    Path dataDirectory,
    @Nullable InetSocketAddress listenAddress,
    @Nullable InetSocketAddress advertiseAddress,
    @Nullable InetSocketAddress httpAddress,
    @Nullable String invitation,
    List<InetSocketAddress> peerAddresses,
    boolean isDiscoveryEnabled,
    @Nullable String token) {
  /** Creates options that use the data directory's own token. */
  public PeerOptions(
      Path dataDirectory,
      @Nullable InetSocketAddress listenAddress,
      @Nullable InetSocketAddress advertiseAddress,
      @Nullable InetSocketAddress httpAddress,
      @Nullable String invitation,
      List<InetSocketAddress> peerAddresses,
      boolean isDiscoveryEnabled) {
    this(
        dataDirectory,
        listenAddress,
        advertiseAddress,
        httpAddress,
        invitation,
        peerAddresses,
        isDiscoveryEnabled,
        null);
  }

  PeerOptions withInvitation(String newInvitation) {
    return new PeerOptions(
        dataDirectory,
        listenAddress,
        advertiseAddress,
        httpAddress,
        newInvitation,
        peerAddresses,
        isDiscoveryEnabled,
        token);
  }

  /** Omits the token and the invitation, which holds the manual's secret. */
  @Override
  public String toString() {
    return "PeerOptions " + dataDirectory;
  }
}
