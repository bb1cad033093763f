package keel.core.paragraph;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import keel.core.MergeRules;
import keel.core.legacy.LegacyTextMerger;
import keel.core.state.Boundaries;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.KeyRange;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.PackedIds;
import keel.core.text.Change;
import keel.core.text.Lifetime;
import keel.core.text.Patch;
import keel.core.text.TextMerger;
import keel.core.text.TextRange;
import keel.core.tree.JoinIndex;
import keel.core.tree.Joins;
import keel.core.tree.TextSlice;

/**
 * Passes the paragraphs of connected text families to a {@link TextMerger}. Two paragraphs follow
 * each other if a head may have them as one, because it lacks their split or their separation.
 */
final class TextLayout {
  private final NodeSource nodes;
  private final Joins joins;
  private final TextMerger merger;
  private final TextHeads heads;
  private final Long2ObjectMap<FamilyVersions> familiesByMember =
      new Long2ObjectLinkedOpenHashMap<>(2);

  /** The members whose text each host shows. A paragraph is removed once it is in the sequence. */
  private final Long2ObjectMap<long[]> paragraphs = new Long2ObjectLinkedOpenHashMap<>(2);

  private final Long2LongMap targetsByMember = new Long2LongOpenHashMap(0);
  private final LongArrayList sequence = new LongArrayList();

  TextLayout(NodeSource nodes, Joins joins, List<Node> families, TextHeads heads) {
    this.nodes = nodes;
    this.joins = joins;
    this.heads = heads;
    merger =
        LegacyTextMerger.implementsRules(nodes.getRules())
            ? new LegacyTextMerger(heads, nodes.sites, nodes.getRules())
            : new TextMerger(heads, nodes.sites, nodes.getRules());
    for (Node family : families) {
      FamilyVersions versions = new FamilyVersions(nodes, family, heads);
      TextSlice.listMembers(family).forEach(member -> familiesByMember.put(member, versions));
    }
  }

  Patch merge() {
    findParagraphs();
    LongSet continuations = new LongOpenHashSet();
    paragraphs.values().forEach(members -> continuations.add(findContinuation(members)));
    long[] hosts = paragraphs.keySet().toLongArray();
    for (long host : hosts) {
      if (!continuations.contains(host)) {
        addParagraphsFrom(host);
      }
    }
    for (long host : hosts) { // The rest continue each other in a cycle.
      addParagraphsFrom(host);
    }
    LongSet hostIds = new LongOpenHashSet(hosts);
    sequence.add(PackedIds.NONE);
    for (int index = 0; index < sequence.size() - 1; index++) {
      long previous = index == 0 ? PackedIds.NONE : sequence.getLong(index - 1);
      long member = sequence.getLong(index);
      addMember(previous, member, sequence.getLong(index + 1), hostIds.contains(member));
    }
    return merger.merge();
  }

  private void findParagraphs() {
    LongSet joined = new LongOpenHashSet();
    familiesByMember.keySet().forEach(member -> joined.addAll(listJoinedTo(member)));
    for (long host : familiesByMember.keySet()) {
      if (!joined.contains(host)) {
        LongArrayList members = new LongArrayList(1);
        for (LongArrayList stack = LongArrayList.of(host); !stack.isEmpty(); ) {
          members.add(stack.topLong());
          long member = stack.popLong();
          LongArrayList tails = listJoinedTo(member);
          tails.forEach(tail -> targetsByMember.put(tail, member));
          stack.addAll(tails.reversed());
        }
        paragraphs.put(host, members.toLongArray());
      }
    }
  }

  private LongArrayList listJoinedTo(long member) {
    Node family = familiesByMember.get(member).family;
    LongArrayList ids = new LongArrayList(0);
    if (family.hasKind(EntryKind.JOIN)) {
      joins.listJoinedTo(family.id, member).forEach(node -> ids.add(node.id));
    }
    return ids;
  }

  /** Returns the host of the paragraph that some head may have as a part of this one, or none. */
  private long findContinuation(long[] members) {
    long last = members[members.length - 1];
    Node family = familiesByMember.get(last).family;
    if (family.hasKind(EntryKind.JOIN)) {
      for (Entry.Join join : joins.getIndex(family.id).listJoinsTo(last)) {
        FamilyVersions other = familiesByMember.get(join.member());
        if (other != null
            && other.listPeriods(join).stream().anyMatch(Lifetime::hasDisputedRemoval)) {
          return join.member();
        }
      }
    }
    return Joins.findNextMember(family, last);
  }

