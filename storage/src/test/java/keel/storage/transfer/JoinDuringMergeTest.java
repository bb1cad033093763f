package keel.storage.transfer;

import static keel.storage.Fixtures.assertVerifies;
import static keel.storage.Fixtures.createManual;
import static keel.storage.Fixtures.dump;
import static keel.storage.Fixtures.join;
import static keel.storage.Fixtures.readMissing;
import static keel.storage.Fixtures.saveInserts;
import static keel.storage.Fixtures.sendEdits;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import keel.simulateddisk.MemoryDisk;
import keel.storage.Fixtures;
import keel.storage.Replica;
import keel.storage.TestRuntime;
import keel.storage.disk.Disk;
import org.junit.jupiter.api.Test;

/** A join from a source whose next checkpoint is due to merge all of its large live tables. */
class JoinDuringMergeTest {
  private static final int LOGGED_EDIT_COUNT = 5;

  private final TestRuntime runtime = new TestRuntime(1);
  private final MemoryDisk disk = new MemoryDisk();

  /** One runs when the source creates a live table, while that worker's task is suspended. */
  private final ArrayDeque<Runnable> tableCreationHooks = new ArrayDeque<>();

  private final Replica source;
  private final List<String> largeTables;

  JoinDuringMergeTest() {
    Fixtures.create(runtime, disk, createManual(2, 5));
    source = Fixtures.open(runtime, createHookedDisk());
    for (int table = 0; table < 2; table++) {
      for (int count = 0; count < 25; count++) {
        runtime.await(Fixtures.submitInsert(source, "bolt ".repeat(20_000), null));
      }
      runtime.await(source.writeCheckpoint());
    }
    largeTables = disk.listFiles().stream().filter(name -> name.endsWith(".live")).toList();
    saveInserts(runtime, source, LOGGED_EDIT_COUNT);
  }

  @Test
  void joinLeavesTheMergeToTheNextCheckpoint() {
    Replica joined = join(runtime, source, new MemoryDisk());
    assertThat(disk.listFiles()).containsAll(largeTables);
    assertThat(dump(joined.getDocument())).isEqualTo(dump(source.getDocument()));

    saveInserts(runtime, source, 1);
    runtime.await(source.writeCheckpoint());
    assertThat(disk.listFiles()).doesNotContainAnyElementsOf(largeTables);
  }

  @Test
  void joinDuringTheMergeGetsThePreviousCheckpointAndThenTheLog() {
    MemoryDisk joinedDisk = new MemoryDisk();
    List<Replica> joiners = new ArrayList<>();
    tableCreationHooks.add(() -> joiners.add(join(runtime, source, joinedDisk)));
    runtime.await(source.writeCheckpoint());

    Replica joined = joiners.getFirst();
    assertThat(readMissing(runtime, source, joined.getSendableVersion()))
        .hasSize(LOGGED_EDIT_COUNT);
    sendEdits(runtime, source, joined);
    assertThat(dump(joined.getDocument())).isEqualTo(dump(source.getDocument()));
    runtime.await(joined.close());
    assertVerifies(joinedDisk);
  }

  private Disk createHookedDisk() {
    return (Disk)
        Proxy.newProxyInstance(
            Disk.class.getClassLoader(),
            new Class<?>[] {Disk.class},
            (_, method, arguments) -> {
              if (method.getName().equals("createFile")
                  && arguments[0].toString().endsWith(".live")
                  && !tableCreationHooks.isEmpty()) {
                tableCreationHooks.remove().run();
              }
              try {
                return method.invoke(disk, arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            });
  }
}
