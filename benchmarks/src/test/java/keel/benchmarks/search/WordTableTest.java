package keel.benchmarks.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import keel.core.Id;
import keel.core.search.SearchText;
import org.junit.jupiter.api.Test;

class WordTableTest {
  private static final String ALPHABET = "abcdeÉßİıöЖж日本😎019  .-\u00a0";

  @Test
  void everyTextThatContainsTheTermsIsCandidate() {
    Random random = new Random(1);
    WordTable table = new WordTable();
    List<String> texts = new ArrayList<>();
    for (int round = 0; round < 300; round++) {
      for (int count = 0; count < 30; count++) {
        StringBuilder text = new StringBuilder();
        random
            .ints(1 + random.nextInt(40), 0, ALPHABET.length())
            .forEach(index -> text.append(ALPHABET.charAt(index)));
        texts.add(text.toString());
        table.addNode(createId(texts.size() - 1), "", text.toString());
      }
      String source = texts.get(random.nextInt(texts.size()));
      int from = random.nextInt(source.length());
      String query =
          source.substring(from, Math.min(source.length(), from + 1 + random.nextInt(8)));
      List<String> terms = SearchText.parseTerms(round % 2 == 0 ? query : '"' + query + '"');
      Set<Id> candidates = findCandidates(table, terms);
      for (int index = 0; index < texts.size(); index++) {
        String text = texts.get(index);
        if (terms.stream().allMatch(term -> SearchText.findTerm(text, term, 0) >= 0)) {
          assertThat(candidates.contains(createId(index))).as("%s in %s", terms, text).isTrue();
        }
      }
    }
  }

  @Test
  void rareWordSelectsOneBlockAndAbsentWordNone() {
    WordTable table = new WordTable();
    for (int index = 0; index < 10_000; index++) {
      table.addNode(createId(index), "", "Bolt PN-" + index);
    }
    assertThat(findCandidates(table, List.of("bolt", "n-4711")))
        .contains(createId(4711))
        .hasSize(16);
    assertThat(findCandidates(table, List.of("bolts"))).isEmpty();
  }

  private static Id createId(int index) {
    return new Id(1 + index % 3, index + 1);
  }

  private static Set<Id> findCandidates(WordTable table, List<String> terms) {
    Set<Id> candidates = new HashSet<>();
    table.visitCandidates(terms, candidates::add);
    return candidates;
  }
}
