package keel.formats.presentation;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import keel.core.Id;
import keel.core.Mark;
import keel.core.NodeState;
import keel.core.NodeView;
import keel.core.text.Marks;
import keel.formats.xml.DitaReferences;
import keel.formats.xml.InlineContent;
import keel.formats.xml.PictureReferences;
import keel.formats.xml.Reserved;
import keel.formats.xml.Titles;
import keel.formats.xml.Whitespace;
import keel.formats.xml.XmlNode;
import org.jspecify.annotations.Nullable;

/**
 * The one reading of the manual's markup. A node's presentation depends only on the manual, never
 * on what else is displayed with it. An instance serves one state on one thread.
 */
public final class Presenter {

  /** How many nodes are tried for the summary of a node without text. */
  private static final int MAX_SUMMARY_NODE_COUNT = 32;

  /**
   * The start of the title or text of a node or, if it has none, of its descendant {@code source}.
   */
  public record Summary(String text, NodeView source) {}

  public final ManualTree tree;
  private final TitleFinder titles;
  private final SectionNumbers sections;
  private final ItemNumbers items;
  public final Targets targets;
  public final ReferencePresenter references;
  public final HullFilter hullFilter;
  public final Warnings warnings;
  private final TextPresenter texts;
  final EarlierImports earlierImports;
  final boolean omitsNumbers;

  /** The instance that resolves each key in the key scope of its own element. */
  final Presenter base;

  /** Null outside reused content. */
  final @Nullable ReusedNumbers reusedNumbers;

  private final Supplier<TargetIndex> index;
  private final Map<String, ItemNumbers> itemsByKeyScope = new HashMap<>();

  /** {@code index} is called only for an imported reference, and for each. */
  public Presenter(ManualTree tree, Supplier<TargetIndex> index) {
    this(tree, index, /* omitsNumbers= */ false);
  }

  /** With {@code omitsNumbers}, no presentation changes when the manual is renumbered. */
  public Presenter(ManualTree tree, Supplier<TargetIndex> index, boolean omitsNumbers) {
    this(tree, index, omitsNumbers, null);
  }

  private Presenter(
      ManualTree tree, Supplier<TargetIndex> index, boolean omitsNumbers, @Nullable String hull) {
    this.omitsNumbers = omitsNumbers;
    this.index = index;
    warnings = new Warnings(this, tree, null);
    hullFilter = new HullFilter(this, tree, hull);
    this.tree = tree;
    base = this;
    earlierImports = new EarlierImports(this, tree);
    reusedNumbers = null;
    titles = new TitleFinder(tree);
    sections = new SectionNumbers(tree, titles);
    items = new ItemNumbers(tree, this::countItems);
    targets = new Targets(tree, index, hullFilter);
    references = new ReferencePresenter(this, tree, targets, sections);
    texts = new TextPresenter(tree, references);
  }

  private Presenter(
      Presenter base, String reuseKeyScope, ReusedNumbers reusedNumbers, HullFilter hullFilter) {
    this.base = base;
    this.hullFilter = hullFilter;
    warnings = new Warnings(this, base.tree, base.warnings);
    index = base.index;
    omitsNumbers = base.omitsNumbers;
    this.reusedNumbers = reusedNumbers;
    tree = base.tree;
    titles = base.titles;
    earlierImports = base.earlierImports;
    sections = base.sections;
    items =
        base.itemsByKeyScope.computeIfAbsent(
            reuseKeyScope, _ -> new ItemNumbers(tree, this::countItems));
    targets = new Targets(base.targets, reuseKeyScope);
    references = new ReferencePresenter(this, tree, targets, sections);
    texts = new TextPresenter(tree, references);
  }

  /**
   * Returns the presenter for the content that {@code reference} reuses. It resolves keys in the
   * key scope of the outermost reference.
   */
  public Presenter enterReuse(NodeView reference) {
    return enterReuse(new Markup(reference.type(), reference.attributes(), reference, true));
  }

