package keel.formats.importer;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import keel.core.NodeContent;
import keel.formats.xml.Reserved;
import keel.formats.xml.Vocabulary;
import keel.formats.xml.XmlHandler;
import keel.formats.xml.XmlNode;
import org.jspecify.annotations.Nullable;

/**
 * Turns the events of one document into nodes. A block is mapped at its end tag, so the XML tree in
 * memory is only the open elements and their children.
 */
final class NodeBuilder implements XmlHandler {
  /** Sees each element while the reader is at its tags. */
  interface ElementListener {
    void onStartTag(Vocabulary vocabulary, XmlNode element, List<XmlNode> ancestors);

    /** An element that holds no block still has its descendants. */
    void onEndTag(XmlNode element, List<XmlNode> ancestors);
  }

  private static final class Frame {
    final List<XmlNode> children = new ArrayList<>();

    /** Whether the descendants are marks or objects, whatever their names. */
    boolean isOpaque;

    boolean holdsNode;
  }

  private final DocumentReader reader;
  private final ElementListener listener;
  private final @Nullable Vocabulary requiredVocabulary;
  private final NodeMapper mapper = new NodeMapper();
  private final Conformance conformance = new Conformance();
  private final List<XmlNode> ancestors = new ArrayList<>();
  private final Deque<Frame> frames = new ArrayDeque<>(List.of(new Frame()));
  private Vocabulary vocabulary = Vocabulary.GENERIC;

  /** A null {@code vocabulary} is detected from the root element. */
  NodeBuilder(DocumentReader reader, @Nullable Vocabulary vocabulary, ElementListener listener) {
    this.reader = reader;
    this.requiredVocabulary = vocabulary;
    this.listener = listener;
  }

  Vocabulary getVocabulary() {
    return vocabulary;
  }

  /** Returns the root element, whose attributes may be changed until {@link #buildRoot}. */
  XmlNode getRoot() throws IOException {
    List<XmlNode> roots = frames.getLast().children.stream().filter(XmlNode::isElement).toList();
    if (roots.size() != 1) {
      throw reader.createError("the root include yields " + roots.size() + " elements, expected 1");
    }
    return roots.getFirst();
  }

  NodeContent buildRoot() throws IOException {
    XmlNode root = getRoot();
    reader.prolog.storeInRoot(root);
    conformance.storeUncheckedIds(root);
    return mapper.mapElement(vocabulary, root);
  }

  @Override
  public void startElement(XmlNode element) throws IOException {
    Frame parent = frames.getFirst();
    Frame frame = new Frame();
    if (ancestors.isEmpty()) {
      String externalId = Objects.requireNonNullElse(reader.prolog.externalId, "");
      vocabulary =
          requiredVocabulary != null
              ? requiredVocabulary
              : reader.prolog.isSingleFile(Vocabulary.DITA)
                  ? Vocabulary.DITA
                  : Vocabulary.detectVocabulary(element, externalId);
    } else if (ancestors.size() == 1
        && vocabulary == Vocabulary.GENERIC
        && parent.children.stream().noneMatch(XmlNode::isElement)
        && Vocabulary.detectVocabulary(element, "") == Vocabulary.S1000D) {
      // S1000D has no root for several modules, so tools wrap them in one of their own.
      vocabulary = Vocabulary.S1000D;
    }
    frame.isOpaque =
        parent.isOpaque
            || vocabulary.isVerbatim(element)
            || vocabulary.objects.contains(element.name)
            || vocabulary.inlines.contains(element.name);
    listener.onStartTag(vocabulary, element, ancestors);
    parent.children.add(element);
    ancestors.add(element);
    frames.push(frame);
  }

  @Override
  public void endElement() {
    Frame frame = frames.pop();
    XmlNode element = ancestors.removeLast();
    element.setChildren(frame.children);
    conformance.checkElement(vocabulary, element);
    listener.onEndTag(element, ancestors);
    Frame parent = frames.getFirst();
    if (!ancestors.isEmpty()
        && !parent.isOpaque
        && (frame.holdsNode || vocabulary.blocks.contains(element.name))) {
      mapper.mapEarly(vocabulary, element);
      parent.holdsNode = true;
    }
  }

  @Override
  public void addLeaf(XmlNode leaf) {
    List<XmlNode> siblings = frames.getFirst().children;
    if (ancestors.isEmpty()) {
      if (!leaf.isText()) {
        (siblings.isEmpty() ? reader.prolog.leadingNodes : reader.prolog.trailingNodes).add(leaf);
      }
    } else if (leaf.isText() && !siblings.isEmpty() && siblings.getLast().isText()) {
      siblings.getLast().text += leaf.text;
    } else if (leaf.isInstruction(Reserved.RESOURCE)) {
      ancestors.getLast().setAttribute(Reserved.RESOURCE, "");
    } else if (leaf.isInstruction(Reserved.UNSELECTED)) {
      ancestors.getLast().setAttribute(Reserved.UNSELECTED, "");
    } else if (leaf.isInstruction(Reserved.FILE)) {
      restoreFile(ancestors.getLast(), leaf.text);
    } else if (!leaf.isInstruction(Reserved.CONFLICT_INSTRUCTION)
        && !(leaf.isText() && leaf.text.isEmpty())) {
      siblings.add(leaf);
    }
  }

  /** Reads the path and external id that an export gives a topic within its map. */
  private static void restoreFile(XmlNode topic, String data) {
    List<String> lines = data.lines().toList();
    topic.setAttribute(Reserved.FILE, lines.isEmpty() ? null : lines.getFirst());
    topic.setAttribute(Reserved.DOCTYPE, lines.size() < 2 ? null : lines.get(1));
  }
}
