package keel.peer.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import keel.simulateddisk.MemoryDisk;
import keel.storage.StorageException;
import keel.storage.directory.DataDirectory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AccessFilesTest {
  @Test
  void revocationOnAFullDiskRetiresTheSecret() throws Exception {
    AdminKey key = AdminKey.generate();
    byte[] secret = new byte[32];
    MemoryDisk disk = new MemoryDisk();
    disk.setCapacityBytes(0);
    AccessFiles files = new AccessFiles(new DataDirectory(disk), key.getManualId());
    files.setPendingState(
        new AccessState(key.getManualId(), secret)
            .revokeDevices(AccessStateTest.createRequest(key), Set.of(), Set.of()));

    assertThatThrownBy(files::writePending).isInstanceOf(StorageException.class);

    AccessFiles restarted =
        new AccessFiles(new DataDirectory(disk.copyAfterKill()), key.getManualId());
    assertThat(restarted.readState(secret, null).findCurrentSecret()).isNull();
  }

  @Test
  void oneIntactHalfSufficesAtAnyFileLength(@TempDir Path path) throws Exception {
    AdminKey key = AdminKey.generate();
    byte[] secret = new byte[32];
    AccessState state =
        new AccessState(key.getManualId(), secret)
            .revokeDevices(AccessStateTest.createRequest(key), Set.of(), Set.of());
    DataDirectory directory = new DataDirectory(path);
    AccessFiles files = new AccessFiles(directory, key.getManualId());
    files.setPendingState(state);
    files.writePending();
    Path file = path.resolve(AccessFiles.STATE_FILE_NAME);
    byte[] content = Files.readAllBytes(file);
    directory.listSideFiles(AccessFiles.STATE_FILE_PATTERN).forEach(directory::deleteSideFile);

    for (int count = 1; count <= content.length / 2; count++) {
      for (byte[] damaged :
          List.of(
              Arrays.copyOf(content, content.length - count),
              Arrays.copyOf(content, content.length + count),
              Arrays.copyOfRange(content, count, content.length))) {
        Files.write(file, damaged);
        assertThat(files.readState(secret, null).findCurrentSecret())
            .isEqualTo(state.findCurrentSecret());
      }
    }
  }
}
