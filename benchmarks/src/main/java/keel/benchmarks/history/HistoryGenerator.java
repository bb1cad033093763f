package keel.benchmarks.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import keel.core.Id;
import keel.core.InvalidOperationException;
import keel.core.Operation;
import keel.peer.api.edit.EditRequest;
import keel.storage.Replica;
import keel.storage.StorageEnvironment;
import keel.storage.directory.DataDirectory;
import keel.testkit.workload.EditGenerator;
import keel.testkit.workload.EditGenerator.Mix;
import keel.testkit.workload.ManualModel;
import keel.testkit.workload.PlannedEdit;

/**
 * Saves the benchmark's usual traffic in a data directory through a peer's parser, document and
 * storage, without HTTP and without idempotency keys. The arguments are the data directory, a JSON
 * Lines export of it, and the number of edits. The main thread generates and parses the edits.
 */
public final class HistoryGenerator {
  private static final int BATCH_SIZE = 128;
  private static final int IN_FLIGHT_LIMIT = 8192;
  private static final int EDITS_PER_CHECKPOINT = 100_000;

  private final EditGenerator generator;
  private final Replica replica;
  private final ExecutorService owner;
  private final Id rootId;
  private final Semaphore permits = new Semaphore(IN_FLIGHT_LIMIT);
  private final AtomicLong rejectedCount = new AtomicLong();
  private final AtomicLong createdCount = new AtomicLong();
  private final CompletableFuture<Void> failure = new CompletableFuture<>();

  private HistoryGenerator(EditGenerator generator, Replica replica, ExecutorService owner) {
    this.generator = generator;
    this.replica = replica;
    this.owner = owner;
    rootId = replica.getDocument().getRootId();
  }

  public static void main(String[] arguments) throws IOException, InterruptedException {
    try (InputStream export = Files.newInputStream(Path.of(arguments[1]));
        ExecutorService owner = Executors.newSingleThreadExecutor();
        ExecutorService sync = Executors.newSingleThreadExecutor();
        ExecutorService worker = Executors.newFixedThreadPool(2)) {
      StorageEnvironment environment =
          new StorageEnvironment(
              owner, sync, worker, InstantSource.system(), new SplittableRandom());
      Replica replica = new DataDirectory(Path.of(arguments[0])).open(environment);
      new HistoryGenerator(new EditGenerator(new ManualModel(export, 1), 1), replica, owner)
          .saveEdits(Long.parseLong(arguments[2]));
    }
  }

  private void saveEdits(long editCount) throws IOException, InterruptedException {
    CompletableFuture<Void> checkpoint = CompletableFuture.completedFuture(null);
    long sentCount = 0;
    long checkpointCount = 0;
    while (sentCount - rejectedCount.get() < editCount) {
      int batchSize = (int) Math.min(BATCH_SIZE, editCount - sentCount + rejectedCount.get());
      sentCount += submitBatch(batchSize);
      if (sentCount - rejectedCount.get() >= editCount - IN_FLIGHT_LIMIT) {
        awaitReplies(); // The loop's condition needs the final number of rejections.
      }
      failure.getNow(null);
      if (sentCount / EDITS_PER_CHECKPOINT > checkpointCount) {
        checkpoint.join();
        checkpoint = callOnOwner(replica::writeCheckpoint);
        if (++checkpointCount % 10 == 0) {
          System.err.println("submitted " + sentCount + " edits");
        }
      }
    }
    checkpoint.join();
    callOnOwner(replica::close).join();
    System.out.printf(
        "savedEdits %d  rejectedEdits %d  createdNodes %d%n",
        sentCount - rejectedCount.get(), rejectedCount.get(), createdCount.get());
  }

  /**
   * Submits up to {@code batchSize} edits and returns their number. It waits for the reply to a
   * split, without which the generator would split again instead of merging, and grow the manual.
   */
  private int submitBatch(int batchSize) throws IOException, InterruptedException {
    boolean isSplit = false;
    List<Runnable> submissions = new ArrayList<>();
    while (submissions.size() < batchSize && !isSplit) {
      PlannedEdit edit = generator.generateEdits(Mix.USUAL, List.of(0)).getFirst();
      EditRequest request =
          EditRequest.parse(new ByteArrayInputStream(edit.formatRequest().getBytes(UTF_8)), rootId);
      submissions.add(() -> submitEdit(edit, request));
      isSplit = request.operations().getFirst() instanceof Operation.Split;
    }
    permits.acquire(submissions.size());
    owner.execute(() -> submissions.forEach(Runnable::run));
    if (isSplit) {
      awaitReplies();
    }
    return submissions.size();
  }

  private void awaitReplies() throws InterruptedException {
    permits.acquire(IN_FLIGHT_LIMIT);
    permits.release(IN_FLIGHT_LIMIT);
  }

  private void submitEdit(PlannedEdit edit, EditRequest request) {
    var _ =
        CompletableFuture.completedFuture(null)
            .thenCompose(_ -> replica.submitEdit(request.author(), request.operations(), null))
            .thenAccept(
                receipt -> {
                  createdCount.addAndGet(receipt.created().size());
                  edit.onAcknowledged()
                      .accept(receipt.created().stream().map(Id::toString).toList());
                })
            .whenComplete(
                (_, error) -> {
                  if (error != null && error.getCause() instanceof InvalidOperationException) {
                    rejectedCount.incrementAndGet();
                  } else if (error != null) {
                    failure.completeExceptionally(error);
                  }
                  permits.release();
                });
  }

  private CompletableFuture<Void> callOnOwner(Supplier<CompletableFuture<Void>> task) {
    return CompletableFuture.completedFuture(null).thenComposeAsync(_ -> task.get(), owner);
  }
}
