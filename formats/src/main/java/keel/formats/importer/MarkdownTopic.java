package keel.formats.importer;

import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import keel.formats.xml.DitaReferences;
import keel.formats.xml.TableStructure;
import keel.formats.xml.XmlNode;
import keel.formats.xml.XmlSyntax;
import org.commonmark.ext.gfm.tables.TableBlock;
import org.commonmark.ext.gfm.tables.TableBody;
import org.commonmark.ext.gfm.tables.TableCell;
import org.commonmark.ext.gfm.tables.TableHead;
import org.commonmark.ext.gfm.tables.TableRow;
import org.commonmark.ext.gfm.tables.TablesExtension;
import org.commonmark.node.BlockQuote;
import org.commonmark.node.BulletList;
import org.commonmark.node.Code;
import org.commonmark.node.Emphasis;
import org.commonmark.node.FencedCodeBlock;
import org.commonmark.node.HardLineBreak;
import org.commonmark.node.Heading;
import org.commonmark.node.HtmlBlock;
import org.commonmark.node.HtmlInline;
import org.commonmark.node.Image;
import org.commonmark.node.IndentedCodeBlock;
import org.commonmark.node.Link;
import org.commonmark.node.ListItem;
import org.commonmark.node.Node;
import org.commonmark.node.OrderedList;
import org.commonmark.node.Paragraph;
import org.commonmark.node.SoftLineBreak;
import org.commonmark.node.StrongEmphasis;
import org.commonmark.node.Text;
import org.commonmark.parser.Parser;

/**
 * Converts a Markdown topic of a DITA map to a DITA topic. The first heading is its title, and each
 * later heading starts a nested topic. HTML and front matter stay as text. Used once.
 */
final class MarkdownTopic {
  private static final Pattern FRONT_MATTER =
      Pattern.compile("(?s)---\n(.*?)\n(?:---|\\.\\.\\.)\n");

  private record OpenTopic(int level, XmlNode topic, XmlNode body) {}

  private final Path file;
  private int topicCount;

  private MarkdownTopic(Path file) {
    this.file = file;
  }

  /** Returns the topic for {@code markdown}, the content of {@code file}. */
  static XmlNode convertText(Path file, String markdown) throws ImportException {
    return new MarkdownTopic(file).convertDocument(markdown);
  }

  private XmlNode convertDocument(String markdown) throws ImportException {
    Matcher frontMatter = FRONT_MATTER.matcher(markdown);
    boolean hasFrontMatter = frontMatter.lookingAt();
    Parser parser = Parser.builder().extensions(List.of(TablesExtension.create())).build();
    Node block =
        parser.parse(markdown.substring(hasFrontMatter ? frontMatter.end() : 0)).getFirstChild();
    List<XmlNode> title = List.of(XmlNode.createText(file.getFileName().toString()));
    if (block instanceof Heading) {
      title = convertChildren(block, 0);
      block = block.getNext();
    }
    Deque<OpenTopic> topics = new ArrayDeque<>(List.of(createTopic(0, title)));
    if (hasFrontMatter) {
      topics.getFirst().body.getChildren().add(XmlNode.createComment(frontMatter.group(1)));
    }
    for (; block != null; block = block.getNext()) {
      if (block instanceof Heading heading) {
        topics.removeIf(open -> open.level >= heading.getLevel());
        OpenTopic nested = createTopic(heading.getLevel(), convertChildren(heading, 0));
        topics.getFirst().topic.getChildren().add(nested.topic);
        topics.push(nested);
      } else {
        topics.getFirst().body.getChildren().addAll(convertNode(block, 0));
      }
    }
    return topics.getLast().topic;
  }

