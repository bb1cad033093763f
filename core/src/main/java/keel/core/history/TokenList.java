package keel.core.history;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import keel.core.text.Marks;
import keel.core.text.Words;

/** A text as words and single separators. Tokens with different marks differ. */
final class TokenList {
  /** With a larger table of common subsequences, the differing middle has no match. */
  private static final int MAX_TABLE_SIZE = 1 << 22;

  record Token(String text, Map<Marks.Format, BitSet> coverage) {}

  final List<Token> tokens = new ArrayList<>();
  private final IntList offsets = IntArrayList.of(0);
  private final MarkedText source;

  TokenList(MarkedText source) {
    this.source = source;
    String line = source.text().replace(Words.PARAGRAPH_BREAK, ' ');
    for (int start = 0, end; start < line.length(); start = end) {
      end = Math.max(start + 1, Words.findEnd(line, start));
      MarkedText token = source.slice(start, end);
      tokens.add(new Token(token.text(), Marks.computeCoverage(token.marks())));
      offsets.add(end);
    }
  }

  MarkedText sliceText(int fromIndex, int toIndex) {
    return source.slice(offsets.getInt(fromIndex), offsets.getInt(toIndex));
  }

  /**
   * Returns the part of {@code other} that corresponds to the offsets {@code from} to {@code to}.
   */
  MarkedText findCounterpart(int from, int to, TokenList other) {
    int[] matches = matchTokens(other);
    int start = 0;
    int end = other.tokens.size();
    // A separator beside removed words matches on either side of them. The outer one counts.
    for (int index = 0; index < matches.length && offsets.getInt(index + 1) <= from; index++) {
      if (matches[index] >= 0) {
        start =
            (isEqualSeparator(index, other, start) && (index == 0 || matches[index - 1] >= 0)
                    ? start
                    : matches[index])
                + 1;
      }
    }
    for (int index = matches.length - 1; index >= 0 && offsets.getInt(index) >= to; index--) {
      if (matches[index] >= 0) {
        end =
            isEqualSeparator(index, other, end - 1)
                    && (index == matches.length - 1 || matches[index + 1] >= 0)
                ? end - 1
                : matches[index];
      }
    }
    return other.sliceText(start, end);
  }

  private boolean isEqualSeparator(int index, TokenList other, int otherIndex) {
    return tokens.get(index).text().isBlank()
        && tokens.get(index).equals(other.tokens.get(otherIndex));
  }

  private static int countCommonPrefix(List<Token> first, List<Token> second) {
    int count = 0;
    while (count < Math.min(first.size(), second.size())
        && first.get(count).equals(second.get(count))) {
      count++;
    }
    return count;
  }

  /** Returns, for each token, its index in {@code other} or -1. Most words get a match. */
  int[] matchTokens(TokenList other) {
    int prefixCount = countCommonPrefix(tokens, other.tokens);
    List<Token> rows = tokens.subList(prefixCount, tokens.size());
    List<Token> columns = other.tokens.subList(prefixCount, other.tokens.size());
    int suffixCount = countCommonPrefix(rows.reversed(), columns.reversed());
    int rowCount = rows.size() - suffixCount;
    int columnCount = columns.size() - suffixCount;
    int[] matches = new int[tokens.size()];
    Arrays.setAll(matches, index -> index < prefixCount ? index : index + columnCount - rowCount);
    Arrays.fill(matches, prefixCount, prefixCount + rowCount, -1);
    if ((rowCount + 1L) * (columnCount + 1) > MAX_TABLE_SIZE) {
      return matches;
    }
    int[][] weights = new int[rowCount + 1][columnCount + 1];
    for (int row = rowCount - 1; row >= 0; row--) {
      int weight = rows.get(row).text().isBlank() ? 0 : 1;
      for (int column = columnCount - 1; column >= 0; column--) {
        weights[row][column] =
            rows.get(row).equals(columns.get(column))
                ? weights[row + 1][column + 1] + weight
                : Math.max(weights[row + 1][column], weights[row][column + 1]);
      }
    }
    for (int row = 0, column = 0; row < rowCount && column < columnCount; ) {
      if (rows.get(row).equals(columns.get(column))) {
        matches[prefixCount + row++] = prefixCount + column++;
      } else if (weights[row + 1][column + 1] == weights[row][column]) {
        row++; // One word replaces another, so the separators after them can match.
        column++;
      } else if (weights[row + 1][column] >= weights[row][column + 1]) {
        row++;
      } else {
        column++;
      }
    }
    return matches;
  }
}
