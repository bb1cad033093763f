package keel.storage;

import static keel.storage.Fixtures.assertVerifies;
import static keel.storage.Fixtures.dump;
import static keel.storage.Fixtures.getChapter;
import static keel.storage.Fixtures.readChunks;
import static keel.storage.Fixtures.save;
import static keel.storage.Fixtures.saveInserts;
import static keel.storage.Fixtures.sendChunks;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.InstanceOfAssertFactories.type;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import keel.core.ArchiveUnavailableException;
import keel.core.Difference;
import keel.core.Edit;
import keel.core.EditRange;
import keel.core.EmptyNodeStore;
import keel.core.FixedVersion;
import keel.core.Id;
import keel.core.MalformedDataException;
import keel.core.NodeContent;
import keel.core.Operation;
import keel.core.Position;
import keel.core.Version;
import keel.core.codec.Composer;
import keel.core.document.Document;
import keel.simulateddisk.MemoryDisk;
import keel.storage.composition.CompositionCodec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CompositionTest {
  private TestRuntime runtime = createRuntime(1);
  private final MemoryDisk originDisk = new MemoryDisk();
  private final MemoryDisk laptopDisk = new MemoryDisk();
  private Replica origin = Fixtures.createAndOpen(runtime, originDisk);

  @Test
  void fewEditsTravelAsTheyAreAndLeaveNoGap() {
    Replica laptop = joinWithHistory(origin, laptopDisk);
    saveInserts(runtime, origin, 3);

    assertThat(catchUp(origin, laptop)).singleElement().isInstanceOf(Difference.Edits.class);
    assertThat(laptop.listHistoryGaps()).isEmpty();
  }

  @Test
  void longCatchUpKeepsBoundedRecordsOnTheHeap() {
    List<Integer> maxChangedCounts = new ArrayList<>();
    for (int editCount : List.of(600, 2400)) {
      Replica source = Fixtures.createAndOpen(runtime, new MemoryDisk());
      MemoryDisk disk = new MemoryDisk();
      runtime.await(joinWithHistory(source, disk).close());
      Replica laptop =
          Fixtures.openDirectory(disk)
              .open(
                  runtime.createEnvironment(
                      new CheckpointPolicy(8000, 1 << 20, 8000, 20_000, 4000)));
      List<CompletableFuture<Void>> merges = new ArrayList<>();
      saveInserts(runtime, source, editCount);
      Fixtures.readMissing(runtime, source, laptop.getSendableVersion()).stream()
          .gather(Gatherers.windowFixed(20))
          .map(edits -> CompositionCodec.compress(Composer.composeEdits(edits)).bytes())
          .forEach(bytes -> merges.add(laptop.mergeComposition(bytes)));
      // Its first step is queued behind all merges.
      CompletableFuture<Void> checkpoint = laptop.writeCheckpoint();
      int maxChangedCount = 0;
      while (runtime.runTask()) {
        maxChangedCount = Math.max(maxChangedCount, laptop.getDocument().getChangedNodeCount());
      }
      assertThat(merges).allMatch(merge -> merge.state() == Future.State.SUCCESS);
      assertThat(checkpoint).isCompleted();
      assertSameState(laptop, source);
      assertSameState(Fixtures.open(runtime, disk.copyAfterKill()), source);
      maxChangedCounts.add(maxChangedCount);
    }
    assertThat(maxChangedCounts.getLast()).isLessThan(2 * maxChangedCounts.getFirst());
  }

  @Test
  void liveTrafficTravelsAsEditsAndABacklogOfTheSameSizeComposed() {
    runtime.compositionPolicy = CompositionPolicy.DEFAULT;
    Replica source = joinWithHistory(origin, new MemoryDisk());
    saveInserts(runtime, source, 300);
    assertThat(catchUp(source, origin)).singleElement().isInstanceOf(Difference.Edits.class);

    saveInserts(runtime, source, 150);
    runtime.nowMillis += 60_000;
    saveInserts(runtime, source, 150);
    assertThat(catchUp(source, origin)).singleElement().isInstanceOf(Difference.Composition.class);
  }

  @Test
  void relaysTheSmallBacklogsOfSeveralLaptopsAsOne() {
    Replica receiver = joinWithHistory(origin, laptopDisk);
    List<Replica> laptops =
        Stream.generate(() -> joinWithHistory(origin, new MemoryDisk())).limit(3).toList();
    for (Replica laptop : laptops) {
      saveInserts(runtime, laptop, 6);
      catchUp(laptop, origin);
    }

    assertThat(catchUp(origin, receiver)).extracting(Difference::editCount).containsExactly(18);
    assertSameState(receiver, origin);
    laptops.forEach(laptop -> fetchHistory(laptop, origin));
    fetchHistory(origin, receiver);
    assertThat(receiver.listHistoryGaps()).isEmpty();
  }

  @Test
  void failedMergeAlsoFailsTheMergesThatWaitBehindIt() {
    Replica laptop = joinWithHistory(origin, laptopDisk);
    saveInserts(runtime, origin, 20);
    byte[] valid =
        ((Difference.Composition) readDifference(origin, laptop.getSendableVersion()).getFirst())
            .bytes();

    CompletableFuture<Void> malformed = laptop.mergeComposition(new byte[1000]);
    CompletableFuture<Void> waiting = laptop.mergeComposition(valid);
    assertThatThrownBy(() -> runtime.await(malformed)).isInstanceOf(MalformedDataException.class);
    assertThatThrownBy(() -> runtime.await(waiting)).hasMessageContaining("an earlier merge");
    assertThat(laptop.listHistoryGaps()).isEmpty();

    runtime.await(laptop.mergeComposition(valid));
    assertSameState(laptop, origin);
  }

  @Test
  void waitingCompositionsShareAForkAndKeepTheirOwnGaps() {
    Replica laptop = joinWithHistory(origin, laptopDisk);
    int[] replacementCount = {0};
    laptop.addListener(
        new ReplicaListener() {
          @Override
          public void onDocumentReplaced() {
            replacementCount[0]++;
          }
        });

    mergeTogether(laptop, createOverlappingCompositions()).forEach(runtime::await);

    assertThat(replacementCount[0]).isEqualTo(1);
    assertThat(laptop.listHistoryGaps()).hasSize(4);
    assertSameState(laptop, origin);
    runtime.await(laptop.flush());
    assertSameState(Fixtures.open(runtime, laptopDisk.copyAfterKill()), origin);
    fetchHistory(origin, laptop);
    assertThat(laptop.listHistoryGaps()).isEmpty();
    assertVerifies(laptopDisk);
  }

  @Test
  void consecutiveCompositionsAreSentInOrderAndMergedAndReplayedTogether() {
    Replica laptop = joinWithHistory(origin, laptopDisk);
    saveInserts(runtime, origin, 600);
    List<byte[]> compositions = readCompositions(origin, laptop.getSendableVersion());
    assertThat(compositions).hasSizeGreaterThan(5);

    mergeTogether(laptop, compositions).forEach(runtime::await);
    saveInserts(runtime, laptop, 1);

    assertThat(laptop.listHistoryGaps()).hasSameSizeAs(compositions);
    assertSameState(Fixtures.open(runtime, laptopDisk.copyAfterKill()), laptop);
    catchUp(origin, laptop);
    catchUp(laptop, origin);
    assertSameState(laptop, origin);
  }

  @Test
  void editsBetweenTheTasksOfALongCommitSurviveAKillAndAreLoggedOnce() {
    Replica laptop = joinWithHistory(origin, laptopDisk);
    Version before = FixedVersion.copyOf(laptop.getSendableVersion());
    saveInserts(runtime, origin, 1500);
    List<Edit> overlapping = Fixtures.readMissing(runtime, origin, before).subList(0, 1);
    List<CompletableFuture<Void>> merges = mergeTogether(laptop, readCompositions(origin, before));
    List<CompletableFuture<EditReceipt>> saves = new ArrayList<>();
    int refusalCount = 0;
    long logCount = countLogs(laptopDisk);

    while (!merges.getLast().isDone()) {
      while (!runtime.ownerTasks.isEmpty()) {
        runtime.ownerTasks.remove().run();
      }
      for (int count = 0; count < 5; count++) {
        saves.add(Fixtures.submitInsert(laptop, "saved meanwhile", null));
      }
      if (countLogs(laptopDisk) > logCount && !merges.getLast().isDone()) {
        assertThatThrownBy(() -> laptop.appendRemoteEdits(overlapping))
            .isInstanceOf(ArchiveUnavailableException.class);
        refusalCount++;
        Document recovered =
            Fixtures.open(createRuntime(2), laptopDisk.copyAfterKill()).getDocument();
        assertThat(recovered.getNodeCount()).isGreaterThan(laptop.getDocument().getNodeCount());
      }
      if (!runtime.workerTasks.isEmpty()) {
        runtime.workerTasks.removeFirst().run();
      }
    }

    merges.forEach(runtime::await);
    saves.forEach(runtime::await);
    assertThat(refusalCount).isPositive();
    assertSameState(Fixtures.open(runtime, laptopDisk.copyAfterKill()), laptop);
    catchUp(origin, laptop);
    catchUp(laptop, origin);
    assertSameState(laptop, origin);
    fetchHistory(origin, laptop);
    assertThat(laptop.listHistoryGaps()).isEmpty();
    assertVerifies(laptopDisk);
  }

  @Test
  void refusedCompositionDoesNotFailThoseBeforeItInItsFork() {
    Replica laptop = joinWithHistory(origin, laptopDisk);
    List<byte[]> compositions = createOverlappingCompositions();

    List<CompletableFuture<Void>> merges =
        mergeTogether(laptop, List.of(compositions.getFirst(), compositions.getLast()));

    runtime.await(merges.getFirst());
    assertThatThrownBy(() -> runtime.await(merges.getLast()))
        .isInstanceOf(MalformedDataException.class);
    assertThat(laptop.listHistoryGaps()).hasSize(1);
  }

  @Test
  void diskThatFillsDuringABatchLeavesTheLoggedCompositionsVisible() {
    Replica laptop = joinWithHistory(origin, laptopDisk);
    List<byte[]> compositions = createOverlappingCompositions();
    laptopDisk.setCapacityBytes(laptopDisk.getUsedBytes() + (110 << 10));

    List<CompletableFuture<Void>> merges = mergeTogether(laptop, compositions);

    assertThatThrownBy(() -> merges.forEach(runtime::await)).isInstanceOf(StorageException.class);
    assertThat(laptop.listHistoryGaps()).hasSizeBetween(1, 3);
    laptopDisk.setCapacityBytes(Long.MAX_VALUE);
    runtime.await(laptop.flush());
    assertSameState(Fixtures.open(runtime, laptopDisk.copyAfterKill()), laptop);
    mergeTogether(laptop, compositions).forEach(runtime::await);
    assertSameState(laptop, origin);
  }

  @Test
  void createsNoCompositionForAPeerThatOnlyLags() {
    Replica laptop = joinWithHistory(origin, laptopDisk);
    Version before = FixedVersion.copyOf(origin.getSendableVersion());
    saveInserts(runtime, laptop, 6);
    saveInserts(runtime, origin, 200);
    catchUp(laptop, origin);
    saveInserts(runtime, origin, 100);

    DifferenceCursor cursor =
        origin.readDifference(new EditRange(before, origin.getSendableVersion()), false, false);
    List<Difference> steps =
        Stream.generate(() -> runtime.await(cursor.readNext()))
            .takeWhile(Objects::nonNull)
            .toList();
    assertThat(steps).extracting(Difference::editCount).containsExactly(200, 6, 100);
    assertThat(steps).filteredOn(Difference.Composition.class::isInstance).hasSize(1);
  }

  @Test
  void relaysTheBytesThatCameAlsoAfterARestartAndACheckpoint() {
    Replica laptop = joinWithHistory(origin, laptopDisk);
    Version before = FixedVersion.copyOf(laptop.getSendableVersion());
    saveInserts(runtime, origin, 20);
    byte[] expected = ((Difference.Composition) catchUp(origin, laptop).getFirst()).bytes();

    for (int restart = 0; restart < 3; restart++) {
      assertThat(readDifference(laptop, before))
          .extracting(step -> ((Difference.Composition) step).bytes())
          .containsExactly(expected);
      if (restart == 1) {
        runtime.await(laptop.writeCheckpoint());
      }
      runtime.await(laptop.close());
      laptop = Fixtures.open(runtime, laptopDisk);
    }
    assertSameState(laptop, origin);
  }

  @Test
  void servesKeptCompositionsAndComposesAgainWhenTheyAreLost() throws IOException {
    // maxEditBytes must hold all 45 inserts. A replica reads the policy when it opens.
    runtime.compositionPolicy = new CompositionPolicy(4, 0, 11 << 10, 50);
    runtime.await(origin.close());
    origin = Fixtures.open(runtime, originDisk);
    Replica laptop = joinWithHistory(origin, laptopDisk);
    for (int log = 0; log < 9; log++) {
      saveInserts(runtime, origin, 5);
      runtime.await(origin.writeCheckpoint());
    }
    List<String> kept =
        originDisk.listFiles().stream().filter(name -> name.endsWith(".composed")).toList();
    assertThat(kept).as("small neighbours are combined").hasSizeBetween(1, 5);

    for (String name : kept) {
      originDisk.deleteFile(name);
    }

    assertThat(catchUp(origin, laptop)).extracting(Difference::editCount).containsExactly(45);
    assertSameState(laptop, origin);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 15, 100})
  void backlogStartsWithSmallPartsAndGoesOnWithCombinedOnesThatDoNotOverlap(int heldEditCount) {
    // As by default, a piece has enough edits to stay beside its combinations.
    runtime.compositionPolicy = new CompositionPolicy(2, 0, 8 << 10, 50);
    runtime.await(origin.close());
    origin = Fixtures.open(runtime, originDisk);
    Replica laptop = joinWithHistory(origin, laptopDisk);
    saveInserts(runtime, origin, heldEditCount);
    catchUp(origin, laptop);
    for (int log = 0; log < 4; log++) {
      saveInserts(runtime, origin, 2500);
      runtime.await(origin.writeCheckpoint());
    }

    List<Integer> editCounts = catchUp(origin, laptop).stream().map(Difference::editCount).toList();

    assertThat(editCounts.stream().mapToInt(Integer::intValue).sum()).isBetween(10_000, 10_015);
    assertThat(editCounts.getFirst() * 5).isLessThan(Collections.max(editCounts));
    assertSameState(laptop, origin);
  }

  @Test
  void noEditsAreSentBetweenCompositions() {
    Replica receiver = joinWithHistory(origin, laptopDisk);
    for (Replica laptop :
        Stream.generate(() -> joinWithHistory(origin, new MemoryDisk())).limit(24).toList()) {
      saveInserts(runtime, laptop, 40);
      catchUp(laptop, receiver);
      saveInserts(runtime, laptop, 5);
      catchUp(laptop, origin); // The receiver holds most of it, so it is not composed again.
      saveInserts(runtime, origin, 1);
    }

    List<Difference> steps = catchUp(origin, receiver);

    assertThat(steps.subList(0, steps.size() - 1))
        .hasSizeGreaterThanOrEqualTo(3)
        .hasOnlyElementsOfType(Difference.Composition.class);
    assertSameState(receiver, origin);
  }

  /** A received composition of over 192 KB is a step of its own, and so ends the one before. */
  @Test
  void noEditsAreSentBetweenLargeCompositions() {
    runtime.compositionPolicy = new CompositionPolicy(4, 0, 4 << 20, 50);
    Replica source = Fixtures.createAndOpen(runtime, new MemoryDisk());
    Replica receiver = joinWithHistory(source, laptopDisk);
    for (Replica laptop :
        Stream.generate(() -> joinWithHistory(source, new MemoryDisk())).limit(12).toList()) {
      byte[] noise = new byte[6000];
      for (int count = 0; count < 40; count++) {
        runtime.random.nextBytes(noise);
        runtime.await(
            Fixtures.submitInsert(laptop, Base64.getEncoder().encodeToString(noise), null));
      }
      assertThat(catchUp(laptop, source))
          .singleElement(type(Difference.Composition.class))
          .matches(composition -> composition.bytes().length > 192 << 10);
      saveInserts(runtime, source, 1);
    }

    List<Difference> steps = catchUp(source, receiver);

    assertThat(steps.subList(0, steps.size() - 1))
        .hasSize(23)
        .hasOnlyElementsOfType(Difference.Composition.class);
    assertSameState(receiver, source);
  }

  @Test
  void savesGoOnWhileWorkersMerge() {
    Replica laptop = joinWithHistory(origin, laptopDisk);
    saveInserts(runtime, origin, 20);
    Difference.Composition backlog =
        (Difference.Composition) readDifference(origin, laptop.getSendableVersion()).getFirst();
    runtime.runAllTasks();
    CompletableFuture<Void> merged = laptop.mergeComposition(backlog.bytes());
    runtime.workerTasks.removeFirst().run();
    runtime.ownerTasks.remove().run();
    List<Runnable> blocks = List.copyOf(runtime.workerTasks);
    runtime.workerTasks.clear();

    saveInserts(runtime, laptop, 2);
    CompletableFuture<Void> checkpoint = laptop.writeCheckpoint();

    assertThat(merged).isNotDone();
    runtime.workerTasks.addAll(blocks);
    runtime.await(CompletableFuture.allOf(merged, checkpoint));
    catchUp(laptop, origin);
    assertSameState(laptop, origin);
    assertVerifies(laptopDisk);
  }

  @Test
  void savesGoOnWhileAWorkerBuildsALargeInsertWhichARetryDoesNotRepeat() {
    List<Operation> insert =
        List.of(
            new Operation.Insert(
                getChapter(origin, 0), Position.LAST, Fixtures.createManual(1, 98)));
    int nodeCount = origin.getDocument().getNodeCount();
    CompletableFuture<EditReceipt> first = origin.submitEdit("ada", insert, "key");
    Runnable build = runtime.workerTasks.removeFirst();

    saveInserts(runtime, origin, 2);
    CompletableFuture<EditReceipt> retry = origin.submitEdit("ada", insert, "key");
    build.run();

    assertThat(runtime.await(retry)).isEqualTo(runtime.await(first));
    assertThat(origin.getDocument().getNodeCount()).isEqualTo(nodeCount + 102);
    assertSameState(Fixtures.open(runtime, originDisk.copyAfterPowerLoss(runtime.random)), origin);
    save(runtime, origin, new Operation.Undo(first.join().edit()));
    assertThat(origin.getDocument().getNodeCount()).isEqualTo(nodeCount + 2);
  }

  @Test
  void localEditAfterACompositionSurvivesAnOldCopyWithoutAnotherPeer() throws IOException {
    Replica laptop = joinWithHistory(origin, laptopDisk);
    saveInserts(runtime, laptop, 1);
    runtime.await(laptop.close());
    MemoryDisk old = laptopDisk.copyAfterKill();
    laptop = Fixtures.open(runtime, laptopDisk);
    saveInserts(runtime, origin, 20);
    catchUp(origin, laptop);
    saveInserts(runtime, laptop, 1);

    for (int checkpointCount = 0; checkpointCount < 2; checkpointCount++) {
      MemoryDisk mixed = laptopDisk.copyAfterKill();
      for (String name : old.listFiles()) {
        mixed.copyFileFrom(old, name);
      }
      assertSameState(
          Fixtures.openDirectory(mixed).openOrRepair(runtime.createEnvironment()).replica(),
          laptop);
      runtime.await(laptop.writeCheckpoint());
    }
  }

  @Test
  void workersMergeALargeRemoteEditWhichLeavesNoGap() {
    Replica laptop = joinWithHistory(origin, laptopDisk);
    save(
        runtime,
        origin,
        new Operation.Insert(getChapter(origin, 0), Position.LAST, Fixtures.createManual(1, 98)));
    Difference.Edits step =
        (Difference.Edits) readDifference(origin, laptop.getSendableVersion()).getFirst();

    CompletableFuture<Void> merged = laptop.mergeLargeEdit(step.edits().getFirst());
    while (!merged.isDone()) {
      saveInserts(runtime, laptop, 1);
    }

    runtime.await(merged);
    catchUp(laptop, origin);
    runtime.await(laptop.flush());
    assertThat(laptop.listHistoryGaps()).isEmpty();
    assertSameState(Fixtures.open(runtime, laptopDisk.copyAfterPowerLoss(runtime.random)), origin);
    assertSameState(laptop, origin);
  }

  @Test
  void invalidCompositionChangesNoFile() {
    List<String> expected = originDisk.listFiles();

    assertThatThrownBy(() -> runtime.await(origin.mergeComposition(new byte[500])))
        .isInstanceOf(MalformedDataException.class);
    assertThat(originDisk.listFiles()).isEqualTo(expected);
  }

  @Test
  void joinerWithoutHistorySendsItsStateOnlyIfAsked() {
    Replica laptop = joinWithHistory(origin, laptopDisk);
    saveInserts(runtime, laptop, 2);
    save(runtime, origin, new Operation.Delete(getChapter(origin, 3)));
    Replica joiner = Fixtures.join(runtime, origin, new MemoryDisk());
    saveInserts(runtime, joiner, 2);
    assertThat(
            joiner.readDifference(
                new EditRange(laptop.getSendableVersion(), joiner.getSendableVersion()),
                false,
                true))
        .isNull();

    catchUp(joiner, laptop);
    catchUp(laptop, joiner);

    assertSameState(laptop, joiner);
    assertThat(laptop.getDocument().isComplete()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stepsOnUnfetchedNodesStayPendingAndBlockNothing(boolean restarts) throws IOException {
    Replica typist = joinWithHistory(origin, new MemoryDisk());
    Id chapter = getChapter(origin, 3);
    Id paragraph = origin.getDocument().getChildren(chapter).getFirst();
    save(runtime, origin, new Operation.Delete(chapter));
    Replica joiner = Fixtures.joinWithoutMemoryArea(runtime, origin, laptopDisk);
    List<byte[]> chunks = readChunks(runtime, origin);
    save(runtime, typist, new Operation.Splice(paragraph, 0, 0, "Late: ", null));
    save(
        runtime,
        typist,
        new Operation.Insert(chapter, Position.LAST, NodeContent.of("para", "", "New")));
    saveInserts(runtime, typist, 5);
    catchUp(typist, origin);

    catchUp(typist, joiner);

    assertThat(joiner.getDocument().getNodeCount()).isEqualTo(origin.getDocument().getNodeCount());
    runtime.await(joiner.writeCheckpoint());
    if (restarts) {
      runtime.await(joiner.close());
      joiner = Fixtures.open(runtime, laptopDisk);
      chunks = readChunks(runtime, origin);
    }
    sendChunks(runtime, chunks, joiner.receiveCheckpoint());
    assertThat(joiner.getDocument().getNode(paragraph).text()).startsWith("Late: ");
    assertSameState(joiner, origin);
    assertVerifies(laptopDisk);
  }

  @Test
  void incompleteStateIsNeverSentAndItsEditsFollowTheSource() throws IOException {
    Replica survivor = joinWithHistory(origin, new MemoryDisk());
    Id chapter = getChapter(origin, 3);
    save(runtime, origin, new Operation.Relabel(chapter, "Obsolete"));
    save(runtime, origin, new Operation.Delete(chapter));
    Replica joiner = Fixtures.joinWithoutMemoryArea(runtime, origin, laptopDisk);
    saveInserts(runtime, joiner, 2);
    EditRange lacking = new EditRange(survivor.getSendableVersion(), joiner.getSendableVersion());

    assertThat(joiner.readDifference(lacking, true, true)).isNull();
    assertThat(joiner.openCheckpointSource(0)).isCompletedExceptionally();
    assertThat(joiner.getRepairStatus().notes()).singleElement().asString().contains("interrupted");

    catchUp(origin, survivor);
    catchUp(joiner, survivor);
    sendChunks(runtime, readChunks(runtime, survivor), joiner.receiveCheckpoint());
    assertSameState(joiner, survivor);
    assertThat(joiner.getDocument().getNode(chapter).label()).isEqualTo("Obsolete");
    assertThat(joiner.getRepairStatus().notes()).isEmpty();
  }

  @Test
  void incompleteStateIsRebuiltFromItsHistory() throws IOException {
    save(runtime, origin, new Operation.Delete(getChapter(origin, 3)));
    Replica joiner = Fixtures.joinWithoutMemoryArea(runtime, origin, laptopDisk);
    saveInserts(runtime, joiner, 2);
    fetchHistory(origin, joiner);

    joiner.runMaintenance();
    saveInserts(runtime, joiner, 5);
    runtime.runAllTasks();

    catchUp(joiner, origin);
    assertSameState(joiner, origin);
    assertSameState(Fixtures.open(runtime, laptopDisk.copyAfterKill()), origin);
    assertVerifies(laptopDisk);
  }

  @Test
  void keptCompositionSendsNoEditBeforeItsUnrequestedCause() {
    Replica typist = joinWithHistory(origin, new MemoryDisk());
    Replica laptop = joinWithHistory(origin, laptopDisk);
    Id cause = runtime.await(Fixtures.submitInsert(origin, "cause", null)).edit();
    runtime.await(origin.writeCheckpoint());
    for (int count = 0; count < 10; count++) {
      saveInserts(runtime, typist, 1);
      catchUp(typist, origin);
    }
    // A peer offers this version while its own earlier edit awaits fsync.
    EditRange requested =
        new EditRange(
            laptop.getSendableVersion(), FixedVersion.copyOf(typist.getSendableVersion()));
    catchUp(origin, typist);
    saveInserts(runtime, typist, 1);
    catchUp(typist, origin);
    runtime.await(origin.writeCheckpoint());

    DifferenceCursor cursor = origin.readDifference(requested, false, true);
    runtime.await(
        laptop.mergeComposition(
            ((Difference.Composition) Objects.requireNonNull(runtime.await(cursor.readNext())))
                .bytes()));

    assertThat(laptop.getSendableVersion().getCounter(cause.site())).isLessThan(cause.counter());
    assertThat(laptop.getSendableVersion().getDigest()).isEqualTo(requested.to().getDigest());
  }

  @Test
  void peersConvergeThroughCheckpointsRestartsAndLateHistory() {
    for (int seed = 0; seed < 40; seed++) {
      runtime = createRuntime(seed);
      List<MemoryDisk> disks =
          List.of(new MemoryDisk(), new MemoryDisk(), new MemoryDisk(), new MemoryDisk());
      List<Replica> peers =
          new ArrayList<>(List.of(Fixtures.createAndOpen(runtime, disks.getFirst())));
      disks.stream().skip(1).forEach(disk -> peers.add(joinWithHistory(peers.getFirst(), disk)));
      for (int step = 0; step < 100; step++) {
        int index = runtime.random.nextInt(peers.size());
        Replica peer = peers.get(index);
        Replica other = peers.get(runtime.random.nextInt(peers.size()));
        switch (runtime.random.nextInt(10)) {
          case 0, 1 -> catchUp(other, peer);
          case 2, 3 -> runtime.await(peer.writeCheckpoint());
          case 4 -> fetchHistory(other, peer);
          case 5 -> {
            runtime.await(peer.close());
            peers.set(index, Fixtures.open(runtime, disks.get(index)));
          }
          default -> {
            saveInserts(
                runtime, peer, runtime.random.nextInt(40) == 0 ? 200 : runtime.random.nextInt(5));
            List<Id> paragraphs = peer.getDocument().getChildren(getChapter(peer, 0));
            save(
                runtime,
                peer,
                new Operation.Splice(
                    paragraphs.get(runtime.random.nextInt(paragraphs.size())), 0, 1, "ab", null));
          }
        }
      }
      for (int round = 0; round < 20; round++) {
        peers.forEach(
            source ->
                peers.forEach(
                    target -> {
                      catchUp(source, target);
                      fetchHistory(source, target);
                    }));
      }
      for (Replica peer : peers) {
        assertThat(peer.listHistoryGaps()).as("gaps at seed %d", seed).isEmpty();
        Document replayed = Document.open(EmptyNodeStore.INSTANCE, 0, runtime.random);
        Fixtures.readMissing(runtime, peer, FixedVersion.EMPTY)
            .forEach(edit -> replayed.integrate(List.of(edit)));
        assertThat(dump(peer.getDocument())).as("seed %d", seed).isEqualTo(dump(replayed));
        assertSameState(peer, peers.getFirst());
      }
      disks.forEach(Fixtures::assertVerifies);
    }
  }

  /** Each of the four also has the edits that the previous one added. */
  private List<byte[]> createOverlappingCompositions() {
    List<byte[]> compositions = new ArrayList<>();
    Version start = FixedVersion.copyOf(origin.getSendableVersion());
    while (compositions.size() < 4) {
      Version nextStart = FixedVersion.copyOf(origin.getSendableVersion());
      saveInserts(runtime, origin, 6);
      compositions.add(((Difference.Composition) readDifference(origin, start).getFirst()).bytes());
      start = nextStart;
    }
    runtime.runAllTasks();
    return compositions;
  }

  /** Decompresses the first composition last, so that all are ready for one fork. */
  private List<CompletableFuture<Void>> mergeTogether(Replica target, List<byte[]> compositions) {
    List<CompletableFuture<Void>> merges =
        compositions.stream().map(target::mergeComposition).toList();
    while (!runtime.workerTasks.isEmpty()) {
      runtime.workerTasks.removeLast().run();
    }
    return merges;
  }

  private static TestRuntime createRuntime(long seed) {
    TestRuntime created = new TestRuntime(seed);
    created.compositionPolicy = new CompositionPolicy(4, 0, 8 << 10, 50);
    return created;
  }

  private Replica joinWithHistory(Replica source, MemoryDisk disk) {
    Replica joined = Fixtures.join(runtime, source, disk);
    fetchHistory(source, joined);
    return joined;
  }

  private List<Difference> readDifference(Replica source, Version held) {
    DifferenceCursor cursor =
        source.readDifference(new EditRange(held, source.getSendableVersion()), true, true);
    return Stream.generate(() -> runtime.await(cursor.readNext()))
        .takeWhile(Objects::nonNull)
        .toList();
  }

  private List<byte[]> readCompositions(Replica source, Version held) {
    return readDifference(source, held).stream()
        .filter(Difference.Composition.class::isInstance)
        .map(step -> ((Difference.Composition) step).bytes())
        .toList();
  }

  private static long countLogs(MemoryDisk disk) {
    return disk.listFiles().stream().filter(name -> name.endsWith(".wal")).count();
  }

  private List<Difference> catchUp(Replica source, Replica target) {
    List<Difference> steps = readDifference(source, target.getSendableVersion());
    for (Difference step : steps) {
      switch (step) {
        case Difference.Edits edits -> target.appendRemoteEdits(edits.edits());
        case Difference.Composition composition ->
            runtime.await(target.mergeComposition(composition.bytes()));
      }
    }
    return steps;
  }

  private void fetchHistory(Replica source, Replica target) {
    for (EditRange gap : target.listHistoryGaps()) {
      if (source.canReadEdits(gap.from(), gap.to())) {
        runtime.await(
            target.appendHistory(
                Fixtures.readAll(runtime, source.readEdits(gap.from(), gap.to()))));
      }
    }
  }

  private static void assertSameState(Replica actual, Replica expected) {
    assertThat(dump(actual.getDocument())).isEqualTo(dump(expected.getDocument()));
    assertThat(actual.getDocument().getTreeHash()).isEqualTo(expected.getDocument().getTreeHash());
  }
}
