package keel.formats.exporter;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import keel.core.Conflict;
import keel.core.Id;
import keel.core.NodeView;
import keel.formats.presentation.Link;
import keel.formats.presentation.ManualTree;
import keel.formats.presentation.Origin;
import keel.formats.presentation.Presentation;
import keel.formats.xml.DitaReferences;
import keel.formats.xml.InlineContent;
import keel.formats.xml.Reserved;
import keel.formats.xml.S1000dStructure;
import keel.formats.xml.TableStructure;
import keel.formats.xml.Titles;
import keel.formats.xml.Translator;
import keel.formats.xml.Vocabulary;
import keel.formats.xml.XmlNode;
import org.jspecify.annotations.Nullable;

/**
 * The inverse of the import's mapping: presents nodes as XML elements whose children are read on
 * demand. Loading an element's children may also complete its attributes. Owned by one export.
 */
@SuppressWarnings("BadInstanceof") // A type pattern binds a nullable result and tests it at once.
final class ElementFactory {
  /** The {@code role} of the paragraph that marks what a retained node is missing. */
  private static final String INCOMPLETE_ROLE = Reserved.PREFIX + "incomplete";

  private static final List<String> UNCHECKED_FLAGS =
      List.of(Reserved.UNCHECKED_TAG, Reserved.UNCHECKED_CONTENT);

  /** The label of a node, and the title node below it that stands for that label. */
  private record TitleOverride(Id titleNode, String label) {}

  private final ManualIndex index;

  private final ManualTree tree;
  private final PictureElements pictures;
  private final Vocabulary targetVocabulary;

  ElementFactory(ManualIndex index, PictureElements pictures) {
    this.pictures = pictures;
    this.index = index;

    tree = index.presenter.tree;
    targetVocabulary = index.vocabulary;
  }

  /** Returns the element of any visible node, in the scope that its ancestors give it. */
  XmlNode createRoot(Id id) {
    NodeView node = tree.getNode(id);
    XmlNode parent = XmlNode.createElement("section", List.of());
    parent.scope = tree.getOrigin(node).scope();
    List<XmlNode> nodes = new ArrayList<>();
    appendNode(node, parent, null, nodes);
    parent.setChildren(nodes);
    return node.type().charAt(0) == '#' ? parent : nodes.getFirst();
  }

  private void appendNode(
      NodeView node, XmlNode parent, @Nullable TitleOverride override, List<XmlNode> siblings) {
    XmlNode element = new XmlNode(node.type(), node.attributes());
    element.scope = Origin.computeScope(node, parent.scope);
    if (element.isElement()) {
      element.nodeId = node.id();
      finishElement(element);
      String targetId = index.targetIds.get(node.id());
      if (targetId != null) {
        element.setAttribute(index.vocabulary.getIdAttribute(), targetId);
      }
      element.setChildLoader(() -> loadChildren(node, element, override));
      pictures.expandImage(element);
      siblings.add(element);
      return;
    }
    if (element.isText()) {
      if (!siblings.isEmpty() && siblings.getLast().isInline) {
        siblings.add(XmlNode.createText("\n"));
      }
    } else {
      element.text = node.text();
      siblings.add(element);
    }
    // These cannot have a label or children in XML, so what an edit put there follows them.
    if (!node.label().isEmpty()) {
      siblings.add(createParagraph(node.label(), parent));
    }
    if (element.isText()) {
      siblings.addAll(
          createInlineNodes(node, new InlineContent(node.text(), node.marks()), parent));
    }
    List<NodeView> childNodes = index.readChildren(node.id());
    if (!childNodes.isEmpty()) {
      XmlNode holder = createParagraph("", parent);
      holder.setChildLoader(
          () -> appendChildren(node, childNodes, holder, null, new ArrayList<>()));
      siblings.add(holder);
    }
  }

