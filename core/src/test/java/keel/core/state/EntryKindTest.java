package keel.core.state;

import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import org.junit.jupiter.api.Test;

class EntryKindTest {
  @Test
  void kindCountAboveTheMaskSizeIsRejected() {
    assertThatIllegalStateException()
        .isThrownBy(() -> EntryKind.checkKindCount(Long.SIZE))
        .withMessageContaining("kindCount 64");
  }
}
