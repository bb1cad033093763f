package keel.peer.link;

import io.netty.util.NetUtil;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import keel.replication.PeerAddress;

/** Converts between peer addresses and the socket addresses of this machine. */
public final class Addresses {
  /**
   * Matches the interfaces of containers, virtual machines and tunnels. It affects only the order.
   */
  private static final Pattern VIRTUAL_NAME =
      Pattern.compile("(?i)^(docker|br-|veth|virbr|vmnet|vboxnet|u?tun|tap|wg)|virtual|vpn");

  private Addresses() {}

  /** Returns {@code address} with the host as it was given, without a reverse DNS query. */
  public static PeerAddress toPeerAddress(InetSocketAddress address) {
    return new PeerAddress(address.getHostString(), address.getPort());
  }

  /**
   * Returns the addresses at which other machines may reach a peer that advertises {@code address},
   * the most likely first; loopback only if there is no other. For a wildcard, this enumerates the
   * interfaces, which can block: do not call it on the event loop.
   */
  public static List<PeerAddress> listReachableAddresses(PeerAddress address) {
    if (!address.isWildcard()) {
      return List.of(address);
    }
    List<InetAddress> hosts = listInterfaceAddresses();
    hosts.sort(Comparator.comparingInt(Addresses::rankAddress));
    if (hosts.isEmpty()) {
      hosts.add(InetAddress.getLoopbackAddress());
    }
    List<PeerAddress> addresses = new ArrayList<>();
    for (InetAddress host : hosts) {
      // This form omits the IPv6 scope, which means nothing to another machine.
      addresses.add(new PeerAddress(NetUtil.toAddressString(host), address.port()));
    }
    return addresses;
  }

  /** Returns the addresses of the physical interfaces, then those of the virtual ones. */
  static List<InetAddress> listInterfaceAddresses() {
    List<InetAddress> hosts = new ArrayList<>();
    try {
      List<NetworkInterface> candidates = Collections.list(NetworkInterface.getNetworkInterfaces());
      candidates.sort(Comparator.comparing(Addresses::isVirtual));
      for (NetworkInterface candidate : candidates) {
        if (candidate.isUp() && !candidate.isLoopback()) {
          hosts.addAll(Collections.list(candidate.getInetAddresses()));
        }
      }
    } catch (SocketException e) {
      // No interface exists, or one was removed during the enumeration; use those found so far.
    }
    hosts.removeIf(host -> host.isLinkLocalAddress() && !(host instanceof Inet4Address));
    return hosts;
  }

  private static boolean isVirtual(NetworkInterface candidate) {
    return VIRTUAL_NAME.matcher(String.valueOf(candidate.getDisplayName())).find();
  }

  private static int rankAddress(InetAddress host) {
    if (host.isLinkLocalAddress()) {
      return 2;
    }
    return host instanceof Inet4Address ? 0 : 1;
  }
}
