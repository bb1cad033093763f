package keel.replication.blob;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.replication.poll.Polls;
import keel.replication.poll.Tally;
import keel.replication.wire.Connection;
import keel.replication.wire.Context;
import org.jspecify.annotations.Nullable;

/** Finds the neighbour that stores a blob, or that leads to a peer which does. */
final class BlobRoutes {
  private static final int MAX_ROUTE_COUNT = 1024;

  /** A non-empty answer means that its sender can supply the blob. */
  private final class Search implements Tally {
    private final long key;
    private boolean isFound;

    Search(long key) {
      this.key = key;
    }

    @Override
    public CompletableFuture<?> addOwnAnswer() {
      // The only holder may not have its position in the tree yet.
      isFound = inventory.isStored(key) || findOffer(key).isPresent();
      return CompletableFuture.completedFuture(null);
    }

    @Override
    public void addAnswer(Connection neighbor, ByteReader answer) {
      isFound = true;
      routes.putLast(key, neighbor);
      if (routes.size() > MAX_ROUTE_COUNT) {
        routes.pollFirstEntry();
      }
    }

    @Override
    public boolean isDecided() {
      return isFound;
    }

    @Override
    public void writeAnswer(ByteWriter writer) {
      if (isFound) {
        writer.writeByte(1);
      }
    }
  }

  private final Context context;
  private final Polls polls;
  private final Inventory inventory;
  private final LinkedHashMap<Long, Connection> routes = new LinkedHashMap<>();

  BlobRoutes(Context context, Polls polls, Inventory inventory) {
    this.context = context;
    this.polls = polls;
    this.inventory = inventory;
    polls.addTopic(Polls.Topic.BLOB, question -> new Search(question.readLong()));
  }

  /**
   * Returns a neighbour that offers the blob, else the one that a search has found, or null. A
   * route is used once.
   */
  @Nullable Connection takeSource(long key) {
    Connection route = routes.remove(key);
    return findOffer(key).orElse(route);
  }

  /** Returns the fastest neighbour that offers the blob. An unmeasured link counts as fast. */
  Optional<Connection> findOffer(long key) {
    return context.neighbors.stream()
        .filter(
            neighbor -> !neighbor.isSuspect() && inventory.getOfferedKeys(neighbor).contains(key))
        .min(
            Comparator.comparingInt((Connection neighbor) -> neighbor.throughput.getSlownessRank())
                .thenComparing(neighbor -> neighbor.roundTrip.isSlow()));
  }

  /** Asks all reachable peers. Each on the path to one with the blob then has a route. */
  void searchBlob(long key, Runnable onEnd) {
    ByteWriter question = new ByteWriter(Long.BYTES);
    question.writeLong(key);
    polls.startPoll(Polls.Topic.BLOB, question.toByteArray(), new Search(key), onEnd);
  }
}
