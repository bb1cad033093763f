package keel.storage.past;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import keel.core.Conflict;
import keel.core.Difference;
import keel.core.DocumentView;
import keel.core.Edit;
import keel.core.EditRange;
import keel.core.FixedVersion;
import keel.core.HistoryPart;
import keel.core.Id;
import keel.core.InvalidOperationException;
import keel.core.NodeContent;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.Position;
import keel.core.Release;
import keel.core.ReleasedContent;
import keel.core.Version;
import keel.core.codec.Composer;
import keel.simulateddisk.MemoryDisk;
import keel.storage.CompositionPolicy;
import keel.storage.Fixtures;
import keel.storage.Replica;
import keel.storage.StorageException;
import keel.storage.TestRuntime;
import keel.storage.composition.CompositionCodec;
import keel.storage.disk.Disk;
import keel.storage.file.Failures;
import keel.testing.ExpectedToFail;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StateCacheTest {
  private record Expected(Version version, List<String> nodes, List<Conflict> conflicts) {
    Expected(DocumentView view) {
      this(FixedVersion.copyOf(view.getVersion()), Fixtures.dump(view), view.listConflicts());
    }

    void assertMatches(PastState state) {
      assertThat(Fixtures.dump(state.createSnapshot())).isEqualTo(nodes);
      assertThat(state.createSnapshot().listConflicts()).isEqualTo(conflicts);
    }
  }

  private final TestRuntime runtime = new TestRuntime(1);
  private final Replica origin = Fixtures.createAndOpen(runtime, new MemoryDisk());
  private final MemoryDisk disk = new MemoryDisk();

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void rebuildsEachStateThatAnyPeerHad(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<Replica> peers = List.of(origin, joinWithHistory(), joinWithHistory());
    List<Expected> states = new ArrayList<>();
    for (int step = 0; step < 300; step++) {
      Replica peer = peers.get(random.nextInt(3));
      editRandomly(peer, random);
      switch (random.nextInt(25)) {
        case 0 -> Fixtures.sendEdits(runtime, peer, peers.get(random.nextInt(3)));
        case 1 -> runtime.await(peer.writeCheckpoint());
        case 2 -> states.add(random.nextInt(states.size() + 1), new Expected(peer.getDocument()));
        default -> {}
      }
    }
    peers.forEach(source -> peers.forEach(target -> Fixtures.sendEdits(runtime, source, target)));

    assertThat(states).anyMatch(state -> !state.conflicts.isEmpty());
    for (Replica peer : peers) {
      StateCache cache = openCache(new MemoryDisk());
      for (Expected state : states) {
        state.assertMatches(cache.replayOnHeap(state.version, captureHistory(peer)));
        state.assertMatches(buildState(cache, "s" + states.indexOf(state), state, peer));
      }
    }
  }

  @Test
  void refusesAStateUntilItsHistoryArrives() {
    Expected state = createOldState();
    Replica joiner = Fixtures.join(runtime, origin, new MemoryDisk());
    StateCache cache = openCache(disk);

    Fixtures.assertFails(
        StorageException.Code.HISTORY_UNAVAILABLE,
        "lacks",
        () -> buildState(cache, "a", state, joiner));
    Fixtures.assertFails(
        StorageException.Code.HISTORY_UNAVAILABLE,
        "lacks",
        () -> openCache(disk).findDatedVersion(captureHistory(joiner), runtime.nowMillis - 1));
    assertThat(disk.listFiles()).isEmpty();

    fetchHistory(joiner);
    state.assertMatches(buildState(cache, "a", state, joiner));
  }

  @Test
  void releaseInACompositionIsListedAtOnceAndRebuiltWithItsHistory() {
    runtime.compositionPolicy = new CompositionPolicy(4, 0, 1 << 20, 2000);
    Replica issuer = joinWithHistory();
    Fixtures.saveInserts(runtime, issuer, 5);
    Expected state = new Expected(issuer.getDocument());
    Fixtures.save(
        runtime,
        issuer,
        new Operation.IssueRelease(
            "B",
            runtime.nowMillis,
            state.version,
            "0f".repeat(32),
            3,
            History.compressContent(ReleasedContent.EMPTY),
            Set.of()));
    Fixtures.save(runtime, issuer, new Operation.Delete(Fixtures.getChapter(issuer, 0)));
    EditRange missing = new EditRange(origin.getSendableVersion(), issuer.getSendableVersion());
    Difference difference = runtime.await(issuer.readDifference(missing, false, true).readNext());
    runtime.await(origin.mergeComposition(((Difference.Composition) difference).bytes()));

    Release release = issuer.getDocument().getReleases().getRelease("B");
    assertThat(origin.getDocument().getReleases().listAll()).containsExactly(release);
    assertThat(captureHistory(origin).findVersion(release)).isNull();

    EditRange gap = origin.listHistoryGaps().getFirst();
    runtime.await(
        origin.appendHistory(Fixtures.readAll(runtime, issuer.readEdits(gap.from(), gap.to()))));
    History history = captureHistory(origin);
    state.assertMatches(
        openCache(disk).buildState("a", history.readVersion(release), history, _ -> {}, Set.of()));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void rebuildsEachLaterStateAcrossCompositionsWhoseHistoryIsLost(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Replica laptop = joinWithHistory();
    List<Expected> states = new ArrayList<>();
    for (int round = 0; round < 6; round++) {
      Fixtures.sendEdits(runtime, origin, laptop);
      for (int count = 0; count < 5; count++) {
        editRandomly(laptop, random);
        editRandomly(origin, random);
      }
      List<Edit> lost = Fixtures.readMissing(runtime, laptop, origin.getSendableVersion());
      runtime.await(
          origin.mergeComposition(CompositionCodec.compress(Composer.composeEdits(lost)).bytes()));
      editRandomly(origin, random);
      states.add(new Expected(origin.getDocument()));
      laptop = Fixtures.join(runtime, origin, new MemoryDisk());
      editRandomly(origin, random);
      runtime.await(origin.writeCheckpoint());
    }

    assertThat(origin.hasHistory()).isFalse();
    for (Expected state : states) {
      state.assertMatches(buildState(openCache(new MemoryDisk()), "a", state, origin));
      state.assertMatches(
          openCache(new MemoryDisk()).replayOnHeap(state.version, captureHistory(origin)));
    }
  }

  @Test
  void joinerWithALastingGapRebuildsALaterStateThatItsCheckpointHasPassed() {
    Replica joiner = Fixtures.join(runtime, origin, new MemoryDisk());
    StateCache cache = openCache(disk);
    cache.storeGapState(captureHistory(joiner), Long.MAX_VALUE);
    Fixtures.saveInserts(runtime, joiner, 1);
    Expected state = new Expected(joiner.getDocument());
    Fixtures.saveInserts(runtime, joiner, 1);
    runtime.await(joiner.writeCheckpoint());
    cache.storeGapState(captureHistory(joiner), Long.MAX_VALUE);

    assertThat(cache.listKeys()).hasSize(1);
    state.assertMatches(buildState(cache, "a", state, joiner));
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/later-release-unreadable-after-lost-history.md",
      symptom = "lacks some of the history")
  void joinerRebuildsAStateBetweenLostHistoryAndItsJoin() {
    Replica laptop = joinWithHistory();
    Fixtures.saveInserts(runtime, laptop, 2);
    List<Edit> lost = Fixtures.readMissing(runtime, laptop, origin.getSendableVersion());
    runtime.await(
        origin.mergeComposition(CompositionCodec.compress(Composer.composeEdits(lost)).bytes()));
    Expected state = new Expected(origin.getDocument());
    Fixtures.saveInserts(runtime, origin, 1);
    Replica joiner = Fixtures.join(runtime, origin, new MemoryDisk());
    Replica.HistoryCursor cursor = origin.readStoredEdits(joiner.listHistoryGaps().getFirst());
    for (HistoryPart part = runtime.await(cursor.readPart(1 << 20));
        !part.edits().isEmpty();
        part = runtime.await(cursor.readPart(1 << 20))) {
      runtime.await(joiner.splitHistoryGaps(part));
      runtime.await(joiner.appendHistory(part.edits()));
    }

    state.assertMatches(buildState(openCache(disk), "a", state, joiner));
  }

  @Test
  void needsNoHistoryBehindItsCheckpointOrAStoredState() {
    Replica joiner = Fixtures.join(runtime, origin, new MemoryDisk());
    StateCache cache = openCache(disk);
    for (String key : List.of("a", "b")) {
      Fixtures.saveInserts(runtime, joiner, 2);
      Expected state = new Expected(joiner.getDocument());
      Fixtures.saveInserts(runtime, joiner, 2);
      if (key.equals("b")) {
        runtime.await(joiner.writeCheckpoint());
      }
      buildState(cache, key, state, joiner);
      state.assertMatches(openCache(disk).findState(key));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void longReplayIsExternalAndRepeatedIfItsInputIsCut(int lostByteCount) {
    Fixtures.save(
        runtime,
        origin,
        new Operation.Splice(Fixtures.getChapter(origin, 0), 0, 0, "x".repeat(60_000), null));
    Expected state = createOldState();
    List<Boolean> outcomes = new ArrayList<>();
    ExternalReplay.Launcher launcher =
        producer -> {
          ByteArrayOutputStream output = new ByteArrayOutputStream();
          Failures.run(() -> producer.accept(output));
          InputStream input =
              new ByteArrayInputStream(output.toByteArray(), 0, output.size() - lostByteCount);
          outcomes.add(catchThrowable(() -> ExternalReplay.replayInput(disk, input)) == null);
          return outcomes.getLast();
        };
    StateCache cache = new StateCache(disk, runtime.random, launcher);

    state.assertMatches(buildState(cache, "a", state, origin));
    assertThat(outcomes).containsExactly(lostByteCount == 0);
    assertThat(cache.listKeys()).containsExactly("a");
  }

  @Test
  void storesNoStateThatTheVerifierRejects() {
    Expected state = createOldState();
    StateCache cache = openCache(disk);
    assertThatThrownBy(
            () ->
                cache.buildState(
                    "a",
                    state.version,
                    captureHistory(origin),
                    _ -> {
                      throw new IllegalStateException("mismatch");
                    },
                    Set.of("a")))
        .hasMessage("mismatch");
    assertThat(cache.findState("a")).isNull();
    assertThat(disk.listFiles()).isEmpty();
  }

  @Test
  void rebuildsAStateWithAnyDamagedFile() throws IOException {
    Expected state = createOldState();
    buildState(openCache(disk), "a", state, origin);
    for (String name : disk.listFiles()) {
      MemoryDisk damaged = disk.copyAfterKill();
      damaged.flipBit(name, 200);
      StateCache cache = openCache(damaged);
      assertThat(cache.findState("a")).as(name).isNull();
      buildState(cache, "a", state, origin);
      state.assertMatches(openCache(damaged).findState("a"));
    }
  }

  @Test
  void powerLossAtAnyStepLeavesTheWholeStateOrNone() {
    Expected state = createOldState();
    for (int stepCount = 0; ; stepCount++) {
      MemoryDisk crashing = new MemoryDisk();
      crashing.crashAfterSteps(stepCount);
      Throwable failure = catchThrowable(() -> buildState(openCache(crashing), "a", state, origin));
      StateCache cache = openCache(crashing.copyAfterPowerLoss(runtime.random));
      PastState stored = cache.findState("a");
      state.assertMatches(stored != null ? stored : buildState(cache, "a", state, origin));
      if (failure == null) {
        assertThat(stepCount).isPositive();
        assertThat(stored).isNotNull();
        return;
      }
    }
  }

  @Test
  void keepsPinnedAndRecentStatesOnly() {
    StateCache cache = openCache(disk);
    Expected pinned = createOldState();
    buildState(cache, "pinned", pinned, origin);
    for (int index = 0; index < 6; index++) {
      buildState(cache, "s" + index, createOldState(), origin);
    }
    assertThat(cache.listKeys()).containsExactly("pinned", "s2", "s3", "s4", "s5");
    pinned.assertMatches(cache.findState("pinned"));
  }

  @Test
  void statesOfThePresentShareAnUnchangedMemoryArea() throws IOException {
    Fixtures.save(runtime, origin, new Operation.Delete(Fixtures.getChapter(origin, 1)));
    runtime.await(origin.writeCheckpoint());
    StateCache cache = openCache(disk);
    List<Expected> states = new ArrayList<>();
    for (int index = 0; index < 3; index++) {
      Fixtures.saveInserts(runtime, origin, 2);
      states.add(new Expected(origin.getDocument()));
      buildState(cache, "s" + index, states.getLast(), origin);
    }
    List<String> segmentNames =
        disk.listFiles().stream().filter(name -> name.endsWith(".memory")).toList();
    assertThat(segmentNames).hasSize(1);
    for (int index = 0; index < 3; index++) {
      states.get(index).assertMatches(openCache(disk).findState("s" + index));
    }

    disk.flipBit(segmentNames.getFirst(), 8 * 20);
    Fixtures.saveInserts(runtime, origin, 1);
    Expected latest = new Expected(origin.getDocument());
    buildState(cache, "s3", latest, origin);
    latest.assertMatches(openCache(disk).findState("s3"));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void periodicStatesAreFewAndChangeNoDate(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Replica laptop = joinWithHistory();
    StateCache cache =
        new StateCache(disk.mount(), runtime.random.split(), _ -> false, new PeriodicStates(40));
    List<Long> times = new ArrayList<>();
    for (int step = 0; step < 60; step++) {
      // Clocks are up to two minutes behind, and the laptop's edits arrive late.
      long trueMillis = runtime.nowMillis += 30_000;
      for (int index = 0; index < 5; index++) {
        runtime.nowMillis = trueMillis - random.nextInt(3) * 60_000L;
        editRandomly(random.nextInt(4) == 0 ? laptop : origin, random);
      }
      runtime.nowMillis = trueMillis;
      times.add(trueMillis);
      if (step % 7 == 0) {
        Fixtures.sendEdits(runtime, laptop, origin);
        Fixtures.sendEdits(runtime, origin, laptop);
      }
      runtime.await(origin.writeCheckpoint());
      cache.storePeriodicState(captureHistory(origin), Long.MAX_VALUE);
    }
    assertThat(cache.listKeys()).hasSizeBetween(2, 4);

    History history = captureHistory(origin);
    for (long timeMillis : times.subList(30, 60)) {
      DatedVersion actual = cache.findDatedVersion(history, timeMillis);
      DatedVersion expected = DatedVersion.findVersion(history, timeMillis, FixedVersion.EMPTY);
      assertThat(actual.version().getDigest()).isEqualTo(expected.version().getDigest());
      assertThat(actual.isAmbiguous()).isEqualTo(expected.isAmbiguous());
      new Expected(
              openCache(new MemoryDisk())
                  .replayOnHeap(expected.version(), history)
                  .createSnapshot())
          .assertMatches(cache.replayOnHeap(actual.version(), history));
    }
  }

  @Test
  void periodicStateNeedsEnoughEditsAndSpace() {
    StateCache cache =
        new StateCache(disk.mount(), runtime.random.split(), _ -> false, new PeriodicStates(40));
    cache.storePeriodicState(captureHistory(origin), Long.MAX_VALUE);
    Fixtures.saveInserts(runtime, origin, 50);
    runtime.await(origin.writeCheckpoint());
    cache.storePeriodicState(captureHistory(origin), 100);
    assertThat(cache.listKeys()).isEmpty();

    cache.storePeriodicState(captureHistory(origin), Long.MAX_VALUE);
    Fixtures.saveInserts(runtime, origin, 1);
    runtime.await(origin.writeCheckpoint());
    cache.storePeriodicState(captureHistory(origin), Long.MAX_VALUE);
    assertThat(cache.listKeys()).hasSize(1);
  }

  @Test
  void dateIncludesAnEarlyEditThatArrivesLate() {
    Replica laptop = joinWithHistory();
    long timeMillis = runtime.nowMillis += 1000;
    Fixtures.saveInserts(runtime, laptop, 2);
    runtime.nowMillis++;
    Fixtures.saveInserts(runtime, origin, 2);
    DatedVersion before = openCache(disk).findDatedVersion(captureHistory(origin), timeMillis);
    long expectedDigest = laptop.getDocument().getVersion().getDigest();
    assertThat(before.version().getDigest()).isNotEqualTo(expectedDigest);

    Fixtures.sendEdits(runtime, laptop, origin);
    assertThat(
            before
                .updateVersion(
                    captureHistory(origin),
                    () -> openCache(disk).findDatedVersion(captureHistory(origin), timeMillis))
                .version()
                .getDigest())
        .isEqualTo(expectedDigest);
  }

  @Test
  void stateThatARejoinKeepsIsNoBaseOfAReplay() {
    Replica joiner = Fixtures.join(runtime, origin, new MemoryDisk());
    StateCache cache = openCache(disk);
    Expected expected = new Expected(joiner.getDocument());
    buildState(cache, "a", expected, joiner);
    buildState(cache, "b", expected, joiner);
    Fixtures.saveInserts(runtime, joiner, 1);
    Version later = joiner.getDocument().copyVersion();
    Fixtures.saveInserts(runtime, joiner, 1);
    runtime.await(joiner.writeCheckpoint());
    assertThat(cache.canBuild(later, captureHistory(joiner))).isTrue();

    cache.discardStates(List.of("a"));

    MemoryDisk backup = new MemoryDisk();
    cache.copyStates(cache.listKeys(), backup);
    for (StateCache reopened : List.of(openCache(disk), openCache(backup))) {
      assertThat(reopened.listKeys()).containsExactly("a");
      expected.assertMatches(reopened.findState("a"));
      assertThat(reopened.canBuild(later, captureHistory(joiner))).isFalse();
    }
  }

  @Test
  void dateIsNotShiftedByOneFastOrSlowClock() {
    long timeMillis = runtime.nowMillis + 1000;
    long yearMillis = Duration.ofDays(365).toMillis();
    saveAt(timeMillis + yearMillis, 1);
    saveAt(timeMillis, 5);
    long expectedDigest = origin.getDocument().getVersion().getDigest();
    saveAt(timeMillis + 1, 5);
    saveAt(timeMillis - yearMillis, 1);

    assertThat(
            openCache(disk)
                .findDatedVersion(captureHistory(origin), timeMillis)
                .version()
                .getDigest())
        .isEqualTo(expectedDigest);
  }

  @Test
  void typingOnOneSlowClockDoesNotOutvoteTwoDevices() {
    Replica second = joinWithHistory();
    Replica slow = joinWithHistory();
    long timeMillis = runtime.nowMillis + 1000;
    long expectedDigest = origin.getDocument().getVersion().getDigest();
    saveAt(timeMillis + 1000, 1);
    Fixtures.saveInserts(runtime, second, 1);
    List.of(origin, second).forEach(peer -> Fixtures.sendEdits(runtime, peer, slow));
    runtime.nowMillis -= Duration.ofDays(1).toMillis();
    Fixtures.saveInserts(runtime, slow, 10);
    Fixtures.sendEdits(runtime, slow, origin);
    assertThat(
            openCache(disk)
                .findDatedVersion(captureHistory(origin), timeMillis)
                .version()
                .getDigest())
        .isEqualTo(expectedDigest);
  }

  @Test
  @ExpectedToFail(
      value = "of two devices, the one with more edits decides the date",
      symptom = "expected: -?\\d{12,}L but was")
  void typingOnOneSlowClockDoesNotOutvoteOneDevice() {
    Replica slow = joinWithHistory();
    long timeMillis = runtime.nowMillis + 1000;
    long expectedDigest = origin.getDocument().getVersion().getDigest();
    saveAt(timeMillis + 1000, 1);
    Fixtures.sendEdits(runtime, origin, slow);
    runtime.nowMillis -= Duration.ofDays(1).toMillis();
    Fixtures.saveInserts(runtime, slow, 10);
    Fixtures.sendEdits(runtime, slow, origin);
    assertThat(
            openCache(disk)
                .findDatedVersion(captureHistory(origin), timeMillis)
                .version()
                .getDigest())
        .isEqualTo(expectedDigest);
  }

  @ParameterizedTest
  @CsvSource({
    "86400,10,false,true",
    "86400,1,false,true",
    "86400,10,true,false",
    "5,10,false,false"
  })
  void dateIsAmbiguousIfNoMajorityDecidesBetweenClocks(
      int skewSeconds, int slowEditCount, boolean hasThirdAuthor, boolean expectedAmbiguity) {
    Replica third = joinWithHistory();
    Replica slow = joinWithHistory();
    long timeMillis = runtime.nowMillis + 1000;
    saveAt(timeMillis + 1000, 3);
    Fixtures.saveInserts(runtime, third, hasThirdAuthor ? 1 : 0);
    List.of(origin, third).forEach(peer -> Fixtures.sendEdits(runtime, peer, slow));
    runtime.nowMillis -= skewSeconds * 1000L;
    Fixtures.saveInserts(runtime, slow, slowEditCount);
    Fixtures.sendEdits(runtime, slow, origin);

    DatedVersion dated = openCache(disk).findDatedVersion(captureHistory(origin), timeMillis);

    assertThat(dated.isAmbiguous()).isEqualTo(expectedAmbiguity);
    assertThat(
            dated
                .updateVersion(
                    captureHistory(origin),
                    () -> openCache(disk).findDatedVersion(captureHistory(origin), timeMillis))
                .isAmbiguous())
        .isEqualTo(expectedAmbiguity);
  }

  @Test
  void offlineEditsAfterAFastClockAreDatedByTheirOwnClocks() {
    Replica laptop = joinWithHistory();
    Replica fast = joinWithHistory();
    long timeMillis = runtime.nowMillis + 1000;
    runtime.nowMillis += Duration.ofDays(1).toMillis();
    Fixtures.saveInserts(runtime, fast, 20);
    List.of(origin, laptop).forEach(peer -> Fixtures.sendEdits(runtime, fast, peer));
    runtime.nowMillis = timeMillis;
    Fixtures.saveInserts(runtime, laptop, 5);
    Expected expected = new Expected(laptop.getDocument());
    saveAt(timeMillis + 1000, 5);
    Fixtures.sendEdits(runtime, laptop, origin);
    History history = captureHistory(origin);
    expected.assertMatches(
        openCache(disk)
            .replayOnHeap(
                openCache(disk).findDatedVersion(history, timeMillis).version(), history));
  }

  @Test
  void damageToAnOpenStateIsNoticedAfterMaintenance(@TempDir Path directory) throws IOException {
    assertDamageIsNoticed(directory, /* runsMaintenance= */ true);
  }

  @Test
  void damageToAnOpenStateIsNoticedAtOnce(@TempDir Path directory) throws IOException {
    assertDamageIsNoticed(directory, /* runsMaintenance= */ false);
  }

  private void assertDamageIsNoticed(Path directory, boolean runsMaintenance) throws IOException {
    Id chapter = Fixtures.getChapter(origin, 0);
    Fixtures.save(runtime, origin, new Operation.Relabel(chapter, "50 Nm"));
    StateCache cache = new StateCache(Disk.forDirectory(directory), runtime.random, _ -> false);
    PastState state = buildState(cache, "a", new Expected(origin.getDocument()), origin);
    // Enough lookups that the table reads its mapping.
    Runnable reader =
        () -> {
          for (int count = 0; count < 10_000; count++) {
            assertThat(state.createSnapshot().getNode(chapter).label()).isEqualTo("50 Nm");
          }
        };
    reader.run();
    for (String name : Disk.forDirectory(directory).listFiles()) {
      Path file = directory.resolve(name);
      Files.writeString(
          file,
          Files.readString(file, ISO_8859_1).replace("50 Nm", "70 Nm"),
          ISO_8859_1,
          StandardOpenOption.WRITE);
    }
    if (runsMaintenance) {
      cache.runMaintenance();
    }
    assertThatThrownBy(reader::run).isInstanceOf(StorageException.class);
  }

  private void saveAt(long timeMillis, int editCount) {
    runtime.nowMillis = timeMillis;
    Fixtures.saveInserts(runtime, origin, editCount);
  }

  /** Returns a state that is older than the checkpoint of {@link #origin}. */
  private Expected createOldState() {
    Fixtures.saveInserts(runtime, origin, 3);
    Expected state = new Expected(origin.getDocument());
    Fixtures.saveInserts(runtime, origin, 3);
    runtime.await(origin.writeCheckpoint());
    return state;
  }

  private void editRandomly(Replica peer, SplittableRandom random) {
    List<NodeView> nodes = new ArrayList<>();
    peer.getDocument().walkSubtree(peer.getDocument().getRootId(), (node, _) -> nodes.add(node));
    NodeView node = nodes.get(random.nextInt(1, Math.min(12, nodes.size())));
    Id other = nodes.get(random.nextInt(nodes.size())).id();
    int offset = random.nextInt(node.text().length() + 1);
    Operation operation =
        switch (nodes.size() < 15 ? 0 : random.nextInt(10)) {
          case 0, 1 ->
              new Operation.Insert(other, Position.LAST, NodeContent.of("para", "", "Set 5 Nm"));
          case 2 -> new Operation.Delete(node.id());
          case 3 -> new Operation.Move(node.id(), other, Position.LAST);
          case 4 -> new Operation.Relabel(node.id(), "L" + random.nextInt(100));
          case 5 -> new Operation.SplitText(node.id(), offset, null);
          case 6 -> new Operation.JoinText(node.id(), nodes.get(nodes.indexOf(node) - 1).id());
          default ->
              new Operation.Splice(
                  node.id(), offset, Math.min(2, node.text().length() - offset), "7", null);
        };
    runtime.nowMillis += 20_000;
    try {
      Fixtures.save(runtime, peer, operation);
    } catch (InvalidOperationException ignored) {
      // A cycle, or a join of nodes that are not adjacent.
    }
  }

  private Replica joinWithHistory() {
    Replica joiner = Fixtures.join(runtime, origin, new MemoryDisk());
    fetchHistory(joiner);
    return joiner;
  }

  private void fetchHistory(Replica joiner) {
    runtime.await(joiner.appendHistory(Fixtures.readMissing(runtime, origin, FixedVersion.EMPTY)));
  }

  private StateCache openCache(MemoryDisk cacheDisk) {
    return new StateCache(cacheDisk.mount(), runtime.random.split(), _ -> false);
  }

  private static History captureHistory(Replica peer) {
    return new History(peer.getDocument(), peer.getStoredEdits());
  }

  private static PastState buildState(StateCache cache, String key, Expected state, Replica peer) {
    return cache.buildState(key, state.version, captureHistory(peer), _ -> {}, Set.of("pinned"));
  }
}
