package keel.testkit.checker.record;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import keel.testkit.checker.history.PublishingHistory;
import keel.testkit.checker.history.PublishingHistory.BlobBacklog;
import keel.testkit.checker.history.PublishingHistory.Kind;
import keel.testkit.checker.history.PublishingHistory.Read;
import keel.testkit.checker.history.PublishingHistory.Write;
import org.jspecify.annotations.Nullable;

/**
 * Reads pictures, releases and bulk edits after a heal: the latest ones from every peer, and each
 * older one from one random peer. Owned by one thread.
 */
final class PublishingAuditor {
  private static final int LATEST_WRITE_COUNT = 2;
  private static final long AUDIT_TIMEOUT_MILLIS = 120_000;
  private static final long BLOB_FETCH_TIMEOUT_MILLIS = 60_000;
  private static final long POLL_INTERVAL_MILLIS = 200;
  private static final long RETRY_DELAY_MILLIS = 1000;

  private final RunContext context;
  private final PublishingClient client;
  private final RandomGenerator random;

  PublishingAuditor(RunContext context, RandomGenerator random) {
    this.context = context;
    this.random = random;
    client = new PublishingClient(context);
  }

  /** Returns when all reads have ended, the next scheduled fault begins, or the timeout expires. */
  void auditPeers(boolean isLastHeal) throws InterruptedException {
    long releaseDeadlineMillis =
        System.currentTimeMillis() + PublishingHistory.RELEASE_TIMEOUT_MILLIS;
    List<PeerConnection> peers = context.peers();
    List<List<Runnable>> readsByPeer =
        peers.stream().<List<Runnable>>map(_ -> new ArrayList<>()).toList();
    for (Kind kind : List.of(Kind.BULK_EDIT, Kind.PICTURE, Kind.RELEASE)) {
      List<Write> writes = client.listDurableWrites(kind).reversed();
      for (int age = 0; age < writes.size(); age++) {
        Write write = writes.get(age);
        int sampledPeer = random.nextInt(peers.size());
        boolean isLatest = age < LATEST_WRITE_COUNT;
        for (PeerConnection peer : isLatest ? peers : List.of(peers.get(sampledPeer))) {
          boolean isDownloaded =
              kind == Kind.RELEASE
                  && isLatest
                  && (peer.index() == sampledPeer || peer.index() == write.peer());
          Supplier<@Nullable Read> request =
              isDownloaded
                  ? () -> client.downloadRelease(peer, write)
                  : () -> client.readWrite(peer, write);
          long deadlineMillis = isLastHeal && kind == Kind.RELEASE ? releaseDeadlineMillis : 0;
          readsByPeer.get(peer.index()).add(() -> readWithRetries(request, deadlineMillis));
        }
      }
    }
    long losableCount =
        List.copyOf(context.history().publishing().writes()).stream()
                .filter(write -> write.kind() == Kind.PICTURE)
                .count()
            - client.listDurableWrites(Kind.PICTURE).size();
    runTasks(
        peers.stream()
            .<Callable<Boolean>>map(
                peer ->
                    () -> {
                      if (isLastHeal) {
                        awaitPictures(peer, losableCount);
                      }
                      readsByPeer.get(peer.index()).stream()
                          .takeWhile(_ -> !Thread.currentThread().isInterrupted())
                          .forEach(Runnable::run);
                      return true;
                    })
            .toList());
  }

  /** Repeats a temporarily refused read, until one has begun after {@code deadlineMillis}. */
  private void readWithRetries(Supplier<@Nullable Read> request, long deadlineMillis) {
    Read read = request.get();
    while (read != null
        && read.isTemporaryRefusal(context.faults())
        && read.startMillis() < deadlineMillis) {
      try {
        Thread.sleep(RETRY_DELAY_MILLIS);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        return;
      }
      read = request.get();
    }
  }

  /** The cancellation of a virtual thread also ends its blocked read. */
  private void runTasks(List<Callable<Boolean>> tasks) throws InterruptedException {
    long nowMillis = System.currentTimeMillis();
    long timeoutMillis =
        context.faults().listFaults().stream()
            .filter(fault -> fault.endMillis() > nowMillis)
            .mapToLong(fault -> fault.startMillis() - nowMillis)
            .reduce(AUDIT_TIMEOUT_MILLIS, Math::min);
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<Boolean>> results =
          threads.invokeAll(tasks, timeoutMillis, TimeUnit.MILLISECONDS);
      for (Future<Boolean> result : results) {
        // An IOException is in the history as a failed request.
        if (result.state() == Future.State.FAILED
            && !(result.exceptionNow() instanceof IOException)) {
          throw new IllegalStateException("an audit task failed", result.exceptionNow());
        }
      }
      System.err.printf(
          "  pictures and releases of %d of %d peers read in %d ms%n",
          results.stream().filter(result -> result.state() == Future.State.SUCCESS).count(),
          tasks.size(),
          System.currentTimeMillis() - nowMillis);
    }
  }

  /** Waits for the background fetch, before any read of this audit can prompt a fetch. */
  private void awaitPictures(PeerConnection peer, long losableCount)
      throws IOException, InterruptedException {
    long deadlineMillis = System.currentTimeMillis() + BLOB_FETCH_TIMEOUT_MILLIS;
    int missingCount;
    do {
      Thread.sleep(POLL_INTERVAL_MILLIS);
      missingCount =
          context
              .sender()
              .runQuery(peer, () -> peer.getJson("/status").required("missingBlobCount").asInt());
    } while (missingCount > losableCount && System.currentTimeMillis() < deadlineMillis);
    context.history().publishing().blobBacklogs().add(new BlobBacklog(peer.index(), missingCount));
  }
}
