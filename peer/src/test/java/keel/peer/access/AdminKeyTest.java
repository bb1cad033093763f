package keel.peer.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class AdminKeyTest {
  private final String encoded = AdminKey.generate().encode();

  @Test
  void wrappedKeyIsReadFromTheTextAroundIt() throws AccessException {
    String mail = "The key:\r\n  " + encoded.replaceAll(".{60}", "$0\r\n  ") + "\r\nRegards\r\nAda";
    assertThat(AdminKey.parse(mail).encode()).isEqualTo(encoded);
  }

  @Test
  void keyThatLacksALineIsRefused() {
    assertThatThrownBy(
            () -> AdminKey.parse(encoded.substring(0, 60) + "\n" + encoded.substring(120)))
        .hasMessageContaining("incomplete");
  }
}
