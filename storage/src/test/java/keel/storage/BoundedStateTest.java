package keel.storage;

import static keel.storage.Fixtures.createManual;
import static keel.storage.Fixtures.join;
import static keel.storage.Fixtures.open;
import static keel.storage.Fixtures.readChunks;
import static keel.storage.Fixtures.saveInserts;
import static keel.storage.Fixtures.sendEdits;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import keel.core.Edit;
import keel.core.FixedVersion;
import keel.core.Hashes;
import keel.core.Id;
import keel.core.NodeRecord;
import keel.core.NodeState;
import keel.core.Operation;
import keel.core.Position;
import keel.core.codec.EditEncoder;
import keel.core.state.PackedIds;
import keel.core.state.SiteTable;
import keel.simulateddisk.MemoryDisk;
import org.junit.jupiter.api.Test;

/** What a join transfers and a save writes must not follow the length of the history. */
class BoundedStateTest {
  private final TestRuntime runtime = new TestRuntime(1);
  private final MemoryDisk disk = new MemoryDisk();
  private final Replica replica;

  BoundedStateTest() {
    Fixtures.create(runtime, disk, createManual(10, 20));
    replica = open(runtime, disk);
  }

  /** Returns one edit, without steps, from each of {@code siteCount} new sites. */
  static List<Edit> createSiteEdits(int siteCount) {
    List<Edit> edits = new ArrayList<>();
    for (int index = 1; index <= siteCount; index++) {
      SiteTable sites = new SiteTable();
      long site = Hashes.mix(index) >>> 1;
      long firstId = PackedIds.pack(sites.defineSite(site, index % 150, 1000L * index), 1);
      edits.add(new EditEncoder(sites, firstId, 1000L * index).finish(1, index, ""));
    }
    return edits;
  }

  @Test
  void contentDeletedUnderRetainedSectionLeavesTheLivePart() {
    TestRuntime runtime = new TestRuntime(1);
    Replica replica = Fixtures.createAndOpen(runtime, new MemoryDisk());
    Replica other = Fixtures.join(runtime, replica, new MemoryDisk());
    Id retained = Fixtures.getChapter(replica, 0);
    Operation move = new Operation.Move(Fixtures.getChapter(other, 1), retained, Position.LAST);
    Fixtures.save(runtime, other, move);
    Fixtures.save(runtime, replica, new Operation.Delete(retained));
    Fixtures.sendEdits(runtime, other, replica);
    assertThat(replica.getDocument().getNode(retained).state()).isEqualTo(NodeState.RETAINED);

    Operation insert = new Operation.Insert(retained, Position.LAST, Fixtures.createManual(2, 50));
    Id inserted = Fixtures.save(runtime, replica, insert).created().getFirst();
    Fixtures.save(runtime, replica, new Operation.Delete(inserted));

    assertThat(replica.getDocument().listMemoryRoots()).contains(inserted);
    assertThat(replica.getDocument().createSnapshot().encodeChangedRecords())
        .toIterable()
        .filteredOn(NodeRecord::isArchivable)
        .hasSize(1 + 2 + 2 * 50);
  }

  /** The property {@code keel.editCount} sets the length of the history. */
  @Test
  void relabelsAndMovesLeaveTheJoinFlat() {
    relabelAndMove(4000);
    long initialBytes = measureJoinBytes();
    relabelAndMove(Integer.getInteger("keel.editCount", 40_000));
    assertThat(measureJoinBytes()).isLessThan(initialBytes * 5 / 4);
  }

  @Test
  void pastSitesAddNothingToSaveOrCatchUp() {
    long initialBytes = measureSaveBytes();
    replica.appendRemoteEdits(createSiteEdits(50_000));
    Replica joined = join(runtime, replica, new MemoryDisk());
    assertThat(measureSaveBytes()).isLessThan(initialBytes * 5 / 4);
    sendEdits(runtime, replica, joined);
    assertThat(joined.getDocument().getTreeHash()).isEqualTo(replica.getDocument().getTreeHash());
  }

  private void relabelAndMove(int editCount) {
    List<Id> chapters = replica.getDocument().getChildren(replica.getDocument().getRootId());
    List<Id> nodes = new ArrayList<>();
    chapters.forEach(chapter -> nodes.addAll(replica.getDocument().getChildren(chapter)));
    for (int index = 0; index < editCount; index++) {
      Id node = nodes.get(runtime.random.nextInt(nodes.size()));
      Id parent = chapters.get(runtime.random.nextInt(chapters.size()));
      List<Id> siblings = replica.getDocument().getChildren(parent);
      int rank = runtime.random.nextInt(siblings.size() + 1);
      Position position =
          rank == 0 || siblings.get(rank - 1).equals(node)
              ? Position.FIRST
              : new Position.After(siblings.get(rank - 1));
      Fixtures.save(
          runtime,
          replica,
          index % 2 == 0
              ? new Operation.Move(node, parent, position)
              : new Operation.Relabel(node, "Step " + runtime.random.nextInt(1000)));
      if (index % 10_000 == 0) {
        runtime.await(replica.writeCheckpoint());
      }
    }
  }

  private long measureJoinBytes() {
    return readChunks(runtime, replica).stream().mapToLong(chunk -> chunk.length).sum();
  }

  private long measureSaveBytes() {
    FixedVersion before = FixedVersion.copyOf(replica.getSendableVersion());
    saveInserts(runtime, replica, 20);
    return Fixtures.readMissing(runtime, replica, before).stream()
        .mapToLong(edit -> edit.bytes().length)
        .sum();
  }
}
