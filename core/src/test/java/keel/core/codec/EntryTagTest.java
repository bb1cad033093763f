package keel.core.codec;

import static org.assertj.core.api.Assertions.assertThat;

import keel.core.state.EntryKind;
import org.junit.jupiter.api.Test;

class EntryTagTest {
  private static final int FLAGS = EntryEncoder.HAS_SCOPE | EntryEncoder.IS_INHERITED;

  @Test
  void eachOrdinalRoundTripsThroughATagAndAStep() {
    for (int ordinal = 0; ordinal < EntryKind.MAX_KIND_COUNT; ordinal++) {
      int tag = EntryEncoder.encodeKindOrdinal(ordinal);
      assertThat(tag & (FLAGS | ~0xff)).isZero();
      assertThat(EntryEncoder.decodeKindOrdinal(tag | FLAGS)).isEqualTo(ordinal);
      for (int scopedTag : new int[] {tag, tag | EntryEncoder.HAS_SCOPE}) {
        int step = CompositionModel.toStep(scopedTag);
        assertThat(step).isLessThan(CompositionModel.STEP_COUNT);
        assertThat(CompositionModel.toEntryTag(step)).isEqualTo(scopedTag);
      }
    }
  }

  @Test
  void tagsOfEarlierFormatsAreUnchanged() {
    for (int ordinal = 0; ordinal < 32; ordinal++) {
      assertThat(EntryEncoder.encodeKindOrdinal(ordinal)).isEqualTo(ordinal);
    }
  }
}
