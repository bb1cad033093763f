package keel.formats.exporter;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import keel.core.Id;
import keel.core.NodeView;
import keel.formats.presentation.ManualTree;
import keel.formats.presentation.SourceScope;
import keel.formats.xml.DitaReferences;
import keel.formats.xml.InlineContent;
import keel.formats.xml.Reserved;
import keel.formats.xml.Vocabulary;
import keel.formats.xml.XmlNode;
import org.jspecify.annotations.Nullable;

/** In which file, in which form and under which id an XML export writes each node. */
final class ExportLayout {
  /** A DITA file, and the topic in it that holds a node. */
  private record Location(String path, @Nullable NodeView topic) {}

  private final ManualIndex index;
  private final ManualTree tree;
  private final Vocabulary vocabulary;

  /** The files that cannot have their imported path, such as the second part of a split topic. */
  private final Map<Id, String> assignedPaths = new HashMap<>();

  /**
   * The DITA map entries, with their descendants, that other content of a topic follows, and those
   * that have lost their topics.
   */
  private final Set<Id> embeddedNodes = new HashSet<>();

  ExportLayout(ManualIndex index) {
    this.index = index;
    tree = index.presenter.tree;
    vocabulary = index.vocabulary;
    String rootPath = tree.getOrigin(index.ancestors.getFirst()).scope();
    Set<String> paths = new HashSet<>();
    for (NodeView node : index.publicationNodes) {
      String path = tree.getOrigin(node).scope();
      boolean isFile = node.attributes().containsKey(Reserved.FILE);
      boolean isAddedModule =
          isFile
              ? vocabulary == Vocabulary.S1000D
                  && !SourceScope.getImportDirectory(path)
                      .equals(SourceScope.getImportDirectory(rootPath))
              : node.type().equals("dmodule");
      if (isAddedModule) { // A publication finds its modules beside itself.
        assignedPaths.put(
            node.id(), DitaReferences.resolvePath(rootPath, "module-" + node.id() + ".xml"));
      } else if (isFile && !paths.add(path.toLowerCase(Locale.ROOT))) {
        assignedPaths.put(node.id(), path.replaceFirst("(\\.[^./]*)?$", "-" + node.id() + "$0"));
      }
      if (vocabulary == Vocabulary.DITA
          && !embeddedNodes.contains(node.id())
          && interruptsTopic(node)) {
        index.document.walkSubtree(
            node.id(), (descendant, _) -> embeddedNodes.add(descendant.id()));
      } else if (hasLostItsTopic(node)) {
        embeddedNodes.add(node.id());
      }
    }
  }

  /** Returns whether {@code node} is written as it reads, because its markup cannot stand here. */
  boolean isPresented(NodeView node) {
    return index.isForeign(tree.getOrigin(node).source()) || embeddedNodes.contains(node.id());
  }

  /** Returns whether the export has {@code node} with its ids and keys. */
  boolean isAddressable(NodeView node) {
    return index.isInSubtree(node.id()) && !isPresented(node);
  }

  /**
   * Returns false if a DITA excerpt puts {@code node} into a new topic, so that its URI is invalid.
   */
  boolean isTopicExported(NodeView node) {
    if (index.ancestors.size() == 1) {
      return true;
    }
    String path = locateNode(node).path;
    return path.equals(DitaReferences.createTopicPath(path, index.ancestors.getFirst().id()))
        || tree.listPath(node).stream()
            .anyMatch(
                step ->
                    (DitaReferences.isTopicOrMap(step.type(), step.attributes())
                            || isMapContent(step))
                        && index.isInSubtree(step.id()));
  }

  /** Returns the file against which the paths in {@code node} are resolved, given its parent's. */
  String computeScope(NodeView node, String parentScope) {
    if (isFileRoot(node)) {
      return assignedPaths.getOrDefault(node.id(), tree.getOrigin(node).scope());
    } else if (vocabulary == Vocabulary.DITA && isMapContent(node) && !isPresented(node)) {
      // An entry that was moved into a topic is written in the map.
      for (NodeView ancestor : tree.listPath(node).reversed()) {
        if (ancestor.type().endsWith("map") && isFileRoot(ancestor)) {
          return computeScope(ancestor, parentScope);
        }
      }
    }
    return parentScope;
  }

  String findScope(NodeView node) {
    String scope = "";
    for (NodeView step : tree.listPath(node)) {
      scope = computeScope(step, scope);
    }
    return scope;
  }

  /** Returns whether an element of {@code scope} stands in another topic or module than its own. */
  boolean isDisplaced(NodeView holder, SourceScope scope) {
    return !scope.sharesIds(tree.getOrigin(holder).container());
  }

  /** Returns whether the imported URIs of the DITA element {@code xmlId} no longer name it. */
  boolean hasOtherUri(NodeView holder, String xmlId) {
    SourceScope scope = findIdScope(holder, xmlId);
    return isDisplaced(holder, scope) || !findScope(holder).equals(scope.file());
  }

