package keel.formats.approval;

import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import keel.formats.approval.SectionContent.Line;

/** The lines that one hull's manual prints differently, such as its own value of a key. */
final class HullVariants {
  private HullVariants() {}

  /**
   * Returns those of {@code hullLines} that differ from {@code commonLines}. If the hull reuses
   * other nodes, that is the whole range which differs, with the line before it.
   *
   * @param omittedIndexes those of {@code hullLines} that its export lacks
   */
  static List<Line> listDifferences(
      String hull, List<Line> commonLines, List<Line> hullLines, BitSet omittedIndexes) {
    int sharedCount = Math.min(commonLines.size(), hullLines.size());
    IntStream indexes;
    if (commonLines.stream()
        .map(Line::node)
        .toList()
        .equals(hullLines.stream().map(Line::node).toList())) {
      indexes =
          IntStream.range(0, sharedCount)
              .filter(index -> !areEqual(commonLines.get(index), hullLines.get(index)));
    } else {
      int prefixCount = countEqualLines(commonLines, hullLines, sharedCount);
      int suffixCount =
          countEqualLines(commonLines.reversed(), hullLines.reversed(), sharedCount - prefixCount);
      indexes = IntStream.range(Math.max(0, prefixCount - 1), hullLines.size() - suffixCount);
    }
    return indexes
        .filter(index -> !omittedIndexes.get(index))
        .mapToObj(hullLines::get)
        .map(
            line ->
                new Line(
                    line.node(),
                    ("For hull " + hull + ": " + line.text()).strip(),
                    "hull " + hull + " " + line.node() + " " + line.markup(),
                    line.targets(),
                    ("For hull " + hull + ": " + line.formatFourText()).strip()))
        .toList();
  }

  private static int countEqualLines(List<Line> first, List<Line> second, int maxCount) {
    int count = 0;
    while (count < maxCount && areEqual(first.get(count), second.get(count))) {
      count++;
    }
    return count;
  }

  private static boolean areEqual(Line first, Line second) {
    return first.node().equals(second.node())
        && first.text().equals(second.text())
        && first.markup().equals(second.markup());
  }
}
