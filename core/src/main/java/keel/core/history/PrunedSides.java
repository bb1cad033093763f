package keel.core.history;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import keel.core.conflict.TextConflict;
import keel.core.conflict.TextConflicts;
import keel.core.paragraph.TextDifference;
import keel.core.paragraph.TextResolution;
import keel.core.state.Entry;
import keel.core.state.Entry.TextHead;
import keel.core.state.Entry.TextSides;
import keel.core.state.EntryKind;
import keel.core.state.HiddenSide;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.Text;
import keel.core.text.Patch;
import org.jspecify.annotations.Nullable;

/**
 * Completes a side that a merge wrote after its tombstones were pruned. That side is a range of the
 * version of one merged head, so a replay of the edits that this head covers has all its text.
 */
final class PrunedSides {
  /** An entry of sides, and the heads that the text had when it was written. */
  private record Merge(Patch.Item<TextSides> item, List<TextHead> heads) {}

  private final HeadVersions versions;
  private final boolean hasJoin;
  private final boolean hasMarks;
  private final boolean hasUncoveredMarks;

  /** In causal order. */
  private final Long2ObjectMap<List<Merge>> mergesByAuthor = new Long2ObjectOpenHashMap<>();

  /** The stored entries that have an incomplete side of each author. */
  private final Long2ObjectMap<LongList> incompleteEntriesByAuthor = new Long2ObjectOpenHashMap<>();

  /**
   * {@code edits} are all those of {@code sourceIds}, the sources of {@code node}, in causal order.
   */
  PrunedSides(NodeSource current, Node node, LongSet sourceIds, List<TextSteps> edits) {
    versions = new HeadVersions(current.sites, sourceIds, edits);
    hasJoin = edits.stream().anyMatch(steps -> steps.hasJoin);
    hasMarks = edits.stream().anyMatch(steps -> steps.insertsMark);
    hasUncoveredMarks = edits.stream().anyMatch(PrunedSides::mayChangeMarksWithoutHead);
    addStoredMerges(edits);
    addDerivedMerge(TextResolution.of(current, current.getTextFamily(node)));
  }

  /** Returns the whole text of the incomplete {@code side}, or null if that is not determined. */
  @Nullable MarkedText replaySide(HiddenSide side) {
    // Whether a join applies depends on the tree, which a replay does not have.
    if (hasJoin) {
      return null;
    }
    for (Merge merge : mergesByAuthor.getOrDefault(side.author(), List.of()).reversed()) {
      for (HiddenSide original : merge.item.content().sides()) {
        // Later typing may have extended the side at either end.
        int offset = original.author() == side.author() ? side.text().indexOf(original.text()) : -1;
        if (offset >= 0
            && original.isIncomplete()
            && !original.isArchived()
            && countMarkers(original) == countMarkers(side)) {
          List<MarkedText> texts = listCandidateTexts(merge, original);
          if (!texts.isEmpty()) {
            return texts.size() > 1
                ? null
                : new MarkedText(side.text(), side.marks())
                    .replaceRange(offset, original.text().length(), texts.getFirst());
          }
        }
      }
    }
    return null;
  }

  /**
   * Returns the complete {@code side} with the marks that its author saw, or null if those are not
   * determined. An undo of format 2 removes a mark from concurrent versions too.
   */
  @Nullable MarkedText replayMarks(HiddenSide side) {
    if (hasJoin || hasUncoveredMarks || !hasMarks) {
      return null;
    }
    for (Merge merge : mergesByAuthor.getOrDefault(side.author(), List.of()).reversed()) {
      for (HiddenSide original : merge.item.content().sides()) {
        if (original.author() == side.author() && original.text().equals(side.text())) {
          List<MarkedText> texts = listCandidateTexts(merge, original);
          if (!texts.isEmpty()) {
            return texts.size() == 1 && texts.getFirst().text().equals(side.text())
                ? texts.getFirst()
                : null;
          }
        }
      }
    }
    return null;
  }

