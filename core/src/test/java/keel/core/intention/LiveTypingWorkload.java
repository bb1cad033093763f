package keel.core.intention;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import keel.core.NodeContent;
import keel.core.NodeView;
import keel.core.Operation;

/**
 * Authors type a sentence each at one point, key by key, while they receive each other's keys. A
 * sentence is garbled unless the result shows it in one piece.
 */
final class LiveTypingWorkload extends Workload {
  /** A cursor is an offset in the revision that its author's previous key produced. */
  private static final class Typist {
    String sentence;
    int typedCount;
    int offset;
    String revision;
  }

  private static final String PREFIX = "Drain it.";

  private final Map<Author, Typist> typists = new LinkedHashMap<>();
  private String suffix;

  @Override
  NodeContent createManual(RandomGenerator random) {
    suffix = random.nextBoolean() ? "" : " Refill it.";
    return createParent("section", List.of(createParagraph(PREFIX + suffix)));
  }

  @Override
  boolean hasUndo() {
    return false;
  }

  @Override
  void editRandomly(Author author, RandomGenerator random) {
    NodeView paragraph = author.view.listNodes("para").getFirst();
    Typist typist = typists.computeIfAbsent(author, _ -> new Typist());
    if (typist.sentence == null) {
      typist.sentence = " " + String.join(" ", createWords(4, 0.3, random)) + ".";
      typist.offset = PREFIX.length();
    }
    int end = Math.min(typist.sentence.length(), typist.typedCount + random.nextInt(1, 5));
    for (; typist.typedCount < end; typist.typedCount++) {
      String key = typist.sentence.substring(typist.typedCount, typist.typedCount + 1);
      int offset = findCursor(author, paragraph, typist);
      replaceText(author, paragraph.id(), offset, 0, key, false);
      typist.offset = offset + 1;
      typist.revision = author.document.getRevision(paragraph.id());
    }
  }

  /** Lets the peer transform the cursor, by a tentative edit that inserts a marker there. */
  private static int findCursor(Author author, NodeView paragraph, Typist typist) {
    var probe =
        author.document.prepareEdit(
            author.name,
            List.of(new Operation.Splice(paragraph.id(), typist.offset, 0, "|", typist.revision)),
            1);
    int offset = author.document.getNode(paragraph.id()).text().indexOf('|');
    probe.abort();
    checkEqual("typed key is shown", true, offset >= 0);
    return offset;
  }

  @Override
  void checkView(View view) {
    TextRules.checkWordsAreAuthored(history, view);
  }

  @Override
  void checkResult(View view) {
    String text = " " + String.join(" ", view.words) + " ";
    for (Typist typist : typists.values()) {
      String typed = typist.sentence.substring(0, typist.typedCount).stripTrailing();
      history.addCount("typed sentences", 1);
      history.addCount(IntentionChecker.GARBLED_SENTENCES, text.contains(typed + " ") ? 0 : 1);
    }
    history.addCount(IntentionChecker.NEEDLESS_CONFLICTS, view.conflicts.size());
  }
}
