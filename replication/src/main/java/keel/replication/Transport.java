package keel.replication;

/** Opens links. It reports on them, and on accepted links, to a {@link LinkListener}. */
public interface Transport {
  /**
   * Starts a connection attempt on a new socket, without blocking. {@link
   * LinkListener#onLinkOpened} or {@link LinkListener#onLinkClosed} follows, after this call has
   * returned. Up to 100 attempts a second fail during a partition, so a failure must be cheap.
   *
   * @param timeoutMillis limits the TCP connect only; the TLS handshake of a busy peer gets the
   *     transport's own timeout of 10 seconds or more
   */
  Link connect(PeerAddress address, int timeoutMillis);
}
