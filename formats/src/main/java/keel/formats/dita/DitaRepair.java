package keel.formats.dita;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import keel.formats.schema.ContentState;
import keel.formats.schema.ElementType;
import keel.formats.xml.DitaReferences;
import keel.formats.xml.Reserved;
import keel.formats.xml.XmlNode;

/**
 * Makes any tree a set of valid DITA files. A section that was written in a map becomes a topic
 * file and an entry for it; {@link ContentRepair} handles what is within a topic. A map's elements
 * are repaired as they are read, so only one topic is in memory at a time.
 */
public final class DitaRepair {
  private static final List<String> ENTRY_NAMES = List.of("topicref", "chapter", "appendix");

  /** The other elements of a map, in the order that every content model gives them. */
  private static final List<String> LEADING_NAMES =
      List.of("title", "booktitle", "topicmeta", "bookmeta");

  private static final Set<String> FREE_NAMES = Set.of("anchor", "data", "data-about", "navref");

  private DitaRepair() {}

  /**
   * Returns the root of a document for {@code root}: a map, an entry, a topic or any element of
   * one.
   */
  public static XmlNode repairRoot(XmlNode root) {
    if (isMapElement(root)) {
      XmlNode map = root.name.endsWith("map") ? root : createMap(root);
      repairLazily(map);
      return map;
    }
    List<XmlNode> resources = root.pinChildren().stream().filter(DitaRepair::isResource).toList();
    root.setChildren(root.getChildren().stream().filter(child -> !isResource(child)).toList());
    if (Tags.isDivision(root) && !Tags.isTopic(root)) {
      convertToTopic(root);
    }
    root.insertChildren(Integer.MAX_VALUE, TopicFile.repairTree(root, false));
    resources.forEach(DitaRepair::repairLazily);
    root.insertChildren(Integer.MAX_VALUE, resources);
    return root;
  }

  private static XmlNode createMap(XmlNode entry) {
    XmlNode map = XmlNode.createElement("map", List.of(entry));
    map.scope = entry.scope;
    map.setAttribute(Reserved.FILE, entry.scope);
    map.setAttribute(Reserved.DOCTYPE, "PUBLIC \"-//OASIS//DTD DITA Map//EN\" \"map.dtd\"");
    return map;
  }

  private static boolean isMapElement(XmlNode element) {
    return element.name.endsWith("map") || (Tags.isMapContent(element) && !Tags.isFile(element));
  }

  private static boolean isResource(XmlNode node) {
    return node.attributes.containsKey(Reserved.RESOURCE);
  }

  /** Reading the children of {@code element}, which is done once, also completes its attributes. */
  private static void repairLazily(XmlNode element) {
    XmlNode source = element.copyElement();
    element.setChildLoader(
        () -> {
          if (!Tags.isFile(element) || element.name.endsWith("map")) {
            return placeEntries(element, createEntries(element, source.getChildren()));
          }
          XmlNode topic = source.copyElement();
          topic.insertChildren(Integer.MAX_VALUE, TopicFile.repairTree(topic, true));
          element.attributes = topic.attributes;
          return topic.getChildren();
        });
  }

