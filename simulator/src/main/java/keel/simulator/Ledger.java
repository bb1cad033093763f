package keel.simulator;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import keel.core.Edit;
import keel.core.Id;
import keel.core.Version;

/** Every edit of one run, in the order made, which is causal. */
final class Ledger {
  /** For each split-off node, the first node of its lineage. */
  private final Map<Id, Id> lineages = new HashMap<>();

  private final List<EditRecord> records = new ArrayList<>();
  private final Map<Id, EditRecord> recordsById = new HashMap<>();

  int getEditCount() {
    return records.size();
  }

  EditRecord getRecord(int index) {
    return records.get(index);
  }

  EditRecord getRecord(Id edit) {
    return Objects.requireNonNull(recordsById.get(edit), () -> "nobody made the edit " + edit);
  }

  void addRecord(EditRecord record) {
    if (recordsById.put(record.edit().getId(), record) != null) {
      throw new Violation("P1", "two edits have the id " + record.edit().getId());
    }
    records.add(record);
  }

  /** Records an edit by which a peer at {@code version} has marked a repeated request. */
  void addMark(Edit edit, Version version, DiskRecord disk) {
    BitSet dependencies = new BitSet();
    int index = records.size();
    addRecord(
        new EditRecord(
            index,
            edit,
            "mark-" + index,
            disk,
            dependencies,
            List.of(),
            List.of(),
            Set.of(),
            records.getLast().view(),
            null));
    dependencies.or(selectEdits(version));
    dependencies.clear(index);
  }

  /** Returns the edits of {@code version}, which must consist of recorded edits. */
  BitSet selectEdits(Version version) {
    BitSet held = new BitSet();
    long[] unexplainedCount = {0};
    version.forEachSite((_, counter) -> unexplainedCount[0] += counter);
    for (EditRecord record : records) {
      if (record.edit().lastCounter() <= version.getCounter(record.edit().site())) {
        held.set(record.index());
        unexplainedCount[0] -= record.edit().lastCounter() - record.edit().firstCounter() + 1;
      }
    }
    if (unexplainedCount[0] != 0) {
      throw new Violation("P1", unexplainedCount[0] + " counters belong to no recorded edit");
    }
    return held;
  }

  List<EditRecord> listRecords(BitSet edits) {
    List<EditRecord> selected = new ArrayList<>();
    for (int index = edits.nextSetBit(0); index >= 0; index = edits.nextSetBit(index + 1)) {
      selected.add(records.get(index));
    }
    return selected;
  }

  /** Returns the members of {@code first} that {@code second} lacks. */
  static BitSet subtract(BitSet first, BitSet second) {
    BitSet difference = (BitSet) first.clone();
    difference.andNot(second);
    return difference;
  }

  void addPart(Id part, Id splitNode) {
    lineages.put(part, getLineage(splitNode));
  }

  Id getLineage(Id node) {
    return lineages.getOrDefault(node, node);
  }
}