  Presenter enterReuse(Markup reference) {
    return new Presenter(
        base,
        targets.findKeyResolutionScope(reference).keyScope(),
        new ReusedNumbers(this, reference.holder(), reusedNumbers),
        hullFilter.hull != null && hullFilter.isInAdmonition(reference.holder())
            ? new HullFilter(base, tree, null)
            : hullFilter);
  }

  /**
   * Returns the presenter of the manual of {@code hull}, or this one if that is null.
   *
   * @throws keel.core.InvalidOperationException if the manual does not list {@code hull}
   */
  public Presenter selectHull(@Nullable String hull) {
    return hull == null ? this : new Presenter(tree, index, omitsNumbers, hull);
  }

  /** Returns whether the omission of {@code node} would leave a gap in the numbers of a list. */
  public boolean isNumberedItem(NodeView node) {
    return Role.fromType(node.type()) == Role.ITEM && !numberNode(node).isEmpty();
  }

  /**
   * Returns false if {@code node} certainly shows only its number and its stored label and text.
   */
  public static boolean mayGenerateText(NodeView node) {
    return !node.marks().isEmpty()
        || !node.attributes().isEmpty()
        || Profile.TEMPLATES.containsKey(Profile.getRuleName(node.type()))
        || Profile.HEADINGS.containsKey(node.type())
        || (node.label().isEmpty()
            && node.text().isEmpty()
            && Role.fromType(node.type()) == Role.OTHER);
  }

  /**
   * Returns whether a reference named a DITA key or something that the index lacks, so a newer one
   * may help.
   */
  public boolean hasMissedTarget() {
    return targets.hasMissedKey();
  }

  /** {@code hasChildren} spares a read, and counts the children that a deleted node displays. */
  public Presentation presentNode(NodeView node, boolean hasChildren) {
    Role role = findRole(node);
    Markup element =
        new Markup(
            node.type(),
            node.attributes(),
            node,
            !hasChildren && node.text().isEmpty() && node.label().isEmpty());
    List<Presentation.Notice> notices =
        node.attributes().isEmpty() && node.marks().isEmpty()
            ? List.of()
            : references.listAllNotices(element);
    NodeView reused = findReusedNode(node);
    boolean isPlain =
        role == Role.HIDDEN
            || role == Role.COMMENT
            || (reused != null && !ReferencePresenter.isReuse(element))
            || (element.isEmpty() && !notices.isEmpty() && node.type().equals("safetyRqmts"));
    return new Presentation(
        role,
        selectStyle(node),
        selectHeading(
            reused != null && role.isAdmonition() ? findSeveritySource(node) : node, role),
        omitsNumbers ? "" : numberNode(node).shown(),
        titles.findLabelNode(node).id(),
        hasChildren || role == Role.SECTION || reused != null
            ? presentTitle(node)
            : PresentedText.fromString(node.label()),
        notices,
        texts.presentText(element, new InlineContent(node.text(), node.marks())),
        isPlain
            ? Presentation.Generated.NONE
            : generateWords(element, hasChildren && node.text().isEmpty()),
        reused == null ? null : reused.id());
  }

  public Presentation presentNode(NodeView node) {
    return presentNode(node, !tree.getChildren(node).isEmpty());
  }

  public Role findRole(NodeView node) {
    if (node.attributes().containsKey(Reserved.LABEL) || isPlaceholder(node)) {
      return Role.HIDDEN;
    }
    Role role = Role.fromType(node.type());
    if (role == Role.HIDDEN && !isHidden(node)) {
      return node.type().equals("col") ? Role.ENTRY : Role.OTHER;
    } else if (role == Role.NOTE) {
      // DITA states the severity in an attribute; a plain manual may state it as the title.
      NodeView source = findSeveritySource(node);
      Role severity =
          Role.fromType(
              source.attributes().getOrDefault("type", node.label().toLowerCase(Locale.ROOT)));
      role = severity.isAdmonition() ? severity : role;
    }
    return (role == Role.OTHER || node.parent() == null)
            && (tree.isSection(node) || tree.isReferencedTopic(node))
        ? Role.SECTION
        : role;
  }

