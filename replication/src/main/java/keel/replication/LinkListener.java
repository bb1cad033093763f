package keel.replication;

/**
 * Receives the events of a {@link Transport}, on the replicator's thread. {@link #onLinkClosed} and
 * {@link #onLinkWritable} may be called from within a method of {@link Link}; the others may not.
 * Events of a link that the listener has closed are ignored.
 */
public interface LinkListener {
  /** An outgoing attempt has completed its TCP connect, and its TLS handshake starts. */
  void onLinkConnected(Link link);

  /** An outgoing or accepted link is authenticated and can carry frames. */
  void onLinkOpened(Link link);

  /** At least one byte has arrived, which may be far less than a frame on a slow link. */
  void onBytesReceived(Link link);

  /** A frame has arrived. The listener keeps the array. */
  void onFrameReceived(Link link, byte[] frame);

  /** {@link Link#isWritable} has become true. */
  void onLinkWritable(Link link);

  /** A link has closed, or an attempt has failed. */
  void onLinkClosed(Link link);
}
