package keel.benchmarks.driver;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import keel.benchmarks.driver.AsyncPeerClient.Response;
import keel.testkit.network.Partition;
import keel.testkit.network.Sites;
import keel.testkit.process.Polling;
import keel.testkit.workload.EditGenerator;
import keel.testkit.workload.EditGenerator.Mix;
import keel.testkit.workload.PlannedEdit;
import org.jspecify.annotations.Nullable;

/**
 * Sends edits in an open loop: each has a scheduled moment that does not depend on earlier replies,
 * and its save and visibility latencies count from that moment. Each stream has a thread; replies
 * are handled on the clients' event loops. Thread-safe.
 */
final class LoadDriver {
  /** The rate of a stream whose edits are all due at once. It has connections of its own. */
  static final double BURST_RATE = Double.POSITIVE_INFINITY;

  /** Bounds memory. A stream that reaches it sends late, which shows in its latencies. */
  private static final int IN_FLIGHT_LIMIT = 50_000;

  private static final long VISIBILITY_SAMPLE_INTERVAL_NANOS = 10_000_000;
  private static final long INSERT_REPLICATION_NANOS = 2_000_000_000;

  /** What a user with a stale view may be told; any other error fails the run. */
  private static final Set<Integer> REJECTION_STATUS_CODES = Set.of(400, 404, 409);

  private final Cluster cluster;
  private final EditGenerator generator;
  private final EditLedger ledger;
  private final int lastSiteStartIndex;
  private final AtomicLong lastSampleNanos = new AtomicLong(System.nanoTime());

  /** Incremented when a peer is killed or separated; a latency across that event is discarded. */
  private final AtomicIntegerArray killCounts;

  private final AtomicIntegerArray separationCounts;
  private final Queue<EditStream> streams = new ConcurrentLinkedQueue<>();
  private volatile Partition partition;
  private volatile List<Integer> stoppedPeers = List.of();
  private long markedInsertCount;
  private long markedNanos = System.nanoTime();

  LoadDriver(Cluster cluster, EditGenerator generator, EditLedger ledger, @Nullable Sites sites) {
    this.cluster = cluster;
    this.generator = generator;
    this.ledger = ledger;
    lastSiteStartIndex = sites == null ? 0 : sites.getPeerCount() - sites.peerCounts().getLast();
    killCounts = new AtomicIntegerArray(cluster.getPeerCount());
    separationCounts = new AtomicIntegerArray(cluster.getPeerCount());
    partition = Partition.connectAll(cluster.getPeerCount());
  }

  /** Restricts visibility samples to pairs of peers on one side of {@code newPartition}. */
  void setPartition(Partition newPartition) {
    partition = newPartition;
    newPartition.listSeparatedPeers().forEach(separationCounts::incrementAndGet);
  }

  /** Stops sending new edits to {@code peers}, and resumes sending to all others. */
  void setStoppedPeers(List<Integer> peers) {
    stoppedPeers = List.copyOf(peers);
    peers.forEach(killCounts::incrementAndGet);
  }

  /** Starts a stream that ends after {@code editLimit} acknowledged edits, or when stopped. */
  EditStream startStream(
      Mix mix, List<Integer> peers, double editsPerSecond, long editLimit, Supplier<Phase> phase) {
    EditStream stream = new EditStream(mix, peers, editsPerSecond, editLimit, phase);
    streams.add(stream);
    Thread.ofPlatform().daemon().name("load").start(stream::sendEdits);
    return stream;
  }

  /** Stops every stream and waits for all outstanding replies, also those of a failed stream. */
  void stopAllStreams() throws InterruptedException {
    streams.forEach(EditStream::stopSending);
    for (EditStream stream; (stream = streams.poll()) != null; ) {
      stream.termination.await();
    }
  }

  /** Treats an insert as replicated after two to four seconds without a partition. */
  private synchronized void updateReplicatedInserts(long nowNanos) {
    if (partition.sides().size() > 1) {
      markedNanos = nowNanos;
    } else if (nowNanos - markedNanos > INSERT_REPLICATION_NANOS) {
      generator.setReplicatedInsertCount(markedInsertCount);
      markedInsertCount = generator.getInsertCount();
      markedNanos = nowNanos;
    }
  }

  /** Edits at a fixed rate for a fixed set of peers. */
  final class EditStream {
    private final Mix mix;
    private final List<Integer> peers;
    private final double editsPerSecond;
    private final long editLimit;
    private final Supplier<Phase> phaseSupplier;
    private final Semaphore permits = new Semaphore(IN_FLIGHT_LIMIT);
    private final AtomicLong rejectedCount = new AtomicLong();
    private final CompletableFuture<Void> completion = new CompletableFuture<>();
    private final CountDownLatch termination = new CountDownLatch(1);
    private volatile boolean stopped;

    private EditStream(
        Mix mix,
        List<Integer> peers,
        double editsPerSecond,
        long editLimit,
        Supplier<Phase> phase) {
      this.mix = mix;
      this.peers = peers;
      this.editsPerSecond = editsPerSecond;
      this.editLimit = editLimit;
      phaseSupplier = phase;
    }

    /** Waits until the limit is reached and every edit is answered; throws the first failure. */
    void awaitCompletion() throws Exception {
      completion.get();
    }

    /** Returns whether the stream completed within {@code timeout}; throws its first failure. */
    boolean awaitCompletion(Duration timeout) throws Exception {
      try {
        completion.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
        return true;
      } catch (TimeoutException e) {
        return false;
      }
    }

