package keel.core.edit.text;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import keel.core.conflict.TextConflict;
import keel.core.conflict.TextConflict.Span;
import keel.core.edit.context.EditContext;
import keel.core.edit.context.Revision;
import keel.core.paragraph.NodeText;
import keel.core.state.HiddenSide;
import keel.core.state.Node;
import keel.core.state.OrderKeys;
import keel.core.state.Text;
import keel.core.text.TextRange;

/**
 * Shows a hidden side by restoring its characters under their keys. Typing them again would show
 * them twice if another author restored or continued the side concurrently.
 */
record SideRestorer(EditContext edit, TextOperations texts) {
  /**
   * Returns the {@code current} spans of a conflict afterwards. They lack those characters of
   * {@code version} whose keys are unknown, or lie in another paragraph.
   */
  List<Span> restoreSide(List<Span> current, TextConflict.Version version) {
    HiddenSide side = Objects.requireNonNull(version.hidden());
    int from = version.hiddenOffset();
    int to =
        from
            + current.stream().mapToInt(span -> span.to() - span.from() + 1).sum()
            - 1
            - version.text().length()
            + side.text().length();
    List<Span> spans = new ArrayList<>();
    int spanOffset = 0;
    for (Span span : current) {
      int shift = span.from() - spanOffset;
      Span replaced =
          new Span(
              span.host(),
              Math.clamp((long) from + shift, span.from(), span.to()),
              Math.clamp((long) to + shift, span.from(), span.to()));
      int growth = replaceSpan(replaced, side);
      spans.replaceAll(
          other ->
              other.host() == span.host() // An earlier span of one paragraph has higher offsets.
                  ? new Span(other.host(), other.from() + growth, other.to() + growth)
                  : other);
      spans.add(new Span(span.host(), span.from(), span.to() + growth));
      spanOffset += span.to() - span.from() + 1;
    }
    return spans;
  }

  /** Returns by how many characters the paragraph has grown. */
  private int replaceSpan(Span span, HiddenSide side) {
    Revision before = Revision.of(NodeText.of(edit.nodes, edit.nodes.getNode(span.host())));
    for (Revision.Part part : before.parts()) {
      if (part.offset() <= span.to() && span.from() <= part.getEndOffset()) {
        Node family = edit.nodes.getNode(part.family());
        Text shown = part.familyText().slice(part.getIndex(span.from()), part.getIndex(span.to()));
        Text restored =
            getKeyRange(family, part, span).slice(side.toText(family.id, edit.sites), edit.sites);
        texts.replaceText(family, shown, restored);
      }
    }
    // A character that the paragraph has already is not inserted again.
    return Revision.of(NodeText.of(edit.nodes, edit.nodes.getNode(span.host()))).length()
        - before.length();
  }

  /** Returns the keys of {@code part} between the characters that adjoin {@code span}. */
  private static TextRange getKeyRange(Node family, Revision.Part part, Span span) {
    TextRange whole = TextRange.of(family, part.range());
    int start = part.getIndex(span.from());
    int end = part.getIndex(span.to());
    return new TextRange(
        family,
        start > part.start()
            ? OrderKeys.getBoundAfter(part.familyText().getKey(start - 1))
            : whole.lower(),
        end < part.end() ? part.familyText().getKey(end) : whole.upper());
  }
}
