package keel.core.paragraph;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import keel.core.MergeRules;
import keel.core.WorkScope;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.EntryOrder;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.PackedIds;
import keel.core.state.SiteTable;
import keel.core.text.Branch;
import keel.core.text.Change;
import keel.core.text.FamilyMarks;
import keel.core.text.Heads;
import keel.core.text.Lifetime;
import keel.core.tree.Joins;

/** The heads of the text families that joins connect, and what each head's author had seen. */
final class TextHeads implements Heads {
  private record Head(long family, Entry.TextHead entry) {}

  /** A join between the family that it is listed for and {@code otherFamily}. */
  private record Link(long markerId, long otherFamily) {}

  private record Visit(long family, LongPredicate hasSeen) {}

  /** The markers of the joins that a tree edit has overridden since the last edit of the text. */
  final LongSet overriddenJoins = new LongOpenHashSet(0);

  /** The same for joins that a tree edit has brought back. */
  final LongSet resumedJoins = new LongOpenHashSet(0);

  private final Long2ObjectMap<List<JoinPeriods.Period>> periodsByJoin =
      new Long2ObjectOpenHashMap<>(0);

  /** By the id of its start, the end of each period of an overridden join. */
  private final Long2ObjectMap<Change> unrecordedEnds = new Long2ObjectOpenHashMap<>(0);

  /** By the marker of a resumed join, the change that only the heads with that join have seen. */
  final Long2ObjectMap<Change> resumptions = new Long2ObjectOpenHashMap<>(0);

  final boolean hasFormatOneHead;

  /** The sites that no author of format 1 has seen. */
  final IntSet upgradedSites;

  private final List<Head> heads = new ArrayList<>();

  /** The number of heads that stand for a tree edit. */
  private int derivedHeadCount;

  /** The first id of each stored merge, by its last. */
  private final NavigableMap<Long, Long> merges = new TreeMap<>();

  private final Long2ObjectMap<List<Link>> linksByFamily = new Long2ObjectOpenHashMap<>(0);
  private final Long2ObjectMap<long[]> contextsByJoin = new Long2ObjectOpenHashMap<>(0);

  /** For each head and family, whether that version of the family has a change. */
  private final List<Long2ObjectMap<LongPredicate>> versions = new ArrayList<>();

  /** For each family and site, an id that all heads have seen. */
  private final Long2ObjectMap<Int2LongMap> commonIds = new Long2ObjectOpenHashMap<>(2);

  private final Long2ObjectMap<Long2ObjectMap<Change>> changesByFamily =
      new Long2ObjectOpenHashMap<>(2);

  private final Long2ObjectMap<List<Entry.TextSides>> disputedSidesByFamily =
      new Long2ObjectOpenHashMap<>(0);

  private final Long2ObjectMap<FamilyMarks> marksByFamily = new Long2ObjectOpenHashMap<>(0);
  private final SiteTable sites;

  TextHeads(NodeSource nodes, Joins joins, List<Node> families) {
    sites = nodes.sites;
    for (Node family : families) {
      commonIds.put(family.id, new Int2LongOpenHashMap(4));
      changesByFamily.put(family.id, new Long2ObjectOpenHashMap<>());
      for (Entry.TextMerge merge : family.<Entry.TextMerge>getList(EntryKind.TEXT_MERGE)) {
        merges.put(merge.id(), merge.firstId());
      }
      for (Entry.TextHead head : family.<Entry.TextHead>getList(EntryKind.TEXT_HEAD)) {
        heads.add(new Head(family.id, head));
      }
      for (Entry.JoinContext join : family.<Entry.JoinContext>getList(EntryKind.JOIN_CONTEXT)) {
        if (!PackedIds.isCovered(join.markerId(), join.context())) {
          contextsByJoin.put(join.markerId(), join.context());
        }
      }
      List<Link> links = new ArrayList<>();
      for (Entry.Join join : family.<Entry.Join>getList(EntryKind.JOIN)) {
        links.add(new Link(join.markerId(), Joins.getOtherFamily(nodes, family, join)));
      }
      linksByFamily.put(family.id, links);
    }
    EntryOrder order = new EntryOrder(nodes.sites);
    heads.sort(
        (a, b) ->
            order.compareTimes(
                b.entry.timestamp(), b.entry.id(), a.entry.timestamp(), a.entry.id()));
    hasFormatOneHead = nodes.getRules() != MergeRules.FORMAT_2 && FormatOneHead.isNeeded(families);
    upgradedSites =
        (hasFormatOneHead || heads.size() > 1)
                && families.stream().anyMatch(family -> family.hasKind(EntryKind.WORD_CHANGE))
            ? FormatOneHead.findUnseenSites(families, nodes.sites)
            : IntSet.of();
    if (hasFormatOneHead) {
      heads.add(
          new Head(families.getFirst().id, FormatOneHead.createHead(upgradedSites, nodes.sites)));
    }
    families.forEach(family -> addJoinPeriods(nodes, joins, family));
    if (needsMerge()) {
      heads.forEach(head -> versions.add(findVersions(head)));
    }
  }

