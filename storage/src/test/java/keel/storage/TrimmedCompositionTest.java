package keel.storage;

import static keel.storage.Fixtures.assertVerifies;
import static keel.storage.Fixtures.dump;
import static keel.storage.Fixtures.getChapter;
import static keel.storage.Fixtures.save;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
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
import keel.storage.segment.SiteRanges;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a peer stores and serves of a composition follows from the edits that it lacked. */
class TrimmedCompositionTest {
  private static final int LATE_EDIT_COUNT = 4;

  private final TestRuntime runtime = new TestRuntime(1);
  private final Replica origin = Fixtures.createAndOpen(runtime, new MemoryDisk());

  /** Each of a few late edits is in a composition with many that everybody holds. */
  @ParameterizedTest
  @ValueSource(ints = {50, 200})
  void relayPassesOnOnlyTheEditsThatItLacked(int heldEditCount) {
    MemoryDisk disk = new MemoryDisk();
    Replica relay = joinWithHistory(disk);
    Replica receiver = joinWithHistory(new MemoryDisk());
    List<byte[]> compositions = createMostlyHeldCompositions(heldEditCount);
    Fixtures.sendEdits(runtime, origin, relay);
    Fixtures.sendEdits(runtime, origin, receiver);
    compositions.forEach(bytes -> runtime.await(relay.mergeComposition(bytes)));

    List<Difference.Composition> steps = catchUp(relay, receiver);

    assertThat(steps).hasSize(1);
    assertThat(SiteRanges.of(steps.getFirst().range()).countCounters())
        .isEqualTo(
            SiteRanges.subtract(relay.getSendableVersion(), origin.getSendableVersion())
                .countCounters());
    assertThat(steps.getFirst().bytes()).hasSizeLessThan(250 * LATE_EDIT_COUNT);
    compositions.forEach(
        bytes -> runtime.await(origin.mergeComposition(bytes, FixedVersion.EMPTY)));
    List<String> expected = dump(origin.getDocument());
    assertThat(dump(receiver.getDocument())).isEqualTo(expected);
    runtime.await(relay.flush());
    assertThat(dump(Fixtures.open(runtime, disk.copyAfterKill()).getDocument()))
        .isEqualTo(expected);
    runtime.await(relay.writeCheckpoint());
    assertVerifies(disk);
  }

  /** The receiver cannot request the relay's unfinished word, so nothing may depend on that. */
  @Test
  void compositionIsServedAsItCameWhileALocalEditIsWithheld() {
    Replica relay = joinWithHistory(new MemoryDisk());
    Replica receiver = joinWithHistory(new MemoryDisk());
    byte[] composition = createMostlyHeldCompositions(50).getFirst();
    Fixtures.sendEdits(runtime, origin, relay);
    Fixtures.sendEdits(runtime, origin, receiver);
    Version published = FixedVersion.copyOf(relay.getSendableVersion());
    editParagraph(relay);
    runtime.await(relay.mergeComposition(composition, published));

    EditRange gap = relay.listHistoryGaps().getFirst();
    Difference served = runtime.await(relay.readDifference(gap, false, true).readNext());

    assertThat(((Difference.Composition) served).bytes()).isEqualTo(composition);
  }

  /** A release may have the late edit without an edit that only the relay held. */
  @Test
  void trimmedCompositionDoesNotRebuildAVersionWithoutItsDependencies() {
    Replica relay = joinWithHistory(new MemoryDisk());
    byte[] composition = createMostlyHeldCompositions(50).getFirst();
    Fixtures.sendEdits(runtime, origin, relay);
    editParagraph(relay);
    runtime.await(relay.mergeComposition(composition));
    runtime.await(origin.mergeComposition(composition));

    StoredEdits edits = relay.getStoredEdits();

    assertThat(edits.hasDifferences(FixedVersion.EMPTY, relay.getSendableVersion())).isTrue();
    assertThat(edits.hasDifferences(FixedVersion.EMPTY, origin.getSendableVersion())).isFalse();
  }

  /** Each has {@code heldEditCount} edits of the origin, and one of a further author. */
  private List<byte[]> createMostlyHeldCompositions(int heldEditCount) {
    Replica author = joinWithHistory(new MemoryDisk());
    List<byte[]> compositions = new ArrayList<>();
    while (compositions.size() < LATE_EDIT_COUNT) {
      Version start = FixedVersion.copyOf(author.getSendableVersion());
      for (int count = 0; count < heldEditCount; count++) {
        editParagraph(origin);
      }
      Fixtures.sendEdits(runtime, origin, author);
      editParagraph(author);
      compositions.add(
          CompositionCodec.compress(
                  Composer.composeEdits(Fixtures.readMissing(runtime, author, start)))
              .bytes());
    }
    return compositions;
  }

  private void editParagraph(Replica replica) {
    SplittableRandom random = runtime.random;
    List<Id> paragraphs = replica.getDocument().getChildren(getChapter(replica, random.nextInt(4)));
    String word = Integer.toString(random.nextInt(1 << 20), Character.MAX_RADIX) + " ";
    save(
        runtime,
        replica,
        new Operation.Splice(paragraphs.get(random.nextInt(paragraphs.size())), 0, 1, word, null));
  }

  private Replica joinWithHistory(MemoryDisk disk) {
    Replica joined = Fixtures.join(runtime, origin, disk);
    for (EditRange gap : joined.listHistoryGaps()) {
      runtime.await(
          joined.appendHistory(Fixtures.readAll(runtime, origin.readEdits(gap.from(), gap.to()))));
    }
    return joined;
  }

  /** Returns the compositions that {@code target} has merged. */
  private List<Difference.Composition> catchUp(Replica sender, Replica target) {
    DifferenceCursor cursor =
        sender.readDifference(
            new EditRange(target.getSendableVersion(), sender.getSendableVersion()), false, true);
    List<Difference.Composition> steps =
        Stream.generate(() -> runtime.await(cursor.readNext()))
            .takeWhile(Objects::nonNull)
            .map(Difference.Composition.class::cast)
            .toList();
    steps.forEach(step -> runtime.await(target.mergeComposition(step.bytes())));
    return steps;
  }
}
