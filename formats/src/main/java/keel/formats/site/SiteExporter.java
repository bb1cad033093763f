package keel.formats.site;

import static keel.formats.html.PageHeader.escapeText;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import keel.core.Id;
import keel.core.NodeView;
import keel.formats.comparison.ChangeBars;
import keel.formats.comparison.WarningChanges;
import keel.formats.exporter.GoverningWarnings;
import keel.formats.exporter.ManualIndex;
import keel.formats.exporter.PrecedingWarnings;
import keel.formats.html.BodyRenderer;
import keel.formats.html.IndexedPage;
import keel.formats.html.PageHeader;
import keel.formats.picture.BlobSource;
import keel.formats.presentation.ManualTree;
import keel.formats.site.SitePlan.Section;
import keel.formats.xml.Reserved;
import keel.formats.xml.Resources;
import keel.formats.xml.TextOutput;
import keel.formats.xml.ZipWriter;
import org.jspecify.annotations.Nullable;

/**
 * Writes a subtree as a ZIP archive of HTML pages, with an outline and a search index. It holds one
 * page in memory at a time. Only {@code outline.html} and {@code search.html} run a script.
 */
public final class SiteExporter {
  private static final String POLICY =
      "img-src 'self' file: data:; style-src 'self' file: 'unsafe-inline'";

  private final ManualIndex index;
  private final ChangeBars changeBars;
  private final Function<Id, String> statusFormatter;
  private final ManualTree tree;
  private final SitePlan plan;
  private final ZipWriter archive;
  private final SitePictures pictures;
  private final String exportId;
  private final DataScripts scripts;
  private final SearchIndex searchIndex;

  private final GoverningWarnings governingWarnings;

  public SiteExporter(
      ManualIndex index,
      ChangeBars changeBars,
      Function<Id, String> statusFormatter,
      BlobSource blobs,
      OutputStream output) {
    this.index = index;
    this.changeBars = changeBars;
    this.statusFormatter = statusFormatter;
    tree = index.presenter.tree;
    governingWarnings = new GoverningWarnings(index.presenter);
    plan = new SitePlan(index.document, index.presenter, index.ancestors.getFirst().id());
    archive = new ZipWriter(output);
    pictures = new SitePictures(blobs, archive);
    Id root = plan.sections.getFirst().id;
    exportId =
        index.getVersion() + "-" + root + "-" + (index.caption + changeBars.getLegend()).hashCode();
    scripts = new DataScripts(archive, exportId);
    searchIndex = new SearchIndex(scripts);
  }

  public void writeSite() throws IOException {
    List<Section> pages = plan.sections.stream().filter(Section::startsPage).toList();
    for (int pageIndex = 0; pageIndex < pages.size(); pageIndex++) {
      writePage(
          pages.get(pageIndex),
          pageIndex > 0 ? pages.get(pageIndex - 1) : null,
          pageIndex + 1 < pages.size() ? pages.get(pageIndex + 1) : null);
    }
    searchIndex.finishIndex();
    scripts.writeScript(
        "outline",
        json -> {
          json.writeStartArray();
          for (Section section : plan.sections) {
            json.writeStartArray();
            json.writeNumber(section.parent == null ? -1 : section.parent.index);
            json.writeString(section.heading);
            json.writeString(section.getHref());
            json.writeEndArray();
          }
          json.writeEndArray();
        });
    writeScriptedPage("outline");
    writeScriptedPage("search");
    archive.writeEntry("assets/site.css", IndexedPage.readStyleSheet() + readAsset("site.css"));
    for (String name : List.of("common.js", "outline.js", "search.js")) {
      archive.writeEntry("assets/" + name, readAsset(name));
    }
    archive.finishArchive();
  }

  private void writePage(Section section, @Nullable Section previous, @Nullable Section next)
      throws IOException {
    Page page = new Page(section);
    NodeView root = tree.getNode(section.id);
    PageHeader header = new PageHeader(index, page, root);
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    TextOutput output = new TextOutput(bytes);
    output.buffer.append(formatStart(header, page, ""));
    output.buffer.append(header.formatTitleBlock(formatPath(page)));
    LineCollector writer =
        new LineCollector(
            new ChunkWriter(pictures.createWriter(output, page.baseUrl)), plan, section);
    if (section.index == 0) {
      page.renderBody(writer);
    } else {
      BodyRenderer renderer =
          new BodyRenderer(index.presenter, page, writer, index.getMaxReusedCount());
      renderContext(root, renderer, output);
      writer.discardLines(); // Search finds a repeated warning on its own page.
      // The bar of an added node covers its subtree.
      boolean isInAddedNode =
          tree.listPath(root).stream()
              .anyMatch(node -> !node.id().equals(root.id()) && changeBars.isAdded(node.id()));
      output.buffer.append(isInAddedNode ? "<div class=\"added\">\n" : "");
      renderer.renderSubtree(section.id);
      output.buffer.append(isInAddedNode ? "</div>\n" : "");
    }
    output.buffer.append(
        "<nav class=\"pager\" aria-label=\"Pages\">"
            + (previous == null ? "" : formatLink(page, previous, " rel=\"prev\""))
            + (next == null ? "" : formatLink(page, next, " rel=\"next\""))
            + "</nav>\n</body>\n</html>\n");
    output.writeBuffer();
    archive.writeEntry(section.getPagePath(), bytes.toByteArray());
    for (SearchIndex.Entry entry : writer.entries) {
      searchIndex.addEntry(entry);
    }
  }

