package keel.formats.dita;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import keel.formats.schema.ContentState;
import keel.formats.schema.ElementType;
import keel.formats.xml.Conditions;
import keel.formats.xml.Flattening;
import keel.formats.xml.Reserved;
import keel.formats.xml.Resources;
import keel.formats.xml.TableStructure;
import keel.formats.xml.Translator;
import keel.formats.xml.Whitespace;
import keel.formats.xml.XmlNode;
import org.jspecify.annotations.Nullable;

/**
 * Makes the content of one element of a topic valid, with its text in the same order, and leaves
 * valid content unchanged.
 *
 * <p>A child that the content model rejects is, in this order of preference: merged into a sibling
 * of its kind, renamed (a step in a list), preceded by a required element (a title), wrapped (a
 * warning after a command, in {@code info}), replaced by its content (a note in a note), moved into
 * a neighbour (a paragraph after the body), or passed to the parent. Used once.
 */
final class ContentRepair {
  /** Bounds the recursion. Deeper content is written as it is. */
  private static final int MAX_DEPTH = 400;

  private static final List<String> ITEM_NAMES = List.of("step", "substep", "li", "choice", "sli");
  private static final List<List<String>> EQUIVALENT_NAMES =
      List.of(
          ITEM_NAMES,
          List.of("ol", "steps", "substeps"),
          List.of("ul", "steps-unordered", "choices"),
          List.of("p", "cmd", "shortdesc"),
          List.of("row", "strow"),
          List.of("entry", "stentry"));

  /** The names that a heading row and its cells get after another row. */
  private static final Map<String, String> BODY_NAMES =
      Map.of(
          "sthead", "strow",
          "chhead", "chrow",
          "choptionhd", "choption",
          "chdeschd", "chdesc",
          "prophead", "property",
          "proptypehd", "proptype",
          "propvaluehd", "propvalue",
          "propdeschd", "propdesc");

  private static final Map<String, List<String>> GROUP_NAMES =
      Map.of(
          "step", List.of("substeps", "steps", "ol"),
          "substep", List.of("substeps", "steps", "ol"),
          "li", List.of("ul"),
          "choice", List.of("choices", "ul"),
          "dlentry", List.of("dl"),
          "plentry", List.of("parml"),
          "row", List.of("table"),
          "tgroup", List.of("table"));

  /** Elements that hold any block, and mean little else. */
  private static final List<String> WRAPPER_NAMES =
      Whitespace.splitWords(
          "body conbody taskbody refbody glossdef context result info stepsection section");

  /** Elements that can take the misplaced content beside them. */
  private static final Set<String> CONTAINER_NAMES =
      Resources.parseNames(
          """
          body conbody taskbody refbody glossdef context result info stepsection section sectiondiv
          prereq postreq example refsyn stepresult stepxmp steps substeps step substep ol ul choices
          li choice dl dlentry dd parml plentry pd topic concept task reference
          """);

  /** Elements whose content is not printed. */
  private static final Set<String> METADATA_NAMES =
      Resources.parseNames("prolog titlealts topicmeta bookmeta");

  private static final List<String> LEADING_NAMES =
      Whitespace.splitWords("title cmd glossterm dt pt");
  private static final List<String> FILLER_NAMES =
      Whitespace.splitWords("title cmd li step substep tgroup tbody row entry strow stentry");

  private final XmlNode element;
  private final int depth;
  private final TopicFile file;
  private final Deque<XmlNode> pending = new ArrayDeque<>();
  private final List<XmlNode> placed = new ArrayList<>();
  private ContentState state;

  /** The last child element, if it can still take content and so is not repaired yet. */
  private @Nullable XmlNode openContainer;

  private final List<XmlNode> overflow = new ArrayList<>();

  private ContentRepair(XmlNode element, ContentState state, int depth, TopicFile file) {
    this.element = element;
    this.state = state;
    this.depth = depth;
    this.file = file;
  }

  /** Repairs {@code element} and its descendants. Returns the content that it cannot hold. */
  static List<XmlNode> repairElement(XmlNode element, int depth, TopicFile file) {
    if (depth > MAX_DEPTH) {
      return List.of();
    }
    List<XmlNode> children = file.selectChildren(element.pinChildren());
    element.setChildren(
        element.nodeId == null ? TableStructure.normalizeChildren(element, children) : children);
    file.repairTag(element);
    ElementType type = Tags.SCHEMA.findType(element.name);
    if (type == null
        || element.attributes.containsKey(Reserved.UNCHECKED_CONTENT)
        || element.name.matches("foreign|unknown|required-cleanup")) {
      List<XmlNode> repaired = new ArrayList<>();
      for (XmlNode child : element.getChildren()) {
        repaired.add(child);
        repaired.addAll(child.isElement() ? repairElement(child, depth + 1, file) : List.of());
      }
      element.setChildren(repaired);
      return List.of();
    }
    return new ContentRepair(element, type.initialState, depth, file).placeChildren();
  }

