package keel.formats.exporter;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import keel.core.NodeState;
import keel.core.NodeView;
import keel.formats.presentation.ManualTree;
import keel.formats.presentation.Markup;
import keel.formats.presentation.ReusedRanges;
import keel.formats.presentation.SourceScope;
import keel.formats.presentation.Targets;
import keel.formats.xml.DitaReferences;
import keel.formats.xml.Reserved;
import keel.formats.xml.Vocabulary;
import keel.formats.xml.Whitespace;
import keel.formats.xml.XmlNode;

/** Makes the ids, keys and paths of an element name in the export what they name in the manual. */
final class ReferenceWriter {
  private final ManualIndex index;
  private final ExportLayout layout;
  private final ManualTree tree;
  private final Targets targets;
  private final Vocabulary vocabulary;

  ReferenceWriter(ManualIndex index, ExportLayout layout) {
    this.index = index;
    this.layout = layout;
    tree = index.presenter.tree;
    targets = index.presenter.targets;
    vocabulary = index.vocabulary;
  }

  /**
   * Rewrites {@code element}, which is {@code holder} or in its text. Returns false, and changes
   * nothing, if the export cannot express one of its references.
   */
  boolean rewriteReferences(NodeView holder, XmlNode element) {
    if (element.attributes.isEmpty()) {
      return true;
    }
    Markup source = new Markup(element.name, element.attributes, holder, true);
    boolean isExpressible =
        !index.isForeign(targets.findScope(source))
            && switch (vocabulary) {
              case GENERIC -> true;
              case DITA -> rewriteDitaReferences(source, element);
              default -> rewriteIdReferences(source, element);
            }
            && writeNodeReference(element);
    if (targets.overridesKey(source)) {
      element.setAttribute("keyref", null);
    }
    String xmlId = element.getXmlId();
    if (!isExpressible) {
      element.attributes = source.attributes();
    } else if (xmlId != null && vocabulary != Vocabulary.GENERIC) {
      element.setAttribute(
          element.attributes.containsKey("xml:id") ? "xml:id" : "id",
          layout.getExportedId(holder, xmlId));
    }
    return isExpressible;
  }

  /** Adds the attribute by which the vocabulary names a {@link Reserved#TARGET}, if it can. */
  boolean writeNodeReference(XmlNode reference) {
    String name = reference.attributes.get(Reserved.TARGET);
    NodeView target = name == null ? null : targets.findNamedNode(name);
    String xmlId = target == null ? null : index.targetIds.get(target.id());
    if (target == null || xmlId == null) {
      // The repair of DocBook marks a missing target.
      return name == null || (vocabulary.isDocBook() && isMissing(name));
    } else if (vocabulary == Vocabulary.DITA) {
      if (!layout.isTopicExported(target)) {
        return false;
      }
      reference.setAttribute("href", layout.createDitaUri(reference.scope, target, xmlId, false));
    } else if (vocabulary != Vocabulary.S1000D) {
      reference.setAttribute("linkend", xmlId);
    } else if (layout.findScope(target).equals(reference.scope)) {
      reference.setAttribute("internalRefId", xmlId);
    } else {
      return false;
    }
    return true;
  }

  boolean isMissing(String nodeName) {
    NodeView target = targets.findNamedNode(nodeName);
    return target == null || target.state() == NodeState.DELETED;
  }

  private boolean rewriteIdReferences(Markup source, XmlNode element) {
    if (!SourceScope.listReferencedIds(source.attributes()).isEmpty()
        && source.attributes().equals(source.holder().attributes())
        && index.presenter.references.hasUncertainNotice(source.holder())) {
      return false;
    }
    // In a module, the reference stays, and each element that names it gets the text.
    if (index.precedingWarnings.containsKey(source.holder().id())
        && namesOmittedWarning(source.holder())) {
      return false;
    }
    for (Map.Entry<String, String> attribute : source.attributes().entrySet()) {
      List<String> ids = SourceScope.listReferencedIds(Map.ofEntries(attribute));
      List<String> exportedIds = new ArrayList<>();
      for (String id : ids) {
        Targets.Target target = targets.findById(source, id);
        if (target == null
            ? mayNameOtherElement(source, id)
            : (target.isJoinedId(id) || !isReachable(target.node(), element))) {
          return false;
        }
        exportedIds.add(target == null ? id : layout.getExportedId(target.node(), id));
      }
      if (!exportedIds.equals(ids)) {
        element.setAttribute(
            attribute.getKey(),
            (attribute.getValue().startsWith("#") ? "#" : "") + String.join(" ", exportedIds));
      }
    }
    return true;
  }