  private List<XmlNode> loadChildren(
      NodeView node, XmlNode element, @Nullable TitleOverride inheritedOverride) {
    List<NodeView> childNodes = index.readChildren(node.id());
    List<XmlNode> children = new ArrayList<>(childNodes.size() + 1);
    InlineContent content = new InlineContent(node.text(), node.marks());
    TitleOverride override = inheritedOverride;
    if (override != null && override.titleNode.equals(node.id())) {
      content = content.applyLabel(override.label);
    }
    Id titleNode = Titles.isWrapper(node.type()) ? null : findTitleNode(childNodes, 0);
    String label = findWrittenLabel(node);
    if (titleNode != null) {
      override = new TitleOverride(titleNode, label);
    } else if (!label.isEmpty()) {
      children.add(XmlNode.createElement(Titles.DEFAULT_NAME, List.of(XmlNode.createText(label))));
    }
    children.addAll(createInlineNodes(node, content, element));
    appendChildren(node, childNodes, element, override, children);
    if (element.name.equals("tgroup") || element.name.endsWith("table")) {
      children = TableGrids.layOutChildren(index, element, children);
      return TableStructure.normalizeChildren(element, children);
    }
    if (targetVocabulary == Vocabulary.GENERIC
        || element.attributes.containsKey(Reserved.UNCHECKED_CONTENT)) {
      return children;
    } else if (targetVocabulary != Vocabulary.S1000D) {
      // A step of DITA may have several groups.
      boolean needsGroup =
          element.name.equals("step")
              && (targetVocabulary.isDocBook()
                  || children.stream().anyMatch(child -> child.name.endsWith("step")));
      return needsGroup ? Translator.groupSubsteps(children) : children;
    }
    String wrapperName = Translator.findTextWrapper(targetVocabulary, element.name);
    return S1000dStructure.normalizeChildren(
        element, wrapperName == null ? children : Translator.wrapInlineRuns(children, wrapperName));
  }

  /** The title that a DITA map entry shares with its topic is written in the topic. */
  private String findWrittenLabel(NodeView node) {
    if (node.attributes().isEmpty()) {
      return node.label();
    }
    return tree.findTopic(node) != null ? "" : index.presenter.findLabelNode(node).label();
  }

  /** Appends the visible children, and a notice for each run of deleted ones in a retained node. */
  private List<XmlNode> appendChildren(
      NodeView node,
      List<NodeView> childNodes,
      XmlNode element,
      @Nullable TitleOverride override,
      List<XmlNode> children) {
    for (NodeView child : childNodes) {
      appendNotice(index.findGapNotice(node.id(), child.id()), element, children);
      appendNode(child, element, override, children);
    }
    appendNotice(index.findGapNotice(node.id(), null), element, children);
    for (Conflict conflict : index.getConflicts(node.id())) {
      XmlNode marker =
          XmlNode.createInstruction(
              Reserved.CONFLICT_INSTRUCTION, conflict.kind().name().toLowerCase(Locale.ROOT));
      marker.isInline = !children.isEmpty() && children.getLast().isInline;
      if (!children.isEmpty()) { // An empty element may be one that admits no instruction.
        children.add(marker);
      }
    }
    return children;
  }

  private void appendNotice(@Nullable String text, XmlNode parent, List<XmlNode> children) {
    if (text != null) {
      XmlNode notice = createParagraph(text, parent);
      notice.setAttribute(
          targetVocabulary == Vocabulary.DITA ? "outputclass" : "role",
          targetVocabulary == Vocabulary.S1000D ? null : INCOMPLETE_ROLE);
      children.add(notice);
    }
  }

  private XmlNode createParagraph(String text, XmlNode parent) {
    XmlNode paragraph = XmlNode.createElement("para", List.of(XmlNode.createText(text)));
    paragraph.scope = parent.scope;
    finishElement(paragraph);
    return paragraph;
  }

