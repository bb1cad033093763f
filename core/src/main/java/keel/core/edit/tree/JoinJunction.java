package keel.core.edit.tree;

import it.unimi.dsi.fastutil.longs.LongArraySet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import keel.core.edit.context.BaseVersion;
import keel.core.edit.context.EditContext;
import keel.core.paragraph.NodeText;
import keel.core.state.Entry;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;
import keel.core.state.Run;
import keel.core.state.SiteTable;
import keel.core.text.Words;
import keel.core.tree.TextSlice;

/** Compares the word that a delayed join forms with the one that it formed in {@code version}. */
record JoinJunction(EditContext edit, BaseVersion version) {
  /** A character is in {@code version} if at least one of its {@code copies} is. */
  private record SeenCharacter(char value, LongSet copies) {}

  boolean formsUnseenWord(NodeText first, NodeText second) {
    String word = findFusedWord(first.getCharacters(), second.getCharacters());
    return !word.isEmpty()
        && !word.equals(findFusedWord(readSeenText(first), readSeenText(second)));
  }

  private static String findFusedWord(String first, String second) {
    String text = first + second;
    int from = Words.findStart(text, first.length());
    int to = Words.findEnd(text, first.length());
    return from < first.length() && first.length() < to ? text.substring(from, to) : "";
  }

  private String readSeenText(NodeText text) {
    StringBuilder result = new StringBuilder();
    for (TextSlice slice : text.listSlices()) {
      NavigableMap<int[], SeenCharacter> seen =
          new TreeMap<>((first, second) -> OrderKeys.compare(first, second, edit.sites));
      slice.getText().forEachRun((run, characters) -> addSeenCopies(run, characters, seen));
      List<Entry.Tombstone> tombstones = slice.family().listTombstones();
      for (Entry.Tombstone tombstone : tombstones) {
        String characters = tombstone.characters();
        Run run = new Run(tombstone.key(), characters.length(), new long[] {tombstone.copy()});
        addSeenCopies(run, characters, seen);
      }
      tombstones.forEach(tombstone -> applySeenRemovals(tombstone, seen));
      seen.forEach(
          (key, character) -> {
            if (!character.copies.isEmpty() && slice.range().contains(key, edit.sites)) {
              result.append(character.value);
            }
          });
    }
    return result.toString();
  }

  private void addSeenCopies(Run run, String characters, NavigableMap<int[], SeenCharacter> seen) {
    for (int index = 0; index < run.length(); index++) {
      Run character = run.slice(index, index + 1);
      char value = characters.charAt(index);
      for (long copy : run.copies()) {
        if (hasSeen(copy == Run.ORIGINAL ? character.getNewestId() : copy)) {
          seen.computeIfAbsent(character.key(), _ -> new SeenCharacter(value, new LongArraySet(1)))
              .copies
              .add(copy);
        }
      }
    }
  }

  private void applySeenRemovals(
      Entry.Tombstone tombstone, NavigableMap<int[], SeenCharacter> seen) {
    Run run = tombstone.toRun();
    for (int index = 0; index < run.length(); index++) {
      SeenCharacter character = seen.get(run.getKey(index));
      if (character != null && hasSeen(tombstone.getRemovalId(index))) {
        character.copies.remove(tombstone.copy());
      }
    }
  }

  /** The editor can send a version that lacks its own last keys. */
  private boolean hasSeen(long id) {
    return PackedIds.getSiteIndex(id) == SiteTable.INITIAL_SITE
        || edit.requestingAuthor.test(id)
        || version.containsId(id);
  }
}
