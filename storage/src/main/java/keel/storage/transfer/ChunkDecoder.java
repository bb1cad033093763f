package keel.storage.transfer;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import keel.core.Edit;
import keel.core.MalformedDataException;
import keel.storage.disk.Disk;
import keel.storage.file.BlockFileWriter;
import keel.storage.file.Failures;
import keel.storage.file.FileNames;
import keel.storage.table.TableStore;
import keel.storage.transfer.TransferImage.Kind;

/** Checks the chunks of a {@link TransferImage} and writes them as tables. One worker at a time. */
final class ChunkDecoder implements AutoCloseable {

  private final UUID manualId;
  private final ReceivedRecords live;
  private final ReceivedRecords archived;
  private List<Edit> recentEdits = List.of();
  private byte[] header = new byte[0];
  private int liveChunkCount = Integer.MAX_VALUE;
  private int chunkCount = Integer.MAX_VALUE;
  private int nextIndex;
  private boolean isComplete;

  ChunkDecoder(Disk disk, UUID manualId, AtomicLong fileNumbers, int liveSyncIntervalBytes) {
    this.manualId = manualId;
    live = new ReceivedRecords(disk, FileNames.Kind.LIVE, fileNumbers, liveSyncIntervalBytes);
    archived =
        new ReceivedRecords(
            disk, FileNames.Kind.MEMORY, fileNumbers, BlockFileWriter.SYNC_INTERVAL_BYTES);
  }

  /** Returns the parts that are complete. */
  TableStore getStore() {
    return new TableStore(header, live.listTables(), archived.listTables(), isComplete);
  }

  /** Returns the digests of the groups that {@link #restartTransfer} would retain. */
  LongSet listDigests() {
    LongSet digests = new LongOpenHashSet(live.listDigests());
    digests.addAll(archived.listDigests());
    return digests;
  }

  /** Expects the first chunk of another image, and returns what its chunks may refer to. */
  TransferChunk.Retained restartTransfer() throws IOException {
    live.restartTransfer();
    archived.restartTransfer();
    nextIndex = 0;
    return new TransferChunk.Retained(live.getRetained(), archived.getRetained());
  }

  List<Edit> getRecentEdits() {
    return recentEdits;
  }

  /** Stores the chunk that follows those stored so far, and returns whether it was the last. */
  boolean storeChunk(TransferChunk chunk) throws IOException {
    return Failures.decode(TransferChunk.formatName(nextIndex), () -> storeContent(chunk));
  }

  @Override
  public void close() {
    live.close();
    archived.close();
  }

  private boolean storeContent(TransferChunk chunk) throws IOException {
    Kind kind = chunk.kind();
    if (!isExpected(kind)) {
      throw new MalformedDataException("unexpected index=" + chunk.index() + ", kind=" + kind);
    }
    nextIndex++;
    switch (kind) {
      case DESCRIPTOR -> acceptDescriptor(chunk.descriptor());
      case LIVE_RECORDS -> live.addChunk(Objects.requireNonNull(chunk.blocks()));
      case ARCHIVED_RECORDS -> archived.addChunk(Objects.requireNonNull(chunk.blocks()));
      case RECENT_EDITS -> recentEdits = RecentHistory.decodeEdits(chunk.body());
    }
    if (nextIndex == liveChunkCount) {
      live.finishTable();
    }
    if (nextIndex == chunkCount) {
      archived.finishTable();
      isComplete = true;
    }
    return isComplete;
  }

  private boolean isExpected(Kind kind) {
    return switch (kind) {
      case DESCRIPTOR -> nextIndex == 0;
      case LIVE_RECORDS -> nextIndex > 0 && nextIndex < liveChunkCount;
      case ARCHIVED_RECORDS -> nextIndex >= liveChunkCount && nextIndex < chunkCount;
      case RECENT_EDITS -> nextIndex == chunkCount - 1;
    };
  }

  private void acceptDescriptor(TransferChunk.Descriptor descriptor) {
    if (!descriptor.manualId().equals(manualId)) {
      throw new MalformedDataException(
          "it is of manual " + descriptor.manualId() + ", expected " + manualId);
    }
    liveChunkCount = descriptor.liveChunkCount();
    chunkCount = descriptor.chunkCount();
    header = descriptor.header();
  }
}
