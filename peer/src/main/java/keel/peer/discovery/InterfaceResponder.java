package keel.peer.discovery;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.DatagramPacket;
import io.netty.channel.socket.nio.NioDatagramChannel;
import io.netty.handler.codec.dns.DatagramDnsQuery;
import io.netty.handler.codec.dns.DatagramDnsQueryDecoder;
import io.netty.handler.codec.dns.DatagramDnsQueryEncoder;
import io.netty.handler.codec.dns.DatagramDnsResponseDecoder;
import io.netty.handler.codec.dns.DatagramDnsResponseEncoder;
import io.netty.handler.codec.dns.DnsMessage;
import io.netty.handler.codec.dns.DnsQuery;
import io.netty.handler.codec.dns.DnsResponse;
import io.netty.util.concurrent.ScheduledFuture;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.StandardProtocolFamily;
import java.net.StandardSocketOptions;
import java.nio.channels.DatagramChannel;
import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import keel.peer.link.Addresses;
import keel.replication.PeerAddress;
import org.jspecify.annotations.Nullable;

/** Announces one address and listens for others on one interface. Owned by the event loop. */
@SuppressWarnings("FutureReturnValueIgnored") // A lost datagram is followed by the next.
final class InterfaceResponder extends SimpleChannelInboundHandler<DnsMessage> {
  /** RFC 6762, section 11. Routers do not forward the group, whatever the TTL. */
  private static final int IP_TTL = 255;

  private static final int FLAGS_OFFSET = 2;

  private final DiscoveryMessages messages;
  private final InetSocketAddress ownAddress;
  private final Consumer<PeerAddress> addressConsumer;
  private final BooleanSupplier isIsolated;
  private final Supplier<Set<PeerAddress>> confirmedAddresses;
  private final Set<PeerAddress> uncheckedAddresses = new HashSet<>();
  private final Channel channel;
  private final AnnouncementSchedule schedule =
      new AnnouncementSchedule(new SplittableRandom(), getNowMillis());
  private @Nullable ScheduledFuture<?> timer;

  /** Opens the socket, which it shares with the system's own responder. May run on any thread. */
  InterfaceResponder(
      NetworkInterface networkInterface,
      InetSocketAddress ownAddress,
      DiscoveryMessages messages,
      Consumer<PeerAddress> addressConsumer,
      BooleanSupplier isIsolated,
      Supplier<Set<PeerAddress>> confirmedAddresses)
      throws IOException {
    this.isIsolated = isIsolated;
    this.confirmedAddresses = confirmedAddresses;
    this.messages = messages;
    this.ownAddress = ownAddress;
    this.addressConsumer = addressConsumer;
    DatagramChannel socket = DatagramChannel.open(StandardProtocolFamily.INET);
    try {
      socket
          .setOption(StandardSocketOptions.SO_REUSEADDR, true)
          .setOption(StandardSocketOptions.IP_MULTICAST_IF, networkInterface)
          .setOption(StandardSocketOptions.IP_MULTICAST_TTL, IP_TTL)
          .bind(new InetSocketAddress(DiscoveryMessages.GROUP.getPort()))
          .join(DiscoveryMessages.GROUP.getAddress(), networkInterface);
    } catch (IOException e) {
      socket.close();
      throw e;
    }
    channel = new NioDatagramChannel(socket);
  }

  void start(EventLoop eventLoop) {
    // Netty's codecs assume a pure client or server, so each is restricted to its own messages.
    channel
        .pipeline()
        .addLast(
            new DatagramDnsQueryEncoder() {
              @Override
              public boolean acceptOutboundMessage(Object message) {
                return message instanceof DnsQuery;
              }
            },
            new DatagramDnsResponseEncoder() {
              @Override
              public boolean acceptOutboundMessage(Object message) {
                return message instanceof DnsResponse;
              }
            },
            new DatagramDnsQueryDecoder() {
              @Override
              public boolean acceptInboundMessage(Object message) {
                // The top bit of the flags marks a response, which the next decoder takes.
                return message instanceof DatagramPacket packet
                    && packet.content().readableBytes() > FLAGS_OFFSET
                    && packet.content().getByte(FLAGS_OFFSET) >= 0;
              }
            },
            new DatagramDnsResponseDecoder(),
            this);
    eventLoop.register(channel);
  }

  void close() {
    channel.close();
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    // In the other order, the announcement would suppress the answers to the query.
    channel.writeAndFlush(messages.createAnnouncement(ownAddress));
    channel.writeAndFlush(messages.createQuery());
    resetTimer();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, DnsMessage message) {
    if (message instanceof DatagramDnsQuery query) {
      if (messages.isQueryForManual(message)) {
        schedule.recordQuery(query.sender(), getNowMillis());
        resetTimer();
      }
      return;
    }
    PeerAddress address = messages.readAnnouncement(message);
    if (address != null && !address.equals(Addresses.toPeerAddress(ownAddress))) {
      schedule.recordOtherAnnouncement(getNowMillis());
      resetTimer();
      addressConsumer.accept(address);
      if (uncheckedAddresses.isEmpty()) {
        channel
            .eventLoop()
            .schedule(
                this::checkAddresses,
                AnnouncementSchedule.LINK_TIMEOUT_MILLIS,
                TimeUnit.MILLISECONDS);
      }
      uncheckedAddresses.add(address);
      if (schedule.shouldRepeatQuery(isIsolated.getAsBoolean(), getNowMillis())) {
        channel.write(messages.createQuery());
        channel.writeAndFlush(messages.createQuery());
      }
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    // Any device on the network can send an undecodable datagram; it is dropped.
  }

  private void checkAddresses() {
    if (channel.isOpen()) {
      schedule.answerUnconfirmedAddresses(
          uncheckedAddresses, confirmedAddresses.get(), getNowMillis());
      uncheckedAddresses.clear();
      resetTimer();
    }
  }

  private void resetTimer() {
    if (timer != null) {
      timer.cancel(false);
    }
    long delayMillis = schedule.getDueMillis() - getNowMillis();
    timer = channel.eventLoop().schedule(this::announce, delayMillis, TimeUnit.MILLISECONDS);
  }

  private void announce() {
    if (channel.isOpen()) {
      channel.writeAndFlush(messages.createAnnouncement(ownAddress));
      schedule.recordOwnAnnouncement(getNowMillis());
      resetTimer();
    }
  }

  private static long getNowMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }
}
