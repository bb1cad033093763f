package keel.formats.docbook;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import keel.formats.schema.ContentState;
import keel.formats.schema.ElementType;
import keel.formats.schema.Schema;
import keel.formats.xml.Reserved;
import keel.formats.xml.TableStructure;
import keel.formats.xml.Vocabulary;
import keel.formats.xml.Whitespace;
import keel.formats.xml.XmlHandler;
import keel.formats.xml.XmlNode;
import org.jspecify.annotations.Nullable;

/**
 * Sends any tree to a handler as valid DocBook, with all its text in the same order, and a valid
 * tree unchanged. Concurrent moves can put any node under any other, so no editor can prevent this.
 *
 * <p>Each open element runs the automaton of its content model. A child that it does not accept is,
 * in this order of preference: renamed (a chapter in a section), preceded by a required element (a
 * title), wrapped (a step in a procedure), replaced by its content (a section in a note), or passed
 * to the parent after the element is closed (a paragraph in a paragraph). Used once; consumes the
 * tree.
 */
public final class StructureRepair {
  private static final List<String> DIVISION_NAMES =
      Whitespace.splitWords("chapter section sect1 sect2 sect3 sect4 sect5 appendix simplesect");

  /** Elements that hold any block, directly or through the next ones in this list. */
  private static final List<String> CONTAINER_NAMES =
      Whitespace.splitWords(
          """
          partintro chapter section sect1 sect2 sect3 sect4 sect5 appendix simplesect step listitem
          entry row
          """);

  private static final Map<String, List<String>> WRAPPER_NAMES =
      Map.of(
          "step", List.of("substeps", "procedure"),
          "listitem", List.of("itemizedlist"),
          "varlistentry", List.of("variablelist"),
          "glossentry", List.of("glosslist"),
          "row", List.of("informaltable"),
          "thead", List.of("informaltable"),
          "tbody", List.of("informaltable"),
          "tfoot", List.of("informaltable"),
          "tgroup", List.of("informaltable"));
  private static final List<String> LEADING_FILLER_NAMES = List.of("title", "term", "glossterm");
  private static final List<String> FILLER_NAMES =
      Whitespace.splitWords(
          "title para chapter step listitem tgroup tbody row entry term glossentry textobject phrase");

  private static final class Frame {
    final XmlNode element;
    final Deque<XmlNode> pendingChildren;

    /** Null if the content is unchecked. */
    @Nullable ContentState state;

    boolean hasDivision;

    Frame(XmlNode element, List<XmlNode> children, @Nullable ContentState state) {
      this.element = element;
      this.pendingChildren = new ArrayDeque<>(children);
      this.state = state;
    }

    void pushChildren(List<XmlNode> nodes) {
      nodes.reversed().forEach(pendingChildren::push);
    }
  }

  private final Vocabulary vocabulary;
  private final Schema schema;
  private final TagRepair tags;
  private final XmlHandler handler;
  private final Deque<Frame> frames = new ArrayDeque<>();

  /** References to ids that are neither defined nor unchecked are written as missing. */
  public StructureRepair(
      Vocabulary vocabulary, Set<String> definedIds, Set<String> uncheckedIds, XmlHandler handler) {
    this.vocabulary = vocabulary;
    this.schema = Schema.getSchema(vocabulary);
    this.tags = new TagRepair(vocabulary, definedIds, uncheckedIds);
    this.handler = handler;
  }

  /** Returns {@code root}, or a book or article for it if it cannot be a document by itself. */
  public static XmlNode createDocumentRoot(Vocabulary vocabulary, XmlNode root) {
    if ((vocabulary.divisions.contains(root.name) && !root.name.endsWith("div"))
        || Vocabulary.findDeclared(root.attributes) == vocabulary) {
      return root;
    } else if (Schema.getSchema(vocabulary).findType(root.name) == null
        && TagRepair.startsWithTitle(root)) {
      TagRepair.renameElement(root, "book");
      return root;
    }
    return XmlNode.createElement("article", List.of(root));
  }

