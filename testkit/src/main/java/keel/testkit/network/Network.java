package keel.testkit.network;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;

/** The links between peers, under the control of one test thread. HTTP traffic is not affected. */
public interface Network extends AutoCloseable {
  /** Stops all traffic between different sides, replacing any earlier partition. */
  void applyPartition(Partition partition) throws IOException, InterruptedException;

  /**
   * Ends the partition. Returns a {@link System#nanoTime} no later than the first passing packet.
   */
  long healPartition() throws IOException, InterruptedException;

  /** Returns the time until this network next begins or ends a partition on its own, if it does. */
  default Optional<Duration> getTimeUntilChange() {
    return Optional.empty();
  }

  /** Returns the bytes that all peers have sent to each other, if this network can count them. */
  OptionalLong countSentBytes() throws IOException, InterruptedException;

  @Override
  void close() throws IOException;
}
