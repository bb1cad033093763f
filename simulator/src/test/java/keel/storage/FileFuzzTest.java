package keel.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.random.RandomGenerator;
import keel.core.ArchiveUnavailableException;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.MalformedDataException;
import keel.core.NodeRecord;
import keel.simulateddisk.MemoryDisk;
import keel.simulator.OperationGenerator;
import keel.simulator.fuzz.Fuzzer;
import keel.simulator.fuzz.SampleHistory;
import keel.storage.checkpoint.Checkpoint;
import keel.storage.directory.DataDirectory;
import keel.storage.file.Compression;
import keel.storage.file.DiskFiles;
import keel.storage.file.Encodings;
import keel.storage.file.Failures;
import keel.storage.file.FileFormat;
import keel.storage.file.FileNames;
import keel.storage.file.RepairRequest;
import keel.storage.log.LogFormat;
import keel.storage.log.LogMirror;
import keel.storage.table.CompressedRecords;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Mutates whole files, and also payloads whose checksums it then corrects. */
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FileFuzzTest {
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private final InstantSource clock = InstantSource.fixed(Instant.ofEpochSecond(1_800_000_000));
  private final StorageEnvironment environment =
      new StorageEnvironment(tasks::add, tasks::add, tasks::add, clock, new SplittableRandom(1));
  private final MemoryDisk disk = new MemoryDisk();
  private final List<Long> treeHashes = new ArrayList<>();
  private final List<byte[]> chunks = new ArrayList<>();
  private Manifest manifest;

  @BeforeEach
  void fillDirectory() {
    OperationGenerator generator = new OperationGenerator(environment.random());
    DataDirectory directory = new DataDirectory(disk);
    manifest = directory.create(generator.createContent(3), clock, environment.random());
    Replica replica = directory.open(environment);
    for (int index = 0; index < 40; index++) {
      var operations = List.of(generator.createOperation(replica.getDocument()));
      awaitResult(replica.submitEdit("ada", operations, "key-" + index));
      treeHashes.add(replica.getDocument().getTreeHash());
      if (index == 30) {
        CheckpointSource source = awaitResult(replica.openCheckpointSource(0));
        while (chunks.size() < source.getChunkCount()) {
          chunks.add(awaitResult(source.readChunk(chunks.size())));
        }
        awaitResult(replica.writeCheckpoint());
      }
    }
  }

  @Test
  void mutatedFileIsRepairedToAStateThatExisted() {
    Fuzzer.runCases(
        3000,
        random -> {
          MemoryDisk copy = disk.copyAfterKill();
          String name = pickElement(copy.listFiles(), random);
          byte[] bytes = DiskFiles.readFile(copy, name);
          int usedBytes = name.endsWith(".wal") ? 1500 : bytes.length;
          DiskFiles.writeFile(
              copy, name, Fuzzer.mutateBytes(Arrays.copyOf(bytes, usedBytes), random));
          boolean isUnmirrored = name.endsWith(".wal") && random.nextBoolean();
          if (isUnmirrored) {
            LogMirror.deleteFiles(copy, FileNames.parse(name).number());
          }
          RepairRequest.create(copy);
          DataDirectory directory = new DataDirectory(copy);
          Replica replica;
          try {
            replica = directory.openOrRepair(environment).replica();
          } catch (StorageException e) {
            assertThat(name).as(e.getMessage()).isEqualTo("manifest");
            return true;
          }
          assertThat(replica.getDocument().getTreeHash())
              .as(name)
              .isIn(isUnmirrored ? treeHashes : List.of(treeHashes.getLast()));
          awaitResult(replica.close());
          assertThat(directory.verify().problems()).as(name).isEmpty();
          return !directory.readRepairNotes().isEmpty();
        });
  }

  @Test
  void mutatedCheckpointPayloadIsOpenedOrNamedCorrupt() throws IOException {
    byte[] file = DiskFiles.readFile(disk, "checkpoint");
    byte[] payload = readPayload(Arrays.copyOf(file, file.length / 2));
    Fuzzer.runCases(
        3000,
        random -> {
          MemoryDisk copy = disk.copyAfterKill();
          byte[] bytes = FileFormat.CHECKPOINT.encodeTwice(Fuzzer.mutateBytes(payload, random));
          DiskFiles.writeFile(copy, "checkpoint", bytes);
          return Failures.findDamage(() -> new DataDirectory(copy).open(environment)) != null;
        });
  }

  @Test
  void mutatedLogRecordIsReplayedOrNamedCorrupt() throws IOException {
    LogFormat format = new LogFormat(manifest.deviceId(), Checkpoint.read(disk).firstLog());
    byte[] log = DiskFiles.readFile(disk, format.getFileName());
    int start = FileFormat.HEADER_BYTES;
    int end = start + format.decodeRecord(log, start, 0).byteCount();
    byte[] payload = Arrays.copyOfRange(log, start + LogFormat.FRAME_BYTES, end);
    Fuzzer.runCases(
        3000,
        random -> {
          MemoryDisk copy = disk.copyAfterKill();
          byte[] record = format.encodeRecord(start, Fuzzer.mutateBytes(payload, random));
          byte[] bytes = Arrays.copyOf(log, start + record.length);
          System.arraycopy(record, 0, bytes, start, record.length);
          DiskFiles.writeFile(copy, format.getFileName(), bytes);
          return Failures.findDamage(() -> new DataDirectory(copy).open(environment)) != null;
        });
  }

  @Test
  void mutatedChunkIsStoredOrNamedCorrupt() {
    Fuzzer.runCases(
        3000,
        random -> {
          List<byte[]> stream = new ArrayList<>(chunks);
          int index = random.nextInt(stream.size());
          byte[] payload = Fuzzer.mutateBytes(readPayload(stream.get(index)), random);
          stream.set(index, FileFormat.TRANSFER_CHUNK.encodeEnvelope(payload));
          try (CheckpointReceiver receiver =
              new DataDirectory(new MemoryDisk())
                  .join(manifest.manualId(), manifest.secret(), environment)) {
            return Failures.findDamage(
                    () -> stream.forEach(chunk -> awaitResult(receiver.acceptChunk(chunk))))
                != null;
          } catch (StorageException e) {
            // A header that names a node which no chunk holds.
            assertThat(e).hasCauseInstanceOf(ArchiveUnavailableException.class);
            return true;
          }
        });
  }

  @Test
  void mutatedRecordBlockIsDecodedOrRefused() {
    List<NodeRecord> records =
        List.copyOf(SampleHistory.create(40).stores().getLast().records().values());
    List<byte[]> columns = new ArrayList<>();
    for (ByteReader reader = new ByteReader(CompressedRecords.encode(records));
        reader.hasRemaining(); ) {
      byte[] field = Encodings.readField(reader);
      columns.add(columns.isEmpty() ? field : Compression.decompress(field));
    }
    Fuzzer.runCases(
        5000,
        random -> {
          int target = random.nextInt(columns.size());
          ByteWriter block = new ByteWriter(1024);
          for (int index = 0; index < columns.size(); index++) {
            byte[] column =
                index == target
                    ? Fuzzer.mutateBytes(columns.get(index), random)
                    : columns.get(index);
            Encodings.writeField(block, index == 0 ? column : Compression.compress(column));
          }
          try {
            CompressedRecords.decode(block.toByteArray());
            return false;
          } catch (MalformedDataException e) {
            return true;
          }
        });
  }

  private static byte[] readPayload(byte[] envelope) {
    return Arrays.copyOfRange(envelope, FileFormat.HEADER_BYTES, envelope.length - Integer.BYTES);
  }

  private static <E> E pickElement(List<E> elements, RandomGenerator random) {
    return elements.get(random.nextInt(elements.size()));
  }

  private <T> T awaitResult(CompletableFuture<T> future) {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
    assertThat(future).isDone();
    try {
      return future.join();
    } catch (CompletionException e) {
      throw (RuntimeException) e.getCause();
    }
  }
}
