package keel.core.composition;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import keel.core.MalformedDataException;
import keel.core.state.OrderKeys;

/**
 * Set operations on the characters of one text. A <i>normalized</i> list has maximal, disjoint
 * ranges in ascending order of copy, site and offset.
 */
final class CharacterSets {
  private static final Comparator<CharacterRange> ORDER =
      (first, second) -> {
        int order = compareOwners(first, second);
        return order != 0 ? order : Integer.compare(first.offset(), second.offset());
      };

  private CharacterSets() {}

  /**
   * Normalizes {@code ranges} in place. Removals may overlap, as concurrent edits repeat them.
   *
   * @throws MalformedDataException if two insertions overlap
   */
  static void normalize(List<CharacterRange> ranges) {
    if (ranges.size() < 2) {
      return;
    }
    ranges.sort(ORDER);
    int count = 0;
    for (int start = 0, end; start < ranges.size(); start = end) {
      CharacterRange first = ranges.get(start);
      long endOffset = first.getEndOffset();
      for (end = start + 1;
          end < ranges.size() && isContinuedBy(first, endOffset, ranges.get(end));
          end++) {
        endOffset = Math.max(endOffset, ranges.get(end).getEndOffset());
      }
      ranges.set(
          count++, end - start == 1 ? first : concatenate(ranges.subList(start, end), endOffset));
    }
    ranges.subList(count, ranges.size()).clear();
  }

  /** Returns the characters of {@code ranges} that {@code excluded} lacks; both are normalized. */
  static List<CharacterRange> subtract(List<CharacterRange> ranges, List<CharacterRange> excluded) {
    if (ranges.isEmpty() || excluded.isEmpty()) {
      return ranges;
    }
    List<CharacterRange> rest = new ArrayList<>();
    int index = 0;
    for (CharacterRange range : ranges) {
      long start = range.offset();
      long end = range.getEndOffset();
      while (start < end && index < excluded.size()) {
        CharacterRange other = excluded.get(index);
        int order = compareOwners(other, range);
        if (order < 0 || (order == 0 && other.getEndOffset() <= start)) {
          index++;
        } else if (order > 0 || other.offset() >= end) {
          break;
        } else {
          if (other.offset() > start) {
            rest.add(range.slice(start, other.offset()));
          }
          start = other.getEndOffset();
        }
      }
      if (start < end) {
        rest.add(range.slice(start, end));
      }
    }
    return rest;
  }

  private static int compareOwners(CharacterRange first, CharacterRange second) {
    int order = Long.compare(first.copy(), second.copy());
    return order != 0 ? order : Integer.compare(first.siteIndex(), second.siteIndex());
  }

  private static boolean isContinuedBy(CharacterRange first, long endOffset, CharacterRange next) {
    if (compareOwners(first, next) != 0 || next.offset() > endOffset) {
      return false;
    }
    if (first.key().length == 0) {
      return true;
    }
    if (next.offset() < endOffset) {
      throw new MalformedDataException(
          "the character at offset " + next.offset() + " is inserted twice");
    }
    return first.key().length == next.key().length
        && OrderKeys.sharesRunPrefix(first.key(), next.key());
  }

  private static CharacterRange concatenate(List<CharacterRange> parts, long endOffset) {
    CharacterRange first = parts.getFirst();
    if (first.key().length == 0) {
      return first.slice(first.offset(), endOffset);
    }
    StringBuilder characters = new StringBuilder();
    parts.forEach(part -> characters.append(part.characters()));
    return CharacterRange.ofText(first.key(), characters.toString(), first.copy());
  }
}
