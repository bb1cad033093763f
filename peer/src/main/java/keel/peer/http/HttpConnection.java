package keel.peer.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.DecoderResult;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Serves the requests of one connection one at a time, so that pipelined requests take effect and
 * are answered in order. Only the wait for durability overlaps; see {@link Exchange#allowOverlap}.
 * Access, route and declared size are checked before the body is stored. Reading stops while
 * decoded input waits, which bounds {@link #backlog} by one read. Owned by the event loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class HttpConnection extends ChannelInboundHandlerAdapter {
  private static final int BODY_TIMEOUT_SECONDS = 60;
  private static final int DISCARD_TIMEOUT_SECONDS = 5;

  /** With {@link #MAX_OVERLAPPING_BODY_BYTES}, bounds the memory outside the body budget. */
  private static final int MAX_OVERLAPPING_COUNT = 256;

  private static final int MAX_OVERLAPPING_BODY_BYTES = 4 << 10;

  private enum State {
    /** Between requests. */
    IDLE,
    /** Storing the body of {@link #exchange}. */
    RECEIVING,
    /** A handler owes the reply. */
    HANDLING,
    /** Dropping a refused body: a close with unread input would discard the reply as well. */
    DISCARDING,
    CLOSED
  }

  private final Channel channel;
  private final AccessGuard guard;
  private final Router router;
  private final BodyBudget budget;
  private final AcceptLimiter limiter;
  private final ArrayDeque<HttpObject> backlog = new ArrayDeque<>(2);

  /** The earlier requests that have taken effect and still owe their reply, oldest first. */
  private final ArrayDeque<Exchange> overlapping = new ArrayDeque<>(1);

  private State state = State.IDLE;
  private boolean isDraining;
  private boolean isDrainScheduled;
  private @Nullable Exchange exchange;
  private @Nullable Handler handler;
  private @Nullable Future<?> timeout;
  private int bodySize;

  HttpConnection(
      Channel channel, AccessGuard guard, Router router, BodyBudget budget, AcceptLimiter limiter) {
    this.limiter = limiter;
    this.channel = channel;
    this.guard = guard;
    this.router = router;
    this.budget = budget;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (state == State.CLOSED) {
      ReferenceCountUtil.release(message);
    } else {
      backlog.add((HttpObject) message);
      drainBacklog();
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (channel.isWritable()) {
      if (exchange != null) {
        exchange.notifyWritable();
      }
      scheduleDrain();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    state = State.CLOSED;
    backlog.forEach(ReferenceCountUtil::release);
    backlog.clear();
    overlapping.forEach(Exchange::notifyClosed);
    overlapping.clear();
    Exchange abandoned = exchange;
    releaseRequest();
    if (abandoned != null) {
      abandoned.notifyClosed();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
    if (!(error instanceof IOException)) {
      System.getLogger("keel.http").log(Level.WARNING, "closing an HTTP connection", error);
    }
    channel.close();
  }

  void allowOverlap(Exchange current) {
    if (current.equals(exchange)
        && state == State.HANDLING
        && bodySize <= MAX_OVERLAPPING_BODY_BYTES) {
      overlapping.add(current);
      finishExchange(true);
    }
  }

  /** Returns whether all requests before {@code candidate} have their reply. */
  boolean isNextToReply(Exchange candidate) {
    return overlapping.isEmpty() || candidate.equals(overlapping.peek());
  }

  /** Writes the reply of the oldest request, and then that of the next if it is ready. */
  void writeReply(FullHttpResponse reply, boolean isKeepAlive) {
    if (overlapping.poll() == null) {
      channel.writeAndFlush(reply);
      finishExchange(isKeepAlive);
      return;
    }
    channel.write(reply);
    Exchange next = overlapping.isEmpty() ? exchange : overlapping.peek();
    if (next == null && backlog.isEmpty()) {
      channel.flush();
      return;
    }
    scheduleDrain(); // The replies of one fsync then share a packet.
    if (next != null) {
      next.sendHeldReply();
    }
  }

  /** Ends the current exchange, whose reply has been written, and starts the next. */
  void finishExchange(boolean isKeepAlive) {
    releaseRequest();
    if (state != State.HANDLING) {
      return;
    }
    if (isKeepAlive) {
      state = State.IDLE;
      if (!isDraining && !backlog.isEmpty()) {
        scheduleDrain();
      }
    } else {
      closeAfterFlush();
    }
  }

  /** A reply may be sent from a callback of the replica, which the next request must not enter. */
  private void scheduleDrain() {
    if (!isDrainScheduled) {
      isDrainScheduled = true;
      channel
          .eventLoop()
          .execute(
              () -> {
                isDrainScheduled = false;
                channel.flush();
                drainBacklog();
              });
    }
  }

  private void drainBacklog() {
    if (isDraining) {
      return;
    }
    isDraining = true;
    try {
      while (!backlog.isEmpty() && canConsumeInput()) {
        HttpObject message = backlog.remove();
        try {
          consumeMessage(message);
        } finally {
          ReferenceCountUtil.release(message);
        }
      }
    } finally {
      isDraining = false;
    }
    channel.config().setAutoRead(backlog.isEmpty());
  }

  private boolean canConsumeInput() {
    return switch (state) {
      case IDLE -> channel.isWritable() && (overlapping.isEmpty() || canOverlapNextRequest());
      case RECEIVING, DISCARDING -> true;
      case HANDLING, CLOSED -> false;
    };
  }

  private boolean canOverlapNextRequest() {
    return overlapping.size() < MAX_OVERLAPPING_COUNT
        && backlog.peek() instanceof HttpRequest request
        && overlapping.getLast().hasSameTarget(request)
        && !HttpUtil.is100ContinueExpected(request);
  }

  private void consumeMessage(HttpObject message) {
    if (state == State.IDLE && message instanceof HttpRequest request) {
      beginRequest(request);
    } else if (state == State.RECEIVING && exchange != null) {
      receiveContent(exchange, (HttpContent) message);
    }
    if (state == State.DISCARDING && message instanceof LastHttpContent) {
      closeAfterFlush();
    }
  }

  private void beginRequest(HttpRequest request) {
    Exchange current = new Exchange(this, channel, request);
    exchange = current;
    state = State.RECEIVING;
    try {
      checkDecoded(request);
      guard.checkRequest(current, ((InetSocketAddress) channel.localAddress()).getAddress());
      if (Router.requiresToken(current.getPath())) {
        limiter.removeConnection(channel);
      }
      handler = router.findHandler(current);
      BodyBudget.checkBodySize(HttpUtil.getContentLength(request, 0L));
    } catch (HttpException e) {
      if (request.decoderResult().isSuccess() && !hasBody(request)) {
        handler = refused -> refused.sendError(e);
      } else {
        refuseRequest(current, e);
      }
      return;
    }
    if (HttpUtil.is100ContinueExpected(request)) {
      channel.writeAndFlush(
          new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    }
  }

  private void receiveContent(Exchange current, HttpContent content) {
    ByteBuf bytes = content.content();
    try {
      checkDecoded(content);
      budget.growBody(bodySize, bodySize + bytes.readableBytes());
    } catch (HttpException e) {
      refuseRequest(current, e);
      return;
    }
    bodySize += bytes.readableBytes();
    current.appendBody(bytes);
    if (content instanceof LastHttpContent && handler != null) {
      cancelTimeout();
      state = State.HANDLING;
      current.runStep(handler);
    } else if (timeout == null) {
      HttpException error =
          new HttpException(
              HttpResponseStatus.REQUEST_TIMEOUT,
              "timeout",
              "the request body did not arrive within " + BODY_TIMEOUT_SECONDS + " seconds");
      scheduleTimeout(() -> refuseRequest(current, error), BODY_TIMEOUT_SECONDS);
    }
  }

  private void refuseRequest(Exchange current, HttpException error) {
    state = State.DISCARDING;
    current.disableKeepAlive();
    current.sendError(error);
    scheduleTimeout(channel::close, DISCARD_TIMEOUT_SECONDS);
  }

  private void closeAfterFlush() {
    state = State.CLOSED;
    // From the first context, so that the empty buffer bypasses the HTTP encoder.
    channel
        .pipeline()
        .firstContext()
        .writeAndFlush(Unpooled.EMPTY_BUFFER)
        .addListener(ChannelFutureListener.CLOSE);
  }

  private void releaseRequest() {
    cancelTimeout();
    budget.releaseBody(bodySize);
    bodySize = 0;
    exchange = null;
    handler = null;
  }

  private void scheduleTimeout(Runnable action, int seconds) {
    timeout = channel.eventLoop().schedule(action, seconds, TimeUnit.SECONDS);
  }

  private void cancelTimeout() {
    if (timeout != null) {
      timeout.cancel(false);
      timeout = null;
    }
  }

  private static boolean hasBody(HttpRequest request) {
    return HttpUtil.isTransferEncodingChunked(request)
        || HttpUtil.getContentLength(request, 0L) > 0;
  }

  private static void checkDecoded(HttpObject message) {
    DecoderResult result = message.decoderResult();
    if (result.isFailure()) {
      throw HttpException.createBadRequest("malformed HTTP: " + result.cause().getMessage());
    }
  }
}
