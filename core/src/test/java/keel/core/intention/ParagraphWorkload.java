package keel.core.intention;

import java.util.List;
import keel.core.NodeView;
import keel.core.Operation;

/** A workload on the paragraphs of one section, which authors also split and join. */
abstract class ParagraphWorkload extends Workload {
  void splitParagraph(Author author, NodeView paragraph, int offset) {
    Action action =
        history.perform(
            author,
            Action.Kind.SPLIT,
            paragraph.id(),
            "at " + offset,
            new Operation.SplitText(paragraph.id(), offset, null));
    checkEqual(
        "local split",
        List.of(paragraph.text().substring(0, offset), paragraph.text().substring(offset)),
        List.of(
            author.document.getNode(paragraph.id()).text(),
            author.document.getNode(action.created().getFirst()).text()));
  }

  /** Joins {@code paragraph} to its predecessor, if it has one. */
  void joinParagraph(Author author, NodeView paragraph) {
    List<NodeView> paragraphs = author.view.listNodes("para");
    int index = paragraphs.indexOf(paragraph);
    if (index > 0) {
      NodeView target = paragraphs.get(index - 1);
      history.perform(
          author,
          Action.Kind.JOIN,
          paragraph.id(),
          "",
          new Operation.JoinText(paragraph.id(), target.id()));
      checkEqual(
          "local join",
          target.text() + paragraph.text(),
          author.document.getNode(target.id()).text());
    }
  }
}
