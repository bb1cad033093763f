package keel.formats.presentation;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import keel.core.Blob;
import keel.core.Id;
import keel.core.Mark;
import keel.core.NodeState;
import keel.core.NodeView;
import keel.formats.xml.DitaReferences;
import keel.formats.xml.ModuleCodes;
import keel.formats.xml.Reserved;
import keel.formats.xml.Vocabulary;
import keel.formats.xml.XmlNode;
import org.jspecify.annotations.Nullable;

/** Finds what the references of every vocabulary name. Conditions are not evaluated. */
public final class Targets {
  private static final Pattern WEB_URL = Pattern.compile("(?i)(https?://|ftp://|mailto:).*");

  /** A node or, if {@code mark} is given, an element in its text. */
  public record Target(NodeView node, @Nullable Mark mark) {
    /** Returns whether {@code xmlId}, by which this was found, is that of a node joined to this. */
    public boolean isJoinedId(String xmlId) {
      return mark == null
          && !xmlId.isEmpty()
          && !xmlId.equals(XmlNode.findXmlId(node.attributes()));
    }
  }

  /** Ends a cycle of keys. */
  private static final int MAX_KEY_DEPTH = 8;

  private final ManualTree tree;
  private final Supplier<TargetIndex> index;
  private final HullFilter hullFilter;

  /** The instance without a {@code reuseKeyScope}. It holds the mutable state. */
  private final Targets base;

  /** In reused content, the key scope of the outermost content reference; else null. */
  private final @Nullable String reuseKeyScope;

  private boolean hasMissedKey;
  private @Nullable Map<Id, List<NodeView>> pushesByTarget;

  Targets(ManualTree tree, Supplier<TargetIndex> index, HullFilter hullFilter) {
    this.hullFilter = hullFilter;
    this.tree = tree;
    this.index = index;
    base = this;
    reuseKeyScope = null;
  }

  Targets(Targets base, String reuseKeyScope) {
    tree = base.tree;
    index = base.index;
    hullFilter = base.hullFilter;
    this.base = base;
    this.reuseKeyScope = reuseKeyScope;
  }

  boolean hasMissedKey() {
    return base.hasMissedKey;
  }

  /** Returns what stands for the target {@code name}, which was not found. */
  String describeMissing(String name) {
    return isIndexed() ? "[missing: " + name + "]" : "[" + name + "]";
  }

  List<Id> listUnboundDefinitions(String xmlId) {
    return index.get().unboundDefinitions.getOrDefault(xmlId, List.of());
  }

  boolean isIndexed() {
    return !index.get().equals(TargetIndex.EMPTY);
  }

  /** Returns the target of a cross-reference. */
  public @Nullable Target findTarget(Markup link) {
    String nodeId = link.findAttribute(Reserved.TARGET);
    String xmlId = link.findAttribute("linkend", "internalRefId", "nextActionRefId", "otherterm");
    if (nodeId != null) {
      NodeView node = findNamedNode(nodeId);
      return node == null ? null : new Target(node, null);
    } else if (xmlId != null) {
      return findById(link, xmlId);
    } else if (link.getAttribute("xlink:href").startsWith("#")) {
      return findById(link, link.getAttribute("xlink:href").substring(1));
    } else if (DitaReferences.hasTarget(link.attributes())) {
      return findByUri(link, "keyref", "href");
    }
    return findByCode(link);
  }

  /** Returns the element whose content a DITA content reference stands for. */
  @Nullable Target findReused(Markup reference) {
    return findByUri(reference, "conkeyref", "conref");
  }

  /**
   * Returns the nodes from which the DITA {@code element} takes content: the definitions of its
   * keys, what it reuses, and what is pushed to it.
   */
  public List<NodeView> listSources(Markup element) {
    List<NodeView> sources = new ArrayList<>(0);
    for (String attribute : List.of("keyref", "conkeyref")) {
      sources.addAll(listKeyDefinitions(element, attribute));
    }
    Target reused = ReferencePresenter.isReuse(element) ? findReused(element) : null;
    if (reused != null) {
      sources.add(reused.node());
    }
    if (XmlNode.findXmlId(element.attributes()) != null
        && tree.isDita(element.holder())
        && !tree.isSection(element.holder())
        && !tree.isReferencedTopic(element.holder())) {
      sources.addAll(listPushedNodes(element.holder()));
    }
    return sources;
  }

