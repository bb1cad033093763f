package keel.replication.blob;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import keel.core.Blob;
import keel.core.ByteReader;
import keel.replication.BlobStorage;
import keel.replication.transfer.Outcome;
import keel.replication.transfer.PartReader;
import keel.replication.transfer.TransferKind;
import keel.replication.transfer.Transfers;
import keel.replication.wire.Connection;
import keel.replication.wire.Context;
import org.jspecify.annotations.Nullable;

/**
 * Downloads the blobs that a user waits for, ahead of the background and also during its pause.
 * Each peer on the path to the blob fetches it in the same way, and then passes it on.
 */
final class UrgentFetcher implements BlobDownloads.Listener {
  private static final int MAX_SEARCH_COUNT = 3;

  private static final class Request {
    final CompletableFuture<Optional<Blob>> result = new CompletableFuture<>();

    /** Null during a search. */
    @Nullable Connection source;

    int remainingSearchCount;
  }

  private final BlobDownloads downloads;
  private final Context context;
  private final Inventory inventory;
  private final BlobRoutes routes;
  private final BlobStorage storage;
  private final Runnable onSourceChosen;
  private final Map<Long, Request> requests = new LinkedHashMap<>();

  /** {@code onSourceChosen} must cause a later call of {@link #updateDownloads}. */
  UrgentFetcher(
      Context context,
      Transfers transfers,
      Inventory inventory,
      BlobRoutes routes,
      BlobStorage storage,
      Runnable onSourceChosen) {
    this.context = context;
    this.inventory = inventory;
    this.routes = routes;
    this.storage = storage;
    this.onSourceChosen = onSourceChosen;
    downloads =
        new BlobDownloads(
            context, transfers, TransferKind.URGENT_BLOB, inventory, storage.getWorker(), this);
  }

  /**
   * Yields nothing if no reachable peer has the blob. A relay only follows the route of the
   * origin's search.
   */
  CompletableFuture<Optional<Blob>> fetchBlob(long key, boolean isRelay) {
    boolean isNew = !requests.containsKey(key);
    Request request = requests.computeIfAbsent(key, _ -> new Request());
    if (!isRelay) {
      request.remainingSearchCount = MAX_SEARCH_COUNT;
    }
    if (isNew) {
      chooseSource(key, false);
    }
    return request.result;
  }

  /** Serves a neighbour's request, with the blobs that are stored or have a route. */
  PartReader openReader(ByteReader parameters) {
    return downloads.openReader(parameters, key -> fetchBlob(key, true));
  }

  private void chooseSource(long key, boolean hasSearched) {
    Request request = requests.get(key);
    if (request == null) {
      return;
    }
    String hash = inventory.findHash(key);
    request.source = hash == null ? routes.takeSource(key) : null;
    if (hash != null) {
      context.awaitResult(
          storage.readBlob(hash),
          blob -> completeRequest(key, blob),
          _ -> completeRequest(key, Optional.empty()));
    } else if (request.source != null) {
      onSourceChosen.run();
    } else if (hasSearched || request.remainingSearchCount == 0) {
      completeRequest(key, Optional.empty());
    } else {
      request.remainingSearchCount--;
      routes.searchBlob(key, () -> chooseSource(key, true));
    }
  }

  private void completeRequest(long key, Optional<Blob> blob) {
    Request request = requests.remove(key);
    if (request != null) {
      request.result.complete(blob);
    }
  }

  boolean hasRequests() {
    return requests.values().stream().anyMatch(request -> request.source != null);
  }

  void updateDownloads() {
    Set<Connection> replaced = replaceSlowSources();
    downloads.cancelDownloads(source -> source.isSuspect() || replaced.contains(source));
    Map<Connection, LongArrayList> keysBySource = new LinkedHashMap<>();
    requests.forEach(
        (key, request) -> {
          if (request.source != null) {
            keysBySource
                .computeIfAbsent(request.source, _ -> new LongArrayList())
                .add(key.longValue());
          }
        });
    keysBySource.forEach(
        (source, keys) -> {
          if (source.isSuspect()) {
            onNoBlob(source, keys, Outcome.INTERRUPTED);
          } else {
            downloads.startDownload(source, keys);
          }
        });
  }

  /** Moves requests to faster neighbours, and returns their former sources. */
  private Set<Connection> replaceSlowSources() {
    Set<Connection> replaced = new HashSet<>();
    requests.forEach(
        (key, request) -> {
          Connection source = request.source;
          if (source == null || source.throughput.getSlownessRank() == 0) {
            return;
          }
          // Only the offers of the tree's links are known so far.
          context.neighbors.forEach(inventory::compareIfDue);
          Connection fastest = routes.findOffer(key).orElse(null);
          if (fastest != null
              && fastest.throughput.getSlownessRank() < source.throughput.getSlownessRank()) {
            replaced.add(source);
            request.source = fastest;
          }
        });
    return replaced;
  }

  /** The user gets the blob even if the disk is full. */
  @Override
  public CompletableFuture<?> onBlob(Blob blob) {
    return storage
        .writeReceivedBlob(blob, true)
        .whenCompleteAsync(
            (_, failure) -> {
              if (failure == null) {
                inventory.addBlob(blob.sha256(), false);
              }
              completeRequest(BlobKeys.parseKey(blob.sha256()), Optional.of(blob));
            },
            context.scheduler);
  }

  @Override
  public void onNoBlob(Connection source, LongArrayList keys, Outcome outcome) {
    if (outcome != Outcome.INTERRUPTED) {
      inventory.withdrawOffers(source, keys);
    }
    keys.forEach(key -> chooseSource(key, false));
  }
}
