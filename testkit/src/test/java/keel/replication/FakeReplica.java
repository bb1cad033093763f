package keel.replication;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import keel.core.ArchiveUnavailableException;
import keel.core.ByteWriter;
import keel.core.Edit;
import keel.core.Hashes;
import keel.core.Id;
import keel.core.MalformedDataException;
import keel.core.Version;

/** A replica that is only a list of edits, and checks causal order at every delivery. */
final class FakeReplica implements Replica {
  private static final int CHUNK_BYTES = 2000;
  private static final int MEMORY_AREA_CHUNK_COUNT = 40;

  /** Every edit that is reflected, in causal order. */
  final List<Edit> edits = new ArrayList<>();

  final Counters version = new Counters();

  /** The edits that came in a checkpoint, and cannot be read. */
  final Counters gapTo = new Counters();

  /** The part of {@link #gapTo} that has been fetched since. */
  final Counters gapFrom = new Counters();

  SimulatedPeer peer;
  boolean hasManual;
  boolean hasMemoryArea;
  boolean isDiskFull;
  boolean isHistoryWritable = true;
  long treeHashOffset;
  int installedCheckpointCount;
  int servedCheckpointCount;
  int storedChunkCount;
  int historyPartCount;
  int flushCount;
  int readEditCount;
  long estimatedEditBytes;
  long checkpointBytes;
  long mergeMicrosPerEdit;
  long memoryAreaChunkMillis;
  boolean defersEdits;
  boolean recordsDependencies = true;
  int deferredNodeCount;

  private final int deviceId;

  /** For each edit of the cluster, the edits that its author received since its previous one. */
  private final Map<Id, List<Edit>> dependencies;

  private int authoredIndex;
  private long digest;

  FakeReplica(int deviceId, Map<Id, List<Edit>> dependencies) {
    this.deviceId = deviceId;
    this.dependencies = dependencies;
  }

  static Edit encodeEdit(long site, int firstCounter, byte[] body) {
    return encodeEdit(site, firstCounter, 2, body);
  }

  private static Edit encodeEdit(long site, int firstCounter, int idCount, byte[] body) {
    ByteWriter writer = new ByteWriter(body.length + 32);
    writer.writeLong(site);
    writer.writeVarint(firstCounter);
    writer.writeVarint(idCount - 1);
    writer.writeVarint(1000);
    writer.writeSignedVarint(0);
    if (firstCounter == 1) {
      writer.writeVarint(0);
    }
    writer.writeString("");
    writer.writeBytes(body);
    return Edit.parse(writer.toByteArray());
  }

  Edit createEdit(long site, int idCount, byte[] body) {
    Edit edit = encodeEdit(site, version.getCounter(site) + 1, idCount, body);
    dependencies.put(
        edit.getId(),
        recordsDependencies ? List.copyOf(edits.subList(authoredIndex, edits.size())) : List.of());
    applyEdit(edit);
    authoredIndex = edits.size();
    return edit;
  }

  private void applyEdit(Edit edit) {
    List<Edit> required = dependencies.get(edit.getId());
    if (required == null) {
      throw new MalformedDataException("nobody made " + edit);
    }
    if (edit.firstCounter() != version.getCounter(edit.site()) + 1) {
      throw new AssertionError(edit + " is not the next of its site");
    }
    for (Edit dependency : required) {
      if (dependency.lastCounter() > version.getCounter(dependency.site())) {
        throw new AssertionError(edit + " was delivered before " + dependency);
      }
    }
    edits.add(edit);
    version.setCounter(edit.site(), edit.lastCounter());
    digest += edit.site() * Arrays.hashCode(edit.bytes());
  }

  @Override
  public boolean hasManual() {
    return hasManual;
  }

  @Override
  public boolean hasMemoryArea() {
    return hasMemoryArea;
  }

  @Override
  public int getDeviceId() {
    return deviceId;
  }

  @Override
  public Version getSendableVersion() {
    return version;
  }

  @Override
  public long getVersionDigest() {
    return digest;
  }

  @Override
  public long getTreeHash() {
    if (hasDeferredEdits()) {
      throw new AssertionError("the tree hash forced " + deferredNodeCount + " deferred nodes");
    }
    return digest + treeHashOffset;
  }

  @Override
  public boolean hasDeferredEdits() {
    return deferredNodeCount > 0;
  }

  @Override
  public void applyDeferredEdits(int nodeCount) {
    deferredNodeCount = Math.max(0, deferredNodeCount - nodeCount);
  }

  @Override
  public void mergeEdits(List<Edit> remoteEdits) {
    if (isDiskFull) {
      throw new UncheckedIOException(new IOException("no space left on device"));
    }
    for (Edit edit : remoteEdits) {
      deferredNodeCount += defersEdits ? 1 : 0;
      if (!hasMemoryArea && edit.lastCounter() % 20 == 0) {
        throw new ArchiveUnavailableException(edit + " needs the memory area");
      }
      applyEdit(edit);
      peer.consumeCpuTime(mergeMicrosPerEdit);
    }
  }

  @Override
  public CompletableFuture<Void> flush() {
    return CompletableFuture.runAsync(() -> flushCount++, getWorker());
  }

