package keel.core.edit.tree;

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
      NavigableMap<int[], Character> seen =
          new TreeMap<>((first, second) -> OrderKeys.compare(first, second, edit.sites));
      slice.getText().forEachRun((run, characters) -> addSeenCharacters(run, characters, seen));
      for (Entry.Tombstone tombstone : slice.family().listTombstones()) {
        for (int index = 0; index < tombstone.characters().length(); index++) {
          Run removed = tombstone.toRun().slice(index, index + 1);
          if (!hasSeen(tombstone.getRemovalId(index))
              && slice.range().contains(removed.key(), edit.sites)) {
            addSeenCharacters(removed, tombstone.characters().substring(index, index + 1), seen);
          }
        }
      }
      seen.values().forEach(result::append);
    }
    return result.toString();
  }

  private void addSeenCharacters(Run run, String characters, NavigableMap<int[], Character> seen) {
    for (int index = 0; index < run.length(); index++) {
      Run character = run.slice(index, index + 1);
      for (long copy : run.copies()) {
        if (hasSeen(copy == Run.ORIGINAL ? character.getNewestId() : copy)) {
          seen.put(character.key(), characters.charAt(index));
        }
      }
    }
  }

  /** The editor can send a version that lacks its own last keys. */
  private boolean hasSeen(long id) {
    return PackedIds.getSiteIndex(id) == SiteTable.INITIAL_SITE
        || edit.isOwnSite(id)
        || version.containsId(id);
  }
}
