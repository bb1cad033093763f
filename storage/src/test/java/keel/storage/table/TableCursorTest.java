package keel.storage.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import keel.core.ByteReader;
import keel.core.NodeRecord;
import keel.core.NodeStore;
import keel.core.RecordCursor;
import keel.storage.disk.Disk;
import keel.storage.disk.DiskFile;
import keel.storage.disk.ForwardingDisk;
import keel.storage.disk.ForwardingFile;
import keel.storage.disk.LocalDisk;
import keel.storage.file.FileNames;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TableCursorTest {
  private static final int MAX_KEY = 20_000;

  private final Random random = new Random(1);
  private final AtomicInteger readCount = new AtomicInteger();

  @TempDir Path directory;

  @Test
  void readsTheNewestRecordInAnyOrderOfKeys() throws IOException {
    TableStore store =
        new TableStore(
            new byte[0],
            List.of(
                writeTable(FileNames.Kind.LIVE, 3, 0.05), writeTable(FileNames.Kind.LIVE, 2, 0.7)),
            List.of(writeTable(FileNames.Kind.MEMORY, 1, 0.5)),
            true);
    RecordCursor cursor = store.openCursor();
    long key = 1;
    for (int step = 0; step < 100_000; step++) {
      key =
          random.nextInt(200) == 0
              ? 1 + random.nextInt(MAX_KEY + 100)
              : Math.max(1, key + random.nextInt(-2, 6));
      ByteReader record = cursor.openRecord(key);
      byte[] actual =
          record == null ? null : record.readBytes(record.getEnd() - record.getPosition());
      assertThat(actual).as("key %d", key).isEqualTo(store.readRecord(key));
    }
  }

  /** A merge reads each node's parent and siblings, which are a few blocks before or after it. */
  @Test
  void scanThatReturnsToNearbyKeysReadsEachBlockOnce() throws IOException {
    RecordTable table = writeTable(FileNames.Kind.LIVE, 1, 1);
    RecordCursor cursor = new TableStore(new byte[0], List.of(table), List.of(), true).openCursor();
    readCount.set(0);
    for (long key = 100; key < MAX_KEY - 100; key += 10) {
      assertThat(cursor.openRecord(key)).isNotNull();
      assertThat(cursor.openRecord(key + random.nextInt(-99, 99))).isNotNull();
    }
    assertThat(readCount.get()).isBetween(table.firstKeys.length / 2, table.firstKeys.length + 16);
  }

  @Test
  void ascendingKeysThatASegmentLacksReadEachBlockOnce() throws IOException {
    RecordTable segment = writeTable(FileNames.Kind.MEMORY, 1, 0.5);
    Set<Long> presentKeys = new HashSet<>();
    segment.scanRecords().toIterator().forEachRemaining(record -> presentKeys.add(record.key()));
    readCount.set(0);
    for (long key = 1; key <= MAX_KEY; key++) {
      if (!presentKeys.contains(key)) {
        assertThat(segment.findRecord(key)).isNull();
      }
    }
    assertThat(readCount.get()).isBetween(1, segment.firstKeys.length);
  }

  @Test
  void concurrentLookupsInASegmentGetTheirOwnRecords() throws IOException {
    RecordTable segment = writeTable(FileNames.Kind.MEMORY, 1, 1);
    List<NodeRecord> records = new ArrayList<>();
    segment.scanRecords().toIterator().forEachRemaining(records::add);
    assertThat(records).hasSize(MAX_KEY);
    try (ExecutorService threads = Executors.newFixedThreadPool(4)) {
      random
          .ints(10_000, 0, MAX_KEY)
          .mapToObj(records::get)
          .map(
              record ->
                  CompletableFuture.runAsync(
                      () -> assertThat(segment.findRecord(record.key())).isEqualTo(record.bytes()),
                      threads))
          .toList()
          .forEach(CompletableFuture::join);
    }
  }

  @Test
  void visitsExactlyTheRecordsWithCandidateInEachLiveTable() throws IOException {
    List<RecordTable> tables =
        List.of(writeTable(FileNames.Kind.LIVE, 3, 0.05), writeTable(FileNames.Kind.LIVE, 2, 0.7));
    byte marker = 77;
    List<Long> expected = new ArrayList<>();
    for (RecordTable table : tables) {
      for (long key = 1; key <= MAX_KEY; key++) {
        if (((byte) key == marker || key >> 8 == marker) && table.findRecord(key) != null) {
          expected.add(key);
        }
      }
    }
    List<Long> actual = new ArrayList<>();
    new TableStore(new byte[0], tables, List.of(), false)
        .forEachLiveRecord(
            createMarkerVisitor(
                marker,
                (key, record) -> {
                  assertThat(ByteBuffer.wrap(record).getLong(Short.BYTES)).isEqualTo(key);
                  actual.add(key);
                }));
    assertThat(actual).isNotEmpty().containsExactlyInAnyOrderElementsOf(expected);
  }

  @Test
  void visitsExactlyTheRecordsOfASegmentWithCandidateInTextOrStructure() throws IOException {
    byte marker = 77;
    List<NodeRecord> records = new ArrayList<>();
    List<Long> expected = new ArrayList<>();
    for (long key = 1; key <= MAX_KEY; key++) {
      byte[] bytes = new byte[random.nextInt(3, 12)];
      bytes[1] = (byte) random.nextInt(bytes.length - 1); // The length of the text.
      if (random.nextInt(20) == 0) {
        bytes[random.nextInt(2, bytes.length)] = marker;
        expected.add(key);
      }
      records.add(new NodeRecord(key, bytes, true, 0, 0, 0));
    }
    List<Long> actual = new ArrayList<>();
    try (TableWriter writer = new TableWriter(new LocalDisk(directory), FileNames.Kind.MEMORY, 1)) {
      writer.addRecords(records);
      new TableStore(new byte[0], List.of(), writer.finish(), true)
          .forEachArchivedRecord(
              createMarkerVisitor(
                  marker,
                  (key, record) -> {
                    assertThat(record).isEqualTo(records.get(key.intValue() - 1).bytes());
                    actual.add(key);
                  }));
    }
    assertThat(actual).isNotEmpty().isEqualTo(expected);
  }

  private static NodeStore.RecordVisitor createMarkerVisitor(
      byte marker, BiConsumer<Long, byte[]> consumer) {
    return new NodeStore.RecordVisitor() {
      @Override
      public int findCandidate(byte[] bytes, int from, int to) {
        return IntStream.range(from, to)
            .filter(index -> bytes[index] == marker)
            .findFirst()
            .orElse(to);
      }

      @Override
      public boolean isAlwaysVisited(byte firstByte) {
        return false;
      }

      @Override
      public boolean visitRecord(long key, byte[] bytes, int from, int to) {
        consumer.accept(key, Arrays.copyOfRange(bytes, from, to));
        return true;
      }
    };
  }

  /** Returns a disk that adds each read of a file to {@link #readCount}. */
  private Disk createCountingDisk() {
    return new ForwardingDisk(new LocalDisk(directory)) {
      @Override
      public DiskFile openFile(String name, boolean isWritable) throws IOException {
        return new ForwardingFile(super.openFile(name, isWritable)) {
          @Override
          public void readFully(long position, ByteBuffer target) throws IOException {
            readCount.incrementAndGet();
            super.readFully(position, target);
          }
        };
      }
    };
  }

  /** Has each key with {@code probability}. Some records are indexed, and some exceed a block. */
  private RecordTable writeTable(FileNames.Kind kind, int number, double probability)
      throws IOException {
    try (TableWriter writer = new TableWriter(createCountingDisk(), kind, number)) {
      for (long key = 1; key <= MAX_KEY; key++) {
        if (random.nextDouble() < probability) {
          ByteBuffer bytes = ByteBuffer.allocate(random.nextInt(500) == 0 ? 20_000 : 60);
          bytes.putShort((short) 0).putLong(key).putInt(number);
          writer.addRecords(
              List.of(new NodeRecord(key, bytes.array(), false, random.nextInt(2), 0, 0)));
        }
      }
      return writer.finish().getFirst();
    }
  }
}
