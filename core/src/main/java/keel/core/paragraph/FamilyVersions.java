package keel.core.paragraph;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import keel.core.MergeRules;
import keel.core.WorkScope;
import keel.core.state.Boundaries;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;
import keel.core.state.Run;
import keel.core.state.SiteTable;
import keel.core.text.Change;
import keel.core.text.Gap;
import keel.core.text.Lifetime;
import keel.core.text.Piece;
import keel.core.text.RangeIndex;
import keel.core.text.Words;
import keel.core.tree.TextSlice;
import org.jspecify.annotations.Nullable;

/** What the heads disagree on in one text family, by member. */
final class FamilyVersions {
  private record Removal(Entry.Tombstone tombstone, Change change) {
    Copy getCopy() {
      return new Copy(OrderKeys.getSiteIndex(tombstone.key()), tombstone.copy());
    }
  }

  /** One copy of the characters that one site typed. */
  private record Copy(int siteIndex, long id) {}

  /** Equal for the tombstones that several authors have written for the same characters. */
  private record RemovedRun(IntList key, int length, long copy) {}

  /** The heads that have seen any merge remove the content of {@code tombstone}. */
  private record Hiding(Entry.Tombstone tombstone, BitSet viewers) {}

  /** With fewer tombstones and merges, reading all costs less than {@link DisputedCharacters}. */
  private static final int MIN_FILTERED_COUNT = 8;

  private static final int WORK_PER_PIECE = 200;
  private static final int WORK_PER_TOMBSTONE = 10;

  final Node family;
  final List<Gap> gaps = new ArrayList<>();

  private final TextHeads heads;
  private final SiteTable sites;
  private final Boundaries boundaries;
  private final RangeIndex<Entry.PrunedRange> gapIndex;
  private final Long2ObjectMap<Change> removalsByGap = new Long2ObjectOpenHashMap<>(0);
  private final Long2ObjectMap<List<Piece>> piecesByMember = new Long2ObjectOpenHashMap<>(2);
  private final Long2ObjectMap<List<Lifetime>> startsByMember = new Long2ObjectOpenHashMap<>(0);

  /** Has each run whose pruned removals have been added. */
  private final Map<RemovedRun, List<Entry.PrunedRange>> truncatedGapsByRun = new HashMap<>(0);

  /** By site, the highest id in the context of any gap. */
  private final Int2LongMap prunedIds = new Int2LongOpenHashMap(0);

  private final boolean omitsUncertainText;
  private boolean hasTruncatedGap;

  FamilyVersions(NodeSource nodes, Node family, TextHeads heads) {
    this.family = family;
    this.heads = heads;
    sites = nodes.sites;
    omitsUncertainText = nodes.getRules().compareTo(MergeRules.FORMAT_5) >= 0;
    boundaries = family.getBoundaries(EntryKind.TEXT_BOUNDARY);
    List<Entry.PrunedRange> storedGaps = family.getList(EntryKind.TEXT_GAP);
    gapIndex =
        new RangeIndex<>(storedGaps, Entry.PrunedRange::first, Entry.PrunedRange::last, sites);
    storedGaps.forEach(this::addGap);
    if (nodes.getRules() != MergeRules.FORMAT_2 && family.hasKind(EntryKind.WORD_CHANGE)) {
      FormatOneRemovals removals = new FormatOneRemovals(family, heads, sites);
      gaps.addAll(removals.listGaps());
      removals.forEachSharedRemoval(this::addRemoval);
    }

    for (Run run : family.text.listRecentRuns(id -> heads.isSeenByAll(family, id))) {
      if (run.copies().length > 1 || !getInsertion(run, run.copies()[0]).isCommon()) {
        int start = family.text.getRank(run.key(), sites);
        for (long copy : run.copies()) {
          addRun(run, family.text.substring(start, start + run.length()), copy, null);
        }
      }
    }
    for (Entry.Boundary boundary : family.<Entry.Boundary>getList(EntryKind.TEXT_BOUNDARY)) {
      addElement(startsByMember, boundary.member(), createLifetime(boundary.id(), null));
    }
    addTombstones();

    for (Entry.Join join : family.<Entry.Join>getList(EntryKind.JOIN)) {
      if (join.family() == family.id && boundaries.findMember(join.member()) < 0) {
        addJoinOfUndonePart(join, nodes.getNode(join.member()));
      }
    }
  }

