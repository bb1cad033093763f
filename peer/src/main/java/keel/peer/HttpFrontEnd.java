package keel.peer;

import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.HashSet;
import java.util.Locale;
import java.util.Set;
import keel.peer.http.AccessGuard;
import keel.peer.http.HttpServer;
import keel.peer.http.Router;
import keel.peer.link.Addresses;
import keel.replication.PeerAddress;

/** Starts the HTTP server as the options ask. It ends with the event loop. */
final class HttpFrontEnd {
  private static final InetSocketAddress DEFAULT_ADDRESS =
      new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 7701);

  private HttpFrontEnd() {}

  /** Returns the address at which a client on this machine reaches the server. Blocks. */
  static PeerAddress startServer(
      PeerOptions options, int previousPort, String token, EventLoop eventLoop, Router router)
      throws IOException {
    InetSocketAddress bound =
        PortSelection.bindPreferredPort(
            options.httpAddress(),
            DEFAULT_ADDRESS,
            previousPort,
            address -> {
              AccessGuard guard = new AccessGuard(token, listHostNames(options, address));
              return awaitBind(address, HttpServer.bindServer(eventLoop, address, guard, router));
            });
    return bound.getAddress().isAnyLocalAddress()
        ? new PeerAddress(DEFAULT_ADDRESS.getHostString(), bound.getPort())
        : Addresses.toPeerAddress(bound);
  }

  static InetSocketAddress awaitBind(InetSocketAddress address, ChannelFuture binding)
      throws BindException {
    if (!binding.awaitUninterruptibly().isSuccess()) {
      throw new BindException(
          "cannot serve HTTP on "
              + Addresses.toPeerAddress(address)
              + ": "
              + binding.cause().getMessage());
    }
    int port = ((InetSocketAddress) binding.channel().localAddress()).getPort();
    return new InetSocketAddress(address.getAddress(), port);
  }

  /** Returns the names that the user gave for this machine, and its own if others can connect. */
  private static Set<String> listHostNames(PeerOptions options, InetSocketAddress address) {
    Set<String> names = new HashSet<>();
    names.add(address.getHostString().toLowerCase(Locale.ROOT));
    if (address.getAddress().isLoopbackAddress()) {
      return names;
    }
    if (options.advertiseAddress() != null) {
      names.add(options.advertiseAddress().getHostString().toLowerCase(Locale.ROOT));
    }
    try {
      names.add(InetAddress.getLocalHost().getHostName().toLowerCase(Locale.ROOT));
    } catch (UnknownHostException e) {
      // A host name that does not resolve is not one by which a client reaches this machine.
    }
    return names;
  }
}
