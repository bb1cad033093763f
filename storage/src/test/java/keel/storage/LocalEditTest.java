package keel.storage;

import static keel.storage.Fixtures.assertFails;
import static keel.storage.Fixtures.createAndOpen;
import static keel.storage.Fixtures.dump;
import static keel.storage.Fixtures.open;
import static keel.storage.Fixtures.readAll;
import static keel.storage.Fixtures.save;
import static keel.storage.Fixtures.saveInserts;
import static keel.storage.Fixtures.submitInsert;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import keel.core.Edit;
import keel.core.FixedVersion;
import keel.core.Id;
import keel.core.InvalidOperationException;
import keel.core.Operation;
import keel.core.Version;
import keel.core.replace.Replacement;
import keel.simulateddisk.MemoryDisk;
import keel.storage.StorageException.Code;
import org.junit.jupiter.api.Test;

class LocalEditTest {
  private final TestRuntime runtime = new TestRuntime(1);
  private final MemoryDisk disk = new MemoryDisk();
  private final Replica replica = createAndOpen(runtime, disk);
  private final List<Edit> sendableEdits = new ArrayList<>();
  private final List<StorageException> failures = new ArrayList<>();

  LocalEditTest() {
    replica.addListener(
        new ReplicaListener() {
          @Override
          public void onEditsSendable(List<Edit> edits, boolean isLocal) {
            sendableEdits.addAll(edits);
          }

          @Override
          public void onFailed(StorageException cause) {
            failures.add(cause);
          }
        });
  }

  @Test
  void withholdsEditUntilDurable() {
    Version before = FixedVersion.copyOf(replica.getSendableVersion());
    CompletableFuture<EditReceipt> future = submitInsert(replica, "a", null);

    assertThat(future).isNotDone();
    assertThat(sendableEdits).isEmpty();
    assertThat(replica.getSendableVersion().getDigest()).isEqualTo(before.getDigest());
    assertThat(FixedVersion.copyOf(replica.getSendableVersion()).getDigest())
        .isEqualTo(before.getDigest());
    EditCursor cursor = replica.readEdits(before, replica.getDocument().getVersion());

    Id edit = runtime.await(future).edit();
    assertThat(sendableEdits).extracting(Edit::getId).containsExactly(edit);
    assertThat(replica.getSendableVersion().contains(edit)).isTrue();
    assertThat(readAll(runtime, cursor)).isEmpty();
  }

  @Test
  void replacementInALongTextIsBuiltOnAWorker() {
    Id node = runtime.await(submitInsert(replica, "a", null)).created().getFirst();
    Operation typing = new Operation.Splice(node, 0, 0, "50 Nm. ".repeat(3000), null);
    runtime.await(replica.submitEdit("Ada", List.of(typing), null));

    CompletableFuture<EditReceipt> future =
        replica.submitEdit(
            "Ada",
            List.of(new Operation.Replace(node, new Replacement("50", "60", true, false))),
            null);

    assertThat(replica.getDocument().getNode(node).text()).startsWith("50 Nm");
    runtime.await(future);
    assertThat(replica.getDocument().getNode(node).text()).startsWith("60 Nm. ".repeat(3000));
  }

  @Test
  void groupsConcurrentEditsIntoOneSync() {
    List<CompletableFuture<EditReceipt>> futures = new ArrayList<>();
    for (int index = 0; index < 50; index++) {
      futures.add(submitInsert(replica, "a", null));
    }
    for (int syncCount = 0; syncCount < 2; syncCount++) {
      runtime.syncTasks.remove().run();
      runtime.ownerTasks.remove().run();
    }
    assertThat(futures).allMatch(CompletableFuture::isDone);
    assertThat(runtime.syncTasks).isEmpty();
  }

  @Test
  void logsNothingForInvalidOperation() {
    long stepCount = disk.getStepCount();
    assertThatThrownBy(() -> save(runtime, replica, new Operation.Delete(new Id(7, 7))))
        .isInstanceOf(InvalidOperationException.class);
    assertThat(disk.getStepCount()).isEqualTo(stepCount);
  }

