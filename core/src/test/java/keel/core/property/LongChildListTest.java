package keel.core.property;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import keel.core.Edit;
import keel.core.Id;
import keel.core.MemoryNodeStore;
import keel.core.NodeContent;
import keel.core.Operation;
import keel.core.Position;
import keel.core.document.Document;
import keel.core.document.DocumentSnapshot;
import keel.core.document.PendingEdit;
import keel.core.state.Node;
import org.junit.jupiter.api.Test;

/** Compares a child list that is long enough to be chunked with a plain list. */
class LongChildListTest {
  private static final NodeContent ROW = NodeContent.of("row", "", "");
  private static final int MAX_READ_COUNT = 20;

  private final AtomicInteger readCount = new AtomicInteger();
  private final Random random = new Random(1);
  private final Document author = Document.open(MemoryNodeStore.EMPTY, 0, random);
  private final Document receiver = Document.open(MemoryNodeStore.EMPTY, 1, random);
  private MemoryNodeStore store = MemoryNodeStore.EMPTY;

  @Test
  void insertsMovesDeletesAndAbortsMatchAList() {
    MirrorTree mirror = new MirrorTree();
    receiver.setChangeListener(mirror);
    Id table = createTable(Node.MAX_FLAT_CHILD_COUNT - 5);
    List<Id> expected = new ArrayList<>(author.getChildren(table));
    for (int step = 0; step < 3000; step++) {
      // Half of the edits go to the first rows, so that their chunk is split repeatedly.
      int index = random.nextInt(random.nextBoolean() ? 5 : expected.size());
      Id row = expected.get(random.nextInt(expected.size()));
      List<Id> updated = new ArrayList<>(expected);
      int kind = random.nextInt(5);
      if (kind < 3) {
        updated.remove(row);
      }
      Position position = index == 0 ? Position.FIRST : new Position.After(updated.get(index - 1));
      Operation operation =
          switch (kind) {
            case 0 -> new Operation.Delete(row);
            case 1, 2 -> new Operation.Move(row, table, position);
            default -> new Operation.Insert(table, position, ROW);
          };
      PendingEdit pending = author.prepareEdit("author", List.of(operation), 1);
      if (kind > 0) {
        updated.add(index, kind < 3 ? row : pending.getCreated().getFirst());
      }
      if (random.nextInt(8) == 0) {
        pending.abort();
      } else {
        commitEdit(pending);
        expected = updated;
      }
      if (step % 300 == 0) {
        installCheckpoint();
      }
      assertThat(author.getChildren(table)).isEqualTo(expected);
    }
    assertThat(expected.size()).isGreaterThan(2 * Node.MAX_FLAT_CHILD_COUNT - 100);
    assertThat(receiver.getChildren(table)).isEqualTo(expected);
    assertThat(mirror.exportSubtree(table)).isEqualTo(Dumps.exportSubtree(author, table));
  }

  /** The receiver deletes and restores the table meanwhile, so it is often retained. */
  @Test
  void executedFormsOfEditsWithSeveralOperationsMatchTheTree() {
    MirrorTree mirror = new MirrorTree();
    author.setChangeListener(mirror);
    Id table = createTable(Node.MAX_FLAT_CHILD_COUNT + 100);
    List<Id> rows = new ArrayList<>(author.getChildren(table));
    for (int step = 0; step < 200; step++) {
      List<Operation> operations = new ArrayList<>();
      // Adjacent rows arrive and leave in one edit.
      int first = random.nextInt(rows.size() - 6);
      for (int count = 1 + random.nextInt(6); count > 0; count--) {
        Id row = rows.get(first + random.nextInt(6));
        Position position = new Position.After(rows.get(first + random.nextInt(6)));
        operations.add(
            switch (random.nextInt(5)) {
              case 0 -> new Operation.Delete(row);
              case 1 -> new Operation.Insert(table, position, ROW);
              case 2 -> new Operation.Move(row, author.getRootId(), Position.FIRST);
              default -> new Operation.Move(row, table, position);
            });
      }
      List<Edit> concurrentEdits = new ArrayList<>();
      if (step % 10 == 0) {
        Operation operation =
            step % 20 == 0 ? new Operation.Delete(table) : new Operation.Restore(table);
        concurrentEdits.add(commitOnReceiver(operation));
      }
      commitEdit(author.prepareEdit("author", operations, 1));
      installCheckpoint();
      author.integrate(concurrentEdits);
      Id root = author.getRootId();
      assertThat(mirror.exportSubtree(root)).isEqualTo(Dumps.exportSubtree(author, root));
    }
    assertThat(receiver.getTreeHash()).isEqualTo(author.getTreeHash());
  }

