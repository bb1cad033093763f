package keel.peer.blob;

import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import keel.core.Blob;
import keel.formats.picture.BlobSource;
import keel.storage.StorageException;
import keel.storage.blob.BlobStore;
import org.jspecify.annotations.Nullable;

/**
 * The pictures of one export. Peers with the same edits must write the same bytes, so a missing
 * picture fails the export before its first byte, unless the caller accepts placeholders.
 */
public final class ExportBlobs implements BlobSource {
  /** Bounds the memory of the blobs that are fetched at a time. */
  private static final int FETCH_BATCH_SIZE = 4;

  private final Function<Set<String>, Stream<String>> missingFinder;
  private final Function<String, Optional<Blob>> reader;
  private final boolean allowsMissing;
  private final Set<String> missingHashes = new HashSet<>();

  private ExportBlobs(
      Function<Set<String>, Stream<String>> missingFinder,
      Function<String, Optional<Blob>> reader,
      boolean allowsMissing) {
    this.missingFinder = missingFinder;
    this.reader = reader;
    this.allowsMissing = allowsMissing;
  }

  /** Reads the directory of a stopped peer. */
  public static BlobSource fromDirectory(Path dataDirectory, boolean allowsMissing) {
    BlobStore store = new BlobStore(dataDirectory);
    return new ExportBlobs(
        hashes ->
            hashes.stream()
                .filter(
                    Predicate.not(Set.copyOf(store.listBlobs(() -> hashes).hashes())::contains)),
        hash -> Optional.ofNullable(store.readBlob(hash)),
        allowsMissing);
  }

  /**
   * First fetches what the running peer lacks. The result must not be used on {@code eventLoop}.
   */
  public static BlobSource fromService(
      BlobService service, Executor eventLoop, boolean allowsMissing) {
    Function<String, CompletableFuture<Optional<Blob>>> finder =
        hash ->
            CompletableFuture.completedFuture(hash).thenComposeAsync(service::findBlob, eventLoop);
    return new ExportBlobs(
        hashes ->
            fetchBlobs(
                CompletableFuture.supplyAsync(() -> service.selectMissing(hashes), eventLoop)
                    .join(),
                finder),
        hash -> finder.apply(hash).join(),
        allowsMissing);
  }

  /** Returns those of {@code hashes} that {@code finder} does not yield in time. */
  private static Stream<String> fetchBlobs(
      List<String> hashes, Function<String, CompletableFuture<Optional<Blob>>> finder) {
    long startNanos = System.nanoTime();
    Function<String, CompletableFuture<Optional<Blob>>> timedFinder =
        hash ->
            System.nanoTime() - startNanos < BlobService.FETCH_TIMEOUT.toNanos()
                ? finder.apply(hash)
                : CompletableFuture.completedFuture(Optional.empty());
    return hashes.stream()
        .gather(Gatherers.windowFixed(FETCH_BATCH_SIZE))
        .flatMap(
            batch ->
                batch.stream()
                    .collect(Collectors.toMap(hash -> hash, timedFinder))
                    .entrySet()
                    .stream())
        .filter(fetch -> fetch.getValue().join().isEmpty())
        .map(Map.Entry::getKey);
  }

  @Override
  public void prepareBlobs(Set<String> hashes) {
    missingFinder.apply(hashes).forEach(this::acceptMissing);
  }

  @Override
  public byte @Nullable [] readContent(String hash) {
    Optional<Blob> blob = missingHashes.contains(hash) ? Optional.empty() : reader.apply(hash);
    if (blob.isEmpty()) {
      acceptMissing(hash);
    }
    return blob.map(Blob::bytes).orElse(null);
  }

  private void acceptMissing(String hash) {
    if (!allowsMissing) {
      throw new StorageException(
          StorageException.Code.BLOB_UNAVAILABLE,
          "the picture "
              + hash
              + " has not reached this peer, and no reachable peer has supplied it; export again"
              + " once it has arrived, or accept a placeholder with --allow-missing (allowMissing=true)");
    }
    missingHashes.add(hash);
  }
}
