package keel.testkit.network;

import java.io.IOException;
import java.net.Inet4Address;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Partitions that span machines, coordinated by wall clock alone: slot {@code i} begins with a
 * partition at {@code start + i * period}, which lasts for {@code duration} less an offset that
 * varies by slot. The load driver only follows the schedule; {@link #runFirewall} on the machines
 * drops the packets. Clock offsets between machines enter the measured heal time. A caller that is
 * late loses that slot and no other. Owned by one thread.
 */
public final class ScheduledNetwork implements Network {
  /** Time for the rules to take effect before the driver relies on them. */
  private static final Duration START_MARGIN = Duration.ofMillis(300);

  private static final String DELETE_TABLE =
      "add table ip keel_schedule\ndelete table ip keel_schedule\n";

  private final Instant start;
  private final Duration duration;
  private final Duration period;
  private final int slotCount;
  private int slotIndex;
  private boolean isPartitioned;

  public ScheduledNetwork(Instant start, Duration duration, Duration period, int slotCount) {
    if (duration.toSeconds() < 1 || duration.compareTo(period) >= 0 || slotCount < 0) {
      throw new IllegalArgumentException(
          "expected 1 s <= duration=%s < period=%s and slotCount=%d >= 0"
              .formatted(duration, period, slotCount));
    }
    this.start = start;
    this.duration = duration;
    this.period = period;
    this.slotCount = slotCount;
  }

  /**
   * Drops this machine's incoming packets from {@code hosts} during each partition that has not
   * ended yet. Returns the longest time by which the removal of the rules was late.
   */
  public Duration runFirewall(List<Inet4Address> hosts) throws IOException, InterruptedException {
    String set = Nftables.formatSet(hosts);
    long maximumDelayNanos = 0;
    for (; slotIndex < slotCount; slotIndex++) {
      if (Instant.now().isAfter(getPartitionEnd())) {
        continue;
      }
      sleepUntil(getPartitionStart());
      // Dropping after routing would return an error to the sender, so each side drops on receipt.
      Nftables.applyScript(
          "table ip keel_schedule { chain receive { type filter hook input priority 0; ip saddr "
              + set
              + " drop; }; }\n");
      Process removal = Nftables.startScript();
      long endNanos;
      try {
        endNanos = sleepUntil(getPartitionEnd());
      } finally {
        Nftables.finishCommand(removal, DELETE_TABLE);
      }
      maximumDelayNanos = Math.max(maximumDelayNanos, System.nanoTime() - endNanos);
    }
    return Duration.ofNanos(maximumDelayNanos);
  }

  /** Removes the rules of {@link #runFirewall}, if any are installed. */
  public static void removeFirewall() throws IOException, InterruptedException {
    Nftables.applyScript(DELETE_TABLE);
  }

  /** Moves on to the first slot that is at most a quarter into its partition; false if none is. */
  public boolean findUsableSlot() {
    if (isPartitioned) {
      isPartitioned = false;
      slotIndex++;
    }
    while (slotIndex < slotCount
        && Instant.now().isAfter(getPartitionStart().plus(duration.dividedBy(4)))) {
      slotIndex++;
    }
    return slotIndex < slotCount;
  }

  private Instant getPartitionStart() {
    return start.plus(period.multipliedBy(slotIndex));
  }

  /** The offset keeps heals from falling at one point of the peers' probe interval. */
  private Instant getPartitionEnd() {
    return getPartitionStart().plus(duration).minusMillis(slotIndex * 97L % 250);
  }

  /** Returns the {@link System#nanoTime} of {@code time}, which may have passed. */
  private static long sleepUntil(Instant time) throws InterruptedException {
    long nowNanos = System.nanoTime();
    Duration remaining = Duration.between(Instant.now(), time);
    Thread.sleep(remaining);
    return nowNanos + remaining.toNanos();
  }

  @Override
  public void applyPartition(Partition partition) throws IOException, InterruptedException {
    if (!findUsableSlot()) {
      throw new MissedSlotException("all " + slotCount + " slots have passed");
    }
    isPartitioned = true;
    sleepUntil(getPartitionStart().plus(START_MARGIN));
  }

  @Override
  public long healPartition() throws IOException, InterruptedException {
    Instant end = getPartitionEnd();
    long delayMillis = Duration.between(end, Instant.now()).toMillis();
    isPartitioned = false;
    slotIndex++;
    if (delayMillis > 0) {
      throw new MissedSlotException(
          "the partition of slot %d ended %d ms before the driver was ready"
              .formatted(slotIndex - 1, delayMillis));
    }
    return sleepUntil(end);
  }

  /** The result is negative if the change that the caller has yet to follow has happened. */
  @Override
  public Optional<Duration> getTimeUntilChange() {
    Instant change = isPartitioned ? getPartitionEnd() : getPartitionStart();
    return slotIndex < slotCount
        ? Optional.of(Duration.between(Instant.now(), change))
        : Optional.empty();
  }

  @Override
  public OptionalLong countSentBytes() {
    return OptionalLong.empty();
  }

  @Override
  public void close() {}
}
