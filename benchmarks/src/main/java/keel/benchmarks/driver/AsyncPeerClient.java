package keel.benchmarks.driver;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.pool.AbstractChannelPoolHandler;
import io.netty.channel.pool.ChannelPool;
import io.netty.channel.pool.FixedChannelPool;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.AttributeKey;
import io.netty.util.concurrent.FutureListener;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import keel.testkit.process.Endpoint;
import keel.testkit.process.Json;
import keel.testkit.process.Polling;
import org.jspecify.annotations.Nullable;

/**
 * A non-blocking client of one peer, across its restarts. Edits, queries and checks have separate
 * pools of keep-alive connections, so a long poll delays neither a save nor the heal clock. A
 * request is retried, with the same idempotency key, after a connection failure or status 503.
 * Thread-safe; futures complete on the client's event loop.
 */
final class AsyncPeerClient {
  private static final AttributeKey<Exchange> EXCHANGE = AttributeKey.valueOf("exchange");
  private static final String KEY_PREFIX = UUID.randomUUID().toString().substring(0, 13) + "-";
  private static final AtomicLong KEY_COUNTER = new AtomicLong();
  private static final int BURST_CONNECTION_LIMIT = 8;
  private static final int CHECK_CONNECTION_LIMIT = 2;
  private static final int EDITOR_CONNECTION_LIMIT = 2;
  private static final int RETRY_DELAY_MILLIS = 50;

  record Response(int statusCode, byte[] body) {
    JsonNode parseJson() {
      try {
        return Json.MAPPER.readTree(body);
      } catch (IOException e) {
        throw new UncheckedIOException(describe(), e);
      }
    }

    JsonNode requireJson() {
      if (statusCode / 100 != 2) {
        throw new IllegalStateException(describe());
      }
      return parseJson();
    }

    String describe() {
      return "HTTP status " + statusCode + ": " + new String(body, UTF_8);
    }
  }

  private enum Kind {
    EDIT,
    BURST,
    QUERY,
    CHECK,
    EDITOR
  }

  private record Target(Endpoint endpoint, Map<Kind, ChannelPool> pools) {}

  private final EventLoop eventLoop;
  private final int connectionLimit;
  private final AtomicLong disconnectCount = new AtomicLong();
  private volatile Target target;

  /** {@code connectionLimit} applies to edits, and separately to queries. */
  AsyncPeerClient(EventLoop eventLoop, Endpoint endpoint, int connectionLimit) {
    this.eventLoop = eventLoop;
    this.connectionLimit = connectionLimit;
    target = createTarget(endpoint);
  }

  Endpoint getEndpoint() {
    return target.endpoint();
  }

  /** Directs new requests and retries to a restarted peer. */
  void setEndpoint(Endpoint endpoint) {
    target = createTarget(endpoint);
  }

  CompletableFuture<Response> postEdit(String body) {
    return new Exchange(Kind.EDIT, "/edits", body.getBytes(UTF_8)).start();
  }

  /** Posts an edit as a second client would, so that it queues behind no other in the driver. */
  CompletableFuture<Response> postBurstEdit(String body) {
    return new Exchange(Kind.BURST, "/edits", body.getBytes(UTF_8)).start();
  }

  CompletableFuture<JsonNode> getJson(String path) {
    return getResponse(path).thenApply(Response::requireJson);
  }

  CompletableFuture<Response> getResponse(String path) {
    return new Exchange(Kind.QUERY, path, null).start();
  }

  /** Gets {@code path} on an open editor's own connections. */
  CompletableFuture<Response> getAsEditor(String path) {
    return new Exchange(Kind.EDITOR, path, null).start();
  }

  /** Gets the status on a connection that waits behind no long poll. */
  CompletableFuture<JsonNode> getStatus() {
    return new Exchange(Kind.CHECK, "/status", null).start().thenApply(Response::requireJson);
  }

  /** Posts a request that changes nothing. */
  CompletableFuture<Response> postCheck(String path, byte[] body) {
    return new Exchange(Kind.CHECK, path, body).start();
  }

  /** Returns the number of requests that lost their connection, as they do when the peer dies. */
  long getDisconnectCount() {
    return disconnectCount.get();
  }

  /** Returns whether the peer shows {@code editId} within {@code timeout}. */
  CompletableFuture<Boolean> hasEdit(String editId, Duration timeout) {
    long waitMillis = Math.min(timeout.toMillis(), 10_000);
    Duration remaining = timeout.minusMillis(waitMillis);
    return new Exchange(Kind.QUERY, "/edits/" + editId + "?waitMs=" + waitMillis, null)
        .start()
        .thenCompose(
            response -> {
              if (response.statusCode() == 404 && remaining.toMillis() > 0) {
                return hasEdit(editId, remaining);
              } else if (response.statusCode() != 200 && response.statusCode() != 404) {
                throw new IllegalStateException(response.describe());
              }
              return CompletableFuture.completedFuture(response.statusCode() == 200);
            });
  }

