package keel.formats.exporter;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import keel.core.Conflict;
import keel.core.Id;
import keel.core.NodeView;
import keel.formats.presentation.HullFilter;
import keel.formats.presentation.ManualTree;
import keel.formats.presentation.Presentation;
import keel.formats.presentation.Presenter;
import keel.formats.presentation.Role;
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

  /** Bounds the recursion through content references, and through nodes without an element. */
  private static final int MAX_DEPTH = 50;

  private static final List<String> NOTICE_ATTRIBUTES =
      List.of("applicRefId", "cautionRefs", "warningRefs");
  private static final Set<String> TEXT_HOLDERS = Set.of("para", "programlisting", "title");
  private static final Set<String> LIST_SEPARATORS =
      Set.of("stepsection", "data", XmlNode.COMMENT, XmlNode.INSTRUCTION);
  private static final Pattern FRONT_MATTER =
      Pattern.compile("abstract|identAndStatusSection|shortdesc|.*info|(sub|book)?title");
  private static final List<String> UNCHECKED_FLAGS =
      List.of(Reserved.UNCHECKED_TAG, Reserved.UNCHECKED_CONTENT);

  /**
   * The label of a node, and the title node below it that stands for that label. A null label is
   * already written.
   */
  private record TitleOverride(Id titleNode, @Nullable String label) {}

  /**
   * What a node inherits.
   *
   * @param reuseDepth the number of content references that the node is written for
   * @param spliceDepth the number of its nearest ancestors that have no element
   * @param presenter resolves keys in the key scope that applies here
   */
  private record Context(
      @Nullable TitleOverride override, int reuseDepth, int spliceDepth, Presenter presenter) {
    Context(Presenter presenter) {
      this(null, 0, 0, presenter);
    }

    Context enterReuse(NodeView reference) {
      return new Context(null, reuseDepth + 1, spliceDepth, presenter.enterReuse(reference));
    }
  }

  private final ManualIndex index;
  private final Presenter presenter;
  private final ManualTree tree;
  private final PictureElements pictures;
  private final Vocabulary targetVocabulary;
  private final ExportLayout layout;
  private final ReferenceWriter references;
  private final PresentedElements presented;
  private final ModuleReferences modules;
  private final HullNumbers hullNumbers;
  private long remainingReusedCount;

  /** The content references into which a repair can move a sibling; a resolver would discard it. */
  private final Set<Id> expandedReferences = new HashSet<>();

  /** The exported section, or its topic, which repeats the conditions of its ancestors. */
  private @Nullable Id noticeHolder;

  /** The exported section, topic or body whose content starts with the preceding warnings. */
  private @Nullable Id warningHolder;

  ElementFactory(ManualIndex index, PictureElements pictures) {
    this.pictures = pictures;
    this.index = index;
    presenter = index.presenter;
    tree = presenter.tree;
    targetVocabulary = index.vocabulary;
    layout = new ExportLayout(index);
    references = new ReferenceWriter(index, layout);
    presented = new PresentedElements(index, references, pictures);
    modules = new ModuleReferences(index);
    hullNumbers = new HullNumbers(index, layout, presented);
    remainingReusedCount = index.getMaxReusedCount();
  }

  /** Returns the element of the exported node, with the warnings that precede it. */
  XmlNode createRoot(Id id) {
    NodeView node = tree.getNode(id);
    XmlNode parent = XmlNode.createElement("section", List.of());
    parent.scope = layout.findScope(node);
    parent.nodeId = id;
    Translator.translateTag(targetVocabulary, parent);
    List<XmlNode> nodes = new ArrayList<>();
    if (!tree.isSection(node) && !tree.isReferencedTopic(node)) {
      nodes.addAll(presented.createNotices(presenter.listInheritedNotices(node), parent.scope));
      appendPrecedingWarnings(parent, nodes);
    } else {
      noticeHolder = Objects.requireNonNullElse(tree.findTopic(node), node).id();
      if (!index.precedingWarnings.isEmpty() || !index.listIncompleteAncestors(node).isEmpty()) {
        selectWarningHolder(node);
      }
    }
    appendNode(node, parent, new Context(presenter), nodes);
    parent.setChildren(nodes);
    return nodes.size() == 1 && id.equals(nodes.getFirst().nodeId) ? nodes.getFirst() : parent;
  }

  private void appendPrecedingWarnings(XmlNode parent, List<XmlNode> siblings) {
    index
        .listIncompleteAncestors(index.ancestors.getFirst())
        .forEach(text -> appendNotice(text, parent, siblings));
    index.precedingWarnings.forEach(
        (id, warning) -> {
          Presenter warningPresenter = warning.presenter();
          appendNode(
              tree.getNode(id),
              parent,
              new Context(null, warningPresenter.equals(presenter) ? 0 : 1, 0, warningPresenter),
              siblings);
          siblings.addAll(presented.createNotices(warning.listConditionNotices(id), parent.scope));
        });
  }

  /** Makes the content of {@code section}, its topic or its body start with the warnings. */
  private void selectWarningHolder(NodeView section) {
    NodeView holder = section;
    while (presenter.findReusedNode(holder) == null
        && index.readChildren(holder.id()).stream().filter(this::isContent).findFirst().orElse(null)
            instanceof NodeView first
        && tree.isTransparent(first)
        && !presenter.hullFilter.isExcluded(first)) {
      holder = first;
    }
    warningHolder = holder.id();
    expandIfReference(holder);
  }

  private boolean isContent(NodeView child) {
    return presenter.isPrintedContent(child) && !FRONT_MATTER.matcher(child.type()).matches();
  }

  private void appendNode(NodeView node, XmlNode parent, Context context, List<XmlNode> siblings) {
    XmlNode element = new XmlNode(node.type(), node.attributes());
    element.scope = context.reuseDepth > 0 ? parent.scope : layout.computeScope(node, parent.scope);
    if (context.presenter.hullFilter.isExcluded(node)) {
      appendExcluded(node, parent, context, siblings);
    } else if (new TitleOverride(node.id(), null).equals(context.override)) {
      appendChildren(node, index.readChildren(node.id()), parent, context, siblings);
    } else if (targetVocabulary == Vocabulary.S1000D
        && (modules.isStaleReference(node)
            || (!node.id().equals(parent.nodeId)
                && (modules.isEmptyEntry(node)
                    || (parent.name.equals("pmEntry") && modules.isEntryText(node)))))) {
      siblings.add(presented.createComment(node));
    } else if (context.reuseDepth > 0 || layout.isPresented(node)) {
      appendPresented(node, element, context, siblings);
    } else if (element.isElement()) {
      appendElement(node, element, parent, context, siblings);
    } else {
      appendLeaf(node, element, parent, siblings);
    }
  }

  /** Appends what remains of a node for other hulls: its number, and the warnings to retain. */
  private void appendExcluded(
      NodeView node, XmlNode parent, Context context, List<XmlNode> siblings) {
    List<XmlNode> warnings = new ArrayList<>();
    PrecedingWarnings.listRetainedWarnings(context.presenter, node)
        .forEach(
            (id, warning) -> {
              Context inner = new Context(null, context.reuseDepth + 1, 0, warning.presenter());
              appendNode(tree.getNode(id), parent, inner, warnings);
              warnings.addAll(
                  presented.createNotices(warning.listConditionNotices(id), parent.scope));
            });
    HullFilter filter = context.presenter.hullFilter;
    warnings.addAll(hullNumbers.createPlaceholders(node, parent.scope));
    warnings.addAll(hullNumbers.createStepPlaceholders(node, parent.scope));
    if (!filter.needsNotice(node)) {
      siblings.addAll(warnings);
      return;
    }
    XmlNode notice = createParagraph(filter.formatNotice(), parent);
    boolean isNative = context.reuseDepth == 0 && !layout.isPresented(node);
    if (isNative && node.type().equals("cmd")) {
      notice.name = "cmd";
    }
    warnings.add(targetVocabulary == Vocabulary.S1000D ? warnings.size() : 0, notice);
    if (presenter.isNumberedItem(node)) {
      String name = Objects.requireNonNull(presented.selectName(node, presenter.presentNode(node)));
      siblings.add(presented.createElement(name, warnings, parent.scope));
      hullNumbers.writeNumber(node, siblings.getLast());
      for (Id further : context.presenter.listFurtherReusedNodes(node)) {
        if (Role.fromType(tree.getType(further)) == Role.ITEM) {
          List<XmlNode> content = List.of(createParagraph(filter.formatNotice(), parent));
          siblings.add(presented.createElement(name, content, parent.scope));
        }
      }
    } else if (isNative && filter.isDefinition(node)) {
      siblings.add(presented.createElement(node.type(), warnings, parent.scope));
    } else {
      siblings.addAll(warnings);
    }
  }

  private void appendElement(
      NodeView node, XmlNode element, XmlNode parent, Context context, List<XmlNode> siblings) {
    if (expandedReferences.contains(node.id())) {
      appendPresented(node, element, context, siblings);
      return;
    }
    boolean spellsOutNotices = !references.rewriteReferences(node, element);
    if (spellsOutNotices) {
      NOTICE_ATTRIBUTES.forEach(name -> element.setAttribute(name, null));
      if (!references.rewriteReferences(node, element)) {
        appendPresented(node, element, context, siblings);
        return;
      }
    }
    if (targetVocabulary == Vocabulary.S1000D && !modules.updateStatus(node, element)) {
      return;
    }
    element.nodeId = node.id();
    finishElement(element);
    writeTargetId(node, element);
    hullNumbers.writeNumber(node, element);
    element.setChildLoader(() -> loadChildren(node, element, context.override, spellsOutNotices));
    pictures.expandImage(element);
    appendStartNumber(node, parent, siblings);
    siblings.addAll(
        targetVocabulary == Vocabulary.S1000D
            ? modules.addReference(node, element, parent)
            : List.of(element));
  }

  /**
   * DITA and S1000D start each list at 1, so a paragraph states any other start of {@code list}.
   */
  private void appendStartNumber(NodeView list, XmlNode parent, List<XmlNode> siblings) {
    if ((targetVocabulary == Vocabulary.DITA || targetVocabulary == Vocabulary.S1000D)
        && ("continues".equals(list.attributes().get("continuation"))
            || list.attributes().containsKey("startingnumber"))
        && tree.findChild(list, type -> Role.fromType(type) == Role.ITEM)
            instanceof NodeView item) {
      String number = presenter.presentNode(item).number();
      if (!number.matches("1?")) {
        siblings.add(createParagraph("[The next list starts at number " + number + ".]", parent));
      }
    }
  }

  private void writeTargetId(NodeView node, XmlNode element) {
    String targetId = index.targetIds.get(node.id());
    if (targetId != null) {
      element.setAttribute(targetVocabulary.getIdAttribute(), targetId);
    }
  }

  private void appendLeaf(NodeView node, XmlNode leaf, XmlNode parent, List<XmlNode> siblings) {
    if (!leaf.isText()) {
      leaf.text = node.text();
      siblings.add(leaf);
    }
    // These cannot have a label or children in XML, so what an edit put there follows them.
    if (!node.label().isEmpty()) {
      siblings.add(createParagraph(node.label(), parent));
    }
    if (leaf.isText()) {
      List<XmlNode> line =
          createInlineNodes(node, new InlineContent(node.text(), node.marks()), parent);
      boolean followsText = !line.isEmpty() && !siblings.isEmpty() && siblings.getLast().isInline;
      siblings.addAll(
          followsText ? List.of(presented.createElement("para", line, parent.scope)) : line);
    }
    List<NodeView> childNodes = index.readChildren(node.id());
    if (!childNodes.isEmpty() || !index.listConflictNotes(node).isEmpty()) {
      XmlNode holder = createParagraph("", parent);
      holder.setChildLoader(
          () ->
              appendChildren(node, childNodes, holder, new Context(presenter), new ArrayList<>()));
      siblings.add(holder);
    }
  }

  /** Appends {@code node} as it reads, and the rest of the range that it reuses. */
  private void appendPresented(
      NodeView node, XmlNode element, Context context, List<XmlNode> siblings) {
    if (context.presenter.isPlaceholder(node)) {
      return;
    } else if (!presenter.isPrintedContent(node)
        && !node.attributes().containsKey(Reserved.LABEL)
        && !node.type().endsWith("spec")) {
      if (context.reuseDepth == 0) {
        siblings.add(presented.createComment(node));
      }
      presenter
          .listPrintedDescendants(node)
          .forEach(printed -> appendNode(printed, element, context, siblings));
      return;
    } else if (context.reuseDepth > 0 && !canReuse(context, element, siblings)) {
      return;
    }
    Presentation presentation = context.presenter.presentNode(node);
    boolean isAddressable = context.reuseDepth == 0 && !layout.isPresented(node);
    boolean isTopic = isAddressable && DitaReferences.isTopicOrMap(node.type(), node.attributes());
    String name = isTopic ? node.type() : presented.selectName(node, presentation);
    String xmlId = element.getXmlId();
    for (String attribute : node.attributes().keySet()) {
      if (!PresentedElements.isLayoutAttribute(attribute)
          && !(isTopic && attribute.startsWith(Reserved.PREFIX))) {
        element.setAttribute(attribute, null);
      }
    }
    element.name = Objects.requireNonNullElse(name, "para");
    finishElement(element);
    presented.writeWarningLevel(node, element);
    if (isAddressable && xmlId != null) {
      element.setAttribute(targetVocabulary.getIdAttribute(), layout.getExportedId(node, xmlId));
    }
    if (context.reuseDepth == 0) {
      writeTargetId(node, element);
      hullNumbers.writeNumber(node, element);
    }
    element.nodeId =
        context.reuseDepth == 0 || presentation.role() == Role.SECTION ? node.id() : null;
    boolean isSpliced = name == null && context.spliceDepth < MAX_DEPTH;
    Context inner =
        new Context(
            context.override,
            context.reuseDepth,
            isSpliced ? context.spliceDepth + 1 : 0,
            context.presenter);
    Supplier<List<XmlNode>> loader =
        () -> {
          List<XmlNode> children =
              presented.createHeadings(node, presentation, name, element.scope);
          appendPresentedContent(
              node, element, name != null && TEXT_HOLDERS.contains(name), inner, children);
          return children;
        };
    if (isSpliced) {
      siblings.addAll(element.getXmlId() == null ? List.of() : List.of(element));
      siblings.addAll(loader.get());
    } else {
      element.setChildLoader(() -> normalizeChildren(element, loader.get()));
      siblings.add(
          presentation.role() == Role.ROW && presentation.style().equals("heading")
              ? XmlNode.createElement("thead", List.of(element))
              : element);
    }
    for (Id further : context.presenter.listFurtherReusedNodes(node)) {
      appendNode(tree.getNode(further), element, context.enterReuse(node), siblings);
    }
  }

  private void appendPresentedContent(
      NodeView node, XmlNode element, boolean holdsText, Context context, List<XmlNode> children) {
    Presentation presentation = context.presenter.presentNode(node);
    List<NodeView> childNodes = index.readChildren(node.id());
    boolean enclosesChildren = node.text().isEmpty() && !childNodes.isEmpty();
    List<XmlNode> line = presented.createLine(node, presentation, enclosesChildren, element.scope);
    children.addAll(
        holdsText || line.isEmpty()
            ? line
            : List.of(presented.createElement("para", line, element.scope)));
    Context reuse = context.enterReuse(node);
    if (presentation.reusedNode() != null && canReuse(reuse, element, children)) {
      if (node.id().equals(warningHolder)) {
        appendPrecedingWarnings(element, children);
      }
      appendPresentedContent(
          tree.getNode(presentation.reusedNode()), element, holdsText, reuse, children);
    }
    Id titleNode = Titles.isWrapper(node.type()) ? null : findTitleNode(childNodes, 0);
    appendChildren(
        node,
        childNodes.stream().filter(child -> !context.presenter.isPlaceholder(child)).toList(),
        element,
        new Context(
            titleNode == null ? context.override : new TitleOverride(titleNode, null),
            context.reuseDepth,
            context.spliceDepth,
            context.presenter),
        children);
    if (enclosesChildren
        && presentation.generated().blob() == null
        && !presentation.generated().after().isEmpty()) {
      children.add(createParagraph(presentation.generated().after(), element));
    }
  }

  /** Counts one reused node. Past a limit, it appends a notice and returns false. */
  private boolean canReuse(Context context, XmlNode element, List<XmlNode> siblings) {
    boolean isAllowed = --remainingReusedCount > 0 && context.reuseDepth <= MAX_DEPTH;
    appendNotice(isAllowed ? null : "[Further reused content is omitted.]", element, siblings);
    return isAllowed;
  }

  private List<XmlNode> loadChildren(
      NodeView node,
      XmlNode element,
      @Nullable TitleOverride inheritedOverride,
      boolean spellsOutNotices) {
    List<NodeView> childNodes = index.readChildren(node.id());
    List<XmlNode> children = new ArrayList<>(childNodes.size() + 1);
    InlineContent content = new InlineContent(node.text(), node.marks());
    TitleOverride override = inheritedOverride;
    if (override != null && override.label != null && override.titleNode.equals(node.id())) {
      content = content.applyLabel(override.label);
    }
    Id titleNode = Titles.isWrapper(node.type()) ? null : findTitleNode(childNodes, 0);
    String label = findWrittenLabel(node);
    if (titleNode != null) {
      override = new TitleOverride(titleNode, label);
    } else if (!label.isEmpty()) {
      // A title in the metadata of DocBook would be that of the parent.
      String name =
          targetVocabulary.isDocBook() && targetVocabulary.titleWrappers.contains(node.type())
              ? "bibliomisc"
              : Titles.DEFAULT_NAME;
      children.add(XmlNode.createElement(name, List.of(XmlNode.createText(label))));
    }
    if (spellsOutNotices) {
      children.addAll(
          presented.createNotices(presenter.presentNode(node).notices(), element.scope));
    }
    children.addAll(createInlineNodes(node, content, element));
    return normalizeChildren(
        element,
        appendChildren(
            node, childNodes, element, new Context(override, 0, 0, presenter), children));
  }

  private List<XmlNode> normalizeChildren(XmlNode element, List<XmlNode> children) {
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
      Context context,
      List<XmlNode> children) {
    List<String> notes = new ArrayList<>(index.listConflictNotes(node));
    if (node.id().equals(noticeHolder)) {
      presenter
          .listInheritedNotices(index.ancestors.getFirst())
          .forEach(notice -> notes.add(notice.text()));
    }
    boolean isRow = Role.fromType(node.type()) == Role.ROW;
    if (isRow && index.isRetained(node.id()) && !element.name.equals("row")) {
      appendRetainedCells(node, element, context, children);
    } else {
      selectExpandedReferences(childNodes);
      boolean lacksWarnings =
          node.id().equals(warningHolder) && presenter.findReusedNode(node) == null;
      for (NodeView child : childNodes) {
        if (lacksWarnings && isContent(child)) {
          appendPrecedingWarnings(element, children);
          lacksWarnings = false;
        }
        if (!notes.isEmpty()
            && (Role.fromType(child.type()) == Role.ITEM || tree.isSection(child))) {
          notes.forEach(note -> children.add(createParagraph(note, element)));
          notes.clear();
        }
        appendNotice(index.findGapNotice(node.id(), child.id()), element, children);
        appendNode(child, element, context, children);
      }
      if (lacksWarnings) {
        appendPrecedingWarnings(element, children);
      }
      appendNotice(index.findGapNotice(node.id(), null), element, children);
    }
    for (String note : notes) {
      if (isRow && !children.isEmpty() && children.getLast().nodeId != null) {
        children
            .getLast()
            .insertChildren(Integer.MAX_VALUE, List.of(createParagraph(note, element)));
      } else {
        children.add(createParagraph(note, element));
      }
    }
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

  /** Content between items moves into the next item, or else into the last. */
  private void selectExpandedReferences(List<NodeView> siblings) {
    NodeView lastItem = null;
    boolean hasMisplacedContent = false;
    for (NodeView sibling : siblings) {
      if (Role.fromType(sibling.type()) == Role.ITEM) {
        if (hasMisplacedContent) {
          expandIfReference(sibling);
        }
        lastItem = sibling;
        hasMisplacedContent = false;
      } else {
        hasMisplacedContent |= !LIST_SEPARATORS.contains(sibling.type());
      }
    }
    if (hasMisplacedContent && lastItem != null) {
      expandIfReference(lastItem);
    }
  }

  private void expandIfReference(NodeView item) {
    if (presenter.findReusedNode(item) != null) {
      expandedReferences.add(item.id());
    }
  }

  /** Outside the CALS model, only a cell for each deleted one keeps the others in their columns. */
  private void appendRetainedCells(
      NodeView row, XmlNode element, Context context, List<XmlNode> cells) {
    for (Id id : index.document.getRestorableChildren(row.id())) {
      NodeView child = tree.getNode(id);
      if (child.state().isVisible()) {
        appendNode(child, element, context, cells);
      } else if (Role.fromType(child.type()) == Role.ENTRY) {
        List<XmlNode> content = new ArrayList<>();
        appendNotice(ManualIndex.formatGapNotice(1), element, content);
        cells.add(XmlNode.createElement(child.type(), content));
        cells.getLast().setAttribute("colspan", child.attributes().get("colspan"));
        cells.getLast().setAttribute("rowspan", child.attributes().get("rowspan"));
      }
    }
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
    return presented.createElement("para", List.of(XmlNode.createText(text)), parent.scope);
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
    if (content.marks().isEmpty()) {
      return content.createNodes();
    }
    List<XmlNode> elements =
        new ArrayList<>(List.of(XmlNode.createElement("phrase", content.createNodes())));
    for (int next = 0; next < elements.size(); next++) {
      List<XmlNode> children = new ArrayList<>();
      for (XmlNode child : elements.get(next).getChildren()) {
        child.scope = parent.scope;
        XmlNode source = child.copyElement();
        if (!child.isElement()) {
          children.add(child);
        } else if (references.rewriteReferences(holder, child)) {
          child.generatedWords = () -> presented.presentElement(holder, source).formatPrinted();
          children.add(child);
          elements.add(child);
        } else {
          children.addAll(presented.replaceElement(holder, child));
        }
      }
      elements.get(next).setChildren(children);
    }
    for (XmlNode element : elements.subList(1, elements.size())) {
      finishElement(element);
      pictures.expandImage(element);
    }
    return elements.getFirst().getChildren();
  }

  private void finishElement(XmlNode element) {
    if (!element.attributes.isEmpty()) {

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
}
