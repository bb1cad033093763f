package keel.formats.exporter;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import keel.core.Id;
import keel.core.NodeView;
import keel.formats.presentation.ManualTree;
import keel.formats.presentation.Markup;
import keel.formats.presentation.Targets;
import keel.formats.xml.ModuleCodes;
import keel.formats.xml.Reserved;
import keel.formats.xml.XmlNode;
import org.jspecify.annotations.Nullable;

/** Makes an S1000D publication list its modules where the manual has them, with their status. */
final class ModuleReferences {
  private final ManualIndex index;
  private final ManualTree tree;

  ModuleReferences(ManualIndex index) {
    this.index = index;
    tree = index.presenter.tree;
  }

  /**
   * Returns whether {@code node} is the reference that a moved, deleted or excluded module left
   * behind.
   */
  boolean isStaleReference(NodeView node) {
    NodeView code = node.type().endsWith("mRef") ? findCode(node) : null;
    if (code == null || node.parent() == null || !tree.getType(node.parent()).equals("pmEntry")) {
      return false;
    }
    NodeView next = findSibling(node, 1);
    if (next != null && isPair(node, next)) {
      return index.presenter.hullFilter.isExcluded(next);
    } else if (node.attributes().containsKey(Reserved.FILE_REFERENCE)) {
      return true;
    }
    // An earlier release did not flag it, but created it as the only reference before its module.
    Targets.Target module =
        index.presenter.targets.findTarget(new Markup(code.type(), code.attributes(), code, true));
    return module != null
        && module.node().attributes().containsKey(Reserved.FILE)
        && !module.node().attributes().containsKey(Reserved.SCOPE)
        && node.id().site() == module.node().id().site()
        && node.id().compareTo(module.node().id()) < 0;
  }

  /** Returns whether {@code node} is a block directly in an entry, where S1000D allows none. */
  boolean isEntryText(NodeView node) {
    if (node.parent() == null
        || node.type().matches("#.*|pmEntry|pmEntryTitle|title|.*Ref")
        || node.attributes().containsKey(Reserved.UNCHECKED_TAG)
        || !tree.getType(node.parent()).equals("pmEntry")) {
      return false;
    }
    boolean[] hasModule = {false};
    index.document.walkSubtree(
        node.id(),
        (descendant, _) -> {
          hasModule[0] |= isModule(descendant);
          return !hasModule[0];
        });
    return !hasModule[0];
  }

  /** Returns whether {@code node} is a new entry that lists nothing yet, which S1000D forbids. */
  boolean isEmptyEntry(NodeView node) {
    if (!node.type().equals("pmEntry")) {
      return false;
    }
    boolean[] isEmpty = {true};
    index.document.walkSubtree(
        node.id(),
        (descendant, _) -> {
          if (isEntryText(descendant)) {
            return false;
          }
          isEmpty[0] &= descendant.type().equals("pmEntry");
          return isEmpty[0];
        });
    return isEmpty[0];
  }

  /** Returns {@code element}, which stands for {@code node}, with the reference that it lacks. */
  List<XmlNode> addReference(NodeView node, XmlNode element, XmlNode parent) {
    if (!isModule(node) || node.id().equals(index.ancestors.getFirst().id())) {
      return List.of(element);
    }
    NodeView code = findCode(node);
    boolean isInPublication =
        parent.nodeId != null
            && parent.name.matches("pm|pmEntry|content")
            && tree.findSection(tree.getNode(parent.nodeId)).type().startsWith("pm");
    if (code == null || !isInPublication || !index.ancestors.getFirst().type().equals("pm")) {
      element.setAttribute(Reserved.FILE, null); // No reference could reach its file.
      return List.of(element);
    }
    element.setAttribute(Reserved.FILE, element.scope);
    List<XmlNode> nodes =
        parent.name.equals("pmEntry") && isPair(findSibling(node, -1), node)
            ? List.of(element)
            : List.of(createReference(code), element);
    return parent.name.equals("pmEntry") ? nodes : List.of(XmlNode.createElement("pmEntry", nodes));
  }

