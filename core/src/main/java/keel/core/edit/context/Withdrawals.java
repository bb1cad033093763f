package keel.core.edit.context;

import java.util.Comparator;
import java.util.List;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.PackedIds;
import keel.core.tree.Joins;

/** Writes the {@link Entry.Withdrawal withdrawals}, which a {@link BaseVersion} reads. */
public record Withdrawals(EditContext edit) {
  /** A node keeps this many. A series of undos removes the latest entry first, so that stays. */
  static final int MAX_COUNT = 8;

  /** Call it before an undo removes {@code entry} from {@code holder}. */
  public void recordRemoval(Node holder, Entry entry) {
    if (edit.isNew(entry.id())) {
      return;
    }
    listAll(holder).stream()
        .sorted(Comparator.comparingLong(Entry.Withdrawal::timestamp).reversed())
        .skip(MAX_COUNT - 1)
        .toList()
        .forEach(outdated -> edit.removeEntry(holder.id, outdated.id()));
    long timestamp = edit.timestamp;
    long reference = PackedIds.NONE;
    int[] key = holder.placement.key();
    switch (entry) {
      case Entry.Placement target -> {
        timestamp = target.timestamp();
        reference = target.family();
        key = target.key();
      }
      case Entry.DeleteMarker marker -> {
        timestamp = marker.timestamp();
        if (Joins.isJoinMarker(edit.nodes, holder, marker)) {
          reference = Joins.findHost(edit.nodes, holder);
        }
      }
      case Entry.Boundary boundary -> reference = boundary.member();
      default -> throw new IllegalArgumentException("entry has the kind " + entry.kind());
    }
    edit.insertEntry(
        holder.id,
        new Entry.Withdrawal(edit.createId(), entry.kind(), entry.id(), timestamp, reference, key));
  }

  static List<Entry.Withdrawal> listAll(Node holder) {
    return holder.getList(EntryKind.WITHDRAWAL);
  }
}
