package keel.formats.exporter;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import keel.core.Blob;
import keel.core.Id;
import keel.core.NodeView;
import keel.formats.json.Json;
import keel.formats.presentation.InlineBuilder;
import keel.formats.presentation.Link;
import keel.formats.presentation.ManualTree;
import keel.formats.presentation.Markup;
import keel.formats.presentation.Presentation;
import keel.formats.presentation.PresentedText;
import keel.formats.presentation.Presenter;
import keel.formats.presentation.Role;
import keel.formats.presentation.Targets;
import keel.formats.xml.InlineContent;
import keel.formats.xml.PictureReferences;
import keel.formats.xml.Reserved;
import keel.formats.xml.Resources;
import keel.formats.xml.SignalWords;
import keel.formats.xml.TextRun;
import keel.formats.xml.Titles;
import keel.formats.xml.Translator;
import keel.formats.xml.Vocabulary;
import keel.formats.xml.Whitespace;
import keel.formats.xml.XmlNode;
import org.jspecify.annotations.Nullable;

/**
 * Writes markup as the manual presents it, with the names of new content. That keeps the meaning of
 * another vocabulary's elements, and of references that an export cannot express.
 */
final class PresentedElements {
  private static final Set<String> LAYOUT_ATTRIBUTES =
      Resources.parseNames(
          "colname colnum cols continuation inheritnum morerows nameend namest numeration override spanname startingnumber");

  private final ManualIndex index;
  private final Presenter presenter;
  private final ManualTree tree;
  private final ReferenceWriter references;
  private final PictureElements pictures;

  PresentedElements(ManualIndex index, ReferenceWriter references, PictureElements pictures) {
    this.index = index;
    this.references = references;
    this.pictures = pictures;
    presenter = index.presenter;
    tree = presenter.tree;
  }

  /** Returns whether the attribute {@code name} is one that no generated words replace. */
  static boolean isLayoutAttribute(String name) {
    return LAYOUT_ATTRIBUTES.contains(name) || TableGrids.isIdentityAttribute(name);
  }

  /** Returns the element for {@code node}, or null if its content stands in its parent. */
  @Nullable String selectName(NodeView node, Presentation presentation) {
    String type = node.type();
    return switch (presentation.role()) {
      case SECTION -> tree.isReferencedTopic(node) ? null : "section";
      case PARAGRAPH -> "para";
      case LISTING -> "programlisting";
      case NOTE, CAUTION, WARNING, ROW -> Json.getPublicName(presentation.role());
      case STEPS ->
          tree.findChild(node, "mainProcedure"::equals) != null
              ? null // It only groups the steps with their requirements.
              : type.equals("substeps")
                  ? type
                  : type.matches("steps|.*[pP]rocedure") ? "procedure" : "orderedlist";
      case LIST -> "itemizedlist";
      case ITEM -> presenter.numberNode(node).name().startsWith("Step") ? "step" : "listitem";
      case TABLE -> type.equals("tgroup") ? type : "table";
      case ENTRY -> "entry";
      case ROWS -> type;
      case HIDDEN -> node.attributes().containsKey(Reserved.LABEL) ? Titles.DEFAULT_NAME : type;
      case OTHER ->
          presenter.warnings.findLevelAttribute(node) == null ? null : selectBoxName(node);
      case COMMENT -> null;
    };
  }

  /** S1000D has no attribute that makes a note count as a warning. */
  private String selectBoxName(NodeView box) {
    if (index.vocabulary != Vocabulary.S1000D && index.vocabulary != Vocabulary.DITA) {
      return "sidebar";
    }
    return switch (presenter.warnings.findAttributeLevel(box)) {
      case "danger", "warning" -> "warning";
      case "caution" -> "caution";
      default -> index.vocabulary == Vocabulary.S1000D ? "caution" : "note";
    };
  }

  /**
   * Returns the signal word for the level attribute of {@code node}, if the element {@code name}
   * would lose that level or state another. Otherwise returns "".
   */
  private String selectSignalWord(NodeView node, Presentation presentation, @Nullable String name) {
    if (name == null
        || (index.vocabulary != Vocabulary.S1000D && !Role.fromType(name).isAdmonition())) {
      return "";
    }
    String level = presenter.warnings.findAttributeLevel(node);
    return level.isEmpty()
            || level.equals(name)
            || level.equals(SignalWords.findWordLevel(presentation.heading()))
            || presenter.warnings.statesLevel(node, level)
        ? ""
        : level.toUpperCase(Locale.ROOT);
  }

  /** Gives {@code element} the attribute by which {@code node} is a warning, if there is one. */
  void writeWarningLevel(NodeView node, XmlNode element) {
    String level = presenter.warnings.findLevelAttribute(node);
    if (level != null && index.vocabulary != Vocabulary.S1000D) {
      element.setAttribute(index.vocabulary == Vocabulary.DITA ? "outputclass" : "role", level);
    }
  }