    /** Sends no further edit. */
    void stopSending() {
      stopped = true;
    }

    /** Sends no further edit, and waits for the outstanding replies. */
    void stopAndDrain() throws Exception {
      stopSending();
      awaitCompletion();
    }

    private void sendEdits() {
      try {
        long startNanos = System.nanoTime();
        long sentCount = 0;
        do {
          while (hasMoreEdits(sentCount)) {
            sentCount += sendNextEdits(startNanos + (long) (sentCount * 1e9 / editsPerSecond));
          }
          acquirePermits(IN_FLIGHT_LIMIT);
          permits.release(IN_FLIGHT_LIMIT);
        } while (hasMoreEdits(sentCount));
        completion.complete(null);
      } catch (InterruptedException | RuntimeException e) {
        completion.completeExceptionally(e);
      } finally {
        termination.countDown();
      }
    }

    private boolean hasMoreEdits(long sentCount) {
      long rejections = rejectedCount.get();
      if (rejections > 100 + sentCount / 2) {
        completion.completeExceptionally(
            new IllegalStateException(
                "peers rejected " + rejections + " of " + sentCount + " edits of mix " + mix));
      }
      return !stopped && !completion.isDone() && sentCount - rejections < editLimit;
    }

    private int sendNextEdits(long scheduledNanos) throws InterruptedException {
      while (scheduledNanos - System.nanoTime() > 0) {
        LockSupport.parkNanos(scheduledNanos - System.nanoTime());
      }
      if (stopped) {
        return 0;
      }
      updateReplicatedInserts(scheduledNanos);
      List<Integer> excluded = stoppedPeers;
      List<Integer> targets =
          excluded.isEmpty() ? peers : peers.stream().filter(p -> !excluded.contains(p)).toList();
      List<PlannedEdit> edits = generator.generateEdits(mix, targets);
      acquirePermits(edits.size());
      edits.forEach(edit -> sendEdit(edit, scheduledNanos));
      return edits.size();
    }

    private void acquirePermits(int count) throws InterruptedException {
      if (!permits.tryAcquire(count, 3, TimeUnit.MINUTES)) {
        int inFlightCount = IN_FLIGHT_LIMIT - permits.availablePermits();
        throw new IllegalStateException(inFlightCount + " edits are unanswered after 3 minutes");
      }
    }

    private void sendEdit(PlannedEdit edit, long scheduledNanos) {
      Phase phase = phaseSupplier.get();
      int killCount = killCounts.get(edit.peer());
      long sentNanos = System.nanoTime();
      AsyncPeerClient client = cluster.getClient(edit.peer());
      String request = edit.formatRequest();
      var _ =
          (editsPerSecond == BURST_RATE ? client.postBurstEdit(request) : client.postEdit(request))
              .thenAccept(
                  response -> {
                    long latencyNanos = System.nanoTime() - scheduledNanos;
                    if (response.statusCode() / 100 != 2) {
                      handleRejection(edit, response, phase);
                      return;
                    }
                    JsonNode reply = response.parseJson();
                    edit.onAcknowledged()
                        .accept(ledger.recordAcknowledgement(edit.peer(), sentNanos, reply));
                    phase.countAcknowledgement();
                    if (killCounts.get(edit.peer()) == killCount) {
                      phase.recordSave(latencyNanos);
                      sampleVisibility(edit.peer(), reply, scheduledNanos, phase);
                    }
                  })
              .whenComplete(
                  (_, failure) -> {
                    if (failure != null) {
                      completion.completeExceptionally(failure);
                    }
                    permits.release();
                  });
    }

    private void handleRejection(PlannedEdit edit, Response response, Phase phase) {
      if (!REJECTION_STATUS_CODES.contains(response.statusCode())) {
        throw new IllegalStateException(
            "peer " + edit.peer() + ": " + response.describe() + " for " + edit.operations());
      }
      rejectedCount.incrementAndGet();
      phase.countRejection(response.parseJson().path("code").asText());
    }
  }

  /** Times at most 100 edits a second until a random reachable peer shows them. */
  private void sampleVisibility(int author, JsonNode reply, long scheduledNanos, Phase phase) {
    long previousNanos = lastSampleNanos.get();
    if (scheduledNanos - previousNanos < VISIBILITY_SAMPLE_INTERVAL_NANOS
        || !lastSampleNanos.compareAndSet(previousNanos, scheduledNanos)) {
      return;
    }
    List<Integer> side = partition.getSideOf(author);
    int observer = side.get(ThreadLocalRandom.current().nextInt(side.size()));
    List<Integer> excluded = stoppedPeers;
    if (observer == author || excluded.contains(observer) || excluded.contains(author)) {
      return;
    }
    int faultCount = countFaults(author) + countFaults(observer);
    Duration timeout = Polling.DEFAULT_TIMEOUT;
    var _ =
        cluster
            .getClient(observer)
            .hasEdit(reply.required("edit").asText(), timeout)
            .thenRun(
                () -> {
                  if (countFaults(author) + countFaults(observer) == faultCount) {
                    phase.recordVisibility(
                        System.nanoTime() - scheduledNanos,
                        author >= lastSiteStartIndex,
                        observer >= lastSiteStartIndex);
                  }
                });
  }

  private int countFaults(int peer) {
    return killCounts.get(peer) + separationCounts.get(peer);
  }
}
