package keel.testkit.checker.record;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URLEncoder;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Phaser;
import java.util.concurrent.Semaphore;
import keel.testkit.checker.history.Fault;
import keel.testkit.checker.history.History;
import org.jspecify.annotations.Nullable;

/**
 * Compares the exports of all peers while no edit is in progress. The versions that peers report
 * only choose the moment; the evidence is the exported bytes, or beyond {@code exportCount} peers
 * their own digests. Owned by one thread.
 */
final class HealAuditor implements AutoCloseable {
  private static final long POLL_INTERVAL_MILLIS = 50;

  /** 150 delayed the replies to edits, and 8 were slow; see journal/checker-design.md. */
  private static final int MAX_CONCURRENT_DOWNLOADS = 24;

  /** Downloads alternate in slices, because a peer ends an export that is not read for a minute. */
  private static final int SLICE_BYTES = 16 << 20;

  private final Semaphore downloadPermits = new Semaphore(MAX_CONCURRENT_DOWNLOADS, true);
  private final RunContext context;
  private final int downloadStride;
  private final ExecutorService executor =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());

  HealAuditor(RunContext context, int exportCount) {
    downloadStride = Math.ceilDiv(context.peers().size(), exportCount);
    this.context = context;
  }

  /** Returns whether all peers reported one version, and a memory area, before the deadline. */
  static boolean awaitSameVersion(List<PeerConnection> peers, long deadlineMillis)
      throws InterruptedException {
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Callable<String>> queries =
          peers.stream().<Callable<String>>map(peer -> () -> readVersion(peer)).toList();
      do {
        List<String> versions =
            threads.invokeAll(queries).stream().map(Future::resultNow).distinct().toList();
        if (versions.size() == 1 && !versions.getFirst().isEmpty()) {
          return true;
        }
        Thread.sleep(POLL_INTERVAL_MILLIS);
      } while (System.currentTimeMillis() < deadlineMillis);
      return false;
    }
  }

  private static String readVersion(PeerConnection peer) {
    try {
      JsonNode status = peer.getJson("/status");
      return status.path("hasMemoryArea").asBoolean(true) ? status.path("version").asText() : "";
    } catch (IOException e) {
      return "";
    }
  }

  /**
   * Records one export of each peer.
   *
   * @param gate opened once all downloads have begun and the other peers have sent their digests;
   *     if null, the conflict lists, which are no snapshots, are compared too
   */
  History.Heal compareExports(long healMillis, @Nullable LoadGate gate)
      throws InterruptedException {
    CountDownLatch pendingHeaders = new CountDownLatch(context.peers().size());
    List<String> errors = new ArrayList<>();
    CompletableFuture<Integer> parsedIndex = new CompletableFuture<>();
    List<Future<Optional<String>>> digests = new ArrayList<>();
    Phaser pendingDigests = new Phaser(1);
    for (PeerConnection peer : context.peers()) {
      if (isDownloaded(peer)) {
        digests.add(
            executor.submit(() -> digestExport(peer, pendingHeaders, gate == null, parsedIndex)));
      } else {
        pendingDigests.register();
        digests.add(
            executor.submit(
                () -> requestDigest(peer, pendingHeaders, pendingDigests, gate == null)));
      }
    }
    // The hashed exports start before this wait, so it cannot hide a temporary divergence.
    try {
      parsedIndex.complete(selectPeerWithHistory().index());
    } catch (IOException e) {
      errors.add("no peer with the history was found: " + e);
      parsedIndex.complete(context.history().heals().size() % downloadStride);
    }
    pendingHeaders.await();
    long exportMillis = System.currentTimeMillis();
    pendingDigests.awaitAdvanceInterruptibly(pendingDigests.arrive());
    if (gate != null) {
      gate.openGate();
    }
    Map<String, List<Integer>> peersByDigest = new TreeMap<>();
    for (PeerConnection peer : context.peers()) {
      try {
        digests
            .get(peer.index())
            .get()
            .ifPresent(
                digest ->
                    peersByDigest
                        .computeIfAbsent(digest, _ -> new ArrayList<>())
                        .add(peer.index()));
      } catch (ExecutionException e) {
        errors.add(peer + " gave no whole export: " + e.getCause());
      }
    }
    History.Heal heal = new History.Heal(healMillis, exportMillis, peersByDigest, errors);
    context.history().heals().add(heal);
    return heal;
  }

  /** Equal digests extend the checks on this one parsed export, {@code body}, to all peers. */
  private void recordSnapshot(
      PeerConnection peer,
      InputStream body,
      InputStream wholeSides,
      long startMillis,
      long endMillis)
      throws IOException {
    WholeSideReader sideReader = new WholeSideReader(wholeSides);
    try {
      context
          .history()
          .snapshots()
          .add(
              context
                  .manual()
                  .readSnapshot(
                      body,
                      peer.index(),
                      startMillis,
                      endMillis,
                      true,
                      sideReader::completeSides,
                      _ -> {}));
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    sideReader.checkEnd();
  }

  /** Rotates with the heals. A peer without the history cannot read an archived side. */
  private PeerConnection selectPeerWithHistory() throws IOException, InterruptedException {
    List<PeerConnection> peers = new ArrayList<>(context.peers());
    Collections.rotate(peers, -context.history().heals().size());
    peers.removeIf(peer -> !isDownloaded(peer));
    // History follows the state, so at first no peer may have it. The wait counts as heal time.
    long deadlineMillis = System.currentTimeMillis() + 5000;
    while (System.currentTimeMillis() < deadlineMillis) {
      for (PeerConnection peer : peers) {
        if (peer.getJson("/status").path("hasHistory").asBoolean(true)) {
          return peer;
        }
      }
      Thread.sleep(50);
    }
    return peers.getFirst();
  }

  /** The sample rotates with the heals. */
  private boolean isDownloaded(PeerConnection peer) {
    return (peer.index() - context.history().heals().size()) % downloadStride == 0;
  }

  private boolean isPausedSince(PeerConnection peer, long startMillis) {
    return context
        .faults()
        .affectsPeer(Fault.Kind.PAUSE, peer.index(), startMillis, System.currentTimeMillis());
  }

  /**
   * The result is empty if a fault of the peer's process began while the body was read, and the
   * read failed.
   */
  private Optional<String> digestExport(
      PeerConnection peer,
      CountDownLatch pendingHeaders,
      boolean includesConflicts,
      Future<Integer> parsedIndex)
      throws IOException, InterruptedException, ExecutionException, NoSuchAlgorithmException {
    long startMillis = System.currentTimeMillis();
    PeerConnection.Download export = null;
    PeerConnection.Download wholeSides;
    try {
      export = peer.openExport();
      wholeSides = parsedIndex.get() == peer.index() ? peer.openExportWithWholeSides() : null;
    } catch (IOException e) {
      if (export != null) {
        export.close();
      }
      throw e;
    } finally {
      pendingHeaders.countDown();
    }
    long endMillis = System.currentTimeMillis();
    try (PeerConnection.Download plain = export;
        wholeSides) {
      // Bodies would compete for bandwidth with the headers, whose arrival is timed.
      pendingHeaders.await();
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      DigestInputStream body = new DigestInputStream(plain.body(), digest);
      if (wholeSides == null) {
        readInSlices(body);
      } else {
        recordSnapshot(peer, body, wholeSides.body(), startMillis, endMillis);
      }
      return Optional.of(formatDigest(peer, digest.digest(), includesConflicts));
    } catch (IOException e) {
      if (!isPausedSince(peer, endMillis)) {
        throw e;
      }
      return Optional.empty();
    }
  }

  /**
   * The peer's version is read in the timed part, and its digest must be of that version. The
   * result is empty as for {@link #digestExport}.
   */
  private Optional<String> requestDigest(
      PeerConnection peer,
      CountDownLatch pendingHeaders,
      Phaser pendingDigests,
      boolean includesConflicts)
      throws IOException, InterruptedException, NoSuchAlgorithmException {
    try {
      String version;
      try {
        version = peer.getJson("/status").required("version").asText();
      } finally {
        pendingHeaders.countDown();
      }
      long startMillis = System.currentTimeMillis();
      // Hashing would compete for cores with the requests whose replies are timed.
      pendingHeaders.await();
      try {
        return Optional.of(
            formatDigest(peer, peer.requestExportDigest(version), includesConflicts));
      } catch (IOException e) {
        if (!isPausedSince(peer, startMillis)) {
          throw e;
        }
        return Optional.empty();
      }
    } finally {
      pendingDigests.arrive();
    }
  }

  private String formatDigest(PeerConnection peer, byte[] exportDigest, boolean includesConflicts)
      throws IOException, InterruptedException, NoSuchAlgorithmException {
    if (!includesConflicts) {
      return HexFormat.of().formatHex(exportDigest);
    }
    MessageDigest digest = MessageDigest.getInstance("SHA-256");
    digest.update(exportDigest);
    downloadPermits.acquire();
    try {
      digestConflicts(peer, digest);
    } finally {
      downloadPermits.release();
    }
    return HexFormat.of().formatHex(digest.digest());
  }

  private void readInSlices(InputStream body) throws IOException, InterruptedException {
    byte[] buffer = new byte[64 << 10];
    while (true) {
      downloadPermits.acquire();
      try {
        for (int offset = 0; offset < SLICE_BYTES; offset += buffer.length) {
          if (body.readNBytes(buffer, 0, buffer.length) < buffer.length) {
            return;
          }
        }
      } finally {
        downloadPermits.release();
      }
    }
  }

  private static void digestConflicts(PeerConnection peer, MessageDigest digest)
      throws IOException {
    for (String query = ""; ; ) {
      JsonNode page = peer.getJson("/conflicts" + query);
      digest.update(page.required("items").toString().getBytes(UTF_8));
      if (!page.hasNonNull("next")) {
        return;
      }
      query = "?cursor=" + URLEncoder.encode(page.get("next").asText(), UTF_8);
    }
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }
}
