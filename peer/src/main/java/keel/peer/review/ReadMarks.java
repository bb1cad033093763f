package keel.peer.review;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.zip.CRC32C;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.Edit;
import keel.core.FixedVersion;
import keel.core.MalformedDataException;
import keel.core.Version;
import keel.storage.StorageException;
import keel.storage.directory.DataDirectory;
import keel.storage.segment.SiteRanges;
import org.jspecify.annotations.Nullable;

/**
 * The version up to which each person at this computer has read the list of changes. Someone who
 * never has starts at the version with which the file was created. Thread-safe.
 *
 * <p>Layout: the string {@code keel-read-marks}, the format version, that first version, and for
 * each reader the name and the version; as {@link ByteWriter} and {@link #writeVersion} write them.
 * A CRC32C follows, and then all of it again. Format 1 has one copy and no checksum.
 */
final class ReadMarks {
  private static final String FILE_NAME = "read-marks";
  private static final String MAGIC = "keel-read-marks";
  private static final int FORMAT_VERSION = 2;
  private static final int UNCHECKED_FORMAT_VERSION = 1;
  private static final int MAX_READER_COUNT = 500;

  private final DataDirectory directory;
  private final Version firstVersion;

  /** Replaced, never changed. The reader who has marked last is the last. */
  private volatile SequencedMap<String, Version> versions;

  private ReadMarks(
      DataDirectory directory, Version firstVersion, SequencedMap<String, Version> versions) {
    this.directory = directory;
    this.firstVersion = firstVersion;
    this.versions = versions;
  }

  /**
   * Reads the file. If it is absent, every reader starts at {@code current}. If both its copies are
   * damaged, every edit is unread.
   */
  static ReadMarks open(DataDirectory directory, Version current) {
    ReadMarks marks;
    try {
      byte[] bytes = directory.readSideFile(FILE_NAME);
      marks =
          bytes == null
              ? new ReadMarks(directory, FixedVersion.copyOf(current), new LinkedHashMap<>())
              : decodeFile(directory, bytes);
      if (Arrays.equals(bytes, marks.encodeFile(marks.versions))) {
        return marks;
      }
    } catch (MalformedDataException | StorageException e) {
      logWarning("ignoring the file " + FILE_NAME, e);
      marks = new ReadMarks(directory, FixedVersion.EMPTY, new LinkedHashMap<>());
    }
    try {
      marks.writeFile(marks.versions);
    } catch (StorageException e) {
      logWarning("cannot create the file " + FILE_NAME, e);
    }
    return marks;
  }

  /** Returns the token by which {@link #advanceVersion} gets from {@code from} to {@code to}. */
  static String encodeToken(Version from, Version to) {
    ByteWriter writer = new ByteWriter(64);
    writeVersion(writer, SiteRanges.subtract(to, from).toEditRange().to());
    return Base64.getUrlEncoder().encodeToString(writer.toByteArray());
  }

  /** Returns null if {@code token} is malformed. */
  static @Nullable Version decodeToken(String token) {
    try {
      return readVersion(new ByteReader(Base64.getUrlDecoder().decode(token)));
    } catch (IllegalArgumentException | MalformedDataException e) {
      return null;
    }
  }

  Version getVersion(String reader) {
    return versions.getOrDefault(reader, firstVersion);
  }

  /** Adds the edits of {@code read} durably. It waits for the disk. */
  synchronized void advanceVersion(String reader, Version read) {
    FixedVersion.Builder union = new FixedVersion.Builder();
    getVersion(reader).forEachSite(union);
    read.forEachSite(union);
    SequencedMap<String, Version> updated = new LinkedHashMap<>(versions);
    updated.putLast(reader, union.build());
    if (updated.size() > MAX_READER_COUNT) {
      updated.pollFirstEntry();
    }
    writeFile(updated);
    versions = updated;
  }

  private void writeFile(Map<String, Version> content) {
    directory.writeSideFile(FILE_NAME, encodeFile(content));
  }

  private byte[] encodeFile(Map<String, Version> content) {
    ByteWriter writer = new ByteWriter(256);
    writer.writeString(MAGIC);
    writer.writeVarint(FORMAT_VERSION);
    writeVersion(writer, firstVersion);
    content.forEach(
        (reader, version) -> {
          writer.writeString(reader);
          writeVersion(writer, version);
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

  private static ReadMarks decodeFile(DataDirectory directory, byte[] bytes) {
    ByteBuffer file = ByteBuffer.wrap(bytes);
    byte[] body = new byte[Math.max(1, bytes.length / 2 - Integer.BYTES)];
    while (file.remaining() >= body.length + Integer.BYTES) {
      if (file.get(body).getInt() == computeChecksum(body)) {
        return decode(directory, new ByteReader(body), FORMAT_VERSION);
      }
    }
    return decode(directory, new ByteReader(bytes), UNCHECKED_FORMAT_VERSION);
  }

  private static ReadMarks decode(DataDirectory directory, ByteReader reader, int formatVersion) {
    if (!reader.readString().equals(MAGIC) || reader.readVarint() != formatVersion) {
      throw new MalformedDataException(
          "expected an intact copy of " + MAGIC + " in format version " + FORMAT_VERSION);
    }
    Version firstVersion = readVersion(reader);
    SequencedMap<String, Version> versions = new LinkedHashMap<>();
    while (reader.hasRemaining()) {
      versions.put(reader.readString(), readVersion(reader));
    }
    return new ReadMarks(directory, firstVersion, versions);
  }

  /** For each site its counter as a varint and its id as 8 bytes, and then a zero. */
  private static void writeVersion(ByteWriter writer, Version version) {
    version.forEachSite(
        (site, counter) -> {
          writer.writeVarint(counter);
          writer.writeLong(site);
        });
    writer.writeVarint(0);
  }

  private static Version readVersion(ByteReader reader) {
    FixedVersion.Builder version = new FixedVersion.Builder();
    for (int counter = reader.readInt(Edit.MAX_COUNTER);
        counter > 0;
        counter = reader.readInt(Edit.MAX_COUNTER)) {
      version.accept(reader.readLong(), counter);
    }
    return version.build();
  }

  private static void logWarning(String message, RuntimeException cause) {
    System.getLogger("keel.review")
        .log(System.Logger.Level.WARNING, message + ": " + cause.getMessage());
  }
}
