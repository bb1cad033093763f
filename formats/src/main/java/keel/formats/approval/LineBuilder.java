package keel.formats.approval;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import keel.core.Id;
import keel.core.Mark;
import keel.core.NodeView;
import keel.formats.presentation.Link;
import keel.formats.presentation.Markup;
import keel.formats.presentation.Presentation;
import keel.formats.presentation.PresentedText;
import keel.formats.presentation.Presenter;
import keel.formats.presentation.Targets;
import keel.formats.xml.Whitespace;

/** Builds the line of one node. A change of its output outdates every stored approval. */
final class LineBuilder {
  /** Starts what the presenter prints for a reference without a target. */
  private static final Pattern MISSING_TARGET = Pattern.compile("\\[missing[: ]");

  private static final Pattern SCRIPT_SPAN = Pattern.compile(" su(b|per)script");

  final List<String> blobs = new ArrayList<>(0);
  private final List<Id> targets = new ArrayList<>(0);

  /** The footnotes that the node refers to, directly or through one of them. */
  private final List<Targets.Target> footnotes = new ArrayList<>(0);

  private final StringBuilder markup = new StringBuilder();
  private final NodeView node;
  private final String text;
  private final String formatFourText;
  private final boolean usesFormatFourScripts;
  private boolean hasBrokenLink;

  LineBuilder(Presenter presenter, NodeView node, Presentation presentation, int depth) {
    this(presenter, node, presentation, depth, /* usesFormatFourScripts= */ false);
  }

  private LineBuilder(
      Presenter presenter,
      NodeView node,
      Presentation presentation,
      int depth,
      boolean usesFormatFourScripts) {
    this.node = node;
    this.usesFormatFourScripts = usesFormatFourScripts;
    StringBuilder words = new StringBuilder(appendNode(node, presentation, depth));
    for (int index = 0; index < footnotes.size(); index++) {
      words
          .append(" [Footnote: ")
          .append(appendFootnote(presenter, footnotes.get(index)))
          .append(']');
    }
    text = words.toString();
    formatFourText =
        !usesFormatFourScripts && SCRIPT_SPAN.matcher(markup).find()
            ? new LineBuilder(presenter, node, presentation, depth, true).text
            : text;
    if (!usesFormatFourScripts) {
      addSources(presenter);
    }
  }

  /** Adds the nodes whose words this line prints. A reused block has lines of its own. */
  private void addSources(Presenter presenter) {
    if (node.attributes().isEmpty() && node.marks().isEmpty()) {
      return;
    }
    NodeView reusedBlock = presenter.findReusedNode(node);
    Set<Id> visited = new HashSet<>(Set.of(node.id()));
    for (Deque<NodeView> pending = new ArrayDeque<>(List.of(node)); !pending.isEmpty(); ) {
      NodeView next = pending.pop();
      List<NodeView> sources =
          new ArrayList<>(
              presenter.targets.listSources(
                  new Markup(next.type(), next.attributes(), next, true)));
      for (Mark mark : next.marks()) {
        sources.addAll(
            presenter.targets.listSources(new Markup(mark.type(), mark.attributes(), next, true)));
      }
      if (!next.id().equals(node.id())) {
        // Of a key's definition, only the metadata is printed.
        presenter.tree.getChildren(next).stream()
            .map(presenter.tree::getNode)
            .filter(
                child -> !next.attributes().containsKey("keys") || child.type().equals("topicmeta"))
            .forEach(sources::add);
      }
      for (NodeView source : sources) {
        if (visited.add(source.id())) {
          targets.add(source.id());
          if (reusedBlock == null || !reusedBlock.id().equals(source.id())) {
            pending.push(source);
          }
        }
      }
    }
  }