  private boolean mayNameOtherElement(Markup source, String missingId) {
    return vocabulary.isDocBook()
        ? index.nodesByXmlId.containsKey(missingId)
        : layout.isDisplaced(source.holder(), targets.findScope(source));
  }

  private boolean isReachable(NodeView target, XmlNode reference) {
    return layout.isAddressable(target)
        && (vocabulary.isDocBook() || layout.findScope(target).equals(reference.scope))
        && !namesOmittedWarning(target);
  }

  /**
   * Returns whether {@code node} stands for a warning or caution of a repository outside the
   * export.
   */
  private boolean namesOmittedWarning(NodeView node) {
    Targets.Target entry =
        node.type().equals("warningRef") || node.type().equals("cautionRef")
            ? targets.findTarget(new Markup(node.type(), node.attributes(), node, true))
            : null;
    return entry != null && !layout.isAddressable(entry.node());
  }

  private boolean rewriteDitaReferences(Markup source, XmlNode element) {
    SourceScope scope = targets.findScope(source);
    boolean isEntry = !element.isInline && tree.isMapEntry(source.holder());
    Targets.Target reused =
        isEntry || source.attributes().containsKey("conaction")
            ? null
            : targets.findByUri(source, "conkeyref", "conref");
    if (reused != null
        && !findKeyScope(source.holder()).equals(scope.keyScope())
        && tree.getOrigin(source.holder()).isPrinted()) {
      return false; // The keys of the reused content would be resolved in another key scope.
    }
    if (reused != null && tree.listParts(reused).size() > 1) {
      return false; // The id names only the first part.
    }
    String endUri = source.attributes().get("conrefend");
    if (reused != null && endUri != null && ReusedRanges.exceedsEnds(tree, reused.node(), endUri)) {
      return false;
    }
    for (String name : List.of("keys", "keyref", "conkeyref")) {
      List<String> keys = Whitespace.splitWords(source.attributes().getOrDefault(name, ""));
      List<String> qualified =
          keys.stream()
              .map(key -> name.equals("keys") ? scope.qualifyKey(key) : nameKey(source, name, key))
              .toList();
      if (!qualified.equals(keys)) {
        element.setAttribute(name, String.join(" ", qualified));
      }
    }
    for (String name : List.of("href", "conref", "conrefend")) {
      String uri = source.attributes().getOrDefault(name, "");
      if (!uri.isEmpty() && !DitaReferences.isAbsolute(uri) && !uri.startsWith("-dita-use")) {
        redirectUri(element, name, DitaReferences.resolvePath(scope.file(), uri));
      }
    }
    NodeView topic = isEntry ? tree.findTopic(source.holder()) : null;
    if (topic != null) {
      NodeView definition = targets.findKeyDefinition(source, "keyref");
      if (definition == null || !layout.isAddressable(definition)) {
        element.setAttribute(
            "keyref", definition == null ? element.attributes.get("keyref") : null);
        redirectUri(element, "href", layout.findScope(topic));
      }
      return true;
    }
    if (isEntry && (relatesMissingTopic(source) || namesExcludedTopic(source))) {
      element.setAttribute("href", null);
    }
    return ((targets.overridesKey(source) || rewriteUri(source, element, "keyref", "href"))
            && rewriteUri(source, element, "conkeyref", "conref"))
        || (isEntry && !tree.getOrigin(source.holder()).isPrinted());
  }

