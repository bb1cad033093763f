package keel.core.tree;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import keel.core.Mark;
import keel.core.state.Boundaries;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.KeyRange;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;
import keel.core.state.SiteTable;
import keel.core.state.Text;
import org.jspecify.annotations.Nullable;

/** The part of a family's text that belongs to one member, as indexes into the family's text. */
public record TextSlice(Node family, KeyRange range, int start, int end) {
  /** Finding a mark in a long text costs about as much as copying this many characters. */
  private static final int CHARACTERS_PER_SEARCH = 256;

  public static TextSlice of(NodeSource nodes, Node member) {
    return of(nodes.getTextFamily(member), member.id, nodes.sites);
  }

  public static TextSlice of(Node family, long member, SiteTable sites) {
    KeyRange range = KeyRange.ofMember(family, EntryKind.TEXT_BOUNDARY, member);
    return new TextSlice(
        family, range, range.getStart(family.text, sites), range.getEnd(family.text, sites));
  }

  /** Returns the ids of all members of the text family that {@code family} holds. */
  public static LongArrayList listMembers(Node family) {
    LongArrayList members = LongArrayList.of(family.id);
    for (Entry.Boundary boundary : family.getBoundaries(EntryKind.TEXT_BOUNDARY)) {
      members.add(boundary.member());
    }
    return members;
  }

  /** Returns null for the last range of the family. */
  public Entry.@Nullable Boundary findEndBoundary(SiteTable sites) {
    int[] upper = range.upper();
    if (upper == null) {
      return null;
    }
    Boundaries boundaries = family.getBoundaries(EntryKind.TEXT_BOUNDARY);
    int index = boundaries.countBefore(upper, sites);
    return index < boundaries.size() ? boundaries.get(index) : null;
  }

  public int length() {
    return end - start;
  }

  /** Returns the number of the slice's characters whose keys are below {@code key}. */
  public int findOffset(int[] key, SiteTable sites) {
    return Math.clamp(family.text.getRank(key, sites), start, end) - start;
  }

  public Text getText() {
    return family.text.slice(start, end);
  }

  public String getCharacters() {
    return family.text.substring(start, end);
  }

  /** Returns the marks in order of their start, outer ones first, with the member's offsets. */
  public List<Mark> getMarks(SiteTable sites) {
    if (!family.hasKind(EntryKind.MARK)) {
      return List.of();
    }
    List<Entry.Markup> markups = family.getList(EntryKind.MARK);
    boolean isDense = (long) markups.size() * CHARACTERS_PER_SEARCH > family.text.length();
    Text text = isDense && length() == family.text.length() ? family.text.toFlat() : family.text;
    int firstSite = PackedIds.getSiteIndex(markups.getFirst().id());
    boolean hasOneSite =
        markups.stream().allMatch(markup -> PackedIds.getSiteIndex(markup.id()) == firstSite);
    List<Mark> marks = new ArrayList<>();
    Map<Mark, Integer> siteIndexes = new HashMap<>();
    for (Entry.Markup markup : markups) {
      if ((range.lower() != null && OrderKeys.compare(markup.last(), range.lower(), sites) < 0)
          || (range.upper() != null
              && OrderKeys.compare(markup.first(), range.upper(), sites) > 0)) {
        continue;
      }
      int from = Math.max(start, text.getRank(markup.first(), sites));
      int to = Math.min(end, text.getRankAfter(markup.last(), sites));
      Mark mark = new Mark(from - start, to - start, markup.type(), markup.attributes());
      int siteIndex = PackedIds.getSiteIndex(markup.id());
      // Equal marks from two sites are one change made twice; from one site, they are nested.
      if (from < to
          && (hasOneSite || siteIndexes.computeIfAbsent(mark, _ -> siteIndex) == siteIndex)) {
        marks.add(mark);
      }
    }
    marks.sort(
        (first, second) ->
            first.from() != second.from()
                ? first.from() - second.from()
                : second.to() - first.to());
    return marks;
  }
}
