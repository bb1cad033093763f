package keel.benchmarks.core;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import keel.core.Difference;
import keel.core.EditRange;
import keel.core.Version;
import keel.storage.DifferenceCursor;
import keel.storage.Replica;
import keel.storage.StorageEnvironment;
import keel.storage.directory.DataDirectory;
import keel.storage.disk.LocalDisk;
import keel.storage.file.FileNames;
import keel.testkit.process.Directories;

/**
 * Times how long the offline peer takes to read its backlog for another peer, alternately with its
 * kept compositions and without them; see journal/composition.md.
 */
final class ServingBenchmark {
  private static final int ROUND_COUNT = 8;

  private ServingBenchmark() {}

  static void run(MergeFixture fixture) throws IOException {
    Version common =
        new DataDirectory(fixture.getCommonDirectory()).openReadOnly().document().getVersion();
    for (int round = 0; round < ROUND_COUNT; round++) {
      Path copy = Files.createTempDirectory(fixture.directory(), "serving");
      fixture.getOfflinePeer().copyTo(new DataDirectory(copy), List.of());
      boolean isOnDemand = round % 2 == 0;
      if (isOnDemand) {
        for (FileNames.Numbered file :
            FileNames.listNumbered(new LocalDisk(copy), FileNames.Kind.COMPOSED)) {
          Files.delete(copy.resolve(file.toString()));
        }
      }
      System.out.println(
          (isOnDemand ? "on demand: " : "kept: ") + timeReading(new DataDirectory(copy), common));
      Directories.deleteRecursively(copy);
    }
  }

  private static String timeReading(DataDirectory directory, Version common) {
    try (ExecutorService thread = Executors.newSingleThreadExecutor()) {
      Replica replica =
          directory.open(
              new StorageEnvironment(
                  thread, thread, thread, InstantSource.system(), new SplittableRandom(1)));
      long startNanos = System.nanoTime();
      DifferenceCursor cursor =
          Objects.requireNonNull(
              replica.readDifference(
                  new EditRange(common, replica.getSendableVersion()), false, true));
      long byteCount = 0;
      for (Difference step = cursor.readNext().join();
          step != null;
          step = cursor.readNext().join()) {
        byteCount +=
            switch (step) {
              case Difference.Composition composition -> composition.bytes().length;
              case Difference.Edits edits ->
                  edits.edits().stream().mapToInt(edit -> edit.bytes().length).sum();
            };
      }
      double millis = CompositionBenchmark.measureMillis(startNanos);
      CompletableFuture.completedFuture(replica).thenComposeAsync(Replica::close, thread).join();
      return String.format(Locale.ROOT, "%d bytes in %.1f ms", byteCount, millis);
    }
  }
}
