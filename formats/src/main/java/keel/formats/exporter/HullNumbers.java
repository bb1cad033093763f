package keel.formats.exporter;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import keel.core.Id;
import keel.core.NodeView;
import keel.formats.presentation.Presenter;
import keel.formats.presentation.Role;
import keel.formats.schema.ElementType;
import keel.formats.schema.Schema;
import keel.formats.xml.Titles;
import keel.formats.xml.Vocabulary;
import keel.formats.xml.XmlNode;

/** Keeps the manual's numbers in the XML of one hull, whose reader counts without the omissions. */
@SuppressWarnings("BadInstanceof") // A type pattern binds a nullable result and tests it at once.
final class HullNumbers {
  private final ManualIndex index;
  private final Presenter presenter;
  private final ExportLayout layout;
  private final PresentedElements presented;

  HullNumbers(ManualIndex index, ExportLayout layout, PresentedElements presented) {
    this.index = index;
    this.layout = layout;
    this.presented = presented;
    presenter = index.presenter;
  }

  /**
   * States the number of {@code node} in its {@code element}, if DocBook has an attribute for it.
   */
  void writeNumber(NodeView node, XmlNode element) {
    if (presenter.hullFilter.hull == null || !index.vocabulary.isDocBook()) {
      return;
    }
    if (element.name.equals("listitem")) {
      Integer ordinal = presenter.findContinuedOrdinal(node);
      element.setAttribute(
          "override", ordinal == null ? node.attributes().get("override") : ordinal.toString());
    } else if (Role.fromType(node.type()) != Role.ITEM
        && !node.attributes().containsKey("label")
        && Schema.getSchema(index.vocabulary).findType(element.name) instanceof ElementType type
        && type.declaresAttribute("label")) {
      String number = presenter.numberNode(node).path();
      element.setAttribute("label", number.isEmpty() ? null : number);
    }
  }

  /**
   * DITA and S1000D cannot state a number, so an element with only a title stands for each numbered
   * section, table and figure in {@code excluded}.
   */
  List<XmlNode> createPlaceholders(NodeView excluded, String scope) {
    List<XmlNode> placeholders = new ArrayList<>();
    if (index.vocabulary != Vocabulary.DITA && index.vocabulary != Vocabulary.S1000D) {
      return placeholders;
    }
    Map<Id, XmlNode> parts = new HashMap<>();
    for (NodeView node : presenter.listCountedBlocks(excluded)) {
      if (presenter.tree.isSection(node)) {
        XmlNode section = createSection(node, scope);
        XmlNode part = parts.get(node.parent());
        if (part != null) {
          part.insertChildren(Integer.MAX_VALUE, List.of(section));
        } else {
          placeholders.add(section);
          parts.put(node.id(), section);
        }
      } else if (node.type().matches("example|fig|figure|table")) {
        placeholders.add(createCaptionedBlock(node, scope));
      }
    }
    return placeholders;
  }

  /** Returns a group with a notice for each step of {@code excluded} that later steps count. */
  List<XmlNode> createStepPlaceholders(NodeView excluded, String scope) {
    List<XmlNode> steps = new ArrayList<>();
    for (NodeView item : presenter.listContinuedItems(excluded)) {
      for (int count = presenter.countItems(item); count > 0; count--) {
        XmlNode notice = XmlNode.createText(presenter.hullFilter.formatNotice());
        steps.add(
            presented.createElement(
                "step", List.of(presented.createElement("para", List.of(notice), scope)), scope));
      }
    }
    return steps.isEmpty() ? steps : List.of(presented.createElement("substeps", steps, scope));
  }

  private XmlNode createSection(NodeView section, String scope) {
    XmlNode placeholder;
    if (presenter.tree.isMapEntry(section) && !layout.isPresented(section)) {
      String name = section.type().replaceFirst("topicref|keydef", "topichead");
      placeholder = presented.createElement(name, List.of(), scope);
      placeholder.setAttribute("navtitle", presenter.hullFilter.formatNotice());
    } else if (section.type().matches("dmodule|pm|pmEntry")) {
      placeholder = presented.createElement("pmEntry", List.of(createTitle("pmEntryTitle")), scope);
    } else {
      placeholder =
          presented.createElement("section", List.of(createTitle(Titles.DEFAULT_NAME)), scope);
    }
    placeholder.nodeId = section.id();
    return placeholder;
  }

  private XmlNode createCaptionedBlock(NodeView block, String scope) {
    List<XmlNode> children = new ArrayList<>(List.of(createTitle(Titles.DEFAULT_NAME)));
    if (block.type().equals("table")) {
      XmlNode group = XmlNode.createElement("entry", List.of());
      for (String name : List.of("row", "tbody", "tgroup")) {
        group = XmlNode.createElement(name, List.of(group));
      }
      group.setAttribute("cols", "1");
      children.add(group);
    }
    String name =
        block.type().startsWith("fig")
            ? index.vocabulary == Vocabulary.DITA ? "fig" : "figure"
            : block.type();
    return presented.createElement(name, children, scope);
  }

  private XmlNode createTitle(String name) {
    return XmlNode.createElement(
        name, List.of(XmlNode.createText(presenter.hullFilter.formatNotice())));
  }
}
