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
 * @param footnote the target if it is a footnote, whose text is part of what the reference states
 */
public record Link(
    @Nullable Id node, @Nullable String url, boolean isBroken, Targets.@Nullable Target footnote) {
  static final Link BROKEN = new Link(null, null, true, null);

  public static Link toNode(NodeView node) {
    return new Link(node.id(), null, node.state() == NodeState.DELETED, null);
  }

  static Link toTarget(Targets.Target target) {
    NodeView node = target.node();
    boolean isFootnote =
        Profile.FOOTNOTES.contains(target.mark() != null ? target.mark().type() : node.type());
    return new Link(node.id(), null, node.state() == NodeState.DELETED, isFootnote ? target : null);
  }
}
