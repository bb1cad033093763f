package keel.formats.presentation;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import keel.core.Id;
import keel.core.NodeContent;
import keel.core.NodeState;
import keel.core.NodeView;
import keel.core.view.CachingView;
import keel.formats.xml.ModuleCodes;
import keel.formats.xml.Reserved;
import org.jspecify.annotations.Nullable;

/** Tells whether an S1000D module differs from its imported issue. See journal/module-status.md. */
public final class ModuleEdits {
  private final ManualTree tree;
  private final Map<Id, Boolean> resultsByModule = new HashMap<>();

  ModuleEdits(ManualTree tree) {
    this.tree = tree;
  }

  /** Returns whether {@code node} states the issue or a verification of an edited module. */
  boolean isOutdatedStatus(NodeView node) {
    NodeView module = findDescribedModule(node);
    return module != null && isEdited(module);
  }

  /** Returns the module whose issue or verification {@code node} states, or null. */
  public @Nullable NodeView findDescribedModule(NodeView node) {
    boolean isStatus =
        switch (node.type()) {
          case "firstVerification", "secondVerification" -> true;
          case "issueInfo" ->
              node.parent() != null && ModuleCodes.IDENTS.contains(tree.getType(node.parent()));
          default -> false;
        };
    return !isStatus || node.state() == NodeState.DELETED
        ? null
        : tree.listPath(node).reversed().stream()
            .filter(ancestor -> ModuleCodes.isModule(ancestor.type()))
            .findFirst()
            .orElse(null);
  }

  /** Reads all of the visible {@code module}, except the modules in it. */
  public boolean isEdited(NodeView module) {
    String digest = module.attributes().get(Reserved.DIGEST);
    return resultsByModule.computeIfAbsent(
        module.id(),
        id ->
            digest == null
                ? !hasOnlyImportedIds(module)
                : !digest.equals(
                    ModuleDigest.computeDigest(
                        id, this::readContent, node -> tree.getChildren(tree.getNode(node)))));
  }

  private NodeContent readContent(Id id) {
    NodeView node = tree.getNode(id);
    return new NodeContent(
        node.type(), node.label(), node.text(), node.attributes(), node.marks(), List.of());
  }

  /**
   * An earlier release stored no digest. But an import assigns consecutive counters in document
   * order to each node and its label, attributes and marks, so an edit interrupts the sequence.
   */
  private boolean hasOnlyImportedIds(NodeView module) {
    CachingView document = tree.getDocument();
    Set<Id> visited = new HashSet<>();
    Id expectedId = module.id(); // Null after a nested module, which is not read.
    for (Deque<Id> pending = new ArrayDeque<>(List.of(module.id())); !pending.isEmpty(); ) {
      NodeView node = tree.getNode(pending.pop());
      Id id = node.id();
      boolean isRoot = id.equals(module.id());
      if ((expectedId != null && !id.equals(expectedId))
          || id.site() != module.id().site()
          || (!isRoot && document.findMove(id) != null)) {
        return false;
      } else if (!isRoot && ModuleCodes.isModule(node.type())) {
        expectedId = null;
        continue;
      }
      int idCount =
          1 + (node.label().isEmpty() ? 0 : 1) + node.attributes().size() + node.marks().size();
      List<Id> children = tree.getChildren(node);
      if (!document.hasInitialContent(id, idCount)
          || !children.equals(document.getAllChildren(id))) {
        return false;
      }
      visited.add(id);
      expectedId = new Id(id.site(), id.counter() + idCount);
      children.reversed().forEach(pending::push);
    }
    return expectedId == null
        || !document.getVersion().contains(expectedId)
        || (tree.findNode(expectedId) != null
            && !visited.contains(document.findInitialParent(expectedId)));
  }
}
