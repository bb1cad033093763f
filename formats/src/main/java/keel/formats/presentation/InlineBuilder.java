package keel.formats.presentation;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Function;
import keel.formats.xml.TreeCollector;
import keel.formats.xml.XmlNode;

/** Turns a presented text into nested elements. A span that crosses another is cut in two. */
public final class InlineBuilder implements PresentedText.Visitor {
  private record OpenSpan(PresentedText.Span span, int elementCount) {}

  private final Function<PresentedText.Span, List<XmlNode>> elementFactory;
  private final TreeCollector collector = new TreeCollector();
  private final Deque<OpenSpan> openSpans = new ArrayDeque<>();

  private InlineBuilder(Function<PresentedText.Span, List<XmlNode>> elementFactory) {
    this.elementFactory = elementFactory;
  }

  /** {@code elementFactory} returns the elements around a span's content, the outermost first. */
  public static List<XmlNode> createNodes(
      PresentedText text, Function<PresentedText.Span, List<XmlNode>> elementFactory) {
    InlineBuilder builder = new InlineBuilder(elementFactory);
    text.visitPrinted(builder);
    return builder.collector.getRoots();
  }

  @Override
  public void addText(String text, boolean isGenerated) {
    if (!text.isEmpty()) {
      collector.addLeaf(XmlNode.createText(text));
    }
  }

  @Override
  public void startExponent() {}

  @Override
  public void delimitDeletion(boolean isStart) {}

  @Override
  public void startSpan(PresentedText.Span span) {
    List<XmlNode> elements = elementFactory.apply(span);
    elements.forEach(collector::startElement);
    openSpans.push(new OpenSpan(span, elements.size()));
  }

  @Override
  public void endSpan(PresentedText.Span span) {
    Deque<PresentedText.Span> crossing = new ArrayDeque<>();
    while (!openSpans.isEmpty()) {
      OpenSpan open = openSpans.pop();
      for (int count = 0; count < open.elementCount; count++) {
        collector.endElement();
      }
      if (open.span.equals(span)) {
        break;
      }
      crossing.push(open.span);
    }
    crossing.forEach(this::startSpan);
  }
}
