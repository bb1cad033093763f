package keel.core.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import keel.core.Edit;
import keel.core.EmptyNodeStore;
import keel.core.Id;
import keel.core.NodeContent;
import keel.core.Operation;
import keel.core.Position;
import keel.core.document.Document;
import keel.core.document.PendingEdit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CompositionSizeTest {
  /**
   * An insert is a creation and three entries on two nodes. Its id and its position take about 20
   * bits, and nearly all other fields follow from them.
   */
  @ParameterizedTest
  @ValueSource(ints = {1000, 4000})
  void entriesThatFollowFromAnInsertTakeFewBits(int insertCount) {
    SplittableRandom random = new SplittableRandom(1);
    Document document = Document.open(EmptyNodeStore.INSTANCE, 0, random);
    NodeContent paragraph = NodeContent.of("para", "", "Torque the bolt.");
    NodeContent manual = createParent(500, createParent(20, paragraph));
    commitEdit(document, new Operation.Insert(null, Position.LAST, manual));
    List<Operation> inserts = new ArrayList<>();
    document.walkSubtree(
        document.getRootId(),
        (node, _) -> {
          Id parent = node.parent();
          return !node.type().equals("para")
              || inserts.add(
                  new Operation.Insert(parent, new Position.After(node.id()), paragraph));
        });
    Collections.shuffle(inserts, random);
    List<Edit> edits =
        inserts.stream().limit(insertCount).map(insert -> commitEdit(document, insert)).toList();

    int byteCount =
        Composer.composeEdits(edits).getColumns().stream().mapToInt(column -> column.length).sum();

    assertThat(byteCount * Byte.SIZE / insertCount).as("bits for an insert").isLessThan(32);
  }

  private static NodeContent createParent(int childCount, NodeContent child) {
    return new NodeContent(
        "section", "", "", Map.of(), List.of(), Collections.nCopies(childCount, child));
  }

  private static Edit commitEdit(Document document, Operation operation) {
    PendingEdit pending = document.prepareEdit("Ana", List.of(operation), 1);
    pending.commit();
    return pending.getEdit();
  }
}
