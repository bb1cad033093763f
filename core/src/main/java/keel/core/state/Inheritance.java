package keel.core.state;

import java.util.Arrays;
import java.util.List;

/**
 * The entries of other nodes that apply to a part, with the keys that they give it. They are
 * derived from the state, and stored only so that reading a part reads no other node.
 *
 * @param entries in {@code order}; never empty
 */
public record Inheritance(List<Entry.Ranged> entries, EntryOrder order) {
  /** Returns {@code own} and the inherited entries, in order. */
  public Entry[] mergeWith(Entry[] own) {
    Entry[] merged = Arrays.copyOf(own, own.length + entries.size());
    for (int index = 0; index < entries.size(); index++) {
      merged[own.length + index] = entries.get(index);
    }
    Arrays.sort(merged, order);
    return merged;
  }
}
