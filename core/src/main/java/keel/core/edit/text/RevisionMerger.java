package keel.core.edit.text;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import keel.core.MergeRules;
import keel.core.edit.context.EditContext;
import keel.core.edit.context.Revision;
import keel.core.paragraph.NodeText;
import keel.core.paragraph.TextDifference;
import keel.core.state.Boundaries;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.OrderKeys;
import keel.core.state.Run;
import keel.core.state.SiteTable;
import keel.core.state.Text;
import keel.core.text.Change;
import keel.core.text.FamilyMarks;
import keel.core.text.Heads;
import keel.core.text.Lifetime;
import keel.core.text.Markups;
import keel.core.text.Patch;
import keel.core.text.Piece;
import keel.core.text.TextMerger;
import keel.core.text.TextRange;
import keel.core.text.Words;
import keel.core.tree.Joins;

/**
 * Merges a splice against an old revision with what has happened to the text since, as if the
 * client were another peer. Head 0 is the client's version, and head 1 that of all others.
 */
final class RevisionMerger implements Heads {
  private static final int CLIENT = 0;
  private static final int OTHERS = 1;

  /** The text of one family as the client saw it, as the client changed it, and as others did. */
  record Versions(Text base, Text client, Text others) {}

  /** A key range of the revision that one member has now, and the texts in it. */
  private record Fragment(TextRange range, long member, Versions versions) {}

  private final EditContext edit;
  private final SiteTable sites;
  private final TextMerger merger;
  private final Map<Long, FamilyMarks> marksByFamily = new HashMap<>(0);
  private final Map<Long, LongSet> removedMarksByFamily = new HashMap<>(0);
  private long othersId;
  private long othersTimestamp;
  private final List<Fragment> fragments = new ArrayList<>();

  RevisionMerger(EditContext edit, Revision revision) {
    this.edit = edit;
    sites = edit.sites;
    merger = new TextMerger(this, sites, MergeRules.CURRENT);
    othersId = revision.node();
    for (Revision.Part part : revision.parts()) {
      for (Entry.TextHead head : edit.texts.listFormerHeads(part.family())) {
        if (head.timestamp() > othersTimestamp) {
          othersId = head.id();
          othersTimestamp = head.timestamp();
        }
      }
    }
    if (othersTimestamp == 0) {
      // A join has one head for both texts. With the node's id, all its marks would follow the
      // join.
      Joins.listConnectedFamilies(edit.nodes, edit.nodes.getNode(revision.node())).stream()
          .flatMap(family -> edit.texts.listFormerHeads(family.id).stream())
          .max(Comparator.comparingLong(Entry.TextHead::timestamp))
          .ifPresent(head -> othersId = head.id());
    }
  }

  @Override
  public int size() {
    return 2;
  }

  @Override
  public long getTimestamp(int head) {
    return head == CLIENT ? edit.textTimestamp : othersTimestamp;
  }

  /** The marks that others removed with their characters return with those. */
  @Override
  public Change getChange(Node family, long id) {
    return removedMarksByFamily
            .computeIfAbsent(family.id, _ -> collectRemovedMarks(family))
            .contains(id)
        ? createChange(edit.isNew(id) ? CLIENT : OTHERS, id)
        : Change.COMMON;
  }

  private static LongSet collectRemovedMarks(Node family) {
    LongSet ids = new LongOpenHashSet(0);
    for (Entry.MarkTombstone each : family.<Entry.MarkTombstone>getList(EntryKind.MARK_TOMBSTONE)) {
      if (!Markups.isErasure(each) || Arrays.equals(each.markup().last(), TextRange.MIN_KEY)) {
        ids.add(each.id());
      }
    }
    return ids;
  }

  @Override
  public FamilyMarks getMarks(Node family) {
    return marksByFamily.computeIfAbsent(family.id, _ -> new FamilyMarks(family, this, sites));
  }

  /** Adds the next part of the revision, which others may have split since. */
  void addPart(Revision.Part part, Versions versions) {
    Node family = edit.nodes.getNode(part.family());

    TextRange whole = TextRange.of(family, part.range());
    Boundaries boundaries = family.getBoundaries(EntryKind.TEXT_BOUNDARY);
    int firstIndex = boundaries.countBefore(OrderKeys.getBoundAfter(whole.lower()), sites);
    int lastIndex = boundaries.countBefore(whole.upper(), sites);
    for (int index = firstIndex; index <= lastIndex; index++) {
      TextRange range =
          new TextRange(
              family,
              index == firstIndex ? whole.lower() : boundaries.get(index - 1).key(),
              index == lastIndex ? whole.upper() : boundaries.get(index).key());
      long member = boundaries.getMember(index);
      fragments.add(
          new Fragment(
              range,
              member,
              new Versions(
                  range.slice(versions.base, sites),
                  range.slice(versions.client, sites),
                  range.slice(versions.others, sites))));
    }
  }

