package keel.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import keel.core.Edit;
import keel.core.Id;
import keel.core.Mark;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.replace.Replacement;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplacementTest {
  private final Peer peer =
      Scenario.createPeers("M(oil'oil, Oil, soil, 5 and 1.5 or 5.')", 1).getFirst();

  @Test
  void replacesInTheLabelAndTheText() {
    assertThat(applyReplacement("oil", "fuel oil", true, false))
        .isEqualTo("M(fuel oil'fuel oil, Oil, sfuel oil, 5 and 1.5 or 5.')");
  }

  @Test
  void wholeWordsExcludePartsOfWordsAndNumbers() {
    applyReplacement("OIL", "gas", false, true);
    assertThat(applyReplacement("5", "6", true, true))
        .isEqualTo("M(gas'gas, gas, soil, 6 and 1.5 or 6.')");
  }

  @Test
  void newTextKeepsItsMarksThroughARevert() {
    peer.addMark("oil", "oil", "bold");
    peer.addMark("oil", "soil", "italic");
    peer.addMark("oil", "5", "code");
    applyReplacement("oil", "and", true, false);
    applyReplacement("5", "16", true, true);
    assertThat(peer.describeMarks("oil")).containsExactly("bold:and", "italic:sand", "code:16");
    peer.revertEdits(peer.log.reversed().stream().limit(2).map(Edit::getId).toArray(Id[]::new));
    assertThat(peer.describeMarks("oil")).containsExactly("bold:oil", "italic:soil", "code:5");
  }

  @Test
  void wholeWordsExcludePartsOfFractionsAndGroupedNumbers() {
    Replacement replacement = new Replacement("500", "650", true, true);
    assertThat(
            replacement
                .listMatches("1/500, .500, -500, 1 500, 1\u202f500, 500 000, 500½, 500 1/2")
                .toIntArray())
        .isEmpty();
    assertThat(replacement.listMatches("500. M12 500, (500), 400-500").toIntArray()).hasSize(4);
  }

  @Test
  void wholeWordsExcludePartsOfNumbersWithADash() {
    Replacement replacement = new Replacement("2", "3", true, true);
    assertThat(replacement.listMatches("2-1/4, 2\u20111/4, 2-½, –2, \u20112, 1E–2").toIntArray())
        .isEmpty();
    assertThat(replacement.listMatches("1–2, 2-4, bolts – 2").toIntArray()).hasSize(3);
    assertThat(
            new Replacement("1/2 in", "13 mm", true, true)
                .listMatches("1/2 in, 1-1/2 in")
                .toIntArray())
        .containsExactly(0);
  }

  @Test
  void wholeWordsIncludeANumberAfterADashThatSeparates() {
    assertThat(
            new Replacement("2", "3", true, true)
                .listMatches("(dry)—2, —2, 1°–2°, 1 %–2 %")
                .toIntArray())
        .hasSize(4);
    assertThat(new Replacement("1/2", "3/4", true, true).listMatches("1/4–1/2").toIntArray())
        .containsExactly(4);
  }

  @Test
  void wholeWordsTellARangeOfFractionsFromASign() {
    assertThat(
            new Replacement("¾", "½", true, true)
                .listMatches("0–¾ turn, ½\"-¾\", 10-¾")
                .toIntArray())
        .containsExactly(2, 13);
    assertThat(
            new Replacement("5", "6", true, true).listMatches("–20…–5, “–5”, Min:–5").toIntArray())
        .isEmpty();
  }

  @Test
  void marksInsideAnOccurrenceStay() {
    peer.insertNode("M", 0, "p'5 x 106, see Annex C, 75'");
    peer.addMark("p", "6", "superscript");
    peer.addMark("p", "Annex C", "link");
    peer.addMark("p", "75", "value");
    for (List<String> pair :
        List.of(
            List.of("5 x 106", "4 x 106"),
            List.of("see Annex C,", "refer to Annex C;"),
            List.of("7", "9"))) {
      peer.apply(
          new Operation.Replace(
              peer.getId("p"), new Replacement(pair.getFirst(), pair.getLast(), true, false)));
    }
    assertThat(peer.getText("p")).isEqualTo("4 x 106, refer to Annex C; 95");
    assertThat(peer.describeMarks("p"))
        .containsExactly("superscript:6", "link:Annex C", "value:95");
  }

  @ParameterizedTest
  @CsvSource({
    "1m3, 3, 35ft[3]",
    "CO2, 2, 25% N[2]",
    "m2, 2, 2 ft[2]",
    "m2, 2, A2 ft[2]",
    "1m3, 3, 35 litres",
    "CO2, 2, R22",
    "CO2, 2, CO gas",
    "N2, 2, N gas",
    "in2, 2, in.[2]",
    "m2, 2, No.2",
    "m2, 2, m[3] in all",
    "m2 x, 2, m[3]/h x",
    "103, 3, 10.5",
    "2 x 103, 3, 2000",
    "2 x 103, 3, 2048",
    "2 x 103, 3, 2105",
    "2 x 103, 3, 5 x 10[4]",
    "103, 3, 1000",
    "103, 3, 500",
    "103, 3, 20[3]",
    "109, 9, 10[12]",
    "103, 3, 10[-3]",
    "m2, 2, m[2] in all",
    "106, 6, 6 million",
    "106, 6, 6 x 10[5]",
    "1012, 12, 52 units",
    "m-2, -2, 2-3 ft[-2]"
  })
  void exponentMarksNoOtherNumber(String find, String exponent, String expected) {
    assertMarkedReplacement(find, exponent, "superscript", expected);
  }

  @ParameterizedTest
  @CsvSource({
    "to 12, 12, to [24]",
    "to 50, 50, to [45]",
    "to 70, 70, to [700]",
    "to 5, 5, to [-5]",
    "to 1, 1, to [1/2]",
    "to 50, 50, to [50-60]",
    "to 500, 500, to [1 500]",
    "to 500, 500, to [1\u202f500]",
    "to 500, 500, to [1'500]",
    "to 500, 500, to [500 000]",
    "to 1/2, 1/2, to [1 1/2]",
    "to 500, 500, to M8 [500]",
    "to 50, 50, to 2 [50]",
    "2 500, 500, 3 [600]",
    "10-12, 12, 10-[24]",
    "12 Nm, 12, [24] Nm",
    "about 50, 50, [60] exactly",
    "50 max, 50, about [60]",
    "50 max, 50, max [60]",
    "at most 50, 50, [-60] at most",
    "4 bolts: 50, 50, [50]: 4 bolts",
    "4 bolts: 50, 50, [60]: 4 bolts",
    "50 for 2 min, 50, for 2 min and 3 turns",
    "4 bolts at 50, 50, 6 bolts",
    "2 × 50, 50, [120]",
    "use 2 x 50, 50, use [100]",
    "50 x 2, 50, [100]",
    "2 x 50, 50, 3 x [40]",
    "2 x 50, 50, [50]",
    "2 x 50, 50, 2",
    "2 x 50, 50, 3 bolts",
    "about 5, 5, [60 to 70]",
    "about 50, 50, M8 [60]",
    "to 50, 50, to about [60]",
    "50 Nm, 50, [50.5] Nm"
  })
  void markCoversTheWholeNewNumber(String find, String value, String expected) {
    assertMarkedReplacement(find, value, "value", expected);
  }

  @Test
  void keepsValueMarkWhenPrecedingWordIsRemoved() {
    assertMarkedReplacement("about 50", "50", "value", "[60]");
  }

  /** The unit is printed after the match, so a replacement in the printed text would keep it. */
  @Test
  void productOfACountAndAQuantityKeepsTheUnit() {
    assertMarkedReplacement("2 x 50", "50", "value", "[100]");
  }

  @Test
  void marksNewSignBeforeRangeWithMarkedBounds() {
    peer.insertNode("M", 0, "p'5 C, 10-20 bar'");
    List.of("5", "10", "20").forEach(value -> peer.addMark("p", value, "value"));
    peer.apply(
        new Operation.Replace(
            peer.getId("p"), new Replacement("5 C, 10-20 bar", "-5 C, 10-20 bar", true, false)));
    assertThat(peer.describeMarks("p")).containsExactly("value:-5", "value:10", "value:20");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "20, 30, 40 Nm|20 30 40|30, 40, 50 Nm|30 40 50",
        "20, 30 and 40 Nm|20 30 40|about 30, 40, 50 lbf|30 40 50",
        "20, 30, 40|30|30, 40, 40|40",
        "2–3|2 3|1–2|1 2",
        "2–3|2 3|-1 to 2|-1 2",
        "20/30|20 30|30/20|30 20",
        "M8: 20, 30|20 30|30, 40|30 40",
        "from 40 to 50|40 50|at 60|60",
        "from 40 to 50|40 50|60|60",
        "4 bolts at 50|50|50 Nm on 4 bolts|50",
        "4 at 50 Nm|50|50 Nm on 4|50"
      })
  void marksOfASeriesKeepTheirIndexes(String find, String values, String replace, String expected) {
    peer.insertNode("M", 0, "p'" + find + "'");
    List.of(values.split(" ", -1)).forEach(value -> peer.addMark("p", value, "value"));
    peer.apply(new Operation.Replace(peer.getId("p"), new Replacement(find, replace, true, false)));
    assertThat(peer.getText("p")).isEqualTo(replace);
    assertThat(String.join(" ", peer.describeMarks("p")).replace("value:", "")).isEqualTo(expected);
  }

  /** In the arguments, _ is a space and ~ is a no-break space. */
  @ParameterizedTest
  @CsvSource({
    "5_m;5~m;5__m;5m, 5_m, 6_m, 6_m;6~m;6__m;5m",
    "5_m;5~m;5__m, 5_m, 5~m, 5~m;5~m;5~m",
    "5_m;5~m, 5~m, 6~m, 6_m;6~m",
    "a_b__c, __, _, a_b_c",
    "a_b~c, ~, -, a_b-c"
  })
  void singleSpaceMatchesAnySpaces(String text, String find, String replace, String expected) {
    peer.insertNode("M", 0, "p'" + decodeSpaces(text) + "'");
    peer.apply(
        new Operation.Replace(
            peer.getId("p"),
            new Replacement(decodeSpaces(find), decodeSpaces(replace), true, false)));
    assertThat(peer.getText("p")).isEqualTo(decodeSpaces(expected));
  }

  private static String decodeSpaces(String text) {
    return text.replace('_', ' ').replace('~', '\u00a0');
  }

  private void assertMarkedReplacement(
      String find, String marked, String markType, String expected) {
    peer.insertNode("M", 0, "p'" + find + "'");
    peer.addMark("p", marked, markType);
    peer.apply(
        new Operation.Replace(
            peer.getId("p"),
            new Replacement(find, expected.replace("[", "").replace("]", ""), true, false)));
    StringBuilder actual = new StringBuilder(peer.getText("p"));
    for (Mark mark : peer.getNode("p").marks().reversed()) {
      actual.insert(mark.to(), ']').insert(mark.from(), '[');
    }
    assertThat(actual.toString()).isEqualTo(expected);
  }

  private String applyReplacement(
      String find, String replace, boolean matchesCase, boolean isWholeWord) {
    peer.apply(
        new Operation.Replace(
            peer.getId("oil"), new Replacement(find, replace, matchesCase, isWholeWord)));
    return peer.renderTree();
  }

  @Test
  void randomReplacementGivesTheRequestedTextAndRevertsWhole() {
    SplittableRandom random = new SplittableRandom(1);
    List<String> tokens = List.of("1", "2", "50", "500", " ", " ", "-", ".", "/", "m", "CO", "𝐀");
    for (int round = 0; round < 400; round++) {
      Peer author = Scenario.createPeers("M(p'x')", 1).getFirst();
      Id node = author.getId("p");
      List<String> oldTokens =
          random.ints(2 + random.nextInt(6), 0, tokens.size()).mapToObj(tokens::get).toList();
      String find = String.join("", oldTokens);
      String replace =
          String.join(
              "", random.ints(random.nextInt(8), 0, tokens.size()).mapToObj(tokens::get).toList());
      author.apply(new Operation.Splice(node, 0, 1, find, null));
      int offset = 0;
      for (String token : oldTokens) {
        if (random.nextInt(3) == 0) {
          author.apply(
              new Operation.AddMark(
                  node,
                  new Mark(offset, offset + token.length(), "mark" + offset, Map.of()),
                  null));
        }
        offset += token.length();
      }
      NodeView before = author.getNode("p");
      if (!find.equals(replace)) {
        author.apply(new Operation.Replace(node, new Replacement(find, replace, true, false)));
        assertThat(author.getText("p")).as("%s", before).isEqualTo(replace);
        assertThat(author.getNode("p").marks())
            .as("%s to %s", before, replace)
            .extracting(Mark::type)
            .doesNotHaveDuplicates();
        author.revertEdits(author.log.getLast().getId());
        assertThat(author.getNode("p")).as(replace).isEqualTo(before);
      }
    }
  }
}