  /** Writes {@code root} without checking its own position. */
  public void writeTree(XmlNode root) throws IOException {
    int depth = frames.size();
    openElement(root);
    while (frames.size() > depth) {
      Frame frame = frames.getFirst();
      XmlNode child = frame.pendingChildren.poll();
      if (child != null) {
        placeChild(frame, child);
      } else {
        closeElement();
      }
    }
  }

  private void placeChild(Frame frame, XmlNode child) throws IOException {
    ContentState state = frame.state;
    if (child.isElement()) {
      child.pinChildren();
      tags.repairName(child, state != null && !state.acceptsName(child.name));
      if (separateHeading(frame, child)) {
        return;
      }
    }
    if (state == null || child.isIgnorable()) {
      writeNode(child);
      return;
    }
    ContentState next = state.findNext(child.name);
    boolean isDivision = vocabulary.divisions.contains(child.name);
    if (isDivision && (next == null || excludesLaterSibling(frame, next))) {
      renameIfAccepted(child, state.findFirstAccepted(DIVISION_NAMES));
      next = state.transitions.get(child.name);
    } else if (next == null && vocabulary.titleWrappers.contains(child.name)) {
      renameIfAccepted(child, state.findFirstAccepted(List.of(frame.element.name + "info")));
      next = state.transitions.get(child.name);
    }
    if (next != null) {
      frame.state = next;
      frame.hasDivision |= isDivision;
      writeNode(child);
    } else {
      repairPosition(frame, state, child);
    }
  }

  private void repairPosition(Frame frame, ContentState state, XmlNode child) throws IOException {
    boolean isInText = state.acceptsName(XmlNode.TEXT);
    String fillerName = state.isFinal ? null : state.findFirstAccepted(LEADING_FILLER_NAMES);
    String wrapperName = state.findFirstAccepted(getWrapperNames(child));
    String containerName = state.findFirstAccepted(CONTAINER_NAMES);
    if (fillerName != null && isRequired(state, fillerName)) {
      frame.pushChildren(List.of(XmlNode.createElement(fillerName, List.of()), child));
    } else if (child.isInline && isInText) {
      frame.pushChildren(Rearrangements.flattenElement(vocabulary, child, true));
    } else if (child.isInline && state.acceptsName("para")) {
      wrapChildren(frame, child, "para");
    } else if (wrapperName != null) {
      wrapChildren(frame, child, wrapperName);
    } else if (state.acceptsName("para")) {
      frame.pushChildren(Rearrangements.flattenElement(vocabulary, child, false));
    } else if (state.acceptsName("preface")
        && !state.acceptsName("partintro")
        && !frame.hasDivision) {
      wrapChildren(frame, child, "preface");
    } else if (containerName != null) {
      wrapChildren(frame, child, containerName);
    } else if (frames.size() > 1) {
      passToParent(frame, child);
    } else if (child.isElement()) {
      frame.pushChildren(Rearrangements.flattenElement(vocabulary, child, true));
    } else {
      frame.state = null; // A root that can hold no text: its text matters more than validity.
      frame.pendingChildren.push(child);
    }
  }

  /** Returns whether the shortest completion from {@code state} starts with {@code fillerName}. */
  private static boolean isRequired(ContentState state, String fillerName) {
    return state.findCompletion(FILLER_NAMES).getFirst().equals(fillerName);
  }

  private static List<String> getWrapperNames(XmlNode child) {
    return WRAPPER_NAMES.getOrDefault(child.name, List.of());
  }

  private static void renameIfAccepted(XmlNode child, @Nullable String acceptedName) {
    if (acceptedName != null) {
      TagRepair.renameElement(child, acceptedName);
    }
  }

  /** An index or glossary must come last, so one that has a section after it becomes a section. */
  private static boolean excludesLaterSibling(Frame frame, ContentState next) {
    if (next.findFirstAccepted(DIVISION_NAMES) != null) {
      return false;
    }
    for (XmlNode sibling : frame.pendingChildren) {
      if (!sibling.isIgnorable()) {
        ContentState following = next.transitions.get(sibling.name);
        if (following == null) {
          return next.isFinal;
        }
        next = following;
      }
    }
    return false;
  }

