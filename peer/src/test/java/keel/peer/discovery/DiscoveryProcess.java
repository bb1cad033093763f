package keel.peer.discovery;

import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Set;
import java.util.UUID;
import keel.peer.link.AccessPolicy;
import keel.peer.link.AddressMonitor;
import keel.peer.link.Addresses;
import keel.replication.PeerAddress;

/**
 * Runs one discovery for each argument {@code MANUAL,HOST,PORT} until standard input ends, and
 * prints {@code PORT found ADDRESS} for each result, and the first own address after each change.
 * For use inside a network namespace only.
 */
final class DiscoveryProcess {
  private DiscoveryProcess() {}

  static void main(String[] arguments) throws IOException {
    var group = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    for (String argument : arguments) {
      String[] fields = argument.split(",", -1);
      MulticastDiscovery.start(
          group.next(),
          AccessPolicy.of(new UUID(0, Long.parseLong(fields[0])), new byte[32]),
          new InetSocketAddress(InetAddress.ofLiteral(fields[1]), Integer.parseInt(fields[2])),
          address -> System.out.println(fields[2] + " found " + address),
          () -> false,
          Set::of);
    }
    PeerAddress wildcard = new PeerAddress("0.0.0.0", 1);
    new AddressMonitor(
            () ->
                System.out.println(
                    "invites to " + Addresses.listReachableAddresses(wildcard).getFirst()))
        .start();
    System.out.println("started");
    System.in.readAllBytes();
    System.exit(0);
  }
}
