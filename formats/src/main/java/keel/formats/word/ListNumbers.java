package keel.formats.word;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import keel.formats.presentation.Numeral;
import keel.formats.word.Numbering.Marker;
import keel.formats.xml.XmlNode;

/**
 * Gives each numbered list the attributes under which Keel shows Word's numbers, and reports any
 * that differ. A list that needs no attribute becomes a procedure.
 */
final class ListNumbers {
  private final IdentityHashMap<XmlNode, Marker> markers = new IdentityHashMap<>();
  private final IdentityHashMap<XmlNode, String> paths = new IdentityHashMap<>();
  private final List<XmlNode> outermostLists = new ArrayList<>();
  private final ImportReport report;

  ListNumbers(ImportReport report) {
    this.report = report;
  }

  void addItem(XmlNode item, Marker marker) {
    markers.put(item, marker);
  }

  void numberLists(XmlNode root) {
    numberDescendants(root, 0, "", false);
  }

  /** Returns the numbers of {@code item} at each level in Word; none if it is no numbered item. */
  List<String> listWordNumbers(XmlNode item) {
    return paths.containsKey(item) ? getMarker(item).levelNumbers() : List.of();
  }

  /** Returns the number by which a reference names {@code item} in Keel, such as "2.b", or "". */
  String getPath(XmlNode item) {
    return paths.getOrDefault(item, "");
  }

  /**
   * Converts the numbered lists but those that hold one of {@code plainItems}, which are no steps.
   */
  void createProcedures(Set<XmlNode> plainItems) {
    boolean isContinued = false;
    for (XmlNode list : outermostLists.reversed()) {
      if (!isContinued
          && list.findFirst(
                  node ->
                      plainItems.contains(node)
                          || (node.name.equals("orderedlist") && !node.attributes.isEmpty()))
              == null) {
        convertToSteps(list, "procedure");
      }
      isContinued = list.attributes.containsKey("continuation");
    }
  }

  /**
   * {@code depth} counts the numbered items around {@code node}, whose number is {@code path}.
   * {@code isBetweenItems} is true in content that stands between two numbered items.
   */
  private void numberDescendants(XmlNode node, int depth, String path, boolean isBetweenItems) {
    if (node.name.equals("section")) {
      report.setHeading(Block.collectText(node.getChildren().getFirst()));
    }
    boolean isNumbered = node.name.equals("orderedlist");
    if (isNumbered) {
      setAttributes(node, depth, isBetweenItems);
    }
    for (XmlNode child : node.getChildren()) {
      Marker marker = isNumbered ? markers.get(child) : null;
      if (marker == null) {
        numberDescendants(child, depth, path, isBetweenItems || isNumbered);
        continue;
      }
      String own = Numeral.formatOrdinal(marker.ordinal(), marker.numeration());
      String itemPath = path.isEmpty() ? own : path + "." + own;
      paths.put(child, itemPath);
      String shown = node.attributes.containsKey("inheritnum") ? itemPath : own;
      if (!shown.equals(marker.formatNumber().replaceFirst("(?i)^step", ""))) {
        report.addWarning(
            "the item %s has the number %s in Keel"
                .formatted(ImportReport.quoteText(marker.label()), shown));
      }
      numberDescendants(child, depth + 1, itemPath, isBetweenItems);
    }
  }

  private void setAttributes(XmlNode list, int depth, boolean isBetweenItems) {
    Marker first = getMarker(list.getChildren().getFirst());
    boolean isOutermost = depth == 0 && !isBetweenItems;
    // The XML export moves a list between items into the next one, which changes its default.
    if (isBetweenItems || !first.numeration().equals(Numeral.getDefaultNumeration(depth))) {
      list.setAttribute("numeration", first.numeration());
    }
    if (first.isInherited() && depth > 0) {
      list.setAttribute("inheritnum", "inherit");
    }
    Marker previous =
        !isOutermost || outermostLists.isEmpty()
            ? null
            : getMarker(outermostLists.getLast().getChildren().getLast());
    if (previous != null
        && previous.listId().equals(first.listId())
        && previous.level() == first.level()
        && previous.ordinal() + 1 == first.ordinal()) {
      list.setAttribute("continuation", "continues");
    } else if (first.ordinal() != 1) {
      list.setAttribute("startingnumber", Integer.toString(first.ordinal()));
    }
    if (isOutermost) {
      outermostLists.add(list);
    }
  }

  private Marker getMarker(XmlNode item) {
    return Objects.requireNonNull(markers.get(item));
  }

  private static void convertToSteps(XmlNode list, String name) {
    list.name = name;
    for (XmlNode item : list.getChildren()) {
      if (item.name.equals("listitem")) {
        item.name = "step";
        // Keel counts on through all the substeps of a step, so a second list stays a list.
        item.getChildren().stream()
            .filter(child -> child.name.equals("orderedlist"))
            .findFirst()
            .ifPresent(child -> convertToSteps(child, "substeps"));
      }
    }
  }
}
