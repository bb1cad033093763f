package keel.core.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import keel.core.Mark;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SideComparisonTest {
  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          Use 10 to 20 bar.,      Use 18 to 20 bar.,      Use 10 to 15 bar.,      Use 18 to 15 bar.
          Use 50 Nm.,             Use 55 Nm.,             Use 50 lbf.,            Use 55 lbf.
          Then use 50 Nm here,    use 50 Nm here,         Then use 55 Nm here,    use 55 Nm here
          use 50 Nm here,         Then use 50 Nm here,    use 55 Nm,              Then use 55 Nm
          Fit 4 bolts to it.,     Fit 4 new long bolts to it., Fit 4 bolts to the lid., Fit 4 new long bolts to the lid.
          Fit the old 4 bolts now., Fit 4 bolts now.,     Fit the old 4 bolts later., Fit 4 bolts later.
          Fit 4 bolts.,           Fit 6 bolts.,           Fit 4 new bolts.,       Fit 6 new bolts.
          """)
  void separateChangesAreCombined(String base, String first, String second, String expected) {
    for (SideComparison comparison :
        List.of(compareTexts(base, first, second), compareTexts(base, second, base, first))) {
      assertThat(comparison.combineSides(listChangedSides(comparison)).text()).isEqualTo(expected);
    }
  }

  @Test
  void noSideIsProposedWithoutABaseOrForTwoChanges() {
    assertThat(listChangedSides(compareTexts("", "Use 5 Nm", ""))).containsOnlyNulls();
    assertThat(listChangedSides(compareTexts("Use 4 Nm", "Use 5 Nm", "Use 6 Nm")))
        .containsOnlyNulls();
  }

  @Test
  void changedMarkIsADifferenceAndASharedMarkStaysWhole() {
    Mark bold = new Mark(0, 10, "bold", Map.of());
    Mark exponent = new Mark(6, 7, "superscript", Map.of());
    SideComparison comparison =
        new SideComparison(
            List.of(
                new MarkedText("Use 105 Pa", List.of(bold, exponent)),
                new MarkedText("Set 105 Pa", List.of(bold))),
            new MarkedText("Use 105 Pa", List.of(bold)));

    assertThat(comparison.combineSides(listChangedSides(comparison)))
        .isEqualTo(new MarkedText("Set 105 Pa", List.of(bold, exponent)));
  }

  private static SideComparison compareTexts(String base, String... sides) {
    return new SideComparison(
        Arrays.stream(sides).map(side -> new MarkedText(side, List.of())).toList(),
        base.isEmpty() ? null : new MarkedText(base, List.of()));
  }

  private static List<Integer> listChangedSides(SideComparison comparison) {
    return comparison.listRanges().stream()
        .map(SideComparison.DifferingRange::changedSide)
        .toList();
  }
}
