package keel.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import keel.core.DocumentView;
import keel.core.Edit;
import keel.core.FixedVersion;
import keel.core.Id;
import keel.core.NodeContent;
import keel.core.Operation;
import keel.core.Position;
import keel.core.Version;
import keel.simulateddisk.MemoryDisk;
import keel.storage.checkpoint.Checkpoint;
import keel.storage.directory.DataDirectory;
import keel.storage.disk.Disk;
import keel.storage.file.FileNames;
import keel.storage.segment.SiteRanges;
import keel.storage.table.TableStore;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/** Manuals, edits and transfers that the storage tests share. */
public final class Fixtures {
  private Fixtures() {}

  public static NodeContent createManual(int chapterCount, int paragraphCount) {
    List<NodeContent> chapters = new ArrayList<>();
    for (int chapter = 0; chapter < chapterCount; chapter++) {
      List<NodeContent> paragraphs = new ArrayList<>();
      for (int paragraph = 0; paragraph < paragraphCount; paragraph++) {
        paragraphs.add(NodeContent.of("para", "", "Inspect valve " + chapter + "." + paragraph));
      }
      chapters.add(new NodeContent("chapter", "C" + chapter, "", Map.of(), List.of(), paragraphs));
    }
    return new NodeContent("book", "Manual", "", Map.of(), List.of(), chapters);
  }

  public static DataDirectory openDirectory(Disk disk) {
    return new DataDirectory(disk instanceof MemoryDisk simulated ? simulated.mount() : disk);
  }

  public static Manifest create(TestRuntime runtime, Disk disk, NodeContent root) {
    return openDirectory(disk)
        .create(root, () -> Instant.ofEpochMilli(runtime.nowMillis), runtime.random.split());
  }

  public static Replica open(TestRuntime runtime, Disk disk) {
    return openDirectory(disk).open(runtime.createEnvironment());
  }

  public static Replica createAndOpen(TestRuntime runtime, Disk disk) {
    create(runtime, disk, createManual(4, 5));
    return open(runtime, disk);
  }

  public static Id getChapter(Replica replica, int index) {
    return replica.getDocument().getChildren(replica.getDocument().getRootId()).get(index);
  }

  /** Appends a paragraph to the first chapter. */
  public static CompletableFuture<EditReceipt> submitInsert(
      Replica replica, String text, String key) {
    NodeContent content = NodeContent.of("para", "", text);
    return replica.submitEdit(
        "ada", List.of(new Operation.Insert(getChapter(replica, 0), Position.LAST, content)), key);
  }

  public static EditReceipt save(TestRuntime runtime, Replica replica, Operation operation) {
    return runtime.await(replica.submitEdit("ada", List.of(operation), null));
  }

  public static void saveInserts(TestRuntime runtime, Replica replica, int editCount) {
    for (int index = 0; index < editCount; index++) {
      runtime.await(submitInsert(replica, "Torque bolt " + index, null));
    }
  }

  public static List<Edit> readAll(TestRuntime runtime, EditCursor cursor) {
    List<Edit> edits = new ArrayList<>();
    for (boolean hasMore = true; hasMore; ) {
      hasMore = edits.addAll(runtime.await(cursor.readBatch(2000)));
    }
    return edits;
  }

  public static List<Edit> readMissing(TestRuntime runtime, Replica source, Version from) {
    return readAll(runtime, source.readEdits(from, source.getSendableVersion()));
  }

  public static void sendEdits(TestRuntime runtime, Replica source, Replica target) {
    target.appendRemoteEdits(readMissing(runtime, source, target.getSendableVersion()));
  }

  public static List<byte[]> readChunks(TestRuntime runtime, Replica replica) {
    List<byte[]> chunks = new ArrayList<>();
    CheckpointSource source = runtime.await(replica.openCheckpointSource(0));
    while (chunks.size() < source.getChunkCount()) {
      chunks.add(runtime.await(source.readChunk(chunks.size())));
    }
    return chunks;
  }

  public static void sendChunks(
      TestRuntime runtime, List<byte[]> chunks, CheckpointReceiver receiver) {
    for (byte[] chunk : chunks) {
      runtime.await(receiver.acceptChunk(chunk));
    }
  }

  public static CheckpointReceiver beginJoin(TestRuntime runtime, Manifest manifest, Disk disk) {
    return openDirectory(disk)
        .join(manifest.manualId(), manifest.secret(), runtime.createEnvironment());
  }

  public static Replica join(TestRuntime runtime, Replica source, Disk disk) {
    try (CheckpointReceiver receiver = beginJoin(runtime, source.getManifest(), disk)) {
      sendChunks(runtime, readChunks(runtime, source), receiver);
      return runtime.await(receiver.getReplica());
    }
  }

  /** Opens what format 2 left of a join whose source was lost before the memory area. */
  public static Replica joinWithoutMemoryArea(TestRuntime runtime, Replica source, MemoryDisk disk)
      throws IOException {
    runtime.await(join(runtime, source, disk).close());
    runtime.runAllTasks();
    Checkpoint whole = Checkpoint.read(disk);
    TableStore live =
        new TableStore(whole.store().header(), whole.store().liveTables(), List.of(), false);
    // Format 2 sent no history with a checkpoint.
    for (FileNames.Numbered file : FileNames.listNumbered(disk, FileNames.Kind.EDITS)) {
      disk.deleteFile(file.toString());
    }
    Checkpoint.Gap gap =
        new Checkpoint.Gap(
            0, SiteRanges.subtract(whole.readVersion(), FixedVersion.EMPTY).encode());
    new Checkpoint(live, List.of(), whole.firstLog(), List.of(gap)).commit(disk);
    return open(runtime, disk);
  }

  /** Lists the visible nodes, then the memory area. */
  public static List<String> dump(DocumentView document) {
    List<String> lines = new ArrayList<>();
    DocumentView.Visitor visitor = (node, depth) -> lines.add(depth + " " + node);
    document.walkSubtree(document.getRootId(), visitor);
    for (Id root : document.listMemoryRoots()) {
      document.walkSubtree(root, visitor);
    }
    return lines;
  }

  /** Returns the files that a peer reads: all but the copy of the checkpoint. */
  public static List<String> listUsedFiles(MemoryDisk disk) {
    return disk.listFiles().stream().filter(name -> !name.endsWith(".checkpoint")).toList();
  }

  public static void assertVerifies(Disk disk) {
    assertThat(openDirectory(disk).verify().problems()).isEmpty();
  }

  public static void assertFails(
      StorageException.Code code, String messagePart, ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            StorageException.class, failure -> assertThat(failure.getCode()).isEqualTo(code))
        .hasMessageContaining(messagePart);
  }
}
