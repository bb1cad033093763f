package keel.formats.dita;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import keel.formats.xml.XmlNode;

/** Generalizes a properties or choice table to a {@code simpletable}, which more parents accept. */
final class SimpleTables {
  private SimpleTables() {}

  static void generalizeTable(XmlNode table) {
    List<XmlNode> rows =
        table.pinChildren().stream()
            .filter(row -> row.name.matches("prophead|property|chhead|chrow"))
            .toList();
    List<String> cellNames =
        rows.stream()
            .flatMap(row -> row.pinChildren().stream())
            .map(SimpleTables::getColumnName)
            .toList();
    List<String> columnNames =
        Stream.of("proptype", "propvalue", "propdesc").filter(cellNames::contains).toList();
    rows.forEach(row -> generalizeRow(row, columnNames));
    Tags.renameElement(table, "simpletable");
  }

  /** A cell that {@code row} omits becomes an empty one. */
  private static void generalizeRow(XmlNode row, List<String> columnNames) {
    List<XmlNode> children = new ArrayList<>();
    int cellCount = 0;
    for (XmlNode child : row.getChildren()) {
      String columnName = getColumnName(child);
      if (columnName.matches("prop(type|value|desc)|ch(option|desc)")) {
        for (; cellCount < columnNames.indexOf(columnName); cellCount++) {
          children.add(XmlNode.createElement("stentry", List.of()));
        }
        Tags.renameElement(child, "stentry");
        cellCount++;
      }
      children.add(child);
    }
    row.setChildren(children);
    Tags.renameElement(row, row.name.endsWith("head") ? "sthead" : "strow");
  }

  private static String getColumnName(XmlNode cell) {
    return cell.name.replaceFirst("hd$", "");
  }
}