  /** Puts the label of a paragraph or listing, which can have no title, in front of it. */
  private boolean separateHeading(Frame frame, XmlNode child) {
    if (!TagRepair.startsWithTitle(child) || child.isInline || child.name.equals("entry")) {
      return false;
    }
    ElementType type = findCheckedType(child);
    if (type == null
        || !type.initialState.acceptsName(XmlNode.TEXT)
        || type.initialState.acceptsName("title")) {
      return false;
    }
    List<XmlNode> content = child.getChildren();
    child.setChildren(content.subList(1, content.size()));
    frame.pushChildren(List.of(Rearrangements.createHeading(content.getFirst()), child));
    return true;
  }

  /** Wraps {@code first} and the following siblings that belong with it. */
  private void wrapChildren(Frame frame, XmlNode first, String wrapperName) {
    List<XmlNode> content = new ArrayList<>(List.of(first));
    while (!frame.pendingChildren.isEmpty()
        && belongsInWrapper(frame.pendingChildren.getFirst(), first, wrapperName)) {
      content.add(frame.pendingChildren.pop());
    }
    XmlNode wrapper = XmlNode.createElement(wrapperName, content);
    wrapper.isInline = frame.element.isInline;
    frame.pendingChildren.push(wrapper);
  }

  private boolean belongsInWrapper(XmlNode sibling, XmlNode first, String wrapperName) {
    if (wrapperName.equals("para") || (first.isInline && sibling.isInline)) {
      return sibling.isInline;
    } else if (getWrapperNames(first).contains(wrapperName)) {
      return sibling.isIgnorable() || sibling.name.equals(first.name);
    } else if (wrapperName.equals("partintro") || vocabulary.divisions.contains(wrapperName)) {
      return !vocabulary.divisions.contains(sibling.name);
    }
    return false;
  }

  private void passToParent(Frame frame, XmlNode child) throws IOException {
    List<XmlNode> nodes = new ArrayList<>(List.of(child));
    // Blocks in a row leave together, so that a paragraph gets no empty continuations.
    while (!frame.pendingChildren.isEmpty()
        && (child.isInline
            ? frame.pendingChildren.getFirst().isIgnorable()
            : frame.pendingChildren.getFirst().name.equals(child.name))) {
      nodes.add(frame.pendingChildren.pop());
    }
    if (!frame.pendingChildren.isEmpty()) {
      nodes.add(
          Rearrangements.createContinuation(
              vocabulary, frame.element, new ArrayList<>(frame.pendingChildren)));
    }
    closeElement();
    frames.getFirst().pushChildren(nodes);
  }

  private void writeNode(XmlNode node) throws IOException {
    if (node.isElement()) {
      openElement(node);
    } else {
      handler.addLeaf(node);
    }
  }

  private void openElement(XmlNode element) throws IOException {
    ElementType type = findCheckedType(element);
    List<XmlNode> children = element.getChildren();
    element.setChildren(List.of());
    if (type != null) {
      if (element.nodeId == null) {
        children = TableStructure.normalizeChildren(element, children);
      }
      children = Rearrangements.absorbBetweenItems(element.name, children);
      if (element.name.equals("entry") && !type.acceptsChildren(children)) {
        children = Rearrangements.convertToBlocks(children);
      }
    }
    Frame frame = new Frame(element, children, type == null ? null : type.initialState);
    if (type != null && type.lacksTitle(children)) {
      frame.pendingChildren.push(XmlNode.createElement("title", List.of()));
    }
    for (XmlNode instruction : tags.repairAttributes(element)) {
      handler.addLeaf(instruction);
    }
    handler.startElement(element);
    frames.push(frame);
  }

  private void closeElement() throws IOException {
    Frame frame = frames.getFirst();
    ContentState state = frame.state;
    if (state != null && !state.isFinal) {
      for (String name : state.findCompletion(FILLER_NAMES)) {
        XmlNode filler = tags.createFiller(name);
        filler.isInline = frame.element.isInline;
        writeTree(filler);
      }
    }
    frames.pop();
    handler.endElement();
  }

  private @Nullable ElementType findCheckedType(XmlNode element) {
    return element.attributes.containsKey(Reserved.UNCHECKED_CONTENT)
        ? null
        : schema.findContentType(element.name);
  }
}