  /** Returns {@code children} with all content in topics, and an entry around each topic. */
  private static List<XmlNode> createEntries(XmlNode parent, List<XmlNode> children) {
    ElementType type = Tags.SCHEMA.findType(parent.name);
    List<XmlNode> result = new ArrayList<>();
    boolean isEntry = DitaReferences.TOPIC_REFERENCES.contains(parent.name);
    boolean needsTopic = isEntry;
    boolean hasTopic = false;
    XmlNode openTopic = null;
    Deque<XmlNode> pending = new ArrayDeque<>(children);
    while (!pending.isEmpty()) {
      XmlNode child = pending.pop();
      boolean isMetadata = FREE_NAMES.contains(child.name) || LEADING_NAMES.contains(child.name);
      if (child.isIgnorable()
          || (Tags.isExtension(child) && !Tags.isFile(child))
          || child.name.equals("reltable")
          || isResource(child)) {
        result.add(child);
        pushAll(
            pending,
            isResource(child) && !isMapElement(child) ? listMisplacedEntries(child) : List.of());
      } else if (isMetadata
          && (type == null || type.initialState.acceptsName(child.name))
          && !isRepeated(child, result)) {
        result.add(child);
        pushAll(pending, listMisplacedEntries(child));
        pushAll(pending, TopicFile.repairTree(child, true));
      } else if (child.name.equals("title")
          && child.equals(children.getFirst())
          && isEntry
          && (parent.name.equals("topichead") || DitaReferences.hasTarget(parent.attributes))) {
        setNavigationTitle(parent, child, children);
      } else if (Tags.isFile(child)) {
        openTopic = child.name.endsWith("map") ? null : child;
        boolean isNamed =
            isEntry
                && !hasTopic
                && DitaReferences.namesFile(parent.attributes, parent.scope, child.scope);
        result.add(needsTopic && isNamed ? child : createEntry(parent, child));
        if (isNamed && !needsTopic) { // Other content precedes the topic, so its entry only groups.
          for (String name : List.of("href", "keyref", "keys", "format", "type")) {
            if (parent.attributes.containsKey(name)
                && !(name.equals("keys") && parent.name.equals("keydef"))) {
              result.getLast().setAttribute(name, parent.attributes.get(name));
              parent.setAttribute(name, null);
            }
          }
        }
        hasTopic |= isNamed;
        pushAll(
            pending,
            openTopic != null && result.getLast().equals(child)
                ? listMisplacedEntries(child)
                : List.of());
        needsTopic = false;
      } else if (Tags.isMapContent(child) || Tags.isDivision(child)) {
        if (!Tags.isMapContent(child) && !DitaReferences.TOPIC_REFERENCES.contains(child.name)) {
          Tags.renameElement(child, "topicref");
        }
        result.add(child);
        pushAll(pending, child.name.equals("booklists") ? extractFromBookLists(child) : List.of());
        openTopic = null;
        needsTopic = false;
      } else {
        if (openTopic == null) {
          boolean isOwnTopic =
              needsTopic
                  && !parent.name.equals("topichead")
                  && !DitaReferences.hasTarget(parent.attributes);
          openTopic = createTopic(parent, isOwnTopic ? parent : child);
          if (!isOwnTopic
              && child.nodeId == null) { // It is named after the parent, as others may be.
            openTopic.scope = openTopic.scope.replaceFirst("\\.dita$", "-" + result.size() + "$0");
          }
          if (isOwnTopic) {
            if (parent.name.equals("keydef") && !parent.attributes.containsKey("keys")) {
              parent.setAttribute("keys", Reserved.PREFIX + parent.nodeId);
            }
            parent.setAttribute("href", DitaReferences.createUri(parent.scope, openTopic.scope));
          }
          result.add(isOwnTopic ? openTopic : createEntry(parent, openTopic));
          needsTopic = false;
        }
        openTopic.insertChildren(Integer.MAX_VALUE, List.of(child));
        // The entry around a topic lists them when it is read.
        pushAll(pending, result.contains(openTopic) ? listMisplacedEntries(child) : List.of());
      }
    }
    return result;
  }

  /**
   * Puts the metadata first and the relationship tables last, and names the entries as the map
   * requires.
   */
  private static List<XmlNode> placeEntries(XmlNode parent, List<XmlNode> children) {
    ElementType type = Tags.SCHEMA.findType(parent.name);
    List<XmlNode> result = children;
    if (type != null
        && !parent.attributes.containsKey(Reserved.UNCHECKED_CONTENT)
        && !type.acceptsChildren(children.stream().filter(DitaRepair::isChecked).toList())) {
      result = new ArrayList<>();
      ContentState state = type.initialState;
      XmlNode previous = null;
      for (XmlNode child :
          children.stream().sorted(Comparator.comparingInt(DitaRepair::rankChild)).toList()) {
        if (isChecked(child) && !state.acceptsName(child.name)) {
          String name = state.findFirstAccepted(ENTRY_NAMES);
          if (previous != null && (name == null || previous.name.equals("part"))) {
            previous.insertChildren(Integer.MAX_VALUE, List.of(child));
            continue;
          } else if (name != null) {
            Tags.renameElement(child, name);
          }
        }
        result.add(child);
        previous = isMapElement(child) && isChecked(child) ? child : previous;
        state =
            isChecked(child)
                ? Objects.requireNonNullElse(state.findNext(child.name), state)
                : state;
      }
    }
    for (XmlNode child : result) {
      if ((Tags.isMapContent(child) || Tags.isDivision(child)) && !child.name.equals("reltable")) {
        repairLazily(child);
      }
    }
    return result;
  }