  private OpenTopic createTopic(int level, List<XmlNode> title) {
    XmlNode body = XmlNode.createElement("body", new ArrayList<>());
    XmlNode topic =
        XmlNode.createElement(
            "topic", new ArrayList<>(List.of(XmlNode.createElement("title", title), body)));
    String words =
        XmlNode.createElement("title", title).listSubtree().stream()
            .map(node -> node.text)
            .collect(Collectors.joining());
    // The anchor that Markdown renderers give a heading, which links may name.
    String id =
        words
            .strip()
            .toLowerCase(Locale.ROOT)
            .replaceAll("[^\\p{L}\\p{N} _-]", "")
            .replace(' ', '-');
    topic.setAttribute("id", XmlSyntax.isLocalName(id) ? id : "topic-" + ++topicCount);
    return new OpenTopic(level, topic, body);
  }

  private List<XmlNode> convertChildren(Node parent, int depth) throws ImportException {
    if (depth > Includes.MAX_DEPTH) {
      throw new ImportException(
          file, 1, "blocks are nested deeper than the limit of " + Includes.MAX_DEPTH);
    }
    List<XmlNode> nodes = new ArrayList<>();
    for (Node child = parent.getFirstChild(); child != null; child = child.getNext()) {
      nodes.addAll(convertNode(child, depth + 1));
    }
    return nodes;
  }

  private List<XmlNode> convertNode(Node node, int depth) throws ImportException {
    List<XmlNode> children = convertChildren(node, depth);
    XmlNode converted =
        switch (node) {
          case Text text -> XmlNode.createText(text.getLiteral());
          case HtmlInline html -> XmlNode.createText(html.getLiteral());
          case SoftLineBreak _, HardLineBreak _ -> XmlNode.createText(" ");
          case Code code -> createLiteral("codeph", code.getLiteral());
          case FencedCodeBlock code ->
              createLiteral("codeblock", code.getLiteral().stripTrailing());
          case IndentedCodeBlock code ->
              createLiteral("codeblock", code.getLiteral().stripTrailing());
          case HtmlBlock html -> createLiteral("pre", html.getLiteral());
          case Emphasis _ -> XmlNode.createElement("i", children);
          case StrongEmphasis _ -> XmlNode.createElement("b", children);
          case Paragraph _ -> XmlNode.createElement("p", children);
          case Heading _ ->
              XmlNode.createElement("p", List.of(XmlNode.createElement("b", children)));
          case BlockQuote _ -> XmlNode.createElement("lq", children);
          case BulletList _ -> XmlNode.createElement("ul", children);
          case OrderedList list -> createOrderedList(list, children);
          case ListItem _ -> XmlNode.createElement("li", children);
          case Link link -> createReference("xref", link.getDestination(), children);
          case Image image ->
              createReference(
                  "image", image.getDestination(), List.of(XmlNode.createElement("alt", children)));
          case TableBlock _ -> createTable(children);
          case TableHead _ -> XmlNode.createElement("thead", children);
          case TableBody _ -> XmlNode.createElement("tbody", children);
          case TableRow _ -> XmlNode.createElement("row", children);
          case TableCell _ -> XmlNode.createElement("entry", children);
          default -> null;
        };
    return converted == null ? children : List.of(converted);
  }

  private static XmlNode createLiteral(String name, String text) {
    return XmlNode.createElement(name, List.of(XmlNode.createText(text)));
  }

  private static XmlNode createOrderedList(OrderedList list, List<XmlNode> items) {
    XmlNode element = XmlNode.createElement("ol", items);
    int start = Objects.requireNonNullElse(list.getMarkerStartNumber(), 1);
    element.setAttribute("startingnumber", start == 1 ? null : Integer.toString(start));
    return element;
  }

  private static XmlNode createReference(String name, String uri, List<XmlNode> children) {
    XmlNode reference = XmlNode.createElement(name, children);
    reference.setAttribute("href", uri);
    if (name.equals("xref") && DitaReferences.isAbsolute(uri)) {
      reference.setAttribute("scope", "external");
      reference.setAttribute("format", "html");
    }
    return reference;
  }

  private static XmlNode createTable(List<XmlNode> rowGroups) {
    XmlNode group = XmlNode.createElement("tgroup", rowGroups);
    group.setChildren(TableStructure.normalizeChildren(group, rowGroups));
    return XmlNode.createElement("table", List.of(group));
  }
}