  /** Returns the first of {@code note} and the notes that it reuses that has a {@code type}. */
  NodeView findSeveritySource(NodeView note) {
    Set<Id> visited = new HashSet<>();
    NodeView source = note;
    while (source.attributes().getOrDefault("type", "-dita-use").startsWith("-dita-use")
        && visited.add(source.id())) {
      source = Objects.requireNonNullElse(enterReuse(note).findReusedNode(source), source);
    }
    return source;
  }

  /** Returns whether {@code node} is printed if its parent is. */
  public boolean isPrintedContent(NodeView node) {
    return !Origin.isOmitted(node, tree.getOrigin(node).vocabulary())
        && !node.attributes().containsKey(Reserved.LABEL)
        && !isHidden(node);
  }

  /** Returns the outermost descendants that are printed although {@code omitted} is not. */
  public List<NodeView> listPrintedDescendants(NodeView omitted) {
    if (omitted.attributes().containsKey(Reserved.LABEL)) {
      return tree.getChildren(omitted).stream().map(tree::getNode).toList();
    }
    List<NodeView> printed = new ArrayList<>();
    if (!omitted.type().equals("reltable")
        && DitaReferences.isResourceOnly(omitted.type(), omitted.attributes())) {
      tree.walkNodes(
          omitted,
          node ->
              !node.type().equals("reltable")
                  && !(DitaReferences.isExplicitlyPrinted(node.attributes()) && printed.add(node)));
    }
    return printed;
  }

  /** An element that lays out columns is hidden only while it holds no text. */
  public boolean isHidden(NodeView node) {
    return Role.fromType(node.type()) == Role.HIDDEN
        && (node.type().equals(XmlNode.INSTRUCTION)
            || node.type().equals("reltable")
            || isBlank(node));
  }

  /** Returns whether {@code node} is an empty child that a DTD requires in a content reference. */
  public boolean isPlaceholder(NodeView node) {
    NodeView parent = tree.isDita(node) ? tree.findNode(node.parent()) : null;
    return parent != null
        && !tree.isMapEntry(parent)
        && findReusedNode(parent) != null
        && isBlank(node);
  }

  private boolean isBlank(NodeView root) {
    List<NodeView> contentNodes = new ArrayList<>();
    tree.walkNodes(
        root,
        node -> {
          if (!node.label().isEmpty()
              || !node.text().isEmpty()
              || ReferencePresenter.isReuse(
                  new Markup(node.type(), node.attributes(), node, true))) {
            contentNodes.add(node);
          }
          return contentNodes.isEmpty();
        });
    return contentNodes.isEmpty();
  }

  /** Numbers are derived, never stored. A deleted node has none. */
  public Numeral numberNode(NodeView node) {
    String captionWord = Profile.CAPTION_WORDS.get(node.type());
    if (node.state() == NodeState.DELETED) {
      return Numeral.NONE;
    } else if (captionWord != null && node.parent() != null) {
      return sections.numberCaption(node, captionWord);
    } else if (Role.fromType(node.type()) == Role.ITEM) {
      String anchors = references.numberCallout(node);
      return anchors.isEmpty() ? items.numberItem(node, 0) : new Numeral(anchors, anchors, anchors);
    }
    NodeView section =
        tree.isReferencedTopic(node) ? tree.getNode(Objects.requireNonNull(node.parent())) : node;
    return tree.isSection(section) ? sections.numberSection(section) : Numeral.NONE;
  }

  /** Returns the sections, tables and figures with {@code number}, such as "2.4" or "2.4-1". */
  public List<NodeView> findNumbered(String number) {
    return sections.findNumbered(number);
  }

  /** Returns the node that a rename of {@code node} must relabel. */
  public NodeView findLabelNode(NodeView node) {
    return titles.findLabelNode(node);
  }

