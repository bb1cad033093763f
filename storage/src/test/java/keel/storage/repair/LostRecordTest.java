package keel.storage.repair;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import keel.core.Conflict;
import keel.core.DocumentView;
import keel.core.Edit;
import keel.core.Id;
import keel.core.InvalidOperationException;
import keel.core.Mark;
import keel.core.NodeContent;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.Position;
import keel.simulateddisk.MemoryDisk;
import keel.storage.EditReceipt;
import keel.storage.Fixtures;
import keel.storage.Replica;
import keel.storage.TestRuntime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One record is damaged in the log and its mirror, and the same site has saved later edits. */
class LostRecordTest {
  private static final String LOST_AUTHOR = "Damaged";

  private final TestRuntime runtime = new TestRuntime(1);
  private final MemoryDisk disk = new MemoryDisk();
  private final Replica replica = Fixtures.createAndOpen(runtime, disk);
  private MemoryDisk damaged = disk;

  @Test
  void laterEditStaysListed() throws IOException {
    saveLostEdit(new Operation.Relabel(getChapter(0), "Lost"));
    Id laterEdit = save(new Operation.Relabel(getChapter(1), "Later")).edit();
    destroyLostEdit();

    assertThat(listWaitingEdits()).containsExactly(laterEdit);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void laterEditsAreMergedOnRequest(boolean isFirstOfSite) throws IOException {
    if (!isFirstOfSite) {
      save(new Operation.Splice(getParagraph(1), 0, 7, "Check", null));
    }
    saveLostEdit(new Operation.Relabel(getChapter(0), "Lost"));
    save(new Operation.Relabel(getChapter(1), "Later"));
    Id step = saveInsert(1, "Set 50 Nm");
    save(new Operation.Splice(step, 4, 2, "55", null));
    save(new Operation.AddMark(step, new Mark(4, 6, "bold", Map.of()), null));
    save(new Operation.SplitText(getParagraph(1), 6, null));
    save(new Operation.Move(step, getChapter(2), Position.FIRST));
    save(new Operation.SetAttribute(step, "role", "torque"));
    destroyLostEdit();

    Replica merged = mergeWaitingEdits();

    assertThat(renderTree(merged.getDocument()))
        .isEqualTo(renderTree(replica.getDocument()).replace("Lost", "C0"));
    assertThat(merged.getDocument().listConflicts()).isEmpty();
    assertThat(listWaitingEdits()).isEmpty();
  }

  @Test
  void editsThatRelyOnTheLostOneStayListed() throws IOException {
    saveLostEdit(new Operation.Splice(getParagraph(0), 0, 0, "Never ", null));
    Id dependent = save(new Operation.Splice(getParagraph(0), 6, 1, "i", null)).edit();
    Id step = saveInsert(1, "Drain");
    Id reference = save(new Operation.SetAttribute(getChapter(3), "href", "#" + step)).edit();
    Id deletion = save(new Operation.Delete(getChapter(2))).edit();
    Id last = save(new Operation.Relabel(getChapter(1), "Last")).edit();
    destroyLostEdit();

    String tree = renderTree(mergeWaitingEdits().getDocument());

    assertThat(tree).contains("Inspect valve 0.0", "Drain", "C2").doesNotContain("href", "Last");
    assertThat(listWaitingEdits()).containsExactly(dependent, reference, deletion, last);
  }

  @Test
  void editDoesNotReplaceWhatWasSavedAfterTheRepair() throws IOException {
    saveLostEdit(new Operation.Relabel(getChapter(0), "Lost"));
    Id laterEdit = save(new Operation.Relabel(getChapter(1), "Later")).edit();
    destroyLostEdit();
    Replica repaired = Fixtures.open(runtime, damaged);
    Fixtures.save(runtime, repaired, new Operation.Relabel(getChapter(1), "Newest"));
    runtime.await(repaired.close());

    assertThat(renderTree(mergeWaitingEdits().getDocument())).contains("Newest");
    assertThat(listWaitingEdits()).containsExactly(laterEdit);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void returningOriginalIsListedAsARepetition(int returningCount) throws IOException {
    var start = replica.getDocument().copyVersion();
    saveLostEdit(new Operation.Relabel(getChapter(0), "Lost"));
    saveInsert(1, "Drain");
    List<Edit> edits = Fixtures.readMissing(runtime, replica, start);
    destroyLostEdit();
    Replica merged = mergeWaitingEdits();

    merged.appendRemoteEdits(edits.subList(0, returningCount));
    for (int round = 0; round < 3; round++) {
      merged.runMaintenance();
      runtime.runAllTasks();
    }

    assertThat(renderTree(merged.getDocument()).split("Drain", -1)).hasSize(returningCount + 1);
    assertThat(merged.getDocument().listConflicts())
        .hasSize(returningCount - 1)
        .allMatch(conflict -> conflict.kind() == Conflict.Kind.REPEATED_REQUEST);
  }

  @Test
  void interruptedMergeSavesNoEditTwice() throws IOException {
    saveLostEdit(new Operation.Relabel(getChapter(0), "Lost"));
    saveInsert(1, "Drain");
    destroyLostEdit();
    Fixtures.openDirectory(damaged).removeLostPredecessors();
    Replica interrupted = Fixtures.open(runtime, damaged);
    List<Edit> edits =
        new WaitingEdits(damaged, interrupted.getDocument().copyVersion()).listUnblockedEdits();
    assertThat(runtime.await(new EditResaver(interrupted).resaveEdits(edits))).hasSize(1);
    damaged = damaged.copyAfterKill();

    assertThat(renderTree(mergeWaitingEdits().getDocument())).containsOnlyOnce("Drain");
    assertThat(listWaitingEdits()).isEmpty();
  }

  @Test
  void mergeShowsOnlyTextsThatTheAuthorSaw() throws IOException {
    for (int seed = 0; seed < Integer.getInteger("keel.seedCount", 200); seed++) {
      new LostRecordTest().checkRandomHistory(seed);
    }
  }

  private void checkRandomHistory(int seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    Set<String> seenTexts = new HashSet<>();
    int lostIndex = random.nextInt(6);
    for (int index = 0; index < 12; ) {
      List<NodeView> nodes = listNodes(replica.getDocument(), getChapter(0));
      nodes.forEach(node -> seenTexts.add(node.text()));
      Operation operation = createOperation(random, nodes.subList(1, Math.min(5, nodes.size())));
      var receipt =
          replica.submitEdit(index == lostIndex ? LOST_AUTHOR : "ada", List.of(operation), null);
      runtime.runAllTasks();
      if (receipt.isCompletedExceptionally()) {
        assertThat(receipt.exceptionNow()).isInstanceOf(InvalidOperationException.class);
      } else {
        index++;
      }
    }
    listNodes(replica.getDocument(), getChapter(0)).forEach(node -> seenTexts.add(node.text()));
    destroyLostEdit();

    assertThat(listNodes(mergeWaitingEdits().getDocument(), getChapter(0)))
        .as("seed %d", seed)
        .extracting(NodeView::text)
        .isSubsetOf(seenTexts);
  }

  private Operation createOperation(SplittableRandom random, List<NodeView> nodes) {
    int index = random.nextInt(nodes.size());
    Id node = nodes.get(index).id();
    int length = nodes.get(index).text().length();
    int offset = random.nextInt(length + 1);
    Id other = nodes.get(Math.floorMod(index - 1, nodes.size())).id();
    return switch (random.nextInt(10)) {
      case 0, 1 -> new Operation.SplitText(node, offset, null);
      case 2 -> new Operation.JoinText(node, other);
      case 3 -> new Operation.Move(node, getChapter(0), new Position.After(other));
      case 4 ->
          new Operation.Insert(getChapter(0), Position.FIRST, NodeContent.of("para", "", "Set 5"));
      case 5 -> new Operation.AddMark(node, new Mark(offset, length, "bold", Map.of()), null);
      default ->
          new Operation.Splice(
              node,
              offset,
              random.nextInt(Math.min(3, length - offset + 1)),
              "" + random.nextInt(10),
              null);
    };
  }

  private Id getChapter(int index) {
    return Fixtures.getChapter(replica, index);
  }

  private Id getParagraph(int chapterIndex) {
    return replica.getDocument().getChildren(getChapter(chapterIndex)).getFirst();
  }

  private EditReceipt save(Operation operation) {
    return Fixtures.save(runtime, replica, operation);
  }

  private Id saveInsert(int chapterIndex, String text) {
    NodeContent content = NodeContent.of("para", "", text);
    return save(new Operation.Insert(getChapter(chapterIndex), Position.LAST, content))
        .created()
        .getFirst();
  }

  private void saveLostEdit(Operation operation) {
    runtime.await(replica.submitEdit(LOST_AUTHOR, List.of(operation), null));
  }

  private void destroyLostEdit() throws IOException {
    damaged = disk.copyAfterKill();
    SalvagedOrderTest.destroyRecord(damaged, LOST_AUTHOR);
    new Repair(damaged).repairFiles();
  }

  private Replica mergeWaitingEdits() {
    Fixtures.openDirectory(damaged).removeLostPredecessors();
    runtime.await(Fixtures.openDirectory(damaged).mergeWaitingEdits(runtime.createEnvironment()));
    return Fixtures.open(runtime, damaged);
  }

  private List<Id> listWaitingEdits() {
    List<Id> listed = new ArrayList<>();
    Fixtures.openDirectory(damaged.copyAfterKill())
        .forEachWaitingEdit(edit -> listed.add(edit.getId()));
    return listed;
  }

  private static List<NodeView> listNodes(DocumentView document, Id root) {
    List<NodeView> nodes = new ArrayList<>();
    document.walkSubtree(root, (node, _) -> nodes.add(node));
    return nodes;
  }

  private static String renderTree(DocumentView document) {
    return listNodes(document, document.getRootId()).stream()
        .map(node -> node.label() + "|" + node.text() + node.attributes() + node.marks())
        .collect(Collectors.joining("\n"));
  }
}