  private void addParagraphsFrom(long host) {
    for (long[] members = paragraphs.remove(host);
        members != null;
        members = paragraphs.remove(findContinuation(members))) {
      sequence.addElements(sequence.size(), members);
    }
  }

  private void addMember(long previous, long member, long next, boolean isHost) {
    FamilyVersions versions = familiesByMember.get(member);
    Node family = versions.family;
    TextRange range =
        TextRange.of(family, KeyRange.ofMember(family, EntryKind.TEXT_BOUNDARY, member));
    boolean followsItsHead =
        previous != PackedIds.NONE && Joins.findNextMember(family, previous) == member;
    if (previous != PackedIds.NONE) {
      merger.addBreak(
          range,
          isHost,
          followsItsHead ? versions.listStarts(member) : List.of(Lifetime.COMMON),
          family.hasKind(EntryKind.JOIN) ? listJoinLifetimes(previous, member, isHost) : List.of());
    }
    if (member != family.id && !followsItsHead) {
      Boundaries boundaries = family.getBoundaries(EntryKind.TEXT_BOUNDARY);
      addSplitCut(
          range, range.lower(), boundaries.getMember(boundaries.findMember(member) - 1), member);
    }
    JoinIndex index = joins.getIndex(family.id);
    for (Entry.Join join : index.listJoinsOf(member)) {
      if (getTarget(join) != previous) {
        addJoinCut(range, join);
      }
    }
    if (member == family.id
        && index.listJoinsOf(member).stream().anyMatch(join -> getTarget(join) != previous)) {
      merger.addConflictCut(range, range.lower());
    }
    merger.addRange(range, versions.listPieces(member), versions.gaps);
    for (Entry.Join join : index.listJoinsTo(member)) {
      if (join.member() != next) {
        addJoinCut(range, join);
      }
    }
    long tail = Joins.findNextMember(family, member);
    if (tail != PackedIds.NONE && tail != next) {
      addSplitCut(range, range.upper(), member, tail);
    }
  }

  /**
   * A version without the split at {@code key}, whose parts are no longer adjacent, may lack half a
   * word.
   */
  private void addSplitCut(TextRange range, int[] key, long head, long tail) {
    if (mayFormWord(head, tail)) {
      merger.addUnknownText(
          range, List.of(Lifetime.COMMON), familiesByMember.get(tail).listStarts(tail));
    }
    merger.addConflictCut(range, key);
  }

  /** A version with {@code join}, whose two texts are no longer adjacent, may lack half a word. */
  private void addJoinCut(TextRange range, Entry.Join join) {
    FamilyVersions versions = familiesByMember.get(join.member());
    if (versions != null && mayFormWord(getTarget(join), join.member())) {
      boolean isFormatTwo = nodes.getRules() == MergeRules.FORMAT_2;
      versions = isFormatTwo ? versions : familiesByMember.get(range.family().id);
      List<Entry.Join> candidates = joins.listCandidates(nodes.getNode(join.member()));
      if (candidates.isEmpty() || Joins.hasSameTarget(candidates.getLast(), join)) {
        merger.addUnknownText(range, listEndedPeriods(versions, join), List.of());
        if (!isFormatTwo
            && candidates.stream().anyMatch(each -> each.markerId() == join.markerId())) {
          addInterruptedJoin(range, join);
        }
      } else { // A concurrent join to another paragraph is in effect instead.
        Lifetime other =
            familiesByMember
                .get(join.member())
                .createLifetime(candidates.getLast().markerId(), null);
        merger.addUnknownText(range, versions.listPeriods(join), List.of(other));
      }
    }
  }

  /** A concurrent join has put another text between the two that {@code join} connects. */
  private void addInterruptedJoin(TextRange range, Entry.Join join) {
    int index = sequence.indexOf(join.member());
    if (index > 0 && hasStoredText(sequence.getLong(index - 1))) {
      Lifetime own = familiesByMember.get(range.family().id).createLifetime(join.markerId(), null);
      merger.addUnknownText(
          range, List.of(own), restrictToJoinOf(sequence.getLong(index - 1), own));
    }
  }

  private boolean hasStoredText(long member) {
    return TextSlice.of(familiesByMember.get(member).family, member, nodes.sites).length() > 0;
  }

  private static List<Lifetime> listEndedPeriods(FamilyVersions versions, Entry.Join join) {
    return versions.listPeriods(join).stream().filter(period -> period.removal() != null).toList();
  }

  private boolean mayFormWord(long first, long second) {
    return familiesByMember.get(first).mayEndInWord(first)
        && familiesByMember.get(second).mayStartInWord(second);
  }

