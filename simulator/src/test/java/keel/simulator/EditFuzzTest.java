package keel.simulator;

import static keel.simulator.fuzz.SampleHistory.createStore;
import static keel.simulator.fuzz.SampleHistory.openDocument;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import keel.core.Edit;
import keel.core.Id;
import keel.core.MalformedDataException;
import keel.core.MemoryNodeStore;
import keel.core.NodeContent;
import keel.core.Operation;
import keel.core.Position;
import keel.core.document.Document;
import keel.simulator.fuzz.Fuzzer;
import keel.simulator.fuzz.SampleHistory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class EditFuzzTest {
  private static final SampleHistory HISTORY = SampleHistory.create(150);

  @Test
  void mutatedEditIsRefusedWithoutChangeOrLeavesAValidTree() {
    Fuzzer.runCases(
        20_000,
        random -> {
          int index = random.nextInt(HISTORY.edits().size());
          MemoryNodeStore store = HISTORY.stores().get(index);
          Edit original = HISTORY.edits().get(index);
          Document document = openDocument(store, 0);
          if (random.nextBoolean()) {
            document.setChangeListener((_, _) -> {});
          }
          try {
            document.integrate(List.of(Edit.parse(Fuzzer.mutateBytes(original.bytes(), random))));
          } catch (MalformedDataException e) {
            document.integrate(List.of(original));
            assertSameState(document, openDocument(HISTORY.stores().get(index + 1), 0));
            return true;
          }
          document.listConflicts();
          assertSameState(document, openDocument(createStore(store, document), 0));
          return false;
        });
  }

  @Test
  void siblingsWithOneOrderKeyLeaveAValidTree() {
    // One of these changes gives the second child of this insert the key of the first.
    Document document = openDocument(MemoryNodeStore.EMPTY, 1);
    NodeContent child = NodeContent.of("para", "", "");
    NodeContent root = new NodeContent("book", "", "", Map.of(), List.of(), List.of(child, child));
    Edit edit =
        document
            .prepareEdit("", List.of(new Operation.Insert(null, Position.LAST, root)), 1)
            .getEdit();
    for (int offset = edit.authorOffset(); offset < edit.bytes().length; offset++) {
      for (byte value = 0; value < 16; value++) {
        byte[] bytes = edit.bytes().clone();
        bytes[offset] = value;
        Document target = openDocument(MemoryNodeStore.EMPTY, 0);
        target.setChangeListener((_, _) -> {});
        try {
          target.integrate(List.of(Edit.parse(bytes)));
          assertThat(TreeView.read(target).nodes()).isNotEmpty();
        } catch (MalformedDataException e) {
          assertThat(target.getVersion().getDigest()).isZero();
        }
      }
    }
  }

  @Test
  void mutatedRemovalOfASurrogatePairIsRefusedOrStoredUnchanged() {
    Document author = openDocument(MemoryNodeStore.EMPTY, 1);
    Operation insert =
        new Operation.Insert(null, Position.LAST, NodeContent.of("para", "", "a😀b"));
    Edit creation = author.prepareEdit("", List.of(insert), 1).getEdit();
    Id node = Document.listCreatedNodes(creation).getFirst();
    Document deleter = openDocument(MemoryNodeStore.EMPTY, 2);
    deleter.integrate(List.of(creation));
    Edit removal =
        deleter.prepareEdit("", List.of(new Operation.Splice(node, 1, 2, "", null)), 2).getEdit();
    for (int offset = removal.authorOffset(); offset < removal.bytes().length; offset++) {
      byte[] bytes = removal.bytes().clone();
      bytes[offset] = 1;
      Document target = openDocument(MemoryNodeStore.EMPTY, 0);
      target.integrate(List.of(creation));
      try {
        target.integrate(List.of(Edit.parse(bytes)));
      } catch (MalformedDataException e) {
        continue;
      }
      assertSameState(target, openDocument(createStore(MemoryNodeStore.EMPTY, target), 0));
    }
  }

  private static void assertSameState(Document actual, Document expected) {
    assertThat(actual.getVersion().getDigest()).isEqualTo(expected.getVersion().getDigest());
    assertThat(actual.getTreeHash()).isEqualTo(expected.getTreeHash());
    assertThat(TreeView.read(actual).nodes()).isEqualTo(TreeView.read(expected).nodes());
  }
}
