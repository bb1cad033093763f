package keel.testkit.network;

import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;

/**
 * The timing of one direction of a link: a drop-tail queue, transmission at the link's rate, random
 * loss, and the propagation delay. The queue holds one round trip of data, and at least 100 ms. One
 * thread schedules packets; any thread may read the byte count.
 */
final class LinkQueue {
  private static final int MIN_QUEUE_MILLIS = 100;

  private final RandomGenerator random;
  private long idleNanos;
  private final AtomicLong transmittedBytes = new AtomicLong();

  LinkQueue(RandomGenerator random, long nowNanos) {
    this.random = random;
    idleNanos = nowNanos;
  }

  /** Returns the arrival time of a packet that is sent now, or nothing if it is dropped. */
  OptionalLong schedulePacket(LinkProperties link, int byteCount, long nowNanos) {
    long queueNanos = Math.max(0, idleNanos - nowNanos);
    if (queueNanos > Math.max(MIN_QUEUE_MILLIS, link.roundTripMillis()) * 1_000_000L) {
      return OptionalLong.empty();
    }
    double nanosPerByte = link.megabitsPerSecond() > 0 ? 8000 / link.megabitsPerSecond() : 0;
    idleNanos = nowNanos + queueNanos + Math.round(byteCount * nanosPerByte);
    transmittedBytes.addAndGet(byteCount);
    return random.nextDouble(100) < link.lossPercent()
        ? OptionalLong.empty()
        : OptionalLong.of(idleNanos + link.roundTripMillis() * 500_000L);
  }

  /** Includes packets that were lost on the link, but not those that the full queue dropped. */
  long getTransmittedBytes() {
    return transmittedBytes.get();
  }
}
