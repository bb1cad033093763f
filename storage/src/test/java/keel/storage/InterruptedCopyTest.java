package keel.storage;

import static keel.storage.Fixtures.submitInsert;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import keel.core.FixedVersion;
import keel.core.Id;
import keel.core.Version;
import keel.simulateddisk.MemoryDisk;
import keel.storage.directory.DataDirectory;
import keel.storage.segment.SiteRanges;
import org.junit.jupiter.api.Test;

/** A peer starts while a diverged copy of its directory is half copied over the original. */
class InterruptedCopyTest {
  private final Map<Id, Version> predecessorsByEdit = new HashMap<>();
  private TestRuntime runtime;
  private int seed;

  @Test
  void anySubsetOfFilesKeepsSavedEditsAndCausalOrder() throws IOException {
    for (seed = 0; seed < Integer.getInteger("keel.seedCount", 200); seed++) {
      runtime = new TestRuntime(seed);
      predecessorsByEdit.clear();
      MemoryDisk original = new MemoryDisk();
      Fixtures.create(runtime, original, Fixtures.createManual(2, 2));
      List<Id> savedEdits = new ArrayList<>();
      original = runPeers(original, savedEdits);
      MemoryDisk target = runPeers(original.copyAfterKill(), savedEdits);
      List<Id> copiedEdits = new ArrayList<>();
      MemoryDisk source = runPeers(original.copyAfterKill(), copiedEdits);

      List<String> remainingNames = new ArrayList<>();
      for (String name : source.listFiles()) {
        if (runtime.random.nextBoolean()) {
          target.copyFileFrom(source, name);
        } else {
          remainingNames.add(name);
        }
      }
      target = assertShowsEdits(target, savedEdits);

      for (String name : remainingNames) {
        target.copyFileFrom(source, name);
      }
      savedEdits.addAll(copiedEdits);
      assertShowsEdits(target, savedEdits);
    }
  }

  /** Starts and kills a peer once or twice, and adds its local edits to {@code savedEdits}. */
  private MemoryDisk runPeers(MemoryDisk initial, List<Id> savedEdits) {
    MemoryDisk disk = initial;
    for (int runCount = runtime.random.nextInt(1, 3); runCount > 0; runCount--) {
      Replica colleague = Fixtures.open(runtime, disk.copyAfterKill());
      Replica replica = Fixtures.open(runtime, disk);
      for (int editCount = runtime.random.nextInt(1, 5); editCount > 0; editCount--) {
        if (runtime.random.nextBoolean()) {
          Fixtures.sendEdits(runtime, replica, colleague);
          saveEdit(colleague);
          Fixtures.sendEdits(runtime, colleague, replica);
        } else {
          savedEdits.add(saveEdit(replica));
        }
        runtime.await(runtime.random.nextBoolean() ? replica.writeCheckpoint() : replica.flush());
      }
      runtime.runAllTasks();
      disk = disk.copyAfterKill();
    }
    return disk;
  }

  private Id saveEdit(Replica replica) {
    Version predecessors = FixedVersion.copyOf(replica.getDocument().getVersion());
    String key = "step " + predecessorsByEdit.size();
    Id edit = runtime.await(submitInsert(replica, key, key)).edit();
    predecessorsByEdit.put(edit, predecessors);
    return edit;
  }

  /** Starts and kills a peer, and returns what that leaves. */
  private MemoryDisk assertShowsEdits(MemoryDisk disk, List<Id> expectedEdits) {
    String description = "seed=" + seed + ", files=" + disk.listFiles();
    Replica replica = new DataDirectory(disk).openOrRepair(runtime.createEnvironment()).replica();
    assertThat(replica).as(description).isNotNull();
    runtime.runAllTasks();
    Version shown = replica.getDocument().getVersion();
    assertThat(expectedEdits).as(description).allMatch(shown::contains);
    predecessorsByEdit.forEach(
        (edit, predecessors) -> {
          if (shown.contains(edit)) {
            assertThat(SiteRanges.subtract(predecessors, shown).countCounters())
                .as("missing predecessors of %s; %s", edit, description)
                .isZero();
          }
        });
    return disk.copyAfterKill();
  }
}
