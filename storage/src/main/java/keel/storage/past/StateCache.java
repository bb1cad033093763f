package keel.storage.past;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import keel.core.FixedVersion;
import keel.core.Version;
import keel.core.document.Document;
import keel.core.document.DocumentSnapshot;
import keel.core.state.SiteTable;
import keel.core.view.Header;
import keel.storage.StorageException;
import keel.storage.checkpoint.CheckpointWriter;
import keel.storage.checkpoint.TableReplay;
import keel.storage.disk.Disk;
import keel.storage.file.Failures;
import keel.storage.table.RecordTable;
import keel.storage.table.TableStore;
import org.jspecify.annotations.Nullable;

/**
 * Earlier states, each under a key. A state is a function of its set of edits, so replaying them on
 * any state that holds a subset rebuilds it exactly. Unless the history has a gap, the files are
 * only a cache: a missing or damaged one costs a replay.
 *
 * <p>Methods block. Any thread may call them, but only one at a time {@link #buildState}.
 */
public final class StateCache {
  /** The name of the subdirectory of a data directory. */
  public static final String DIRECTORY_NAME = "states";

  private static final String GAP_KEY_PREFIX = "gap-";

  /** Of the states that are open, and of those that are kept although they are not pinned. */
  private static final int MAX_RECENT_COUNT = 4;

  private static final int MAX_IDLE_MAINTENANCE_COUNT = 300;

  /** About 10,000 edits. A longer replay is an {@link ExternalReplay}. */
  private static final int MAX_INTERNAL_COUNTER_COUNT = 50_000;

  /** A stored state, the checkpoint, or the empty state. */
  private record Base(Header header, Supplier<@Nullable TableStore> opener) {}

  private final Disk disk;
  private final StateFiles files;
  private final RandomGenerator random;
  private final ExternalReplay.Launcher launcher;
  private final PeriodicStates periodicStates;

  /** The most recently used is last. */
  private final LinkedHashMap<String, PastState> openStates = new LinkedHashMap<>();

  private int idleMaintenanceCount;
  private volatile boolean isClosed;

  public StateCache(Disk disk, RandomGenerator random, ExternalReplay.Launcher launcher) {
    this(disk, random, launcher, PeriodicStates.DEFAULT);
  }

  StateCache(
      Disk disk,
      RandomGenerator random,
      ExternalReplay.Launcher launcher,
      PeriodicStates periodicStates) {
    this.periodicStates = periodicStates;
    this.launcher = launcher;
    this.disk = disk;
    this.random = random;
    files = new StateFiles(disk);
  }

  /** Returns the keys of the stored states, without checking their files. */
  public List<String> listKeys() {
    return Failures.call(files::listKeys);
  }

  /** Returns whether the state {@code key} is stored, and has not been found damaged. */
  public boolean hasUsableState(String key) {
    return Failures.call(files::listUsableKeys).contains(key);
  }

  /** Checks all bytes of the stored state {@code key}, and returns its damage or null. */
  public @Nullable String findDamage(String key) {
    String problem = files.findDamage(key);
    return problem == null ? null : "in " + DIRECTORY_NAME + ", " + problem;
  }

  /**
   * Corrects a damaged state from its checksums, and returns whether it is then intact. Must not
   * overlap with {@link #buildState}.
   *
   * @param verifier throws to reject the result, since wider damage can have the syndrome of one
   *     bit
   */
  public boolean correctState(String key, Consumer<DocumentSnapshot> verifier) {
    Failures.run(() -> files.correctFiles(key));
    try {
      return readState(
              key,
              snapshot -> {
                verifier.accept(snapshot);
                return true;
              })
          != null;
    } catch (StorageException e) {
      throw e;
    } catch (RuntimeException e) {
      Failures.run(() -> files.deleteState(key));
      return false;
    }
  }

  /** Returns the state {@code key}, or null unless it is stored intact. Changes no file. */
  public @Nullable PastState findState(String key) {
    synchronized (this) {
      PastState state = openStates.get(key);
      if (state != null) {
        return addOpenState(key, state);
      }
    }
    TableStore store = files.openStore(key);
    return store == null
        ? null
        : addOpenState(key, new PastState(StateFiles.openDocument(store), store));
  }