  /** The search for a moved row reads siblings whose deletion is only a pending state. */
  @Test
  void editThatMovesRowsOutAndRetainsTheTableReportsEachDeletedRow() {
    MirrorTree mirror = new MirrorTree();
    author.setChangeListener(mirror);
    Id table = createTable(0);
    Id root = author.getRootId();
    for (int index = 0; index <= Node.MAX_FLAT_CHILD_COUNT + 1; index++) {
      applyOperation(new Operation.Insert(table, Position.LAST, ROW));
    }
    List<Id> rows = author.getChildren(table);
    Edit concurrentEdit =
        commitOnReceiver(
            new Operation.Move(rows.get(100), root, Position.FIRST),
            new Operation.Move(rows.get(400), root, Position.FIRST),
            new Operation.Move(rows.get(200), root, Position.FIRST),
            new Operation.Delete(table));
    applyOperation(new Operation.Move(rows.getLast(), table, Position.FIRST));
    installCheckpoint();

    author.integrate(List.of(concurrentEdit));

    assertThat(author.getChildren(table)).containsExactly(rows.getLast());
    assertThat(mirror.exportSubtree(root)).isEqualTo(Dumps.exportSubtree(author, root));
  }

  @Test
  void insertIntoADeletedTableOfARetainedSectionReadsFewRows() {
    Id table = createTable(2 * Node.MAX_FLAT_CHILD_COUNT);
    Id root = author.getRootId();
    NodeContent emptySection = NodeContent.of("section", "", "");
    Id section = applyOperation(new Operation.Insert(root, Position.LAST, emptySection)).getFirst();
    Id other = applyOperation(new Operation.Insert(root, Position.LAST, emptySection)).getFirst();
    applyOperation(new Operation.Move(table, section, Position.LAST));
    Edit move = commitOnReceiver(new Operation.Move(other, section, Position.LAST));
    Edit insert = commitOnReceiver(new Operation.Insert(table, Position.LAST, ROW));
    applyOperation(new Operation.Delete(table));
    applyOperation(new Operation.Delete(section));
    author.integrate(List.of(move));
    installCheckpoint();

    assertThat(countReads(() -> author.integrate(List.of(insert)))).isBetween(1, MAX_READ_COUNT);
    assertThat(author.getChildren(section)).containsExactly(other);
    assertThat(author.getTreeHash()).isEqualTo(receiver.getTreeHash());
  }

  @Test
  void onlyTheFirstMoveInARetainedTableReadsAllRows() {
    author.setChangeListener(new MirrorTree());
    Id table = createTable(2 * Node.MAX_FLAT_CHILD_COUNT);
    List<Id> rows = author.getChildren(table);
    Edit delete = commitOnReceiver(new Operation.Delete(table));
    applyOperation(new Operation.Move(rows.get(100), table, Position.LAST));
    author.integrate(List.of(delete));
    installCheckpoint();
    applyOperation(new Operation.Move(rows.get(200), table, Position.LAST));
    author.prepareEdit("author", List.of(new Operation.Delete(rows.get(100))), 1).abort();

    Operation move = new Operation.Move(rows.get(300), table, Position.FIRST);
    assertThat(countReads(() -> applyOperation(move))).isBetween(1, MAX_READ_COUNT);
    assertThat(author.getChildren(table))
        .containsExactly(rows.get(300), rows.get(100), rows.get(200));
  }

  @Test
  void splitAtTheFirstRowEmptiesTheList() {
    Id table = createTable(2 * Node.MAX_FLAT_CHILD_COUNT);
    List<Id> rows = author.getChildren(table);
    Id sibling = applyOperation(new Operation.Split(table, rows.getFirst(), null)).getFirst();
    List<Id> inserted = applyOperation(new Operation.Insert(table, Position.LAST, ROW));
    for (Document document : List.of(author, receiver)) {
      assertThat(document.getChildren(table)).isEqualTo(inserted);
      assertThat(document.getChildren(sibling)).isEqualTo(rows);
    }
  }

  private void installCheckpoint() {
    DocumentSnapshot snapshot = author.createSnapshot();
    store = store.withChanges(snapshot.encodeHeader(), snapshot.encodeChangedRecords());
    author.installCheckpoint(snapshot, new CountingStore(store, readCount));
  }

  /** Returns the number of records that the author reads from its checkpoint in {@code action}. */
  private int countReads(Runnable action) {
    readCount.set(0);
    action.run();
    return readCount.get();
  }

  private Edit commitOnReceiver(Operation... operations) {
    PendingEdit pending = receiver.prepareEdit("receiver", List.of(operations), 1);
    pending.commit();
    return pending.getEdit();
  }

  private Id createTable(int rowCount) {
    Id root =
        applyOperation(new Operation.Insert(null, Position.LAST, NodeContent.of("book", "", "")))
            .getFirst();
    NodeContent table =
        new NodeContent("tbody", "", "", Map.of(), List.of(), Collections.nCopies(rowCount, ROW));
    return applyOperation(new Operation.Insert(root, Position.LAST, table)).getFirst();
  }

  /** Returns the created nodes. */
  private List<Id> applyOperation(Operation operation) {
    PendingEdit pending = author.prepareEdit("author", List.of(operation), 1);
    commitEdit(pending);
    return pending.getCreated();
  }

  private void commitEdit(PendingEdit pending) {
    pending.commit();
    receiver.integrate(List.of(pending.getEdit()));
  }
}
