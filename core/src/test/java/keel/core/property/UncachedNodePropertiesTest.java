package keel.core.property;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import keel.core.Edit;
import keel.core.Id;
import keel.core.MemoryNodeStore;
import keel.core.NodeContent;
import keel.core.NodeRecord;
import keel.core.NodeState;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.Position;
import keel.core.TreeChange;
import keel.core.document.ChangeListener;
import keel.core.document.Document;
import keel.core.document.DocumentSnapshot;
import keel.core.document.PendingEdit;
import org.junit.jupiter.api.Test;

/**
 * Deletes and restores change uncached nodes through a state overlay. These tests empty the cache
 * before each edit, and compare with a document that has every node cached.
 */
class UncachedNodePropertiesTest {
  /** Installs each snapshot one edit late, so that the overlay changes in between. */
  private static final class UncachedPeer {
    final Document document;
    MemoryNodeStore store = MemoryNodeStore.EMPTY;
    private DocumentSnapshot snapshot;

    UncachedPeer(Random random) {
      document = Document.open(store, 0, random);
      snapshot = document.createSnapshot();
    }

    void installCheckpoint() {
      store = store.withChanges(snapshot.encodeHeader(), snapshot.encodeChangedRecords());
      document.installCheckpoint(snapshot, store);
      snapshot = document.createSnapshot();
    }
  }

  @Test
  void remoteEditsGiveTheSameTreeAndExecutedForms() {
    RandomHistory.forEachSeed(
        300,
        history -> {
          history.runSteps(80);
          history.synchronizeAll();
          Document cached = Document.open(MemoryNodeStore.EMPTY, 0, new Random(1));
          UncachedPeer peer = new UncachedPeer(new Random(1));
          MirrorTree mirror = history.random.nextBoolean() ? new MirrorTree() : null;
          peer.document.setChangeListener(mirror);
          cached.setChangeListener(mirror == null ? null : (_, _) -> {});
          List<Edit> edits =
              history.replicas.getLast().log.stream().map(Replica.Message::edit).toList();
          while (!edits.isEmpty()) {
            List<Edit> batch =
                edits.subList(0, 1 + history.random.nextInt(Math.min(4, edits.size())));
            edits = edits.subList(batch.size(), edits.size());
            peer.installCheckpoint();
            peer.document.integrate(batch);
            cached.integrate(batch);
            assertSameState(peer.document, cached, mirror);
            if (history.random.nextBoolean()) { // A rollback also invalidates the rejection index.
              Operation operation = history.operations.createOperation(cached, List.of());
              peer.document.prepareEdit("author", List.of(operation), 1).abort();
              cached.prepareEdit("author", List.of(operation), 1).abort();
            }
          }
          assertSameRecordFlags(peer, cached);
        });
  }

  @Test
  void localDeletesAndRestoresCanBeCombinedAndAborted() {
    RandomHistory.forEachSeed(
        200,
        history -> {
          Random random = history.random;
          // Equal seeds give both documents the same site id, and so the same edits.
          long siteSeed = random.nextLong();
          Document cached = Document.open(MemoryNodeStore.EMPTY, 0, new Random(siteSeed));
          UncachedPeer peer = new UncachedPeer(new Random(siteSeed));
          MirrorTree mirror = new MirrorTree();
          peer.document.setChangeListener(mirror);
          List<Operation> operations =
              List.of(
                  new Operation.Insert(null, Position.LAST, history.operations.createContent(5)));
          for (int step = 0; step < 20; step++) {
            peer.installCheckpoint();
            PendingEdit actual = peer.document.prepareEdit("author", operations, 1);
            PendingEdit expected = cached.prepareEdit("author", operations, 1);
            assertThat(actual.getEdit().bytes()).isEqualTo(expected.getEdit().bytes());
            boolean isAborted = step > 0 && random.nextInt(4) == 0;
            List.of(actual, expected).forEach(isAborted ? PendingEdit::abort : PendingEdit::commit);
            assertSameState(peer.document, cached, mirror);
            operations = createDeletesAndRestores(cached, random);
          }
          assertSameRecordFlags(peer, cached);
          assertThat(listArchivableKeys(peer.store.scanRecords()))
              .isEqualTo(listArchivableKeys(cached.createSnapshot().encodeChangedRecords()));
        });
  }

  /** A merged history has retained and pinned nodes, which a single author never makes. */
  @Test
  void localDeletesAfterAMergeGiveTheSameStatesAndPins() {
    RandomHistory.forEachSeed(
        300,
        history -> {
          history.runSteps(80);
          history.synchronizeAll();
          Document cached = Document.open(MemoryNodeStore.EMPTY, 0, new Random(1));
          UncachedPeer peer = new UncachedPeer(new Random(1));
          List<Edit> edits =
              history.replicas.getLast().log.stream().map(Replica.Message::edit).toList();
          peer.document.integrate(edits);
          cached.integrate(edits);
          List<NodeView> nodes = Dumps.listAllNodes(cached);
          for (int step = 0; step < 5 && nodes.size() > 1; step++) {
            peer.installCheckpoint();
            Id id = nodes.get(history.random.nextInt(1, nodes.size())).id();
            commitOperation(peer.document, new Operation.Delete(id));
            commitOperation(cached, new Operation.Delete(id));
            assertSameState(peer.document, cached, null);
            assertSameRecordFlags(peer, cached);
          }
        });
  }