  /** A head has seen the removal of a gap's content if it has seen all of its context. */
  private void addGap(Entry.PrunedRange gap) {
    Change removal = Change.COMMON;
    for (long id : gap.context()) {
      removal = removal.combineWith(getChange(id));
      if (id > prunedIds.get(PackedIds.getSiteIndex(id))) {
        prunedIds.put(PackedIds.getSiteIndex(id), id);
      }
    }
    hasTruncatedGap |= gap.isTruncated();
    removal = new Change(gap.id(), removal.seenBy(), true);
    removalsByGap.put(gap.id(), removal);
    if (!removal.isCommon()) {
      Lifetime lifetime = new Lifetime(gap.id(), getChange(gap.firstInsertion()), removal);
      gaps.add(new Gap(gap.first(), gap.last(), lifetime, gap.endsWithSeparator()));
    }
  }

  List<Piece> listPieces(long member) {
    return piecesByMember.getOrDefault(member, List.of());
  }

  /** Returns false if every version of {@code member} starts with white space. */
  boolean mayStartInWord(long member) {
    TextSlice slice = TextSlice.of(family, member, sites);
    return slice.start() == family.text.length()
        || !Words.isSeparator(family.text.charAt(slice.start()))
        || listPieces(member).stream()
            .anyMatch(piece -> family.text.getRank(piece.run().key(), sites) == slice.start());
  }

  /** Returns false if every version of {@code member} ends in white space. */
  boolean mayEndInWord(long member) {
    TextSlice slice = TextSlice.of(family, member, sites);
    List<Piece> pieces = new ArrayList<>(listPieces(member));
    pieces.sort((a, b) -> OrderKeys.compare(b.run().key(), a.run().key(), sites));
    int end = slice.end(); // Of the version that lacks the pieces so far.
    for (Piece piece : pieces) {
      Run run = piece.run();
      int length = piece.characters().length();
      if (family.text.getRankAfter(run.getKey(run.length() - 1), sites) >= end) {
        if (followsWord(end) || Words.findStart(piece.characters(), length) < length) {
          return true;
        }
        end = family.text.getRank(run.key(), sites);
      }
    }
    return slice.end() == 0 || followsWord(end);
  }

  private boolean followsWord(int index) {
    return index > 0 && !Words.isSeparator(family.text.charAt(index - 1));
  }

  /** Returns the copies of the boundary at which {@code member} starts. */
  List<Lifetime> listStarts(long member) {
    return startsByMember.getOrDefault(member, List.of());
  }

  /** Returns the periods in which authors saw {@code join} of a member. Format 1 records none. */
  List<Lifetime> listPeriods(Entry.Join join) {
    return heads.listPeriods(family, join);
  }

  /**
   * Returns {@code join} for only those heads whose version of this family has it too. A head can
   * have another author's version of the other family.
   */
  Lifetime restrictToViewers(Lifetime join) {
    return new Lifetime(
        join.copy(), getChange(join.copy()).combineWith(join.insertion()), join.removal());
  }

  Lifetime createLifetime(long id, @Nullable Change removal) {
    return new Lifetime(id, getChange(id), removal);
  }

  private Change getChange(long id) {
    return heads.getChange(family, id);
  }

  private Change getInsertion(Run run, long copy) {
    return getChange(copy == Run.ORIGINAL ? run.getNewestId() : copy);
  }

  private void addJoinOfUndonePart(Entry.Join join, Node member) {
    if (member.textFamily == family.id && member.isPart()) {
      int[] key = member.getBoundaryKey();
      addPiece(new Piece(Piece.Kind.JOIN, key, createLifetime(join.markerId(), null)));
      listPeriods(join).forEach(period -> addPiece(new Piece(Piece.Kind.JOIN, key, period)));
    }
  }

  /** A removal that all heads have seen matters only for a copy with a disputed removal. */
  private void addTombstones() {
    Map<Copy, List<Run>> disputed = new HashMap<>();
    List<Removal> settled = new ArrayList<>();
    for (Removal removal : listRemovals()) {
      if (!removal.tombstone.characters().isEmpty() && removal.change.isCommon()) {
        settled.add(removal);
      } else {
        addTombstone(removal.tombstone, removal.change);
        disputed
            .computeIfAbsent(removal.getCopy(), _ -> new ArrayList<>(1))
            .add(removal.tombstone.toRun());
      }
    }
    for (Removal removal : settled) {
      if (overlapsAny(
          removal.tombstone.toRun(), disputed.getOrDefault(removal.getCopy(), List.of()))) {
        addTombstone(removal.tombstone, removal.change);
      }
    }
  }

