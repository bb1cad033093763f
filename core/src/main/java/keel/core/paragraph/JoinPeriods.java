package keel.core.paragraph;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.PackedIds;

/**
 * When the authors of a text saw the joins of its members in effect. A move or delete can override
 * a join, and its undo can bring the join back; the next edit of the text records either.
 */
public final class JoinPeriods {
  /** From the edit that wrote {@code start} to any of the tombstones {@code ends}. */
  record Period(Entry.JoinContext start, LongList ends) {
    /** The first period starts with the join's marker. */
    long getStartId() {
      return PackedIds.isCovered(start.markerId(), start.context()) ? start.id() : start.markerId();
    }

    boolean isInEffectFor(Entry.TextHead head) {
      return head.covers(getStartId()) && ends.longStream().noneMatch(head::covers);
    }
  }

  private final Long2ObjectMap<List<Period>> periodsByMarker =
      new Long2ObjectLinkedOpenHashMap<>(0);

  public JoinPeriods(Node family) {
    for (Entry.JoinContext start : family.<Entry.JoinContext>getList(EntryKind.JOIN_CONTEXT)) {
      addPeriod(start);
    }
    for (Entry.Tombstone end : family.<Entry.Tombstone>getList(EntryKind.TOMBSTONE)) {
      if (end.endsJoin()) {
        addEnd(end);
      }
    }
  }

  /** Returns whether the text records an end of the join {@code markerId}, and no later start. */
  public boolean hasEnded(long markerId) {
    List<Period> periods = listPeriods(markerId);
    return !periods.isEmpty() && periods.stream().noneMatch(period -> period.ends.isEmpty());
  }

  /**
   * Returns whether {@code families} have changed since each start of the join {@code markerId}.
   */
  public boolean hasNewerText(long markerId, List<Node> families) {
    LongList ids = new LongArrayList();
    for (Node family : families) {
      family.text.listRecentRuns(_ -> true).forEach(run -> run.forEachId(ids::add));
      family.listTombstones().stream()
          .filter(each -> !each.characters().isEmpty())
          .forEach(each -> ids.add(each.id()));
    }
    return listPeriods(markerId).stream()
        .noneMatch(
            period ->
                ids.longStream().allMatch(id -> PackedIds.isCovered(id, period.start.context())));
  }

  List<Period> listPeriods(long markerId) {
    return periodsByMarker.getOrDefault(markerId, List.of());
  }

  private void addPeriod(Entry.JoinContext start) {
    periodsByMarker
        .computeIfAbsent(start.markerId(), _ -> new ArrayList<>(1))
        .add(new Period(start, new LongArrayList(0)));
  }

  private void addEnd(Entry.Tombstone end) {
    long markerId = end.copy();
    if (!periodsByMarker.containsKey(markerId)) { // A join of format 1 has no context.
      addPeriod(new Entry.JoinContext(markerId, markerId, new long[0]));
    }
    for (Period period : listPeriods(markerId)) {
      if (!PackedIds.isCovered(end.id(), period.start.context())) {
        period.ends.add(end.id());
      }
    }
  }
}