  /**
   * Applies {@code reader} to the state {@code key} without keeping it open; null if it is not
   * stored.
   */
  public <T> @Nullable T readState(String key, Function<DocumentSnapshot, T> reader) {
    TableStore store = files.openStore(key);
    if (store == null) {
      return null;
    }
    try {
      return reader.apply(StateFiles.openDocument(store).createSnapshot());
    } finally {
      StateFiles.closeDescriptors(store.listTables());
    }
  }

  /** Returns whether {@code history} has the edits that {@link #buildState} needs. */
  public boolean canBuild(Version version, History history) {
    return !Failures.call(() -> listBases(version, history)).isEmpty();
  }

  /**
   * Stores the state at {@code version} under {@code key}.
   *
   * @param verifier throws to reject the state, which is then not stored
   * @param pinnedKeys the states to keep; of the others, only recently used ones are
   * @throws StorageException with {@code HISTORY_UNAVAILABLE} if {@code history} lacks an edit
   */
  public PastState buildState(
      String key,
      Version version,
      History history,
      Consumer<DocumentSnapshot> verifier,
      Set<String> pinnedKeys) {
    try {
      TableStore store = Failures.call(() -> writeTables(version, history));
      PastState state = new PastState(StateFiles.openDocument(store), store);
      try {
        verifier.accept(state.createSnapshot());
        checkOpen();
        Failures.run(() -> files.commitStore(key, store));
      } catch (RuntimeException e) {
        state.closeDescriptors();
        throw e;
      }
      return addOpenState(key, state);
    } finally {
      if (!isClosed) {
        deleteUnusedStates(history, pinnedKeys);
      }
    }
  }

  /**
   * Stores the checkpoint of {@code history} if a replay to it would be long. Must not overlap with
   * {@link #buildState}.
   *
   * @param maxBytes the checkpoint is not stored if its tables are larger
   */
  public void storePeriodicState(History history, long maxBytes) {
    Document document = StateFiles.openDocument((TableStore) history.present().getStore());
    // A release or date may be deleted at any time, so only the periodic states count.
    long minAge =
        measurePeriodicAges(document.getVersion()).values().stream()
            .min(Long::compare)
            .orElseGet(() -> countEditedCounters(document));
    if (minAge >= periodicStates.intervalCounterCount()) {
      storeCheckpoint(PeriodicStates.KEY_PREFIX, history, maxBytes);
    }
  }

  /**
   * As {@link #storePeriodicState}, if only the checkpoint leads across the history gaps. Later
   * releases are replayed from that state, which stays until the history is complete.
   */
  public void storeGapState(History history, long maxBytes) {
    Version present = history.present().getVersion();
    Header checkpoint = StateFiles.openDocument((TableStore) history.present().getStore()).header;
    boolean hasStoredBase =
        Failures.call(this::listStoredBases).stream()
            .anyMatch(base -> leadsTo(base.header, present, history));
    if (!hasStoredBase && leadsTo(checkpoint, present, history)) {
      storeCheckpoint(GAP_KEY_PREFIX, history, maxBytes);
    }
  }

  private void storeCheckpoint(String keyPrefix, History history, long maxBytes) {
    TableStore checkpoint = (TableStore) history.present().getStore();
    Document document = StateFiles.openDocument(checkpoint);
    Version version = document.getVersion();
    if (!document.isComplete()
        || checkpoint.listTables().stream().mapToLong(RecordTable::getSize).sum() > maxBytes) {
      return;
    }
    try {
      Failures.run(
          () -> {
            checkOpen();
            disk.createDirectory();
            TableStore copy =
                files.copyTables(
                    checkpoint, checkpoint.listTables(), new AtomicLong(createFileNumber()));
            StateFiles.closeDescriptors(copy.listTables());
            checkOpen();
            files.commitStore(keyPrefix + HexFormat.of().toHexDigits(version.getDigest()), copy);
          });
    } finally {
      if (!isClosed) {
        Set<String> otherKeys = new HashSet<>(listKeys());
        otherKeys.removeIf(key -> key.startsWith(PeriodicStates.KEY_PREFIX));
        deleteUnusedStates(history, otherKeys);
      }
    }
  }

  /** Returns the counters of all sites but the one that has created the manual. */
  private static long countEditedCounters(Document document) {
    Version version = document.getVersion();
    return countLackingCounters(FixedVersion.EMPTY, version)
        - version.getCounter(document.getRootId().site());
  }