  @Test
  void refusesEditOnFullDiskAndRecovers() {
    List<String> before = dump(replica.getDocument());
    disk.setCapacityBytes(disk.getUsedBytes() + 100);
    assertFails(Code.DISK_FULL, "full", () -> runtime.await(submitInsert(replica, "a", "key")));
    assertThat(dump(replica.getDocument())).isEqualTo(before);

    disk.setCapacityBytes(Long.MAX_VALUE);
    runtime.await(submitInsert(replica, "a", "key"));
    disk.setCapacityBytes(disk.getUsedBytes() + 100);
    assertFails(Code.DISK_FULL, "full", () -> runtime.await(replica.writeCheckpoint()));
    disk.setCapacityBytes(Long.MAX_VALUE);
    runtime.await(replica.writeCheckpoint());

    assertThat(failures).isEmpty();
    assertThat(dump(open(runtime, disk.copyAfterPowerLoss(runtime.random)).getDocument()))
        .hasSize(before.size() + 1)
        .isEqualTo(dump(replica.getDocument()));
  }

  @Test
  void opensOnFullDisk() {
    saveInserts(runtime, replica, 3);
    MemoryDisk full = disk.copyAfterKill();
    full.setCapacityBytes(0);
    assertThat(dump(open(runtime, full).getDocument())).isEqualTo(dump(replica.getDocument()));
  }

  @Test
  void treatsFailedSyncAsFinal() {
    disk.setSyncFailing(true);
    assertFails(Code.FAILED, "fsync", () -> runtime.await(submitInsert(replica, "a", "key")));
    disk.setSyncFailing(false);

    assertFails(Code.FAILED, "fsync", () -> runtime.await(submitInsert(replica, "a", "key")));
    assertFails(Code.FAILED, "fsync", () -> runtime.await(replica.writeCheckpoint()));
    assertFails(Code.FAILED, "fsync", () -> runtime.await(replica.close()));
    assertThat(failures).hasSize(1);
    assertThat(sendableEdits).isEmpty();
    saveInserts(runtime, open(runtime, disk), 1);
  }

  @Test
  void rewritesPagesThatFailedSyncLeftInCache() {
    saveInserts(runtime, replica, 1);
    disk.setSyncFailing(true);
    assertFails(
        Code.FAILED, "fsync", () -> runtime.await(submitInsert(replica, "a".repeat(3000), null)));
    MemoryDisk restartedDisk = disk.copyAfterKill();
    Replica restarted = open(runtime, restartedDisk);
    saveInserts(runtime, restarted, 1);
    assertThat(dump(open(runtime, restartedDisk.copyAfterPowerLoss(runtime.random)).getDocument()))
        .isEqualTo(dump(restarted.getDocument()));
  }

  @Test
  void repeatsFirstReplyInFlightAfterCrashAndAfterCheckpoints() {
    CompletableFuture<EditReceipt> first = submitInsert(replica, "a", "key");
    CompletableFuture<EditReceipt> retry = submitInsert(replica, "a", "key");
    assertThat(retry).isNotDone();
    EditReceipt receipt = runtime.await(first);
    assertThat(runtime.await(retry)).isEqualTo(receipt);

    MemoryDisk current = disk;
    for (int round = 0; round < 4; round++) {
      current = current.copyAfterPowerLoss(runtime.random);
      Replica reopened = open(runtime, current);
      assertThat(runtime.await(submitInsert(reopened, "a", "key"))).isEqualTo(receipt);
      runtime.nowMillis += 6 * 3_600_000L;
      assertThat(runtime.await(submitInsert(reopened, "b", "key" + round))).isNotEqualTo(receipt);
      runtime.await(reopened.writeCheckpoint());
      assertThat(runtime.await(submitInsert(reopened, "a", "key"))).isEqualTo(receipt);
    }
  }