  private Target createTarget(Endpoint endpoint) {
    URI uri = URI.create("http://" + endpoint.http());
    Bootstrap bootstrap =
        new Bootstrap()
            .group(eventLoop)
            .channel(NioSocketChannel.class)
            .remoteAddress(uri.getHost(), uri.getPort());
    AbstractChannelPoolHandler initializer =
        new AbstractChannelPoolHandler() {
          @Override
          public void channelCreated(Channel channel) {
            channel
                .pipeline()
                .addLast(
                    new HttpClientCodec(),
                    new HttpObjectAggregator(1 << 26),
                    new ResponseHandler());
          }
        };
    return new Target(
        endpoint,
        Map.of(
            Kind.EDIT,
            new FixedChannelPool(bootstrap, initializer, connectionLimit),
            Kind.BURST,
            new FixedChannelPool(bootstrap, initializer, BURST_CONNECTION_LIMIT),
            Kind.QUERY,
            new FixedChannelPool(bootstrap, initializer, connectionLimit),
            Kind.EDITOR,
            new FixedChannelPool(bootstrap, initializer, EDITOR_CONNECTION_LIMIT),
            Kind.CHECK,
            new FixedChannelPool(bootstrap, initializer, CHECK_CONNECTION_LIMIT)));
  }

  /** One request and its retries. Confined to the event loop. */
  @SuppressWarnings("FutureReturnValueIgnored") // Every failure arrives at ResponseHandler.
  private final class Exchange {
    private final Kind kind;
    private final String path;
    private final byte @Nullable [] body;
    private final long keyIndex = KEY_COUNTER.incrementAndGet();
    private final long startNanos = System.nanoTime();
    private final CompletableFuture<Response> result = new CompletableFuture<>();
    private Target attemptTarget = target;

    Exchange(Kind kind, String path, byte @Nullable [] body) {
      this.kind = kind;
      this.path = path;
      this.body = body;
    }

    CompletableFuture<Response> start() {
      eventLoop.execute(this::sendAttempt);
      return result;
    }

    private ChannelPool getPool() {
      return Objects.requireNonNull(attemptTarget.pools().get(kind));
    }

    private void sendAttempt() {
      attemptTarget = target;
      FutureListener<Channel> listener =
          acquisition -> {
            if (acquisition.isSuccess()) {
              Channel channel = acquisition.getNow();
              channel.attr(EXCHANGE).set(this);
              channel
                  .writeAndFlush(createRequest())
                  .addListener(ChannelFutureListener.FIRE_EXCEPTION_ON_FAILURE);
            } else {
              retryAfterFailure(acquisition.cause().toString());
            }
          };
      getPool().acquire().addListener(listener);
    }

    private FullHttpRequest createRequest() {
      FullHttpRequest request =
          new DefaultFullHttpRequest(
              HttpVersion.HTTP_1_1,
              body == null ? HttpMethod.GET : HttpMethod.POST,
              "/api/v1" + path,
              body == null ? Unpooled.EMPTY_BUFFER : Unpooled.wrappedBuffer(body));
      request
          .headers()
          .add(HttpHeaderNames.HOST, attemptTarget.endpoint().http())
          .add(HttpHeaderNames.AUTHORIZATION, "Bearer " + attemptTarget.endpoint().token());
      if (body != null) {
        request
            .headers()
            .add(HttpHeaderNames.CONTENT_TYPE, "application/json")
            .addInt(HttpHeaderNames.CONTENT_LENGTH, body.length)
            .add("idempotency-key", KEY_PREFIX + keyIndex);
      }
      return request;
    }

    void handleResponse(Channel channel, Response response) {
      getPool().release(channel);
      if (response.statusCode() == 503) {
        retryAfterFailure(response.describe());
      } else {
        result.complete(response);
      }
    }

    void handleDisconnect(Channel channel) {
      getPool().release(channel);
      disconnectCount.incrementAndGet();
      retryAfterFailure("the connection closed");
    }

    private void retryAfterFailure(String cause) {
      if (eventLoop.isShuttingDown()
          || System.nanoTime() - startNanos > Polling.DEFAULT_TIMEOUT.toNanos()) {
        String request = attemptTarget.endpoint().http() + path;
        result.completeExceptionally(new IOException(request + " failed until timeout: " + cause));
      } else {
        eventLoop.schedule(this::sendAttempt, RETRY_DELAY_MILLIS, TimeUnit.MILLISECONDS);
      }
    }
  }

  private static final class ResponseHandler extends SimpleChannelInboundHandler<FullHttpResponse> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
      Exchange exchange = context.channel().attr(EXCHANGE).getAndSet(null);
      if (exchange != null) {
        byte[] body = ByteBufUtil.getBytes(response.content());
        exchange.handleResponse(context.channel(), new Response(response.status().code(), body));
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      Exchange exchange = context.channel().attr(EXCHANGE).getAndSet(null);
      if (exchange != null) {
        exchange.handleDisconnect(context.channel());
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      var _ = context.close();
      channelInactive(context);
    }
  }
}
