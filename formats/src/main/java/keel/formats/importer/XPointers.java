package keel.formats.importer;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import keel.formats.xml.XmlNode;
import keel.formats.xml.XmlSyntax;

/** Evaluates the pointers that XInclude requires, an id or {@code element()}, and {@code id()}. */
final class XPointers {
  /** Stands for an include of the file itself, while that file is read to resolve another. */
  static final String UNRESOLVED_INCLUDE = "keel-unresolved-include";

  private static final Pattern ELEMENT_SCHEME =
      Pattern.compile("element\\(([^/()]*)((?:/[1-9][0-9]{0,8})*+)\\)");
  private static final Pattern ID_FUNCTION =
      Pattern.compile("xpointer\\((?:id\\(|//\\*\\[@(?:xml:)?id=)['\"]([^'\"]+)['\"][)\\]]\\)");

  private XPointers() {}

  /** Returns the selected element with the namespaces in its scope, or nothing. */
  static List<XmlNode> selectNodes(DocumentReader parent, List<XmlNode> roots, String pointer)
      throws ImportException {
    Matcher elementScheme = ELEMENT_SCHEME.matcher(pointer);
    Matcher idFunction = ID_FUNCTION.matcher(pointer);
    boolean hasSteps = elementScheme.matches();
    String id =
        hasSteps ? elementScheme.group(1) : idFunction.matches() ? idFunction.group(1) : pointer;
    if (!id.isEmpty() && !XmlSyntax.isLocalName(id)) {
      throw parent.createError(
          "xpointer=\"%s\" is not supported, expected an id or element(...)".formatted(pointer));
    }
    XmlNode document = XmlNode.createElement("document", roots);
    document.listSubtree().forEach(XPointers::passNamespacesToChildren);
    XmlNode selected = id.isEmpty() ? document : document.findFirst(n -> id.equals(n.getXmlId()));
    for (String step : (hasSteps ? elementScheme.group(2) : "").split("/", -1)) {
      if (selected != null && !step.isEmpty()) {
        selected =
            selected.getChildren().stream()
                .filter(XmlNode::isElement)
                .skip(Integer.parseInt(step) - 1)
                .findFirst()
                .orElse(null);
      }
    }
    if (selected == null || selected.equals(document)) {
      return List.of();
    }
    if (selected.findFirst(node -> node.isInstruction(UNRESOLVED_INCLUDE)) != null) {
      throw parent.createError(
          "xpointer=\"%s\" selects an element that includes its own file".formatted(pointer));
    }
    removeInheritedNamespaces(selected);
    return List.of(selected);
  }

  private static void passNamespacesToChildren(XmlNode element) {
    element.attributes.forEach(
        (name, uri) -> {
          for (XmlNode child :
              name.startsWith("xmlns") ? element.getChildren() : List.<XmlNode>of()) {
            if (child.isElement() && !child.attributes.containsKey(name)) {
              child.setAttribute(name, uri);
            }
          }
        });
  }

  private static void removeInheritedNamespaces(XmlNode element) {
    for (XmlNode child : element.getChildren()) {
      removeInheritedNamespaces(child);
      element.attributes.forEach(
          (name, uri) -> {
            if (name.startsWith("xmlns") && uri.equals(child.attributes.get(name))) {
              child.setAttribute(name, null);
            }
          });
    }
  }
}
