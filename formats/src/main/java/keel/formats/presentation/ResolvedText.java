package keel.formats.presentation;

import java.util.Comparator;
import java.util.List;
import keel.core.Id;
import keel.core.Mark;
import keel.core.NodeView;

/**
 * The stored text of a node, with the phrases that it takes by content reference or key. It does
 * not present the text, since a presentation depends on which nodes are warnings. Used once.
 */
final class ResolvedText {
  /** References may form cycles, or multiply at each level. */
  private static final int MAX_EXPANSION_COUNT = 32;

  private final Presenter presenter;
  private final StringBuilder text = new StringBuilder();
  private int expansionCount;

  private ResolvedText(Presenter presenter) {
    this.presenter = presenter;
  }

  static String readText(Presenter presenter, NodeView node) {
    if (node.marks().stream().allMatch(mark -> mark.attributes().isEmpty())) {
      return node.text();
    }
    ResolvedText resolved = new ResolvedText(presenter);
    resolved.appendRange(node, 0, node.text().length(), presenter.targets);
    return resolved.text.toString();
  }

  private void appendRange(NodeView node, int from, int to, Targets targets) {
    int offset = from;
    for (Mark mark :
        node.marks().stream()
            .sorted(Comparator.comparingInt(Mark::from).thenComparingInt(mark -> -mark.to()))
            .toList()) {
      if (mark.from() < offset || mark.to() > to) {
        continue;
      }
      Markup element = new Markup(mark.type(), mark.attributes(), node, true);
      boolean isKey =
          mark.attributes().containsKey("keyref")
              && node.text().indexOf(Mark.OBJECT_CHARACTER, mark.from(), mark.to()) == mark.from();
      if (Profile.FOOTNOTES.contains(mark.type())
          || !(isKey || ReferencePresenter.isReuse(element))
          || ++expansionCount > MAX_EXPANSION_COUNT) {
        continue;
      }
      text.append(node.text(), offset, mark.from());
      offset = mark.to();
      if (ReferencePresenter.isReuse(element)) {
        appendReused(element, targets);
      } else {
        String keyText = presenter.references.formatKeyText(element);
        text.append(keyText.isEmpty() ? String.valueOf(Mark.OBJECT_CHARACTER) : keyText);
      }
    }
    text.append(node.text(), offset, to);
  }

  private void appendReused(Markup reference, Targets targets) {
    Targets.Target target = targets.findReused(reference);
    if (target == null) {
      text.append(Mark.OBJECT_CHARACTER);
      return;
    }
    Targets inner =
        new Targets(presenter.base.targets, targets.findKeyResolutionScope(reference).keyScope());
    NodeView node = target.node();
    Mark mark = target.mark();
    Markup source = new Markup(node.type(), node.attributes(), node, true);
    if (mark != null) {
      appendRange(node, mark.from(), mark.to(), inner);
    } else if (ReferencePresenter.isReuse(source) && ++expansionCount <= MAX_EXPANSION_COUNT) {
      appendReused(source, inner);
    } else {
      List<Id> children = node.text().isEmpty() ? presenter.tree.getChildren(node) : List.of();
      NodeView holder = children.isEmpty() ? node : presenter.tree.getNode(children.getFirst());
      appendRange(holder, 0, holder.text().length(), inner);
    }
  }
}
