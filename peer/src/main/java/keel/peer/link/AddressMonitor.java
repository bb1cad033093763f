package keel.peer.link;

import java.net.InetAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.RejectedExecutionException;

/**
 * Reports when this computer's addresses change, as when a laptop joins another network. Java has
 * no such event, and enumerating the interfaces can block, so a thread polls them.
 */
public final class AddressMonitor implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  private final Thread thread;

  /** {@code onChange} runs on the monitor's thread, after {@link #start}. */
  public AddressMonitor(Runnable onChange) {
    thread =
        Thread.ofPlatform()
            .name("keel-addresses")
            .daemon()
            .unstarted(() -> pollAddresses(onChange));
  }

  public void start() {
    thread.start();
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private static void pollAddresses(Runnable onChange) {
    try {
      List<InetAddress> previous = List.of();
      while (true) {
        var current = Addresses.listInterfaceAddresses();
        if (!current.equals(previous)) {
          onChange.run();
        }
        previous = current;
        Thread.sleep(POLL_INTERVAL);
      }
    } catch (InterruptedException | RejectedExecutionException e) {
      // The peer is stopping.
    }
  }
}
