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
 * @param scope the DITA file or S1000D module within which ids are unique; else empty
 * @param idQualifier tells equal ids of one scope apart: a DITA topic's id, or a further import's
 *     root
 * @param isPrinted false in metadata for editors, and in content that only references supply
 */
public record Origin(
    @Nullable Vocabulary vocabulary, String scope, String idQualifier, boolean isPrinted) {
  /** Outside the root. */
  static final Origin NONE = new Origin(null, "", "", true);

  /** Each further import has a directory of its own, as its paths may repeat the manual's. */
  public static String computeScope(NodeView node, String parentScope) {
    String file = node.attributes().get(Reserved.FILE);
    if (file == null) {
      return node.type().equals("dmodule") ? node.id().toString() : parentScope;
    }
    String directory =
        isFurtherImport(node) ? Reserved.PREFIX + node.id() + "/" : getImportDirectory(parentScope);
    return directory + DitaReferences.normalizePath(file);
  }

  /** Returns the prefix that the scopes of one import share. */
  static String getImportDirectory(String scope) {
    return scope.startsWith(Reserved.PREFIX) ? scope.substring(0, scope.indexOf('/') + 1) : "";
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
    Vocabulary inner = declared != null ? declared : vocabulary;
    String qualifier = isFurtherImport(node) ? node.id().toString() : idQualifier;
    if (inner == Vocabulary.DITA && DitaReferences.isTopicOrMap(type, attributes)) {
      qualifier = attributes.getOrDefault("id", "");
    }
    Origin origin =
        new Origin(
            inner, computeScope(node, scope), qualifier, isPrinted && !isOmitted(node, inner));
    return origin.equals(this) ? this : origin;
  }

  /**
   * Returns whether {@code node}, in {@code vocabulary}, keeps itself and its descendants out of
   * print.
   */
  static boolean isOmitted(NodeView node, @Nullable Vocabulary vocabulary) {
    if (vocabulary == Vocabulary.DITA
        && (DitaReferences.isResourceOnly(node.type(), node.attributes())
            || node.attributes().containsKey(Reserved.RESOURCE))) {
      return true;
    }
    return Profile.isUnprinted(node.type(), vocabulary);
  }

  private static boolean isFurtherImport(NodeView node) {
    return node.parent() != null && node.attributes().containsKey(Reserved.VOCABULARY);
  }
}
