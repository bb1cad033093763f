package keel.storage;

import static keel.storage.Fixtures.assertVerifies;
import static keel.storage.Fixtures.dump;
import static keel.storage.Fixtures.getChapter;
import static keel.storage.Fixtures.save;
import static keel.storage.Fixtures.saveInserts;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import keel.core.Difference;
import keel.core.EditRange;
import keel.core.FixedVersion;
import keel.core.Id;
import keel.core.Operation;
import keel.core.Version;
import keel.core.codec.Composer;
import keel.simulateddisk.MemoryDisk;
import keel.storage.composition.CompositionCodec;
import keel.testing.ExpectedToFail;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A peer that has merged many small compositions must not pass their number on. */
class FragmentedHistoryTest {
  private TestRuntime runtime;
  private Replica source;
  private Version joinVersion;

  @ParameterizedTest
  @CsvSource({"1, 10, false", "1, 40, false", "2, 10, true", "2, 40, true", "3, 40, false"})
  void receiverGetsOneGapForAnyNumberOfGaps(long seed, int gapCount, boolean mayCompose) {
    createSource(seed);
    MemoryDisk disk = new MemoryDisk();
    Replica receiver = joinWithHistory(disk);
    List<Replica> authors = List.of(joinWithHistory(), joinWithHistory(), joinWithHistory());
    for (int round = 0; round < gapCount; round++) {
      Replica author = authors.get(runtime.random.nextInt(authors.size()));
      sendOverlappingComposition(author);
      if (runtime.random.nextInt(4) == 0) {
        Fixtures.sendEdits(runtime, author, receiver);
      }
      editParagraph(source);
    }
    assertThat(source.listHistoryGaps()).hasSize(gapCount);

    List<Difference> steps = catchUp(source, receiver, mayCompose);

    assertThat(steps).hasSizeLessThanOrEqualTo(3);
    assertThat(receiver.listHistoryGaps()).hasSize(1);
    assertThat(dump(receiver.getDocument())).isEqualTo(dump(source.getDocument()));
    runtime.await(receiver.flush());
    assertThat(dump(Fixtures.open(runtime, disk.copyAfterKill()).getDocument()))
        .isEqualTo(dump(source.getDocument()));
    runtime.await(receiver.writeCheckpoint());
    for (Replica author : authors) {
      assertThat(catchUp(receiver, author, mayCompose)).hasSizeLessThanOrEqualTo(3);
      assertThat(dump(author.getDocument())).isEqualTo(dump(source.getDocument()));
    }
    assertVerifies(disk);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void liveEditsAroundTheGapsStayEdits(boolean mayCompose) {
    createSource(1);
    Replica receiver = joinWithHistory();
    Replica author = joinWithHistory();
    saveInserts(runtime, source, 7);
    sendOverlappingComposition(author);
    sendOverlappingComposition(author);
    saveInserts(runtime, source, 9);

    assertThat(catchUp(source, receiver, mayCompose))
        .filteredOn(Difference.Edits.class::isInstance)
        .extracting(Difference::editCount)
        .containsExactly(7, 9);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void relayOmitsTheBundledCompositionsThatItsReceiverHolds(boolean mayCompose) {
    createSource(1);
    Replica relay = joinWithHistory();
    Replica receiver = joinWithHistory();
    Replica author = joinWithHistory();
    for (int round = 0; round < 20; round++) {
      Fixtures.sendEdits(runtime, author, receiver);
      Version start = FixedVersion.copyOf(author.getSendableVersion());
      saveInserts(runtime, author, 1);
      mergeAsComposition(author, start);
      saveInserts(runtime, author, 1);
      mergeAsComposition(author, start);
    }
    catchUp(source, relay, mayCompose);

    List<Difference> steps = catchUp(relay, receiver, mayCompose);

    // Of the 40 compositions, the last three form the two members with a missing edit.
    assertThat(steps).extracting(Difference::editCount).containsExactly(5);
    assertThat(dump(receiver.getDocument())).isEqualTo(dump(source.getDocument()));
  }

  @Test
  @ExpectedToFail(
      value = "only the receiver can trim a composition, so the first one merges it whole",
      symptom = "(?s)200.*less than")
  void receiverThatHoldsMostOfACompositionDoesNotMergeItAgain() {
    createSource(1);
    Replica receiver = joinWithHistory();
    Replica author = joinWithHistory();
    saveInserts(runtime, author, 199);
    Fixtures.sendEdits(runtime, author, receiver);
    saveInserts(runtime, author, 1);
    mergeAsComposition(author, joinVersion);

    List<Difference> steps = catchUp(source, receiver, false);

    assertThat(steps.stream().mapToInt(Difference::editCount).sum()).isLessThan(100);
  }

  private void createSource(long seed) {
    runtime = new TestRuntime(seed);
    runtime.compositionPolicy = CompositionPolicy.DEFAULT;
    source = Fixtures.createAndOpen(runtime, new MemoryDisk());
    joinVersion = FixedVersion.copyOf(source.getSendableVersion());
  }

  /** The composition repeats the author's earlier edits, and cancels some of their steps. */
  private void sendOverlappingComposition(Replica author) {
    editParagraph(author);
    editParagraph(author);
    mergeAsComposition(author, joinVersion);
  }

  /** The source publishes nothing, so it keeps overlapping compositions as they came. */
  private void mergeAsComposition(Replica author, Version start) {
    runtime.await(
        source.mergeComposition(
            CompositionCodec.compress(
                    Composer.composeEdits(Fixtures.readMissing(runtime, author, start)))
                .bytes(),
            FixedVersion.EMPTY));
  }

  private void editParagraph(Replica replica) {
    List<Id> paragraphs = replica.getDocument().getChildren(getChapter(replica, 0));
    save(
        runtime,
        replica,
        new Operation.Splice(paragraphs.get(runtime.random.nextInt(2)), 0, 1, "ab", null));
  }

  private Replica joinWithHistory() {
    return joinWithHistory(new MemoryDisk());
  }

  private Replica joinWithHistory(MemoryDisk disk) {
    Replica joined = Fixtures.join(runtime, source, disk);
    for (EditRange gap : joined.listHistoryGaps()) {
      runtime.await(
          joined.appendHistory(Fixtures.readAll(runtime, source.readEdits(gap.from(), gap.to()))));
    }
    return joined;
  }

  private List<Difference> catchUp(Replica sender, Replica target, boolean mayCompose) {
    DifferenceCursor cursor =
        sender.readDifference(
            new EditRange(target.getSendableVersion(), sender.getSendableVersion()),
            false,
            mayCompose);
    List<Difference> steps =
        Stream.generate(() -> runtime.await(cursor.readNext()))
            .takeWhile(Objects::nonNull)
            .toList();
    for (Difference step : steps) {
      switch (step) {
        case Difference.Edits edits -> target.appendRemoteEdits(edits.edits());
        case Difference.Composition composition ->
            runtime.await(target.mergeComposition(composition.bytes()));
      }
    }
    return steps;
  }
}