  /** Returns the title, heading and notices with which the element {@code name} starts. */
  List<XmlNode> createHeadings(
      NodeView node, Presentation presentation, @Nullable String name, String scope) {
    List<XmlNode> nodes = new ArrayList<>();
    // A map entry has the title of its topic, but a submap has its own.
    boolean hasTitle =
        tree.isReferencedTopic(node)
            ? node.type().endsWith("map")
            : tree.isSection(node) || presentation.labelNode().equals(node.id());
    // The text around a table or figure may name it by this number.
    boolean statesNumber = presentation.role() != Role.SECTION && index.losesStatedNumber(node);
    if (hasTitle && (statesNumber || !presentation.title().isEmpty())) {
      List<XmlNode> title = createInlineNodes(node, presentation.title(), scope);
      if (statesNumber) {
        title.add(XmlNode.createText(" [" + presentation.number() + " in the manual]"));
      }
      nodes.add(
          name == null
              ? createBoldParagraph(title, scope)
              : createElement(Titles.DEFAULT_NAME, title, scope));
    }
    if (!presentation.heading().isEmpty() && !presentation.heading().equalsIgnoreCase(name)) {
      nodes.add(createBoldParagraph(List.of(XmlNode.createText(presentation.heading())), scope));
    }
    String signalWord = selectSignalWord(node, presentation, name);
    if (!signalWord.isEmpty()) {
      nodes.add(createBoldParagraph(List.of(XmlNode.createText(signalWord)), scope));
    }
    nodes.addAll(createNotices(presentation.notices(), scope));
    return nodes;
  }

  List<XmlNode> createNotices(List<Presentation.Notice> notices, String scope) {
    List<XmlNode> nodes = new ArrayList<>();
    for (Presentation.Notice notice : notices) {
      String name = Json.getPublicName(notice.role());
      String paragraphName =
          Objects.requireNonNullElse(Translator.findTextWrapper(index.vocabulary, name), "para");
      nodes.add(
          createElement(
              name,
              List.of(
                  createElement(paragraphName, List.of(XmlNode.createText(notice.text())), scope)),
              scope));
    }
    return nodes;
  }

  /** Returns the text with the generated words, less those that follow the children. */
  List<XmlNode> createLine(
      NodeView node, Presentation presentation, boolean enclosesChildren, String scope) {
    Presentation.Generated generated = presentation.generated();
    List<XmlNode> nodes = new ArrayList<>(List.of(XmlNode.createText(generated.before())));
    if (generated.blob() != null) {
      nodes.add(
          finishElement(
              createInline(PictureReferences.IMAGE_TYPE, Map.of(Blob.ATTRIBUTE, generated.blob())),
              scope));
    }
    nodes.addAll(createInlineNodes(node, presentation.text(), scope));
    if (!enclosesChildren && generated.blob() == null) {
      nodes.add(XmlNode.createText(generated.after()));
    }
    nodes.removeIf(inline -> inline.isText() && inline.text.isEmpty());
    return nodes;
  }

  /** Returns a comment with the text of a subtree that is not printed. */
  XmlNode createComment(NodeView root) {
    StringBuilder text = new StringBuilder();
    index.document.walkSubtree(
        root.id(),
        (node, _) -> {
          text.append(' ')
              .append(node.label())
              .append(' ')
              .append(
                  presenter
                      .presentContent(node, new InlineContent(node.text(), node.marks()))
                      .formatAll());
          return true;
        });
    return XmlNode.createComment(Whitespace.collapseRuns(" " + root.type() + ":" + text + " "));
  }

  /** Returns how {@code element}, of the text of {@code holder}, reads. */
  PresentedText presentElement(NodeView holder, XmlNode element) {
    Targets.Target footnote =
        element.name.equalsIgnoreCase("footnoteref")
            ? presenter.targets.findTarget(
                new Markup(element.name, element.attributes, holder, true))
            : null;
    if (footnote != null && footnote.mark() != null) { // Its number would name nothing.
      return presenter.presentMark(footnote.node(), footnote.mark());
    }
    Vocabulary source =
        tree.getOrigin(holder).source().enterElement(element.attributes).vocabulary();
    TextRun run =
        TextRun.convertNodes(
            Objects.requireNonNullElse(source, index.vocabulary), List.of(element), true);
    return presenter.presentContent(holder, new InlineContent(run.text(), run.marks()));
  }

