package keel.core.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import keel.core.state.PackedIds;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlotMapTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 7, 50_000})
  void equalsASortedMapForAnyExpectedCount(int expectedCount) {
    Random random = new Random(1);
    SlotMap actual = new SlotMap(expectedCount);
    TreeMap<Long, Integer> expected = new TreeMap<>();
    for (int step = 0; step < 10_000; step++) {
      long id =
          PackedIds.pack(random.nextInt(3), random.nextInt(random.nextBoolean() ? 500 : 1 << 30));
      assertThat(actual.findSlot(id)).isEqualTo(expected.getOrDefault(id, SlotMap.NO_SLOT));
      int slot = actual.putIfAbsent(id, expected.size());
      expected.putIfAbsent(id, expected.size());
      assertThat(slot).isEqualTo(expected.get(id));
    }

    List<Integer> slots = new ArrayList<>();
    actual.forEachDescending(slots::add);

    assertThat(slots).isEqualTo(List.copyOf(expected.descendingMap().values()));
  }
}
