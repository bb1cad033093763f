package keel.formats;

import static keel.formats.XmlFixture.applyEdit;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import keel.core.Change;
import keel.core.EmptyNodeStore;
import keel.core.Id;
import keel.core.InvalidOperationException;
import keel.core.NodeContent;
import keel.core.NodeView;
import keel.core.Operation;
import keel.core.Position;
import keel.core.document.Document;
import keel.core.document.DocumentSnapshot;
import keel.formats.comparison.ChangeBars;
import keel.formats.comparison.Comparison;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ComparisonTest {
  /** Whatever the page size, the list covers each difference that a reader can see. */
  @Test
  void listsEveryVisibleDifference() {
    for (int seed = 0; seed < 300; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      Document document = Document.open(EmptyNodeStore.INSTANCE, 1, random.split());
      NodeContent section = createParent("section", NodeContent.of("para", "", "Set 50 Nm"));
      document
          .prepareEdit(
              "",
              List.of(new Operation.Insert(null, Position.LAST, createParent("book", section))),
              1)
          .commit();
      editRandomly(document, random);
      DocumentSnapshot first = document.createSnapshot();
      editRandomly(document, random);
      DocumentSnapshot second = document.createSnapshot();

      assertThat(listChanges(first, first, 1)).isEmpty();
      checkChanges(first, second, "seed " + seed);
      checkChanges(second, first, "seed " + seed + ", reversed");
    }
  }

  /** Each bit of {@code splitMask} enables one split: 1 of a paragraph, 2 of the section. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void listsAMovePastSplitOffContentUnlessItIsReverted(int splitMask) {
    for (boolean isReverted : List.of(false, true)) {
      Document document = createSectionDocument();
      Id section = document.getChildren(document.getRootId()).getFirst();
      List<Id> paragraphs = document.getChildren(section);
      DocumentSnapshot before = document.createSnapshot();
      if ((splitMask & 1) != 0) {
        applyEdit(document, new Operation.SplitText(paragraphs.get(2), 4, null));
      }
      List<Id> reversed = document.getChildren(section).reversed();
      Id moved = paragraphs.getLast();
      applyEdit(document, new Operation.Move(moved, section, new Position.After(reversed.get(2))));
      if (isReverted) {
        applyEdit(document, new Operation.Move(moved, section, Position.LAST));
      } else if ((splitMask & 2) != 0) {
        applyEdit(document, new Operation.Split(section, reversed.get(1), "Service"));
      }
      checkMovedNodes(before, document.createSnapshot(), isReverted ? List.of() : List.of(moved));
    }
  }

  @Test
  void listsAMoveFromBetweenJoinedParagraphs() {
    Document document = createSectionDocument();
    Id section = document.getChildren(document.getRootId()).getFirst();
    List<Id> paragraphs = document.getChildren(section);
    DocumentSnapshot before = document.createSnapshot();
    applyEdit(document, new Operation.Move(paragraphs.get(2), section, Position.LAST));
    applyEdit(document, new Operation.JoinText(paragraphs.get(3), paragraphs.get(1)));
    checkMovedNodes(before, document.createSnapshot(), List.of(paragraphs.get(2)));
    checkMovedNodes(document.createSnapshot(), before, List.of(paragraphs.get(2)));
  }

  private static Document createSectionDocument() {
    Document document = Document.open(EmptyNodeStore.INSTANCE, 1, new SplittableRandom(1));
    NodeContent section = createParent("section", NodeContent.of("para", "", "Set 50 Nm"));
    applyEdit(document, new Operation.Insert(null, Position.LAST, createParent("book", section)));
    return document;
  }

  private static void checkMovedNodes(
      DocumentSnapshot before, DocumentSnapshot after, List<Id> expected) {
    for (int limit : List.of(1, Integer.MAX_VALUE)) {
      assertThat(listChanges(before, after, limit))
          .filteredOn(change -> change.kind() == Change.Kind.MOVED)
          .map(Change::node)
          .isEqualTo(expected);
    }
  }

  @Test
  void allocationIsLinearInTheRowsOfANewTable() {
    assertThat(measureAllocation(8000)).isLessThan(16 * measureAllocation(1000));
  }

  private static long measureAllocation(int rowCount) {
    Document document = Document.open(EmptyNodeStore.INSTANCE, 1, new SplittableRandom(1));
    document
        .prepareEdit(
            "",
            List.of(new Operation.Insert(null, Position.LAST, NodeContent.of("book", "", ""))),
            1)
        .commit();
    DocumentSnapshot before = document.createSnapshot();
    NodeContent table =
        new NodeContent(
            "table",
            "",
            "",
            Map.of(),
            List.of(),
            Collections.nCopies(rowCount, NodeContent.of("row", "", "")));
    document
        .prepareEdit(
            "", List.of(new Operation.Insert(document.getRootId(), Position.LAST, table)), 1)
        .commit();
    DocumentSnapshot after = document.createSnapshot();
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    assertThat(listChanges(before, after, Integer.MAX_VALUE)).hasSize(1);
    return threads.getCurrentThreadAllocatedBytes() - startBytes;
  }

  private static void checkChanges(
      DocumentSnapshot before, DocumentSnapshot after, String description) {
    List<Change> changes = listChanges(before, after, Integer.MAX_VALUE);
    assertThat(listChanges(before, after, 1)).as(description).hasSameElementsAs(changes);
    Set<Id> named = new HashSet<>();
    for (Change change : changes) {
      named.add(change.node());
      if (change.kind() == Change.Kind.SPLIT || change.kind() == Change.Kind.JOINED) {
        named.add(change.source());
      }
    }
    for (DocumentSnapshot own : List.of(before, after)) {
      own.walkSubtree(
          own.getRootId(),
          (node, _) -> {
            NodeView other =
                Comparison.findVisibleNode(own.equals(before) ? after : before, node.id());
            boolean isInNewParent =
                other == null
                    && Comparison.findVisibleNode(
                            own.equals(before) ? after : before, node.parent())
                        == null
                    && changes.stream()
                        .noneMatch(
                            change ->
                                change.node().equals(node.parent())
                                    && (change.kind() == Change.Kind.SPLIT
                                        || change.kind() == Change.Kind.JOINED));
            if (!isInNewParent
                && (other == null
                    || !other.text().equals(node.text())
                    || !other.label().equals(node.label()))) {
              assertThat(named)
                  .as("%s: %s and %s in %s", description, node, other, changes)
                  .contains(node.id());
            }
            return true;
          });
    }
  }

  private static List<Change> listChanges(
      DocumentSnapshot before, DocumentSnapshot after, int limit) {
    List<Change> changes = new ArrayList<>();
    for (Id start = after.getRootId(); start != null; ) {
      start =
          new Comparison(before, after, after.getRootId(), _ -> true)
              .reportChanges(start, limit, changes::add);
    }
    return changes;
  }

  private static NodeContent createParent(String type, NodeContent child) {
    return new NodeContent(type, "Title", "", Map.of(), List.of(), Collections.nCopies(4, child));
  }

  private static void editRandomly(Document document, SplittableRandom random) {
    for (int count = 0; count < 8; count++) {
      List<NodeView> nodes = new ArrayList<>();
      document.walkSubtree(document.getRootId(), (node, _) -> nodes.add(node));
      int index = random.nextInt(nodes.size());
      NodeView node = nodes.get(index);
      Id other = nodes.get(random.nextInt(nodes.size())).id();
      int offset = random.nextInt(node.text().length() + 1);
      Operation operation =
          switch (index == 0 ? 0 : random.nextInt(8)) {
            case 0 -> new Operation.Insert(other, Position.LAST, NodeContent.of("para", "", "New"));
            case 1 -> new Operation.Delete(node.id());
            case 2 -> new Operation.Move(node.id(), other, Position.LAST);
            case 3 -> new Operation.Relabel(node.id(), "Title " + count);
            case 4 -> new Operation.SplitText(node.id(), offset, null);
            case 5 -> new Operation.JoinText(node.id(), nodes.get(index - 1).id());
            case 6 -> new Operation.Split(node.parent(), node.id(), null);
            default ->
                new Operation.Splice(node.id(), offset, node.text().length() - offset, "7", null);
          };
      try {
        document.prepareEdit("", List.of(operation), 1).commit();
      } catch (InvalidOperationException ignored) {
        // A cycle, a split of the root, or a join of nodes that are not adjacent.
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "10<superscript>3</superscript>",
        "CO<subscript>2</subscript>",
        "Test<footnote><para>Cold</para></footnote>"
      })
  void deletedTitleNodeGivesItsSectionAChangeBar(String title, @TempDir Path directory)
      throws IOException {
    Document document =
        SourceFixture.importSources(
            directory,
            "a.xml",
            SourceFixture.formatBook(
                ("<chapter><title>" + title + "</title></chapter>").repeat(2)));
    DocumentSnapshot before = document.createSnapshot();
    applyEdit(document, new Operation.Delete(SourceFixture.listIds(document, "title").getLast()));
    ChangeBars bars =
        new ChangeBars(
            new Comparison(before, document.createSnapshot(), document.getRootId(), _ -> true),
            "A");
    assertThat(SourceFixture.listIds(document, "chapter"))
        .map(bars::getClassName)
        .containsExactly("", "changed");
  }
}
