package keel.storage.repair;

import static keel.storage.Fixtures.save;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import keel.core.Id;
import keel.core.Operation;
import keel.simulateddisk.MemoryDisk;
import keel.storage.Fixtures;
import keel.storage.Replica;
import keel.storage.TestRuntime;
import keel.testing.ExpectedToFail;
import org.junit.jupiter.api.Test;

/** One record is damaged in the log and its mirror, and the same site has saved a later edit. */
class LostRecordTest {
  private final TestRuntime runtime = new TestRuntime(1);
  private final MemoryDisk damaged;
  private final Id laterEdit;

  LostRecordTest() throws IOException {
    MemoryDisk disk = new MemoryDisk();
    Replica replica = Fixtures.createAndOpen(runtime, disk);
    save(runtime, replica, new Operation.Relabel(Fixtures.getChapter(replica, 0), "Damaged"));
    laterEdit =
        save(runtime, replica, new Operation.Relabel(Fixtures.getChapter(replica, 1), "Later"))
            .edit();
    damaged = disk.copyAfterKill();
    SalvagedOrderTest.destroyRecord(damaged, "Damaged");
    new Repair(damaged).repairFiles();
    Fixtures.openDirectory(damaged).removeLostPredecessors();
  }

  @Test
  void laterEditStaysListed() {
    List<Id> listed = new ArrayList<>();
    Fixtures.openDirectory(damaged).forEachWaitingEdit(edit -> listed.add(edit.getId()));

    assertThat(listed).containsExactly(laterEdit);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/salvage-stops-at-gap-of-own-site.md",
      symptom = "expected: .Later. but was: .C1")
  void laterEditIsMergedOnRequest() {
    Replica merged = Fixtures.open(runtime, damaged);
    merged.runMaintenance();

    assertThat(merged.getDocument().getNode(Fixtures.getChapter(merged, 1)).label())
        .isEqualTo("Later");
  }
}