  /** Returns the node that displays the title which {@code node} holds, or else {@code node}. */
  public NodeView findTitleOwner(NodeView node) {
    NodeView owner = node;
    if (node.attributes().containsKey(Reserved.LABEL)) {
      do {
        owner = Objects.requireNonNullElse(tree.findNode(owner.parent()), owner);
      } while (Titles.isWrapper(owner.type()) && owner.parent() != null);
    }
    return tree.isReferencedTopic(owner) && owner.text().isEmpty()
        ? tree.findSection(owner)
        : owner;
  }

  /** Returns the first visible node that has {@code xmlId}, itself or in its text, in any file. */
  public @Nullable NodeView findAnchor(String xmlId) {
    return targets.findIndexed(TargetIndex.createAnchorKey(xmlId));
  }

  /** Returns the title as it is printed, or "". */
  public String formatTitle(NodeView node) {
    NodeView caption = node.label().isEmpty() ? titles.findCaption(node) : null;
    return caption != null
        ? formatSubtree(caption)
        : Whitespace.normalizeText(presentTitle(node).formatPrinted());
  }

  /** Returns the words by which lists name {@code node}. */
  public Summary summarizeNode(NodeView node) {
    Deque<Iterator<Id>> pending = new ArrayDeque<>();
    NodeView source = node;
    for (int count = 0; count < MAX_SUMMARY_NODE_COUNT; count++) {
      if (count == 0 || (isPrintedContent(source) && !hullFilter.isExcluded(source))) {
        String text = formatTitle(source);
        if (text.isEmpty() && source.text().isEmpty()) {
          text = Profile.HEADINGS.getOrDefault(source.type(), "");
        }
        boolean isSection = findRole(source) == Role.SECTION;
        List<Id> children =
            text.isEmpty() && source.text().isEmpty() ? tree.getChildren(source) : List.of();
        if (text.isEmpty() && !isSection && children.isEmpty()) {
          text =
              source.text().isEmpty()
                  ? formatSubtree(source)
                  : presentNode(source, false).formatText();
        }
        if (!text.isEmpty() || isSection) {
          return new Summary(Excerpts.shortenText(text), source);
        }
        pending.push(children.iterator());
      }
      while (!pending.isEmpty() && !pending.getFirst().hasNext()) {
        pending.pop();
      }
      if (pending.isEmpty()) {
        break;
      }
      source = tree.getNode(pending.getFirst().next());
    }
    return new Summary("", node);
  }

  /** Returns the conditions from {@code node} down to the text of its summary, each in brackets. */
  public String formatSummaryConditions(NodeView node) {
    return tree.listPath(summarizeNode(node).source()).stream()
        .dropWhile(step -> !step.id().equals(node.id()))
        .map(step -> Wording.formatApplicability(step.attributes()))
        .distinct()
        .collect(Collectors.joining());
  }

  /**
   * Returns how an empty cross-reference with {@code attributes} reads in the text of {@code
   * holder}.
   */
  public Presentation.Generated presentReference(NodeView holder, Map<String, String> attributes) {
    return references.generateWords(new Markup("xref", attributes, holder, true), false);
  }

  /**
   * Presents the element {@code mark} of the text of {@code node}, without the marks that enclose
   * it.
   */
  public PresentedText presentMark(NodeView node, Mark mark) {
    List<Mark> clipped =
        Marks.sliceMarks(
            node.marks().stream()
                .filter(
                    other ->
                        other.from() > mark.from()
                            || other.to() < mark.to()
                            || other.to() - other.from() == mark.to() - mark.from())
                .toList(),
            mark.from(),
            mark.to(),
            0);
    return presentContent(
        node, new InlineContent(node.text().substring(mark.from(), mark.to()), clipped));
  }

  /** Presents {@code content}, a part of the text of {@code holder}, by itself. */
  public PresentedText presentContent(NodeView holder, InlineContent content) {
    return texts.presentText(new Markup("", Map.of(), holder, false), content);
  }

