package keel.peer.http;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpResponseEncoder;
import java.net.InetSocketAddress;

/** Accepts HTTP connections on one event loop, and closes them when that loop shuts down. */
public final class HttpServer {
  /** A client with more unsent reply bytes than the high mark counts as slow. */
  private static final WriteBufferWaterMark WATER_MARK =
      new WriteBufferWaterMark(256 << 10, 2 << 20);

  private HttpServer() {}

  /** Binds {@code address}, which must be resolved. */
  public static ChannelFuture bindServer(
      EventLoop eventLoop, InetSocketAddress address, AccessGuard guard, Router router) {
    BodyBudget budget = new BodyBudget();
    ReplyBudget replyBudget = new ReplyBudget();
    AcceptLimiter limiter = new AcceptLimiter();
    return new ServerBootstrap()
        .group(eventLoop)
        .channelFactory(NioServerSocketChannel::new)
        .childOption(ChannelOption.WRITE_BUFFER_WATER_MARK, WATER_MARK)
        .childOption(ChannelOption.SO_KEEPALIVE, true)
        .childHandler(
            new ChannelInitializer<Channel>() {
              @Override
              protected void initChannel(Channel channel) {
                channel
                    .pipeline()
                    .addLast(
                        replyBudget,
                        new HttpRequestDecoder(),
                        new HttpResponseEncoder(),
                        new HttpConnection(channel, guard, router, budget, limiter));
                limiter.addConnection(channel);
              }
            })
        .bind(address);
  }
}
