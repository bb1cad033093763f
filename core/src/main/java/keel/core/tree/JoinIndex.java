package keel.core.tree;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import keel.core.state.Boundaries;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.PackedIds;
import keel.core.state.SiteTable;

/**
 * The boundaries and joins of one text family, indexed so that a chain of joins is followed in
 * linear time. Valid until the family changes.
 */
public final class JoinIndex {
  private final Node family;
  private final Boundaries boundaries;

  private final Long2ObjectMap<List<Entry.Join>> joinsByMember = new Long2ObjectOpenHashMap<>();
  private final Long2ObjectMap<List<Entry.Join>> joinsByTarget = new Long2ObjectOpenHashMap<>();

  JoinIndex(Node family) {
    this.family = family;
    boundaries = family.getBoundaries(EntryKind.TEXT_BOUNDARY);
    for (Entry.Join join : family.<Entry.Join>getList(EntryKind.JOIN)) {
      joinsByMember.computeIfAbsent(join.member(), _ -> new ArrayList<>(1)).add(join);
      if (join.family() == family.id) {
        joinsByTarget.computeIfAbsent(getTarget(join), _ -> new ArrayList<>(1)).add(join);
      }
    }
  }

  public List<Entry.Join> listJoinsOf(long member) {
    return joinsByMember.getOrDefault(member, List.of());
  }

  public List<Entry.Join> listJoinsTo(long member) {
    return joinsByTarget.getOrDefault(member, List.of());
  }

  /** Returns the member whose range {@code join}, which names this family, follows. */
  public long getTarget(Entry.Join join) {
    int index =
        join.nextMember() == PackedIds.NONE
            ? boundaries.size()
            : boundaries.findMember(join.nextMember()) - 1;
    return index <= 0 ? family.id : boundaries.get(index - 1).member();
  }

  TextSlice getSlice(long member, SiteTable sites) {
    return TextSlice.of(family, member, sites);
  }
}