  /**
   * Makes {@code element}, which stands for {@code node}, describe an edited module as an
   * unverified draft. Returns false if the element is then omitted.
   */
  boolean updateStatus(NodeView node, XmlNode element) {
    if (node.type().equals("issueInfo") && (isOutdatedStatus(node) || namesEditedModule(node))) {
      advanceInWorkNumber(element);
    } else if (node.type().endsWith("Verification") && isOutdatedStatus(node)) {
      element.name = "unverified";
      element.attributes = Map.of();
      return node.equals(
          tree.findChild(
              tree.getNode(Objects.requireNonNull(node.parent())),
              type -> type.endsWith("Verification")));
    }
    return true;
  }

  private boolean isOutdatedStatus(NodeView status) {
    NodeView module = tree.moduleEdits.findDescribedModule(status);
    return module != null && isDraft(module);
  }

  /** The verification of a publication covers its modules. */
  private boolean isDraft(NodeView module) {
    return tree.moduleEdits.isEdited(module)
        || (module.type().equals("pm")
            && index.publicationNodes.stream()
                .anyMatch(
                    inner ->
                        isModule(inner)
                            && !inner.id().equals(module.id())
                            && tree.listPath(inner).stream()
                                .anyMatch(step -> step.id().equals(module.id()))
                            && isDraft(inner)));
  }

  /**
   * Returns whether {@code issue} is in the reference by which a publication lists such a module.
   */
  private boolean namesEditedModule(NodeView issue) {
    List<NodeView> path = tree.listPath(issue).reversed();
    NodeView module =
        path.size() > 3 && path.get(3).type().equals("pmEntry")
            ? findSibling(path.get(2), 1)
            : null;
    return module != null && isPair(path.get(2), module) && isDraft(module);
  }

  private static void advanceInWorkNumber(XmlNode issue) {
    String number = issue.attributes.getOrDefault("inWork", "");
    int next = number.matches("[0-9]{2}") ? Integer.parseInt(number) + 1 : 1;
    issue.setAttribute("inWork", String.format(Locale.ROOT, "%02d", next));
  }

  private XmlNode copyIdentityPart(NodeView part) {
    XmlNode element = new XmlNode(part.type(), part.attributes());
    updateStatus(part, element);
    return element;
  }

  private XmlNode createReference(NodeView code) {
    List<XmlNode> identity =
        tree.getChildren(tree.getNode(Objects.requireNonNull(code.parent()))).stream()
            .map(tree::getNode)
            .filter(part -> part.type().matches("identExtension|[dp]mCode|issueInfo"))
            .map(this::copyIdentityPart)
            .toList();
    String name = code.type().replace("Code", "Ref");
    return XmlNode.createElement(name, List.of(XmlNode.createElement(name + "Ident", identity)));
  }

  private static boolean isModule(NodeView node) {
    return ModuleCodes.isModule(node.type());
  }

  private boolean isPair(@Nullable NodeView reference, @Nullable NodeView module) {
    NodeView named = reference == null || isModule(reference) ? null : findCode(reference);
    NodeView own = module == null || !isModule(module) ? null : findCode(module);
    return named != null
        && own != null
        && ModuleCodes.formatCode(named.type(), named.attributes())
            .equals(ModuleCodes.formatCode(own.type(), own.attributes()));
  }

  private @Nullable NodeView findSibling(NodeView node, int offset) {
    List<Id> siblings = tree.getChildren(tree.getNode(Objects.requireNonNull(node.parent())));
    int siblingIndex = siblings.indexOf(node.id()) + offset;
    return siblingIndex < 0 || siblingIndex == siblings.size()
        ? null
        : tree.getNode(siblings.get(siblingIndex));
  }

  /** Returns the code of a module, or the code that a reference names. */
  private @Nullable NodeView findCode(NodeView root) {
    NodeView node = root;
    while (node != null && !node.type().endsWith("mCode")) {
      node =
          tree.findChild(
              node,
              type -> type.matches("identAndStatusSection|[dp]m(Address|Ident|RefIdent|Code)"));
    }
    return node;
  }
}
