package keel.core.legacy;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import keel.core.MergeRules;
import keel.core.PinnedUnicode;
import keel.core.text.Branch;
import keel.core.text.Cell;
import keel.core.text.Words;

/**
 * Finds the ranges of cells in which versions differ. A range ends at white space that all versions
 * have, but a number and the word beside it are in one range, as are the parts of {@code 1 500 ±
 * 5}.
 */
final class HunkFinder {
  /** The cells from {@code from} to before {@code to}. */
  record Range(int from, int to) {}

  private final List<Cell> cells;
  private final List<Branch> branches;
  private final MergeRules rules;
  private final BitSet heads = new BitSet();
  private final List<Range> hunks = new ArrayList<>();

  // What precedes the next block, in some version.
  private boolean followsHunk;
  private boolean followsNumber;
  private boolean continuesSentence;

  /** Whether only the unchanged first groups of a number follow a hunk in its sentence. */
  private boolean followsLeadingGroup;

  /** The last word of each version of the last hunk. */
  private List<String> hunkEndWords = List.of();

  HunkFinder(List<Cell> cells, List<Branch> branches, MergeRules rules) {
    this.rules = rules;
    this.cells = cells;
    this.branches = branches;
    branches.forEach(branch -> heads.set(branch.head()));
  }

  List<Range> findHunks(int from, int to) {
    if (branches.size() == 1 && cells.subList(from, to).stream().noneMatch(this::isDisputed)) {
      return hunks;
    }
    addLastWords(branches.stream().map(branch -> findWordBefore(from, branch)).toList());
    int start = from;
    for (int index = from; index < to; index++) {
      Cell cell = cells.get(index);
      if (cell.kind == Cell.Kind.BREAK ? liesBetweenWords(index) : isCommonSpace(cell)) {
        cell.isShown =
            true; // The words on both sides stay apart, whichever versions they are from.
        addBlock(start, index);
        start = index + 1;
        if (cell.kind != Cell.Kind.SPACE && !isDisputed(cell)) {
          followsHunk = false;
          followsLeadingGroup = false;
          followsNumber = false;
          continuesSentence = false;
        }
      }
    }
    addBlock(start, to);
    return hunks;
  }

  /**
   * Returns whether no version has a word across the stored break at {@code index}, and no stored
   * merge has moved the end of a word across it.
   */
  private boolean liesBetweenWords(int index) {
    Cell cell = cells.get(index);
    List<Cell> before = cells.subList(0, index).reversed();
    List<Cell> after = cells.subList(index, cells.size());
    return cell.isStored
        && !cell.isInDisputedConflict
        && branches.stream()
            .noneMatch(branch -> startsWithWord(before, branch) && startsWithWord(after, branch));
  }

  private static boolean startsWithWord(List<Cell> sequence, Branch branch) {
    for (Cell cell : sequence) {
      if (cell.isIn(branch)) {
        return cell.isWordPart();
      }
    }
    return false;
  }

  private boolean isCommonSpace(Cell cell) {
    return !cell.isWordPart()
        && cell.isInAll(heads)
        && (cell.gaps.isEmpty() || branches.stream().noneMatch(cell::isInGapOf));
  }

  /** Two versions with one gap may have different characters in it. */
  private boolean isDisputed(Cell cell) {

    return (cell.isInAny(heads) || cell.isStoredBreak())
        && (!cell.isInAll(heads) || cell.kind == Cell.Kind.GAP);
  }

  private void addBlock(int from, int to) {
    List<Cell> block = cells.subList(from, to);
    for (Cell cell : block) {
      if (isDisputed(cell)) {
        addChangedBlock(from, to);
        return;
      }
    }
    String word = Cell.renderView(block, branches.getFirst());
    if (!word.isEmpty()) {
      followsLeadingGroup =
          rules != MergeRules.FORMAT_2
              && (followsLeadingGroup
                  ? isDigitGroup(word)
                  : followsHunk && continuesSentence && Quantities.isLeadingGroup(word));
      followsHunk &= followsNumber && isDigitGroup(word);
      addLastWords(List.of(word));
    }
  }