  @Override
  public EditReader openEditReader(EditRange range) {
    List<Edit> selected = new ArrayList<>();
    for (Edit edit : edits) {
      if (edit.lastCounter() <= range.to().getCounter(edit.site())
          && edit.lastCounter() > range.from().getCounter(edit.site())) {
        if (gapTo.contains(edit.getId())) {
          return null;
        }
        selected.add(edit);
      }
    }
    readEditCount += selected.size();
    Iterator<Edit> iterator = selected.iterator();
    return maxBytes ->
        CompletableFuture.supplyAsync(() -> takeEdits(iterator, maxBytes), getWorker());
  }

  private static List<Edit> takeEdits(Iterator<Edit> iterator, int maxBytes) {
    List<Edit> taken = new ArrayList<>();
    for (int byteCount = 0; byteCount < maxBytes && iterator.hasNext(); ) {
      taken.add(iterator.next());
      byteCount += taken.getLast().bytes().length;
    }
    return taken;
  }

  @Override
  public long estimateEditBytes(long idCount) {
    long heldIdCount =
        edits.stream().mapToLong(edit -> edit.lastCounter() - edit.firstCounter() + 1).sum();
    return estimatedEditBytes * edits.size() * idCount / Math.max(1, heldIdCount);
  }

  @Override
  public long getCheckpointBytes() {
    return checkpointBytes;
  }

  @Override
  public EditRange getHistoryGap() {
    return gapTo.size() == 0 || !isHistoryWritable ? null : new EditRange(gapFrom, gapTo);
  }

  @Override
  public CompletableFuture<Void> appendHistory(List<Edit> history) {
    historyPartCount++;
    for (Edit edit : history) {
      if (edit.firstCounter() != gapFrom.getCounter(edit.site()) + 1) {
        throw new AssertionError(edit + " is not the next of its site in the gap");
      }
      gapFrom.setCounter(edit.site(), edit.lastCounter());
    }
    if (gapFrom.getDigest() == gapTo.getDigest()) {
      gapFrom.clear();
      gapTo.clear();
    }
    return completedFuture(null);
  }

  /** The live chunks are a 0 and edits; then come one-byte chunks: 1, and last 2. */
  @Override
  public CompletableFuture<CheckpointSource> openCheckpointSource(long resumedId) {
    servedCheckpointCount++;
    long id = Hashes.combine(deviceId, digest) >>> 1;
    List<byte[]> chunks = new ArrayList<>();
    for (Iterator<Edit> iterator = edits.iterator(); iterator.hasNext(); ) {
      ByteWriter writer = new ByteWriter(CHUNK_BYTES);
      writer.writeByte(0);
      writer.writeBytes(EditCodec.encodeEdits(takeEdits(iterator, CHUNK_BYTES)));
      chunks.add(writer.toByteArray());
    }
    return completedFuture(
        new CheckpointSource() {
          @Override
          public int getLiveChunkCount() {
            return chunks.size();
          }

          @Override
          public long getId() {
            return id;
          }

          @Override
          public int getChunkCount() {
            return chunks.size() + MEMORY_AREA_CHUNK_COUNT + 1;
          }

          @Override
          public CompletableFuture<byte[]> readChunk(int index) {
            byte kind = (byte) (index == getChunkCount() - 1 ? 2 : 1);
            byte[] bytes = index < chunks.size() ? chunks.get(index) : new byte[] {kind};
            return CompletableFuture.supplyAsync(() -> bytes, getWorker());
          }
        });
  }

  @Override
  public CompletableFuture<CheckpointSource> openCatchUpSource(
      long resumedId, boolean mayOmitEdits) {
    return openCheckpointSource(resumedId);
  }

  @Override
  public CheckpointSink openCheckpointSink() {
    List<Edit> received = new ArrayList<>();
    boolean isJoin = !hasManual;
    return new CheckpointSink() {
      private boolean isCommitDeferred;

      @Override
      public void deferCommit() {
        isCommitDeferred = true;
      }

      @Override
      public CompletableFuture<Boolean> acceptChunk(byte[] chunk) {
        storedChunkCount++;
        if (chunk[0] == 0) {
          received.addAll(EditCodec.decodeEdits(Arrays.copyOfRange(chunk, 1, chunk.length)));
        } else if ((isJoin && !isCommitDeferred) ? !hasManual : chunk[0] == 2) {
          installCheckpoint(received);
        }
        hasMemoryArea |= chunk[0] == 2;
        if (chunk[0] == 0 || memoryAreaChunkMillis == 0) {
          return completedFuture(chunk[0] == 2);
        }
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        peer.schedule(() -> result.complete(chunk[0] == 2), memoryAreaChunkMillis);
        return result;
      }

      @Override
      public void close() {}
    };
  }

  private void installCheckpoint(List<Edit> received) {
    for (Edit edit : received) {
      if (!version.contains(edit.getId())) {
        applyEdit(edit);
        gapTo.raiseCounter(edit.site(), edit.lastCounter());
      }
    }
    hasManual = true;
    installedCheckpointCount++;
    peer.replicator.onDocumentReplaced();
  }

  @Override
  public Executor getWorker() {
    return task -> peer.schedule(task, 1);
  }
}
