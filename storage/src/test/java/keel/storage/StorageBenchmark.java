package keel.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import keel.core.Edit;
import keel.core.FixedVersion;
import keel.core.NodeContent;
import keel.core.Operation;
import keel.core.Version;
import keel.storage.checkpoint.Checkpoint;
import keel.storage.checkpoint.CheckpointWriter;
import keel.storage.directory.DataDirectory;
import keel.storage.disk.Disk;
import keel.storage.disk.DiskFile;
import keel.storage.disk.LocalDisk;
import keel.storage.file.DiskFiles;
import keel.storage.file.FileNames;
import keel.storage.table.TableStore;
import keel.storage.table.TableWriter;

/**
 * Times storage on real threads and files; docs/storage.md has the command. The arguments are a
 * trace directory (manual.jsonl, local.jsonl) and an empty output directory.
 */
public final class StorageBenchmark {
  private final ExecutorService owner = createPool(1);
  private final StorageEnvironment environment =
      new StorageEnvironment(
          owner, createPool(1), createPool(2), InstantSource.system(), new SplittableRandom());

  private StorageBenchmark() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    if (arguments[0].equals("--restart")) {
      new StorageBenchmark().measureRestart(Path.of(arguments[1]), arguments[2]);
    } else {
      new StorageBenchmark().measureAll(Path.of(arguments[0]), Path.of(arguments[1]));
    }
  }

  private void measureAll(Path traceDirectory, Path output)
      throws IOException, InterruptedException {
    Disk disk = new LocalDisk(output.resolve("origin"));
    NodeContent manual = BenchmarkTrace.readManual(traceDirectory.resolve("manual.jsonl"));
    Manifest manifest = time("create", () -> new DataDirectory(disk).create(manual));
    Replica origin = new DataDirectory(disk).open(environment);
    System.out.println(callOnOwner(origin::measureSizes));
    for (int round = 0; round < 3; round++) {
      measureSync(disk, false);
      measureSync(disk, true);
    }
    measureLookups(disk);

    CheckpointSource source = callOnOwner(() -> origin.openCheckpointSource(0));
    Path joinedPath = output.resolve("joined");
    CheckpointReceiver receiver =
        new DataDirectory(joinedPath).join(manifest.manualId(), manifest.secret(), environment);
    Replica joined = time("send and receive checkpoint", () -> transferChunks(source, receiver));

    measureSaves(origin, traceDirectory.resolve("local.jsonl"));
    measureLookups(disk);
    Version from = FixedVersion.copyOf(joined.getSendableVersion());
    List<Edit> edits = time("read the missing edits", () -> readEdits(origin, from));
    time(
        "append and flush " + edits.size() + " remote edits",
        () ->
            callOnOwner(
                () -> {
                  joined.appendRemoteEdits(edits);
                  return joined.flush();
                }));
    if (joined.getDocument().getTreeHash() != origin.getDocument().getTreeHash()) {
      throw new IllegalStateException("the replicas differ");
    }
    runRestarts(joinedPath, "with " + edits.size() + " logged edits");
    time(
        "checkpoint of " + joined.getDocument().getChangedNodeCount() + " changed nodes",
        () -> callOnOwner(joined::writeCheckpoint));
    System.out.println(callOnOwner(joined::measureSizes));
    runRestarts(joinedPath, "after a checkpoint");
    callOnOwner(joined::close);
    callOnOwner(origin::close);
    System.out.println(time("verify", () -> new DataDirectory(disk).verify()));
  }

  /** The limit of a save: one small write and one fsync. */
  private static void measureSync(Disk disk, boolean isPreallocated) throws IOException {
    long[] nanos = new long[2000];
    byte[] record = new byte[100];
    try (DiskFile file = disk.createFile("probe")) {
      if (isPreallocated) {
        file.write(0, new byte[nanos.length * record.length], nanos.length * record.length);
      }
      file.sync();
      for (int index = 0; index < nanos.length; index++) {
        long start = System.nanoTime();
        file.write((long) index * record.length, record, record.length);
        file.sync();
        nanos[index] = System.nanoTime() - start;
      }
    }
    disk.deleteFile("probe");
    printPercentiles(isPreallocated ? "raw fsync, preallocated" : "raw fsync, appending", nanos);
  }

  /** Saves the trace one edit at a time; during its second half, checkpoints run continuously. */
  private void measureSaves(Replica replica, Path path) throws IOException {
    BenchmarkTrace trace = new BenchmarkTrace(replica.getDocument());
    List<Map<String, String>> lines = new ArrayList<>();
    BenchmarkTrace.readLines(path, lines::add);
    long[] nanos = new long[lines.size()];
    int half = nanos.length / 2;
    CompletableFuture<Void> checkpoint = CompletableFuture.completedFuture(null);
    for (int index = 0; index < nanos.length; index++) {
      if (index >= half && checkpoint.isDone()) {
        checkpoint.join();
        checkpoint = startOnOwner(replica::writeCheckpoint);
      }
      List<Operation> operations = List.of(trace.toOperation(lines.get(index)));
      String key = "key-" + index;
      long start = System.nanoTime();
      EditReceipt receipt = callOnOwner(() -> replica.submitEdit("ada", operations, key));
      nanos[index] = System.nanoTime() - start;
      trace.addCreatedNodes(receipt.created());
    }
    checkpoint.join();
    printPercentiles("save", Arrays.copyOf(nanos, half));
    printPercentiles("save during checkpoints", Arrays.copyOfRange(nanos, half, nanos.length));
  }

  private static void measureLookups(Disk disk) throws IOException {
    TableStore store = Checkpoint.read(disk).store();
    List<Long> allKeys = new ArrayList<>();
    store.scanRecords(false).toIterator().forEachRemaining(record -> allKeys.add(record.key()));
    long[] keys =
        new SplittableRandom(1)
            .ints(1_000_000, 0, allKeys.size())
            .mapToLong(allKeys::get)
            .toArray();
    long[] sortedKeys = keys.clone();
    Arrays.sort(sortedKeys);
    for (int round = 0; round < 3; round++) {
      timeLookups("random", store, keys);
      timeLookups("ascending", store, sortedKeys);
    }
    long start = System.nanoTime();
    try (TableWriter writer = new TableWriter(disk, FileNames.Kind.LIVE, Long.MAX_VALUE)) {
      for (var records = store.scanRecords(false); records.advance(); ) {
        writer.addRecord(records);
      }
      CheckpointWriter.deleteObsoleteTables(disk, writer.finish(), List.of());
    }
    System.out.printf("full merge: %d ms%n", (System.nanoTime() - start) / 1_000_000);
  }

  private static void timeLookups(String label, TableStore store, long[] keys) {
    long byteCount = 0;
    long start = System.nanoTime();
    for (long key : keys) {
      byteCount += store.readRecord(key).length;
    }
    System.out.printf(
        "%s lookup in %d tables: %d ns, %d bytes a record%n",
        label,
        store.liveTables().size(),
        (System.nanoTime() - start) / keys.length,
        byteCount / keys.length);
  }

  private Replica transferChunks(CheckpointSource source, CheckpointReceiver receiver) {
    for (int index = 0; ; index++) {
      int chunkIndex = index;
      byte[] chunk = callOnOwner(() -> source.readChunk(chunkIndex));
      if (callOnOwner(() -> receiver.acceptChunk(chunk))) {
        return receiver.getReplica().join();
      }
    }
  }

  private List<Edit> readEdits(Replica replica, Version from) {
    EditCursor cursor = replica.readEdits(from, replica.getSendableVersion());
    return callOnOwner(() -> cursor.readBatch(Integer.MAX_VALUE));
  }

  /** Opens copies of a running peer's directory, each in a new JVM. */
  private static void runRestarts(Path directory, String label)
      throws IOException, InterruptedException {
    for (int round = 0; round < 3; round++) {
      Path copy = Files.createTempDirectory(directory.getParent(), "restart");
      Disk source = new LocalDisk(directory);
      for (String name : source.listFiles()) {
        if (FileNames.isReserved(name)) {
          DiskFiles.writeFile(new LocalDisk(copy), name, DiskFiles.readFile(source, name));
        }
      }
      List<String> command =
          List.of(
              ProcessHandle.current().info().command().orElseThrow(),
              "--enable-native-access=ALL-UNNAMED",
              "-cp",
              System.getProperty("java.class.path"),
              StorageBenchmark.class.getName(),
              "--restart",
              copy.toString(),
              label);
      if (new ProcessBuilder(command).inheritIO().start().waitFor() != 0) {
        throw new IllegalStateException("the restart of " + copy + " failed");
      }
    }
  }

  private void measureRestart(Path directory, String label) {
    time(
        "open and first save " + label,
        () -> {
          Replica replica = new DataDirectory(directory).open(environment);
          Operation operation = new Operation.Relabel(replica.getDocument().getRootId(), "x");
          return callOnOwner(() -> replica.submitEdit("ada", List.of(operation), null));
        });
  }

  private <T> T callOnOwner(Supplier<CompletableFuture<T>> call) {
    return startOnOwner(call).join();
  }

  private <T> CompletableFuture<T> startOnOwner(Supplier<CompletableFuture<T>> call) {
    return CompletableFuture.completedFuture(call).thenComposeAsync(Supplier::get, owner);
  }

  private static <T> T time(String label, Supplier<T> action) {
    long start = System.nanoTime();
    T result = action.get();
    long millis = (System.nanoTime() - start) / 1_000_000;
    System.out.println(label + ": " + millis + " ms");
    return result;
  }

  private static void printPercentiles(String label, long[] nanos) {
    Arrays.sort(nanos);
    System.out.printf(
        "%s: p50 %.2f ms, p99 %.2f ms, max %.1f ms%n",
        label,
        nanos[nanos.length / 2] / 1e6,
        nanos[nanos.length * 99 / 100] / 1e6,
        nanos[nanos.length - 1] / 1e6);
  }

  private static ExecutorService createPool(int threadCount) {
    return Executors.newFixedThreadPool(threadCount, Thread.ofPlatform().daemon().factory());
  }
}
