package keel.formats.presentation;

import java.util.List;
import java.util.Objects;
import keel.core.Id;
import keel.core.NodeView;
import keel.formats.xml.Whitespace;
import org.jspecify.annotations.Nullable;

/**
 * How one node reads, in the order heading, number, title, notices, text, reused node, children.
 *
 * @param style a {@code style} key of elements.properties, "heading" for heading rows, or empty
 * @param heading a fixed heading, such as "Warning" or "Spares"
 * @param number such as "2.4", "Part II", "b" or "Table 2.4-1"; may be empty
 * @param labelNode the node whose label is in {@code title}. A DITA map entry and its topic have
 *     the same number and title, which only this one of them displays.
 * @param generated the words around the text or, if there is no text, around the children
 * @param reusedNode the node whose content stands here by reference
 */
public record Presentation(
    Role role,
    String style,
    String heading,
    String number,
    Id labelNode,
    PresentedText title,
    List<Notice> notices,
    PresentedText text,
    Generated generated,
    @Nullable Id reusedNode) {

  /** A warning, caution or applicability that the node names in an attribute. */
  public record Notice(Role role, String text, Link link) {}

  /**
   * What an element's name and attributes add to its content.
   *
   * @param blob the hash of the picture that {@code after} describes, if it is stored
   */
  public record Generated(String before, String after, @Nullable Link link, @Nullable String blob) {
    static final Generated NONE = new Generated("", "", null);

    Generated(String before, String after, @Nullable Link link) {
      this(before, after, link, null);
    }

    Generated replaceWords(String newBefore, String newAfter) {
      return new Generated(newBefore, newAfter, link, blob);
    }
  }

  /** Returns the presentation of {@code node} if it adds nothing to its type, label and text. */
  public static Presentation createPlain(NodeView node) {
    return new Presentation(
        Role.fromType(node.type()),
        "",
        "",
        "",
        node.id(),
        PresentedText.fromString(node.label()),
        List.of(),
        PresentedText.fromString(node.text()),
        Generated.NONE,
        null);
  }

  /** Returns this with {@code newNumber}, unless that is null. */
  public Presentation replaceNumber(@Nullable String newNumber) {
    return newNumber == null
        ? this
        : new Presentation(
            role,
            style,
            heading,
            newNumber,
            labelNode,
            title,
            notices,
            text,
            generated,
            reusedNode);
  }

  /** Returns this with texts that separate scripts as format 4 did. */
  public Presentation useFormatFourScripts() {
    return new Presentation(
        role,
        style,
        heading,
        number,
        labelNode,
        title.useFormatFourScripts(),
        notices,
        text.useFormatFourScripts(),
        generated,
        reusedNode);
  }

  /** Returns the printed text with the generated words. */
  public String formatText() {
    return Whitespace.normalizeText(generated.before + text.formatPrinted() + generated.after);
  }

  /** As {@link #formatText}, with the notices, the footnotes and the text that is not printed. */
  public String formatAllText() {
    StringBuilder all = new StringBuilder();
    notices.forEach(notice -> all.append(notice.text).append(' '));
    all.append(generated.before).append(text.formatAll()).append(generated.after);
    title
        .listFootnotes()
        .forEach(span -> all.append(' ').append(Objects.requireNonNull(span.note()).formatAll()));
    return Whitespace.normalizeText(all.toString());
  }
}
