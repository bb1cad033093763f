package keel.storage.checkpoint;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.Version;
import keel.core.document.Document;
import keel.storage.disk.Disk;
import keel.storage.file.DiskFiles;
import keel.storage.file.Encodings;
import keel.storage.file.Failures;
import keel.storage.file.FileFormat;
import keel.storage.file.FileNames;
import keel.storage.segment.EditSegment.Position;
import keel.storage.table.RecordTable;
import keel.storage.table.TableStore;

/**
 * The content of the checkpoint file, whose atomic replacement commits every change of tables.
 *
 * <p>Layout, in two {@link FileFormat} envelopes: the document header; the names of the live
 * tables, of the memory-area segments and of the reply tables, each as a counted list; a byte for
 * {@code hasMemoryArea}; the first log; the counted gaps (sequence, {@link SiteRanges}); the
 * generation, which format 1 lacks; and the part of each gap, which format 2 lacks.
 *
 * @param firstLog the sequence number of the first log with edits that {@code store} lacks
 * @param generation counts the commits in a directory; 0 unless this was read from a file
 */
public record Checkpoint(
    TableStore store,
    List<RecordTable> replyTables,
    long firstLog,
    List<Checkpoint.Gap> gaps,
    int generation) {
  /** Creates a checkpoint to {@link #commit}. */
  public Checkpoint(
      TableStore store, List<RecordTable> replyTables, long firstLog, List<Checkpoint.Gap> gaps) {
    this(store, replyTables, firstLog, gaps, 0);
  }

  /**
   * Edits that the archive lacks. In causal order they follow the log numbered {@code sequence},
   * and its fetched parts below {@code part}.
   *
   * @param ranges encoded {@link SiteRanges}. A gap without any marks the first position of a
   *     fetched file, so that a repair can tell where a missing one belongs.
   */
  public record Gap(long sequence, int part, byte[] ranges) {
    /** Creates the last gap after the log {@code sequence}. */
    public Gap(long sequence, byte[] ranges) {
      this(sequence, Integer.MAX_VALUE, ranges);
    }

    public Position getPosition() {
      return new Position(sequence, part);
    }
  }

  /** Opens a table, or returns none to leave it out. */
  public interface TableOpener {
    List<RecordTable> openTable(String name) throws IOException;
  }

  public static Checkpoint read(Disk disk) throws IOException {
    return read(disk, name -> List.of(RecordTable.open(disk, name)));
  }

  public static Checkpoint read(Disk disk, TableOpener opener) throws IOException {
    return read(disk, FileNames.CHECKPOINT, opener);
  }

  /** Reads the checkpoint, or the copy of one that has {@code name}. */
  public static Checkpoint read(Disk disk, String name, TableOpener opener) throws IOException {
    return decode(name, DiskFiles.readFile(disk, name), opener);
  }

  /** Decodes the {@code content} of the file {@code name}. */
  public static Checkpoint decode(String name, byte[] content, TableOpener opener)
      throws IOException {
    ByteReader reader = FileFormat.CHECKPOINT.decodeTwice(name, content);
    return Failures.decode(name, () -> decode(opener, reader));
  }

  /** Returns the edits of the checkpoint, from its header alone. */
  public Version readVersion() {
    return Failures.call(
        () ->
            Failures.decode(
                FileNames.CHECKPOINT,
                () -> Document.open(store, 0, new SplittableRandom(0)).getVersion()));
  }

  public List<RecordTable> listTables() {
    return TableStore.concatenate(store.listTables(), replyTables);
  }

  /** Returns the content of the file. */
  public byte[] encode() {
    ByteWriter writer = new ByteWriter(store.header().length + 256);
    Encodings.writeField(writer, store.header());
    for (List<RecordTable> tables :
        List.of(store.liveTables(), store.memorySegments(), replyTables)) {
      writer.writeVarint(tables.size());
      for (RecordTable table : tables) {
        writer.writeString(table.getName());
      }
    }
    writer.writeByte(store.hasMemoryArea() ? 1 : 0);
    writer.writeVarint(firstLog);
    writer.writeVarint(gaps.size());
    for (Gap gap : gaps) {
      writer.writeVarint(gap.sequence());
      Encodings.writeField(writer, gap.ranges());
    }
    writer.writeVarint(generation);
    gaps.forEach(gap -> writer.writeVarint(gap.part()));
    return FileFormat.CHECKPOINT.encodeTwice(writer.toByteArray());
  }

  /**
   * Makes this the current checkpoint. An {@link IOException} means that the old one remains;
   * {@code FAILED} means that either may survive a crash.
   */
  public void commit(Disk disk) throws IOException {
    int nextGeneration = readGeneration(disk) + 1;
    disk.syncDirectory();
    String temporaryName = FileNames.CHECKPOINT + FileNames.TEMPORARY_SUFFIX;
    byte[] content = new Checkpoint(store, replyTables, firstLog, gaps, nextGeneration).encode();
    DiskFiles.writeFile(disk, temporaryName, content);
    CheckpointCopy copy = new CheckpointCopy(disk, firstLog, nextGeneration, content);
    copy.writeTemporaryFile();
    DiskFiles.commitRename(disk, temporaryName, FileNames.CHECKPOINT);
    copy.replaceEarlierCopies();
  }

  /** Returns whether {@code copy} names a later checkpoint than this. */
  public boolean isOlderThan(FileNames.Numbered copy) {
    return firstLog != copy.number() ? firstLog < copy.number() : generation < copy.part();
  }

  private static int readGeneration(Disk disk) throws IOException {
    return FileNames.listNumbered(disk, FileNames.Kind.CHECKPOINT_COPY).stream()
        .mapToInt(FileNames.Numbered::part)
        .max()
        .orElse(0);
  }

  private static Checkpoint decode(TableOpener opener, ByteReader reader) throws IOException {
    byte[] header = Encodings.readField(reader);
    List<RecordTable> liveTables = openTables(opener, reader);
    List<RecordTable> memorySegments = openTables(opener, reader);
    List<RecordTable> replyTables = openTables(opener, reader);
    TableStore store = new TableStore(header, liveTables, memorySegments, reader.readByte() != 0);
    long firstLog = reader.readVarint();
    List<Gap> gaps = new ArrayList<>();
    for (int remaining = reader.readCount(); remaining > 0; remaining--) {
      gaps.add(new Gap(reader.readVarint(), Encodings.readField(reader)));
    }
    int generation = reader.hasRemaining() ? reader.readInt(Integer.MAX_VALUE - 1) : 0;
    if (reader.hasRemaining()) {
      gaps.replaceAll(
          gap -> new Gap(gap.sequence(), reader.readInt(Integer.MAX_VALUE), gap.ranges()));
    }
    return new Checkpoint(store, replyTables, firstLog, gaps, generation);
  }

  private static List<RecordTable> openTables(TableOpener opener, ByteReader reader)
      throws IOException {
    List<RecordTable> tables = new ArrayList<>();
    for (int remaining = reader.readCount(); remaining > 0; remaining--) {
      tables.addAll(opener.openTable(reader.readString()));
    }
    return List.copyOf(tables);
  }
}
