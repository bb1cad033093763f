package keel.storage;

import static keel.storage.Fixtures.submitInsert;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.FileSystemException;
import java.util.concurrent.CompletableFuture;
import keel.simulateddisk.MemoryDisk;
import keel.storage.disk.Disk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A process without a free file descriptor delays its saves, and fails only if that lasts. */
class DescriptorLimitTest {
  private final TestRuntime runtime = new TestRuntime(1);
  private final MemoryDisk disk = new MemoryDisk();
  private int remainingOpenCount = Integer.MAX_VALUE;
  private final Replica replica = Fixtures.createAndOpen(runtime, createLimitedDisk());

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void saveCompletesOnceFilesOpenAgain(int allowedOpenCount) {
    runtime.await(submitInsert(replica, "first", null));
    remainingOpenCount = allowedOpenCount;
    CompletableFuture<EditReceipt> save = submitInsert(replica, "second", null);
    runMaintenance(5);
    assertThat(save).isNotCompletedExceptionally();

    remainingOpenCount = Integer.MAX_VALUE;
    runMaintenance(1);

    EditReceipt receipt = runtime.await(save);
    Replica recovered = Fixtures.open(runtime, disk.copyAfterPowerLoss(runtime.random));
    assertThat(recovered.getSendableVersion().contains(receipt.edit())).isTrue();
  }

  @Test
  void saveFailsIfFilesNeverOpenAgain() {
    runtime.await(submitInsert(replica, "first", null));
    remainingOpenCount = 0;
    CompletableFuture<EditReceipt> save = submitInsert(replica, "second", null);
    runMaintenance(60);

    Fixtures.assertFails(
        StorageException.Code.FAILED, "Too many open files", () -> runtime.await(save));
  }

  private void runMaintenance(int secondCount) {
    for (int second = 0; second < secondCount; second++) {
      replica.runMaintenance();
      runtime.runAllTasks();
    }
  }

  private Disk createLimitedDisk() {
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (method.getName().matches("openFile|createFile|listFiles")
              && remainingOpenCount-- <= 0) {
            throw new FileSystemException(null, null, "Too many open files");
          }
          try {
            return method.invoke(disk, arguments);
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        };
    return (Disk)
        Proxy.newProxyInstance(Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, handler);
  }
}
