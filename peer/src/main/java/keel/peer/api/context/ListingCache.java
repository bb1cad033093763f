package keel.peer.api.context;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Retains what the further pages of a few listings are read from, so that edits between two pages
 * cannot make a cursor skip items. Thread-safe.
 */
public final class ListingCache<K, V> implements NetworkControl.Listener {
  private static final int MAX_ENTRY_COUNT = 16;
  private static final long RETENTION_NANOS = TimeUnit.MINUTES.toNanos(10);

  private record TimedValue<T>(T value, long expiryNanos) {}

  /** The most recently stored is last. */
  private final SequencedMap<K, TimedValue<V>> entries = new LinkedHashMap<>();

  /** Call it on the event loop. */
  public ListingCache(NetworkControl network) {
    network.addListener(this);
  }

  public synchronized @Nullable V findValue(K key) {
    TimedValue<V> entry = entries.get(key);
    return entry == null ? null : entry.value;
  }

  public synchronized void putValue(K key, V value) {
    entries.putLast(key, new TimedValue<>(value, System.nanoTime() + RETENTION_NANOS));
    if (entries.size() > MAX_ENTRY_COUNT) {
      entries.pollFirstEntry();
    }
  }

  @Override
  public synchronized void onMaintenance() {
    entries.values().removeIf(entry -> System.nanoTime() - entry.expiryNanos > 0);
  }
}
