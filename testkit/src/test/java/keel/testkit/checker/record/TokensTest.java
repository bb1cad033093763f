package keel.testkit.checker.record;

import static org.assertj.core.api.Assertions.assertThat;

import keel.testkit.checker.record.Tokens.Occurrence;
import org.junit.jupiter.api.Test;

class TokensTest {
  private final Tokens tokens = new Tokens();

  @Test
  void findsTheTokensOfEveryScript() {
    for (int token = 0; token < 30; token++) {
      String text = tokens.formatToken(token);
      assertThat(tokens.findTokens(text)).containsExactly(new Occurrence(token, 0, text.length()));
      assertThat(tokens.removeTokens("a " + text + "b")).isEqualTo("a b");
    }
  }

  @Test
  void rejectsATokenWithAnAlteredSurrogate() {
    String text = tokens.formatToken(9).replace("🔧", "🔩");
    assertThat(tokens.findTokens(text)).isEmpty();
    assertThat(tokens.removeTokens(text)).isEqualTo(text);
  }
}
