package keel.formats.presentation;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import keel.core.Mark;

/** The layout of a DocBook {@code simplelist} with several columns, which reads as a table. */
final class ListColumns {
  private ListColumns() {}

  /**
   * Returns {@code memberAttributes} with the {@code row} and {@code column} of {@code index}, if
   * the list has columns.
   */
  static Map<String, String> locateMember(
      Map<String, String> memberAttributes,
      Map<String, String> listAttributes,
      int index,
      int memberCount) {
    int columnCount = countColumns(listAttributes);
    if (columnCount < 2 || index < 0) {
      return memberAttributes;
    }
    boolean isHorizontal = "horiz".equals(listAttributes.get("type"));
    int rowCount = Math.ceilDiv(memberCount, columnCount);
    int rowIndex = isHorizontal ? index / columnCount : index % rowCount;
    int columnIndex = isHorizontal ? index % columnCount : index / rowCount;
    Map<String, String> attributes = new TreeMap<>(memberAttributes);
    attributes.put("row", Integer.toString(rowIndex + 1));
    attributes.put("column", Integer.toString(columnIndex + 1));
    return attributes;
  }

  static int countColumns(Map<String, String> listAttributes) {
    String columns = listAttributes.getOrDefault("columns", "").strip();
    return columns.matches("[0-9]{1,8}") && !"inline".equals(listAttributes.get("type"))
        ? Integer.parseInt(columns)
        : 1;
  }

  /** Applies {@link #locateMember} to the lists within a text. */
  static List<Mark> locateMembers(List<Mark> marks) {
    Map<Mark, Mark> located = new HashMap<>();
    for (Mark list : marks) {
      if (!list.type().equals("simplelist")) {
        continue;
      }
      List<Mark> members =
          marks.stream()
              .filter(
                  mark ->
                      mark.type().equals("member")
                          && list.from() <= mark.from()
                          && mark.to() <= list.to())
              .sorted(Comparator.comparingInt(Mark::from))
              .toList();
      for (int index = 0; index < members.size(); index++) {
        Mark member = members.get(index);
        located.put(
            member,
            new Mark(
                member.from(),
                member.to(),
                member.type(),
                locateMember(member.attributes(), list.attributes(), index, members.size())));
      }
    }
    return located.isEmpty()
        ? marks
        : marks.stream().map(mark -> located.getOrDefault(mark, mark)).toList();
  }
}
