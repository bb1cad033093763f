package keel.formats.presentation;

import java.util.Map;
import keel.core.NodeView;
import keel.formats.xml.DitaReferences;
import keel.formats.xml.Reserved;
import keel.formats.xml.Vocabulary;
import org.jspecify.annotations.Nullable;

/**
 * What a node inherits from the imported files around it.
 *
 * @param vocabulary null outside any import
 * @param scope the DITA file or S1000D module that the node stands in; else empty
 * @param source that of the node's own ids and references
 * @param container the {@code source} of the nearest topic, module or import around the node
 * @param isPrinted false in metadata for editors, and in content that only references supply
 */
public record Origin(
    @Nullable Vocabulary vocabulary,
    String scope,
    SourceScope source,
    SourceScope container,
    boolean isPrinted) {
  /** Outside the root. */
  static final Origin NONE = new Origin(null, "", SourceScope.NONE, SourceScope.NONE, true);

  /** Each further import has a directory of its own, as its paths may repeat the manual's. */
  private String computeScope(NodeView node) {
    String file = node.attributes().get(Reserved.FILE);
    if (file == null) {
      return node.type().equals("dmodule") ? node.id().toString() : scope;
    }
    String path = DitaReferences.normalizePath(file);
    String directory =
        isFurtherImport(node) && !node.attributes().containsKey(Reserved.SCOPE)
            ? Reserved.PREFIX + node.id() + "/"
            : SourceScope.getImportDirectory(source.enterElement(node.attributes()).file());
    return path.startsWith(directory) ? path : directory + path;
  }

  /** Content that was written in Keel has the names of DocBook 5. */
  Vocabulary getVocabularyOrDefault() {
    return vocabulary != null ? vocabulary : Vocabulary.DOCBOOK5;
  }

  /** Returns the origin of {@code node}, whose parent has this one. */
  Origin enterNode(NodeView node) {
    if (node.attributes().isEmpty() && Role.fromType(node.type()).isPlainContent()) {
      return this;
    }
    String type = node.type();
    Map<String, String> attributes = node.attributes();
    Vocabulary declared = Vocabulary.findDeclared(attributes);
    // A DITA map entry or topic stays one outside its map.
    boolean isDita = SourceScope.NONE.enterElement(attributes).vocabulary() == Vocabulary.DITA;
    Vocabulary inner = declared != null ? declared : isDita ? Vocabulary.DITA : vocabulary;
    String path = computeScope(node);
    boolean isTopic = inner == Vocabulary.DITA && DitaReferences.isTopicOrMap(type, attributes);
    boolean startsScope = isTopic || declared != null || !path.equals(scope);
    // An import by an earlier release has no stated scopes, so its positions decide.
    SourceScope implied =
        !startsScope
            ? source
            : new SourceScope(
                inner,
                path,
                isTopic
                    ? attributes.getOrDefault("id", "")
                    : isFurtherImport(node) ? node.id().toString() : source.qualifier(),
                declared != null ? "" : source.keyScope());
    SourceScope own = implied.enterKeyScope(attributes).enterElement(attributes);
    Origin origin =
        new Origin(
            inner,
            path,
            own,
            startsScope ? own : container,
            (isPrinted
                    || (inner == Vocabulary.DITA && DitaReferences.isExplicitlyPrinted(attributes)))
                && !isOmitted(node, inner));
    return origin.equals(this) ? this : origin;
  }

  /**
   * Returns whether {@code node}, in {@code vocabulary}, keeps itself and its descendants out of
   * print.
   */
  static boolean isOmitted(NodeView node, @Nullable Vocabulary vocabulary) {
    if (vocabulary == Vocabulary.DITA
        && (DitaReferences.isResourceOnly(node.type(), node.attributes())
            || node.attributes().containsKey(Reserved.RESOURCE)
            || node.attributes().containsKey(Reserved.UNSELECTED))) {
      return true;
    }
    return Profile.isUnprinted(node.type(), vocabulary);
  }

  private static boolean isFurtherImport(NodeView node) {
    return node.parent() != null && node.attributes().containsKey(Reserved.VOCABULARY);
  }
}
