package keel.formats.html;

import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import keel.core.Id;
import keel.core.NodeView;
import keel.formats.comparison.ChangeBars;
import keel.formats.exporter.ManualIndex;
import keel.formats.picture.BlobSource;
import keel.formats.presentation.ManualTree;
import keel.formats.presentation.Presenter;
import keel.formats.presentation.Role;
import keel.formats.xml.TextOutput;
import keel.formats.xml.XmlSyntax;

/**
 * Writes a subtree as one self-contained page, with the numbers and references that it has in the
 * whole manual. The page streams, and is never held in memory.
 */
public final class HtmlExporter {
  private static final int MAX_CONTENTS_LEVEL = 3;

  private static final Pattern CSS_SPECIAL_CHARACTER = Pattern.compile("[^\\w .,:+-]");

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
    appendHead();
    appendContents();
    page.renderBody(output, blobs);
    output.buffer.append("</body>\n</html>\n");
    output.writeBuffer();
  }

  private void appendHead() {
    String title = formatHeading(root);
    String legend = page.getChangeBars().getLegend();
    String status = page.formatStatus(tree.findSection(root));
    String language =
        index.ancestors.stream()
            .map(node -> node.attributes().getOrDefault("xml:lang", node.attributes().get("lang")))
            .filter(Objects::nonNull)
            .findFirst()
            .map(tag -> " lang=\"" + escapeText(tag) + '"')
            .orElse("");
    output.buffer.append(
        """
        <!DOCTYPE html>
        <html%4$s>
        <head>
        <meta charset="utf-8">
        <meta http-equiv="Content-Security-Policy" \
        content="default-src 'none'; img-src data:; style-src 'unsafe-inline'">
        <meta name="viewport" content="width=device-width, initial-scale=1">
        <meta name="keel-version" content="%1$s">
        <title>%2$s</title>
        <style>
        %3$s@page { @bottom-left { content: "%5$s"; font: 8pt sans-serif; } }
        </style>
        </head>
        <body>
        <h1>%2$s</h1>
        %6$s<p class="version">Version %1$s%7$s</p>
        """
            .formatted(
                index.getVersion(),
                escapeText(title.isEmpty() ? "Untitled" : title),
                IndexedPage.readStyleSheet(),
                language,
                escapeCssString(
                    (index.caption.isEmpty() ? "" : index.caption + ". ")
                        + (status.isEmpty() ? "" : status + ". ")
                        + "Version "
                        + index.getVersion()),
                formatCaption(),
                legend.isEmpty() ? "" : ". " + escapeText(legend)));
    if (!status.isEmpty() && !tree.isSection(root)) {
      output.buffer.append("<p class=\"version approval\">" + escapeText(status) + "</p>\n");
    }
    appendAlert("Open conflicts", index.getConflictCount(), "review them before use");
    appendAlert(
        "Retained nodes",
        index.getRetainedCount(),
        "each was deleted while content was moved into it, and is marked where it is incomplete");
  }

  /** A loose printout must say which manual it is from, where in it, and as of when. */
  private String formatCaption() {
    if (index.caption.isEmpty()) {
      return "";
    }
    String path =
        tree.listPath(root).stream()
            .filter(node -> !node.id().equals(root.id()) && tree.isSection(node))
            .map(this::formatHeading)
            .collect(Collectors.joining(" › "));
    return (path.isEmpty() ? "" : "<p class=\"version\">" + escapeText(path) + "</p>\n")
        + "<p class=\"version edition\">"
        + escapeText(index.caption)
        + "</p>\n";
  }

  private void appendAlert(String subject, int count, String advice) {
    if (count > 0) {
      output.buffer.append(
          "<p class=\"alert\">"
              + subject
              + " in this version: "
              + count
              + "; "
              + advice
              + ".</p>\n");
    }
  }

  private void appendContents() throws IOException {
    boolean hasEntry = false;
    Deque<ContentsEntry> pending = new ArrayDeque<>(List.of(new ContentsEntry(root.id(), 0)));
    while (!pending.isEmpty()) {
      ContentsEntry entry = pending.pop();
      NodeView node = tree.getNode(entry.node);
      boolean isSection = entry.level == 0 || tree.isSection(node);
      String heading = isSection && entry.level > 0 ? formatHeading(node) : "";
      if (!heading.isEmpty()) {
        output.buffer.append(hasEntry ? "" : "<nav>\n<h2>Contents</h2>\n<ul>\n");
        output.buffer.append(
            "<li class=\"level-"
                + entry.level
                + "\"><a href=\"#"
                + page.findAnchor(node)
                + "\">"
                + escapeText(heading)
                + "</a></li>\n");
        output.writeIfFull();
        hasEntry = true;
      }
      int childLevel = entry.level + (isSection ? 1 : 0);
      for (Id child :
          childLevel > MAX_CONTENTS_LEVEL ? List.<Id>of() : tree.getChildren(node).reversed()) {
        if (Role.fromType(tree.getType(child)) == Role.OTHER
            && presenter.isPrintedContent(tree.getNode(child))) {
          pending.push(new ContentsEntry(child, childLevel));
        }
      }
    }
    output.buffer.append(hasEntry ? "</ul>\n</nav>\n" : "");
  }

  private String formatHeading(NodeView section) {
    return (presenter.numberNode(section).shown() + " " + presenter.formatTitle(section)).strip();
  }

  /** The result can end neither a CSS string nor a style element. */
  private static String escapeCssString(String text) {
    return CSS_SPECIAL_CHARACTER
        .matcher(text)
        .replaceAll(match -> "\\\\%06x".formatted(match.group().codePointAt(0)));
  }

  private static String escapeText(String text) {
    StringBuilder escaped = new StringBuilder();
    XmlSyntax.appendEscaped(escaped, text, true);
    return escaped.toString();
  }
}
