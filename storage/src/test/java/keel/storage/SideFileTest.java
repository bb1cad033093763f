package keel.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import keel.simulateddisk.MemoryDisk;
import keel.storage.directory.DataDirectory;
import org.junit.jupiter.api.Test;

class SideFileTest {
  /** A sign-out is the deletion of such a file. */
  @Test
  void deletionSurvivesAPowerLoss() {
    MemoryDisk disk = new MemoryDisk();
    new DataDirectory(disk).writeSideFile("sign-in.1", new byte[] {1});

    new DataDirectory(disk).deleteSideFile("sign-in.1");

    for (int seed = 0; seed < 20; seed++) {
      DataDirectory restarted = new DataDirectory(disk.copyAfterPowerLoss(new Random(seed)));
      assertThat(restarted.readSideFile("sign-in.1")).isNull();
    }
  }
}