  /** Returns the edits up to {@code timeMillis}; see {@link DatedVersion#findVersion}. */
  public DatedVersion findDatedVersion(History history, long timeMillis) {
    long maxClock = ClockVote.computeMinTimestamp(timeMillis);
    Base base =
        Failures.call(() -> listBases(history.present().getVersion(), history)).stream()
            .filter(each -> each.header.clock <= maxClock)
            .filter(
                each ->
                    history.edits().hasEdits(each.header.version, history.present().getVersion()))
            .findFirst()
            .orElseThrow(History::createUnavailable);
    return DatedVersion.findVersion(history, timeMillis, base.header.version);
  }

  /** As {@link #buildState}, on the heap, for a reader that must change no file. */
  public PastState replayOnHeap(Version version, History history) {
    TableStore base = Failures.call(() -> selectBase(version, history));
    Document document = StateFiles.openDocument(base);
    selectEdits(history, base, version).replayDifferences(document::integrate, document::merge);
    return new PastState(document, base);
  }

  /**
   * Discards what a diverged manual may have left. The states {@code keptKeys} stay readable, but
   * no replay starts from them.
   */
  public void discardStates(List<String> keptKeys) {
    if (!listKeys().isEmpty()) {
      keptKeys.forEach(key -> Failures.run(() -> files.markSuspect(key)));
      Failures.run(() -> files.deleteOtherFiles(keptKeys));
      Failures.run(disk::syncDirectory);
    }
  }

  /** Copies the states {@code keys} to {@code target}. A damaged one stays damaged. */
  public void copyStates(List<String> keys, Disk target) {
    keys.forEach(key -> Failures.run(() -> copyState(key, target)));
  }

  private void copyState(String key, Disk target) throws IOException {
    TableStore store = files.openStore(key);
    target.createDirectory();
    if (store == null) {
      files.copyDamagedFiles(key, target);
      return;
    }
    StateFiles copies = new StateFiles(target);
    TableStore copy =
        copies.copyTables(store, store.listTables(), new AtomicLong(createFileNumber()));
    if (files.listSuspectKeys().contains(key)) {
      copies.markSuspect(key);
    }
    copies.commitStore(key, copy);
    TableStore verified = copies.openStore(key);
    if (verified == null) {
      throw new StorageException(
          StorageException.Code.CORRUPT,
          "the copy of state " + key + " in " + target + " failed verification");
    }
    List.of(store, copy, verified).forEach(each -> StateFiles.closeDescriptors(each.listTables()));
  }

  /** Frees what idle states hold. Call it about once a second; it does not block. */
  public synchronized void runMaintenance() {
    openStates.values().forEach(PastState::runMaintenance);
    if (++idleMaintenanceCount == MAX_IDLE_MAINTENANCE_COUNT) {
      closeStates();
    }
  }

  /** Has the files of each state checked again before its next use. */
  public synchronized void closeStates() {
    openStates.values().forEach(PastState::closeDescriptors);
    openStates.clear();
  }

  /** Also makes a running build fail soon. */
  public void close() {
    isClosed = true;
    closeStates();
  }

  private synchronized PastState addOpenState(String key, PastState state) {
    idleMaintenanceCount = 0;
    PastState replaced = openStates.putLast(key, state);
    if (replaced != null && !replaced.equals(state)) {
      replaced.closeDescriptors();
    }
    if (openStates.size() > MAX_RECENT_COUNT) {
      openStates.pollFirstEntry().getValue().closeDescriptors();
    }
    return state;
  }

  private void deleteUnusedStates(History history, Set<String> pinnedKeys) {
    Set<String> keys = listKeptKeys(pinnedKeys);
    if (history.hasGap()) {
      listKeys().stream().filter(key -> key.startsWith(GAP_KEY_PREFIX)).forEach(keys::add);
    }
    keys.addAll(periodicStates.selectKeptKeys(measurePeriodicAges(history.present().getVersion())));
    Failures.run(() -> files.deleteOtherFiles(keys));
  }

  /** Returns, for each usable periodic state, how many counters of {@code version} it lacks. */
  private Map<String, Long> measurePeriodicAges(Version version) {
    Map<String, Long> agesByKey = new HashMap<>();
    for (String key : Failures.call(files::listUsableKeys)) {
      Header header = key.startsWith(PeriodicStates.KEY_PREFIX) ? files.readHeader(key) : null;
      if (header != null) {
        agesByKey.put(key, countLackingCounters(header.version, version));
      }
    }
    return agesByKey;
  }

