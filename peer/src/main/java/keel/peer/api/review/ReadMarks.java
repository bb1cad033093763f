package keel.peer.api.review;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.Edit;
import keel.core.FixedVersion;
import keel.core.Id;
import keel.core.MalformedDataException;
import keel.core.Version;
import keel.core.history.ReadMark;
import keel.storage.StorageException;
import keel.storage.directory.DataDirectory;
import keel.storage.segment.SiteRanges;
import org.jspecify.annotations.Nullable;

/**
 * The version up to which each person at this computer has read the list of changes. Someone who
 * never has starts at the version with which the file was created. Thread-safe.
 *
 * <p>Layout: the string {@code keel-read-marks}, the format version, that first mark, and for each
 * reader the name and the mark; as {@link ByteWriter} and {@link #writeMark} write them. A CRC32C
 * follows, and then all of it again. Format 1 has one copy and no checksum. Before format 3, a mark
 * is only a version.
 */
public final class ReadMarks {
  public static final String FILE_NAME = "read-marks";
  private static final String MAGIC = "keel-read-marks";
  private static final int FORMAT_VERSION = 3;
  private static final int UNCHECKED_FORMAT_VERSION = 1;
  private static final int MAX_READER_COUNT = 500;

  private final DataDirectory directory;
  private final ReadMark firstMark;

  /** Replaced, never changed. The reader who has marked last is the last. */
  private volatile SequencedMap<String, ReadMark> marksByReader;

  private ReadMarks(
      DataDirectory directory, ReadMark firstMark, SequencedMap<String, ReadMark> marksByReader) {
    this.directory = directory;
    this.firstMark = firstMark;
    this.marksByReader = marksByReader;
  }

  /**
   * Reads the file. If it is absent, every reader starts at {@code current}. If both its copies are
   * damaged, every edit is unread.
   */
  static ReadMarks open(DataDirectory directory, ReadMark current) {
    ReadMarks marks;
    try {
      byte[] bytes = directory.readSideFile(FILE_NAME);
      marks =
          bytes == null
              ? new ReadMarks(directory, current, new LinkedHashMap<>())
              : decodeFile(directory, bytes, current);
      if (Arrays.equals(bytes, marks.encodeFile(marks.marksByReader))) {
        return marks;
      }
    } catch (MalformedDataException | StorageException e) {
      logWarning("ignoring the file " + FILE_NAME, e);
      marks =
          new ReadMarks(
              directory, new ReadMark(FixedVersion.EMPTY, Set.of()), new LinkedHashMap<>());
    }
    try {
      marks.writeFile(marks.marksByReader);
    } catch (StorageException e) {
      logWarning("cannot create the file " + FILE_NAME, e);
      createEmptyFile(directory);
    }
    return marks;
  }

  /**
   * An empty file fits on a full disk, and counts as damaged. Without one, the next start would
   * treat the edits until then as read.
   */
  private static void createEmptyFile(DataDirectory directory) {
    try {
      if (directory.readSideFile(FILE_NAME) == null) {
        directory.writeSideFile(FILE_NAME, new byte[0]);
      }
    } catch (StorageException e) {
      logWarning("cannot create an empty file " + FILE_NAME, e);
    }
  }

  /** What leads from one mark to a later one. */
  record Token(ReadMark added, Set<Id> removedNodes) {
    static Token between(ReadMark from, ReadMark to) {
      return new Token(
          new ReadMark(
              SiteRanges.subtract(to.version(), from.version()).toEditRange().to(),
              subtractIds(to.retainedNodes(), from.retainedNodes())),
          subtractIds(from.retainedNodes(), to.retainedNodes()));
    }

    String encode() {
      ByteWriter writer = new ByteWriter(64);
      writeMark(writer, added);
      writeIds(writer, removedNodes);
      return Base64.getUrlEncoder().encodeToString(writer.toByteArray());
    }

    /** Returns null if {@code text} is malformed. */
    static @Nullable Token decode(String text) {
      try {
        ByteReader reader = new ByteReader(Base64.getUrlDecoder().decode(text));
        return new Token(readMark(reader), readIds(reader));
      } catch (IllegalArgumentException | MalformedDataException e) {
        return null;
      }
    }
  }

  /**
   * A renamed {@code reader} goes on from the mark of the first of {@code formerNames} with one.
   */
  ReadMark getMark(String reader, List<String> formerNames) {
    return Stream.concat(Stream.of(reader), formerNames.stream())
        .map(marksByReader::get)
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(firstMark);
  }