  /** Repeats the conditions and warnings of other pages that apply to the page of {@code root}. */
  private void renderContext(NodeView root, BodyRenderer renderer, TextOutput output)
      throws IOException {
    renderer.renderLines("alert", index.listIncompleteAncestors(root));
    renderer.renderInheritedNotices(root);
    Map<Id, PrecedingWarnings.Warning> warnings = governingWarnings.listWarnings(root);
    WarningChanges changes =
        changeBars.compareGoverningWarnings(root.id(), warnings, index.presenter);
    if (!warnings.isEmpty() || !changes.removalNotices().isEmpty()) {
      output.buffer.append(
          "<aside class=\"enclosing\">\n<p class=\"version\">From the enclosing sections:</p>\n");
      renderer.renderWarnings(warnings, changes);
      output.buffer.append("</aside>\n");
    }
  }

  /** Writes {@code NAME.html}, which {@code assets/NAME.js} fills. */
  private void writeScriptedPage(String name) throws IOException {
    Page page = new Page(plan.sections.getFirst());
    PageHeader header = new PageHeader(index, page, tree.getNode(page.section.id));
    archive.writeEntry(
        name + ".html",
        formatStart(header, page, "; script-src 'self' file:")
            + header.formatTitleBlock(formatPath(page))
            + """
            <noscript><p class="alert">The %1$s needs JavaScript. The pages do not: \
            follow the links from <a href="index.html">the first page</a>.</p></noscript>
            <p id="status" role="status"></p>
            <ul id="%1$s"></ul>
            <script src="assets/common.js" data-export="%2$s"></script>
            <script src="assets/%1$s.js"></script>
            </body>
            </html>
            """
                .formatted(name, exportId));
  }

  /** Returns the head and the toolbar, which keeps the caption in view. */
  private String formatStart(PageHeader header, Page page, String scriptPolicy) {
    return header.formatHead(
            POLICY + scriptPolicy,
            "<link rel=\"stylesheet\" href=\"%sassets/site.css\">\n<style>%s</style>\n"
                .formatted(page.baseUrl, header.formatFooterRule()))
        + """
        <header>
        <a href="%1$soutline.html#%2$s">Outline</a>
        <form action="%1$ssearch.html" role="search">\
        <input type="search" name="q" aria-label="Search" placeholder="Search" required></form>
        <span class="edition">%3$s</span>
        </header>
        """
            .formatted(page.baseUrl, page.section.index, escapeText(index.caption));
  }

  /** Names the enclosing sections, with links to those that the site has. */
  private String formatPath(Page page) {
    Deque<String> items = new ArrayDeque<>();
    for (NodeView node : tree.listPath(tree.getNode(page.section.id))) {
      Section section = plan.findSection(node.id());
      if (section != null) {
        items.add(formatLink(page, section, ""));
      } else if (tree.isSection(node)) {
        items.add(escapeText(PageHeader.formatHeading(index.presenter, node)));
      }
    }
    items.removeLast();
    return items.isEmpty()
        ? ""
        : "<p class=\"version path\">" + String.join(" › ", items) + "</p>\n";
  }

  private static String formatLink(Page page, Section target, String attributes) {
    return "<a href=\"%s%s\"%s>%s</a>"
        .formatted(page.baseUrl, target.getHref(), attributes, escapeText(target.heading));
  }

  private static String readAsset(String name) {
    return Resources.readText(SiteExporter.class, name).replace("\r", "");
  }

  private final class Page extends IndexedPage {
    final Section section;

    /** The relative URL of the site's root directory. */
    final String baseUrl;

    Page(Section section) {
      super(index, changeBars, statusFormatter);
      this.section = section;
      baseUrl = section.index == 0 ? "" : "../";
    }

    @Override
    public @Nullable String findAnchor(NodeView node) {
      return super.findAnchor(node) == null ? null : Reserved.PREFIX + node.id();
    }

    @Override
    public @Nullable String findHref(NodeView node) {
      String anchor = findAnchor(node);
      Section target = anchor == null ? null : plan.findEnclosingSection(node);
      if (target == null) {
        return null;
      }
      // A link to a page's section opens its top, which has the warnings that it repeats.
      return baseUrl
          + target.getPagePath()
          + (target.page.id.equals(node.id()) ? "" : "#" + anchor);
    }

    @Override
    public boolean isOnlyLinked(NodeView node) {
      Section other = plan.findSection(node.id());
      return other != null && other.startsPage() && other.index != section.index;
    }
  }
}