  private void addJoinPeriods(NodeSource nodes, Joins joins, Node family) {
    if (!family.hasKind(EntryKind.JOIN)) {
      return;
    }
    JoinPeriods all = new JoinPeriods(family);
    Long2ObjectMap<List<Entry.Join>> candidatesByMember = new Long2ObjectOpenHashMap<>();
    for (Entry.Join join : family.<Entry.Join>getList(EntryKind.JOIN)) {
      long markerId = join.markerId();
      List<JoinPeriods.Period> periods = all.listPeriods(markerId);
      if (periods.isEmpty() || periodsByJoin.put(markerId, periods) != null) {
        continue;
      }
      List<Entry.Join> candidates =
          candidatesByMember.computeIfAbsent(
              join.member(), _ -> joins.listCandidates(nodes.getNode(join.member())));
      if (candidates.isEmpty()) {
        periods.stream()
            .filter(period -> period.ends().isEmpty())
            .forEach(period -> addUnrecordedEnd(family, period));
      } else if (candidates.stream().allMatch(each -> all.hasEnded(each.markerId()))) {
        long resumedId = candidates.getLast().markerId();
        if (resumedJoins.add(resumedId) && nodes.getRules().compareTo(MergeRules.FORMAT_4) >= 0) {
          addResumption(family, resumedId, all.listPeriods(resumedId));
        }
      }
    }
  }

  /**
   * The move or delete that overrides a join writes no head. Its version is the text before the
   * join.
   */
  private void addUnrecordedEnd(Node family, JoinPeriods.Period period) {
    long startId = period.getStartId();
    BitSet seenBy = new BitSet();
    seenBy.set(addHeadBefore(family, period, 0));
    overriddenJoins.add(period.start().markerId());
    unrecordedEnds.put(startId, new Change(startId, seenBy, true));
  }

  /**
   * A join that applies again is concurrent with the edits of its separate texts. If no head has it
   * in effect, its version is the text at the start of its last period.
   */
  private void addResumption(Node family, long markerId, List<JoinPeriods.Period> periods) {
    BitSet seenBy = new BitSet();
    for (int index = 0; index < heads.size(); index++) {
      Entry.TextHead head = heads.get(index).entry;
      seenBy.set(index, periods.stream().anyMatch(period -> period.isInEffectFor(head)));
    }
    if (seenBy.isEmpty()) {
      seenBy.set(addHeadBefore(family, periods.getLast(), Branch.OUTDATED_TIMESTAMP));
    }
    resumptions.put(markerId, new Change(markerId, seenBy, true));
  }

  /** Adds a head with the text at the start of {@code period}, and returns its index. */
  private int addHeadBefore(Node family, JoinPeriods.Period period, long timestamp) {
    derivedHeadCount++;
    long[] context = period.start().context();
    heads.add(new Head(family.id, new Entry.TextHead(PackedIds.NONE, timestamp, context)));
    return heads.size() - 1;
  }

  /**
   * Returns the periods of {@code join} in the versions of {@code family}, one of its two texts.
   */
  List<Lifetime> listPeriods(Node family, Entry.Join join) {
    List<Lifetime> lifetimes = new ArrayList<>(1);
    for (JoinPeriods.Period period : periodsByJoin.getOrDefault(join.markerId(), List.of())) {
      long id = period.getStartId();
      Change start = getChange(family, id);
      period.ends().forEach(end -> lifetimes.add(new Lifetime(id, start, getChange(family, end))));
      if (period.ends().isEmpty()) {
        lifetimes.add(new Lifetime(id, start, unrecordedEnds.get(id)));
      }
    }
    return lifetimes;
  }

