package keel.peer.api.review;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import keel.core.FixedVersion;
import keel.core.history.ReadMark;
import keel.simulateddisk.MemoryDisk;
import keel.storage.directory.DataDirectory;
import org.junit.jupiter.api.Test;

class ReadMarksTest {
  @Test
  void editsStayUnreadIfTheFirstStartHadAFullDisk() {
    MemoryDisk disk = new MemoryDisk();
    disk.setCapacityBytes(0);
    ReadMarks.open(new DataDirectory(disk), createMark(1));
    disk.setCapacityBytes(Long.MAX_VALUE);

    ReadMarks reopened = ReadMarks.open(new DataDirectory(disk), createMark(5));

    assertThat(reopened.getMark("Ada", List.of()).version().getCounter(1)).isLessThanOrEqualTo(1);
  }

  private static ReadMark createMark(int counter) {
    FixedVersion.Builder version = new FixedVersion.Builder();
    version.accept(1, counter);
    return new ReadMark(version.build(), Set.of());
  }
}
