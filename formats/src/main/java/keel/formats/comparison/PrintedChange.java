package keel.formats.comparison;

import java.util.Map;
import java.util.Objects;
import keel.core.Change;
import keel.core.NodeView;
import keel.formats.presentation.Link;
import keel.formats.presentation.PresentedText;
import keel.formats.presentation.Presenter;
import keel.formats.xml.InlineContent;
import org.jspecify.annotations.Nullable;

/**
 * How the two texts of a change read. Footnotes, references, units and exponents are marks, so
 * equal characters can give different values.
 *
 * @param hasGeneratedWords whether one of them has words that its stored text lacks
 */
public record PrintedChange(String before, String after, boolean hasGeneratedWords) {
  private static final Map<String, String> SCRIPT_OPERATORS =
      Map.of("superscript", "^", "subscript", "_");

  /** Returns null if the texts have no marks, or {@code presenter} lacks their node. */
  public static @Nullable PrintedChange presentChange(
      Change change, Presenter baseline, Presenter presenter) {
    NodeView node =
        change.beforeMarks().isEmpty() && change.afterMarks().isEmpty()
            ? null
            : presenter.tree.findNode(change.node());
    if (node == null) {
      return null;
    }
    NodeView former = baseline.tree.findNode(change.node());
    InlineContent formerContent = new InlineContent(change.before(), change.beforeMarks());
    Printer before =
        former == null
            ? new Printer(presenter, node, formerContent)
            : new Printer(baseline, former, formerContent);
    Printer after =
        new Printer(presenter, node, new InlineContent(change.after(), change.afterMarks()));
    return new PrintedChange(
        before.output.toString(),
        after.output.toString(),
        before.hasGeneratedWords || after.hasGeneratedWords);
  }

  /** Prints each footnote, picture and link target in brackets, at its position. */
  private static final class Printer implements PresentedText.Visitor {
    private static final int BLOB_PREFIX_LENGTH = 8;

    final StringBuilder output = new StringBuilder();
    boolean hasGeneratedWords;
    private final Presenter presenter;

    Printer(Presenter presenter, NodeView node, InlineContent content) {
      this.presenter = presenter;
      presenter.presentContent(node, content).visitPrinted(this);
    }

    @Override
    public void addText(String text, boolean isGenerated) {
      output.append(text);
      hasGeneratedWords |= isGenerated && !text.isEmpty();
    }

    @Override
    public void startExponent() {} // startSpan marks every superscript.

    @Override
    public void startSpan(PresentedText.Span span) {
      if (SCRIPT_OPERATORS.containsKey(span.style())) {
        output.append(SCRIPT_OPERATORS.get(span.style())).append('(');
      }
    }

    @Override
    public void endSpan(PresentedText.Span span) {
      if (SCRIPT_OPERATORS.containsKey(span.style())) {
        output.append(')');
      }
      if (span.note() != null) {
        addText(" [footnote: ", true);
        span.note().visitPrinted(this);
        addText("]", true);
      }
      String blob = span.generated().blob();
      Link link = span.generated().link();
      if (blob != null) {
        addText(
            " [picture " + blob.substring(0, Math.min(BLOB_PREFIX_LENGTH, blob.length())) + "] ",
            true);
      } else if (link != null && span.content() == null) { // An empty reference prints its target.
        NodeView target = presenter.tree.findNode(link.node());
        addText(
            " [link: "
                + (target == null
                    ? Objects.requireNonNullElse(link.url(), "missing")
                    : formatTarget(target))
                + "]",
            true);
      }
    }

    private String formatTarget(NodeView target) {
      return (presenter.numberNode(target).shown() + " " + presenter.summarizeNode(target).text())
          .strip();
    }
  }
}
