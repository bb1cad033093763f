package keel.benchmarks.control;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;

/** The two ends of a loopback TCP connection, in blocking mode. */
record SocketPair(SocketChannel client, SocketChannel server) {
  static SocketPair open() throws IOException {
    try (ServerSocketChannel listener = ServerSocketChannel.open()) {
      listener.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      SocketPair pair =
          new SocketPair(SocketChannel.open(listener.getLocalAddress()), listener.accept());
      pair.client.setOption(StandardSocketOptions.TCP_NODELAY, true);
      pair.server.setOption(StandardSocketOptions.TCP_NODELAY, true);
      return pair;
    }
  }
}