  private long getTarget(Entry.Join join) {
    return joins.getIndex(join.family()).getTarget(join);
  }

  private List<Lifetime> listJoinLifetimes(long previous, long member, boolean isHost) {
    FamilyVersions versions = familiesByMember.get(member);
    List<Lifetime> lifetimes = new ArrayList<>();
    for (Entry.Join join : joins.getIndex(versions.family.id).listJoinsOf(member)) {
      if (getTarget(join) == previous) {
        lifetimes.addAll(isHost ? listEndedPeriods(versions, join) : versions.listPeriods(join));
      }
    }
    if (!isHost) {
      for (Entry.Join join : joins.listCandidates(nodes.getNode(member))) {
        Lifetime own = versions.createLifetime(join.markerId(), null);
        if (getTarget(join) == previous) {
          Change resumption = heads.resumptions.get(join.markerId());
          if (resumption != null && mayFormWord(previous, member)) {
            return List.of(new Lifetime(join.markerId(), resumption, null));
          }
          lifetimes.add(own);
        } else if (nodes.getRules() == MergeRules.FORMAT_2
            || (precedesInParagraph(getTarget(join), member)
                && !mayBeReordered(previous)
                && !mayBeReordered(member))) {
          lifetimes.addAll(restrictToJoinsUpTo(getTarget(join), previous, own));
          if (nodes.getRules() != MergeRules.FORMAT_2) {
            listEndedPeriods(versions, join)
                .forEach(
                    period ->
                        lifetimes.addAll(restrictToJoinsUpTo(getTarget(join), previous, period)));
          }
        }
      }
    }
    if (nodes.getRules() != MergeRules.FORMAT_2) {
      lifetimes.replaceAll(familiesByMember.get(previous)::restrictToViewers);
    }
    return lifetimes;
  }

  /**
   * Returns whether an undo that a joiner did not see has changed the position of {@code member}.
   * Positions order the texts that are joined to one target, and no head records that order.
   */
  private boolean mayBeReordered(long member) {
    if (nodes.getRules().compareTo(MergeRules.FORMAT_4) < 0
        || joins.getIndex(familiesByMember.get(member).family.id).listJoinsOf(member).isEmpty()) {
      return false;
    }
    Node node = nodes.getNode(member);
    return node.getList(EntryKind.UNDO).stream()
        .anyMatch(
            undo -> node.getDeleteMarkers().stream().anyMatch(join -> !join.covers(undo.id())));
  }

  private boolean precedesInParagraph(long first, long second) {
    return sequence.indexOf(first) < sequence.indexOf(second)
        && Joins.findHost(nodes, first) == Joins.findHost(nodes, second);
  }

  /**
   * As {@link #restrictToJoinOf}, for each join that leads from {@code previous} to {@code target}.
   */
  private List<Lifetime> restrictToJoinsUpTo(long target, long previous, Lifetime own) {
    List<Lifetime> lifetimes = restrictToJoinOf(previous, own);
    if (nodes.getRules().compareTo(MergeRules.FORMAT_5) < 0) {
      return lifetimes;
    }
    for (long member = targetsByMember.getOrDefault(previous, target);
        member != target;
        member = targetsByMember.getOrDefault(member, target)) {
      long joined = member;
      lifetimes =
          lifetimes.stream()
              .flatMap(lifetime -> restrictToJoinOf(joined, lifetime).stream())
              .toList();
    }
    return lifetimes;
  }

  /** Two texts that are joined to one target are adjacent only for someone who saw both joins. */
  private List<Lifetime> restrictToJoinOf(long previous, Lifetime own) {
    // A member that no join names may be archived.
    if (joins.getIndex(familiesByMember.get(previous).family.id).listJoinsOf(previous).isEmpty()) {
      return List.of(own);
    }
    List<Entry.Join> candidates = joins.listCandidates(nodes.getNode(previous));
    List<Lifetime> periods =
        candidates.stream()
            .filter(
                join ->
                    nodes.getRules() == MergeRules.FORMAT_2
                        || Joins.hasSameTarget(join, candidates.getLast()))
            .flatMap(join -> familiesByMember.get(previous).listPeriods(join).stream())
            .toList();
    return periods.isEmpty()
        ? List.of(own)
        : periods.stream()
            .filter(period -> period.removal() == null)
            .map(
                period ->
                    new Lifetime(
                        own.copy(), own.insertion().combineWith(period.insertion()), own.removal()))
            .toList();
  }
}
