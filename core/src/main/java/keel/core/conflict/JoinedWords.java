package keel.core.conflict;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import keel.core.conflict.TextConflict.Span;
import keel.core.paragraph.NodeText;
import keel.core.paragraph.NodeText.Segment;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.HiddenSide;
import keel.core.state.Node;
import keel.core.state.PackedIds;
import keel.core.state.Run;
import keel.core.state.SiteTable;
import keel.core.state.Text;
import keel.core.text.Patch;
import keel.core.text.Words;
import keel.core.tree.TextSlice;

/**
 * The words that a later join has fused with the range of a side. They are in no stored side, and a
 * choice must keep them.
 */
record JoinedWords(NodeText text, String characters, List<Patch> patches, SiteTable sites) {
  /** No context covers it. */
  private static final long UNSTORED_MERGE_ID = Long.MAX_VALUE;

  /**
   * Returns the length of the word of {@code span} after or before the bound {@code key} of {@code
   * member}; or 0 unless a join has put it there and it is unchanged since.
   */
  int countCharacters(Span span, long member, int[] key, boolean isAfter) {
    int offset = text.findOffset(member, key, sites);
    int from = isAfter ? offset : span.from();
    int to = isAfter ? span.to() : offset;
    if (offset < 0 || from >= to || Words.findEnd(characters, from) < to) {
      return 0;
    }
    LongList ids = new LongArrayList();
    List<Segment> joined = new ArrayList<>(1);
    int start = 0;
    for (Segment segment : text.segments()) {
      if (start <= to && from <= start + segment.slice().length()) {
        addChangeIds(segment.slice(), from - 1 - start, to + 1 - start, ids);
      }
      if (start == offset && start > 0) {
        joined.add(segment);
      } else if (from <= start && start <= to) {
        segment.member().getDeleteMarkers().forEach(marker -> ids.add(marker.id()));
      }
      start += segment.slice().length();
    }
    return !joined.isEmpty() && joined.stream().allMatch(each -> isJoinedAfter(each, ids))
        ? to - from
        : 0;
  }

  /** Adds the changes of the offsets {@code from} to {@code to}, which may exceed {@code slice}. */
  private void addChangeIds(TextSlice slice, int from, int to, LongList ids) {
    Node family = slice.family();
    int start = slice.start() + Math.max(0, from);
    int end = Math.min(slice.end(), slice.start() + to);
    for (Run run : family.text.slice(start, end).getRuns()) {
      run.forEachId(ids::add);
    }
    for (Entry.Tombstone tombstone : family.listTombstones()) {
      if (!tombstone.endsJoin()
          && family.text.getRank(tombstone.key(), sites) <= end
          && start <= family.text.getRank(tombstone.getLastKey(), sites)) {
        ids.add(tombstone.id());
      }
    }
    for (Patch patch : patches) {
      if (hasText(patch.insertedText(), family, start, end - 1)
          || hasText(patch.removedText(), family, start, end)) {
        ids.add(UNSTORED_MERGE_ID);
      }
    }
    for (Entry.Boundary boundary : family.<Entry.Boundary>getList(EntryKind.TEXT_BOUNDARY)) {
      int index = family.text.getRank(boundary.key(), sites);
      if (start <= index && index <= end) {
        ids.add(boundary.member());
      }
    }
  }

  /** Returns whether {@code items} have a key whose rank is from {@code first} to {@code last}. */
  private boolean hasText(List<Patch.Item<Text>> items, Node family, int first, int last) {
    return Patch.selectContent(items, family.id).stream()
        .anyMatch(
            each ->
                family.text.getRank(each.getKey(0), sites) <= last
                    && first <= family.text.getRank(each.getKey(each.length() - 1), sites));
  }

  /** Returns whether each author who joined {@code segment} had seen all {@code ids}. */
  private static boolean isJoinedAfter(Segment segment, LongList ids) {
    List<Entry.JoinContext> contexts =
        new ArrayList<>(segment.slice().family().getList(EntryKind.JOIN_CONTEXT));
    contexts.removeIf(join -> segment.member().findEntry(join.markerId()) < 0);
    return !contexts.isEmpty()
        && contexts.stream()
            .allMatch(
                join -> ids.longStream().allMatch(id -> PackedIds.isCovered(id, join.context())));
  }

  /** Separates {@code side} from the joined words beside it. */
  static HiddenSide addSpaces(HiddenSide side, boolean hasPrefix, boolean hasSuffix) {
    String text = side.text();
    HiddenSide space = new HiddenSide(side.author(), " ", List.of(), List.of());
    List<HiddenSide> parts = new ArrayList<>(List.of(side));
    if (hasPrefix && (text.isEmpty() ? hasSuffix : Words.findEnd(text, 0) > 0)) {
      parts.addFirst(space);
    }
    if (hasSuffix && Words.findStart(text, text.length()) < text.length()) {
      parts.add(space);
    }
    return parts.size() == 1 ? side : HiddenSide.concatenateSides(parts);
  }
}
