package keel.formats.importer;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import keel.core.Mark;
import keel.core.NodeContent;
import keel.formats.presentation.SourceScope;
import keel.formats.xml.DitaReferences;
import keel.formats.xml.InlineContent;
import keel.formats.xml.Reserved;
import keel.formats.xml.Vocabulary;
import keel.formats.xml.XmlNode;

/** Binds the elements of an import to their {@link SourceScope}. Used once. */
public final class ImportScopes {

  /** {@code node} is a copy whose children are not bound yet. */
  private record Frame(NodeContent node, SourceScope scope, String directory) {}

  /** Prefixes the paths, qualifiers and aliases of a further import; else empty. */
  private final String prefix;

  /** False for a part of a manual, whose references may name the rest. */
  private final boolean isComplete;

  private final Set<String> definedNames = new HashSet<>();
  private final Map<SourceScope, String> attributesByScope = new HashMap<>();
  private int unnamedCount;

  private ImportScopes(NodeContent root, String prefix) {
    this.prefix = prefix;
    isComplete = root.attributes().containsKey(Reserved.VOCABULARY);
    for (List<NodeContent> pending = new ArrayList<>(List.of(root)); !pending.isEmpty(); ) {
      NodeContent node = pending.removeLast();
      pending.addAll(node.children());
      addNames(node.attributes());
      InlineContent.forEachElement(node.marks(), this::addNames);
    }
  }

  /** Returns {@code root} with the scope on each file, and each element that has or names an id. */
  public static NodeContent bindScopes(NodeContent root) {
    return new ImportScopes(root, "").bindTree(root);
  }

  /**
   * Returns {@code root} with scopes that no other import has, given a unique {@code importName}.
   * All its markup is bound, because its vocabulary may differ from the manual's.
   */
  public static NodeContent isolateImport(NodeContent root, String importName) {
    return new ImportScopes(root, Reserved.PREFIX + importName + "/").bindTree(root);
  }

  private void addNames(Map<String, String> attributes) {
    Optional.ofNullable(XmlNode.findXmlId(attributes)).ifPresent(definedNames::add);
    Optional.ofNullable(attributes.get(Reserved.ALIAS)).ifPresent(definedNames::add);
  }

  private NodeContent bindTree(NodeContent root) {
    Frame first = bindNode(root, new Frame(root, SourceScope.NONE, ""), false);
    for (Deque<Frame> pending = new ArrayDeque<>(List.of(first)); !pending.isEmpty(); ) {
      Frame parent = pending.pop();
      List<NodeContent> children = parent.node.children();
      for (int index = 0; index < children.size(); index++) {
        boolean precedesFile =
            index + 1 < children.size()
                && children.get(index + 1).attributes().containsKey(Reserved.FILE);
        pending.push(bindNode(children.get(index), parent, precedesFile));
        children.set(index, pending.getFirst().node);
      }
    }
    return first.node;
  }

  private Frame bindNode(NodeContent node, Frame parent, boolean precedesFile) {
    XmlNode element = new XmlNode(node.type(), node.attributes());
    Vocabulary declared = Vocabulary.findDeclared(element.attributes);
    Vocabulary vocabulary = declared != null ? declared : parent.scope.vocabulary();
    boolean isTopic =
        vocabulary == Vocabulary.DITA
            && DitaReferences.isTopicOrMap(element.name, element.attributes);
    String file = element.attributes.get(Reserved.FILE);
    boolean startsScope =
        declared != null || file != null || isTopic || element.name.equals("dmodule");
    SourceScope scope = parent.scope.enterElement(element.attributes);
    String directory = parent.directory;
    if (startsScope && vocabulary != null && !element.attributes.containsKey(Reserved.SCOPE)) {
      if (declared != null && unnamedCount++ > 0) { // The export of a manual with several imports.
        directory = Reserved.PREFIX + unnamedCount + "/";
      }
      element.setAttribute(Reserved.FILE, file == null ? null : directory + file);
      file = file == null && element.name.equals("dmodule") ? "module-" + unnamedCount++ : file;
      String path =
          file != null
              ? directory + DitaReferences.normalizePath(file)
              : declared != null ? "" : scope.file();
      scope =
          new SourceScope(
              vocabulary,
              path,
              isTopic
                  ? element.attributes.getOrDefault("id", "")
                  : path.isEmpty() ? directory + "main" : "",
              declared != null ? "" : scope.keyScope());
    }
    scope = scope.enterKeyScope(element.attributes).enterElement(element.attributes);
    boolean holdsFile =
        DitaReferences.hasTarget(element.attributes)
            && node.children().stream()
                .anyMatch(child -> child.attributes().containsKey(Reserved.FILE));
    if (holdsFile || (precedesFile && element.name.matches("[dp]mRef"))) {
      element.setAttribute(Reserved.FILE_REFERENCE, "");
    }
    boolean hasMarkup = !node.marks().isEmpty() || !node.attributes().isEmpty();
    bindElement(
        element,
        List.of(element.attributes),
        scope,
        startsScope || (hasMarkup && !prefix.isEmpty()));
    List<Mark> marks = new ArrayList<>();
    for (Mark mark : node.marks()) {
      marks.add(bindMark(mark, scope.enterElement(mark.attributes())));
    }
    return new Frame(
        hasMarkup || startsScope || !node.children().isEmpty()
            ? new NodeContent(
                node.type(),
                node.label(),
                node.text(),
                element.attributes,
                marks,
                new ArrayList<>(node.children()))
            : node,
        scope,
        directory);
  }

  private Mark bindMark(Mark mark, SourceScope scope) {
    XmlNode element = new XmlNode(mark.type(), mark.attributes());
    List<Map<String, String>> content = new ArrayList<>();
    InlineContent.forEachElement(List.of(mark), content::add);
    // The editor's own marks mean the same in every vocabulary.
    bindElement(
        element,
        content,
        scope,
        !prefix.isEmpty() && !mark.attributes().isEmpty() && !mark.type().matches("emphasis|link"));
    return new Mark(mark.from(), mark.to(), mark.type(), element.attributes);
  }

  /** {@code content} has the attributes of {@code element} and of the elements in its object. */
  private void bindElement(
      XmlNode element, List<Map<String, String>> content, SourceScope scope, boolean isRequired) {
    for (String name : List.of(Reserved.ALIAS, Reserved.TARGET)) {
      if (definedNames.contains(element.attributes.get(name))) {
        element.setAttribute(name, prefix + element.attributes.get(name));
      }
    }
    boolean needsScope = isRequired;
    for (Map<String, String> attributes : content) {
      if ((scope.file().isEmpty() || !isComplete)
          && !definedNames.containsAll(SourceScope.listReferencedIds(attributes))) {
        return; // It names an element of another import.
      }
      needsScope |= SourceScope.dependsOnScope(attributes);
    }
    if (needsScope && scope.vocabulary() != null) {
      String directory = isComplete || scope.vocabulary() != Vocabulary.DITA ? prefix : "";
      SourceScope isolated =
          scope.file().isEmpty()
              ? new SourceScope(
                  scope.vocabulary(), "", directory + scope.qualifier(), scope.keyScope())
              : new SourceScope(
                  scope.vocabulary(),
                  directory + scope.file(),
                  scope.qualifier(),
                  scope.keyScope());
      element.setAttribute(
          Reserved.SCOPE,
          attributesByScope.computeIfAbsent(isolated, SourceScope::formatAttribute));
      String file = element.attributes.get(Reserved.FILE);
      element.setAttribute(Reserved.FILE, file == null ? null : directory + file);
    }
  }
}
