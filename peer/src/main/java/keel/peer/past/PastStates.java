package keel.peer.past;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import keel.core.Id;
import keel.core.Release;
import keel.core.Version;
import keel.core.document.BlobReferences;
import keel.core.document.DocumentSnapshot;
import keel.core.history.Releases;
import keel.peer.http.Exchange;
import keel.peer.http.HttpException;
import keel.storage.Replica;
import keel.storage.StorageException;
import keel.storage.disk.Disk;
import keel.storage.file.Quarantine;
import keel.storage.file.SpaceReserve;
import keel.storage.past.History;
import keel.storage.past.PastState;

/**
 * The earlier states of a running peer. It rebuilds the latest releases in the background, one at a
 * time, so that opening one takes no replay. It polls for them, and so adds nothing to a merge.
 */
public final class PastStates extends StateReader {
  /** An older release is rebuilt when it is opened, and once to list its pictures. */
  private static final int PREPARED_RELEASE_COUNT = 16;

  /** Below the read timeout of the command line. The build continues after it. */
  private static final int BUILD_TIMEOUT_SECONDS = 50;

  /**
   * While the history has gaps, a release is attempted again once in this many maintenance calls.
   */
  private static final int GAP_RETRY_INTERVAL = 30;

  private static final int MAX_RETRY_DELAY_SECONDS = 600;

  private static final int SCRUB_INTERVAL_SECONDS = 6 * 60 * 60;

  /** The first check follows a start by this time too, so that it delays no catch-up. */
  private static final int PERIODIC_STATE_INTERVAL_SECONDS = 10 * 60;

  /** A gap of this age may be permanent, so a state beyond it is stored. */
  private static final int LASTING_GAP_SECONDS = 60;

  /** A periodic state takes at most this share of the free space. */
  private static final double MAX_FREE_SPACE_SHARE = 0.1;

  /** Queries can occupy every worker while they wait for a build, so that has its own thread. */
  private static final Executor BUILD_EXECUTOR =
      task -> Thread.ofPlatform().daemon().name("keel-replay").start(task);

  /** Answers a request that may name an earlier state. */
  public interface Query {
    void sendReply(History history) throws IOException;
  }

  private final Path dataDirectory;
  private final Replica replica;
  private final Executor worker;
  private final ReleasePictures pictures;
  private final ReleaseScrubber scrubber;

  /** Guarded by this, as is {@link #lastBuild}. */
  private final Map<String, CompletableFuture<PastState>> builds = new HashMap<>();

  private CompletableFuture<?> lastBuild = CompletableFuture.completedFuture(null);

  /**
   * The releases that are stored, or whose preparation has failed for another reason than a gap or
   * the disk.
   */
  private final Set<Id> settledReleases = ConcurrentHashMap.newKeySet();

  /** Set when the disk fails a preparation, and cleared when the retry is due. */
  private volatile boolean hasDiskFailure;

  // Owned by the event loop.
  private CompletableFuture<?> preparation = CompletableFuture.completedFuture(null);
  private long settledDigest;
  private boolean hasScannedOldReleases;
  private int skippedMaintenanceCount;
  private int secondsUntilScrub;
  private int maintenanceCount;
  private int gapSeconds;
  private final Set<Id> attemptedReleases = new HashSet<>();
  private int secondsSinceFailure;
  private int retryDelaySeconds = 1;

  /** {@code worker} may block, and has several threads. */
  public PastStates(Path dataDirectory, Replica replica, Executor worker) {
    super(dataDirectory);
    this.dataDirectory = dataDirectory;
    this.replica = replica;
    this.worker = worker;
    pictures = new ReleasePictures(dataDirectory, this);
    scrubber = new ReleaseScrubber(cache, new Quarantine(Disk.forDirectory(dataDirectory)));
  }

  /** Call it on the event loop. */
  public History captureHistory() {
    return new History(replica.getDocument(), replica.getStoredEdits());
  }