  private static boolean isChecked(XmlNode child) {
    return !child.isIgnorable() && !Tags.isFile(child) && !Tags.isExtension(child);
  }

  private static int rankChild(XmlNode child) {
    int index = LEADING_NAMES.indexOf(child.name);
    return index >= 0 ? index / 2 : child.name.equals("reltable") ? 3 : 2;
  }

  private static boolean isRepeated(XmlNode metadata, List<XmlNode> earlier) {
    return LEADING_NAMES.contains(metadata.name)
        && earlier.stream().anyMatch(node -> rankChild(node) == rankChild(metadata));
  }

  /** Removes and returns what edits have put among the generated lists of a book, or into one. */
  private static List<XmlNode> extractFromBookLists(XmlNode lists) {
    ContentState state = Objects.requireNonNull(Tags.SCHEMA.findType(lists.name)).initialState;
    List<XmlNode> extracted = new ArrayList<>();
    for (XmlNode list : lists.pinChildren()) {
      if (state.acceptsName(list.name)) {
        list.pinChildren().stream()
            .filter(
                node ->
                    !Tags.isFile(node)
                        || !DitaReferences.namesFile(list.attributes, list.scope, node.scope))
            .forEach(extracted::add);
        list.setChildren(
            list.getChildren().stream().filter(node -> !extracted.contains(node)).toList());
      } else if (!list.isIgnorable()) {
        extracted.add(list);
      }
    }
    lists.setChildren(
        lists.getChildren().stream().filter(node -> !extracted.contains(node)).toList());
    return extracted;
  }

  /** Returns the outermost entries and files that edits have put into {@code content}. */
  private static List<XmlNode> listMisplacedEntries(XmlNode content) {
    List<XmlNode> entries = new ArrayList<>();
    Deque<XmlNode> pending = new ArrayDeque<>(content.getChildren());
    while (!pending.isEmpty()) {
      XmlNode node = pending.pop();
      if (Tags.isMapContent(node)) {
        entries.add(node);
      } else {
        pushAll(pending, node.getChildren());
      }
    }
    return entries;
  }

  private static void setNavigationTitle(XmlNode entry, XmlNode title, List<XmlNode> children) {
    entry.setAttribute(
        "navtitle",
        title.listSubtree().stream().map(node -> node.text).collect(Collectors.joining()));
    entry.setAttribute("locktitle", entry.name.equals("topichead") ? null : "yes");
    for (XmlNode child : children) {
      if (child.name.equals("topicmeta")) {
        child.setChildren(
            child.getChildren().stream().filter(node -> !node.name.equals("navtitle")).toList());
      }
    }
  }

  private static XmlNode createEntry(XmlNode parent, XmlNode file) {
    XmlNode entry = XmlNode.createElement("topicref", List.of(file));
    entry.scope = parent.scope;
    entry.setAttribute("href", DitaReferences.createUri(parent.scope, file.scope));
    entry.setAttribute("format", file.name.endsWith("map") ? "ditamap" : null);
    return entry;
  }

  /**
   * Returns an empty topic, in a new file beside that of {@code parent}, named after {@code
   * source}.
   */
  private static XmlNode createTopic(XmlNode parent, XmlNode source) {
    XmlNode topic = XmlNode.createElement("topic", List.of());
    topic.nodeId = source.nodeId != null ? source.nodeId : parent.nodeId;
    topic.scope = parent.scope;
    topic.setAttribute("id", source.equals(parent) ? parent.attributes.get("id") : null);
    convertToTopic(topic);
    return topic;
  }

  private static void convertToTopic(XmlNode element) {
    Tags.renameElement(element, "topic");
    element.scope = DitaReferences.createTopicPath(element.scope, element.nodeId);
    element.setAttribute(Reserved.FILE, element.scope);
    element.setAttribute(Reserved.DOCTYPE, DitaReferences.TOPIC_DOCTYPE);
  }

  private static void pushAll(Deque<XmlNode> stack, List<XmlNode> nodes) {
    nodes.reversed().forEach(stack::push);
  }
}