  private void addChangedBlock(int from, int to) {
    List<String> firstWords = new ArrayList<>();
    List<String> lastWords = new ArrayList<>();
    for (Branch branch : Cell.listDistinctViews(cells.subList(from, to), heads)) {
      List<String> words = Words.split(Cell.renderView(cells.subList(from, to), branch));
      firstWords.add(words.isEmpty() ? "" : words.getFirst());
      lastWords.add(words.isEmpty() ? "" : words.getLast());
    }
    boolean extendsHunk =
        (followsHunk || (followsLeadingGroup && firstWords.stream().allMatch(this::isDigitGroup)))
            && (followsNumber
                || (continuesSentence && firstWords.stream().anyMatch(Words::hasWesternDigit)))
            && mayChangeQuantity(firstWords);
    extendsHunk |= repeatsChangeOfLastHunk(from, to) || continuesQuantity(from, firstWords);
    hunkEndWords = lastWords;
    hunks.add(new Range(extendsHunk ? hunks.removeLast().from() : from, to));
    followsHunk = mayChangeQuantity(lastWords);
    followsLeadingGroup = false;
    addLastWords(lastWords);
  }

  /**
   * Returns whether the last hunk and the block at {@code from}, whose versions start with {@code
   * firstWords}, change one quantity across its unchanged parts.
   */
  private boolean continuesQuantity(int from, List<String> firstWords) {
    if (rules == MergeRules.FORMAT_2
        || hunks.isEmpty()
        || !mayChangeQuantity(hunkEndWords)
        || !mayChangeQuantity(firstWords)) {
      return false;
    }
    List<Cell> between = cells.subList(hunks.getLast().to(), from);
    if (between.stream().anyMatch(cell -> cell.kind == Cell.Kind.ELIDED || cell.isStoredBreak())) {
      return false;
    }
    String middle = Cell.renderView(between, branches.getFirst());
    // In the proved rule, an unchanged word with a letter separates two changes.
    return !PinnedUnicode.isBlank(middle)
        && middle.chars().noneMatch(PinnedUnicode::isLetter)
        && hunkEndWords.stream()
            .distinct()
            .anyMatch(
                left ->
                    firstWords.stream()
                        .distinct()
                        .anyMatch(right -> Quantities.formsQuantity(left, middle, right)));
  }

  /**
   * Returns whether two versions have the same text, or the same new word, on different sides of
   * the space between the last hunk and the block {@code from} to {@code to}.
   */
  private boolean repeatsChangeOfLastHunk(int from, int to) {
    if (rules == MergeRules.FORMAT_2
        || hunks.isEmpty()
        || hunks.getLast().to() != from - 1
        || cells.get(from - 1).kind != Cell.Kind.SPACE) {
      return false;
    }
    int start = hunks.getLast().from();
    Map<String, String> leftsByText = new HashMap<>();
    Set<String> leftWords = new HashSet<>();
    Set<String> rightWords = new HashSet<>();
    for (Branch branch : Cell.listDistinctViews(cells.subList(start, to), heads)) {
      String left = Cell.renderView(cells.subList(start, from - 1), branch);
      String right = Cell.renderView(cells.subList(from, to), branch);
      if (!left.equals(leftsByText.computeIfAbsent(left + " " + right, _ -> left))) {
        return true;
      }
      String leftWord = left.substring(Words.findStart(left, left.length()));
      String rightWord = right.substring(0, Words.findEnd(right, 0));
      if (!leftWord.equals(rightWord)) {
        leftWords.add(leftWord);
        rightWords.add(rightWord);
      }
    }
    leftWords.remove("");
    return !Collections.disjoint(leftWords, rightWords);
  }

  /** Returns the last word of {@code branch} before {@code index} in its paragraph, if any. */
  private String findWordBefore(int index, Branch branch) {
    StringBuilder word = new StringBuilder();
    for (Cell cell : cells.subList(0, index).reversed()) {
      if (cell.kind == Cell.Kind.BREAK ? !cell.isStored && word.isEmpty() : !cell.isIn(branch)) {
        continue;
      }
      if (cell.isWordPart()) {
        word.insert(0, cell.render());
      } else if (cell.kind != Cell.Kind.SPACE || !word.isEmpty()) {
        break;
      }
    }
    return word.toString();
  }

  /** An empty word stands for a version that has none in the block. */
  private void addLastWords(List<String> lastWords) {
    followsNumber &= lastWords.contains("");
    continuesSentence &= lastWords.contains("");
    for (String word : lastWords) {
      boolean isInSentence = !word.isEmpty() && !Quantities.endsSentence(word, rules);
      continuesSentence |= isInSentence;
      followsNumber |= isInSentence && Words.hasWesternDigit(word);
    }
  }

  /**
   * Returns false if the versions agree on the word at one edge of a block, and it ends a number.
   */
  private boolean mayChangeQuantity(List<String> edgeWords) {
    String word = edgeWords.getFirst();
    return word.isEmpty() || isDigitGroup(word) || !edgeWords.stream().allMatch(word::equals);
  }

  private boolean isDigitGroup(String word) {
    return Quantities.isDigitGroup(word, rules);
  }
}