  /**
   * Stores the present state of {@code history}, which the caller no longer uses, as a release. The
   * issuer can then read it even if its history has gaps. In that case no replay can replace the
   * state, so this blocks until it is durable.
   */
  public void storeRelease(History history, String sha256) {
    Version version = history.present().getVersion();
    CompletableFuture<PastState> build =
        startBuild(formatKey(version.getDigest(), sha256), version, history, _ -> {});
    if (history.hasGap()) {
      build.join();
    }
  }

  /** Has a worker answer {@code exchange}. Call it on the event loop. */
  public void runQuery(Exchange exchange, Query query) {
    History history = captureHistory();
    exchange.runStepOn(
        worker,
        _ -> {
          try {
            query.sendReply(history);
          } catch (StorageException e) {
            if (e.getCode() == StorageException.Code.CORRUPT) {
              cache.closeStates(); // The next request then rebuilds a damaged state.
            }
            throw e;
          }
        });
  }

  /** Call it on the event loop, about once a second. */
  public void runMaintenance() {
    cache.runMaintenance();
    if (!replica.hasHistory() && --secondsUntilScrub <= 0) {
      secondsUntilScrub = SCRUB_INTERVAL_SECONDS;
      startScrub(captureHistory());
    }
    gapSeconds = replica.hasHistory() ? 0 : gapSeconds + 1;
    if ((++maintenanceCount % PERIODIC_STATE_INTERVAL_SECONDS == 0 && replica.hasHistory())
        || gapSeconds % PERIODIC_STATE_INTERVAL_SECONDS == LASTING_GAP_SECONDS) {
      startPeriodicState(captureHistory());
    }
    long digest = replica.getDocument().getVersion().getDigest();
    boolean hasPictures = BlobReferences.mayNameBlob(replica.getDocument());
    // With a history gap, every rebuilt release would stay on the disk.
    boolean scansOldReleases = hasPictures && replica.hasHistory();
    if ((digest == settledDigest && scansOldReleases == hasScannedOldReleases)
        || !preparation.isDone()
        || postponeRetry()) {
      return;
    }
    List<Release> latest = listPrepared(replica.getDocument().getReleases());
    Set<Release> releases = new LinkedHashSet<>(latest);
    if (scansOldReleases) {
      releases.addAll(replica.getDocument().getReleases().listAll());
    }
    releases.removeIf(release -> settledReleases.contains(release.id()));
    if (releases.isEmpty()) {
      settledDigest = digest;
      hasScannedOldReleases = scansOldReleases;
      retryDelaySeconds = 1;
    } else if (
    // The next checkpoint may pass a new release, and be the last state that leads to it.
    attemptedReleases.addAll(releases.stream().map(Release::id).toList())
        || replica.hasHistory()
        || ++skippedMaintenanceCount % GAP_RETRY_INTERVAL == 0) {
      History history = captureHistory();
      preparation =
          CompletableFuture.completedFuture(null)
              .thenRunAsync(
                  () -> {
                    for (Release release : releases) {
                      if (latest.contains(release) || !pictures.isScanned(release)) {
                        prepareRelease(release, history);
                      } else {
                        settledReleases.add(release.id());
                      }
                      if (hasPictures) {
                        var _ = pictures.findHashes(List.of(release));
                      }
                    }
                  },
                  worker);
    }
  }

  /** Counts one second after a disk failure, and returns whether the retry must still wait. */
  private boolean postponeRetry() {
    if (hasDiskFailure
        && ++secondsSinceFailure >= retryDelaySeconds
        && SpaceReserve.isAvailable(dataDirectory)) {
      hasDiskFailure = false;
      secondsSinceFailure = 0;
      retryDelaySeconds = Math.min(2 * retryDelaySeconds, MAX_RETRY_DELAY_SECONDS);
    }
    return hasDiskFailure;
  }

  /** Completes once the latest releases are stored, if they can be. Call it on the event loop. */
  public CompletableFuture<?> prepareReleases() {
    runMaintenance();
    return preparation.copy();
  }

  public ReleasePictures getPictures() {
    return pictures;
  }

  /** Returns a note for each stored release that was found damaged in this run. */
  public List<String> listRepairNotes() {
    return scrubber.listNotes();
  }

  public void close() {
    cache.close();
    pictures.close();
  }

