package keel.formats.presentation;

import keel.core.Id;
import keel.core.NodeState;
import keel.core.NodeView;
import org.jspecify.annotations.Nullable;

/**
 * Where a reference leads.
 *
 * @param node the target in the manual, which may be deleted
 * @param url the target on the web
 * @param isBroken whether the target is not in the visible manual or on the web
 */
public record Link(@Nullable Id node, @Nullable String url, boolean isBroken) {
  static final Link BROKEN = new Link(null, null, true);

  public static Link toNode(NodeView node) {
    return new Link(node.id(), null, node.state() == NodeState.DELETED);
  }
}
