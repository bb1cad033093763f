package keel.storage;

import static keel.storage.Fixtures.submitInsert;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import keel.core.Conflict;
import keel.core.Difference;
import keel.core.Edit;
import keel.core.EditRange;
import keel.core.NodeContent;
import keel.core.Operation;
import keel.core.Position;
import keel.core.codec.Composer;
import keel.simulateddisk.MemoryDisk;
import keel.storage.composition.CompositionCodec;
import keel.testing.ExpectedToFail;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A peer that holds recent edits only as part of its state. */
class StateWithoutHistoryTest {
  private final TestRuntime runtime = new TestRuntime(1);
  private final MemoryDisk disk = new MemoryDisk();

  @Test
  void differenceOfOneEditDoesNotGrowWithTheManual() {
    Fixtures.create(runtime, disk, Fixtures.createManual(100, 100));
    Replica source = Fixtures.open(runtime, disk);
    Replica receiver = Fixtures.join(runtime, source, new MemoryDisk());
    runtime.await(submitInsert(source, "Open the valve", null));
    Replica joiner = Fixtures.join(runtime, source, new MemoryDisk());

    EditRange range = new EditRange(receiver.getSendableVersion(), joiner.getSendableVersion());
    DifferenceCursor cursor = joiner.readDifference(range, true, true);
    assertThat(runtime.await(cursor.readNext()))
        .isEqualTo(new Difference.Edits(Fixtures.readMissing(runtime, source, range.from())));
    assertThat(runtime.await(cursor.readNext())).isNull();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/joiner-sends-whole-manual.md",
      symptom = "Expecting actual not to be null")
  void differenceBeyondTheRecentHistoryIsNotTheWholeState() {
    Fixtures.create(runtime, disk, Fixtures.createManual(100, 100));
    Replica source = Fixtures.open(runtime, disk);
    Replica receiver = Fixtures.join(runtime, source, new MemoryDisk());
    for (int count = 0; count < 5; count++) {
      runtime.await(submitInsert(source, "x".repeat(1_000_000), null));
    }
    Replica joiner = Fixtures.join(runtime, source, new MemoryDisk());

    EditRange range = new EditRange(receiver.getSendableVersion(), joiner.getSendableVersion());
    assertThat(joiner.readDifference(range, /* maySendState= */ false, true)).isNotNull();
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "1, 1", "7, 1", "0, 1000"})
  void retryOnAnOldCopyGetsTheFirstReplyOnceTheStateHasReturned(
      int laterRequestCount, int sentenceCount) {
    assertRetryGetsTheFirstReply(laterRequestCount, "Open the valve. ".repeat(sentenceCount));
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/retry-after-lost-history.md",
      symptom = "but was: EditReceipt")
  void retryOfARequestThatEightLaterOnesFollowedGetsTheFirstReply() {
    assertRetryGetsTheFirstReply(8, "Open the valve");
  }

  @Test
  void retriedInsertWhoseKeyIsLostIsListedOnce() {
    Fixtures.create(runtime, disk, Fixtures.createManual(1, 1));
    Replica restored = Fixtures.open(runtime, disk.copyAfterKill());
    Replica original = Fixtures.open(runtime, disk);
    for (int index = 0; index < 30; index++) {
      runtime.await(submitInsert(original, "Step " + index, "key " + index));
    }
    List<Edit> edits = Fixtures.readMissing(runtime, original, restored.getSendableVersion());
    runtime.await(
        restored.mergeComposition(CompositionCodec.compress(Composer.composeEdits(edits)).bytes()));

    runtime.await(submitInsert(restored, "Step 3", "key 3"));
    runtime.await(submitInsert(restored, "Step 29", "another key"));
    runtime.await(submitInsert(restored, "Another step", "a third key"));
    restored.runMaintenance();
    assertThat(restored.getDocument().listConflicts())
        .extracting(Conflict::kind)
        .containsExactly(Conflict.Kind.REPEATED_REQUEST);

    runtime.await(restored.appendHistory(edits));
    assertThat(restored.getDocument().listConflicts()).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"note, Leaks, 1", "note, Lock out, 0", "warning, Leaks, 0"})
  void insertIsListedOnlyIfItsAttributesAndChildrenAreRepeated(
      String role, String text, int expectedCount) {
    Fixtures.create(runtime, disk, Fixtures.createManual(1, 1));
    Replica restored = Fixtures.open(runtime, disk.copyAfterKill());
    Replica original = Fixtures.open(runtime, disk);
    saveSection(original, "note", "Leaks", "first key");
    for (int index = 0; index < 30; index++) {
      runtime.await(submitInsert(original, "Step " + index, "key " + index));
    }
    List<Edit> edits = Fixtures.readMissing(runtime, original, restored.getSendableVersion());
    runtime.await(
        restored.mergeComposition(CompositionCodec.compress(Composer.composeEdits(edits)).bytes()));

    saveSection(restored, role, text, expectedCount == 1 ? "first key" : "another key");
    restored.runMaintenance();

    assertThat(restored.getDocument().listConflicts()).hasSize(expectedCount);
  }

  private void saveSection(Replica replica, String role, String text, String key) {
    NodeContent section =
        new NodeContent(
            "section",
            "Notes",
            "",
            Map.of("role", role),
            List.of(),
            List.of(NodeContent.of("para", "", text)));
    Operation insert =
        new Operation.Insert(Fixtures.getChapter(replica, 0), Position.LAST, section);
    runtime.await(replica.submitEdit("ada", List.of(insert), key));
  }

  @Test
  void earlyRetryIsListedOnceACompositionHasReturned() {
    Fixtures.create(runtime, disk, Fixtures.createManual(1, 1));
    Replica restored = Fixtures.open(runtime, disk.copyAfterKill());
    Replica original = Fixtures.open(runtime, disk);
    runtime.await(submitInsert(original, "Open the valve", "key"));
    runtime.await(submitInsert(restored, "Open the valve", "key"));
    List<Edit> edits = Fixtures.readMissing(runtime, original, restored.getSendableVersion());

    runtime.await(
        restored.mergeComposition(CompositionCodec.compress(Composer.composeEdits(edits)).bytes()));
    runtime.runAllTasks();
    restored.runMaintenance();

    assertThat(restored.getDocument().listConflicts())
        .extracting(Conflict::kind)
        .containsExactly(Conflict.Kind.REPEATED_REQUEST);
  }

  private void assertRetryGetsTheFirstReply(int laterRequestCount, String text) {
    Fixtures.create(runtime, disk, Fixtures.createManual(1, 1));
    MemoryDisk oldCopy = disk.copyAfterKill();
    Replica original = Fixtures.open(runtime, disk);
    EditReceipt first = runtime.await(submitInsert(original, text, "key"));
    for (int index = 0; index < laterRequestCount; index++) {
      runtime.await(submitInsert(original, "Close the valve", "later key " + index));
    }
    Replica joiner = Fixtures.join(runtime, original, new MemoryDisk());
    Replica restored = Fixtures.open(runtime, oldCopy);
    runtime.await(restored.mergeComposition(readComposition(joiner, restored)));

    assertThat(runtime.await(submitInsert(restored, text, "key"))).isEqualTo(first);
  }

  private byte[] readComposition(Replica source, Replica receiver) {
    EditRange range = new EditRange(receiver.getSendableVersion(), source.getSendableVersion());
    return ((Difference.Composition)
            runtime.await(source.readDifference(range, true, true).readNext()))
        .bytes();
  }
}
