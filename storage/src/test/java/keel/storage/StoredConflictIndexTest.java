package keel.storage;

import static keel.storage.Fixtures.createManual;
import static keel.storage.Fixtures.join;
import static keel.storage.Fixtures.openDirectory;
import static keel.storage.Fixtures.readMissing;
import static keel.storage.Fixtures.save;
import static keel.storage.Fixtures.sendEdits;
import static keel.storage.checkpoint.ConflictIndexFiles.CHANGES_NAME;
import static keel.storage.checkpoint.ConflictIndexFiles.INDEX_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.Conflict;
import keel.core.Edit;
import keel.core.Id;
import keel.core.InvalidOperationException;
import keel.core.NodeContent;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.Position;
import keel.core.ReleasedContent;
import keel.core.codec.Composer;
import keel.core.document.Document;
import keel.core.document.DocumentSnapshot;
import keel.core.view.SortedIds;
import keel.simulateddisk.MemoryDisk;
import keel.storage.composition.CompositionCodec;
import keel.storage.file.DiskFiles;
import keel.storage.file.FileFormat;
import org.junit.jupiter.api.Test;

/** Whatever has happened to its files, the stored index lists the conflicts of a full search. */
class StoredConflictIndexTest {
  /** Any search makes the index worth storing, and no checkpoint starts by itself. */
  private static final CheckpointPolicy POLICY = new CheckpointPolicy(3, 1 << 30, 1 << 30, 1 << 30);

  private final TestRuntime runtime = new TestRuntime(1);

  @Test
  void equalsFullSearchAfterSeededCrashes() {
    int reusedCount = 0;
    int conflictCount = 0;
    for (int seed = 0; seed < 30; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      MemoryDisk disk = new MemoryDisk();
      Fixtures.create(runtime, disk, createManual(4, 5));
      Replica replica = open(disk);
      Replica remote = join(runtime, replica, new MemoryDisk());
      for (int round = 0; round < 8; round++) {
        disk.crashAfterSteps(random.nextBoolean() ? random.nextInt(200) : Integer.MAX_VALUE);
        try {
          runWorkload(random, replica, remote);
        } catch (RuntimeException e) {
          assertThat(disk.hasCrashed()).as("crashed before " + e).isTrue();
        }
        runtime.runAllTasks();
        disk = random.nextBoolean() ? disk.copyAfterKill() : disk.copyAfterPowerLoss(random);
        replica = open(disk);
        reusedCount += hasStoredIndex(replica.getDocument()) ? 1 : 0;
        // Otherwise the index stays on the disk through further checkpoints.
        if (random.nextBoolean()) {
          conflictCount += assertEqualsFullSearch(replica.getDocument()).size();
        }
        assertEqualsFullSearch(openDirectory(disk.copyAfterKill()).openReadOnly().document());
      }
    }
    assertThat(reusedCount).isGreaterThan(120);
    assertThat(conflictCount).isGreaterThan(500);
  }

  @Test
  void everyStateEqualsFullSearchWhileForksAreOpen() {
    int conflictCount = 0;
    int overlapCount = 0;
    for (int seed = 0; seed < 12; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      MemoryDisk disk = new MemoryDisk();
      Fixtures.create(runtime, disk, createManual(3, 3));
      Replica replica = open(disk);
      Replica remote = join(runtime, replica, new MemoryDisk());
      List<RetainedState> states = new ArrayList<>();
      for (int round = 0; round < 16; round++) {
        for (int step = 0; step < 8; step++) {
          editRandomly(random, step % 2 == 0 ? replica : remote);
        }
        CompletableFuture<Void> merge = startCatchUp(remote, replica);
        while (!merge.isDone()) {
          switch (random.nextInt(4)) {
            case 0 -> {
              var _ = replica.submitEdit("", List.of(createOperation(random, replica)), null);
              overlapCount++;
            }
            case 1 -> states.add(new RetainedState(replica.getDocument()));
            case 2 -> assertEqualsFullSearch(replica.getDocument());
            default -> runtime.runTask();
          }
        }
        runtime.runAllTasks();
        if (!states.isEmpty()) {
          states.get(random.nextInt(states.size())).assertListings(random.nextBoolean());
        }
        conflictCount += assertEqualsFullSearch(replica.getDocument()).size();
        if (random.nextInt(4) == 0) {
          runtime.await(replica.close());
          Fixtures.assertVerifies(disk);
          replica = open(disk);
          states.clear();
        }
      }
    }
    assertThat(conflictCount).isGreaterThan(600);
    assertThat(overlapCount).isGreaterThan(300);
  }

