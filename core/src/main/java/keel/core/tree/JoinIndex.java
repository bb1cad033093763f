package keel.core.tree;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Collectors;
import keel.core.state.Boundaries;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.PackedIds;

/**
 * The boundaries and joins of one text family, indexed so that a chain of joins is followed in
 * linear time. Valid until the family changes.
 */
public final class JoinIndex {
  private static final int MAX_UNCACHED_MEMBER_COUNT = 8;

  private final long familyId;
  private final Boundaries boundaries;

  private final Long2ObjectMap<List<Entry.Join>> joinsByMember = new Long2ObjectOpenHashMap<>();
  private final Long2ObjectMap<List<Entry.Join>> joinsByTarget = new Long2ObjectOpenHashMap<>();

  /** Returns the index that {@code family} keeps until its joins or boundaries change. */
  static JoinIndex of(Node family) {
    if (family.joinIndex instanceof JoinIndex index) {
      return index;
    }
    JoinIndex index = new JoinIndex(family);
    family.joinIndex = family.hasKind(EntryKind.JOIN) ? index : null;
    return index;
  }

  private JoinIndex(Node family) {
    familyId = family.id;
    boundaries = family.getBoundaries(EntryKind.TEXT_BOUNDARY);
    for (Entry.Join join : family.<Entry.Join>getList(EntryKind.JOIN)) {
      joinsByMember.computeIfAbsent(join.member(), _ -> new ArrayList<>(1)).add(join);
      if (join.family() == family.id) {
        joinsByTarget.computeIfAbsent(getTarget(join), _ -> new ArrayList<>(1)).add(join);
      }
    }
  }

  /** Returns whether so many nodes were joined that they are worth caching. */
  boolean isLarge() {
    return joinsByMember.size() > MAX_UNCACHED_MEMBER_COUNT;
  }

  public List<Entry.Join> listJoinsOf(long member) {
    return joinsByMember.getOrDefault(member, List.of());
  }

  public List<Entry.Join> listJoinsTo(long member) {
    return joinsByTarget.getOrDefault(member, List.of());
  }

  /** Returns the same joins as {@link #listJoinsTo}, with those of one member in one list. */
  Collection<List<Entry.Join>> groupJoinsTo(long member) {
    List<Entry.Join> joins = listJoinsTo(member);
    return switch (joins.size()) {
      case 0 -> List.of();
      case 1 -> List.of(joins);
      default ->
          joins.stream()
              .collect(
                  Collectors.groupingBy(
                      Entry.Join::member, LinkedHashMap::new, Collectors.toList()))
              .values();
    };
  }

  /** Returns the member whose range {@code join}, which names this family, follows. */
  public long getTarget(Entry.Join join) {
    int index =
        join.nextMember() == PackedIds.NONE
            ? boundaries.size()
            : boundaries.findMember(join.nextMember()) - 1;
    return index <= 0 ? familyId : boundaries.get(index - 1).member();
  }
}
