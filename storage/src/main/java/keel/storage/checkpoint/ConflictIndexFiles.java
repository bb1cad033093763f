package keel.storage.checkpoint;

import java.io.IOException;
import java.util.stream.Collectors;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.MalformedDataException;
import keel.core.MergeRules;
import keel.core.document.Document;
import keel.core.document.DocumentSnapshot;
import keel.core.view.ConflictBaseline;
import keel.core.view.SortedIds;
import keel.storage.StorageException;
import keel.storage.disk.Disk;
import keel.storage.file.DiskFiles;
import keel.storage.file.FileFormat;
import keel.storage.file.FileNames;
import keel.storage.table.RecordTable;
import keel.storage.table.TableStore;
import org.jspecify.annotations.Nullable;

/**
 * Stores a document's conflict index. It is derived data: a file that is missing, damaged or
 * belongs to another checkpoint or build is ignored, and no failure here fails a replica. Used by
 * one job at a time. See journal/stored-conflict-index.md.
 *
 * <p>Both files are {@link FileFormat} envelopes. {@value #INDEX_NAME} has a random index id, the
 * checksum of the code that derived it, and the index. {@value #CHANGES_NAME} is replaced after
 * each checkpoint. It has the release with its merge rules, the checkpoint id, the index id, and
 * the changes between that index and checkpoint.
 */
public final class ConflictIndexFiles {
  public static final String INDEX_NAME = "conflict-index";
  public static final String CHANGES_NAME = "conflict-changes";

  /** Another release may find other conflicts, or read other nodes for them. */
  private static final String RELEASE =
      ConflictIndexFiles.class.getPackage().getImplementationVersion() + "/" + MergeRules.CURRENT;

  private final Disk disk;

  /** Null unless the index file is that of the baseline. */
  private volatile @Nullable Long indexId;

  private ConflictIndexFiles(Disk disk) {
    this.disk = disk;
  }

  /**
   * Gives the stored index to {@code document}, which has the state of {@code store}. Its first
   * query reads the index file.
   */
  public static ConflictIndexFiles open(Disk disk, TableStore store, Document document) {
    ConflictIndexFiles files = new ConflictIndexFiles(disk);
    String checkpointId = formatCheckpointId(store);
    ConflictBaseline baseline = document.header.conflicts.openBaseline(checkpointId);
    ByteReader input = files.readPayload(CHANGES_NAME, FileFormat.CONFLICT_CHANGES);
    try {
      if (input != null
          && input.readString().equals(RELEASE)
          && input.readString().equals(checkpointId)) {
        long id = input.readLong();
        baseline.setStoredIndex(SortedIds.readIds(input), () -> files.readIndex(id));
        files.indexId = id;
      }
    } catch (MalformedDataException ignored) {
      // Another release has written the file.
    }
    return files;
  }

  /** Call it once {@code store}, which has the state of {@code snapshot}, is committed. */
  public void recordCheckpoint(TableStore store, DocumentSnapshot snapshot) {
    ConflictBaseline baseline = snapshot.header.conflicts.getBaseline();
    if (baseline != null) {
      baseline.moveToCheckpoint(formatCheckpointId(store), snapshot);
      try {
        writeChanges(baseline);
      } catch (IOException ignored) {
        // The next checkpoint writes all changes again.
      }
    }
  }

  /** Returns false if the index cannot be stored now. {@code newIndexId} is random. */
  public boolean writeIndex(ConflictBaseline baseline, long newIndexId) {
    byte[] index = baseline.encodeIndex();
    if (index == null) {
      return false;
    }
    indexId = null;
    ByteWriter output = new ByteWriter(2 * Long.BYTES + index.length);
    output.writeLong(newIndexId);
    output.writeLong(CoreChecksum.VALUE);
    output.writeBytes(index);
    try {
      DiskFiles.replaceFile(
          disk, INDEX_NAME, FileFormat.CONFLICT_INDEX.encodeEnvelope(output.toByteArray()));
      indexId = newIndexId;
      writeChanges(baseline);
      return true;
    } catch (IOException e) {
      DiskFiles.deleteQuietly(disk, INDEX_NAME + FileNames.TEMPORARY_SUFFIX);
      return false;
    }
  }

  private void writeChanges(ConflictBaseline baseline) throws IOException {
    Long id = indexId;
    ConflictBaseline.Difference difference = id == null ? null : baseline.findDifference();
    if (id == null || difference == null) {
      return;
    }
    ByteWriter output = new ByteWriter(256 + 2 * difference.changes().length);
    output.writeString(RELEASE);
    output.writeString(difference.checkpointId());
    output.writeLong(id);
    SortedIds.writeIds(output, difference.changes());
    DiskFiles.replaceFile(
        disk, CHANGES_NAME, FileFormat.CONFLICT_CHANGES.encodeEnvelope(output.toByteArray()));
    disk.syncDirectory();
  }

  private @Nullable ByteReader readIndex(long expectedId) {
    ByteReader input = readPayload(INDEX_NAME, FileFormat.CONFLICT_INDEX);
    return input != null && input.readLong() == expectedId && input.readLong() == CoreChecksum.VALUE
        ? input
        : null;
  }

  private @Nullable ByteReader readPayload(String name, FileFormat format) {
    try {
      byte[] content = DiskFiles.readFileIfPresent(disk, name);
      return content == null ? null : format.decodeEnvelope(name, content);
    } catch (IOException | StorageException e) {
      return null;
    }
  }

  /**
   * The header has the version and the order of the sites. The names of tables are random, so they
   * tell apart two directories that have reached one version in different ways.
   */
  private static String formatCheckpointId(TableStore store) {
    return FileFormat.computeChecksum(store.header(), store.header().length)
        + store.listTables().stream()
            .map(RecordTable::getName)
            .collect(Collectors.joining(" ", " ", ""));
  }
}
