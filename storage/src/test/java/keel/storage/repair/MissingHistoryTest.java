package keel.storage.repair;

import static keel.storage.Fixtures.assertVerifies;
import static keel.storage.Fixtures.createAndOpen;
import static keel.storage.Fixtures.join;
import static keel.storage.Fixtures.readMissing;
import static keel.storage.Fixtures.saveInserts;
import static keel.storage.Fixtures.submitInsert;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import keel.core.Edit;
import keel.core.FixedVersion;
import keel.core.HistoryPart;
import keel.simulateddisk.MemoryDisk;
import keel.storage.EditReceipt;
import keel.storage.Fixtures;
import keel.storage.Replica;
import keel.storage.TestRuntime;
import keel.storage.directory.DataDirectory;
import keel.storage.segment.SiteRanges;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A joiner that has not fetched its history. */
class MissingHistoryTest {
  private static final int SPLIT_COUNT = 60;

  private final TestRuntime runtime = new TestRuntime(1);
  private final Replica origin = createAndOpen(runtime, new MemoryDisk());
  private final MemoryDisk disk = new MemoryDisk();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void gapIsSplitAtAnyNumberOfLostEdits(boolean isDescending) {
    saveInserts(runtime, origin, 2 * SPLIT_COUNT);
    Replica laptop = join(runtime, origin, disk);
    List<Edit> edits = readMissing(runtime, origin, FixedVersion.EMPTY);
    for (int count = 0; count < SPLIT_COUNT; count++) {
      int index = 2 * (isDescending ? SPLIT_COUNT - count : count + 1);
      SiteRanges missing = new SiteRanges();
      edits.subList(0, index).forEach(missing::addEdit);

      runtime.await(
          laptop.splitHistoryGaps(
              new HistoryPart(missing.toEditRange().to(), List.of(edits.get(index)))));
      runtime.await(laptop.appendHistory(List.of(edits.get(index))));

      assertThat(runtime.await(laptop.findEdit(edits.get(index).getId()))).isNotNull();
    }
    MemoryDisk restartedDisk = disk.copyAfterKill();
    Replica restarted = Fixtures.open(runtime, restartedDisk);
    edits.forEach(edit -> runtime.await(restarted.appendHistory(List.of(edit))));
    assertThat(readMissing(runtime, restarted, FixedVersion.EMPTY)).isEqualTo(edits);
    assertVerifies(restartedDisk);
  }

  @Test
  void secondJoinFromAPeerThatIsBehindShowsOwnEdits() {
    Replica behind = join(runtime, origin, new MemoryDisk());
    saveInserts(runtime, origin, 1);
    EditReceipt receipt = runtime.await(submitInsert(join(runtime, origin, disk), "saved", null));
    MemoryDisk emptied = disk.copyAfterKill();
    new DataDirectory(emptied).prepareRejoin();

    Replica rejoined = join(runtime, behind, emptied);

    assertThat(rejoined.getDocument().getVersion().contains(receipt.edit())).isTrue();
  }
}
