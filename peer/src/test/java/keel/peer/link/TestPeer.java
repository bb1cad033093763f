package keel.peer.link;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import keel.replication.Link;
import keel.replication.LinkListener;
import keel.replication.PeerAddress;

/** A transport on its own event loop, whose events a test takes from queues. */
final class TestPeer implements LinkListener, AutoCloseable {
  static final int TIMEOUT_MILLIS = 60_000;

  final BlockingQueue<Link> connectedLinks = new LinkedBlockingQueue<>();
  final BlockingQueue<Link> openedLinks = new LinkedBlockingQueue<>();
  final BlockingQueue<Link> closedLinks = new LinkedBlockingQueue<>();
  final BlockingQueue<Link> writableLinks = new LinkedBlockingQueue<>();
  final BlockingQueue<byte[]> frames = new LinkedBlockingQueue<>();
  final EventLoopGroup group = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  final NettyTransport transport;
  final PeerAddress address;

  TestPeer(Path keyFile, AccessPolicy policy, SslProvider provider, String listenHost)
      throws IOException {
    transport = new NettyTransport(group.next(), keyFile, policy, () -> provider);
    address =
        Addresses.toPeerAddress(transport.bind(InetSocketAddress.createUnresolved(listenHost, 0)));
    run(() -> transport.start(this, _ -> null));
  }

  static <T> T takeNext(BlockingQueue<T> queue) throws InterruptedException {
    T next = queue.poll(TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    if (next == null) {
      throw new AssertionError("no event within " + TIMEOUT_MILLIS + " ms");
    }
    return next;
  }

  void run(Runnable task) {
    group.submit(task).syncUninterruptibly();
  }

  <T> T call(Callable<T> task) {
    return group.submit(task).syncUninterruptibly().getNow();
  }

  Link connect(PeerAddress target) {
    return call(() -> transport.connect(target, TIMEOUT_MILLIS));
  }

  void sendFrames(Link link, byte[]... batch) {
    run(
        () -> {
          for (byte[] frame : batch) {
            link.send(frame);
          }
          link.flush();
        });
  }

  @Override
  public void onLinkConnected(Link link) {
    connectedLinks.add(link);
  }

  @Override
  public void onLinkOpened(Link link) {
    openedLinks.add(link);
  }

  @Override
  public void onBytesReceived(Link link) {}

  @Override
  public void onFrameReceived(Link link, byte[] frame) {
    frames.add(frame);
  }

  @Override
  public void onLinkWritable(Link link) {
    writableLinks.add(link);
  }

  @Override
  public void onLinkClosed(Link link) {
    closedLinks.add(link);
  }

  @Override
  public void close() {
    run(transport::close);
    group.shutdownGracefully(0, 10, TimeUnit.SECONDS).syncUninterruptibly();
  }
}
