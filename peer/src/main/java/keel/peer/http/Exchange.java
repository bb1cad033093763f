package keel.peer.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Function;
import java.util.function.Supplier;
import keel.core.MergeLimitException;
import keel.core.ReadCancelledException;
import keel.core.WorkScope;
import keel.formats.json.Json;
import keel.formats.json.JsonReader;
import org.jspecify.annotations.Nullable;

/**
 * One request and its reply. The event loop owns it, except that a step on a worker may read the
 * request and call {@link #sendJson}, {@link #sendError} and {@link #runStepOn}. Only the first
 * reply counts.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
public final class Exchange {
  private record Recovery(String code, Runnable action) {}

  /** A step of a {@code GET} request. It ends soon after its client has left. */
  public interface ReadStep extends Runnable {}

  private final HttpConnection connection;
  private final Channel channel;
  private final HttpRequest request;
  private final QueryStringDecoder uri;
  private final HttpHeaders replyHeaders = new DefaultHttpHeaders();

  /** A heap array that only the garbage collector frees, so a worker can outlive the channel. */
  private final ByteBuf body = Unpooled.buffer(0);

  private String pathParameter = "";
  private boolean isKeepAlive;
  private boolean isStreaming;
  private boolean isFinished;
  private volatile boolean isAbandoned;
  private @Nullable MergeOffloader offloader;
  private @Nullable Recovery recovery;
  private @Nullable Runnable heldReply;
  private @Nullable Runnable closeListener;
  private @Nullable Runnable replyListener;
  private @Nullable Runnable writabilityListener;

  Exchange(HttpConnection connection, Channel channel, HttpRequest request) {
    this.connection = connection;
    this.channel = channel;
    this.request = request;
    uri = QueryStringDecoder.builder().semicolonIsNormalChar(true).build(request.uri());
    isKeepAlive = isHttp11() && HttpUtil.isKeepAlive(request);
  }

  public EventLoop getEventLoop() {
    return channel.eventLoop();
  }

  public @Nullable String getHeader(String name) {
    return request.headers().get(name);
  }

  /** Returns the path segment that matched {@code {id}}. */
  public String getPathParameter() {
    return pathParameter;
  }

  public @Nullable String getQueryParameter(String name) {
    List<String> values = decodeUri(uri::parameters).get(name);
    return values == null ? null : values.getLast();
  }

  /** Returns an integer parameter from {@code minimum} to {@code maximum}. */
  public int getIntParameter(String name, int defaultValue, int minimum, int maximum) {
    String text = getQueryParameter(name);
    long value;
    try {
      value = text == null ? defaultValue : Long.parseLong(text);
    } catch (NumberFormatException e) {
      value = Long.MIN_VALUE;
    }
    if (value < minimum || value > maximum) {
      throw HttpException.createBadRequest(
          "%s is %s, expected an integer from %d to %d"
              .formatted(name, JsonReader.quoteValue(String.valueOf(text)), minimum, maximum));
    }
    return (int) value;
  }

  /** Returns the one of {@code values} whose public name is the parameter. */
  public <E extends Enum<E>> E getEnumParameter(String name, E defaultValue, E[] values) {
    String text = getQueryParameter(name);
    if (text == null) {
      return defaultValue;
    }
    StringJoiner expected = new StringJoiner(", ");
    for (E value : values) {
      if (Json.getPublicName(value).equals(text)) {
        return value;
      }
      expected.add(Json.getPublicName(value));
    }
    throw HttpException.createBadRequest(
        name + " is " + JsonReader.quoteValue(text) + ", expected one of: " + expected);
  }

  public int getBodySize() {
    return body.readableBytes();
  }

  public InputStream openBody() {
    return new ByteBufInputStream(body.duplicate());
  }

  public void setReplyHeader(String name, String value) {
    replyHeaders.set(name, value);
  }

  /**
   * Runs {@code step} on this thread and turns its exception into the reply. The step of a {@code
   * GET} request is {@linkplain #runRepeatableStep repeatable}, and on a worker cancellable.
   */
  public void runStep(Handler step) {
    if (!isRead()) {
      WorkScope.callUnlimited(() -> callStep(step));
    } else if (channel.eventLoop().inEventLoop()) {
      runRepeatableStep(step);
    } else if (!isAbandoned) {
      WorkScope.callCancellable(() -> isAbandoned, () -> callStep(step));
    }
  }

  /**
   * As {@link #runStep}, on the event loop. If {@code step} meets a costly text merge before it has
   * made an edit, a worker does that merge, and the step starts again. Other requests go on.
   */
  public void runRepeatableStep(Handler step) {
    if (offloader == null) {
      WorkScope.callUnlimited(() -> callStep(step));
    } else {
      new RepeatableStep(
              () -> isAbandoned && isRead() ? null : callStep(step), offloader, getEventLoop())
          .run();
    }
  }

  /** Returns the only exception that is no reply. */
  private @Nullable MergeLimitException callStep(Handler step) {
    try {
      step.handleRequest(this);
    } catch (MergeLimitException e) {
      return e;
    } catch (IOException | RuntimeException | OutOfMemoryError | StackOverflowError e) {
      if (!(isAbandoned && e instanceof ReadCancelledException)) {
        sendError(e);
      }
    }
    return null;
  }

  /** Runs {@code step} on {@code executor} and turns its exception into the reply. */
  public void runStepOn(Executor executor, Handler step) {
    try {
      executor.execute(isRead() ? (ReadStep) () -> runStep(step) : () -> runStep(step));
    } catch (RejectedExecutionException e) {
      sendError(e);
    }
  }

  private boolean isRead() {
    return getMethod().equals(HttpMethod.GET);
  }

  /** Replies with the object that {@code encoder} makes of the result, or with the failure. */
  public <T> void sendJsonWhenDone(CompletableFuture<T> result, Function<T, JsonFields> encoder) {
    result.whenComplete(
        (value, error) -> {
          if (error == null) {
            runStep(_ -> sendJson(encoder.apply(value)));
          } else {
            sendError(error);
          }
        });
  }

  /**
   * Declares that the request has taken effect and only waits to be durable. Pipelined requests
   * with the same method and URL may then start, and so share its {@code fsync}. Their replies
   * follow this one; no reply may be streamed.
   */
  public void allowOverlap() {
    if (isKeepAlive) {
      connection.allowOverlap(this);
    }
  }

  /** Replies with status 200 and a JSON object. */
  public void sendJson(JsonFields fields) {
    byte[] json = JsonFields.encodeObject(fields);
    runOnEventLoop(() -> writeReply(HttpResponseStatus.OK, json));
  }

  /** Replies with {@code status} and {@code content}. A worker may call it. */
  public void sendContent(HttpResponseStatus status, String mediaType, byte[] content) {
    runOnEventLoop(() -> writeReply(status, mediaType, content));
  }

  /** Replies with an error, or cuts a reply that has begun so that it cannot look complete. */
  public void sendError(Throwable error) {
    HttpException reply = HttpException.translateError(error);
    byte[] content =
        JsonFields.encodeObject(
            json -> {
              json.writeStringField("code", reply.getCode());
              json.writeStringField("message", reply.getMessage());
            });
    runOnEventLoop(
        () -> {
          Recovery pending = recovery;
          recovery = null;
          if (pending != null && pending.code.equals(reply.getCode()) && !isStreaming) {
            pending.action.run();
          } else {
            writeReply(reply.getStatus(), content);
          }
        });
  }

  /** Runs {@code action}, once, instead of an error reply with {@code code}. It owes the reply. */
  public void setRecovery(String code, Runnable action) {
    recovery = new Recovery(code, action);
  }

  /** Sends status 200 and the headers of a reply whose length is unknown. */
  public void beginStream(String mediaType) {
    isStreaming = true;
    addStandardHeaders(mediaType);
    if (isHttp11()) {
      replyHeaders.set(HttpHeaderNames.TRANSFER_ENCODING, HttpHeaderValues.CHUNKED);
    }
    channel.writeAndFlush(
        new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK, replyHeaders));
  }

  /** Queues a part of a streamed reply until {@link #flushStream}, and releases {@code bytes}. */
  public ChannelFuture writeChunk(ByteBuf bytes) {
    return channel.write(new DefaultHttpContent(bytes));
  }

  public void flushStream() {
    channel.flush();
  }

  /** Returns false while the client reads too slowly for further chunks. */
  public boolean isWritable() {
    return channel.isWritable();
  }

  /** Sets what runs when {@link #isWritable} becomes true again. */
  public void setWritabilityListener(Runnable listener) {
    writabilityListener = listener;
  }

  /** Sets what runs once the reply is ready, even if its client has left. It is not streamed. */
  public void setReplyListener(Runnable listener) {
    replyListener = listener;
  }

  /** Sets what runs if the connection closes before the reply is complete. */
  public void setCloseListener(Runnable listener) {
    closeListener = listener;
  }

  void endStream() {
    if (!isFinished) {
      isFinished = true;
      channel.writeAndFlush(LastHttpContent.EMPTY_LAST_CONTENT);
      connection.finishExchange(isKeepAlive);
    }
  }

  void closeConnection() {
    channel.close();
  }

  boolean hasSameTarget(HttpRequest other) {
    return request.method().equals(other.method()) && request.uri().equals(other.uri());
  }

  /** Writes the reply, if it was ready before those of the earlier requests. */
  void sendHeldReply() {
    if (heldReply != null) {
      heldReply.run();
    }
  }

  HttpMethod getMethod() {
    return request.method();
  }

  String getPath() {
    return decodeUri(uri::path);
  }

  void setPathParameter(String value) {
    pathParameter = value;
  }

  void setMergeOffloader(@Nullable MergeOffloader value) {
    offloader = value;
  }

  void appendBody(ByteBuf bytes) {
    body.writeBytes(bytes);
  }

  void disableKeepAlive() {
    isKeepAlive = false;
  }

  void notifyWritable() {
    if (writabilityListener != null) {
      writabilityListener.run();
    }
  }

  void notifyClosed() {
    isFinished = true;
    isAbandoned = true;
    if (closeListener != null) {
      closeListener.run();
    }
  }

  /** Runs {@code action} on the event loop; drops it if the peer has shut down. */
  void runOnEventLoop(Runnable action) {
    if (channel.eventLoop().inEventLoop()) {
      action.run();
      return;
    }
    try {
      channel.eventLoop().execute(action);
    } catch (RejectedExecutionException e) {
      // The shutdown has closed the connection, so the client already knows.
    }
  }

  private void writeReply(HttpResponseStatus status, byte[] json) {
    writeReply(status, "application/json", json);
  }

  private void writeReply(HttpResponseStatus status, String mediaType, byte[] bytes) {
    Runnable listener = replyListener;
    replyListener = null;
    if (listener != null) {
      listener.run();
    }
    if (isFinished) {
      return;
    }
    if (isStreaming) {
      closeConnection();
      return;
    }
    if (!connection.isNextToReply(this)) {
      if (heldReply == null) {
        heldReply = () -> writeReply(status, mediaType, bytes);
      }
      return;
    }
    isFinished = true;
    addStandardHeaders(mediaType);
    replyHeaders.setInt(HttpHeaderNames.CONTENT_LENGTH, bytes.length);
    ByteBuf content =
        getMethod().equals(HttpMethod.HEAD) ? Unpooled.EMPTY_BUFFER : Unpooled.wrappedBuffer(bytes);
    connection.writeReply(
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1, status, content, replyHeaders, EmptyHttpHeaders.INSTANCE),
        isKeepAlive);
  }

  private void addStandardHeaders(String mediaType) {
    replyHeaders.set(HttpHeaderNames.CONTENT_TYPE, mediaType);
    replyHeaders.set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE);
    replyHeaders.set("x-content-type-options", "nosniff");
    if (!isKeepAlive) {
      replyHeaders.set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
    }
  }

  private boolean isHttp11() {
    return request.protocolVersion().equals(HttpVersion.HTTP_1_1);
  }

  private static <T> T decodeUri(Supplier<T> decoder) {
    try {
      return decoder.get();
    } catch (IllegalArgumentException e) {
      throw HttpException.createBadRequest("malformed URL: " + e.getMessage());
    }
  }
}
