package keel.core.paragraph;

import java.util.ArrayList;
import java.util.List;
import keel.core.state.OrderKeys;
import keel.core.state.RunCursor;
import keel.core.state.SiteTable;
import keel.core.state.Text;

/**
 * One splice of the difference between two states of a text. Characters are matched by key, so the
 * difference is exactly what was removed and inserted.
 *
 * @param oldIndex the index of the removed characters in the old text
 * @param newIndex the index of the inserted characters in the new text
 */
public record TextDifference(int oldIndex, int deleteCount, int newIndex, int insertCount) {
  /**
   * Returns the splices in ascending order; applied in that order, each is at its newIndex. For two
   * versions of a long text, it reads only the runs near the changes.
   */
  public static List<TextDifference> compute(Text before, Text after, SiteTable sites) {
    List<TextDifference> splices = new ArrayList<>();
    Cursor old = new Cursor(before);
    Cursor current = new Cursor(after);
    int oldStart = 0;
    int newStart = 0;
    while (true) {
      int oldEnd = old.index;
      int newEnd = current.index;
      boolean isAtEnd = old.runs.isAtEnd() && current.runs.isAtEnd();
      if (!isAtEnd && !old.advancePair(current, sites)) {
        continue;
      }
      if (oldEnd > oldStart || newEnd > newStart) {
        splices.add(new TextDifference(oldStart, oldEnd - oldStart, newStart, newEnd - newStart));
      }
      if (isAtEnd) {
        return splices;
      }
      oldStart = old.index;
      newStart = current.index;
    }
  }

  /** Returns the slices of {@code whole} whose characters {@code other} has too. */
  public static List<Text> findCommonParts(Text whole, Text other, SiteTable sites) {
    if (other.length() == 0) {
      return List.of();
    }
    Text text =
        whole.slice(
            whole.getRank(other.getKey(0), sites),
            whole.getRankAfter(other.getKey(other.length() - 1), sites));
    List<Text> parts = new ArrayList<>();
    int start = 0;
    for (TextDifference difference : compute(text, other, sites)) {
      parts.add(text.slice(start, difference.oldIndex()));
      start = difference.oldIndex() + difference.deleteCount();
    }
    parts.add(text.slice(start, text.length()));
    parts.removeIf(part -> part.length() == 0);
    return parts;
  }

  public Text getRemoved(Text before) {
    return before.slice(oldIndex, oldIndex + deleteCount);
  }

  public Text getInserted(Text after) {
    return after.slice(newIndex, newIndex + insertCount);
  }

  private static final class Cursor {
    private final RunCursor runs;
    private int indexInRun;
    private int index;

    Cursor(Text text) {
      runs = text.openRunCursor();
    }

    /**
     * Advances both cursors over common characters and returns true, or one of them over characters
     * that the other text lacks. They must not both be at the end.
     */
    @SuppressWarnings("ReferenceEquality")
    boolean advancePair(Cursor other, SiteTable sites) {
      if (runs.isAtEnd() || other.runs.isAtEnd()) {
        Cursor longer = runs.isAtEnd() ? other : this;
        longer.advance(longer.countRestOfRun());
        return false;
      }
      int sharedCount = indexInRun == 0 && other.indexInRun == 0 ? runs.skipShared(other.runs) : 0;
      if (sharedCount > 0) {
        index += sharedCount;
        other.index += sharedCount;
        return true;
      }
      int[] key = runs.getElement().getKey(indexInRun);
      int[] otherKey = other.runs.getElement().getKey(other.indexInRun);
      int order = key == otherKey ? 0 : OrderKeys.compare(key, otherKey, sites);
      if (order < 0) {
        advanceTo(otherKey);
      } else if (order > 0) {
        other.advanceTo(key);
      } else {
        int commonCount = Math.min(countRestOfRun(), other.countRestOfRun());
        advance(commonCount);
        other.advance(commonCount);
      }
      return order == 0;
    }

    private int countRestOfRun() {
      return runs.getElement().length() - indexInRun;
    }

    /** Advances over the characters of the current run that precede {@code key}. */
    private void advanceTo(int[] key) {
      advance(Math.max(1, runs.getElement().countKeys(key, false) - indexInRun));
    }

    private void advance(int count) {
      index += count;
      indexInRun += count;
      if (indexInRun == runs.getElement().length()) {
        runs.advance();
        indexInRun = 0;
      }
    }
  }
}