  /** Returns the id for the element {@code xmlId} in {@code holder}, unique among all sources. */
  String getExportedId(NodeView holder, String xmlId) {
    String assigned = index.targetIds.get(holder.id());
    if (assigned != null && xmlId.equals(XmlNode.findXmlId(holder.attributes()))) {
      return assigned;
    }
    Id first = index.nodesByXmlId.getOrDefault(xmlId, holder.id());
    boolean keepsId =
        vocabulary.isDocBook()
            ? first.equals(holder.id())
                || findIdScope(tree.getNode(first), xmlId).equals(findIdScope(holder, xmlId))
            : !isDisplaced(holder, findIdScope(holder, xmlId));
    String exported = keepsId ? xmlId : Reserved.PREFIX + holder.id() + "-" + xmlId;
    if (!keepsId) {
      index.nodesByXmlId.putIfAbsent(exported, holder.id());
    }
    return exported;
  }

  /** Returns the URI of {@code target} or, if {@code isInText}, of an element in its text. */
  String createDitaUri(String basePath, NodeView target, String exportedId, boolean isInText) {
    Location location = locateNode(target);
    NodeView topic = location.topic;
    boolean isTopic =
        topic == null
            || (!isInText
                && (topic.id().equals(target.id()) || target.id().equals(topic.parent())));
    String topicId = topic == null ? exportedId : getTopicId(topic);
    return DitaReferences.createUri(basePath, location.path)
        + "#"
        + topicId
        + (isTopic ? "" : "/" + exportedId);
  }

  private String getTopicId(NodeView topic) {
    String xmlId = isPresented(topic) ? null : topic.attributes().get("id");
    return index.targetIds.getOrDefault(
        topic.id(),
        DitaReferences.getTopicId(
            xmlId == null ? Map.of() : Map.of("id", getExportedId(topic, xmlId)), topic.id()));
  }

  /**
   * A section directly in a topic is written as a nested topic, and one in a map as a topic file.
   */
  private Location locateNode(NodeView target) {
    Location location = new Location("", null);
    String scope = "";
    boolean isInMap = false;
    for (NodeView node : tree.listPath(target)) {
      scope = computeScope(node, scope);
      NodeView referenced = isPresented(node) ? null : tree.findTopic(node);
      if (isFileRoot(node)) {
        location = new Location(scope, node);
        isInMap = node.type().endsWith("map");
      } else if (referenced != null) {
        location = new Location(computeScope(referenced, scope), referenced);
      } else if (tree.isSection(node)
          && (isInMap || (location.topic != null && location.topic.id().equals(node.parent())))) {
        location =
            new Location(
                isInMap ? DitaReferences.createTopicPath(scope, node.id()) : location.path, node);
      }
    }
    return location;
  }

  private boolean isFileRoot(NodeView node) {
    return (node.attributes().containsKey(Reserved.FILE) || node.type().equals("dmodule"))
        && !isPresented(node);
  }

  private boolean isMapContent(NodeView node) {
    return node.attributes().containsKey(Reserved.FILE)
        || DitaReferences.MAP_GROUPS.contains(node.type())
        || (tree.isMapEntry(node)
            && (DitaReferences.hasTarget(node.attributes())
                || !Vocabulary.DOCBOOK5.divisions.contains(node.type())));
  }

  /** In a map, {@code entry} would print a topic that the manual has elsewhere, or no longer. */
  private boolean hasLostItsTopic(NodeView entry) {
    return entry.attributes().containsKey(Reserved.FILE_REFERENCE)
        && tree.isMapEntry(entry)
        && tree.getOrigin(entry).isPrinted()
        && tree.findTopic(entry) == null;
  }

  /** A map can list {@code entry} only after the whole topic around it. */
  private boolean interruptsTopic(NodeView entry) {
    boolean precedesContent = false;
    NodeView step = entry;
    while (isMapContent(entry)
        && step.parent() != null
        && !step.id().equals(index.ancestors.getFirst().id())) {
      NodeView parent = tree.getNode(step.parent());
      boolean isTopic =
          Vocabulary.DITA.divisions.contains(parent.type()) && !parent.type().endsWith("map");
      if (isMapContent(parent) && !isTopic) {
        break;
      }
      List<Id> siblings = tree.getChildren(parent);
      precedesContent |=
          siblings.subList(siblings.indexOf(step.id()) + 1, siblings.size()).stream()
              .map(tree::getNode)
              .anyMatch(node -> !isMapContent(node) && index.presenter.isPrintedContent(node));
      // A section in a map is divided into several topics instead.
      if (precedesContent && (isTopic || !tree.isSection(parent))) {
        return tree.getOrigin(entry).isPrinted();
      } else if (isMapContent(parent)) {
        break;
      }
      step = parent;
    }
    return false;
  }

  private SourceScope findIdScope(NodeView holder, String xmlId) {
    SourceScope scope = tree.getOrigin(holder).source();
    List<SourceScope> scopes = new ArrayList<>();
    InlineContent.forEachElement(
        holder,
        attributes -> {
          if (xmlId.equals(XmlNode.findXmlId(attributes))) {
            scopes.add(scope.enterElement(attributes));
          }
        });
    return scopes.isEmpty() ? scope : scopes.getFirst();
  }
}