  /** No head tells whether an author had seen such an edit. */
  private static boolean mayChangeMarksWithoutHead(TextSteps steps) {
    return steps.heads.isEmpty() && (steps.insertsMark || !steps.removedEntryIds.isEmpty());
  }

  /** A replay has no tree, so its range can differ from the side's after a move. */
  private static boolean containsKnownText(String text, HiddenSide side) {
    int offset = 0;
    for (int character : side.text().replace(HiddenSide.UNKNOWN_TEXT, "").chars().toArray()) {
      offset = text.indexOf(character, offset) + 1;
      if (offset == 0) {
        return false;
      }
    }
    return true;
  }

  private static int countMarkers(HiddenSide side) {
    return side.text().split(Pattern.quote(HiddenSide.UNKNOWN_TEXT), -1).length - 1;
  }

  /** Returns whether {@code head} follows a merge that hid a side of {@code author}. */
  private boolean followsMergeOf(TextHead head, long author) {
    return incompleteEntriesByAuthor
        .getOrDefault(author, LongList.of())
        .longStream()
        .anyMatch(head::covers);
  }

  private void addMerge(Merge merge) {
    merge.item.content().sides().stream()
        .mapToLong(HiddenSide::author)
        .distinct()
        .forEach(
            author -> mergesByAuthor.computeIfAbsent(author, _ -> new ArrayList<>(1)).add(merge));
  }

  private void addStoredMerges(List<TextSteps> edits) {
    Map<Long, TextHead> headsById = new HashMap<>();
    for (TextSteps steps : edits) {
      List<TextHead> heads =
          steps
              .removedEntryIds
              .longStream()
              .mapToObj(headsById::get)
              .filter(Objects::nonNull)
              .toList();
      for (Patch.Item<TextSides> item : steps.sideEntries) {
        addMerge(new Merge(item, heads));
        for (HiddenSide side : item.content().sides()) {
          if (side.isIncomplete()) {
            incompleteEntriesByAuthor
                .computeIfAbsent(side.author(), _ -> new LongArrayList(1))
                .add(item.content().id());
          }
        }
      }
      steps.heads.forEach(head -> headsById.put(head.id(), head));
    }
  }

  private void addDerivedMerge(TextResolution resolution) {
    List<TextHead> heads = new ArrayList<>();
    resolution.listFamilies().forEach(family -> heads.addAll(family.getList(EntryKind.TEXT_HEAD)));
    for (Patch patch : resolution.getPatches()) {
      for (Patch.Item<Entry> item : patch.insertedEntries()) {
        if (item.content() instanceof TextSides entry) {
          addMerge(new Merge(new Patch.Item<>(item.family(), entry), heads));
        }
      }
    }
  }

  /**
   * Returns the distinct texts of the heads from which {@code merge} can have made {@code side}.
   */
  private List<MarkedText> listCandidateTexts(Merge merge, HiddenSide side) {
    List<MarkedText> texts = new ArrayList<>();
    for (TextHead head : merge.heads) {
      if (head.covers(side.author()) && !followsMergeOf(head, side.author())) {
        NodeSource version = versions.replayHead(head);
        if (version == null) {
          return List.of();
        }
        if (hasAllCharacters(version, side)) {
          TextSides entry = merge.item.content().withSides(List.of(side));
          TextConflict.Version range =
              TextConflicts.readRange(version, new Patch.Item<>(merge.item.family(), entry));
          if (range == null || !containsKnownText(range.text(), side)) {
            return List.of();
          }
          texts.add(new MarkedText(range.text(), range.marks()));
        }
      }
    }
    return texts.stream().distinct().toList();
  }

  private static boolean hasAllCharacters(NodeSource version, HiddenSide side) {
    return side.sources().stream()
        .mapToLong(HiddenSide.Source::family)
        .distinct()
        .allMatch(
            family -> {
              Text known = side.toText(family, version.sites);
              return TextDifference.findCommonParts(
                          version.getNode(family).text, known, version.sites)
                      .stream()
                      .mapToInt(Text::length)
                      .sum()
                  == known.length();
            });
  }
}
