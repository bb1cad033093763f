package keel.formats.presentation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import keel.formats.xml.Resources;
import org.junit.jupiter.api.Test;

class ProfileTest {
  /** {@link Map#hashCode} of the elements.properties of 0.4.0. */
  private static final int FORMAT_FOUR_HASH = 1256153183;

  @Test
  void tablesOfFormatFourAreUnchanged() {
    Map<Object, Object> tables =
        new HashMap<>(Resources.readProperties(Profile.class, "elements.properties"));
    tables.keySet().removeIf(key -> key.toString().startsWith("format5."));

    assertThat(tables.hashCode())
        .as("the approvals of earlier releases cover these words; add a format5 key instead")
        .isEqualTo(FORMAT_FOUR_HASH);
  }
}
