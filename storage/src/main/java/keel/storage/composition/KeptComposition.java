package keel.storage.composition;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.function.Supplier;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.Difference;
import keel.core.MalformedDataException;
import keel.storage.StorageException;
import keel.storage.checkpoint.Checkpoint;
import keel.storage.disk.Disk;
import keel.storage.disk.DiskFile;
import keel.storage.file.DiskFiles;
import keel.storage.file.Encodings;
import keel.storage.file.FileFormat;
import keel.storage.file.FileNames;
import keel.storage.segment.SiteRanges;
import org.jspecify.annotations.Nullable;

/**
 * A composition that is ready for other peers. Its edits are consecutive in this peer's stored
 * order, so a receiver that holds everything before them can merge it. Thread-safe.
 *
 * <p>Layout, in a {@link FileFormat} envelope: the length-prefixed {@link SiteRanges} of those
 * edits and of all composed ones, the edit count, and the length-prefixed composition.
 */
public final class KeptComposition {
  /**
   * What is known of a composition without its bytes.
   *
   * @param ranges the encoded edits that it added to this peer's version
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  public record Summary(byte[] ranges, long counterCount, int editCount, int byteCount) {}

  /** Its numbers are those of the logs that hold the edits, or that they follow. */
  final FileNames.Numbered name;

  private volatile @Nullable Summary summary;

  /** Encodes the content of the file, until it is written. That copies the composition twice. */
  private volatile @Nullable Supplier<byte[]> unwritten;

  private volatile long fileBytes = -1;
  private volatile boolean isLost;

  /** Names an existing file. */
  KeptComposition(FileNames.Numbered name) {
    this.name = name;
  }

  KeptComposition(FileNames.Numbered name, SiteRanges ranges, Difference.Composition composition) {
    this(name);
    byte[] encodedRanges = ranges.encode();
    unwritten = () -> encodeContent(encodedRanges, composition);
    if (name.part() != KeptCompositions.RECEIVED_PART) {
      summary =
          new Summary(
              encodedRanges,
              ranges.countCounters(),
              composition.editCount(),
              composition.bytes().length);
    }
  }

  private static byte[] encodeContent(byte[] ranges, Difference.Composition composition) {
    ByteWriter writer = new ByteWriter(composition.bytes().length + 256);
    Encodings.writeField(writer, ranges);
    Encodings.writeField(writer, SiteRanges.of(composition.range()).encode());
    writer.writeVarint(composition.editCount());
    Encodings.writeField(writer, composition.bytes());
    return FileFormat.COMPOSITION.encodeEnvelope(writer.toByteArray());
  }

  /**
   * Returns whether some edits may lie from the log {@code first} to the gap after {@code last}.
   */
  public boolean overlapsLogs(long first, long last) {
    return name.number() <= last && first <= name.lastNumber();
  }

  /** Returns whether it has the edits of the gap after the log {@code sequence}. */
  public boolean fillsGap(long sequence) {
    return name.part() == KeptCompositions.RECEIVED_PART && name.number() == sequence && !isLost;
  }

  /** Returns null if the file is deleted or damaged. */
  public @Nullable Summary readSummary(Disk disk) throws IOException {
    return isLost || (summary == null && read(disk) == null) ? null : summary;
  }

  /** Returns null if the file is deleted or damaged, or holds an incomplete state of format 2. */
  public Difference.@Nullable Composition read(Disk disk) throws IOException {
    Supplier<byte[]> content = unwritten;
    try {
      ByteReader reader =
          FileFormat.COMPOSITION.decodeEnvelope(
              name.toString(),
              content != null ? content.get() : DiskFiles.readFile(disk, name.toString()));
      byte[] ranges = Encodings.readField(reader);
      SiteRanges composed = SiteRanges.decode(Encodings.readField(reader));
      int editCount = reader.readInt(Integer.MAX_VALUE);
      byte[] bytes = Encodings.readField(reader);
      if (editCount == 0 && CompositionCodec.decompress(bytes).omitsSteps()) {
        isLost = true;
        return null;
      }
      summary = new Summary(ranges, composed.countCounters(), editCount, bytes.length);
      return new Difference.Composition(composed.toEditRange(), editCount, bytes);
    } catch (NoSuchFileException | StorageException | MalformedDataException e) {
      isLost = true;
      return null;
    }
  }

  /**
   * As {@link #read}, but returns null unless it holds all edits of {@code gap}. The file may come
   * from another copy of the directory.
   */
  public Difference.@Nullable Composition readForGap(Disk disk, Checkpoint.Gap gap)
      throws IOException {
    Difference.Composition composition = fillsGap(gap.sequence()) ? read(disk) : null;
    if (composition != null
        && SiteRanges.of(composition.range()).countOverlap(gap.ranges())
            < SiteRanges.decode(gap.ranges()).countCounters()) {
      isLost = true;
      return null;
    }
    return composition;
  }

  /** Returns whether {@code other} combines the edits of this composition with further ones. */
  boolean isCombinedIn(KeptComposition other) {
    FileNames.Numbered outer = other.name;
    return !KeptCompositions.isReceived(name)
        && !KeptCompositions.isReceived(outer)
        && isInOrder(outer.number(), outer.part(), name.number(), name.part())
        && isInOrder(name.lastNumber(), name.lastPart(), outer.lastNumber(), outer.lastPart())
        && !outer.equals(name);
  }

  private static boolean isInOrder(long firstLog, int firstPart, long secondLog, int secondPart) {
    return firstLog < secondLog || (firstLog == secondLog && firstPart <= secondPart);
  }

  boolean isLost() {
    return isLost;
  }

  boolean isWritten() {
    return unwritten == null;
  }

  /** The file's name is durable after the next sync of the directory. */
  void writeFile(Disk disk) throws IOException {
    Supplier<byte[]> encoder = unwritten;
    if (encoder != null) {
      byte[] content = encoder.get();
      DiskFiles.replaceFile(disk, name.toString(), content);
      fileBytes = content.length;
      unwritten = null;
    }
  }

  long measureFile(Disk disk) throws IOException {
    if (fileBytes < 0) {
      try (DiskFile file = disk.openFile(name.toString(), false)) {
        fileBytes = file.getSize();
      } catch (NoSuchFileException e) {
        isLost = true;
        fileBytes = 0;
      }
    }
    return fileBytes;
  }
}