  /** The merges that have hidden the same run count as one change, as N peers may store N runs. */
  private List<Removal> listRemovals() {
    List<Entry.Tombstone> tombstones = family.getList(EntryKind.TOMBSTONE);
    List<Entry.TextMerge> merges = family.getList(EntryKind.TEXT_MERGE);
    Predicate<Entry.Tombstone> mayMatter =
        tombstones.size() + merges.size() < MIN_FILTERED_COUNT
            ? _ -> true
            : findDisputedCharacters(tombstones, merges)::mayOverlap;
    List<Removal> removals = new ArrayList<>();
    for (Entry.Tombstone tombstone : tombstones) {
      if (mayMatter.test(tombstone) && !tombstone.endsJoin()) {
        removals.add(new Removal(tombstone, getChange(tombstone.id())));
      }
    }
    Map<Entry.Tombstone.Content, Hiding> hidings = new LinkedHashMap<>();
    for (Entry.TextMerge merge : merges) {
      WorkScope.addMergeWork((long) WORK_PER_TOMBSTONE * merge.tombstones().size());
      BitSet viewers = null;
      for (Entry.Tombstone tombstone : merge.tombstones()) {
        if (mayMatter.test(tombstone)) {
          viewers = viewers == null ? getChange(merge.id()).getViewers(heads.size()) : viewers;
          hidings
              .computeIfAbsent(tombstone.getContent(), _ -> new Hiding(tombstone, new BitSet()))
              .viewers
              .or(viewers);
        }
      }
    }
    for (Hiding hiding : hidings.values()) {
      BitSet seenBy = hiding.viewers.cardinality() == heads.size() ? null : hiding.viewers;
      removals.add(new Removal(hiding.tombstone, new Change(hiding.tombstone.id(), seenBy, false)));
    }
    return removals;
  }

  /**
   * The latest come first, as one that all heads have seen settles the earlier ones of its site.
   */
  private DisputedCharacters findDisputedCharacters(
      List<Entry.Tombstone> tombstones, List<Entry.TextMerge> merges) {
    DisputedCharacters disputed = new DisputedCharacters();
    for (Entry.Tombstone tombstone : tombstones.reversed()) {
      if (!getChange(tombstone.id()).isCommon()) {
        disputed.addTombstone(tombstone);
      }
    }
    for (Entry.TextMerge merge : merges.reversed()) {
      if (!getChange(merge.id()).isCommon()) {
        merge.tombstones().forEach(disputed::addTombstone);
      }
    }
    return disputed;
  }

  private static boolean overlapsAny(Run run, List<Run> others) {
    for (Run other : others) {
      if (run.countSharedCharacters(other) > 0) {
        return true;
      }
    }
    return false;
  }

  private void addTombstone(Entry.Tombstone tombstone, Change removal) {
    int keyCount = Math.max(1, tombstone.characters().length());
    if (getChange(tombstone.getRemovalId(0))
        .isEquivalentTo(getChange(tombstone.getRemovalId(keyCount - 1)))) {
      addRemoval(tombstone, 0, keyCount, removal);
    } else {
      for (int index = 0; index < keyCount; index++) {
        addRemoval(tombstone, index, index + 1, getChange(tombstone.getRemovalId(index)));
      }
    }
    if (!mayMeetGap(tombstone)) {
      return;
    }
    Run run = tombstone.toRun();
    if (!omitsUncertainText) { // The order of equal pieces can decide the id of a released side.
      truncatedGapsByRun.clear();
    }
    for (Entry.PrunedRange gap :
        truncatedGapsByRun.computeIfAbsent(
            new RemovedRun(IntList.of(tombstone.key()), run.length(), tombstone.copy()),
            _ -> addPrunedRemovals(tombstone, keyCount))) {
      if (mayHaveDroppedSite(gap, PackedIds.getSiteIndex(tombstone.getInsertionId()))) {
        Lifetime unknown = new Lifetime(gap.id(), Change.COMMON, getChange(tombstone.id()));
        gaps.add(new Gap(run.key(), run.getKey(keyCount - 1), unknown, false));
      }
    }
  }

  /** Most disputed copies are newer than all that was pruned, so no gap is searched for them. */
  private boolean mayMeetGap(Entry.Tombstone tombstone) {
    long newestId = tombstone.getInsertionId();
    int site = PackedIds.getSiteIndex(newestId);
    long oldestId = newestId - Math.max(0, tombstone.characters().length() - 1);
    return family.hasKind(EntryKind.TEXT_GAP)
        && (hasTruncatedGap
            || site == SiteTable.INITIAL_SITE
            || (tombstone.copy() == Run.ORIGINAL ? oldestId : newestId) <= prunedIds.get(site));
  }