  private List<XmlNode> placeChildren() {
    // Outside a step each group becomes an ol, which would start at 1 again.
    pending.addAll(
        element.name.matches("li|substep")
            ? Translator.groupSubsteps(element.getChildren())
            : element.getChildren());
    moveTitleForward();
    renameItems();
    renameLateDescription();
    while (!pending.isEmpty()) {
      XmlNode child = pending.pop();
      if (child.isIgnorable()) {
        placed.add(child);
      } else if (child.name.matches("simpletable|choicetable|properties")
          && child.pinChildren().stream().limit(1).anyMatch(first -> first.name.equals("title"))) {
        List<XmlNode> content = child.getChildren();
        child.setChildren(content.subList(1, content.size()));
        pushChildren(
            List.of(
                createElement("p", List.of(createBold(content.getFirst().getChildren()))), child));
      } else if (Tags.isExtension(child) || state.acceptsName(child.name)) {
        acceptChild(child);
      } else {
        repairPosition(child);
      }
    }
    for (String name : state.isFinal ? List.<String>of() : state.findCompletion(FILLER_NAMES)) {
      acceptChild(createElement(name, List.of()));
    }
    closeContainer();
    element.setChildren(placed);
    return overflow;
  }

  /** What precedes an item can only be moved into it once it has the name that its list admits. */
  private void renameItems() {
    String itemName = state.findFirstAccepted(ITEM_NAMES);
    for (XmlNode child : pending) {
      if (itemName != null && ITEM_NAMES.contains(child.name) && !child.name.equals(itemName)) {
        Tags.renameElement(child, itemName);
      }
    }
  }

  /** A short description that follows content must go into the body with it. */
  private void renameLateDescription() {
    boolean followsContent = false;
    for (XmlNode child : Tags.isTopic(element) ? element.getChildren() : List.<XmlNode>of()) {
      if (followsContent && child.name.equals("shortdesc")) {
        Tags.renameElement(child, "p");
      }
      followsContent |=
          !child.isIgnorable()
              && !Tags.isExtension(child)
              && !child.name.matches("title|titlealts|prolog");
    }
  }

  /** The editor hides a title node, so content may have been put in front of it. */
  private void moveTitleForward() {
    boolean followsContent = false;
    for (XmlNode child : element.getChildren()) {
      if (followsContent
          && child.attributes.containsKey(Reserved.LABEL)
          && LEADING_NAMES.contains(child.name)) {
        pending.remove(child);
        pending.push(child);
      }
      followsContent |= !child.isIgnorable();
    }
  }

  private void acceptChild(XmlNode child) {
    closeContainer();
    state = Objects.requireNonNullElse(state.findNext(child.name), state);
    placed.add(child);
    file.observeNesting(element, child);
    if (CONTAINER_NAMES.contains(child.name)) {
      openContainer = child;
    } else if (child.isElement()) {
      pushChildren(repairElement(child, depth + 1, file));
    }
  }

  private void closeContainer() {
    if (openContainer != null) {
      overflow.addAll(repairElement(openContainer, depth + 1, file));
      openContainer = null;
    }
  }