  /**
   * Returns whether {@code entry} is in a relationship table, and names a topic that the manual
   * lacks.
   */
  private boolean relatesMissingTopic(Markup entry) {
    List<NodeView> path = tree.listPath(entry.holder());
    Map<String, String> inherited = new HashMap<>();
    path.stream()
        .dropWhile(node -> !node.type().equals("reltable"))
        .forEach(node -> inherited.putAll(node.attributes()));
    return DitaReferences.isLocalTopic(inherited)
        && targets.findByUri(entry, "keyref", "href") == null;
  }

  /** Returns whether the unprinted {@code entry} names a topic that the hull filter omits. */
  private boolean namesExcludedTopic(Markup entry) {
    Targets.Target target =
        index.presenter.hullFilter.hull == null || tree.getOrigin(entry.holder()).isPrinted()
            ? null
            : targets.findByUri(entry, "keyref", "href");
    return target != null && index.presenter.hullFilter.findExcludedAncestor(target.node()) != null;
  }

  /** A reference that was moved to another key scope needs the full name of its {@code key}. */
  private String nameKey(Markup source, String attribute, String key) {
    SourceScope scope = targets.findScope(source);
    NodeView definition = targets.findKeyDefinition(source, attribute);
    if (definition == null
        || (findKeyScope(source.holder()).equals(scope.keyScope())
            && findKeyScope(definition).equals(tree.getOrigin(definition).source().keyScope()))) {
      return scope.qualifyKey(key);
    }
    String definedScope = tree.getOrigin(definition).source().keyScope();
    return scope.listKeyNames(key).stream()
        .filter(name -> name.startsWith(definedScope))
        .map(name -> findKeyScope(definition) + name.substring(definedScope.length()))
        .findFirst()
        .orElseThrow();
  }

  /** Returns the key scope that the position of {@code node} implies. */
  private String findKeyScope(NodeView node) {
    SourceScope scope = SourceScope.NONE;
    for (NodeView step : tree.listPath(node)) {
      scope = scope.enterKeyScope(step.attributes());
    }
    return scope.keyScope();
  }

  /** Makes the URI in the attribute {@code name} lead to the file {@code path}. */
  private static void redirectUri(XmlNode element, String name, String path) {
    String uri = element.attributes.getOrDefault(name, "");
    if (!DitaReferences.resolvePath(element.scope, uri).equals(path)) {
      element.setAttribute(
          name, DitaReferences.createUri(element.scope, path) + uri.replaceFirst("^[^#]*", ""));
    }
  }

  private boolean rewriteUri(Markup source, XmlNode element, String keyName, String uriName) {
    NodeView definition = targets.findKeyDefinition(source, keyName);
    Targets.Target target = targets.findByUri(source, keyName, uriName);
    if ((definition != null && !layout.isAddressable(definition))
        || (target != null
            && !(layout.isAddressable(target.node()) && layout.isTopicExported(target.node())))) {
      return false;
    }
    String key = source.attributes().getOrDefault(keyName, "");
    if (target == null || (definition != null && !key.contains("/"))) {
      return true; // The URI in the definition of a key is rewritten there.
    }
    String uri = source.attributes().getOrDefault(uriName, "");
    String xmlId =
        definition != null ? key.substring(key.indexOf('/') + 1) : DitaReferences.getTargetId(uri);
    boolean hasLeftItsTopic =
        uri.startsWith("#./") && layout.isDisplaced(source.holder(), targets.findScope(source));
    if (target.isJoinedId(xmlId)) {
      return false;
    } else if (xmlId.isEmpty()) {
      redirectUri(element, uriName, layout.findScope(target.node()));
    } else if (hasLeftItsTopic || layout.hasOtherUri(target.node(), xmlId)) {
      element.setAttribute(keyName, null);
      element.setAttribute(
          uriName,
          layout.createDitaUri(
              element.scope,
              target.node(),
              layout.getExportedId(target.node(), xmlId),
              target.mark() != null));
      return !source.attributes().containsKey("conrefend");
    }
    return true;
  }
}