  /** An edit that a catch-up overlaps can have other effects on the merged state. */
  @Test
  void equalsFullSearchAfterDeletionsAndMovesDuringACatchUp() {
    int conflictCount = 0;
    for (int seed = 0; seed < 150; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      MemoryDisk disk = new MemoryDisk();
      Fixtures.create(runtime, disk, createManual(3, 2));
      Replica replica = open(disk);
      Id root = replica.getDocument().getRootId();
      List<Id> chapters = List.copyOf(replica.getDocument().getChildren(root));
      save(runtime, replica, new Operation.Move(chapters.get(1), chapters.get(0), Position.LAST));
      Replica remote = join(runtime, replica, new MemoryDisk());
      for (Id paragraph : List.copyOf(replica.getDocument().getChildren(chapters.get(1)))) {
        Operation move = new Operation.Move(paragraph, chapters.get(1), Position.LAST);
        save(runtime, remote, random.nextBoolean() ? move : new Operation.Relabel(paragraph, "A"));
        save(runtime, replica, new Operation.Delete(paragraph));
      }
      sendEdits(runtime, remote, replica);
      Supplier<Operation> operations =
          () -> {
            Id chapter = chapters.get(random.nextInt(2));
            return random.nextBoolean()
                ? new Operation.Delete(chapter)
                : new Operation.Move(chapter, chapters.get(2), Position.LAST);
          };
      save(runtime, remote, operations.get());
      assertEqualsFullSearch(replica.getDocument());

      for (CompletableFuture<Void> merge = startCatchUp(remote, replica); !merge.isDone(); ) {
        runtime.runTask();
        if (random.nextInt(3) == 0) {
          var _ = replica.submitEdit("", List.of(operations.get()), null);
          assertEqualsFullSearch(replica.getDocument());
        }
      }
      runtime.runAllTasks();
      conflictCount += assertEqualsFullSearch(replica.getDocument()).size();
    }
    assertThat(conflictCount).isGreaterThan(150);
  }

  /** A snapshot as a check retains it, with the result of a full search of its state. */
  private record RetainedState(DocumentSnapshot snapshot, List<Conflict> conflicts) {
    RetainedState(Document document) {
      this(document.createSnapshot(), document.listConflicts());
    }

    /** Stored content that the present rules would not derive must not reach other snapshots. */
    void assertListings(boolean isReleased) {
      DocumentSnapshot copy = snapshot.createCopy();
      if (isReleased) {
        copy.setReleasedContent(ReleasedContent.EMPTY);
      }
      assertThat(copy.listConflicts())
          .isEqualTo(
              conflicts.stream()
                  .filter(
                      each ->
                          !(isReleased
                              && each.kind().isOverValue()
                              && copy.getNode(each.node()).state().isVisible()))
                  .toList());
    }
  }

  @Test
  void indexOfAnotherBuildIsRebuilt() throws IOException {
    MemoryDisk disk = new MemoryDisk();
    runtime.await(createConflicts(disk, 2).close());
    ByteReader input =
        FileFormat.CONFLICT_INDEX.decodeEnvelope("", DiskFiles.readFile(disk, INDEX_NAME));
    ByteWriter output = new ByteWriter(64);
    output.writeLong(input.readLong());
    output.writeLong(input.readLong() + 1);
    output.writeBytes(input.readBytes(input.getEnd() - input.getPosition()));
    DiskFiles.replaceFile(
        disk, INDEX_NAME, FileFormat.CONFLICT_INDEX.encodeEnvelope(output.toByteArray()));

    Document document = open(disk).getDocument();

    assertThat(assertEqualsFullSearch(document)).hasSize(10);
    assertThat(document.header.conflicts.getUnstoredSearchCount()).isEqualTo(10);
  }

  @Test
  void verificationReportsAWrongIndex() throws IOException {
    MemoryDisk disk = new MemoryDisk();
    Replica replica = createConflicts(disk, 2);
    List<Id> paragraphs = replica.getDocument().getChildren(Fixtures.getChapter(replica, 0));
    save(runtime, replica, new Operation.Relabel(paragraphs.getFirst(), "Settled"));
    runtime.await(replica.writeCheckpoint());
    runtime.await(replica.close());
    Fixtures.assertVerifies(disk);

    ByteReader input =
        FileFormat.CONFLICT_CHANGES.decodeEnvelope("", DiskFiles.readFile(disk, CHANGES_NAME));
    ByteWriter output = new ByteWriter(64);
    output.writeString(input.readString());
    output.writeString(input.readString());
    output.writeLong(input.readLong());
    SortedIds.writeIds(output, new long[0]);
    DiskFiles.replaceFile(
        disk, CHANGES_NAME, FileFormat.CONFLICT_CHANGES.encodeEnvelope(output.toByteArray()));

    assertThat(openDirectory(disk).verify().problems())
        .singleElement()
        .asString()
        .startsWith("conflict-index differs");
  }

