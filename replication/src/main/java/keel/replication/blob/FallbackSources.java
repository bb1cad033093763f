package keel.replication.blob;

import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.HashMap;
import java.util.Map;
import keel.replication.wire.Connection;
import keel.replication.wire.Context;

/**
 * Selects the neighbours outside the tree that offer blobs which the tree does not deliver, as when
 * a relay has no space for them.
 */
final class FallbackSources {
  private static final long TREE_TIMEOUT_MILLIS = 5000;

  /** Stands for the keys that a comparison of the inventories has yet to find. */
  private static final long UNKNOWN_KEY = 0;

  /** The first key that a neighbour offers, and the time from which it is requested there. */
  private record Offer(long key, long dueMillis) {}

  private final Context context;
  private final Inventory inventory;
  private final Map<Connection, Offer> offers = new HashMap<>();

  FallbackSources(Context context, Inventory inventory) {
    this.context = context;
    this.inventory = inventory;
  }

  void updateOffers(boolean isPaused) {
    offers.keySet().removeIf(Connection::isClosed);
    for (Connection connection : context.neighbors) {
      LongLinkedOpenHashSet keys = inventory.getOfferedKeys(connection);
      long key = keys.isEmpty() ? UNKNOWN_KEY : keys.firstLong();
      Offer offer = offers.get(connection);
      if (isPaused
          || connection.isInTree()
          || connection.defersToGateway(TREE_TIMEOUT_MILLIS)
          || (keys.isEmpty() && !inventory.awaitsComparison(connection))
          || isOfferedByTree(key)) {
        restartTimeout(connection);
      } else if (offer == null || (offer.key != key && !isDue(connection))) {
        offers.put(connection, new Offer(key, context.getMillis() + TREE_TIMEOUT_MILLIS));
      }
    }
  }

  boolean isDue(Connection connection) {
    Offer offer = offers.get(connection);
    return offer != null && context.getMillis() >= offer.dueMillis;
  }

  void restartTimeout(Connection connection) {
    offers.remove(connection);
  }

  private boolean isOfferedByTree(long key) {
    return context.neighbors.stream()
        .filter(connection -> connection.isInTree() && !connection.isSuspect())
        .map(inventory::getOfferedKeys)
        .anyMatch(keys -> key == UNKNOWN_KEY ? !keys.isEmpty() : keys.contains(key));
  }
}
