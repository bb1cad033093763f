package keel.peer.past;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.nio.file.Path;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import keel.core.DocumentView;
import keel.core.Id;
import keel.core.MergeRules;
import keel.core.Release;
import keel.core.Version;
import keel.core.document.DocumentSnapshot;
import keel.formats.Formats;
import keel.formats.json.JsonReader;
import keel.peer.control.Approvals;
import keel.peer.http.HttpException;
import keel.peer.people.People;
import keel.peer.people.SignedReleases;
import keel.storage.directory.DataDirectory;
import keel.storage.disk.Disk;
import keel.storage.past.DatedVersion;
import keel.storage.past.History;
import keel.storage.past.PastState;
import keel.storage.past.StateCache;
import org.jspecify.annotations.Nullable;

/** Opens the state that a selector names. Thread-safe; its methods block. */
public abstract class StateReader {
  private static final int MAX_DATED_VERSION_COUNT = 16;
  private static final String RELEASE_KEY_PREFIX = "release-";

  private static final Function<DocumentView, String> MANUAL_HASH = Formats::hashManual;

  final StateCache cache;
  private final Map<Long, DatedVersion> versionsByTime = new ConcurrentHashMap<>();

  private final DataDirectory directory;

  /** Has no statement. Its descendants share the results of their verifications. */
  private volatile @Nullable People emptyPeople;

  StateReader(Path dataDirectory) {
    directory = new DataDirectory(dataDirectory);
    cache =
        new StateCache(
            openCacheDisk(dataDirectory), new SplittableRandom(), new ReplayProcess(dataDirectory));
  }

  static Disk openCacheDisk(Path dataDirectory) {
    return Disk.forDirectory(dataDirectory.resolve(StateCache.DIRECTORY_NAME));
  }

  /** Returns a reader of a stopped peer, which changes no file. */
  public static StateReader createReadOnly(Path dataDirectory) {
    return new StateReader(dataDirectory) {
      @Override
      PastState buildState(
          String key, Version version, History history, Consumer<DocumentSnapshot> verifier) {
        PastState state = cache.replayOnHeap(version, history);
        verifier.accept(state.createSnapshot());
        return state;
      }
    };
  }

  /** Rebuilds a state that is not stored; see {@link StateCache#buildState}. */
  abstract PastState buildState(
      String key, Version version, History history, Consumer<DocumentSnapshot> verifier);

  public final SelectedState openState(StateSelector selector, History history) {
    return switch (selector) {
      case StateSelector.Present(boolean isDated) ->
          isDated
              ? openPresent(history)
              : new SelectedState(history.present(), null, "now", "", /* isAmbiguous= */ false);
      case StateSelector.Released(String reference) -> {
        SignedReleases releases =
            new SignedReleases(history.present().getReleases(), readPeople(history.present()));
        Release release = releases.getRelease(reference);
        yield SelectedState.fromRelease(openRelease(release, history), release, releases);
      }
      case StateSelector.Dated(OffsetDateTime time) ->
          time.toInstant().isAfter(Instant.now()) ? openPresent(history) : openDated(time, history);
    };
  }

  /** Words the status that each section has in {@code state}; "" if that has no people. */
  public final Function<Id, String> createStatusFormatter(SelectedState state, History history) {
    People people = readPeople(state.snapshot());
    return people.hasGrants()
        ? new Approvals(state.snapshot(), people, state.source() != null || history.isComplete())
            ::formatStatus
        : _ -> "";
  }

  private People readPeople(DocumentSnapshot snapshot) {
    People empty = emptyPeople;
    if (empty == null) {
      empty = new People(directory.requireManifest().manualId());
      emptyPeople = empty;
    }
    return empty.withState(snapshot);
  }

  /** Returns whether this peer holds all that it needs to open {@code release}. */
  public final boolean isAvailable(Release release, History history) {
    if (!history.hasGap() || cache.hasUsableState(formatKey(release))) {
      return true;
    }
    Version version = history.findVersion(release);
    return version != null && cache.canBuild(version, history);
  }

  /** Returns a message for each damaged file of a stored release. */
  public final List<String> verifyReleases() {
    return listReleaseKeys().stream()
        .map(cache::findDamage)
        .filter(Objects::nonNull)
        .distinct()
        .toList();
  }

  /** Copies the stored releases to the data directory {@code target}. */
  public final void copyReleases(Path target) {
    cache.copyStates(listReleaseKeys(), openCacheDisk(target));
  }

  /**
   * See {@link StateCache#discardStates}. A stored release has its hash, and may be the only copy.
   */
  public final void discardStates() {
    cache.discardStates(listReleaseKeys());
  }

  final List<String> listReleaseKeys() {
    return cache.listKeys().stream().filter(key -> key.startsWith(RELEASE_KEY_PREFIX)).toList();
  }

  static String formatKey(long versionDigest, String sha256) {
    return RELEASE_KEY_PREFIX
        + HexFormat.of().toHexDigits(versionDigest)
        + "-"
        + HexFormat.of().toHexDigits(sha256.hashCode());
  }

  static String formatKey(Release release) {
    return formatKey(release.versionDigest(), release.sha256());
  }

  /** Throws unless the export of {@code snapshot} has the hash that {@code release} records. */
  static void verifyRelease(Release release, History history, DocumentSnapshot snapshot) {
    snapshot.setReleasedContent(history.findContent(release));
    snapshot.setRules(release.rules());
    checkHash(release, Formats.hashManual(snapshot));
  }

  private static void checkHash(Release release, String sha256) {
    if (!sha256.equals(release.sha256())) {
      throw new HttpException(
          HttpResponseStatus.INTERNAL_SERVER_ERROR,
          "release_mismatch",
          "the history of release %s gives an export with SHA-256 %s, expected %s"
              .formatted(JsonReader.quoteValue(release.name()), sha256, release.sha256()));
    }
  }

  private static SelectedState openPresent(History history) {
    return SelectedState.fromTime(
        history.present(),
        null,
        OffsetDateTime.now(ZoneId.systemDefault()),
        /* isAmbiguous= */ false);
  }

  private PastState openRelease(Release release, History history) {
    PastState state = cache.findState(formatKey(release));
    if (state == null) {
      state =
          buildState(
              formatKey(release),
              history.readVersion(release),
              history,
              snapshot -> verifyRelease(release, history, snapshot));
    }
    // Another build may have stored the state.
    if (!state.selectRelease(release, history) || release.rules() != MergeRules.CURRENT) {
      checkHash(release, state.getIndex(MANUAL_HASH));
    }
    return state;
  }

  private SelectedState openDated(OffsetDateTime time, History history) {
    DatedVersion dated = findVersion(time.toInstant().toEpochMilli(), history);
    Version version = dated.version();
    if (!version.contains(history.present().getRootId())) {
      throw new HttpException(
          HttpResponseStatus.NOT_FOUND, "before_creation", "the manual was created after " + time);
    }
    String key = "date-" + HexFormat.of().toHexDigits(version.getDigest());
    PastState state = cache.findState(key);
    state = state != null ? state : buildState(key, version, history, _ -> {});
    return SelectedState.fromTime(state.createSnapshot(), state, time, dated.isAmbiguous());
  }

  private DatedVersion findVersion(long timeMillis, History history) {
    if (versionsByTime.size() > MAX_DATED_VERSION_COUNT) {
      versionsByTime.clear();
    }
    Supplier<DatedVersion> finder = () -> cache.findDatedVersion(history, timeMillis);
    return versionsByTime.compute(
        timeMillis,
        (_, known) -> known == null ? finder.get() : known.updateVersion(history, finder));
  }
}