  @Test
  void startRepeatsOnlyTheSearchesOfChangedNodes() {
    List<Integer> searchCounts = new ArrayList<>();
    for (int chapterCount : List.of(10, 40)) {
      MemoryDisk disk = new MemoryDisk();
      Replica replica = createConflicts(disk, chapterCount);
      List<Id> paragraphs = replica.getDocument().getChildren(Fixtures.getChapter(replica, 0));
      save(runtime, replica, new Operation.Relabel(paragraphs.get(0), "Checkpointed"));
      runtime.await(replica.writeCheckpoint());
      save(runtime, replica, new Operation.Relabel(paragraphs.get(1), "Logged"));

      Document document = open(disk.copyAfterKill()).getDocument();
      assertThat(assertEqualsFullSearch(document)).hasSize(5 * chapterCount - 2);
      searchCounts.add(document.header.conflicts.getUnstoredSearchCount());
    }
    assertThat(searchCounts).containsExactly(2, 2);
  }

  @Test
  void titleOfAncestorOrMoveWithinItRepeatsNoSearchOfOtherDescendants() {
    List<Integer> searchCounts = new ArrayList<>();
    for (int chapterCount : List.of(10, 40)) {
      // The search for a late edit reads all ancestors.
      Replica replica = createConflicts(new MemoryDisk(), chapterCount, Operation.Delete::new);
      Id root = replica.getDocument().getRootId();
      save(runtime, replica, new Operation.Relabel(root, "Second edition"));
      save(
          runtime,
          replica,
          new Operation.Move(Fixtures.getChapter(replica, 1), root, Position.FIRST));

      assertThat(assertEqualsFullSearch(replica.getDocument())).hasSize(5 * chapterCount);
      searchCounts.add(replica.getDocument().header.conflicts.getUnstoredSearchCount());
    }
    assertThat(searchCounts.getLast()).isEqualTo(searchCounts.getFirst()).isLessThan(20);
  }

  @Test
  void rebuildsMissingDamagedStaleOrForeignFiles() throws IOException {
    MemoryDisk foreign = new MemoryDisk();
    createConflicts(foreign, 3);
    MemoryDisk intact = new MemoryDisk();
    Replica replica = createConflicts(intact, 2);
    MemoryDisk stale = intact.copyAfterKill();
    List<Id> paragraphs = replica.getDocument().getChildren(Fixtures.getChapter(replica, 0));
    save(runtime, replica, new Operation.Relabel(paragraphs.getFirst(), "Settled"));
    runtime.await(replica.writeCheckpoint());
    assertEqualsFullSearch(replica.getDocument());
    runtime.await(replica.close());
    assertThat(countSearchesOfStart(intact)).isZero();

    for (List<String> names :
        List.of(List.of(INDEX_NAME), List.of(CHANGES_NAME), List.of(INDEX_NAME, CHANGES_NAME))) {
      List<MemoryDisk> copies = new ArrayList<>();
      for (int index = 0; index < 4; index++) {
        copies.add(intact.copyAfterKill());
      }
      for (String name : names) {
        copies.get(0).deleteFile(name);
        copies.get(1).flipBit(name, 8L * DiskFiles.readFile(intact, name).length - 40);
        copies.get(2).copyFileFrom(stale, name);
        copies.get(3).copyFileFrom(foreign, name);
      }
      copies.forEach(copy -> assertThat(countSearchesOfStart(copy)).isEqualTo(9));
    }

    ByteReader input =
        FileFormat.CONFLICT_CHANGES.decodeEnvelope("", DiskFiles.readFile(intact, CHANGES_NAME));
    ByteWriter output = new ByteWriter(64);
    output.writeString(input.readString() + " of another release");
    output.writeBytes(input.readBytes(input.getEnd() - input.getPosition()));
    DiskFiles.replaceFile(
        intact, CHANGES_NAME, FileFormat.CONFLICT_CHANGES.encodeEnvelope(output.toByteArray()));
    assertThat(countSearchesOfStart(intact)).isEqualTo(9);
  }

