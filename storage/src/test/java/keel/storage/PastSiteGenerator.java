package keel.storage;

import java.io.IOException;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import keel.core.Edit;
import keel.core.Id;
import keel.core.Operation;
import keel.core.document.Document;
import keel.core.document.PendingEdit;
import keel.storage.checkpoint.Checkpoint;
import keel.storage.directory.DataDirectory;
import keel.storage.disk.LocalDisk;
import keel.storage.table.TableStore;

/**
 * Adds past sites to a manual, as years of process starts would. Each site relabels one random
 * node. The arguments are the data directory of a new manual and the number of sites.
 */
public final class PastSiteGenerator {
  private static final int BATCH_SIZE = 10_000;
  private static final int DEVICE_COUNT = 1000;

  private PastSiteGenerator() {}

  public static void main(String[] arguments) throws IOException {
    Path directory = Path.of(arguments[0]);
    SplittableRandom random = new SplittableRandom(1);
    TableStore store = Checkpoint.read(new LocalDisk(directory)).store();
    List<Id> nodes = listNodes(Document.open(store, 0, random));
    try (ExecutorService thread = Executors.newSingleThreadExecutor()) {
      Replica replica =
          new DataDirectory(directory)
              .open(
                  new StorageEnvironment(
                      thread, thread, thread, InstantSource.system(), random.split()));
      for (int remaining = Integer.parseInt(arguments[1]); remaining > 0; remaining -= BATCH_SIZE) {
        List<Edit> edits = new ArrayList<>();
        while (edits.size() < Math.min(remaining, BATCH_SIZE)) {
          Operation relabel =
              new Operation.Relabel(nodes.get(random.nextInt(nodes.size())), "Revised");
          PendingEdit pending =
              Document.open(store, random.nextInt(DEVICE_COUNT), random)
                  .prepareEdit("", List.of(relabel), System.currentTimeMillis());
          edits.add(pending.getEdit());
        }
        awaitOnOwner(
            thread,
            () -> {
              replica.appendRemoteEdits(edits);
              return replica.writeCheckpoint();
            });
      }
      awaitOnOwner(thread, replica::close);
    }
  }

  private static List<Id> listNodes(Document document) {
    List<Id> nodes = new ArrayList<>(List.of(document.getRootId()));
    for (int index = 0; index < nodes.size(); index++) {
      nodes.addAll(document.getChildren(nodes.get(index)));
    }
    return nodes;
  }

  private static void awaitOnOwner(ExecutorService owner, Supplier<CompletableFuture<Void>> task) {
    CompletableFuture.completedFuture(null).thenComposeAsync(_ -> task.get(), owner).join();
  }
}