  @Test
  void restoreAboveTheListenersLimitIsReportedAsOverflow() {
    UncachedPeer peer = new UncachedPeer(new Random(1));
    Document document = peer.document;
    commitOperation(
        document, new Operation.Insert(null, Position.LAST, NodeContent.of("book", "", "")));
    NodeContent paragraph = NodeContent.of("para", "", "text");
    NodeContent section =
        new NodeContent("section", "", "", Map.of(), List.of(), List.of(paragraph, paragraph));
    commitOperation(document, new Operation.Insert(document.getRootId(), Position.LAST, section));
    Id id = document.getChildren(document.getRootId()).getFirst();
    List<String> events = new ArrayList<>();
    for (int limit : List.of(2, 3)) {
      document.setChangeListener(
          new ChangeListener() {
            @Override
            public void onEdit(Edit edit, List<TreeChange> changes) {
              events.add("changeCount=" + changes.size());
            }

            @Override
            public int getMaxChangeCount() {
              return limit;
            }

            @Override
            public void onOverflow(Edit edit) {
              events.add("overflow");
            }
          });
      commitOperation(document, new Operation.Delete(id));
      peer.installCheckpoint();
      commitOperation(document, new Operation.Restore(id));
    }
    assertThat(events)
        .containsExactly("changeCount=1", "overflow", "changeCount=1", "changeCount=3");
  }

  @Test
  void checkpointAfterAnUndoneDeleteLeavesOutTheDescendants() {
    UncachedPeer peer = new UncachedPeer(new Random(1));
    Document document = peer.document;
    List<NodeContent> paragraphs = Collections.nCopies(100, NodeContent.of("para", "", "text"));
    NodeContent section = new NodeContent("section", "", "", Map.of(), List.of(), paragraphs);
    NodeContent book = new NodeContent("book", "", "", Map.of(), List.of(), List.of(section));
    commitOperation(document, new Operation.Insert(null, Position.LAST, book));
    peer.installCheckpoint();
    peer.installCheckpoint();
    Id id = document.getChildren(document.getRootId()).getFirst();

    commitOperation(document, new Operation.Delete(id));
    assertThat(document.createSnapshot().encodeChangedRecords()).toIterable().hasSize(102);
    int countAfterDelete = document.getChangedNodeCount();
    commitOperation(document, new Operation.Restore(id));
    assertThat(document.createSnapshot().encodeChangedRecords()).toIterable().hasSize(2);
    // A restart would replay both edits.
    assertThat(document.getChangedNodeCount()).isGreaterThan(countAfterDelete).isLessThan(20);
    peer.installCheckpoint();
    peer.installCheckpoint();
    assertThat(document.getChangedNodeCount()).isZero();
  }

  private static void commitOperation(Document document, Operation operation) {
    document.prepareEdit("author", List.of(operation), 1).commit();
  }

  /** Compares the first byte of each record, which has the node's state and pin. */
  private static void assertSameRecordFlags(UncachedPeer peer, Document cached) {
    peer.installCheckpoint();
    peer.installCheckpoint();
    cached
        .createSnapshot()
        .encodeChangedRecords()
        .forEachRemaining(
            record ->
                assertThat(peer.store.readRecord(record.key())).startsWith(record.bytes()[0]));
  }

  private static List<Long> listArchivableKeys(Iterator<NodeRecord> records) {
    List<Long> keys = new ArrayList<>();
    records.forEachRemaining(
        record -> {
          if (record.isArchivable()) {
            keys.add(record.key());
          }
        });
    return keys;
  }

  /** Returns up to three operations, of which each is valid after the earlier ones. */
  private static List<Operation> createDeletesAndRestores(Document document, Random random) {
    List<Id> ids = Dumps.listAllNodes(document).stream().skip(1).map(node -> node.id()).toList();
    Id id = ids.get(random.nextInt(ids.size()));
    boolean isLive = document.getNode(id).state() == NodeState.LIVE;
    List<Operation> operations = new ArrayList<>();
    for (int count = 1 + random.nextInt(3); count > 0; count--) {
      operations.add(isLive ? new Operation.Delete(id) : new Operation.Restore(id));
      isLive = !isLive;
    }
    return operations;
  }

  private static void assertSameState(Document actual, Document expected, MirrorTree mirror) {
    assertThat(Dumps.describeDocument(actual)).isEqualTo(Dumps.describeDocument(expected));
    assertThat(Dumps.describeDocument(actual.createSnapshot()))
        .isEqualTo(Dumps.describeDocument(expected));
    if (mirror != null) {
      Id root = expected.getRootId();
      assertThat(mirror.exportSubtree(root)).isEqualTo(Dumps.exportSubtree(expected, root));
    }
  }
}