  /** Returns the nodes that replace {@code element} in the text of {@code holder}. */
  List<XmlNode> replaceElement(NodeView holder, XmlNode element) {
    String target = element.attributes.get(Reserved.TARGET);
    List<XmlNode> nodes =
        target != null && element.getChildren().isEmpty() && references.isMissing(target)
            ? List.of(XmlNode.createText("[missing: " + target + "]"))
            : createInlineNodes(holder, presentElement(holder, element), element.scope);
    XmlNode phrase = createInline("phrase", Map.of());
    phrase.setChildren(nodes);
    return index.vocabulary.isDocBook() ? List.of(phrase) : nodes;
  }

  XmlNode createElement(String name, List<XmlNode> children, String scope) {
    return finishElement(XmlNode.createElement(name, children), scope);
  }

  private XmlNode finishElement(XmlNode element, String scope) {
    element.scope = scope;
    Translator.translateTag(index.vocabulary, element);
    pictures.expandImage(element);
    return element;
  }

  private XmlNode createBoldParagraph(List<XmlNode> content, String scope) {
    XmlNode bold = createInline("emphasis", Map.of("role", "bold"));
    bold.setChildren(content);
    return createElement("para", List.of(finishElement(bold, scope)), scope);
  }

  private List<XmlNode> createInlineNodes(NodeView holder, PresentedText text, String scope) {
    List<Runnable> completions = new ArrayList<>();
    List<XmlNode> nodes =
        InlineBuilder.createNodes(
            text,
            span -> {
              XmlNode element = createSpanElement(holder, span, scope);
              if (element == null) {
                return List.of();
              }
              completions.add(() -> completeElement(holder, span, element, scope));
              return List.of(element);
            });
    completions.forEach(Runnable::run);
    for (PresentedText.Span span : text.spans()) {
      if (!span.isPrinted()) {
        nodes.add(
            XmlNode.createComment(
                span.note() != null
                    ? span.note().formatAll()
                    : text.source().substring(span.from(), span.to())));
        nodes.getLast().isInline = true;
      }
    }
    return nodes;
  }

  private @Nullable XmlNode createSpanElement(
      NodeView holder, PresentedText.Span span, String scope) {
    Link link = span.generated().link();
    if (span.note() != null) {
      return createInline("footnote", Map.of());
    } else if (span.content() != null && span.generated().blob() != null) {
      return createInline(
          PictureReferences.IMAGE_TYPE, Map.of(Blob.ATTRIBUTE, span.generated().blob()));
    } else if (link != null && link.url() != null) {
      return createInline("link", Map.of("xlink:href", link.url()));
    } else if (link != null && span.content() != null && index.isReferenced(link.node())) {
      XmlNode reference =
          createInline("xref", Map.of(Reserved.TARGET, String.valueOf(link.node())));
      reference.scope = scope;
      if (references.writeNodeReference(reference)) {
        return reference;
      }
    }
    return switch (span.style()) {
      case "bold", "conflict", "control" -> createInline("emphasis", Map.of("role", "bold"));
      case "deleted", "italic", "underline", "variable" -> createInline("emphasis", Map.of());
      case "code", "computer" -> createInline("literal", Map.of());
      case "subscript", "superscript" -> createInline(span.style(), Map.of());
      default -> findOtherSection(holder, span) == null ? null : createInline("emphasis", Map.of());
    };
  }

  private void completeElement(
      NodeView holder, PresentedText.Span span, XmlNode element, String scope) {
    Id section = findOtherSection(holder, span);
    if (span.note() != null) {
      XmlNode paragraph =
          createElement("para", createInlineNodes(holder, span.note(), scope), scope);
      paragraph.isInline = true;
      element.setChildren(List.of(paragraph));
    } else if (element.name.equals("xref") || element.name.equals(PictureReferences.IMAGE_TYPE)) {
      element.setChildren(List.of());
    } else if (span.style().equals("deleted")) {
      element.insertChildren(0, List.of(XmlNode.createText("[deleted: ")));
      element.insertChildren(Integer.MAX_VALUE, List.of(XmlNode.createText("]")));
    } else if (section != null) {
      String name =
          presenter.presentReference(holder, Map.of(Reserved.TARGET, section.toString())).after();
      element.insertChildren(Integer.MAX_VALUE, List.of(XmlNode.createText(" in " + name)));
    }
    finishElement(element, scope);
  }

  /** Without a link, the number of a step in another section would name one in this section. */
  private @Nullable Id findOtherSection(NodeView holder, PresentedText.Span span) {
    Link link = span.generated().link();
    NodeView target = link == null || link.isBroken() ? null : tree.findNode(link.node());
    if (target == null || Role.fromType(target.type()) != Role.ITEM) {
      return null;
    }
    Id section = tree.findSection(target).id();
    return section.equals(tree.findSection(holder).id()) ? null : section;
  }

  private static XmlNode createInline(String name, Map<String, String> attributes) {
    XmlNode element = new XmlNode(name, attributes);
    element.isInline = true;
    return element;
  }
}
