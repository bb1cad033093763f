package keel.formats.html;

import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Function;
import keel.core.Id;
import keel.core.NodeView;
import keel.formats.comparison.ChangeBars;
import keel.formats.exporter.ManualIndex;
import keel.formats.picture.BlobSource;
import keel.formats.presentation.ManualTree;
import keel.formats.presentation.Presenter;
import keel.formats.presentation.Role;
import keel.formats.xml.TextOutput;

/**
 * Writes a subtree as one self-contained page, with the numbers and references that it has in the
 * whole manual. The page streams, and is never held in memory.
 */
public final class HtmlExporter {
  private static final int MAX_CONTENTS_LEVEL = 3;

  private record ContentsEntry(Id node, int level) {}

  private final ManualIndex index;
  private final IndexedPage page;
  private final Presenter presenter;
  private final ManualTree tree;
  private final NodeView root;
  private final TextOutput output;

  public HtmlExporter(
      ManualIndex index,
      ChangeBars changeBars,
      Function<Id, String> statusFormatter,
      OutputStream stream) {
    page = new IndexedPage(index, changeBars, statusFormatter);
    this.index = index;
    presenter = index.presenter;
    tree = presenter.tree;
    root = tree.getNode(index.ancestors.getFirst().id());
    output = new TextOutput(stream);
  }

  public void writePage(BlobSource blobs) throws IOException {
    PageHeader header = new PageHeader(index, page, root);
    output.buffer.append(
        header.formatHead(
            "img-src data:; style-src 'unsafe-inline'",
            "<style>\n" + IndexedPage.readStyleSheet() + header.formatFooterRule() + "</style>\n"));
    output.buffer.append(header.formatTitleBlock(header.formatPath()));
    appendContents();
    page.renderBody(new HtmlWriter(output, blobs));
    output.buffer.append("</body>\n</html>\n");
    output.writeBuffer();
  }

  private void appendContents() throws IOException {
    boolean hasEntry = false;
    Deque<ContentsEntry> pending = new ArrayDeque<>(List.of(new ContentsEntry(root.id(), 0)));
    while (!pending.isEmpty()) {
      ContentsEntry entry = pending.pop();
      NodeView node = tree.getNode(entry.node);
      boolean isSection = entry.level == 0 || tree.isSection(node);
      String heading =
          isSection && entry.level > 0 ? PageHeader.formatHeading(presenter, node) : "";
      if (!heading.isEmpty()) {
        output.buffer.append(hasEntry ? "" : "<nav>\n<h2>Contents</h2>\n<ul>\n");
        output.buffer.append(
            "<li class=\"level-"
                + entry.level
                + "\"><a href=\"#"
                + page.findAnchor(node)
                + "\">"
                + PageHeader.escapeText(heading)
                + "</a></li>\n");
        output.writeIfFull();
        hasEntry = true;
      }
      int childLevel = entry.level + (isSection ? 1 : 0);
      for (Id child :
          childLevel > MAX_CONTENTS_LEVEL ? List.<Id>of() : tree.getChildren(node).reversed()) {
        if (Role.fromType(tree.getType(child)) == Role.OTHER
            && presenter.isPrintedContent(tree.getNode(child))
            && !presenter.hullFilter.isExcluded(tree.getNode(child))) {
          pending.push(new ContentsEntry(child, childLevel));
        }
      }
    }
    output.buffer.append(hasEntry ? "</ul>\n</nav>\n" : "");
  }
}
