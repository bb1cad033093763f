package keel.peer.http;

import io.netty.channel.Channel;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the connections that have not presented the token, so that they cannot use up the file
 * descriptors. At the limit, new connections wait in the kernel's backlog until one of these
 * presents the token, closes, or is stale and is evicted. Owned by the event loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Neither a close nor the timer needs a reaction.
final class AcceptLimiter {
  private static final int MAX_CONNECTION_COUNT = 256;
  private static final long STALE_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final LinkedHashMap<Channel, Long> startNanosByChannel = new LinkedHashMap<>();

  void addConnection(Channel channel) {
    startNanosByChannel.put(channel, System.nanoTime());
    channel.closeFuture().addListener(_ -> removeConnection(channel));
    enforceLimit(channel.parent());
  }

  /** Stops counting {@code channel}, which has presented the token or has closed. */
  void removeConnection(Channel channel) {
    if (startNanosByChannel.remove(channel) != null && !isOverLimit()) {
      channel.parent().config().setAutoRead(true);
    }
  }

  private void enforceLimit(Channel server) {
    while (isOverLimit()) {
      Map.Entry<Channel, Long> oldest = startNanosByChannel.firstEntry();
      long remainingNanos = oldest.getValue() + STALE_NANOS - System.nanoTime();
      if (remainingNanos > 0) {
        server.config().setAutoRead(false);
        server
            .eventLoop()
            .schedule(() -> enforceLimit(server), remainingNanos, TimeUnit.NANOSECONDS);
        return;
      }
      removeConnection(oldest.getKey());
      oldest.getKey().close();
    }
  }

  private boolean isOverLimit() {
    return startNanosByChannel.size() > MAX_CONNECTION_COUNT;
  }
}