  private @Nullable Id findTitleNode(List<NodeView> nodes, int wrapperDepth) {
    for (NodeView node : nodes) {
      if (node.attributes().containsKey(Reserved.LABEL)) {
        return node.id();
      }
    }
    for (NodeView node : nodes) {
      if (wrapperDepth < Titles.MAX_WRAPPER_DEPTH
          && Titles.isWrapper(node.type())
          && findTitleNode(index.readChildren(node.id()), wrapperDepth + 1)
              instanceof Id titleNode) {
        return titleNode;
      }
    }
    return null;
  }

  private List<XmlNode> createInlineNodes(NodeView holder, InlineContent content, XmlNode parent) {
    return content.createNodes(
        element -> {
          element.scope = parent.scope;
          replaceOuterReference(holder, element);
          finishElement(element);
          pictures.expandImage(element);
        });
  }

  private void finishElement(XmlNode element) {
    if (!element.attributes.isEmpty()) {
      resolveTarget(element);
      for (String flag : UNCHECKED_FLAGS) {
        String sourceVocabulary = element.attributes.get(flag);
        if (sourceVocabulary != null
            && !sourceVocabulary.equals(targetVocabulary.getPublicName())) {
          element.setAttribute(flag, null);
        }
      }
    }
    Translator.translateTag(targetVocabulary, element);
  }

  /** Replaces a node id by the attribute with which the vocabulary names a target. */
  private void resolveTarget(XmlNode reference) {
    Id target = Id.parse(reference.attributes.getOrDefault(Reserved.TARGET, ""));
    String xmlId = target == null ? null : index.targetIds.get(target);
    if (target == null || xmlId == null) {
      return;
    }
    if (targetVocabulary == Vocabulary.DITA) {
      reference.setAttribute("href", createDitaUri(reference.scope, target, xmlId));
    } else {
      reference.setAttribute(
          targetVocabulary == Vocabulary.S1000D ? "internalRefId" : "linkend", xmlId);
    }
  }

  /**
   * A cross-reference that leaves the exported subtree becomes the words that the manual shows for
   * it.
   */
  private void replaceOuterReference(NodeView holder, XmlNode element) {
    if (index.ancestors.size() == 1
        || !element.name.equals("xref")
        || DitaReferences.hasTarget(element.attributes)) {
      return;
    }
    Presentation.Generated reference = index.presenter.presentReference(holder, element.attributes);
    Link link = reference.link();
    if (link != null
        && !link.isBroken()
        && link.node() != null
        && !index.isInSubtree(link.node())) {
      element.name = targetVocabulary.isDocBook() ? "phrase" : "emphasis";
      element.attributes = Map.of();
      element.setChildren(
          element.getChildren().isEmpty()
              ? List.of(XmlNode.createText(reference.after()))
              : element.getChildren());
    }
  }

  /**
   * A section directly in a topic is written as a nested topic, and one in a map as a topic file.
   */
  private String createDitaUri(String basePath, Id target, String xmlId) {
    String path = "";
    NodeView topic = null;
    boolean isInMap = false;
    for (NodeView node : tree.listPath(tree.getNode(target))) {
      if (node.attributes().containsKey(Reserved.FILE)) {
        path = tree.getOrigin(node).scope();
        isInMap = node.type().endsWith("map");
        topic = node;
      } else if (tree.findTopic(node) instanceof NodeView referenced) {
        path = tree.getOrigin(referenced).scope();
        topic = referenced;
      } else if (tree.isSection(node)
          && (isInMap || (topic != null && topic.id().equals(node.parent())))) {
        path =
            isInMap
                ? DitaReferences.createTopicPath(tree.getOrigin(node).scope(), node.id())
                : path;
        topic = node;
      }
    }
    boolean isTopic = topic == null || topic.id().equals(target) || target.equals(topic.parent());
    String topicId =
        topic == null ? xmlId : DitaReferences.getTopicId(topic.attributes(), topic.id());
    return DitaReferences.createUri(basePath, path) + "#" + topicId + (isTopic ? "" : "/" + xmlId);
  }
}
