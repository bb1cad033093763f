package keel.replication;

/**
 * Where a peer accepts links.
 *
 * @param host a name or an IP address, without brackets
 */
public record PeerAddress(String host, int port) {
  public static final int MAX_PORT = 65_535;
  private static final int MAX_HOST_LENGTH = 255;

  public PeerAddress {
    if (host.isEmpty() || host.length() > MAX_HOST_LENGTH || port < 0 || port > MAX_PORT) {
      throw new IllegalArgumentException(
          "host=\"" + host + "\", port=" + port + "; expected a host and a port from 0 to 65535");
    }
  }

  /**
   * Parses {@code HOST:PORT} or {@code [IPV6]:PORT}.
   *
   * @throws IllegalArgumentException if {@code text} has another form
   */
  public static PeerAddress parse(String text) {
    int separator = text.lastIndexOf(':');
    String host = text.substring(0, Math.max(separator, 0));
    if (host.startsWith("[") && host.endsWith("]")) {
      host = host.substring(1, host.length() - 1);
    }
    try {
      return new PeerAddress(host, Integer.parseInt(text.substring(separator + 1)));
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "invalid address \"" + text + "\"; expected HOST:PORT with a port from 0 to 65535", e);
    }
  }

  /** Returns whether the host stands for every local interface. */
  public boolean isWildcard() {
    return host.equals("0.0.0.0") || host.equals("::") || host.equals("0:0:0:0:0:0:0:0");
  }

  /** Returns the form that {@link #parse} reads. */
  @Override
  public String toString() {
    return (host.indexOf(':') >= 0 ? "[" + host + "]" : host) + ':' + port;
  }
}
