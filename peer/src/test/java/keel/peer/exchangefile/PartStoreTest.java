package keel.peer.exchangefile;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import keel.replication.version.Counters;
import keel.storage.StorageException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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

    store.writeReport(1, new DeviceReport(9_000_000, formerVersion), 1000);
    store.writeReport(1, new DeviceReport(2000, new Counters()), 3000);

    assertThat(DeviceReport.decode(store.readReport(1)).version().getCounter(1)).isZero();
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
