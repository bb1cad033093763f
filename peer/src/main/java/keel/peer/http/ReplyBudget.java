package keel.peer.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler.Sharable;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.WriteBufferWaterMark;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Set;

/**
 * Bounds the unsent bytes of all connections together, by closing those that have the most. Stalled
 * clients would otherwise take the buffers that every reply and link needs. Owned by the event
 * loop.
 */
@Sharable
@SuppressWarnings("FutureReturnValueIgnored") // The caller has the promise of a write.
final class ReplyBudget extends ChannelOutboundHandlerAdapter {

  private static final int CHECK_INTERVAL_BYTES = 1 << 20;

  private final Set<Channel> channels = new HashSet<>();
  private long uncheckedBytes;

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    channels.add(context.channel());
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    channels.remove(context.channel());
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    uncheckedBytes += message instanceof ByteBuf bytes ? bytes.readableBytes() : 0;
    if (uncheckedBytes >= CHECK_INTERVAL_BYTES) {
      uncheckedBytes = 0;
      closeSlowestConnections();
    }
    context.write(message, promise);
  }

  private void closeSlowestConnections() {
    long totalBytes = 0;
    for (Channel channel :
        channels.stream()
            .sorted(Comparator.comparingLong(ReplyBudget::countUnsentBytes))
            .toList()) {
      // The connection that exceeds the budget stays, so that one reply may have any size.
      if (totalBytes > MemoryLimits.MAX_UNSENT_BYTES) {
        channel.close();
      } else {
        totalBytes += countUnsentBytes(channel);
      }
    }
  }

  private static long countUnsentBytes(Channel channel) {
    WriteBufferWaterMark marks = channel.config().getWriteBufferWaterMark();
    if (channel.isWritable()) {
      return marks.high() - channel.bytesBeforeUnwritable();
    }
    return channel.isOpen() ? marks.low() + channel.bytesBeforeWritable() : 0;
  }
}