  /** Adds the edits of {@code token} durably. It waits for the disk. */
  synchronized void advanceMark(String reader, List<String> formerNames, Token token) {
    ReadMark mark = getMark(reader, formerNames);
    if (!SiteRanges.subtract(token.added.version(), mark.version()).isEmpty()) {
      FixedVersion.Builder union = new FixedVersion.Builder();
      mark.version().forEachSite(union);
      token.added.version().forEachSite(union);
      Set<Id> retained = subtractIds(mark.retainedNodes(), token.removedNodes);
      retained.addAll(token.added.retainedNodes());
      mark = new ReadMark(union.build(), retained);
    }
    SequencedMap<String, ReadMark> updated = new LinkedHashMap<>(marksByReader);
    updated.putLast(reader, mark);
    if (updated.size() > MAX_READER_COUNT) {
      updated.pollFirstEntry();
    }
    writeFile(updated);
    marksByReader = updated;
  }

  private void writeFile(Map<String, ReadMark> content) {
    directory.writeSideFile(FILE_NAME, encodeFile(content));
  }

  private byte[] encodeFile(Map<String, ReadMark> content) {
    ByteWriter writer = new ByteWriter(256);
    writer.writeString(MAGIC);
    writer.writeVarint(FORMAT_VERSION);
    writeMark(writer, firstMark);
    content.forEach(
        (reader, mark) -> {
          writer.writeString(reader);
          writeMark(writer, mark);
        });
    byte[] body = writer.toByteArray();
    int checksum = computeChecksum(body);
    return ByteBuffer.allocate(2 * (body.length + Integer.BYTES))
        .put(body)
        .putInt(checksum)
        .put(body)
        .putInt(checksum)
        .array();
  }

  private static int computeChecksum(byte[] body) {
    CRC32C checksum = new CRC32C();
    checksum.update(body);
    return (int) checksum.getValue();
  }

  private static ReadMarks decodeFile(DataDirectory directory, byte[] bytes, ReadMark current) {
    ByteBuffer file = ByteBuffer.wrap(bytes);
    byte[] body = new byte[Math.max(1, bytes.length / 2 - Integer.BYTES)];
    while (file.remaining() >= body.length + Integer.BYTES) {
      if (file.get(body).getInt() == computeChecksum(body)) {
        return decode(directory, new ByteReader(body), FORMAT_VERSION, current);
      }
    }
    return decode(directory, new ByteReader(bytes), UNCHECKED_FORMAT_VERSION, current);
  }

  private static ReadMarks decode(
      DataDirectory directory, ByteReader reader, int maxFormatVersion, ReadMark current) {
    long formatVersion = reader.readString().equals(MAGIC) ? reader.readVarint() : 0;
    if (formatVersion < 1 || formatVersion > maxFormatVersion) {
      throw new MalformedDataException(
          "expected an intact copy of " + MAGIC + " in format version " + FORMAT_VERSION);
    }
    Supplier<ReadMark> nextMark =
        () ->
            formatVersion == FORMAT_VERSION
                ? readMark(reader)
                : new ReadMark(readVersion(reader), current.retainedNodes());
    ReadMark firstMark = nextMark.get();
    SequencedMap<String, ReadMark> marksByReader = new LinkedHashMap<>();
    while (reader.hasRemaining()) {
      marksByReader.put(reader.readString(), nextMark.get());
    }
    return new ReadMarks(directory, firstMark, marksByReader);
  }

  /** The last id of each site, and then the retained nodes. */
  private static void writeMark(ByteWriter writer, ReadMark mark) {
    Set<Id> lastIds = new HashSet<>();
    mark.version().forEachSite((site, counter) -> lastIds.add(new Id(site, counter)));
    writeIds(writer, lastIds);
    writeIds(writer, mark.retainedNodes());
  }

  private static ReadMark readMark(ByteReader reader) {
    return new ReadMark(readVersion(reader), readIds(reader));
  }

  private static Version readVersion(ByteReader reader) {
    FixedVersion.Builder version = new FixedVersion.Builder();
    readIds(reader).forEach(id -> version.accept(id.site(), id.counter()));
    return version.build();
  }

  /** For each id its counter as a varint and its site as 8 bytes, and then a zero. */
  private static void writeIds(ByteWriter writer, Set<Id> ids) {
    for (Id id : new TreeSet<>(ids)) {
      writer.writeVarint(id.counter());
      writer.writeLong(id.site());
    }
    writer.writeVarint(0);
  }

  private static Set<Id> readIds(ByteReader reader) {
    Set<Id> ids = new HashSet<>();
    for (int counter = reader.readInt(Edit.MAX_COUNTER);
        counter > 0;
        counter = reader.readInt(Edit.MAX_COUNTER)) {
      ids.add(new Id(reader.readLong(), counter));
    }
    return ids;
  }

  private static Set<Id> subtractIds(Set<Id> ids, Set<Id> removed) {
    Set<Id> difference = new HashSet<>(ids);
    difference.removeAll(removed);
    return difference;
  }

  private static void logWarning(String message, RuntimeException cause) {
    System.getLogger("keel.review")
        .log(System.Logger.Level.WARNING, message + ": " + cause.getMessage());
  }
}