  /** Returns the printed titles and texts of {@code root} and its descendants, as one line. */
  public String formatSubtree(NodeView root) {
    record OpenNode(Id id, String closingWords) {}
    StringBuilder text = new StringBuilder();
    Deque<OpenNode> openNodes = new ArrayDeque<>();
    tree.walkNodes(
        root,
        node -> {
          while (!openNodes.isEmpty() && !openNodes.getFirst().id.equals(node.parent())) {
            text.append(openNodes.pop().closingWords);
          }
          // An identifier in a repository repeats the code in the reference to it.
          if (!node.id().equals(root.id())
              && (!isPrintedContent(node) || node.type().endsWith("Ident"))) {
            return false;
          }
          Presentation presentation = presentNode(node);
          text.append(' ').append(presentation.title().formatPrinted());
          presentation.notices().forEach(notice -> text.append(" [" + notice.text() + "]"));
          Presentation.Generated words = presentation.generated();
          boolean enclosesChildren =
              !words.before().isEmpty()
                  && !words.after().isEmpty()
                  && node.text().isEmpty()
                  && !tree.getChildren(node).isEmpty()
                  && !tree.predatesFormatFive();
          openNodes.push(new OpenNode(node.id(), enclosesChildren ? words.after() : ""));
          text.append(' ').append(enclosesChildren ? words.before() : presentation.formatText());
          for (PresentedText.Span footnote : presentation.text().listFootnotes()) {
            text.append(
                " (" + Objects.requireNonNull(footnote.note()).formatPrinted().strip() + ")");
          }
          text.append(' ').append(formatReusedNodes(node));
          return true;
        });
    openNodes.forEach(node -> text.append(node.closingWords));
    return Whitespace.normalizeText(text.toString());
  }

  /** Returns the printed content of the nodes that {@code node} reuses, as one line. */
  public String formatReusedNodes(NodeView node) {
    return listReusedNodes(node).stream()
        .map(source -> enterReuse(node).references.formatContent(new Targets.Target(source, null)))
        .collect(Collectors.joining(" "));
  }

  List<NodeView> listReusedNodes(NodeView node) {
    return Stream.concat(
            Stream.ofNullable(findReusedNode(node)),
            listFurtherReusedNodes(node).stream().map(tree::getNode))
        .toList();
  }

  /** Returns the conditions and deletion flags that the ancestors of {@code node} state. */
  public List<Presentation.Notice> listInheritedNotices(NodeView node) {
    List<NodeView> path = tree.listPath(node);
    return path.subList(0, path.size() - 1).stream()
        .flatMap(ancestor -> listConditionNotices(ancestor).stream())
        .toList();
  }

  /** Returns the conditions and deletion flags that {@code node} states for its content. */
  public List<Presentation.Notice> listConditionNotices(NodeView node) {
    Markup element = new Markup(node.type(), node.attributes(), node, false);
    List<Presentation.Notice> notices = new ArrayList<>(references.listNotices(element));
    notices.removeIf(notice -> notice.role() != Role.NOTE);
    String conditions =
        Whitespace.normalizeText(
            Wording.formatApplicability(node.attributes())
                + " "
                + references.formatKeyConditions(element, "conkeyref"));
    if (!conditions.isEmpty()) {
      notices.add(
          new Presentation.Notice(
              Role.NOTE, "Part of content marked " + conditions, Link.toNode(node)));
    }
    return notices;
  }

  /** Returns whether {@code node} has no title of its own, so that only a default can be shown. */
  public boolean lacksOwnTitle(NodeView node) {
    return presentLabel(titles.findLabelNode(node)).isEmpty();
  }

  private PresentedText presentTitle(NodeView node) {
    PresentedText title = presentLabel(titles.findLabelNode(node));
    if (!title.isEmpty()) {
      return title;
    }
    NodeView source = findReusedNode(node);
    if (source != null) {
      return title.appendGenerated(enterReuse(node).references.formatTitle(source));
    } else if (tree.isMapEntry(node)) {
      return title.appendGenerated(formatNavigationTitle(node));
    }
    return Profile.SELF_TITLED.contains(node.type())
        ? title.appendGenerated(Wording.capitalizeWord(node.type()))
        : title;
  }