  /** Returns the elements whose {@code conaction} applies to {@code target} or its text. */
  List<NodeView> listPushedNodes(NodeView target) {
    if (reuseKeyScope != null) {
      return base.listPushedNodes(target);
    } else if (pushesByTarget == null) {
      pushesByTarget = new HashMap<>();
      for (Id id : index.get().pushes) {
        NodeView push = tree.findNode(id);
        Target named =
            push == null || push.state() == NodeState.DELETED
                ? null
                : findReused(new Markup(push.type(), push.attributes(), push, true));
        if (push != null && named != null) {
          pushesByTarget
              .computeIfAbsent(named.node().id(), _ -> new ArrayList<>())
              .addAll(listPushContent(push));
        }
      }
    }
    return pushesByTarget.getOrDefault(target.id(), List.of());
  }

  /** A mark stands for its neighbours. */
  private List<NodeView> listPushContent(NodeView push) {
    if (!"mark".equals(push.attributes().get("conaction")) || push.parent() == null) {
      return List.of(push);
    }
    List<NodeView> siblings =
        tree.getChildren(tree.getNode(push.parent())).stream()
            .map(tree::getNode)
            .filter(node -> !node.type().startsWith("#"))
            .toList();
    int markIndex = siblings.indexOf(push);
    return IntStream.of(markIndex - 1, markIndex + 1)
        .filter(
            other ->
                other >= 0
                    && other < siblings.size()
                    && (other < markIndex ? "pushbefore" : "pushafter")
                        .equals(siblings.get(other).attributes().get("conaction")))
        .mapToObj(siblings::get)
        .toList();
  }

  /** Returns the node whose id or alias is {@code name}. */
  public @Nullable NodeView findNamedNode(String name) {
    Id id = Id.parse(name);
    if (id == null) {
      return findIndexed(TargetIndex.createAliasKey(name));
    }
    NodeView node = tree.findNode(id);
    return node == null ? null : findTextHost(node);
  }

  private NodeView findTextHost(NodeView node) {
    return node.state() == NodeState.DELETED
        ? tree.getNode(tree.getDocument().findTextHost(node.id()))
        : node;
  }

  /** Returns the element with {@code xmlId} in the scope of {@code reference}. */
  public @Nullable Target findById(Markup reference, String xmlId) {
    SourceScope scope = findScope(reference);
    // An import binds a reference to itself only if it defines the target.
    return reference.attributes().containsKey(Reserved.SCOPE)
        ? findElement(xmlId, TargetIndex.createIdKey(scope.file(), scope.qualifier(), xmlId))
        : findInScope(scope.file(), scope.qualifier(), xmlId);
  }

  public SourceScope findScope(Markup element) {
    return tree.getOrigin(element.holder()).source().enterElement(element.attributes());
  }

  /** Returns the scope in which the keys that {@code element} names are resolved. */
  SourceScope findKeyResolutionScope(Markup element) {
    SourceScope scope = findScope(element);
    return reuseKeyScope == null
        ? scope
        : new SourceScope(scope.vocabulary(), scope.file(), scope.qualifier(), reuseKeyScope);
  }

  private SourceScope findUriScope(Markup reference, @Nullable NodeView keyDefinition) {
    return keyDefinition != null ? tree.getOrigin(keyDefinition).source() : findScope(reference);
  }

  /** Returns the definition of the DITA key in {@code attribute}, whose value is KEY or KEY/ID. */
  public @Nullable NodeView findKeyDefinition(Markup reference, String attribute) {
    String value = reference.findAttribute(attribute);
    // An older index may lack a definition that now takes precedence.
    base.hasMissedKey |= value != null;
    if (value == null) {
      return null;
    }
    String[] keys =
        findKeyResolutionScope(reference).listKeyNames(value.split("/", 2)[0]).stream()
            .map(TargetIndex::createDitaKey)
            .toArray(String[]::new);
    NodeView definition = findIndexed(keys);
    return definition == null || hullFilter.findExcludedAncestor(definition) == null
        ? definition
        : Objects.requireNonNullElse(findHullDefinition(keys), definition);
  }

  /** Returns the first definition of the DITA {@code keys} that the hull filter keeps, or null. */
  private @Nullable NodeView findHullDefinition(String... keys) {
    for (String key : keys) {
      for (Id id : index.get().listDefinitions(key)) {
        NodeView node = tree.findNode(id);
        if (node != null
            && node.state() != NodeState.DELETED
            && TargetIndex.listKeys(node, tree.getOrigin(node), "").contains(key)
            && hullFilter.findExcludedAncestor(node) == null) {
          return node;
        }
      }
    }
    return null;
  }