  private void repairPosition(XmlNode child) {
    List<String> groupNames = GROUP_NAMES.getOrDefault(child.name, List.of());
    String newName = findFitting(listEquivalentNames(child));
    String groupName = findFitting(groupNames);
    String requiredName = state.isFinal ? "" : state.findCompletion(FILLER_NAMES).getFirst();
    boolean holdsContent = state.acceptsName(XmlNode.TEXT) || state.acceptsName("p");
    XmlNode next = findNextSibling();
    String bodyName = BODY_NAMES.get(child.name);
    if (bodyName != null && state.acceptsName(bodyName)) {
      newName = bodyName;
    }
    if (newName != null) {
      Tags.renameElement(child, newName);
      acceptChild(child);
    } else if (openContainer != null
        && (openContainer.name.equals(child.name) || groupNames.contains(openContainer.name))) {
      insertContent(
          openContainer,
          Integer.MAX_VALUE,
          groupNames.contains(openContainer.name) ? List.of(child) : extractBlocks(child));
    } else if (METADATA_NAMES.contains(child.name)) {
      Tags.renameElement(child, "data");
      pending.push(child);
    } else if (METADATA_NAMES.contains(element.name) && !child.name.equals("data")) {
      XmlNode data = createElement("data", takeRun(child)); // It keeps the content out of print.
      pending.push(data);
    } else if (element.name.matches("simpletable|strow|sthead") && !child.name.equals("sthead")) {
      wrapChildren(child, element.name.equals("simpletable") ? "strow" : "stentry");
    } else if (requiredName.equals("cmd") && child.isInline) {
      wrapChildren(child, requiredName);
    } else if (LEADING_NAMES.contains(requiredName)) {
      acceptChild(createElement(requiredName, List.of()));
      pending.push(child);
    } else if (groupName != null) {
      wrapChildren(child, groupName);
    } else if (child.isInline && !state.acceptsName(XmlNode.TEXT) && holdsContent) {
      wrapChildren(child, "p");
    } else if (child.name.equals("xref")
        && state.acceptsName("ph")
        && !element.name.equals("xref")) {
      XmlNode phrase = createElement("ph", List.of(child));
      phrase.isInline = true;
      acceptChild(phrase);
    } else if (holdsContent && child.name.matches("properties|choicetable")) {
      SimpleTables.generalizeTable(child);
      pending.push(child);
    } else if (state.acceptsName("p") && child.name.matches("simpletable|table")) {
      wrapChildren(child, "p"); // A cell can hold a table only in a paragraph.
    } else if (holdsContent) {
      pushChildren(flattenElement(child));
    } else if (child.name.equals("note")
        && next != null
        && next.name.matches("(sub)?step")
        && state.acceptsName(next.name)) {
      insertContent(next, 0, List.of(child)); // A warning precedes its step's command.
    } else {
      moveIntoContainer(child, next);
    }
  }

  private static void insertContent(XmlNode container, int index, List<XmlNode> content) {
    Conditions.moveToChildren(container, container.name.matches("(sub)?step") ? "cmd" : "p");
    container.insertChildren(index, content);
  }

  private static List<XmlNode> extractBlocks(XmlNode container) {
    Conditions.moveToChildren(container, "p");
    return Translator.wrapInlineRuns(container.getChildren(), "p");
  }

  private void moveIntoContainer(XmlNode child, @Nullable XmlNode next) {
    String wrapperName = findFitting(WRAPPER_NAMES);
    if (wrapperName != null
        && (openContainer == null
            || !openContainer.name.equals(wrapperName)
            || openContainer.nodeId != null)) {
      wrapChildren(child, wrapperName);
    } else if (wrapperName == null
        && next != null
        && CONTAINER_NAMES.contains(next.name)
        && (openContainer == null || openContainer.name.matches("li|choice|(sub)?step"))) {
      // Between two items, it starts the second, so that the numbers stay the same.
      List<XmlNode> strays = new ArrayList<>(List.of(child));
      while (!next.equals(pending.peek())) {
        strays.add(pending.pop());
      }
      insertContent(
          next,
          !ITEM_NAMES.contains(next.name)
                  && next.pinChildren().stream().anyMatch(node -> node.name.equals("title"))
              ? 1
              : 0,
          strays);
    } else if (openContainer != null) {
      insertContent(openContainer, Integer.MAX_VALUE, List.of(child));
    } else if (next != null) {
      postponeChild(child, next);
    } else {
      // An element that requires an item, or a topic whose body has ended.
      String name =
          state.isFinal
              ? (Tags.isTopic(element) ? element.name : "")
              : state.findCompletion(FILLER_NAMES).getFirst();
      if (CONTAINER_NAMES.contains(name) && state.acceptsName(name)) {
        wrapChildren(child, name);
      } else {
        overflow.add(child);
      }
    }
  }

  /**
   * Lets {@code next}, such as a topic's metadata, go before {@code child} and the others between.
   */
  private void postponeChild(XmlNode child, XmlNode next) {
    pending.remove(next);
    pushChildren(List.of(next, child));
  }