  @Test
  void undoesAndRedoesAKeyedEditAfterCrashesAndCheckpoints() {
    EditReceipt insert = runtime.await(submitInsert(replica, "Set 50 Nm", "insert"));
    Id node = insert.created().getFirst();
    Id edit =
        runtime
            .await(
                replica.submitEdit("", List.of(new Operation.Splice(node, 4, 2, "55", null)), "k"))
            .edit();
    MemoryDisk current = disk;
    for (int round = 0; round < 4; round++) {
      current = current.copyAfterPowerLoss(runtime.random);
      Replica reopened = open(runtime, current);
      edit =
          runtime
              .await(reopened.submitEdit("", List.of(new Operation.Undo(edit)), "k" + round))
              .edit();
      assertThat(reopened.getDocument().getNode(node).text())
          .isEqualTo(round % 2 == 0 ? "Set 50 Nm" : "Set 55 Nm");
      if (round > 0) {
        runtime.await(reopened.writeCheckpoint());
      }
    }
  }

  @Test
  void acceptsTheUndoOfAnEditWithoutEffectAfterARestart() {
    Operation restore = new Operation.Restore(Fixtures.getChapter(replica, 0));
    Id edit = runtime.await(replica.submitEdit("", List.of(restore), "key")).edit();
    runtime.await(replica.close());
    Replica reopened = Fixtures.open(runtime, disk);

    EditReceipt undo = Fixtures.save(runtime, reopened, new Operation.Undo(edit));

    assertThat(reopened.getSendableVersion().contains(undo.edit())).isTrue();
  }

  @Test
  void dropsExpiredReplies() {
    EditReceipt receipt = runtime.await(submitInsert(replica, "a", "old"));
    for (int interval = 0; interval < 2; interval++) {
      runtime.nowMillis += 49 * 3_600_000L;
      runtime.await(submitInsert(replica, "b", "new-" + interval));
      runtime.await(replica.writeCheckpoint());
    }
    assertThat(runtime.await(submitInsert(replica, "a", "old"))).isNotEqualTo(receipt);
  }

  @Test
  void keepsRepliesThroughAClockCorrectionAndARestart() {
    EditReceipt receipt = runtime.await(submitInsert(replica, "a", "old"));
    runtime.nowMillis += 400 * 86_400_000L;
    runtime.await(replica.writeCheckpoint());
    runtime.await(replica.close());
    Replica reopened = open(runtime, disk);
    for (int hour = 0; hour < 47; hour++) {
      runtime.nowMillis += 3_600_000L;
      runtime.await(submitInsert(reopened, "b", "new-" + hour));
      runtime.await(reopened.writeCheckpoint());
    }
    assertThat(runtime.await(submitInsert(reopened, "a", "old"))).isEqualTo(receipt);
  }

  @Test
  void keepsReplyWithATimestampBeforeThoseOfEarlierReplies() {
    runtime.nowMillis += 400 * 86_400_000L;
    runtime.await(submitInsert(replica, "a", "earlier"));
    runtime.await(replica.writeCheckpoint());
    runtime.nowMillis -= 358 * 86_400_000L;
    EditReceipt receipt = runtime.await(submitInsert(replica, "b", "retried"));
    runtime.nowMillis += 365 * 86_400_000L;
    runtime.await(replica.writeCheckpoint());
    runtime.await(submitInsert(replica, "c", "later"));
    runtime.await(replica.writeCheckpoint());

    assertThat(runtime.await(submitInsert(replica, "b", "retried"))).isEqualTo(receipt);
  }

  @Test
  void receivedEditIsDurableOnlyAfterItsSync() {
    Replica neighbor = Fixtures.join(runtime, replica, new MemoryDisk());
    Id edit = runtime.await(submitInsert(replica, "a", null)).edit();

    Fixtures.sendEdits(runtime, replica, neighbor);
    assertThat(neighbor.getDurableCounter(edit.site())).isZero();

    neighbor.runMaintenance();
    runtime.runAllTasks();
    assertThat(neighbor.getDurableCounter(edit.site())).isEqualTo(edit.counter());
  }

  @Test
  void completesEditsInFlightAtClose() {
    CompletableFuture<EditReceipt> future = submitInsert(replica, "a", null);
    CompletableFuture<Void> closed = replica.close();
    assertFails(Code.CLOSED, "shutting", () -> runtime.await(submitInsert(replica, "b", null)));
    runtime.await(closed);
    assertThat(open(runtime, disk).getSendableVersion().contains(future.join().edit())).isTrue();
  }
}
