package keel.formats.presentation;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import keel.core.DocumentView;
import keel.core.Id;
import keel.core.NodeView;
import keel.formats.xml.DitaReferences;
import keel.formats.xml.InlineContent;
import keel.formats.xml.ModuleCodes;
import keel.formats.xml.Reserved;
import keel.formats.xml.Vocabulary;
import keel.formats.xml.Whitespace;
import keel.formats.xml.XmlNode;
import org.jspecify.annotations.Nullable;

/**
 * The nodes that imported references name: by XML id, DITA key or file, and S1000D code. The first
 * definition of a key in the outermost map wins. Immutable. It may be older than the state that it
 * is used with, because {@link Targets} checks each result.
 */
public final class TargetIndex {
  /** Stands for an index that is not built yet. */
  public static final TargetIndex EMPTY = new TargetIndex();

  private static final String DITA_KEY_PREFIX = "key ";

  private final Map<String, Id> nodesByKey = new HashMap<>();

  /** All definitions of each DITA key, in order of precedence. */
  private final Map<String, List<Definition>> definitionsByKey = new HashMap<>();

  private record Definition(Id node, int fileDepth) {}

  /** The DITA elements that have a {@code conaction} and name its target. */
  final List<Id> pushes = new ArrayList<>();

  /** By XML id, the S1000D warnings, cautions and applicabilities that state no scope. */
  final Map<String, List<Id>> unboundDefinitions = new HashMap<>();

  private TargetIndex() {}

  public static TargetIndex build(DocumentView document) {
    return build(document, _ -> {});
  }

  /** Walks the visible manual, and also passes each node to {@code observer}. */
  public static TargetIndex build(DocumentView document, Consumer<NodeView> observer) {
    TargetIndex index = new TargetIndex();
    List<Origin> origins = new ArrayList<>(List.of(Origin.NONE));
    List<String> types = new ArrayList<>(List.of(""));
    List<Integer> fileDepths = new ArrayList<>(List.of(0));
    ManualTree tree = new ManualTree(document);
    List<Id> joinedNodes = new ArrayList<>();
    tree.getDocument()
        .walkSubtree(
            document.getRootId(),
            (node, depth) -> {
              while (origins.size() > depth + 1) {
                origins.removeLast();
                types.removeLast();
                fileDepths.removeLast();
              }
              joinedNodes.addAll(tree.getDocument().listJoinedNodes(node.id()));
              origins.add(tree.initialScopes.enterNode(origins.getLast(), node));
              int fileDepth =
                  fileDepths.getLast() + (node.attributes().containsKey(Reserved.FILE) ? 1 : 0);
              fileDepths.add(fileDepth);
              for (String key : listKeys(node, origins.getLast(), types.getLast())) {
                if (!key.startsWith(DITA_KEY_PREFIX)) {
                  index.nodesByKey.putIfAbsent(key, node.id());
                } else {
                  index
                      .definitionsByKey
                      .computeIfAbsent(key, _ -> new ArrayList<>(1))
                      .add(new Definition(node.id(), fileDepth));
                }
              }
              if (origins.getLast().vocabulary() == Vocabulary.DITA
                  && node.attributes().getOrDefault("conaction", "").matches("pushreplace|mark")) {
                index.pushes.add(node.id());
              }
              String xmlId = node.attributes().get("id");
              if (xmlId != null
                  && origins.getLast().vocabulary() == Vocabulary.S1000D
                  && !node.attributes().containsKey(Reserved.SCOPE)
                  && node.type().matches("(warning|caution|applic)(Ref)?")) {
                index
                    .unboundDefinitions
                    .computeIfAbsent(xmlId, _ -> new ArrayList<>())
                    .add(node.id());
              }
              types.add(node.type());
              observer.accept(node);
              return true;
            });
    index.definitionsByKey.forEach(
        (key, definitions) -> {
          definitions.sort(Comparator.comparingInt(Definition::fileDepth));
          index.nodesByKey.put(key, definitions.getFirst().node);
        });
    for (Id id : joinedNodes) {
      NodeView node = tree.getNode(id);
      listKeys(node, tree.getOrigin(node), "")
          .forEach(key -> index.nodesByKey.putIfAbsent(key, id));
    }
    return index;
  }

  @Nullable Id findNode(String key) {
    return nodesByKey.get(key);
  }

  /** Returns the definitions of the DITA key {@code key}, in order of precedence. */
  List<Id> listDefinitions(String key) {
    return definitionsByKey.getOrDefault(key, List.of()).stream().map(Definition::node).toList();
  }

  /** An empty {@code id} names the root of the file {@code scope}. */
  static String createIdKey(String scope, String qualifier, String id) {
    return scope + "#" + qualifier + "/" + id;
  }

  /** A DITA topic and an element in it may have the same {@code id}. */
  static String createTopicKey(String file, String id) {
    return "topic " + file + "#" + id;
  }

  static String createAnchorKey(String id) {
    return createIdKey("", "", id);
  }

  static String createDitaKey(String fullName) {
    return DITA_KEY_PREFIX + fullName;
  }

  static String createAliasKey(String alias) {
    return "alias " + alias;
  }

  /** Restricts {@code codeKey} to the import of {@code scope}. */
  static String createImportKey(SourceScope scope, String codeKey) {
    return codeKey + " in " + SourceScope.getImportDirectory(scope.file());
  }

  static List<String> listKeys(NodeView node, Origin origin, String parentType) {
    Map<String, String> attributes = node.attributes();
    if (attributes.isEmpty() && node.marks().isEmpty()) {
      return List.of();
    }
    List<String> keys = new ArrayList<>();
    if (!node.type().startsWith("#")) {
      addIdKeys(keys, origin, attributes, DitaReferences.isTopicOrMap(node.type(), attributes));
    }
    InlineContent.forEachElement(node.marks(), element -> addIdKeys(keys, origin, element, false));
    if (attributes.containsKey(Reserved.ALIAS)) {
      keys.add(createAliasKey(attributes.get(Reserved.ALIAS)));
    }
    if (attributes.containsKey(Reserved.FILE)) {
      keys.add(createIdKey(origin.scope(), "", ""));
    }
    for (String name : Whitespace.splitWords(attributes.getOrDefault("keys", ""))) {
      keys.add(createDitaKey(origin.source().keyScope() + origin.source().qualifyKey(name)));
    }
    if (node.type().endsWith("Ident") || ModuleCodes.IDENTS.contains(parentType)) {
      keys.add(ModuleCodes.createKey(node.type(), attributes));
      keys.add(createImportKey(origin.source(), keys.getLast()));
    }
    return keys;
  }

  private static void addIdKeys(
      List<String> keys, Origin origin, Map<String, String> attributes, boolean isTopic) {
    String id = XmlNode.findXmlId(attributes);
    if (id != null) {
      SourceScope scope = origin.source().enterElement(attributes);
      keys.add(createAnchorKey(id));
      keys.add(createIdKey(scope.file(), "", id));
      keys.add(
          isTopic && scope.vocabulary() == Vocabulary.DITA
              ? createTopicKey(scope.file(), id)
              : createIdKey(scope.file(), scope.qualifier(), id));
    }
  }
}