  /** Appends the markup of {@code node}, and returns its printed words. */
  private String appendNode(NodeView node, Presentation presentation, int depth) {
    boolean isPlain =
        presentation.title().spans().isEmpty() && presentation.text().spans().isEmpty();
    String formatFourWords =
        formatWords(isPlain ? presentation : presentation.useFormatFourScripts());
    markup.append(depth).append(' ').append(node.type());
    appendAttributes(node.attributes());
    // The printed words have no runs of white space, and do not tell a title from a text.
    if (!node.label().isEmpty()) {
      appendValue("#label", node.label());
    }
    if (!node.text().equals(formatFourWords) && !node.text().isEmpty()) {
      appendValue("#text", node.text());
    }
    for (Mark mark : node.marks()) {
      markup
          .append(" (")
          .append(mark.from())
          .append('-')
          .append(mark.to())
          .append(' ')
          .append(mark.type());
      appendAttributes(mark.attributes());
      markup.append(')');
    }
    presentation.notices().forEach(notice -> appendLink(notice.link()));
    appendGenerated(presentation.generated());
    appendSpans(presentation.title());
    appendSpans(presentation.text());
    return usesFormatFourScripts || isPlain ? formatFourWords : formatWords(presentation);
  }

  private static String formatWords(Presentation presentation) {
    return Whitespace.normalizeText(
        presentation.heading()
            + " "
            + presentation.title().formatPrinted()
            + " "
            + presentation.formatAllText());
  }

  /** Appends the markup of {@code footnote}, and returns its printed words. */
  private String appendFootnote(Presenter presenter, Targets.Target footnote) {
    markup.append(" #footnote");
    StringBuilder words = new StringBuilder();
    Mark mark = footnote.mark();
    if (mark != null) {
      PresentedText presented = presenter.presentMark(footnote.node(), mark);
      appendAttributes(mark.attributes());
      appendSpans(presented);
      words.append(
          (usesFormatFourScripts ? presented.useFormatFourScripts() : presented).formatAll());
    } else {
      presenter
          .tree
          .getDocument()
          .walkSubtree(
              footnote.node().id(),
              (stored, depth) -> {
                NodeView part = presenter.tree.getNode(stored.id());
                targets.add(part.id());
                markup.append(' ');
                words.append(' ').append(appendNode(part, presenter.presentNode(part), depth));
                words.append(' ').append(presenter.formatReusedNodes(part));
                return true;
              });
    }
    return Whitespace.normalizeText(words.toString());
  }

  SectionContent.Line createLine() {
    return new SectionContent.Line(node.id(), text, markup.toString(), targets, formatFourText);
  }

  boolean hasBrokenReference() {
    return hasBrokenLink
        || (MISSING_TARGET.matcher(text).find()
            && !MISSING_TARGET.matcher(node.label() + node.text()).find());
  }

  private void appendSpans(PresentedText presented) {
    for (PresentedText.Span span : presented.spans()) {
      markup
          .append(" [")
          .append(span.from())
          .append('-')
          .append(span.to())
          .append(' ')
          .append(span.style());
      appendGenerated(span.generated());
      Stream.of(span.content(), span.note()).filter(Objects::nonNull).forEach(this::appendSpans);
      markup.append(']');
    }
  }

  private void appendGenerated(Presentation.Generated generated) {
    if (generated.blob() != null) {
      blobs.add(generated.blob());
      appendValue("#picture", generated.blob());
    }
    if (generated.link() != null) {
      appendLink(generated.link());
    }
  }

  private void appendLink(Link link) {
    hasBrokenLink |= link.isBroken();
    if (link.node() != null) {
      targets.add(link.node());
    }
    if (link.footnote() != null && !footnotes.contains(link.footnote())) {
      footnotes.add(link.footnote());
    }
    appendValue(
        "#link",
        link.isBroken() ? "" : String.valueOf(link.node() != null ? link.node() : link.url()));
  }

  private void appendAttributes(Map<String, String> attributes) {
    if (!attributes.isEmpty()) {
      new TreeMap<>(attributes).forEach(this::appendValue);
    }
  }

  private void appendValue(String name, String value) {
    markup.append(' ').append(name).append("=\"");
    markup.append(value.replace("\\", "\\\\").replace("\"", "\\\"")).append('"');
  }
}
