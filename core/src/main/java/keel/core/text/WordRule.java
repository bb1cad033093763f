package keel.core.text;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The last check of a merge, which knows none of its rules: one of {@code branches} has each word
 * that {@code cells} show.
 */
record WordRule(List<Cell> cells, List<Branch> branches) {
  boolean showsAuthoredWords() {
    StringBuilder text = new StringBuilder();
    for (Cell cell : cells) {
      if (cell.isShown) {
        text.append(cell.needsSpaceBefore ? " " : "").append(cell.render());
      }
    }
    Set<String> words = new HashSet<>(Words.split(text.toString()));
    for (int index = 0; index < branches.size() && !words.isEmpty(); index++) {
      Words.split(Cell.renderView(cells, branches.get(index))).forEach(words::remove);
    }
    return words.isEmpty();
  }
}