  private synchronized Set<String> listKeptKeys(Set<String> pinnedKeys) {
    Set<String> keys = new HashSet<>(pinnedKeys);
    keys.addAll(openStates.keySet());
    return keys;
  }

  private TableStore writeTables(Version version, History history) throws IOException {
    checkOpen();
    DocumentSnapshot present = history.present();
    TableStore checkpoint = (TableStore) present.getStore();
    boolean isPresent =
        history.isComplete() && present.getVersion().getDigest() == version.getDigest();
    TableStore store = isPresent ? checkpoint : selectBase(version, history);
    AtomicLong fileNumbers = new AtomicLong(createFileNumber());
    disk.createDirectory();
    TableStore base = files.copyTables(store, checkpoint.listTables(), fileNumbers);
    return isPresent
        ? new CheckpointWriter(disk, fileNumbers).writeNodes(base, present)
        : replayEdits(base, selectEdits(history, base, version), fileNumbers);
  }

  private TableStore replayEdits(TableStore base, EditBatches batches, AtomicLong fileNumbers)
      throws IOException {
    if (batches.countCounters() > MAX_INTERNAL_COUNTER_COUNT && !batches.hasGap()) {
      long fileNumber = createFileNumber();
      String key = ExternalReplay.formatKey(fileNumber);
      files.commitStore(key, base);
      boolean hasSucceeded =
          launcher.runProcess(output -> ExternalReplay.writeInput(output, fileNumber, batches));
      TableStore store = hasSucceeded ? files.openStore(key) : null;
      if (store != null) {
        StateFiles.closeDescriptors(base.listTables());
        return store;
      }
    }
    TableReplay replay = new TableReplay(disk, fileNumbers, base);
    batches.replayDifferences(replay::applyEdits, replay::mergeComposition);
    return replay.writeTables();
  }

  /** With random numbers, a file of another copy of this directory cannot replace a table. */
  private long createFileNumber() {
    return random.nextLong(1L << 60);
  }

  private TableStore selectBase(Version version, History history) throws IOException {
    for (Base base : listBases(version, history)) {
      TableStore store = base.opener.get();
      if (store != null) {
        return store;
      }
    }
    throw History.createUnavailable();
  }

  /** Returns the empty state, and the stored ones from which a replay may start. */
  private List<Base> listStoredBases() throws IOException {
    List<Base> bases =
        new ArrayList<>(List.of(new Base(new Header(new SiteTable()), () -> TableStore.EMPTY)));
    List<String> suspectKeys = files.listSuspectKeys();
    for (String key : files.listUsableKeys()) {
      Header stored = suspectKeys.contains(key) ? null : files.readHeader(key);
      if (stored != null) {
        bases.add(new Base(stored, () -> files.openStore(key)));
      }
    }
    return bases;
  }

  private static boolean leadsTo(Header base, Version version, History history) {
    return countLackingCounters(version, base.version) == 0
        && history.edits().hasDifferences(base.version, version);
  }

  /** Returns the states from which a replay reaches {@code version}, the nearest first. */
  private List<Base> listBases(Version version, History history) throws IOException {
    List<Base> bases = listStoredBases();
    TableStore checkpoint = (TableStore) history.present().getStore();
    Document document = StateFiles.openDocument(checkpoint);
    if (document.isComplete()) {
      bases.add(new Base(document.header, () -> checkpoint));
    }
    bases.removeIf(base -> !leadsTo(base.header, version, history));
    bases.sort(
        Comparator.comparingLong(
            base -> -countLackingCounters(FixedVersion.EMPTY, base.header.version)));
    return bases;
  }

  /**
   * Returns how many counters of {@code other} are not in {@code version}, without a map of sites.
   */
  private static long countLackingCounters(Version version, Version other) {
    long[] counterCount = {0};
    other.forEachSite(
        (site, counter) -> counterCount[0] += Math.max(0, counter - version.getCounter(site)));
    return counterCount[0];
  }

  private EditBatches selectEdits(History history, TableStore base, Version version) {
    return new EditBatches(
        history.edits(), StateFiles.openDocument(base).getVersion(), version, this::checkOpen);
  }

  private void checkOpen() {
    if (isClosed) {
      throw new StorageException(StorageException.Code.CLOSED, "the peer is stopping");
    }
  }
}
