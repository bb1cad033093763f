package keel.core.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class TermFilterTest {
  private static final int[] ALPHABET =
      "abAB \t\n1122x×/½äÄéßЖжΣς船体\u212a\u0130\u00a0\u0301🐈".codePoints().toArray();

  @Test
  void findsEveryTermOfStringBetweenBinaryFields() {
    Random random = new Random(1);
    for (int round = 0; round < 20_000; round++) {
      StringBuilder text = new StringBuilder("a");
      random
          .ints(random.nextInt(120), 0, ALPHABET.length)
          .forEach(index -> text.appendCodePoint(ALPHABET[index]));
      text.reverse();
      StringBuilder query = new StringBuilder("a");
      for (int count = random.nextInt(round % 2 == 0 ? 3 : 80); count > 0; count--) {
        int from = random.nextInt(text.length());
        query.append('"').append(text, from, random.nextInt(from, text.length()) + 1).append('"');
      }
      byte[] encoded = text.toString().getBytes(StandardCharsets.UTF_8);
      byte[] record = new byte[encoded.length + 3 + random.nextInt(24)];
      random.nextBytes(record);
      System.arraycopy(encoded, 0, record, 3, encoded.length);
      List<String> terms = SearchText.parseTerms(query.toString());
      assertThat(new AnchorFilter(terms).findAnchor(record, random.nextInt(4), encoded.length + 3))
          .as("anchor of query %s in text %s", query, text)
          .isBetween(0, encoded.length + 2);
      TermFilter filter = new TermFilter(terms);
      assertThat(filter.hasAllTerms(filter.findTerms(record, 0, record.length)))
          .as("query %s in text %s", query, text)
          .isTrue();
      for (List<String> selected : List.of(terms, List.of(terms.getLast()))) {
        assertThat(
                new TermFilter(selected)
                    .mayHaveAllTerms(record, 0, record.length, new AnchorFilter(selected)))
            .as("terms %s in text %s", selected, text)
            .isTrue();
      }
    }
  }

  @Test
  void matchSkipsCombiningAccentsInTextAndQuery() {
    for (String query : List.of("cafe", "café", "cafe\u0301")) {
      assertThat(SearchText.parseTerms(query)).containsExactly("cafe");
    }
    String text = "La cafe\u0301te\u0301ria";
    assertThat(SearchText.findTerm(text, "cafeteria", 0)).isEqualTo(3);
    assertThat(SearchText.findMatchEnd(text, "cafe", 3)).isEqualTo(8);
  }

  @Test
  void productsAndFractionsMatchInEachSpelling() {
    for (List<String> spellings :
        List.of(
            List.of("M16x1.5", "M16×1.5", "M16 × 1.5", "M16 x1.5"),
            List.of("G½", "G1/2", "G1⁄2"),
            List.of("1½", "1 1/2", "1 ½"),
            List.of("½ × ¾", "1/2x3/4"))) {
      for (String query : spellings) {
        for (String text : spellings) {
          String term = SearchText.parseTerms('"' + query + '"').getFirst();
          assertThat(SearchText.findMatchEnd(text + " nut", term, 0))
              .as("%s in %s", query, text)
              .isEqualTo(text.length());
          assertThat(SearchText.containsTerms("", text, SearchText.parseTerms(query))).isTrue();
        }
      }
    }
    assertThat(SearchText.findTerm("1½", "11/2", 0)).isNegative();
    assertThat(SearchText.findTerm("¼", "1/2", 0)).isNegative();
    assertThat(SearchText.findTerm("M16 1.5", "m161.5", 0)).isNegative();
  }

  @Test
  void anchorSkipsTextWithoutTheTerm() {
    byte[] bytes =
        ("Öl für die Pumpe. ".repeat(9) + "Bilge" + " ".repeat(20))
            .getBytes(StandardCharsets.UTF_8);
    assertThat(new AnchorFilter(List.of("bil")).findAnchor(bytes, 0, bytes.length))
        .isEqualTo(bytes.length - 25);
    assertThat(new AnchorFilter(List.of("die", "deck")).findAnchor(bytes, 0, bytes.length))
        .isEqualTo(bytes.length);
  }

  @Test
  void rejectsTextThatLacksOneTerm() {
    TermFilter filter = new TermFilter(List.of("wartsila", "bilge pump", "船体"));
    for (String text : List.of("Wärtsilä bilge pump 船", "Wärtsilä pump bilge 船体", "")) {
      byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
      assertThat(filter.hasAllTerms(filter.findTerms(bytes, 0, bytes.length))).as(text).isFalse();
    }
  }
}