  private int countSearchesOfStart(MemoryDisk disk) {
    Document document = open(disk.copyAfterKill()).getDocument();
    assertThat(assertEqualsFullSearch(document)).hasSize(9);
    return document.header.conflicts.getUnstoredSearchCount();
  }

  private Replica createConflicts(MemoryDisk disk, int chapterCount) {
    return createConflicts(disk, chapterCount, node -> new Operation.Relabel(node, "Bow"));
  }

  /** Returns a replica with a conflict in each paragraph, whose index is stored. */
  private Replica createConflicts(
      MemoryDisk disk, int chapterCount, Function<Id, Operation> ownEdit) {
    Fixtures.create(runtime, disk, createManual(chapterCount, 5));
    Replica replica = open(disk);
    Replica remote = join(runtime, replica, new MemoryDisk());
    for (NodeView node : listNodes(replica)) {
      if (node.type().equals("para")) {
        save(runtime, replica, ownEdit.apply(node.id()));
        save(runtime, remote, new Operation.Relabel(node.id(), "Stern"));
      }
    }
    sendEdits(runtime, remote, replica);
    runtime.await(replica.writeCheckpoint());
    assertEqualsFullSearch(replica.getDocument());
    runtime.await(replica.close());
    return open(disk);
  }

  private void runWorkload(SplittableRandom random, Replica replica, Replica remote) {
    for (int step = random.nextInt(60); step > 0; step--) {
      switch (random.nextInt(12)) {
        case 0 -> sendEdits(runtime, remote, replica);
        case 1 -> runtime.await(startCatchUp(remote, replica));
        case 2 -> runtime.await(replica.writeCheckpoint());
        case 3 -> {
          assertEqualsFullSearch(replica.getDocument());
          for (int second = 0; second < 120; second++) {
            replica.runMaintenance();
            runtime.runAllTasks();
          }
        }
        default -> editRandomly(random, random.nextBoolean() ? replica : remote);
      }
    }
    if (random.nextInt(3) == 0) {
      runtime.await(replica.close());
    }
  }

  private CompletableFuture<Void> startCatchUp(Replica source, Replica target) {
    List<Edit> edits = readMissing(runtime, source, target.getDocument().getVersion());
    return edits.isEmpty()
        ? CompletableFuture.completedFuture(null)
        : target.mergeComposition(CompositionCodec.compress(Composer.composeEdits(edits)).bytes());
  }

  private void editRandomly(SplittableRandom random, Replica replica) {
    try {
      save(runtime, replica, createOperation(random, replica));
    } catch (InvalidOperationException ignored) {
      // The nodes are random.
    }
  }

  private static Operation createOperation(SplittableRandom random, Replica replica) {
    List<NodeView> nodes = listNodes(replica);
    Id node = nodes.get(random.nextInt(nodes.size())).id();
    Id other = nodes.get(random.nextInt(nodes.size())).id();
    String word = random.nextInt(100) + " ";
    return switch (random.nextInt(12)) {
      case 0 -> new Operation.Delete(node);
      case 1, 2 -> new Operation.Move(node, other, Position.LAST);
      case 3, 4 -> new Operation.Insert(node, Position.FIRST, NodeContent.of("para", "", word));
      case 5 -> new Operation.SplitText(node, 2, null, null);
      case 6 -> new Operation.JoinText(node, other);
      case 7 -> new Operation.SetAttribute(node, "condition", word, null);
      case 8 -> new Operation.Relabel(node, word);
      default -> new Operation.Splice(node, 0, 1, word, null);
    };
  }

  private static List<NodeView> listNodes(Replica replica) {
    List<NodeView> nodes = new ArrayList<>();
    replica
        .getDocument()
        .walkSubtree(replica.getDocument().getRootId(), (node, _) -> nodes.add(node));
    return nodes;
  }

  private Replica open(MemoryDisk disk) {
    return openDirectory(disk).open(runtime.createEnvironment(POLICY));
  }

  private static boolean hasStoredIndex(Document document) {
    return document.header.conflicts.countPendingWork().isPresent();
  }

  /** A document searches all its nodes, and a snapshot uses the index. */
  private static List<Conflict> assertEqualsFullSearch(Document document) {
    List<Conflict> conflicts = document.createSnapshot().listConflicts();
    assertThat(conflicts).isEqualTo(document.listConflicts());
    return conflicts;
  }
}
