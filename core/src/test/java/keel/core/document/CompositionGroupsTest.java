package keel.core.document;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import keel.core.Edit;
import keel.core.EmptyNodeStore;
import keel.core.NodeContent;
import keel.core.Operation;
import keel.core.Position;
import keel.core.codec.Composer;
import keel.core.codec.EncodedComposition;
import org.junit.jupiter.api.Test;

class CompositionGroupsTest {
  private static final int LARGE_COUNT = CompositionGroups.MIN_SEPARATE_EDIT_COUNT;

  private final Document source = Document.open(EmptyNodeStore.INSTANCE, 0, new Random(1));
  private final List<Edit> edits = new ArrayList<>();

  @Test
  void gapOverlapAndWholeStateEndAGroup() {
    List<EncodedComposition> compositions =
        List.of(
            composeRange(0, 2),
            composeRange(2, 5),
            composeRange(6, 7),
            composeRange(5, 9),
            composeRange(9, 10),
            source.createSnapshot().composeState(),
            composeRange(10, 12));

    assertThat(listEditCounts(compositions))
        .containsExactly(List.of(2, 3), List.of(1), List.of(4, 1), List.of(0), List.of(2));
  }

  @Test
  void largeCompositionIsCombinedOnlyWithAsManyOtherEdits() {
    EncodedComposition first = composeRange(0, 1);
    EncodedComposition second = composeRange(1, 2);
    EncodedComposition large = composeRange(2, 2 + LARGE_COUNT);

    assertThat(
            listEditCounts(
                List.of(first, second, large, composeRange(2 + LARGE_COUNT, 5 + LARGE_COUNT))))
        .containsExactly(List.of(1, 1), List.of(LARGE_COUNT), List.of(3));
    assertThat(listEditCounts(List.of(large, composeRange(2 + LARGE_COUNT, 2 + 2 * LARGE_COUNT))))
        .containsExactly(List.of(LARGE_COUNT, LARGE_COUNT));
  }

  private EncodedComposition composeRange(int start, int end) {
    while (edits.size() < end) {
      Operation operation =
          edits.isEmpty()
              ? new Operation.Insert(null, Position.LAST, NodeContent.of("manual", "", ""))
              : new Operation.Relabel(source.getRootId(), "Manual " + edits.size());
      PendingEdit pending = source.prepareEdit("author", List.of(operation), 1);
      pending.commit();
      edits.add(pending.getEdit());
    }
    return Composer.composeEdits(edits.subList(start, end));
  }

  private static List<List<Integer>> listEditCounts(List<EncodedComposition> compositions) {
    return CompositionGroups.divideCompositions(compositions).stream()
        .map(group -> group.stream().map(EncodedComposition::getEditCount).toList())
        .toList();
  }
}