  /** Returns false if the stored text is what the author of the only head saw. */
  boolean needsMerge() {
    // An open edit has stored the merge, and removed the recorded heads.
    return heads.size() > derivedHeadCount && (heads.size() > 1 || !resumedJoins.isEmpty());
  }

  @Override
  public int size() {
    return heads.size();
  }

  @Override
  public long getTimestamp(int head) {
    return heads.get(head).entry.timestamp();
  }

  /**
   * No head covers initial text, or an edit of format 1 that arrived after them. All have those.
   */
  @Override
  public Change getChange(Node family, long id) {
    Int2LongMap common = commonIds.get(family.id);
    int site = PackedIds.getSiteIndex(id);
    if (site == SiteTable.INITIAL_SITE || id <= common.get(site)) {
      return Change.COMMON;
    }
    return changesByFamily.get(family.id).computeIfAbsent(id, _ -> computeChange(family, id));
  }

  @Override
  public List<Entry.TextSides> listDisputedSides(Node family) {
    return disputedSidesByFamily.computeIfAbsent(
        family.id, _ -> Heads.super.listDisputedSides(family));
  }

  @Override
  public FamilyMarks getMarks(Node family) {
    return marksByFamily.computeIfAbsent(family.id, _ -> new FamilyMarks(family, this, sites));
  }

  private Change computeChange(Node family, long id) {
    WorkScope.addMergeWork(heads.size());
    BitSet seenBy = new BitSet(heads.size());
    for (int head = 0; head < heads.size(); head++) {
      if (versions.get(head).get(family.id).test(id)) {
        seenBy.set(head);
      }
    }
    if (seenBy.cardinality() == heads.size()) {
      commonIds.get(family.id).put(PackedIds.getSiteIndex(id), id);
      return Change.COMMON;
    }
    Map.Entry<Long, Long> merge = merges.ceilingEntry(id);
    return seenBy.isEmpty()
        ? Change.COMMON
        : new Change(id, seenBy, merge == null || id < merge.getValue());
  }

  boolean isSeenByAll(Node family, long id) {
    return PackedIds.getSiteIndex(id) == SiteTable.INITIAL_SITE
        || (getChange(family, id).isCommon()
            && id <= commonIds.get(family.id).get(PackedIds.getSiteIndex(id)));
  }

  /**
   * A head says nothing about a family that was joined to its own without its author's knowledge.
   * It gets the version that the joiner saw, whose words were still separate from its own.
   */
  private Long2ObjectMap<LongPredicate> findVersions(Head head) {
    Long2ObjectMap<LongPredicate> byFamily = new Long2ObjectOpenHashMap<>(2);
    Deque<Visit> visits = new ArrayDeque<>(List.of(new Visit(head.family, head.entry::covers)));
    while (!visits.isEmpty()) {
      Visit visit = visits.removeFirst();
      if (byFamily.putIfAbsent(visit.family, visit.hasSeen) != null) {
        continue;
      }
      for (Link link : linksByFamily.get(visit.family)) {
        List<Head> informed =
            heads.stream().filter(other -> other.entry.covers(link.markerId)).toList();
        long[] context = contextsByJoin.get(link.markerId);
        if (visit.hasSeen.test(link.markerId) || informed.isEmpty()) {
          visits.addFirst(new Visit(link.otherFamily, visit.hasSeen));
        } else if (context != null) {
          visits.addLast(new Visit(link.otherFamily, id -> PackedIds.isCovered(id, context)));
        } else {
          LongPredicate isCommon = id -> informed.stream().allMatch(each -> each.entry.covers(id));
          visits.addLast(new Visit(link.otherFamily, isCommon));
        }
      }
    }
    // In format 1, a split that moved a join left a one-way link in the former target.
    for (long family : linksByFamily.keySet()) {
      byFamily.putIfAbsent(family, head.entry::covers);
    }
    return byFamily;
  }
}
