package keel.core.text;

import java.util.List;

/** Finds the cells that end a sentence in each of {@code branches}. */
record SentenceBoundaries(List<Cell> cells, List<Branch> branches) {
  boolean isBoundary(int index) {
    Cell cell = cells.get(index);
    if (cell.isWordPart() || cell.countHolders(branches) < branches.size()) {
      return false;
    }
    return switch (cell.kind) {
      case BREAK -> cell.isStored && !cell.isInDisputedConflict;
      case SPACE ->
          (isBesideElidedText(index)
                  || Sentences.hasIdeographicStop(cell.render())
                  || branches.stream().allMatch(branch -> isBoundaryIn(index, branch)))
              && (cell.gaps.isEmpty() || branches.stream().noneMatch(cell::isInGapOf));
      default -> true;
    };
  }

  /**
   * Returns whether the cell at {@code index} is a new space that lies between two sentences of
   * each branch, and follows a stop in one that has it.
   */
  boolean isInsertedBoundary(int index) {
    Cell cell = cells.get(index);
    return cell.kind == Cell.Kind.SPACE
        && cell.isPlainInsertion()
        && cell.countHolders(branches) < branches.size()
        && branches.stream()
            .anyMatch(
                branch -> cell.isIn(branch) && Sentences.endsWithStop(readWord(index, -1, branch)))
        && branches.stream()
            .allMatch(
                branch ->
                    isBoundaryIn(index, branch)
                        && !isInsideWord(index, branch)
                        && !cell.isInGapOf(branch));
  }

  private boolean isInsideWord(int index, Branch branch) {
    return HunkFinder.startsWithWord(cells.subList(0, index).reversed(), branch)
        && HunkFinder.startsWithWord(cells.subList(index, cells.size()), branch);
  }

  /**
   * Returns the first boundary from the index {@code start} on, in the direction {@code step}; or
   * the index past that end of the cells.
   */
  int findBoundary(int start, int step) {
    int index = start;
    while (0 <= index && index < cells.size() && !isBoundary(index)) {
      index += step;
    }
    return index;
  }

  private boolean isBoundaryIn(int index, Branch branch) {
    return Sentences.isBoundary(readWord(index, -1, branch), readWord(index, 1, branch));
  }

  /** Elided text has no keys, so the space nearest to it bounds a conflict. */
  private boolean isBesideElidedText(int index) {
    for (int other = Math.max(0, index - 2); other < Math.min(cells.size(), index + 3); other++) {
      if (cells.get(other).kind == Cell.Kind.ELIDED) {
        return true;
      }
    }
    return false;
  }

  /** Returns the word of {@code branch} beside the index {@code space} in its paragraph, if any. */
  private String readWord(int space, int step, Branch branch) {
    StringBuilder word = new StringBuilder();
    for (int index = space + step; 0 <= index && index < cells.size(); index += step) {
      Cell cell = cells.get(index);
      if (cell.isIn(branch) && cell.isWordPart()) {
        word.insert(step < 0 ? 0 : word.length(), cell.render());
      } else if (cell.isIn(branch) && (cell.kind != Cell.Kind.SPACE || !word.isEmpty())) {
        break;
      }
    }
    return word.toString();
  }
}
