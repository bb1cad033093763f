package keel.storage.composition;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import keel.simulateddisk.MemoryDisk;
import keel.storage.file.DiskFiles;
import keel.storage.file.FileNames;
import org.junit.jupiter.api.Test;

class KeptCompositionsTest {
  private final MemoryDisk disk = new MemoryDisk();
  private final KeptCompositions kept = new KeptCompositions(disk);

  @Test
  void onlyOldInputsOfACombinedCompositionAreDeleted() throws IOException {
    String recentInput = addFile(8, 8, 1);
    String recentCombination = addFile(7, 9, 1);
    String large = addFile(6, 6, 33 << 20);
    String oldSingle = addFile(5, 5, 1);
    String oldCombination = addFile(1, 4, 1);
    String oldInput = addFile(2, 3, 1);

    kept.deleteOldFiles(List.of());

    assertThat(disk.listFiles())
        .contains(recentInput, recentCombination, large, oldSingle, oldCombination)
        .doesNotContain(oldInput);
  }

  private String addFile(long firstLog, long lastLog, int byteCount) throws IOException {
    var name = new FileNames.Numbered(FileNames.Kind.COMPOSED, firstLog, 0, lastLog, 0, 0);
    DiskFiles.replaceFile(disk, name.toString(), new byte[byteCount]);
    kept.addFile(name);
    return name.toString();
  }
}
