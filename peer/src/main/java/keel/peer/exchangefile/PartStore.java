package keel.peer.exchangefile;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import keel.core.MalformedDataException;
import keel.peer.access.Encodings;
import keel.storage.StorageException;
import keel.storage.disk.Disk;
import keel.storage.disk.DiskFile;
import keel.storage.file.Failures;
import org.jspecify.annotations.Nullable;

/**
 * The directory {@code exchange} of a peer: written envelopes until they are downloaded, received
 * segments until their file is complete, and the latest report of each device. All are caches.
 * Blocks.
 */
public final class PartStore {
  /** A written file, divided into parts of {@code segmentsPerPart}. */
  public record Layout(UUID fileId, long segmentCount, long segmentsPerPart) {
    public int getPartCount() {
      return (int) Math.ceilDiv(segmentCount, segmentsPerPart);
    }
  }

  public static final int MIN_PART_BYTES = Segment.SIZE;

  private static final String DIRECTORY_NAME = "exchange";
  private static final String OUTGOING_PREFIX = "outgoing-";
  private static final String INCOMING_PREFIX = "incoming-";
  private static final Duration OUTGOING_RETENTION = Duration.ofHours(1);
  private static final Duration INCOMING_RETENTION = Duration.ofDays(120);

  /** The free space that an exchange file leaves for saves. */
  private static final long SAVE_RESERVE_BYTES = 4 << 20;

  private final Path directory;
  private final byte[] fingerprint;
  private final LongSupplier freeBytes;

  public PartStore(Path dataDirectory, byte[] manualFingerprint) {
    this(dataDirectory, manualFingerprint, dataDirectory.toFile()::getUsableSpace);
  }

  PartStore(Path dataDirectory, byte[] manualFingerprint, LongSupplier freeBytes) {
    directory = dataDirectory.resolve(DIRECTORY_NAME);
    fingerprint = manualFingerprint;
    this.freeBytes = freeBytes;
  }

  OutputStream createEnvelope(UUID fileId) throws IOException {
    deleteExpiredFiles();
    return new BufferedOutputStream(createFile(getEnvelopePath(fileId)), Segment.SIZE);
  }

  /** Only the owner can read the file, and a full disk is a {@link StorageException}. */
  private static OutputStream createFile(Path path) {
    Disk disk = Disk.forDirectory(Objects.requireNonNull(path.getParent()));
    Failures.run(disk::createDirectory);
    DiskFile file = Failures.call(() -> disk.createFile(String.valueOf(path.getFileName())));
    return new OutputStream() {
      private long position;

      @Override
      public void write(int value) {
        write(new byte[] {(byte) value}, 0, 1);
      }

      @Override
      public void write(byte[] bytes, int offset, int length) {
        Failures.run(
            () -> file.write(position, Arrays.copyOfRange(bytes, offset, offset + length), length));
        position += length;
      }

      @Override
      public void close() throws IOException {
        file.close();
      }
    };
  }

  private static void writeFile(Path path, byte[] content) throws IOException {
    try (OutputStream output = createFile(path)) {
      output.write(content);
    }
  }

  /** Refuses an import before it can fill the disk, and discards its segments. */
  private void requireSpace(UUID fileId, long byteCount) throws IOException {
    long availableBytes = freeBytes.getAsLong();
    if (availableBytes < byteCount + SAVE_RESERVE_BYTES) {
      deleteRecursively(getIncomingPath(fileId));
      throw new StorageException(
          StorageException.Code.DISK_FULL,
          "the disk is too full for the file: it has %d MB free, expected %d MB more. Free some space, and import all its parts again"
              .formatted(
                  availableBytes >> 20,
                  Math.ceilDiv(byteCount + SAVE_RESERVE_BYTES - availableBytes, 1 << 20)));
    }
  }

  void deleteEnvelope(UUID fileId) throws IOException {
    Files.deleteIfExists(getEnvelopePath(fileId));
  }

  Layout computeLayout(UUID fileId, long maxPartBytes) throws IOException {
    long count = Math.ceilDiv(Files.size(getEnvelopePath(fileId)), Segment.MAX_PAYLOAD_BYTES);
    return new Layout(fileId, count, Math.min(count, maxPartBytes / Segment.SIZE));
  }

  /** {@code partNumber} counts from 1. */
  public void writePart(Layout layout, int partNumber, OutputStream output) throws IOException {
    long end = Math.min(layout.segmentCount, partNumber * layout.segmentsPerPart);
    long first = (partNumber - 1) * layout.segmentsPerPart;
    try (InputStream input = Files.newInputStream(getEnvelopePath(layout.fileId))) {
      input.skipNBytes(first * Segment.MAX_PAYLOAD_BYTES);
      for (long index = first; index < end; index++) {
        byte[] payload = input.readNBytes(Segment.MAX_PAYLOAD_BYTES);
        output.write(
            new Segment(layout.fileId, index, layout.segmentCount, layout.segmentsPerPart, payload)
                .encode(fingerprint));
      }
    }
  }

  /**
   * Keeps the intact segments of {@code slice}, and returns the id of their file, or null if there
   * is none.
   */
  public synchronized @Nullable UUID storeSegments(InputStream slice) throws IOException {
    deleteExpiredFiles();
    UUID fileId = null;
    for (byte[] bytes = slice.readNBytes(Segment.SIZE);
        bytes.length > 0;
        bytes = slice.readNBytes(Segment.SIZE)) {
      Segment segment = Segment.decode(bytes, fingerprint);
      if (segment != null) {
        fileId = segment.fileId();
        requireSpace(fileId, bytes.length);
        writeFile(getIncomingPath(fileId).resolve(String.valueOf(segment.index())), bytes);
      }
    }
    return fileId;
  }

