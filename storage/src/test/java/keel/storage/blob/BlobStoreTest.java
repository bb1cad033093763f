package keel.storage.blob;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import keel.core.Blob;
import keel.simulateddisk.MemoryDisk;
import keel.storage.StorageException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlobStoreTest {
  private static final Blob BLOB =
      Blob.fromContent("image/png", "pixels".repeat(2000).getBytes(UTF_8));

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void powerLossAtAnyStepLeavesAnUnsentWholeBlobOrNone(boolean isWindows) {
    boolean isAcknowledged = false;
    for (int stepCount = 0; !isAcknowledged; stepCount++) {
      MemoryDisk disk = new MemoryDisk();
      if (isWindows) {
        disk.emulateWindows(MemoryDisk.NameCommit.FILE_SYNC);
      }
      disk.crashAfterSteps(stepCount);
      try {
        new BlobStore(disk.mount()).writeLocalBlob(BLOB);
        isAcknowledged = true;
      } catch (StorageException e) {
        assertThat(disk.hasCrashed()).isTrue();
      }
      for (int seed = 0; seed < 20; seed++) {
        MemoryDisk recovered = disk.copyAfterPowerLoss(new SplittableRandom(seed));
        BlobStore store = new BlobStore(recovered.mount());
        store.deleteTemporaryFiles();
        BlobStore.Listing listing = store.listDurableBlobs();
        assertThat(store.verifyBlobs()).isEmpty();
        assertThat(listing.unsentHashes()).containsExactlyElementsOf(listing.hashes());
        assertThat(recovered.listFiles()).noneMatch(name -> name.endsWith(".tmp"));
        if (isAcknowledged) {
          assertThat(store.readBlob(BLOB.sha256()).bytes()).isEqualTo(BLOB.bytes());
        }
      }
    }
  }

  @Test
  void fullDiskRefusesTheBlobAndLeavesNoPartOfIt() {
    MemoryDisk disk = new MemoryDisk();
    disk.setCapacityBytes(5000);
    BlobStore store = new BlobStore(disk);

    assertThatThrownBy(() -> store.writeLocalBlob(BLOB)).hasMessageContaining("the disk is full");
    assertThat(store.listBlobs().hashes()).isEmpty();
    assertThat(disk.getUsedBytes()).isZero();
  }

  @Test
  void damagedBlobFailsVerificationAndCopy() throws IOException {
    MemoryDisk disk = new MemoryDisk();
    MemoryDisk target = new MemoryDisk();
    BlobStore store = new BlobStore(disk);
    for (byte value = 0; value < 9; value++) {
      store.writeLocalBlob(Blob.fromContent("image/gif", new byte[] {value}));
    }
    store.writeLocalBlob(BLOB);
    disk.flipBit(BLOB.sha256(), 9000);

    assertThat(store.verifyBlobs()).singleElement().asString().contains("blobs/" + BLOB.sha256());
    assertThatThrownBy(() -> store.copyTo(new BlobStore(target))).hasMessageContaining("corrupt");
    assertThat(target.listFiles()).isEmpty();
    store.writeLocalBlob(BLOB);
    assertThat(store.verifyBlobs()).isEmpty();
  }

  @Test
  void fullDiskLeavesNoBlobOfABatch() {
    MemoryDisk disk = new MemoryDisk();
    disk.setCapacityBytes(5000);
    BlobStore store = new BlobStore(disk);
    List<Blob> blobs = List.of(Blob.fromContent("image/png", new byte[10]), BLOB);

    assertThatThrownBy(() -> store.writeLocalBlobs(blobs::forEach))
        .hasMessageContaining("the disk is full");
    assertThat(disk.getUsedBytes()).isZero();
  }
}
