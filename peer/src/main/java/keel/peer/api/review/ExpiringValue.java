package keel.peer.api.review;

import java.util.concurrent.TimeUnit;
import keel.peer.api.context.NetworkControl;
import org.jspecify.annotations.Nullable;

/** Holds a large intermediate result for a minute after its last use. Thread-safe. */
final class ExpiringValue<T> implements NetworkControl.Listener {
  private static final long RETENTION_NANOS = TimeUnit.MINUTES.toNanos(1);

  private @Nullable T value;
  private long expiryNanos;

  /** Call it on the event loop. */
  ExpiringValue(NetworkControl network) {
    network.addListener(this);
  }

  synchronized @Nullable T takeValue() {
    T taken = value;
    value = null;
    return taken;
  }

  synchronized void setValue(T newValue) {
    value = newValue;
    expiryNanos = System.nanoTime() + RETENTION_NANOS;
  }

  @Override
  public synchronized void onMaintenance() {
    if (System.nanoTime() - expiryNanos > 0) {
      value = null;
    }
  }
}
