package keel.formats.html;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import keel.core.Id;
import keel.core.NodeView;
import keel.formats.comparison.ChangeBars;
import keel.formats.comparison.WarningChanges;
import keel.formats.exporter.ManualIndex;
import keel.formats.presentation.ManualTree;
import keel.formats.presentation.Presenter;
import keel.formats.xml.Reserved;
import keel.formats.xml.Resources;
import keel.formats.xml.XmlHandler;
import org.jspecify.annotations.Nullable;

/** The anchors, notices and change bars of a page that shows an indexed subtree. */
public class IndexedPage implements BodyRenderer.Page {

  private final ManualIndex index;
  private final ChangeBars changeBars;
  private final Function<Id, String> statusFormatter;
  private final Presenter presenter;
  private final ManualTree tree;
  private final NodeView root;

  public IndexedPage(
      ManualIndex index, ChangeBars changeBars, Function<Id, String> statusFormatter) {
    this.statusFormatter = statusFormatter;
    this.index = index;
    this.changeBars = changeBars;
    presenter = index.presenter;
    tree = presenter.tree;
    root = index.ancestors.getFirst();
  }

  public static String readStyleSheet() {
    return Resources.readText(IndexedPage.class, "manual.css").replace("\r", "");
  }

  /**
   * Sends the indexed subtree to {@code output}, after the notices and warnings that apply to it.
   */
  public final void renderBody(XmlHandler output) throws IOException {
    BodyRenderer renderer = new BodyRenderer(presenter, this, output, index.getMaxReusedCount());
    renderer.renderLines("alert", index.listIncompleteAncestors(root));
    renderer.renderInheritedNotices(root);
    WarningChanges changes =
        changeBars.compareGoverningWarnings(root.id(), index.precedingWarnings, presenter);
    if (tree.isSection(root)
        && !(index.precedingWarnings.isEmpty() && changes.removalNotices().isEmpty())) {
      renderer.renderLines("version", List.of("From the enclosing sections:"));
    }
    renderer.renderWarnings(index.precedingWarnings, changes);
    renderer.renderSubtree(root.id());
  }

  @Override
  public String formatStatus(NodeView section) {
    return statusFormatter.apply(tree.findSection(section).id());
  }

  @Override
  public ChangeBars getChangeBars() {
    return changeBars;
  }

  @Override
  public @Nullable String findAnchor(NodeView node) {
    if (node.attributes().isEmpty()
        && node.marks().isEmpty()
        && !index.isReferenced(node.id())
        && !tree.isSection(node)) {
      return null;
    }
    if (presenter.hullFilter.findExcludedAncestor(node) != null) {
      return null;
    }
    // In a whole manual the origin answers for the ancestors.
    boolean isKnownPrinted =
        root.parent() == null
            && tree.getOrigin(node).isPrinted()
            && presenter.isPrintedContent(node);
    for (NodeView step = node;
        !isKnownPrinted && !step.id().equals(root.id());
        step = tree.getNode(step.parent())) {
      if (step.parent() == null || !presenter.isPrintedContent(step)) {
        return null;
      }
    }
    return Objects.requireNonNullElse(index.findUniqueXmlId(node), Reserved.PREFIX + node.id());
  }

  @Override
  public @Nullable String findGapNotice(Id parent, @Nullable Id child) {
    return index.findGapNotice(parent, child);
  }

  @Override
  public List<String> listConflictNotes(NodeView node) {
    return index.listConflictNotes(node);
  }
}
