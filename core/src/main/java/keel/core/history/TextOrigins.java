package keel.core.history;

import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.List;
import keel.core.state.EntryKind;
import keel.core.state.KeyRange;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.tree.TextSlice;

/** Follows the key ranges of a node's present text through a replay, in whichever node they are. */
final class TextOrigins {
  private final NodeSource replayed;
  private final List<TextSlice> slices;
  private final String[] formerCharacters;

  TextOrigins(List<TextSlice> slices, NodeSource replayed) {
    this.replayed = replayed;
    this.slices = slices;
    formerCharacters = new String[slices.size()];
    Arrays.fill(formerCharacters, "");
  }

  /** Returns whether the ranges had characters at the last call of {@link #findChangedOwners}. */
  boolean hadCharacters() {
    return Arrays.stream(formerCharacters).anyMatch(characters -> !characters.isEmpty());
  }

  /** Returns the members in which a range has changed since the last call. */
  LongSet findChangedOwners() {
    LongSet owners = new LongLinkedOpenHashSet();
    for (int index = 0; index < slices.size(); index++) {
      Node family = replayed.findNode(slices.get(index).family().id);
      if (family == null) {
        continue;
      }
      KeyRange range = slices.get(index).range();
      int start = range.getStart(family.text, replayed.sites);
      String characters = family.text.substring(start, range.getEnd(family.text, replayed.sites));
      int offset = Arrays.mismatch(characters.toCharArray(), formerCharacters[index].toCharArray());
      if (offset >= 0 && !characters.isEmpty()) {
        int[] key = family.text.getKey(start + Math.min(offset, characters.length() - 1));
        owners.add(KeyRange.findOwner(family, EntryKind.TEXT_BOUNDARY, key, replayed.sites));
      }
      formerCharacters[index] = characters;
    }
    return owners;
  }
}