  /** Returns the definition of a key, and those of the keys by which it is defined in turn. */
  List<NodeView> listKeyDefinitions(Markup reference, String attribute) {
    List<NodeView> definitions = new ArrayList<>();
    NodeView next = findKeyDefinition(reference, attribute);
    while (next != null && definitions.size() < MAX_KEY_DEPTH) {
      definitions.add(next);
      next =
          base.findKeyDefinition(new Markup(next.type(), next.attributes(), next, true), "keyref");
    }
    return definitions;
  }

  private @Nullable NodeView resolveKey(Markup reference, String attribute) {
    return listKeyDefinitions(reference, attribute).stream()
        .reduce((outer, inner) -> inner.attributes().containsKey("href") ? inner : outer)
        .orElse(null);
  }

  /**
   * Returns whether an edit gave {@code image} a picture, which then takes precedence over its key.
   */
  public boolean overridesKey(Markup image) {
    String hash = Blob.findHash(image.attributes());
    String fallback = image.findAttribute(Reserved.FALLBACK_BLOB);
    if (hash == null || !image.attributes().containsKey("href")) {
      return hash != null;
    }
    // An earlier release recorded no fallback.
    return fallback != null
        ? !hash.equals(fallback)
        : image.attributes().containsKey("keyref")
            && tree.getDocument().isAttributeEdited(image.holder().id(), Blob.ATTRIBUTE);
  }

  /** Returns the URL of a link to the web. Any other scheme could run a script. */
  @Nullable String findWebUrl(Markup link) {
    NodeView definition = resolveKey(link, "keyref");
    String uri =
        definition != null
            ? definition.attributes().get("href")
            : link.findAttribute("xlink:href", "url", "href");
    return uri != null && WEB_URL.matcher(uri).matches() ? uri : null;
  }

  /** Returns the hash that an image or the definition of its key names, or null. */
  @Nullable String findImageBlob(Markup image) {
    NodeView definition = resolveKey(image, "keyref");
    return Blob.findHash(
        definition != null && !overridesKey(image) ? definition.attributes() : image.attributes());
  }

  /** Returns the path of an image, relative to the imported file where that is known. */
  String findImagePath(Markup image) {
    NodeView definition = resolveKey(image, "keyref");
    String uri = (definition != null ? definition.attributes() : image.attributes()).get("href");
    if (uri == null || DitaReferences.isAbsolute(uri)) {
      return uri != null
          ? uri
          : Objects.requireNonNullElse(image.findAttribute("fileref", "xlink:href"), "");
    }
    String path = DitaReferences.resolvePath(findUriScope(image, definition).file(), uri);
    return path.substring(SourceScope.getImportDirectory(path).length());
  }

  /** Returns what the key of a DITA reference names or, if it has no definition, its URI. */
  public @Nullable Target findByUri(Markup reference, String keyAttribute, String uriAttribute) {
    NodeView definition = resolveKey(reference, keyAttribute);
    String uri =
        definition != null
            ? definition.attributes().get("href")
            : reference.findAttribute(uriAttribute);
    if (uri == null || DitaReferences.isAbsolute(uri)) {
      return null;
    }
    SourceScope scope = findUriScope(reference, definition);
    String[] keyParts = reference.getAttribute(keyAttribute).split("/", 2);
    String topicId = DitaReferences.parseTopicId(uri);
    String path = DitaReferences.resolvePath(scope.file(), uri);
    String qualifier = topicId.equals(".") ? scope.qualifier() : topicId;
    String xmlId =
        definition != null && keyParts.length > 1 ? keyParts[1] : DitaReferences.getTargetId(uri);
    // A fragment of one id may name any element.
    boolean hasSingleId =
        qualifier.equals(xmlId)
            && !uri.contains("#" + topicId + "/")
            && (definition == null || keyParts.length == 1);
    Target target =
        hasSingleId
            ? findElement(
                xmlId,
                TargetIndex.createTopicKey(path, xmlId),
                TargetIndex.createIdKey(path, "", xmlId))
            : findInTopic(path, qualifier, xmlId);
    // Sources also write KEY/TOPIC where only a topic can be the target.
    if (target == null
        && (Vocabulary.DITA.divisions.contains(reference.type())
            || DitaReferences.TOPIC_REFERENCES.contains(reference.type()))) {
      target = findElement(xmlId, TargetIndex.createTopicKey(path, xmlId));
    }
    // The host of a joined element also has text that was never reused.
    return target != null && uriAttribute.equals("conref") && target.isJoinedId(xmlId)
        ? null
        : target;
  }

