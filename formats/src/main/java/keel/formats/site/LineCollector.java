package keel.formats.site;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import keel.core.Id;
import keel.formats.site.SitePlan.Section;
import keel.formats.xml.Reserved;
import keel.formats.xml.Whitespace;
import keel.formats.xml.XmlHandler;
import keel.formats.xml.XmlNode;

/**
 * Passes on the elements of one page, and collects their text for the search index. A <i>line</i>
 * is a paragraph, listing or caption; its element gets the id {@code line-NUMBER}.
 */
final class LineCollector implements XmlHandler {
  /** One for each section of the page, in document order. */
  final List<SearchIndex.Entry> entries = new ArrayList<>();

  private final XmlHandler output;
  private final SitePlan plan;

  /** For each open element, the entry that receives its lines, and what follows its end. */
  private record OpenElement(SearchIndex.Entry entry, String suffix, boolean isLinkToSection) {}

  private final Deque<OpenElement> openElements = new ArrayDeque<>();
  private final StringBuilder lineText = new StringBuilder();
  private int lineCount;

  /** The number of open elements around the current line, or -1 outside a line. */
  private int lineDepth = -1;

  LineCollector(XmlHandler output, SitePlan plan, Section section) {
    this.output = output;
    this.plan = plan;
    entries.add(new SearchIndex.Entry(section, new ArrayList<>()));
    openElements.push(new OpenElement(entries.getFirst(), "", false));
  }

  /** Keeps what was written so far out of the search index. */
  void discardLines() {
    entries.getFirst().lines().clear();
  }

  @Override
  public void startElement(XmlNode element) throws IOException {
    OpenElement parent = openElements.getFirst();
    String className = element.attributes.getOrDefault("class", "");
    if (lineDepth < 0 && !parent.isLinkToSection && isLine(element.name, className)) {
      lineDepth = openElements.size();
      element.setAttribute("id", "line-" + ++lineCount);
    }
    // As plain text, 10 with the exponent 3 must not read as 103.
    boolean isExponent = element.name.equals("sup");
    boolean isStruck = element.name.equals("s");
    appendText(isExponent ? "^(" : isStruck ? "[deleted: " : "");
    appendText(element.name.equals("img") ? " " + element.attributes.get("alt") + " " : "");
    openElements.push(
        new OpenElement(
            selectEntry(element, parent.entry),
            isExponent ? ")" : isStruck ? "]" : "",
            className.startsWith("subsection")));
    output.startElement(element);
  }

  @Override
  public void endElement() throws IOException {
    OpenElement element = openElements.pop();
    appendText(element.suffix);
    if (openElements.size() == lineDepth) {
      String text = Whitespace.normalizeText(lineText.toString());
      element.entry.lines().add(new SearchIndex.Line(lineCount, text));
      lineText.setLength(0);
      lineDepth = -1;
    }
    output.endElement();
  }

  @Override
  public void addLeaf(XmlNode leaf) throws IOException {
    appendText(leaf.text);
    output.addLeaf(leaf);
  }

  private void appendText(String text) {
    if (lineDepth >= 0) {
      lineText.append(text);
    }
  }

  private SearchIndex.Entry selectEntry(XmlNode element, SearchIndex.Entry current) {
    String anchor = element.name.equals("section") ? element.attributes.get("id") : null;
    Section section =
        anchor == null
            ? null
            : plan.findSection(Id.parse(anchor.substring(Reserved.PREFIX.length())));
    if (section == null || section.startsPage()) {
      return current;
    }
    entries.add(new SearchIndex.Entry(section, new ArrayList<>()));
    return entries.getLast();
  }

  /** The {@code h1} is hidden, and repeats the heading of the page. */
  private static boolean isLine(String tag, String className) {
    return switch (tag) {
      case "p" -> !className.startsWith("version");
      case "pre" -> true;
      case "h1" -> false;
      default -> className.equals("title") || className.equals("signal");
    };
  }
}