  /**
   * Joins the segments of {@code fileId} to an envelope, which the caller deletes, or names the
   * missing parts.
   */
  synchronized Path assembleEnvelope(UUID fileId) throws IOException {
    Segment sample = null;
    Set<Long> intactIndexes = new HashSet<>();
    long byteCount = 0;
    for (Path file : listFiles(getIncomingPath(fileId))) {
      Segment segment = Segment.decode(Files.readAllBytes(file), fingerprint);
      if (segment != null) {
        sample = segment;
        intactIndexes.add(segment.index());
        byteCount += segment.payload().length;
      }
    }
    if (sample == null) {
      throw new ExchangeFileException(
          ExchangeFileException.Code.MISSING_PARTS,
          "no part of the file " + fileId + " has been uploaded");
    }
    requireAllSegments(new Layout(fileId, sample.count(), sample.countPerPart()), intactIndexes);
    requireSpace(fileId, 2 * byteCount); // The envelope, and at least as much for its content.
    Path envelope = getEnvelopePath(UUID.randomUUID());
    try (OutputStream output = createFile(envelope)) {
      for (long index = 0; index < sample.count(); index++) {
        byte[] bytes = Files.readAllBytes(getIncomingPath(fileId).resolve(String.valueOf(index)));
        output.write(Objects.requireNonNull(Segment.decode(bytes, fingerprint)).payload());
      }
    } catch (IOException | RuntimeException e) {
      Files.deleteIfExists(envelope);
      throw e;
    }
    return envelope;
  }

  private void requireAllSegments(Layout layout, Set<Long> intactIndexes)
      throws ExchangeFileException {
    List<String> missingParts =
        LongStream.range(0, layout.segmentCount)
            .filter(index -> !intactIndexes.contains(index))
            .mapToObj(index -> String.valueOf(index / layout.segmentsPerPart + 1))
            .distinct()
            .toList();
    if (!missingParts.isEmpty() && Files.exists(getMarkerPath(layout.fileId))) {
      throw ExchangeFileException.createInvalid(
          "this is a part of a file that has been imported already");
    }
    if (!missingParts.isEmpty()) {
      throw new ExchangeFileException(
          ExchangeFileException.Code.MISSING_PARTS,
          "its file is incomplete; import an intact copy of part %s of %d, since the others are kept"
              .formatted(String.join(", ", missingParts), layout.getPartCount()));
    }
  }

  /** Discards the segments of a file that was imported. */
  synchronized void finishImport(UUID fileId) throws IOException {
    deleteRecursively(getIncomingPath(fileId));
    writeFile(getMarkerPath(fileId), new byte[0]);
  }

  /**
   * Keeps {@code received}, the report of the file {@code fileId}, unless that file has been
   * imported before or the stored report is later. Its time is limited to {@code nowMillis}, so
   * that a clock which was ahead outranks no later report.
   */
  synchronized void writeReport(long deviceKey, UUID fileId, DeviceReport received, long nowMillis)
      throws IOException {
    DeviceReport report = received.limitTime(nowMillis);
    DeviceReport stored = DeviceReport.decodeUnlessEmpty(readReport(deviceKey));
    if (stored == null
        || (report.supersedesReport(stored) && !Files.exists(getMarkerPath(fileId)))) {
      writeFile(getReportPath(directory, deviceKey), Encodings.appendChecksum(report.encode()));
    }
  }

  /** Returns no bytes if there is no intact report. */
  public synchronized byte[] readReport(long deviceKey) {
    return readIntactFile(getReportPath(directory, deviceKey));
  }

  /** As {@link #readReport(long)}. A report that is being written reads as none. */
  static byte[] readReport(Path dataDirectory, long deviceKey) {
    return readIntactFile(getReportPath(dataDirectory.resolve(DIRECTORY_NAME), deviceKey));
  }

  private static byte[] readIntactFile(Path path) {
    try {
      return Encodings.removeChecksum(Files.readAllBytes(path));
    } catch (IOException | MalformedDataException e) {
      return new byte[0];
    }
  }

  private Path getMarkerPath(UUID fileId) {
    return directory.resolve(INCOMING_PREFIX + fileId + ".imported");
  }

  private Path getEnvelopePath(UUID fileId) {
    return directory.resolve(OUTGOING_PREFIX + fileId);
  }

  private Path getIncomingPath(UUID fileId) {
    return directory.resolve(INCOMING_PREFIX + fileId);
  }

  private static Path getReportPath(Path parent, long deviceKey) {
    return parent.resolve("report-" + Long.toHexString(deviceKey));
  }

  private synchronized void deleteExpiredFiles() throws IOException {
    for (Path file : listFiles(directory)) {
      String name = file.getFileName().toString();
      Duration age = Duration.ofMillis(System.currentTimeMillis() - file.toFile().lastModified());
      if (name.startsWith(OUTGOING_PREFIX)
          ? age.compareTo(OUTGOING_RETENTION) > 0
          : name.startsWith(INCOMING_PREFIX) && age.compareTo(INCOMING_RETENTION) > 0) {
        deleteRecursively(file);
      }
    }
  }

  private static void deleteRecursively(Path path) throws IOException {
    for (Path file : listFiles(path)) {
      Files.delete(file);
    }
    Files.deleteIfExists(path);
  }

  private static List<Path> listFiles(Path parent) throws IOException {
    if (!Files.isDirectory(parent)) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(parent)) {
      return files.toList();
    }
  }
}