  private PresentedText presentLabel(NodeView node) {
    NodeView titleNode = titles.findTitleNode(node);
    if (titleNode == null) {
      return PresentedText.fromString(node.label());
    }
    PresentedText title =
        texts.presentText(
            new Markup(titleNode.type(), titleNode.attributes(), titleNode, false),
            new InlineContent(titleNode.text(), titleNode.marks()).applyLabel(node.label()));
    // The modules of one component differ only in the second part of their titles.
    NodeView infoName =
        titleNode.type().equals("techName") && tree.isSection(node)
            ? tree.findChild(
                tree.getNode(Objects.requireNonNull(titleNode.parent())), "infoName"::equals)
            : null;
    return title.appendGenerated(
        (infoName == null ? "" : " – " + Titles.computeLabel(infoName.text()))
            + Wording.formatApplicability(titleNode.attributes()));
  }

  /** Returns the title of a map entry in which no topic stands. */
  private String formatNavigationTitle(NodeView entry) {
    NodeView metadata = tree.findChild(entry, "topicmeta"::equals);
    NodeView title = metadata == null ? null : tree.findChild(metadata, "navtitle"::equals);
    if (title != null) {
      return references.formatContent(new Targets.Target(title, null));
    }
    NodeView topic = entry.attributes().containsKey("navtitle") ? null : findRemoteTopic(entry);
    return topic != null
        ? references.formatTitle(topic)
        : entry.attributes().getOrDefault("navtitle", "");
  }

  /** Returns the topic that the map entry {@code node} names, if it stands elsewhere. */
  private @Nullable NodeView findRemoteTopic(NodeView node) {
    Targets.Target target =
        namesRemoteTopic(node)
            ? targets.findTarget(new Markup(node.type(), node.attributes(), node, true))
            : null;
    return target == null ? null : target.node();
  }

  private boolean namesRemoteTopic(NodeView node) {
    return DitaReferences.hasTarget(node.attributes())
        && tree.isMapEntry(node)
        && tree.findTopic(node) == null;
  }

  /**
   * Returns the siblings after its reused node that the {@code conrefend} of {@code node} adds, and
   * the parts that were split off the last one.
   */
  public List<Id> listFurtherReusedNodes(NodeView node) {
    NodeView first = findReusedNode(node);
    if (first == null) {
      return List.of();
    }
    List<Id> range = listReusedRange(node);
    Targets.Target last =
        range.isEmpty()
            ? targets.findReused(new Markup(node.type(), node.attributes(), node, true))
            : new Targets.Target(tree.getNode(range.getLast()), null);
    return Stream.concat(
            range.stream(),
            Stream.ofNullable(last)
                .flatMap(target -> tree.listParts(target).stream())
                .map(part -> part.node().id()))
        .filter(id -> !id.equals(first.id()))
        .distinct()
        .toList();
  }

  /** Returns the number of the item that is {@code offset} items after {@code item}. */
  public Numeral numberFollowingItem(NodeView item, int offset) {
    return items.numberItem(item, offset);
  }

  /** Returns the ordinal of {@code item} if it starts a list that continues another; else null. */
  public @Nullable Integer findContinuedOrdinal(NodeView item) {
    return items.findContinuedOrdinal(item);
  }

  /** Returns the items of {@code group} if later items outside it count on from them. */
  public List<NodeView> listContinuedItems(NodeView group) {
    return items.listContinuedItems(group).stream().map(tree::getNode).toList();
  }

  /**
   * Returns the sections and captioned blocks in the subtree of {@code root} that count with those
   * outside it.
   */
  public List<NodeView> listCountedBlocks(NodeView root) {
    return sections.listCountedBlocks(root);
  }

