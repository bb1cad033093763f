package keel.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import keel.core.Edit;
import keel.simulateddisk.MemoryDisk;
import keel.storage.checkpoint.Checkpoint;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The memory of a catch-up does not grow with the number of its large edits. */
class LargeEditCatchUpTest {
  private static final int EDIT_BYTES = 20_000;

  private final TestRuntime runtime = new TestRuntime(1);

  @ParameterizedTest
  @ValueSource(ints = {4, 16})
  void oneEditIsComposedAtATimeAndCheckpointsPassTheQueue(int editCount) throws IOException {
    Replica origin = Fixtures.createAndOpen(runtime, new MemoryDisk());
    MemoryDisk disk = new MemoryDisk();
    runtime.await(Fixtures.join(runtime, origin, disk).close());
    runtime.runAllTasks();
    CheckpointPolicy policy = new CheckpointPolicy(1 << 20, 1 << 30, 1, 1 << 30, 3 * EDIT_BYTES);
    Replica laptop = Fixtures.openDirectory(disk).open(runtime.createEnvironment(policy));
    for (int index = 0; index < editCount; index++) {
      runtime.await(Fixtures.submitInsert(origin, "x".repeat(EDIT_BYTES), null));
    }
    List<Edit> edits = Fixtures.readMissing(runtime, origin, laptop.getSendableVersion());
    runtime.runAllTasks();

    List<CompletableFuture<Void>> merges = edits.stream().map(laptop::mergeLargeEdit).toList();

    assertThat(runtime.workerTasks).hasSize(1);
    merges.forEach(runtime::await);
    assertThat(Checkpoint.read(disk).readVersion().contains(edits.get(editCount - 3).getId()))
        .isTrue();
    assertThat(laptop.getDocument().getTreeHash()).isEqualTo(origin.getDocument().getTreeHash());
  }
}
