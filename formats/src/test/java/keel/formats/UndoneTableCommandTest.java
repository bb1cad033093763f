package keel.formats;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import keel.core.Id;
import keel.core.InvalidOperationException;
import keel.core.Operation;
import keel.core.document.Document;
import keel.core.document.PendingEdit;
import keel.core.table.Grid;
import keel.core.table.command.TablePlan;
import keel.core.table.command.TablePlanner;
import keel.formats.approval.SectionContent;
import keel.formats.approval.SectionReader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A table command that changes the grid changes the hash of its section, and its undo restores it.
 */
class UndoneTableCommandTest {
  private static final String TOPIC =
      """
      <topic id="t"><title>Pump</title><body><table><tgroup cols="3"><tbody>
        <row><entry>M8</entry><entry morerows="1">25</entry><entry/></row>
        <row><entry>M10</entry><entry/></row>
        <row><entry>M12</entry><entry/><entry/></row>
        <row><entry>M16</entry><entry>80</entry><entry/></row>
      </tbody></tgroup></table></body></topic>""";

  @Test
  void undoRestoresTheHash(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("pump.dita"), TOPIC);
    for (int seed = 0; seed < 200; seed++) {
      Random random = new Random(new Random(seed).nextLong());
      Document document = XmlFixture.importDocument(file);
      Id table =
          XmlFixture.listNodes(document).stream()
              .filter(node -> node.type().equals("tgroup"))
              .findFirst()
              .orElseThrow()
              .id();
      for (int step = 0; step < 3; step++) {
        String layout = ShownContentHash.formatLayout(Grid.read(document, table));
        List<SectionContent.Line> lines = readLines(document);
        Id edit = runCommand(document, table, random);
        if (edit == null) {
          continue;
        }
        if (!layout.equals(ShownContentHash.formatLayout(Grid.read(document, table)))) {
          assertThat(SectionContent.hashLines(readLines(document)))
              .isNotEqualTo(SectionContent.hashLines(lines));
        }
        Id undo = commitEdit(document, List.of(new Operation.Undo(edit)));
        assertThat(readLines(document))
            .as("seed %d, step %d", seed, step)
            .map(SectionContent.Line::getHashedMarkup)
            .isEqualTo(lines.stream().map(SectionContent.Line::getHashedMarkup).toList());
        commitEdit(document, List.of(new Operation.Undo(undo)));
      }
    }
  }

  /** Returns null if the planner refuses the command. */
  private static Id runCommand(Document document, Id table, Random random) {
    TablePlanner planner = new TablePlanner(document, table, random);
    int row = random.nextInt(planner.getGrid().rows().size());
    int columnCount = planner.getGrid().columns().size();
    int column = random.nextInt(columnCount);
    TablePlan plan;
    try {
      plan =
          switch (random.nextInt(8)) {
            case 0 -> planner.planInsertRow(row);
            case 1 -> planner.planDeleteRow(row);
            case 2 -> planner.planInsertColumn(column);
            case 3 -> planner.planDeleteColumn(column);
            case 4 -> planner.planMoveColumns(column, 1, random.nextInt(columnCount));
            default ->
                planner.planSetSpans(row, column, random.nextInt(1, 4), random.nextInt(1, 3));
          };
    } catch (InvalidOperationException refusal) {
      return null;
    }
    if (!plan.pins().isEmpty()) {
      commitEdit(document, plan.pins());
    }
    return commitEdit(document, plan.changes());
  }

  private static Id commitEdit(Document document, List<Operation> operations) {
    PendingEdit pending = document.prepareEdit("", operations, 0);
    pending.commit();
    return pending.getEdit().getId();
  }

  private static List<SectionContent.Line> readLines(Document document) {
    SectionReader reader = new SectionReader(document);
    Id section = reader.presenter.tree.findSection(XmlFixture.findNode(document, "Pump")).id();
    return reader.readSection(section).lines();
  }
}