  /**
   * Another author, or a merge, may have removed the same copy, and that tombstone was pruned. A
   * head that has seen only a part of the gap's context may or may not have seen that removal, so
   * its version has the gap instead of those characters. Returns the truncated gaps that overlap
   * {@code tombstone}.
   */
  private List<Entry.PrunedRange> addPrunedRemovals(Entry.Tombstone tombstone, int keyCount) {
    List<Entry.PrunedRange> overlapping =
        gapIndex.listOverlapping(tombstone.key(), tombstone.getLastKey());
    Run run = tombstone.toRun();
    Set<IntList> uncertainRanges = new HashSet<>(0);
    for (Entry.PrunedRange gap : overlapping) {
      Change pruned = removalsByGap.get(gap.id());
      for (int from = 0, to = 0; from < keyCount; from = ++to) {
        while (to < keyCount && gap.covers(run.getKey(to), tombstone.copy(), sites)) {
          to++;
        }
        if (from < to) {
          addRemoval(tombstone, from, to, new Change(pruned.id(), pruned.seenBy(), false));
          if (omitsUncertainText
              && !pruned.isCommon()
              && !tombstone.characters().isEmpty()
              && uncertainRanges.add(IntList.of(from, to))) {
            addRemoval(tombstone, from, to, Change.COMMON);
          }
        }
      }
    }
    return overlapping.stream().filter(Entry.PrunedRange::isTruncated).toList();
  }

  private boolean mayHaveDroppedSite(Entry.PrunedRange gap, int site) {
    return gap.isTruncated()
        && site != SiteTable.INITIAL_SITE
        && !PackedIds.isCovered(PackedIds.pack(site, 1), gap.context())
        && Arrays.stream(gap.context())
            .map(id -> sites.getStartTimestamp(PackedIds.getSiteIndex(id)))
            .anyMatch(start -> start >= sites.getStartTimestamp(site));
  }

  /**
   * Adds {@code removal} of the keys of {@code tombstone} from {@code from} to before {@code to}.
   */
  private void addRemoval(Entry.Tombstone tombstone, int from, int to, Change removal) {
    int[] key = tombstone.key();
    String characters = tombstone.characters();
    if (!characters.isEmpty()) {
      addRun(
          tombstone.toRun().slice(from, to),
          characters.substring(from, to),
          tombstone.copy(),
          removal);
    } else {
      Lifetime lifetime = createLifetime(tombstone.copy(), removal);
      int index = boundaries.countBefore(key, sites);
      if (index < boundaries.size() && Arrays.equals(boundaries.get(index).key(), key)) {
        addElement(startsByMember, boundaries.get(index).member(), lifetime);
      } else {
        addPiece(new Piece(Piece.Kind.BOUNDARY, key, lifetime));
      }
    }
  }

  /** Divides {@code run} where a head has seen only a part of it, between code points. */
  private void addRun(Run run, String characters, long copy, @Nullable Change removal) {
    Change insertion = getInsertion(run, copy);
    int half = Words.findCodePointEnd(characters, run.length() / 2);
    if (copy != Run.ORIGINAL
        || half == run.length()
        || insertion.isCommon()
        || insertion.isEquivalentTo(getChange(run.getNewestId() - run.length() + 1))) {
      addPiece(new Piece(run.key(), characters, new Lifetime(copy, insertion, removal)));
    } else {
      addRun(run.slice(0, half), characters.substring(0, half), copy, removal);
      addRun(run.slice(half, run.length()), characters.substring(half), copy, removal);
    }
  }

  /** Divides {@code whole} at the boundaries. */
  private void addPiece(Piece whole) {
    WorkScope.addMergeWork(WORK_PER_PIECE);
    for (int start = 0; start < whole.run().length(); ) {
      Piece rest = whole.slice(start, whole.run().length());
      int index = boundaries.countBefore(rest.run().key(), sites);
      int length =
          index < boundaries.size()
              ? rest.countKeysBelow(boundaries.get(index).key(), sites)
              : rest.run().length();
      addElement(piecesByMember, boundaries.getMember(index), rest.slice(0, length));
      start += length;
    }
  }

  private static <T> void addElement(Long2ObjectMap<List<T>> lists, long key, T element) {
    lists.computeIfAbsent(key, _ -> new ArrayList<>()).add(element);
  }
}