  /** Returns how many items {@code item} stands for. */
  public int countItems(NodeView item) {
    return 1
        + (int)
            listFurtherReusedNodes(item).stream()
                .filter(id -> Role.fromType(tree.getType(id)) == Role.ITEM)
                .count();
  }

  /** Returns no ids unless {@code conrefend} names the reused node or a later sibling of it. */
  private List<Id> listReusedRange(NodeView node) {
    String end = node.attributes().get("conrefend");
    Targets.Target start =
        end == null
            ? null
            : targets.findReused(new Markup(node.type(), node.attributes(), node, true));
    return end == null || start == null
        ? List.of()
        : ReusedRanges.listRange(tree, start.node(), end);
  }

  /** Returns the node whose content stands in {@code node} by reference, or null. */
  public @Nullable NodeView findReusedNode(NodeView node) {
    if (node.attributes().isEmpty()) {
      return null;
    }
    Markup element = new Markup(node.type(), node.attributes(), node, true);
    if (ReferencePresenter.isReuse(element)) {
      Targets.Target target = targets.findReused(element);
      if (target == null || target.mark() != null) {
        return null;
      }
      if (!node.attributes().containsKey("conrefend")) {
        return tree.listParts(target).getFirst().node();
      }
      List<Id> range = listReusedRange(node);
      return range.isEmpty() ? target.node() : tree.getNode(range.getFirst());
    }
    // A topic is printed where it stands, unless that is only a key definition or the like, or
    // an entry for other hulls.
    NodeView topic = tree.getOrigin(node).isPrinted() ? findRemoteTopic(node) : null;
    return topic == null
            || (tree.getOrigin(topic).isPrinted() && !base.hullFilter.isExcludedByEntry(topic))
        ? null
        : topic;
  }

  private Presentation.Generated generateWords(Markup element, boolean isContainer) {
    NodeView node = element.holder();
    Presentation.Generated words = Presentation.Generated.NONE;
    if (ReferencePresenter.isReuse(element)) {
      words = generateReuseWords(element);
    } else if (namesRemoteTopic(node) && tree.isSection(node)) {
      Map<String, String> attributes = new TreeMap<>(node.attributes());
      attributes.keySet().retainAll(Set.of("href", "keyref", "format", "scope"));
      words = presentReference(node, attributes);
      words = words.replaceWords("See " + words.after(), "");
    } else if (namesRemoteTopic(node)
        && DitaReferences.isLocalTopic(node.attributes())
        && tree.getOrigin(node).isPrinted()
        && findRemoteTopic(node) == null) {
      words =
          new Presentation.Generated(
              targets.describeMissing(element.getAttribute("href")), "", Link.BROKEN);
    } else if (namesRemoteTopic(node)
        && DitaReferences.isLocalFile(node.attributes())
        && !DitaReferences.isLocalTopic(node.attributes())
        && tree.getOrigin(node).isPrinted()) {
      words =
          new Presentation.Generated(
              "[not imported: " + element.getAttribute("href") + "]", "", Link.BROKEN);
    } else if (mayGenerateText(node)) {
      words = references.generateWords(items.locateMember(element), isContainer);
    }
    if (isContainer && isNestedExpression(node)) {
      words = words.replaceWords("(" + words.before().stripLeading(), words.after() + ")");
    }
    if (tree.moduleEdits.isOutdatedStatus(node)) {
      String notice =
          node.type().equals("issueInfo")
              ? " [edited since this issue]"
              : " [unverified: edited since]";
      words = words.replaceWords(words.before(), words.after() + notice);
    }
    String before = Whitespace.collapseRuns(findSeparator(node) + words.before()).stripLeading();
    String after = Whitespace.collapseRuns(words.after()).stripTrailing();
    return words.replaceWords(
        before, element.isEmpty() && before.endsWith(" ") ? after.stripLeading() : after);
  }

