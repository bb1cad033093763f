package keel.simulator.replication;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import keel.core.Blob;
import keel.replication.BlobStorage;
import keel.replication.blob.BlobExchange;

/**
 * The blobs of one {@link SimulatedPeer}. Peers share the bytes, so that large clusters fit the
 * heap.
 */
final class FakeBlobs implements BlobStorage {
  final Set<String> hashes = new HashSet<>();
  final BlobExchange exchange;
  boolean isDiskFull;
  private final SimulatedPeer peer;
  private final Map<String, Blob> contents;

  FakeBlobs(SimulatedPeer peer, Map<String, Blob> contents) {
    this.peer = peer;
    this.contents = contents;
    exchange = peer.replicator.getBlobs();
    exchange.start(this, _ -> {});
  }

  String addBlob(int byteCount) {
    byte[] bytes = ByteBuffer.allocate(byteCount).putInt(contents.size()).array();
    Blob blob = Blob.fromContent("image/png", bytes);
    contents.put(blob.sha256(), blob);
    hashes.add(blob.sha256());
    exchange.addBlob(blob.sha256(), true);
    return blob.sha256();
  }

  @Override
  public CompletableFuture<Optional<Blob>> readBlob(String hash) {
    return CompletableFuture.completedFuture(
        Optional.of(hash).filter(hashes::contains).map(contents::get));
  }

  @Override
  public CompletableFuture<Void> writeReceivedBlob(Blob blob, boolean isUrgent) {
    if (isDiskFull) {
      return CompletableFuture.failedFuture(new IOException("no space left on device"));
    }
    return CompletableFuture.runAsync(() -> hashes.add(blob.sha256()), getWorker());
  }

  @Override
  public boolean hasFreeSpace() {
    return !isDiskFull;
  }

  @Override
  public Executor getWorker() {
    return peer.replica.getWorker();
  }
}
