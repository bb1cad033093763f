package keel.formats.html;

import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import keel.core.NodeView;
import keel.formats.exporter.ManualIndex;
import keel.formats.presentation.ManualTree;
import keel.formats.presentation.Presenter;
import keel.formats.xml.XmlSyntax;

/** The start of an HTML file that shows the subtree of one node: its title, version and alerts. */
public final class PageHeader {
  private static final Pattern CSS_SPECIAL_CHARACTER = Pattern.compile("[^\\w .,:+-]");

  private final ManualIndex index;
  private final ManualTree tree;
  private final NodeView root;
  private final String title;
  private final String status;
  private final String legend;

  public PageHeader(ManualIndex index, IndexedPage page, NodeView root) {
    this.index = index;
    this.root = root;
    tree = index.presenter.tree;
    String heading = formatHeading(index.presenter, root);
    title = escapeText(heading.isEmpty() ? "Untitled" : heading);
    status = page.formatStatus(tree.findSection(root));
    legend = page.getChangeBars().getLegend();
  }

  /**
   * Returns the markup up to the start tag of the body.
   *
   * @param policy the directives of the Content-Security-Policy after {@code default-src 'none'}
   * @param elements the markup that supplies the style sheet
   */
  public String formatHead(String policy, String elements) {
    List<NodeView> path = tree.listPath(root);
    String language =
        path.reversed().stream()
            .map(node -> node.attributes().getOrDefault("xml:lang", node.attributes().get("lang")))
            .filter(Objects::nonNull)
            .findFirst()
            .map(tag -> " lang=\"" + escapeText(tag) + '"')
            .orElse("");
    return """
    <!DOCTYPE html>
    <html%s>
    <head>
    <meta charset="utf-8">
    <meta http-equiv="Content-Security-Policy" content="default-src 'none'; %s">
    <meta name="viewport" content="width=device-width, initial-scale=1">
    <meta name="keel-version" content="%s">
    <title>%s</title>
    %s</head>
    <body>
    """
        .formatted(language, policy, index.getVersion(), title, elements);
  }

  /** Returns the CSS rule that prints the caption, status and version on each sheet. */
  public String formatFooterRule() {
    return "@page { @bottom-left { content: \""
        + escapeCssString(
            (index.caption.isEmpty() ? "" : index.caption + ". ")
                + (status.isEmpty() ? "" : status + ". ")
                + "Version "
                + index.getVersion())
        + "\"; font: 8pt sans-serif; } }\n";
  }

  /** A loose printout must say which manual it is from, where in it, and as of when. */
  public String formatPath() {
    String path =
        tree.listPath(root).stream()
            .filter(node -> !node.id().equals(root.id()) && tree.isSection(node))
            .map(node -> formatHeading(index.presenter, node))
            .collect(Collectors.joining(" › "));
    return index.caption.isEmpty() ? "" : formatParagraph("version", path);
  }

  /** Returns the heading, then the markup {@code path}, then the version and the alerts. */
  public String formatTitleBlock(String path) {
    return "<h1>"
        + title
        + "</h1>\n"
        + path
        + formatParagraph("version edition", index.caption)
        + formatParagraph(
            "version", "Version " + index.getVersion() + (legend.isEmpty() ? "" : ". " + legend))
        + formatParagraph("version approval", tree.isSection(root) ? "" : status)
        + formatAlert("Open conflicts", index.getConflictCount(), "review them before use")
        + formatAlert(
            "Retained nodes",
            index.getRetainedCount(),
            "each was deleted while content was moved into it, and is marked where it is incomplete");
  }

  /** Returns the number and title of {@code section} as plain text, or "". */
  public static String formatHeading(Presenter presenter, NodeView section) {
    return (presenter.numberNode(section).shown() + " " + presenter.formatTitle(section)).strip();
  }

  /** Escapes {@code text} for element content or an attribute value in double quotes. */
  public static String escapeText(String text) {
    StringBuilder escaped = new StringBuilder();
    XmlSyntax.appendEscaped(escaped, text, true);
    return escaped.toString();
  }

  private static String formatAlert(String subject, int count, String advice) {
    return formatParagraph(
        "alert", count == 0 ? "" : subject + " in this version: " + count + "; " + advice + ".");
  }

  private static String formatParagraph(String className, String text) {
    return text.isEmpty() ? "" : "<p class=\"" + className + "\">" + escapeText(text) + "</p>\n";
  }

  /** The result can end neither a CSS string nor a style element. */
  private static String escapeCssString(String text) {
    return CSS_SPECIAL_CHARACTER
        .matcher(text)
        .replaceAll(match -> "\\\\%06x".formatted(match.group().codePointAt(0)));
  }
}
