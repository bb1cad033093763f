package keel.formats.approval;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import keel.core.Id;
import keel.core.NodeView;
import keel.formats.approval.SectionContent.Line;
import keel.formats.presentation.Presenter;
import org.jspecify.annotations.Nullable;

/** Describes the line of a table's grid, whose markup {@code ShownContentHash} has formatted. */
public final class GridDescription {
  private GridDescription() {}

  /**
   * Names each cell by its present text, so that two descriptions differ in positions only.
   *
   * @param other the line that {@code line} is compared with; rows that both have are omitted,
   *     unless only their order differs
   */
  public static String describeGrid(Presenter presenter, Line line, @Nullable Line other) {
    List<String> rows = line.markup().lines().toList();
    List<String> orderedOtherRows = other == null ? List.of() : other.markup().lines().toList();
    Set<String> otherRows = Set.copyOf(orderedOtherRows);
    boolean hasSameRows = rows.size() == orderedOtherRows.size() && otherRows.containsAll(rows);
    StringBuilder text = new StringBuilder("Table layout.");
    text.append(" Columns: ").append(rows.getFirst().split(" ").length - 1).append('.');
    for (int index = 1; index < rows.size(); index++) {
      if (hasSameRows
          ? !orderedOtherRows.get(index).equals(rows.get(index))
          : !otherRows.contains(rows.get(index))) {
        StringJoiner cells = new StringJoiner("; ", " Row " + index + ": ", ".");
        List.of(rows.get(index).split("\\|")).stream()
            .skip(1)
            .forEach(cell -> cells.add(describeCell(presenter, List.of(cell.split(" ")))));
        text.append(cells);
      }
    }
    return text.toString();
  }

  /** {@code fields} are the column index, the column span, the row span and the entries' ids. */
  private static String describeCell(Presenter presenter, List<String> fields) {
    int column = Integer.parseInt(fields.get(0)) + 1;
    int columnSpan = Integer.parseInt(fields.get(1));
    List<String> texts = new ArrayList<>();
    for (String id : fields.subList(3, fields.size())) {
      NodeView entry = presenter.tree.findNode(Id.parse(id));
      texts.add(entry == null ? "deleted cell" : presenter.summarizeNode(entry).text());
    }
    String text = String.join(" ", texts);
    return (columnSpan == 1
            ? "column " + column
            : "columns " + column + " to " + (column + columnSpan - 1))
        + (fields.get(2).equals("1") ? "" : ", over " + fields.get(2) + " rows,")
        + (text.isBlank() ? " empty" : " “" + text + "”");
  }
}
