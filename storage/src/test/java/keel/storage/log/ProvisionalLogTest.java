package keel.storage.log;

import static keel.storage.Fixtures.createAndOpen;
import static keel.storage.Fixtures.dump;
import static keel.storage.Fixtures.join;
import static keel.storage.Fixtures.saveInserts;
import static keel.storage.Fixtures.sendEdits;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import keel.core.MalformedDataException;
import keel.core.codec.EncodedComposition;
import keel.simulateddisk.MemoryDisk;
import keel.storage.Replica;
import keel.storage.TestRuntime;
import keel.storage.composition.CompositionCodec;
import keel.storage.directory.DataDirectory;
import keel.storage.file.DiskFiles;
import keel.storage.file.FileFormat;
import org.junit.jupiter.api.Test;

/** Format 2 could log a state that lacked effects of its edits. */
class ProvisionalLogTest {
  private final TestRuntime runtime = new TestRuntime(1);

  @Test
  void loggedProvisionalStateIsDiscardedAndLaterEditsReturnWithItsSource() throws IOException {
    Replica source = createAndOpen(runtime, new MemoryDisk());
    MemoryDisk disk = new MemoryDisk();
    Replica laptop = join(runtime, source, disk);
    saveInserts(runtime, source, 1);
    EncodedComposition state = source.getDocument().createSnapshot().composeState();
    byte[] complete = CompositionCodec.compress(state).bytes();
    state.getColumns().getFirst()[1] = 1; // The flag follows the edit count.
    byte[] provisional = CompositionCodec.compress(state).bytes();
    assertThatThrownBy(() -> runtime.await(laptop.mergeComposition(provisional)))
        .isInstanceOf(MalformedDataException.class);
    runtime.await(laptop.mergeComposition(complete));
    saveInserts(runtime, laptop, 2);
    MemoryDisk old = disk.copyAfterKill();
    replaceComposition(old, new LogFormat(laptop.getManifest().deviceId(), 2), provisional);

    Replica upgraded = new DataDirectory(old).openOrRepair(runtime.createEnvironment()).replica();

    assertThat(upgraded.getDocument().isComplete()).isTrue();
    assertThat(upgraded.getRepairStatus().waitingEditCount()).isEqualTo(2);
    sendEdits(runtime, source, upgraded);
    upgraded.runMaintenance();
    assertThat(dump(upgraded.getDocument())).isEqualTo(dump(laptop.getDocument()));
  }

  private static void replaceComposition(MemoryDisk disk, LogFormat format, byte[] composition)
      throws IOException {
    byte[] log = DiskFiles.readFile(disk, format.getFileName());
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    output.writeBytes(FileFormat.LOG.encodeHeader());
    long endOffset = LogContent.parse(log, format).endOffset();
    for (int offset = FileFormat.HEADER_BYTES; offset < endOffset; ) {
      LogFormat.Entry entry = format.decodeRecord(log, offset, 0);
      byte[] payload =
          entry.composition() == null
              ? Arrays.copyOfRange(log, offset + LogFormat.FRAME_BYTES, offset + entry.byteCount())
              : LogFormat.encodeComposition(
                  new LoggedComposition(entry.composition().gained(), composition));
      if (entry.durableOffset() == 0) {
        output.writeBytes(format.encodeRecord(output.size(), payload));
      }
      offset += entry.byteCount();
    }
    DiskFiles.writeFile(disk, format.getFileName(), output.toByteArray());
    LogMirror.deleteFiles(disk, format.sequence());
  }
}
