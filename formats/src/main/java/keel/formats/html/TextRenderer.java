package keel.formats.html;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import keel.core.Id;
import keel.formats.presentation.InlineBuilder;
import keel.formats.presentation.Link;
import keel.formats.presentation.Presentation;
import keel.formats.presentation.PresentedText;
import keel.formats.presentation.Role;
import keel.formats.xml.XmlHandler;
import keel.formats.xml.XmlNode;
import org.jspecify.annotations.Nullable;

/** Sends presented texts, with their links, images and footnotes, to a handler as HTML elements. */
final class TextRenderer {
  /** Holds the hash of a stored picture. The consumer of the elements supplies {@code src}. */
  static final String BLOB_ATTRIBUTE = "data-blob";

  private static final Map<String, String> INLINE_TAGS =
      Map.of(
          "bold",
          "b",
          "control",
          "b",
          "italic",
          "i",
          "variable",
          "i",
          "code",
          "code",
          "computer",
          "code",
          "subscript",
          "sub",
          "superscript",
          "sup",
          "underline",
          "u",
          "deleted",
          "s");

  private final XmlHandler output;
  private final Function<Id, @Nullable String> hrefFinder;

  /** {@code hrefFinder} returns null for a node that is not on the page. */
  TextRenderer(XmlHandler output, Function<Id, @Nullable String> hrefFinder) {
    this.output = output;
    this.hrefFinder = hrefFinder;
  }

  /** Writes the text with the generated words, less those that follow the children. */
  void renderLine(Presentation presentation, boolean enclosesChildren) throws IOException {
    Presentation.Generated generated = presentation.generated();
    String after = enclosesChildren ? "" : generated.after();
    if (presentation.text().isEmpty() && generated.before().isEmpty() && after.isEmpty()) {
      return;
    }
    output.startElement(
        presentation.role() == Role.LISTING
            ? createElement("pre")
            : createElement(
                "p", "class", PrintWidths.selectParagraphClass(presentation.text().source())));
    XmlNode link = createLink(generated.link());
    if (link != null) {
      output.startElement(link);
    }
    writeText(generated.before());
    if (generated.blob() == null) {
      renderText(presentation.text());
      writeImageOrText(generated, after);
    } else {
      writeImageOrText(generated, after);
      renderText(presentation.text()); // The caption.
    }
    if (link != null) {
      output.endElement();
    }
    output.endElement();
    renderFootnotes(presentation.text());
  }

  void renderFootnotes(PresentedText text) throws IOException {
    for (PresentedText.Span span : text.listFootnotes()) {
      output.startElement(createElement("p", "class", "footnote"));
      writeText(Objects.requireNonNull(span.content()).source() + " ");
      renderText(Objects.requireNonNull(span.note()));
      output.endElement();
    }
  }

  void renderText(PresentedText text) throws IOException {
    if (text.spans().isEmpty()) {
      writeText(text.source());
    } else {
      output.addTrees(InlineBuilder.createNodes(text, this::createInlineElements));
    }
  }

  void writeImageOrText(Presentation.Generated generated, String text) throws IOException {
    XmlNode image = createImage(generated, text);
    if (image != null) {
      output.addTrees(List.of(image));
    } else {
      writeText(text);
    }
  }

  void writeElement(String tag, String className, String text) throws IOException {
    if (!text.isEmpty()) {
      output.startElement(createElement(tag, "class", className));
      writeText(text);
      output.endElement();
    }
  }

  void writeText(String text) throws IOException {
    if (!text.isEmpty()) {
      output.addLeaf(XmlNode.createText(text));
    }
  }

  /** Omits the attributes whose value is empty. */
  static XmlNode createElement(String tag, String... namesAndValues) {
    Map<String, String> attributes = new TreeMap<>();
    for (int index = 0; index < namesAndValues.length; index += 2) {
      if (!namesAndValues[index + 1].isEmpty()) {
        attributes.put(namesAndValues[index], namesAndValues[index + 1]);
      }
    }
    return new XmlNode(tag, attributes);
  }

  /** Returns the elements around the content of {@code span}, the outermost first. */
  private List<XmlNode> createInlineElements(PresentedText.Span span) {
    String tag = INLINE_TAGS.get(span.style());
    return Stream.of(
            createLink(span.generated().link()),
            span.style().equals("conflict")
                ? createElement("b", "class", "conflict")
                : tag == null ? null : createElement(tag),
            span.content() == null
                ? null
                : createImage(span.generated(), span.content().formatPrinted()))
        .filter(Objects::nonNull)
        .toList();
  }

  /** A target outside the page keeps its words, and gets no link. */
  private @Nullable XmlNode createLink(@Nullable Link link) {
    if (link == null || link.isBroken()) {
      return link == null ? null : createElement("span", "class", "unresolved");
    } else if (link.url() != null) {
      return createElement("a", "href", link.url());
    }
    String href = hrefFinder.apply(Objects.requireNonNull(link.node()));
    return href == null ? null : createElement("a", "href", href);
  }

  /** Returns null unless the picture is stored. A path could name any file of the reader. */
  private static @Nullable XmlNode createImage(
      Presentation.Generated generated, String description) {
    return generated.blob() == null || description.isEmpty()
        ? null
        : createElement("img", BLOB_ATTRIBUTE, generated.blob(), "alt", description.strip());
  }
}
