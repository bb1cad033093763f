package keel.simulator.fuzz;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import keel.core.Edit;
import keel.core.MemoryNodeStore;
import keel.core.Operation;
import keel.core.Position;
import keel.core.document.Document;
import keel.core.document.DocumentSnapshot;
import keel.core.document.PendingEdit;
import keel.simulator.OperationGenerator;

/**
 * Concurrent edits of every kind, in a causal order.
 *
 * @param stores element {@code i} holds the first {@code i} edits
 */
public record SampleHistory(List<Edit> edits, List<MemoryNodeStore> stores) {
  public static SampleHistory create(int editCount) {
    SplittableRandom random = new SplittableRandom(1);
    OperationGenerator generator = new OperationGenerator(random);
    List<Document> authors =
        List.of(openDocument(MemoryNodeStore.EMPTY, 1), openDocument(MemoryNodeStore.EMPTY, 2));
    Document observer = openDocument(MemoryNodeStore.EMPTY, 3);
    SampleHistory history =
        new SampleHistory(new ArrayList<>(), new ArrayList<>(List.of(MemoryNodeStore.EMPTY)));
    for (int index = 0; index < editCount; index++) {
      Document author = authors.get(index % 2);
      if (index == 1 || random.nextInt(6) == 0) {
        author.integrate(
            history.edits.stream()
                .filter(edit -> !author.getVersion().contains(edit.getId()))
                .toList());
      }
      Operation operation =
          index == 0
              ? new Operation.Insert(null, Position.LAST, generator.createContent(2))
              : generator.createOperation(author);
      PendingEdit pending = author.prepareEdit("ada", List.of(operation), 1000 + index);
      pending.commit();
      history.edits.add(pending.getEdit());
      observer.integrate(List.of(pending.getEdit()));
      history.stores.add(createStore(MemoryNodeStore.EMPTY, observer));
    }
    return history;
  }

  public static Document openDocument(MemoryNodeStore store, int deviceId) {
    return Document.open(store, deviceId, new SplittableRandom(deviceId));
  }

  /** Returns a checkpoint of {@code document}, which was opened on {@code base}. */
  public static MemoryNodeStore createStore(MemoryNodeStore base, Document document) {
    DocumentSnapshot snapshot = document.createSnapshot();
    // Encoding the records defines the header's symbols.
    MemoryNodeStore records = base.withChanges(new byte[0], snapshot.encodeChangedRecords());
    return new MemoryNodeStore(snapshot.encodeHeader(), records.records());
  }
}
