package keel.testkit.network;

import java.net.InetAddress;
import java.net.InetSocketAddress;

/**
 * Gives each local peer a loopback address of its own. A peer binds outgoing connections to its
 * listen address, so the two addresses of a packet identify its sender and its receiver.
 *
 * @param listenPort the port of every peer; the next port is that of its proxy
 */
public record PeerAddresses(int listenPort) {
  static final String SUBNET = "127.77.0.0/16";
  private static final int HOSTS_PER_OCTET = 250;

  /** Returns the IPv4 address of {@code peer}. */
  public static String getHost(int peer) {
    return "127.77." + peer / HOSTS_PER_OCTET + "." + (peer % HOSTS_PER_OCTET + 1);
  }

  /** Returns the index of the peer that owns {@code address}, or -1. */
  static int findPeer(InetAddress address) {
    byte[] octets = address.getAddress();
    return octets.length == 4 ? findPeer(octets, 0) : -1;
  }

  /** Returns the index of the peer that owns the IPv4 address at {@code offset}, or -1. */
  static int findPeer(byte[] bytes, int offset) {
    if (bytes[offset] != 127 || bytes[offset + 1] != 77) {
      return -1;
    }
    return Byte.toUnsignedInt(bytes[offset + 2]) * HOSTS_PER_OCTET
        + Byte.toUnsignedInt(bytes[offset + 3])
        - 1;
  }

  public InetSocketAddress getListenAddress(int peer) {
    return new InetSocketAddress(InetAddress.ofLiteral(getHost(peer)), listenPort);
  }

  public InetSocketAddress getProxyAddress(int peer) {
    return new InetSocketAddress(InetAddress.ofLiteral(getHost(peer)), listenPort + 1);
  }
}
