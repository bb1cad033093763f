package keel.formats.xml;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Consumer;
import keel.core.Mark;
import keel.core.NodeView;

/** A text and its marks, which become properly nested XML. */
public record InlineContent(String text, List<Mark> marks) {
  private record Span(int from, int to, int rank, Mark mark) {}

  private record OpenSpan(int to, List<XmlNode> children) {}

  private static final Comparator<Span> OUTER_FIRST =
      Comparator.comparingInt(Span::from)
          .thenComparingInt(span -> -span.to)
          .thenComparingInt(Span::rank);

  /** Two adjacent elements of such a type read as one. */
  private static final Set<String> FORMAT_TYPES =
      Resources.parseNames(
          "b codeph emphasis i link literal sub subScript subscript sup superScript superscript u verbatimText");

  /**
   * Returns the inline nodes. Of two crossing marks, it divides a format, or else the later one.
   */
  public List<XmlNode> createNodes() {
    if (marks.isEmpty()) {
      return text.isEmpty() ? List.of() : List.of(XmlNode.createText(text));
    }
    PriorityQueue<Span> spans = new PriorityQueue<>(OUTER_FIRST);
    for (Mark mark : marks) {
      // An object is innermost, even if the text around it was marked later.
      int rank = spans.size() + (isObject(mark) ? marks.size() + 1 : 0);
      spans.add(new Span(mark.from(), mark.to(), rank, mark));
    }
    List<XmlNode> roots = new ArrayList<>();
    Deque<OpenSpan> openSpans = new ArrayDeque<>(List.of(new OpenSpan(text.length(), roots)));
    int offset = 0;
    while (!openSpans.isEmpty()) {
      OpenSpan parent = openSpans.getFirst();
      Span span = spans.peek();
      int end = span != null ? Math.min(span.from, parent.to) : parent.to;
      if (offset < end) {
        parent.children.add(XmlNode.createText(text.substring(offset, end)));
        offset = end;
      }
      if (span == null || span.from >= parent.to) {
        openSpans.pop();
        continue;
      }
      spans.remove();
      int cutOffset = findCutOffset(span);
      if (cutOffset < span.to) {
        spans.add(new Span(span.from, cutOffset, span.rank, span.mark));
        spans.add(new Span(cutOffset, span.to, marks.size(), span.mark));
        continue;
      }
      if (span.to > parent.to) {
        spans.add(new Span(parent.to, span.to, span.rank, span.mark));
      }
      XmlNode element = new XmlNode(span.mark.type(), span.mark.attributes());
      element.isInline = true;
      if (isObject(span.mark)) {
        fillObject(element);
        offset = span.to;
      } else {
        List<XmlNode> children = new ArrayList<>();
        element.name = element.isElement() ? element.name : "phrase";
        element.setChildren(children);
        openSpans.push(new OpenSpan(Math.min(span.to, parent.to), children));
      }

      parent.children.add(element);
    }
    return roots;
  }

  /**
   * Returns the first start of an indivisible mark that crosses the end of a format, or else that
   * end.
   */
  private int findCutOffset(Span span) {
    return !isFormat(span.mark)
        ? span.to
        : marks.stream()
            .filter(
                mark ->
                    span.from < mark.from()
                        && mark.from() < span.to
                        && span.to < mark.to()
                        && !isFormat(mark))
            .mapToInt(Mark::from)
            .min()
            .orElse(span.to);
  }

  private static boolean isFormat(Mark mark) {
    return FORMAT_TYPES.contains(mark.type()) && XmlNode.findXmlId(mark.attributes()) == null;
  }

  /**
   * Returns this title with the plain text {@code label}. Only the parts that differ are replaced,
   * so the other markup and all objects stay.
   */
  public InlineContent applyLabel(String label) {
    String oldLabel = Titles.computeLabel(text);
    return oldLabel.equals(label) ? this : TextAlignment.applyChange(this, oldLabel, label);
  }

  /** Returns the text from {@code from} to {@code to}, with the marks that lie within it. */
  public InlineContent extractRange(int from, int to) {
    return new InlineContent(
        text.substring(from, to),
        marks.stream()
            .filter(mark -> from <= mark.from() && mark.to() <= to)
            .map(
                mark ->
                    new Mark(mark.from() - from, mark.to() - from, mark.type(), mark.attributes()))
            .toList());
  }

  /**
   * A client may leave {@link Reserved#OBJECT} out of a cross-reference, unless that encloses an
   * object.
   */
  public boolean isObject(Mark mark) {
    if (mark.to() != mark.from() + 1 || text.charAt(mark.from()) != Mark.OBJECT_CHARACTER) {
      return false;
    }
    return mark.attributes().containsKey(Reserved.OBJECT)
        || (mark.type().equals("xref")
            && marks.stream()
                .noneMatch(
                    other ->
                        other.from() == mark.from()
                            && other.attributes().containsKey(Reserved.OBJECT)));
  }

  /** Passes the attributes of {@code node} and of each element in its text to {@code consumer}. */
  public static void forEachElement(NodeView node, Consumer<Map<String, String>> consumer) {
    if (node.type().charAt(0) != '#') {
      consumer.accept(node.attributes());
    }
    forEachElement(node.marks(), consumer);
  }

  /** Passes the attributes of each mark, and of each element in an object, to {@code consumer}. */
  public static void forEachElement(List<Mark> marks, Consumer<Map<String, String>> consumer) {
    for (Mark mark : marks) {
      consumer.accept(mark.attributes());
      String content = mark.attributes().getOrDefault(Reserved.OBJECT, "");
      if (mark.type().charAt(0) != '#' && content.contains("=")) {
        XmlNode.createElement("object", Fragments.parseObject(content, mark.attributes()))
            .listSubtree()
            .forEach(element -> consumer.accept(element.attributes));
      }
    }
  }

  private static void fillObject(XmlNode object) {
    String content = object.attributes.getOrDefault(Reserved.OBJECT, "");
    if (object.isElement()) {
      object.setChildren(Fragments.parseObject(content, object.attributes));
    } else {
      object.text = content;
    }
  }
}
