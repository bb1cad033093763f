package keel.core.text;

import java.util.List;

/**
 * The cells from {@code from} to before {@code to}, whose versions cannot be combined.
 *
 * @param sides one branch for each distinct text
 * @param showsFirstSide false if no version can be shown whole, so that the hunk shows at most an
 *     {@link UnchangedWord}, or the undisputed words of a sentence
 * @param equalSides the branches whose authors wrote the shown text too, with other characters
 * @param sharedSides the sides whose text another branch has too
 * @param markChanges the changes of marks alone by which the sides differ
 */
public record Hunk(
    int from,
    int to,
    List<Branch> sides,
    boolean showsFirstSide,
    List<Branch> equalSides,
    List<Branch> sharedSides,
    List<Change> markChanges) {
  public List<Branch> listHiddenSides() {
    return sides.subList(showsFirstSide ? 1 : 0, sides.size());
  }
}
