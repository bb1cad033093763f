package keel.core.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.SplittableRandom;
import keel.core.search.SearchText;
import org.junit.jupiter.api.Test;

class RecordFilterTest {
  private static final String ALPHABET = "aAbBiIİkK\u212a 5ßΣς\t\"Дд\u0301";

  @Test
  void passesEachMatchAndRejectsMostOtherTexts() {
    int rejectedCount = 0;
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 50_000; round++) {
      String text = createText(random, random.nextInt(30));
      List<String> terms = SearchText.parseTerms(createText(random, random.nextInt(1, 6)));
      byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
      if (!terms.isEmpty()
          && !new RecordFilter(terms, false, _ -> {}).mayContainQuery(bytes, 0, bytes.length)) {
        assertThat(SearchText.containsTerms("", text, terms)).as("%s in %s", terms, text).isFalse();
        rejectedCount++;
      }
    }
    assertThat(rejectedCount).isGreaterThan(25_000);
  }

  private static String createText(SplittableRandom random, int length) {
    StringBuilder text = new StringBuilder();
    random.ints(length, 0, ALPHABET.length()).forEach(index -> text.append(ALPHABET.charAt(index)));
    return text.toString();
  }
}
