package keel.peer.exchangefile;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import keel.replication.version.Counters;
import keel.storage.StorageException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PartStoreTest {
  private static final byte[] FINGERPRINT = new byte[16];
  private static final int SEGMENT_COUNT = 8;

  @TempDir Path directory;

  @Test
  void fileIsAssembledOrRefusedWithoutFillingTheDisk() throws IOException {
    int refusalCount = 0;
    for (int megabytes = 0; megabytes < 12; megabytes++) {
      Path data = Files.createDirectory(directory.resolve("peer-" + megabytes));
      long capacity = (long) megabytes << 20;
      PartStore store = new PartStore(data, FINGERPRINT, () -> capacity - countBytes(data));
      UUID fileId = UUID.randomUUID();
      try {
        for (int index = 0; index < SEGMENT_COUNT; index++) {
          Segment segment =
              new Segment(
                  fileId, index, SEGMENT_COUNT, SEGMENT_COUNT, new byte[Segment.MAX_PAYLOAD_BYTES]);
          store.storeSegments(new ByteArrayInputStream(segment.encode(FINGERPRINT)));
        }
        assertThat(store.assembleEnvelope(fileId))
            .hasSize((long) SEGMENT_COUNT * Segment.MAX_PAYLOAD_BYTES);
        assertThat(capacity - countBytes(data)).isGreaterThan(4 << 20);
        for (Path file : listFiles(data)) {
          assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
              .isEqualTo("rw-------");
        }
      } catch (StorageException e) {
        refusalCount++;
        assertThat(e.getCode()).isEqualTo(StorageException.Code.DISK_FULL);
        assertThat(listFiles(data)).isEmpty();
      }
    }
    assertThat(refusalCount).isEqualTo(10);
  }

  /** The device has been restored from an older copy, and its clock has been corrected. */
  @Test
  void reportOfAClockThatWasAheadYieldsToALaterOne() throws IOException {
    PartStore store = new PartStore(directory, FINGERPRINT);
    Counters formerVersion = new Counters();
    formerVersion.setCounter(1, 5);

    store.writeReport(1, UUID.randomUUID(), new DeviceReport(9_000_000, formerVersion), 1000);
    store.writeReport(1, UUID.randomUUID(), new DeviceReport(2000, new Counters()), 3000);

    assertThat(DeviceReport.decode(store.readReport(1)).version().getCounter(1)).isZero();
  }

  /** The first report has the copy id 1 and the counter 5, and is imported at 5000. */
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "later file, 2000, 3000, 1, 7, false, 7",
    "later file of a restored device, 2000, 3000, 2, 3, false, 3",
    "later file of a restored snapshot, 2000, 3000, 1, 3, false, 3",
    "later file of a clock that is ahead, 9000, 9500, 2, 3, false, 3",
    "later file of a clock that was set back, 2000, 1000, 1, 7, false, 7",
    "older file, 2000, 1000, 1, 3, false, 5",
    "older file from before a restore, 2000, 1000, 2, 7, false, 5",
    "older file of a clock that is ahead, 9000, 8000, 1, 3, false, 5",
    "repeated file from before the restore of a snapshot, 2000, 1000, 1, 7, true, 5",
    "repeated file of a clock that was ahead, 2000, 9000, 2, 7, true, 5"
  })
  void onlyALaterReportReplacesTheStoredOne(
      String name,
      long firstMillis,
      long secondMillis,
      long copyId,
      int counter,
      boolean isRepeated,
      int expectedCounter)
      throws IOException {
    PartStore store = new PartStore(directory, FINGERPRINT);
    UUID fileId = UUID.randomUUID();
    if (isRepeated) {
      store.finishImport(fileId);
    }

    store.writeReport(1, UUID.randomUUID(), createReport(firstMillis, 1, 5), 5000);
    store.writeReport(1, fileId, createReport(secondMillis, copyId, counter), 6000);

    assertThat(DeviceReport.decode(store.readReport(1)).version().getCounter(1))
        .as(name)
        .isEqualTo(expectedCounter);
  }

  private static DeviceReport createReport(long millis, long copyId, int counter) {
    Counters version = new Counters();
    version.setCounter(1, counter);
    return new DeviceReport(millis, millis, copyId, version, List.of(), Set.of(), 0);
  }

  private static long countBytes(Path root) {
    return listFiles(root).stream().mapToLong(file -> file.toFile().length()).sum();
  }

  private static List<Path> listFiles(Path root) {
    try (Stream<Path> paths = Files.walk(root)) {
      return paths.filter(Files::isRegularFile).toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