  /**
   * An empty {@code topicId} names the first topic of the file {@code path}. Its other topics may
   * repeat {@code xmlId}, so their imported elements never stand in for a deleted one.
   */
  private @Nullable Target findInTopic(String path, String topicId, String xmlId) {
    NodeView root = tree.findNode(index.get().findNode(TargetIndex.createIdKey(path, "", "")));
    String qualifier =
        topicId.isEmpty()
            ? findFirstTopicId(root != null ? root : findDeletedRoot(path, xmlId))
            : topicId;
    Target target = qualifier == null ? null : findInScope(path, qualifier, xmlId);
    if (qualifier == null || target == null) {
      return null;
    }
    // An element that an earlier release pasted into another topic does not state its own.
    boolean isUnboundCopy =
        root != null
            && root.id().site() != target.node().id().site()
            && !SourceScope.listUnboundTypes(target.node()).isEmpty();
    return isUnboundCopy
        ? target
        : findElement(xmlId, TargetIndex.createIdKey(path, qualifier, xmlId));
  }

  /** Returns the root of {@code path} from the initial parents of its element {@code xmlId}. */
  private @Nullable NodeView findDeletedRoot(String path, String xmlId) {
    Target element = findInScope(path, "", xmlId);
    NodeView node = element == null ? null : element.node();
    while (node != null && !node.attributes().containsKey(Reserved.FILE)) {
      node = tree.findNode(tree.getDocument().findInitialParent(node.id()));
    }
    return node != null && tree.getOrigin(node).scope().equals(path) ? node : null;
  }

  /**
   * Returns the id of the topic that was first at the import of {@code root}, or null if unknown.
   */
  private @Nullable String findFirstTopicId(@Nullable NodeView root) {
    NodeView node = root;
    while (node != null && (node.type().equals("dita") || node.type().startsWith("#"))) {
      node = findNextImportedNode(node);
    }
    return node == null ? null : tree.getOrigin(node).source().qualifier();
  }

  /**
   * An import assigns counters in document order, which no move or deletion changes. Only those of
   * the label and attributes of {@code node} precede that of the next node.
   */
  private @Nullable NodeView findNextImportedNode(NodeView node) {
    NodeView next = null;
    for (int offset = 1; next == null && offset <= node.attributes().size() + 2; offset++) {
      next = tree.findNode(new Id(node.id().site(), node.id().counter() + offset));
    }
    return next;
  }

  /** Returns the S1000D module, or the entry of a repository, that has the code of {@code link}. */
  private @Nullable Target findByCode(Markup link) {
    String key = ModuleCodes.createKey(link.type(), link.attributes());
    NodeView node =
        ModuleCodes.isReference(link.type())
            ? findIndexed(TargetIndex.createImportKey(findScope(link), key), key)
            : null;
    if (node == null || node.parent() == null) {
      return null;
    }
    return new Target(
        node.type().endsWith("Code") ? tree.findSection(node) : tree.getNode(node.parent()), null);
  }

  private @Nullable Target findInScope(String scope, String qualifier, String xmlId) {
    return findElement(
        xmlId,
        TargetIndex.createIdKey(scope, qualifier, xmlId),
        TargetIndex.createIdKey(scope, "", xmlId));
  }

  private @Nullable Target findElement(String xmlId, String... keys) {
    NodeView node = findIndexed(keys);
    if (node == null) {
      return null;
    }
    return new Target(
        node,
        node.marks().stream()
            .filter(mark -> xmlId.equals(XmlNode.findXmlId(mark.attributes())))
            .findFirst()
            .orElse(null));
  }

  /**
   * Returns the visible node that has the first of {@code keys} that any has, or shows its text.
   */
  @Nullable NodeView findIndexed(String... keys) {
    for (String key : keys) {
      NodeView node = tree.findNode(index.get().findNode(key));
      if (node != null && findTextHost(node).state() != NodeState.DELETED) {
        String parentType = node.parent() == null ? "" : tree.getType(node.parent());
        if (TargetIndex.listKeys(node, tree.getOrigin(node), parentType).contains(key)) {
          return findTextHost(node);
        }
      }
    }
    base.hasMissedKey = true;
    return null;
  }
}