  /** Returns whether {@code node} is an operand of S1000D's applicability that has operands. */
  private boolean isNestedExpression(NodeView node) {
    return node.type().equals("evaluate")
        && node.parent() != null
        && tree.getType(node.parent()).equals("evaluate")
        && !tree.predatesFormatFive();
  }

  /** DITA discards the text of a content reference itself, which an author may yet have typed. */
  private Presentation.Generated generateReuseWords(Markup reference) {
    NodeView node = reference.holder();
    String conditions = Wording.formatConditions(tree, reference.type(), reference);
    if (findReusedNode(node) == null) {
      return new Presentation.Generated(
          conditions,
          (node.text().isEmpty() ? "" : " ")
              + references.presentReusedText(reference).formatPrinted(),
          null);
    } else if (reference.attributes().containsKey("conrefend") && listReusedRange(node).isEmpty()) {
      conditions += targets.describeMissing(reference.getAttribute("conrefend")) + " ";
    }
    conditions += formatDepartedNodes(reference);
    conditions += references.formatKeyConditions(reference, "conkeyref");
    return node.text().isEmpty()
        ? new Presentation.Generated(conditions, "", null)
        : new Presentation.Generated(conditions + "[replaced by reused content: ", "]", null);
  }

  /** Whoever moves a step cannot see that a range reuses it, so the reuse says so. */
  private String formatDepartedNodes(Markup reference) {
    Targets.Target start =
        reference.attributes().containsKey("conrefend") ? targets.findReused(reference) : null;
    int count =
        start == null
            ? 0
            : ReusedRanges.listDepartedNodes(tree, reference.holder(), start.node()).size();
    return count == 0
        ? ""
        : "[moved out of the reused range: " + count + (count == 1 ? " item] " : " items] ");
  }

  private String findSeparator(NodeView node) {
    NodeView parent =
        Role.fromType(node.type()) == Role.OTHER ? tree.findNode(node.parent()) : null;
    if (parent != null && node.type().equals("seg") && parent.parent() != null) {
      return tree.getChildren(tree.getNode(parent.parent())).stream()
          .filter(id -> tree.getType(id).equals("segtitle"))
          .skip(
              tree.getChildren(parent).stream()
                  .takeWhile(id -> !id.equals(node.id()))
                  .filter(id -> tree.getType(id).equals("seg"))
                  .count())
          .findFirst()
          .map(id -> references.formatContent(new Targets.Target(tree.getNode(id), null)) + ": ")
          .orElse("");
    } else if (parent == null
        || !Profile.SEPARATORS.containsKey(Profile.getRuleName(parent.type()))) {
      return "";
    }
    int index = tree.getChildren(parent).indexOf(node.id());
    NodeView previous = index < 1 ? null : tree.getNode(tree.getChildren(parent).get(index - 1));
    return previous == null || findRole(previous) == Role.HIDDEN
        ? ""
        : Objects.requireNonNull(
            Wording.findSeparator(parent.type(), parent.attributes(), previous.type()));
  }

  private String selectStyle(NodeView node) {
    if (node.type().equals("info") && tree.isDita(node)) {
      return ""; // In DITA it is part of a step.
    } else if (PictureReferences.ELEMENTS.contains(node.type())) {
      return "picture";
    }
    return Profile.HEADING_ROWS.contains(node.type())
        ? "heading"
        : Profile.STYLES.getOrDefault(Profile.getRuleName(node.type()), "");
  }

  /** A note whose title is only its severity needs no second heading. */
  private static String selectHeading(NodeView node, Role role) {
    if (!role.isAdmonition()) {
      return Profile.HEADINGS.getOrDefault(node.type(), "");
    }
    String kind =
        node.attributes()
            .getOrDefault("othertype", node.attributes().getOrDefault("type", node.type()));
    kind = kind.equals("hazardstatement") ? "warning" : kind.replace("Spec", "");
    return node.label().equalsIgnoreCase(kind) || node.label().equalsIgnoreCase(role.name())
        ? ""
        : Wording.capitalizeWord(kind);
  }
}
