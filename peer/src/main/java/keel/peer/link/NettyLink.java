package keel.peer.link;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.net.InetAddress;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import keel.replication.Link;
import keel.replication.LinkListener;
import keel.replication.PeerAddress;
import org.jspecify.annotations.Nullable;

/**
 * One connection, from the attempt to the close. Owned by the event loop.
 *
 * <p>Frames pass in state {@code OPEN} only, which only a successful authentication enters.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close ends in channelInactive.
final class NettyLink extends ChannelInboundHandlerAdapter implements Link {
  private static final int HIGH_WATER_MARK_BYTES = 256 << 10;
  private static final int LOW_WATER_MARK_BYTES = 128 << 10;
  private static final long CLOSE_TIMEOUT_MILLIS = 3_000;

  private enum State {
    CONNECTING,
    HANDSHAKING,
    /** The other side has proved a retired secret; its first frame may hold a newer revocation. */
    AWAITING_REVOCATIONS,
    OPEN,
    REFUSING,
    CLOSED
  }

  private final NettyTransport transport;
  private final LinkListener listener;
  private final @Nullable PeerAddress dialedAddress;
  private final FrameEncoder encoder = new FrameEncoder();
  private final FrameDecoder decoder = new FrameDecoder();
  private State state = State.CONNECTING;
  private @Nullable Channel channel;
  private @Nullable DeviceId device;
  private String remoteHost = "";
  private boolean isWritable = true;
  private boolean hasReceivedFrame;

  /** Bytes that were sent, flushed or not, and that the socket has not taken yet. */
  private long unwrittenByteCount;

  /** {@code dialedAddress} is null for an accepted connection. */
  NettyLink(NettyTransport transport, LinkListener listener, @Nullable PeerAddress dialedAddress) {
    this.transport = transport;
    this.listener = listener;
    this.dialedAddress = dialedAddress;
  }

  @Override
  public void send(byte[] frame) {
    if (state != State.CLOSED) {
      encoder.addFrame(frame);
      unwrittenByteCount += FrameEncoder.HEADER_BYTES + frame.length;
      isWritable &= unwrittenByteCount <= HIGH_WATER_MARK_BYTES;
    }
  }

  @Override
  public void flush() {
    int byteCount = encoder.getByteCount();
    if (state == State.OPEN && byteCount > 0) {
      getChannel()
          .writeAndFlush(encoder.drainFrames(getChannel().alloc()))
          .addListener(write -> completeWrite(byteCount, write.isSuccess()));
    }
  }

  @Override
  public boolean isWritable() {
    return isWritable;
  }

  @Override
  public void close() {
    if (markClosed() && channel != null) {
      closeChannel(channel);
    }
  }

  @Override
  public String getRemoteHost() {
    return remoteHost;
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof SslHandshakeCompletionEvent handshake && state == State.HANDSHAKING) {
      if (handshake.isSuccess()) {
        completeHandshake();
      } else if (handshake.cause() instanceof NotSslRecordException) {
        failAuthentication(Refusal.NOT_A_PEER);
      } else {
        abort();
      }
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf input = (ByteBuf) message;
    try {
      while (state == State.OPEN || state == State.AWAITING_REVOCATIONS) {
        byte[] frame = decoder.readFrame(input);
        if (frame == null || (state != State.OPEN && !openAfterRevocations(frame))) {
          break;
        }
        if (!hasReceivedFrame) {
          hasReceivedFrame = true;
          transport.getRefusalMonitor().recordAdmission();
        }
        listener.onFrameReceived(this, frame);
      }
    } catch (RefusedException e) {
      transport.getRefusalMonitor().recordReceivedRefusal(e.getRefusal());
      failAuthentication(e.getRefusal());
    } finally {
      input.release();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    abort();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    // Resets and bad TLS records are routine, and a stranger must not be able to fill the log.
    if (!(cause instanceof IOException) && !(cause instanceof DecoderException)) {
      NettyTransport.getLogger().log(Level.WARNING, "closing the link to " + remoteHost, cause);
    }
    abort();
  }

  boolean isClosed() {
    return state == State.CLOSED;
  }

  /** Returns the other side's identity, or null unless it was authenticated. */
  @Nullable DeviceId getDevice() {
    return device;
  }

  @Override
  public long getDeviceKey() {
    return device == null ? 0 : device.high();
  }

  boolean hasReceivedFrame() {
    return hasReceivedFrame;
  }

  boolean hasConnected() {
    return state != State.CONNECTING;
  }

  @Nullable PeerAddress getDialedAddress() {
    return dialedAddress;
  }

  void attachChannel(Channel newChannel, InetAddress remoteAddress) {
    channel = newChannel;
    remoteHost = remoteAddress.getHostAddress();
  }

  void startHandshake(SslHandler sslHandler) {
    state = State.HANDSHAKING;
    // Netty logs a warning when this timeout expires, which is routine for an unreachable peer.
    // closeChannel applies CLOSE_TIMEOUT_MILLIS instead.
    sslHandler.setCloseNotifyFlushTimeoutMillis(0);
    getChannel().pipeline().addLast(new ActivityReporter(), sslHandler, this);
  }

  /** Sees the encrypted bytes, since on a slow link even one TLS record takes seconds. */
  private final class ActivityReporter extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      if (state == State.OPEN) {
        listener.onBytesReceived(NettyLink.this);
      }
      context.fireChannelRead(message);
    }
  }

  /** Closes an open link whose device the transport's current policy no longer admits. */
  void reauthenticate() {
    Refusal refusal = state == State.OPEN ? authenticate() : null;
    if (refusal != null) {
      sendRefusal(refusal);
    }
  }

  /** Closes the link, and reports that unless the listener has closed it or never saw it. */
  void abort() {
    boolean isReported = isKnownToListener();
    close();
    if (isReported) {
      listener.onLinkClosed(this);
    }
  }

  private void completeHandshake() {
    Refusal refusal = authenticate();
    if (refusal == null) {
      openLink();
    } else if (refusal == Refusal.RETIRED_SECRET) {
      state = State.AWAITING_REVOCATIONS;
      transport.scheduleRefusalTimeout(
          () -> {
            if (state == State.AWAITING_REVOCATIONS) {
              sendRefusal(refusal);
            }
          });
    } else {
      sendRefusal(refusal);
    }
  }

  /** Returns whether the revocations in {@code frame} have opened the link; if not, refuses it. */
  private boolean openAfterRevocations(byte[] frame) {
    byte[] reply = transport.getRevocationExchange().exchangeRevocations(frame);
    if (state == State.CLOSED) {
      return false; // The listener has reacted to other links that the new policy closed.
    }
    Refusal refusal = authenticate();
    if (refusal == null) {
      openLink();
    } else {
      if (reply != null) {
        FrameEncoder replyEncoder = new FrameEncoder();
        replyEncoder.addFrame(reply);
        getChannel().write(replyEncoder.drainFrames(getChannel().alloc()));
      }
      sendRefusal(refusal);
    }
    return state == State.OPEN;
  }

  private void openLink() {
    state = State.OPEN;
    transport.completeHandshake(this);
    listener.onLinkOpened(this);
  }

  /** Returns why the current policy refuses the other side, or null if it admits it. */
  private @Nullable Refusal authenticate() {
    SslHandler sslHandler = getChannel().pipeline().get(SslHandler.class);
    try {
      device =
          TlsContext.authenticatePeer(
              sslHandler.engine().getSession(), transport.getAccessPolicy());
      return null;
    } catch (RefusedException e) {
      return e.getRefusal();
    }
  }

  private void sendRefusal(Refusal refusal) {
    getChannel().writeAndFlush(FrameEncoder.encodeRefusal(getChannel().alloc(), refusal));
    if (dialedAddress == null && state != State.OPEN) {
      // The other side may have sent frames already. A close with those unread would reset the
      // connection and could discard the refusal, so input is dropped until that side closes.
      state = State.REFUSING;
      transport.scheduleRefusalTimeout(this::abort);
    } else {
      failAuthentication(refusal);
    }
  }

  private void failAuthentication(Refusal refusal) {
    if (dialedAddress != null) {
      transport.getRefusalMonitor().recordRefusal(dialedAddress, refusal);
    }
    abort();
  }

  private void completeWrite(int byteCount, boolean isSuccess) {
    unwrittenByteCount -= byteCount;
    if (!isSuccess) {
      abort();
    } else if (state == State.OPEN && !isWritable && unwrittenByteCount <= LOW_WATER_MARK_BYTES) {
      isWritable = true;
      listener.onLinkWritable(this);
    }
  }

  private boolean isKnownToListener() {
    return state == State.OPEN || (state != State.CLOSED && dialedAddress != null);
  }

  private boolean markClosed() {
    if (state == State.CLOSED) {
      return false;
    }
    state = State.CLOSED;
    transport.removeLink(this);
    return true;
  }

  /** Closes the socket once its pending writes are complete, or after CLOSE_TIMEOUT_MILLIS. */
  private static void closeChannel(Channel channel) {
    ChannelHandlerContext sslContext = channel.pipeline().context(SslHandler.class);
    if (!channel.close().isDone() && sslContext != null) {
      // A close on the SslHandler's own context bypasses that handler.
      Runnable closeSocket = sslContext::close;
      channel.eventLoop().schedule(closeSocket, CLOSE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  Channel getChannel() {
    return Objects.requireNonNull(channel);
  }
}