  @Override
  PastState buildState(
      String key, Version version, History history, Consumer<DocumentSnapshot> verifier) {
    try {
      return startBuild(key, version, history, verifier)
          .copy()
          .orTimeout(BUILD_TIMEOUT_SECONDS, TimeUnit.SECONDS)
          .join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof TimeoutException
          ? HttpException.createBusy(
              "that state is still being rebuilt from the history; retry later")
          : e;
    }
  }

  private static List<Release> listPrepared(Releases releases) {
    List<Release> all = releases.listAll();
    return all.subList(Math.max(0, all.size() - PREPARED_RELEASE_COUNT), all.size());
  }

  private void prepareRelease(Release release, History history) {
    try {
      if (!cache.listKeys().contains(formatKey(release))) {
        startBuild(
                formatKey(release),
                history.readVersion(release),
                history,
                snapshot -> verifyRelease(release, history, snapshot))
            .join();
      }
    } catch (RuntimeException e) {
      Throwable cause = e instanceof CompletionException ? e.getCause() : e;
      if (cause instanceof StorageException failure
          && (failure.getCode() == StorageException.Code.HISTORY_UNAVAILABLE
              || failure.getCode() == StorageException.Code.CLOSED)) {
        return;
      }
      System.getLogger("keel.peer")
          .log(
              System.Logger.Level.WARNING, "cannot prepare release " + release.id() + ": " + cause);
      if (cause instanceof StorageException failure
          && (failure.getCode() == StorageException.Code.DISK_FULL
              || failure.getCode() == StorageException.Code.IO_ERROR)) {
        hasDiskFailure = true;
        return;
      }
    }
    settledReleases.add(release.id());
  }

  private synchronized void startScrub(History history) {
    lastBuild =
        lastBuild.whenCompleteAsync((_, _) -> scrubber.repairStates(history), BUILD_EXECUTOR);
  }

  private synchronized void startPeriodicState(History history) {
    lastBuild = lastBuild.whenCompleteAsync((_, _) -> storePeriodicState(history), BUILD_EXECUTOR);
  }

  private void storePeriodicState(History history) {
    long spareBytes = dataDirectory.toFile().getUsableSpace() - SpaceReserve.MIN_FREE_BYTES;
    try {
      long maxBytes = (long) (MAX_FREE_SPACE_SHARE * spareBytes);
      if (history.hasGap()) {
        cache.storeGapState(history, maxBytes);
      } else {
        cache.storePeriodicState(history, maxBytes);
      }
    } catch (StorageException e) {
      if (e.getCode() != StorageException.Code.CLOSED) {
        System.getLogger("keel.peer")
            .log(
                System.Logger.Level.WARNING,
                "cannot store a state for date views: " + e.getMessage());
      }
    }
  }

  private synchronized CompletableFuture<PastState> startBuild(
      String key, Version version, History history, Consumer<DocumentSnapshot> verifier) {
    builds.values().removeIf(CompletableFuture::isDone);
    CompletableFuture<PastState> build = builds.get(key);
    if (build == null) {
      build =
          lastBuild.handleAsync(
              (_, _) -> runBuild(key, version, history, verifier), BUILD_EXECUTOR);
      builds.put(key, build);
      lastBuild = build;
    }
    return build;
  }

  private PastState runBuild(
      String key, Version version, History history, Consumer<DocumentSnapshot> verifier) {
    PastState state = cache.findState(key);
    if (state == null && history.hasGap() && listReleaseKeys().contains(key)) {
      scrubber.repairStates(history);
      state = cache.findState(key);
    }
    if (state != null) {
      return state;
    }
    PastState built = cache.buildState(key, version, history, verifier, listPinnedKeys(history));
    pictures.onStateStored();
    return built;
  }

  private Set<String> listPinnedKeys(History history) {
    Set<String> pinnedKeys =
        listPrepared(history.present().getReleases()).stream()
            .map(StateReader::formatKey)
            .collect(Collectors.toCollection(HashSet::new));
    if (history.hasGap()) { // A stored release may then be the only copy.
      pinnedKeys.addAll(listReleaseKeys());
    }
    return pinnedKeys;
  }
}
