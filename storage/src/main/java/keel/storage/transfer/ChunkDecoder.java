package keel.storage.transfer;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import keel.core.Edit;
import keel.core.MalformedDataException;
import keel.storage.disk.Disk;
import keel.storage.file.Failures;
import keel.storage.file.FileNames;
import keel.storage.table.CompressedRecords;
import keel.storage.table.RecordTable;
import keel.storage.table.TableBlock;
import keel.storage.table.TableCopier;
import keel.storage.table.TableStore;
import keel.storage.table.TableWriter;
import keel.storage.transfer.TransferImage.Kind;
import org.jspecify.annotations.Nullable;

/** Checks the chunks of a {@link TransferImage} and writes them as tables. One worker at a time. */
final class ChunkDecoder implements AutoCloseable {

  private final Disk disk;
  private final UUID manualId;
  private final AtomicLong fileNumbers;
  private final TableWriter liveWriter;
  private final TableWriter deletedWriter;
  private final List<RecordTable> memorySegments = new ArrayList<>();
  private final List<RecordTable> liveTables = new ArrayList<>();
  private @Nullable TableCopier copier;
  private List<Edit> recentEdits = List.of();
  private byte[] header = new byte[0];
  private int liveChunkCount = Integer.MAX_VALUE;
  private int chunkCount = Integer.MAX_VALUE;
  private int nextIndex;
  private boolean isComplete;

  ChunkDecoder(Disk disk, UUID manualId, AtomicLong fileNumbers, int liveSyncIntervalBytes) {
    this.disk = disk;
    this.manualId = manualId;
    this.fileNumbers = fileNumbers;
    liveWriter =
        new TableWriter(
            disk, FileNames.Kind.LIVE, fileNumbers.incrementAndGet(), liveSyncIntervalBytes);
    deletedWriter = new TableWriter(disk, FileNames.Kind.MEMORY, fileNumbers.incrementAndGet());
  }

  /** Returns the parts that are complete. */
  TableStore getStore() {
    return new TableStore(header, List.copyOf(liveTables), List.copyOf(memorySegments), isComplete);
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
    liveWriter.close();
    deletedWriter.close();
    if (copier != null) {
      copier.close();
    }
  }

  private boolean storeContent(TransferChunk chunk) throws IOException {
    Kind kind = chunk.kind();
    if (!isExpected(kind)) {
      throw new MalformedDataException("unexpected index=" + chunk.index() + ", kind=" + kind);
    }
    nextIndex++;
    switch (kind) {
      case DESCRIPTOR -> acceptDescriptor(chunk.descriptor());
      case LIVE_RECORDS -> {
        LiveChunks.Buffers buffers = Objects.requireNonNull(chunk.blocks());
        for (TableBlock block : buffers.blocks) {
          liveWriter.addBlock(block);
        }
        buffers.release();
      }
      case DELETED_RECORDS -> deletedWriter.addRecords(CompressedRecords.decode(chunk.body()));

      case SEGMENT_BYTES -> copyBytes(chunk);
      case SEGMENT_END -> memorySegments.add(finishCopy(chunk));
      case RECENT_EDITS -> recentEdits = RecentHistory.decodeEdits(chunk.body());
    }
    if (nextIndex == liveChunkCount) {
      liveTables.addAll(liveWriter.finish());
    }
    if (nextIndex == chunkCount) {
      memorySegments.addAll(0, deletedWriter.finish());
      isComplete = true;
    }
    return isComplete;
  }

  private boolean isExpected(Kind kind) {
    return switch (kind) {
      case DESCRIPTOR -> nextIndex == 0;
      case LIVE_RECORDS -> nextIndex > 0 && nextIndex < liveChunkCount && copier == null;

      case DELETED_RECORDS ->
          nextIndex >= liveChunkCount && nextIndex < chunkCount && copier == null;
      case SEGMENT_BYTES -> nextIndex >= liveChunkCount && nextIndex < chunkCount - 1;
      case SEGMENT_END -> nextIndex >= liveChunkCount && nextIndex < chunkCount;
      case RECENT_EDITS -> nextIndex == chunkCount - 1 && copier == null;
    };
  }

  private TableCopier copyBytes(TransferChunk chunk) throws IOException {
    if (copier == null) {
      copier = new TableCopier(disk, FileNames.Kind.MEMORY, fileNumbers.incrementAndGet());
    }
    copier.appendBytes(chunk.body());
    return copier;
  }

  private RecordTable finishCopy(TransferChunk chunk) throws IOException {
    RecordTable table = copyBytes(chunk).finish();
    copier = null;
    return table;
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
