package keel.storage.archive;

import static keel.storage.Fixtures.assertFails;
import static keel.storage.Fixtures.assertVerifies;
import static keel.storage.Fixtures.createAndOpen;
import static keel.storage.Fixtures.dump;
import static keel.storage.Fixtures.join;
import static keel.storage.Fixtures.open;
import static keel.storage.Fixtures.readAll;
import static keel.storage.Fixtures.readMissing;
import static keel.storage.Fixtures.saveInserts;
import static keel.storage.Fixtures.sendEdits;
import static keel.storage.Fixtures.submitInsert;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import keel.core.Edit;
import keel.core.EditRange;
import keel.core.FixedVersion;
import keel.core.Id;
import keel.core.MalformedDataException;
import keel.core.Version;
import keel.simulateddisk.MemoryDisk;
import keel.storage.EditCursor;
import keel.storage.Replica;
import keel.storage.ReplicaListener;
import keel.storage.StorageException.Code;
import keel.storage.TestRuntime;
import org.junit.jupiter.api.Test;

class HistoryTest {
  private final TestRuntime runtime = new TestRuntime(1);
  private final MemoryDisk disk = new MemoryDisk();
  private final Replica replica = createAndOpen(runtime, disk);

  @Test
  void readsExactlyTheMissingEditsFromAnyVersion() {
    Replica other = join(runtime, replica, new MemoryDisk());
    List<Edit> edits = new ArrayList<>();
    List<Version> versions =
        new ArrayList<>(List.of(FixedVersion.copyOf(other.getSendableVersion())));
    List<Integer> editCounts = new ArrayList<>(List.of(0));
    replica.addListener(
        new ReplicaListener() {
          @Override
          public void onEditsSendable(List<Edit> sendable, boolean isLocal) {
            edits.addAll(sendable);
          }
        });
    for (int round = 0; round < 40; round++) {
      runtime.await(submitInsert(replica, "x".repeat(runtime.random.nextInt(40_000)), null));
      saveInserts(runtime, other, runtime.random.nextInt(4));
      sendEdits(runtime, other, replica);
      sendEdits(runtime, replica, other);
      versions.add(FixedVersion.copyOf(replica.getSendableVersion()));
      editCounts.add(edits.size());
      if (round % 15 == 14) {
        runtime.await(replica.writeCheckpoint());
      }
    }
    for (Replica source : List.of(replica, open(runtime, disk.copyAfterKill()))) {
      for (int from = 0; from < versions.size(); from++) {
        int to = runtime.random.nextInt(from, versions.size());
        assertThat(readAll(runtime, source.readEdits(versions.get(from), versions.get(to))))
            .isEqualTo(edits.subList(editCounts.get(from), editCounts.get(to)));
      }
      for (Edit edit : edits) {
        Id id = new Id(edit.site(), edit.firstCounter());
        assertThat(runtime.await(source.findEdit(id))).isEqualTo(edit);
      }
      assertThat(runtime.await(source.findEdit(new Id(5, 5)))).isNull();
    }
  }

  @Test
  void continuesCursorAfterItsLogIsArchived() {
    Version from = FixedVersion.copyOf(replica.getSendableVersion());
    for (int index = 0; index < 20; index++) {
      runtime.await(submitInsert(replica, "x".repeat(20_000), null));
    }
    List<Edit> expected = readMissing(runtime, replica, from);
    EditCursor cursor = replica.readEdits(from, replica.getSendableVersion());
    List<Edit> actual = new ArrayList<>(runtime.await(cursor.readBatch(1)));
    saveInserts(runtime, replica, 2);
    runtime.await(replica.writeCheckpoint());
    actual.addAll(readAll(runtime, cursor));
    assertThat(actual).hasSize(20).isEqualTo(expected);
  }

  @Test
  void readsNoSegmentOlderThanTheDifference() throws IOException {
    saveInserts(runtime, replica, 3);
    runtime.await(replica.writeCheckpoint());
    Version from = FixedVersion.copyOf(replica.getSendableVersion());
    saveInserts(runtime, replica, 4);
    disk.deleteFile(ArchiveSegment.selectCurrent(disk.listFiles()).get(1).getFileName());
    assertThat(readMissing(runtime, replica, from)).hasSize(4);
  }

  @Test
  void skipsDuplicatesAndLogsNothingOfRefusedEdits() {
    Replica other = join(runtime, replica, new MemoryDisk());
    saveInserts(runtime, other, 4);
    List<Edit> edits = readMissing(runtime, other, replica.getSendableVersion());
    replica.appendRemoteEdits(List.of(edits.get(0), edits.get(0)));
    // With a change listener, the document applies the prefix before the bad edit.
    replica.getDocument().setChangeListener((_, _) -> {});
    assertThatThrownBy(
            () -> replica.appendRemoteEdits(List.of(edits.get(0), edits.get(1), edits.get(3))))
        .isInstanceOf(MalformedDataException.class);
    assertThat(dump(open(runtime, disk.copyAfterKill()).getDocument()))
        .isEqualTo(dump(replica.getDocument()));

    replica.appendRemoteEdits(edits);
    replica.runMaintenance();
    runtime.runAllTasks();
    MemoryDisk recovered = disk.copyAfterPowerLoss(runtime.random);
    assertVerifies(recovered);
    assertThat(dump(open(runtime, recovered).getDocument())).isEqualTo(dump(other.getDocument()));
  }

  @Test
  void refusesRemoteEditsOnFullDisk() {
    Replica other = join(runtime, replica, new MemoryDisk());
    saveInserts(runtime, other, 2);
    List<String> before = dump(replica.getDocument());
    disk.setCapacityBytes(0);
    assertFails(Code.DISK_FULL, "full", () -> sendEdits(runtime, other, replica));
    assertThat(dump(replica.getDocument())).isEqualTo(before);
    disk.setCapacityBytes(Long.MAX_VALUE);
    sendEdits(runtime, other, replica);
    assertThat(dump(replica.getDocument())).isEqualTo(dump(other.getDocument()));
  }

  @Test
  void servesOldEditsOnlyAfterBackfill() {
    saveInserts(runtime, replica, 6);
    MemoryDisk joinedDisk = new MemoryDisk();
    Replica joined = join(runtime, replica, joinedDisk);
    saveInserts(runtime, joined, 2);
    assertThat(joined.canReadEdits(replica.getSendableVersion(), joined.getSendableVersion()))
        .isTrue();
    assertThat(joined.canReadEdits(FixedVersion.EMPTY, joined.getSendableVersion())).isFalse();
    assertFails(
        Code.HISTORY_UNAVAILABLE, "lacks", () -> readMissing(runtime, joined, FixedVersion.EMPTY));

    EditRange gap = joined.listHistoryGaps().getFirst();
    runtime.await(
        joined.appendHistory(
            readAll(runtime, replica.readEdits(gap.from(), gap.to())).subList(0, 3)));
    Replica reopened = open(runtime, joinedDisk.copyAfterKill());
    gap = reopened.listHistoryGaps().getFirst();
    List<Edit> rest = readAll(runtime, replica.readEdits(gap.from(), gap.to()));
    assertThat(rest).hasSize(4);
    runtime.await(reopened.appendHistory(rest));

    assertThat(reopened.listHistoryGaps()).isEmpty();
    sendEdits(runtime, reopened, replica);
    assertThat(readMissing(runtime, reopened, FixedVersion.EMPTY))
        .hasSize(9)
        .isEqualTo(readMissing(runtime, replica, FixedVersion.EMPTY));
  }
}
