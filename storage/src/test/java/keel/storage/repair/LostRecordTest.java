package keel.storage.repair;

import static keel.storage.Fixtures.save;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import keel.core.Edit;
import keel.core.Id;
import keel.core.Operation;
import keel.core.Version;
import keel.simulateddisk.MemoryDisk;
import keel.storage.EditReceipt;
import keel.storage.Fixtures;
import keel.storage.Replica;
import keel.storage.TestRuntime;
import keel.testing.ExpectedToFail;
import org.junit.jupiter.api.Test;

/** One record is damaged in the log and its mirror, and the same site has saved later edits. */
class LostRecordTest {
  private final TestRuntime runtime = new TestRuntime(1);
  private final MemoryDisk damaged;
  private final Replica replica;
  private final Edit lostEdit;
  private final Id laterEdit;
  private final EditReceipt insertReceipt;
  private final Id deletion;

  LostRecordTest() throws IOException {
    MemoryDisk disk = new MemoryDisk();
    replica = Fixtures.createAndOpen(runtime, disk);
    Version start = replica.getDocument().copyVersion();
    save(runtime, replica, new Operation.Relabel(Fixtures.getChapter(replica, 0), "Damaged"));
    lostEdit = Fixtures.readMissing(runtime, replica, start).getFirst();
    laterEdit =
        save(runtime, replica, new Operation.Relabel(Fixtures.getChapter(replica, 1), "Later"))
            .edit();
    insertReceipt = runtime.await(Fixtures.submitInsert(replica, "Add oil", "request-1"));
    deletion = save(runtime, replica, new Operation.Delete(Fixtures.getChapter(replica, 3))).edit();
    damaged = disk.copyAfterKill();
    SalvagedOrderTest.destroyRecord(damaged, "Damaged");
    new Repair(damaged).repairFiles();
    Fixtures.openDirectory(damaged).removeLostPredecessors();
  }

  @Test
  void allLaterEditsMergeIfTheLostOneReturnsAfterAMergeOnRequest() {
    Replica merged = Fixtures.open(runtime, damaged);

    merged.appendRemoteEdits(List.of(lostEdit));
    merged.runMaintenance();

    assertThat(Fixtures.dump(merged.getDocument())).isEqualTo(Fixtures.dump(replica.getDocument()));
    assertThat(merged.getRepairStatus().waitingEditCount()).isZero();
  }

  @Test
  void retryGetsItsFirstReplyAfterAMergeOnRequest() {
    Replica merged = Fixtures.open(runtime, damaged);

    assertThat(runtime.await(Fixtures.submitInsert(merged, "Add oil", "request-1")))
        .isEqualTo(insertReceipt);
  }

  @Test
  void laterEditStaysListed() {
    List<Id> listed = new ArrayList<>();
    Fixtures.openDirectory(damaged).forEachWaitingEdit(edit -> listed.add(edit.getId()));

    assertThat(listed).containsExactly(laterEdit, insertReceipt.edit(), deletion);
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
