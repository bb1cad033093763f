package keel.core.edit.context;

import java.nio.charset.StandardCharsets;
import keel.core.state.Entry;
import keel.core.state.HiddenSide;

/**
 * Gives the text that an edit derives from the state the value that other peers decode. They differ
 * only for half of a surrogate pair, which a tombstone of format 2 can cut off.
 */
final class EncodedText {
  private EncodedText() {}

  static String normalizeString(String text) {
    return new String(text.getBytes(StandardCharsets.UTF_8), StandardCharsets.UTF_8);
  }

  static Entry normalizeEntry(Entry entry) {
    return switch (entry) {
      case Entry.Tombstone tombstone -> normalizeTombstone(tombstone);
      case Entry.TextMerge merge ->
          new Entry.TextMerge(
              merge.id(),
              merge.firstId(),
              merge.generation(),
              merge.tombstones().stream().map(EncodedText::normalizeTombstone).toList());
      case Entry.TextSides sides ->
          sides.withSides(sides.sides().stream().map(EncodedText::normalizeSide).toList());
      default -> entry;
    };
  }

  private static Entry.Tombstone normalizeTombstone(Entry.Tombstone tombstone) {
    return new Entry.Tombstone(
        tombstone.id(),
        tombstone.generation(),
        tombstone.key(),
        normalizeString(tombstone.characters()),
        tombstone.copy(),
        tombstone.order());
  }

  private static HiddenSide normalizeSide(HiddenSide side) {
    return new HiddenSide(
        side.author(),
        normalizeString(side.text()),
        side.marks(),
        side.sources(),
        side.baseDelta());
  }
}
