package keel.formats.html;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.function.Function;
import java.util.function.Supplier;
import keel.core.Id;
import keel.core.NodeView;
import keel.core.document.DocumentSnapshot;
import keel.formats.comparison.ChangeBars;
import keel.formats.comparison.Comparison;
import keel.formats.exporter.ManualIndex;
import keel.formats.picture.BlobSource;
import keel.formats.presentation.Presenter;
import keel.formats.presentation.TargetIndex;
import keel.formats.xml.Reserved;
import keel.formats.xml.TextOutput;
import org.jspecify.annotations.Nullable;

/**
 * Renders one section as the HTML export does, for a reader who goes from section to section. A
 * subsection is only a link. The id of each element, and the target of each link, is {@code keel-}
 * and a node id.
 */
public final class SectionRenderer {
  private final DocumentSnapshot document;
  private final Id section;
  private final ManualIndex index;
  private final Supplier<TargetIndex> targets;

  /** {@code hull} selects the manual of one hull, unless it is null. */
  public SectionRenderer(
      DocumentSnapshot document, Id section, @Nullable String hull, Supplier<TargetIndex> targets) {
    this.document = document;
    this.section = section;
    this.targets = targets;
    index = ManualIndex.indexSection(document, section, hull, targets);
  }

  public ChangeBars findChangeBars(
      DocumentSnapshot baseline, String baselineTitle, Presenter baselinePresenter) {
    return new ChangeBars(
        new Comparison(baseline, document, section, node -> !isSubsection(node)),
        baselineTitle,
        baselinePresenter,
        new Presenter(index.presenter.tree, targets)); // The baseline has no hull filter either.
  }

  /** Returns a style element and a body. */
  public String renderSection(
      ChangeBars changeBars, Function<Id, String> statusFormatter, BlobSource blobs)
      throws IOException {
    IndexedPage page =
        new IndexedPage(index, changeBars, statusFormatter) {
          @Override
          public String findAnchor(NodeView node) {
            return Reserved.PREFIX + node.id();
          }

          @Override
          public boolean isOnlyLinked(NodeView node) {
            return isSubsection(node);
          }
        };
    blobs.prepareBlobs(index.blobHashes);
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    TextOutput output = new TextOutput(bytes);
    output.buffer.append(
        "<style>\n" + IndexedPage.readStyleSheet() + "</style>\n<body class=\"single-section\">\n");
    if (index.isRootExcluded()) {
      String heading =
          PageHeader.formatHeading(index.presenter, index.presenter.tree.getNode(section));
      output.buffer.append(
          "<h1>%s</h1>\n<p class=\"alert\">%s</p>\n"
              .formatted(
                  PageHeader.escapeText(heading), index.presenter.hullFilter.formatNotice()));
    } else {
      page.renderBody(new HtmlWriter(output, blobs));
    }
    output.buffer.append("</body>\n");
    output.writeBuffer();
    return bytes.toString(StandardCharsets.UTF_8);
  }

  private boolean isSubsection(NodeView node) {
    return !node.id().equals(section) && index.presenter.tree.isSection(node);
  }
}