  private List<String> listEquivalentNames(XmlNode child) {
    if (Tags.isDivision(child)) {
      return Tags.isTopic(element)
          ? List.of(element.name)
          : List.of("section", "sectiondiv", "topic");
    } else if (child.isInline && child.isElement() && Tags.SCHEMA.findType(child.name) == null) {
      return List.of("ph");
    }
    // A paragraph is no short description, and a list no choice or task, unless it was one.
    return EQUIVALENT_NAMES.stream()
        .filter(names -> names.contains(child.name))
        .flatMap(List::stream)
        .filter(name -> !name.matches("shortdesc|choices|steps-unordered"))
        .toList();
  }

  /**
   * Returns the first of {@code names} that is accepted here and excludes no valid later sibling.
   */
  private @Nullable String findFitting(List<String> names) {
    XmlNode next = names.isEmpty() ? null : findNextSibling();
    for (String name : names) {
      ContentState after = state.findNext(name);
      if (after != null && (next != null ? after.acceptsName(next.name) : after.isFinal)) {
        return name;
      }
    }
    return null;
  }

  /** Returns the first of the remaining children that would be accepted here. */
  private @Nullable XmlNode findNextSibling() {
    return pending.stream()
        .filter(node -> node.isElement() && state.acceptsName(node.name))
        .findFirst()
        .orElse(null);
  }

  private void wrapChildren(XmlNode first, String wrapperName) {
    acceptChild(createElement(wrapperName, takeRun(first)));
  }

  /** Returns {@code first} and the pending siblings of its kind that follow it. */
  private List<XmlNode> takeRun(XmlNode first) {
    List<XmlNode> content = new ArrayList<>(List.of(first));
    while (!pending.isEmpty()
        && (first.isInline
            ? pending.getFirst().isInline
            : pending.getFirst().name.equals(first.name))) {
      content.add(pending.pop());
    }
    return content;
  }

  /** Returns what stands for {@code child} where it is not allowed but its content may be. */
  private List<XmlNode> flattenElement(XmlNode child) {
    List<XmlNode> content =
        Flattening.spellOutContent(child, file.selectChildren(child.getChildren()));
    if (child.name.equals("title")) {
      content = List.of(createBold(content));
    } else if (child.name.equals("note")) {
      String signalWord = child.attributes.getOrDefault("type", "note").toUpperCase(Locale.ROOT);
      content.addFirst(createBold(List.of(XmlNode.createText(signalWord + ": "))));
    }
    if (child.getChildren().isEmpty() && !child.attributes.isEmpty()) {
      content = new ArrayList<>(content);
      content.add(XmlNode.createComment(" " + child.name + " " + child.attributes + " "));
      content.getLast().isInline = true;
    }
    // Only cross-references name a generated id. A content reference must not get an empty target.
    if ((Reserved.PREFIX + child.nodeId).equals(child.getXmlId())
        && (state.acceptsName("ph") || state.acceptsName("p"))) {
      XmlNode anchor = createElement("ph", List.of());
      anchor.isInline = true;
      anchor.setAttribute("id", child.getXmlId());
      content = Stream.concat(Stream.of(anchor), content.stream()).toList();
    }
    if (child.isInline || state.acceptsName("p")) {
      return child.isInline ? content : Translator.wrapInlineRuns(content, "p");
    }
    XmlNode before = createSeparator(child, placed.isEmpty() ? null : placed.getLast());
    XmlNode after = createSeparator(child, pending.peek());
    return Stream.of(List.of(before), content, List.of(after)).flatMap(List::stream).toList();
  }

  /** An empty block keeps a flattened paragraph apart from an inline {@code neighbor}. */
  private XmlNode createSeparator(XmlNode flattened, @Nullable XmlNode neighbor) {
    return flattened.name.equals("p")
            && neighbor != null
            && neighbor.isInline
            && state.acceptsName("lines")
        ? createElement("lines", List.of())
        : XmlNode.createText(" ");
  }

  private static XmlNode createBold(List<XmlNode> content) {
    XmlNode bold = XmlNode.createElement("b", content);
    bold.isInline = true;
    return bold;
  }

  private XmlNode createElement(String name, List<XmlNode> content) {
    XmlNode created = XmlNode.createElement(name, content);
    created.isInline = element.isInline;
    Objects.requireNonNull(Tags.SCHEMA.findType(name)).requiredAttributes.stream()
        .filter(attribute -> !attribute.equals("id"))
        .forEach(attribute -> created.setAttribute(attribute, "1"));
    return created;
  }

  private void pushChildren(List<XmlNode> nodes) {
    nodes.reversed().forEach(pending::push);
  }
}
