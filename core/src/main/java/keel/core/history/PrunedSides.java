package keel.core.history;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import keel.core.Id;
import keel.core.codec.EditDecoder;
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

  private final NodeSource current;
  private final LongSet sourceIds;
  private final List<TextSteps> edits;

  /** In causal order. */
  private final List<Merge> merges = new ArrayList<>();

  /**
   * {@code edits} are all those of {@code sourceIds}, the sources of {@code node}, in causal order.
   */
  PrunedSides(NodeSource current, Node node, LongSet sourceIds, List<TextSteps> edits) {
    this.current = current;
    this.sourceIds = sourceIds;
    this.edits = edits;
    addStoredMerges();
    addDerivedMerge(TextResolution.of(current, current.getTextFamily(node)));
  }

  /** Returns the whole text of the incomplete {@code side}, or null if that is not determined. */
  @Nullable MarkedText replaySide(HiddenSide side) {
    // Whether a join applies depends on the tree, which a replay does not have.
    if (edits.stream().anyMatch(steps -> steps.hasJoin)) {
      return null;
    }
    for (Merge merge : merges.reversed()) {
      for (HiddenSide original : merge.item.content().sides()) {
        // Later typing may have extended the side at either end.
        int offset = side.text().indexOf(original.text());
        if (original.author() == side.author()
            && original.isIncomplete()
            && !original.isArchived()
            && offset >= 0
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
    if (edits.stream().anyMatch(steps -> steps.hasJoin || mayChangeMarksWithoutHead(steps))) {
      return null;
    }
    for (Merge merge : merges.reversed()) {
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
    return edits.stream()
        .flatMap(steps -> steps.sideEntries.stream())
        .map(Patch.Item::content)
        .filter(entry -> head.covers(entry.id()))
        .flatMap(entry -> entry.sides().stream())
        .anyMatch(side -> side.author() == author && side.isIncomplete());
  }

  private void addStoredMerges() {
    Map<Long, TextHead> headsById = new HashMap<>();
    for (TextSteps steps : edits) {
      List<TextHead> heads =
          steps
              .removedEntryIds
              .longStream()
              .mapToObj(headsById::get)
              .filter(Objects::nonNull)
              .toList();
      steps.sideEntries.forEach(item -> merges.add(new Merge(item, heads)));
      steps.heads.forEach(head -> headsById.put(head.id(), head));
    }
  }

  private void addDerivedMerge(TextResolution resolution) {
    List<TextHead> heads = new ArrayList<>();
    resolution.listFamilies().forEach(family -> heads.addAll(family.getList(EntryKind.TEXT_HEAD)));
    for (Patch patch : resolution.getPatches()) {
      for (Patch.Item<Entry> item : patch.insertedEntries()) {
        if (item.content() instanceof TextSides entry) {
          merges.add(new Merge(new Patch.Item<>(item.family(), entry), heads));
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
        NodeSource version = replayHead(head);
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

  /** Returns null if the author of {@code head} may have seen an edit of format 1 that it omits. */
  private @Nullable NodeSource replayHead(TextHead head) {
    NodeReplay replay = new NodeReplay(current.sites, sourceIds, true);
    for (TextSteps steps : edits) {
      long firstId = current.sites.pack(new Id(steps.edit.site(), steps.edit.firstCounter()));
      if (head.covers(firstId) || (steps.heads.isEmpty() && !steps.changesCharacters)) {
        EditDecoder.inspect(steps.edit, current.sites, replay);
        replay.finishEdit();
      } else if (steps.heads.isEmpty()) {
        return null;
      }
    }
    return replay.getNodes();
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