  /** Also merges what others have joined to the revision, as it may have become part of a word. */
  Patch merge() {
    if (!edit.isNew(edit.getLatestId())) {
      edit.createId(); // It names the client's change, which has only removed what others had
      // removed.
    }
    // A later part without seen text has only others' words, and a described text cannot name it.
    while (fragments.size() > 1 && isUnseenPart(fragments.getLast())) {
      fragments.removeLast();
    }
    String clientText =
        fragments.stream()
            .map(fragment -> fragment.versions.client.getCharacters())
            .collect(Collectors.joining());
    int offset = 0;
    Fragment previous = null;
    for (Fragment fragment : fragments) {
      if (previous == null) {
        addPrefix(fragment, mayHaveMovedStart(fragment));
      } else if (!areContiguous(previous, fragment)) {
        addSplit(previous, fragment, Words.isInsideWord(clientText, offset));
      }
      List<Piece> pieces = new ArrayList<>();
      addChanges(CLIENT, fragment.versions.base, fragment.versions.client, pieces);
      addChanges(OTHERS, fragment.versions.base, fragment.versions.others, pieces);
      merger.addRange(fragment.range, pieces, List.of());
      offset += fragment.versions.client.length();
      previous = fragment;
    }
    addSuffix(fragments.getLast(), false);
    return merger.merge();
  }

  private boolean isUnseenPart(Fragment last) {
    return last.versions.base.length() + last.versions.client.length() == 0
        && !areContiguous(fragments.get(fragments.size() - 2), last);
  }

  /** Returns whether a merge may have copied the first word to the previous paragraph. */
  private boolean mayHaveMovedStart(Fragment fragment) {
    TextRange range = fragment.range;
    Text base = fragment.versions.base;
    return base.length() > 0
        && TextDifference.findCommonParts(fragment.versions.others, base.slice(0, 1), sites)
            .isEmpty()
        && Joins.listConnectedFamilies(edit.nodes, range.family()).stream()
            .anyMatch(holder -> hasSideAcross(holder, range));
  }

  /** Returns whether a side that {@code holder} stores may span the start of {@code range}. */
  private boolean hasSideAcross(Node holder, TextRange range) {
    long family = range.family().id;
    return holder.<Entry.TextSides>getList(EntryKind.TEXT_SIDE).stream()
        .filter(entry -> holder.id == family || entry.upperFamily() == family)
        .anyMatch(
            entry ->
                (holder.id != family || OrderKeys.compare(entry.lower(), range.lower(), sites) < 0)
                    && (entry.upperFamily() != family
                        || OrderKeys.compare(range.lower(), entry.upper(), sites) < 0));
  }

  private boolean areContiguous(Fragment first, Fragment second) {
    TextLocation end = locateKey(first, first.range.upper());
    TextLocation start = locateKey(second, second.range.lower());
    return end.text().node() == start.text().node() && end.offset() == start.offset();
  }

  private TextLocation locateKey(Fragment fragment, int[] key) {
    return TextLocation.of(
        edit.nodes, fragment.member, fragment.range.family().text.getRank(key, sites));
  }

  private void addSplit(Fragment first, Fragment second, boolean isInClientWord) {
    boolean hasJoinedText = !(listSuffix(first).isEmpty() && listPrefix(second).isEmpty());
    boolean isCut = isInClientWord && hasJoinedText;
    addSuffix(first, isCut);
    // Without the break, the words of the client would continue the joined text.
    Change split =
        hasJoinedText || edit.isNew(second.member)
            ? Change.COMMON
            : createChange(OTHERS, second.member);
    merger.addBreak(
        second.range, true, List.of(new Lifetime(second.member, split, null)), List.of());
    addPrefix(second, isCut);
  }

  private void addPrefix(Fragment fragment, boolean isCut) {
    List<TextRange> prefix = listPrefix(fragment);
    prefix.forEach(range -> merger.addRange(range, List.of(), List.of()));
    String joined = prefix.isEmpty() ? "" : readRange(prefix.getLast());
    addClientEdge(
        fragment,
        isCut
            || (!joined.isEmpty()
                && formsWord(
                    joined,
                    readOthersText(fragments.subList(fragments.indexOf(fragment), fragments.size()))
                        + readRanges(listSuffix(fragments.getLast())))),
        joined);
  }

  private void addSuffix(Fragment fragment, boolean isCut) {
    List<TextRange> suffix = listSuffix(fragment);
    String joined = suffix.isEmpty() ? "" : readRange(suffix.getFirst());
    addClientEdge(
        fragment,
        isCut
            || (!joined.isEmpty()
                && formsWord(
                    readRanges(listPrefix(fragments.getFirst()))
                        + readOthersText(fragments.subList(0, fragments.indexOf(fragment) + 1)),
                    joined)),
        joined);
    suffix.forEach(range -> merger.addRange(range, List.of(), List.of()));
  }

  /** An empty fragment leaves its neighbours adjacent. */
  private static String readOthersText(List<Fragment> adjacent) {
    return adjacent.stream()
        .map(each -> each.versions.others.getCharacters())
        .collect(Collectors.joining());
  }

  private String readRanges(List<TextRange> ranges) {
    return ranges.stream().map(this::readRange).collect(Collectors.joining());
  }

  private String readRange(TextRange range) {
    return range.slice(range.family().text, sites).getCharacters();
  }

  private static boolean formsWord(String left, String right) {
    return Words.isInsideWord(left + right, left.length());
  }

  /** The client has a paragraph break before {@code joined}, but is incomplete inside a word. */
  private void addClientEdge(Fragment fragment, boolean isInsideWord, String joined) {
    List<Lifetime> lifetimes =
        List.of(new Lifetime(fragment.member, Change.COMMON, createChange(OTHERS, othersId)));
    if (isInsideWord) {
      merger.addUnknownText(fragment.range, lifetimes, List.of());
    } else if (!joined.isEmpty()) {
      merger.addBreak(fragment.range, false, lifetimes, List.of());
    }
  }

  /** Returns the text that its paragraph shows before {@code fragment}. */
  private List<TextRange> listPrefix(Fragment fragment) {
    NodeText text = readParagraph(fragment);
    List<TextRange> ranges = listRanges(text, 0, text.findSegment(fragment.member) + 1);
    ranges.add(
        new TextRange(
            fragment.range.family(), ranges.removeLast().lower(), fragment.range.lower()));
    return selectForeignText(ranges);
  }

  private List<TextRange> listSuffix(Fragment fragment) {
    NodeText text = readParagraph(fragment);
    List<TextRange> ranges =
        listRanges(text, text.findSegment(fragment.member), text.segments().size());
    ranges.addFirst(
        new TextRange(
            fragment.range.family(), fragment.range.upper(), ranges.removeFirst().upper()));
    return selectForeignText(ranges);
  }

  private NodeText readParagraph(Fragment fragment) {
    return NodeText.of(edit.nodes, edit.nodes.getNode(Joins.findHost(edit.nodes, fragment.member)));
  }

  private static List<TextRange> listRanges(NodeText text, int from, int to) {
    return text.segments().subList(from, to).stream()
        .map(segment -> TextRange.of(segment.slice().family(), segment.slice().range()))
        .collect(Collectors.toCollection(ArrayList::new));
  }

  /** A client that has joined paragraphs in this edit has seen them as one. */
  private List<TextRange> selectForeignText(List<TextRange> ranges) {
    return ranges.stream()
        .filter(range -> range.slice(range.family().text, sites).length() > 0)
        .filter(
            range ->
                range.family().getList(EntryKind.JOIN).stream()
                    .noneMatch(join -> edit.isNew(join.id())))
        .toList();
  }

  private void addChanges(int head, Text base, Text changed, List<Piece> pieces) {
    long latestId = head == CLIENT ? edit.getLatestId() : othersId;
    for (TextDifference splice : TextDifference.compute(base, changed, sites)) {
      Lifetime removed = new Lifetime(Run.ORIGINAL, Change.COMMON, createChange(head, latestId));
      splice
          .getRemoved(base)
          .forEachRun((run, text) -> pieces.add(new Piece(run.key(), text, removed)));
      splice
          .getInserted(changed)
          .forEachRun(
              (run, text) -> {
                long id = run.hasCopy(Run.ORIGINAL) ? run.getNewestId() : run.copies()[0];
                Lifetime inserted =
                    new Lifetime(
                        Run.ORIGINAL,
                        createChange(
                            head, run.getSiteIndex() == SiteTable.INITIAL_SITE ? latestId : id),
                        null);
                pieces.add(new Piece(run.key(), text, inserted));
              });
    }
  }

  private static Change createChange(int head, long id) {
    return new Change(id, BitSet.valueOf(new long[] {1L << head}), true);
  }
}
