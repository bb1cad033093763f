package keel.core.scenario;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import keel.core.Edit;
import keel.core.Id;
import keel.core.Mark;
import keel.core.Operation;

/** A seeded history in which many authors edit the paragraph {@code p} of the section {@code S}. */
final class ContendedHistory {
  /** One action of an author. */
  enum Shape {
    /** Inserts a token, and in a quarter of the actions removes up to 8 others. */
    TOKENS,
    /** As {@link #TOKENS}, and toggles bold on a random range in 5% of the actions. */
    MARKED_TOKENS,
    /** Presses Enter at the end of the last paragraph, and types a sentence with a number. */
    LOG_LINES,
    /** Replaces one number. */
    VALUE,
    /** Splits a paragraph at a space, or joins it to its predecessor. */
    SPLITS_AND_JOINS
  }

  private static final String TEXT = "Close the valve to 50 Nm. Open the drain. Wait an hour.";
  private static final int MAX_REMOVED_TOKEN_COUNT = 8;

  /** Holds all edits, and makes none after the initial one. */
  final Peer hub;

  /** The tokens that an author has typed, and that none has erased. */
  final Set<String> unerasedTokens = new HashSet<>();

  private final Map<String, Id> ids = new HashMap<>();
  private final Shape shape;
  private final RandomGenerator random;
  private final List<Peer> authors = new ArrayList<>();
  private int actionCount;

  ContendedHistory(Shape shape, int authorCount, long seed) {
    this.shape = shape;
    random = new SplittableRandom(seed);
    hub = new Peer(ids, 0);
    hub.insertNode(null, 0, "R(S(p'" + TEXT + "'))");
    while (authors.size() < authorCount) {
      authors.add(new Peer(ids, authors.size() + 1));
    }
  }

  /** Each author starts from the hub's state, and makes {@code actionsPerAuthor} offline. */
  ContendedHistory addConcurrentRounds(int roundCount, int actionsPerAuthor) {
    for (int round = 0; round < roundCount; round++) {
      List<Edit> base = List.copyOf(hub.log);
      authors.forEach(author -> runActions(author, base, actionsPerAuthor));
    }
    return this;
  }

  /** As {@link #addConcurrentRounds}, but each author has seen all earlier actions. */
  ContendedHistory addSequentialRounds(int roundCount, int actionsPerAuthor) {
    for (int round = 0; round < roundCount; round++) {
      authors.forEach(author -> runActions(author, hub.log, actionsPerAuthor));
    }
    return this;
  }

  /** Each author lacks a random number of the hub's edits, at most {@code maxLagEditCount}. */
  ContendedHistory addLaggingRounds(int roundCount, int actionsPerAuthor, int maxLagEditCount) {
    for (int round = 0; round < roundCount; round++) {
      for (Peer author : authors) {
        int editCount = Math.max(1, hub.log.size() - random.nextInt(maxLagEditCount + 1));
        runActions(author, hub.log.subList(0, editCount), actionsPerAuthor);
      }
    }
    return this;
  }

  /**
   * Each author removes the same words offline. Every other one removes so many more that they
   * prune the tombstones of those, so each word has a tombstone or a gap of each author.
   */
  ContendedHistory addEqualRemovals() {
    hub.spliceText("p", 0, 0, "a b ".repeat(200));
    List<Edit> base = List.copyOf(hub.log);
    for (int index = 0; index < authors.size(); index++) {
      Peer author = authors.get(index);
      author.receiveEdits(base);
      for (int count = 0; count < (index % 2 == 0 ? 60 : 150); count++) {
        author.spliceText("p", 2 * count, 2, "");
      }
      hub.receiveEdits(author.log);
    }
    return this;
  }

  private void runActions(Peer author, List<Edit> base, int count) {
    author.receiveEdits(base);
    int firstIndex = author.log.size();
    for (int index = 0; index < count; index++) {
      author.clockMillis = 1000L * ++actionCount;
      runAction(author);
    }
    hub.receiveEdits(author.log.subList(firstIndex, author.log.size()));
  }

  private void runAction(Peer author) {
    switch (shape) {
      case TOKENS -> replaceTokens(author);
      case MARKED_TOKENS -> {
        if (random.nextInt(20) == 0) {
          toggleBold(author);
        }
        replaceTokens(author);
      }
      case LOG_LINES -> appendLine(author);
      case VALUE -> {
        String text = author.getText("p");
        int offset = TEXT.indexOf("50");
        author.spliceText("p", offset, text.indexOf(" Nm") - offset, "" + (100 + actionCount));
      }
      case SPLITS_AND_JOINS -> splitOrJoin(author);
    }
  }

  private void replaceTokens(Peer author) {
    int from = 0;
    int to = 0;
    if (random.nextInt(4) == 0) {
      String text = author.getText("p");
      from = Math.max(0, text.lastIndexOf("[k:", random.nextInt(text.length())));
      to = from;
      for (int count = 0; count < MAX_REMOVED_TOKEN_COUNT && text.startsWith("[k:", to); count++) {
        unerasedTokens.remove(text.substring(to, text.indexOf(' ', to)));
        to = text.indexOf(' ', to) + 1;
      }
    }
    unerasedTokens.add("[k:" + actionCount + "]");
    author.spliceText("p", from, to - from, "[k:" + actionCount + "] ");
  }

  private void toggleBold(Peer author) {
    int length = author.getText("p").length();
    int from = random.nextInt(length);
    int to = random.nextInt(from, length) + 1;
    Id id = author.getId("p");
    author.apply(
        random.nextBoolean()
            ? new Operation.AddMark(id, new Mark(from, to, "bold", Map.of()), null)
            : new Operation.RemoveMark(id, from, to, "bold", null));
  }

  private void appendLine(Peer author) {
    Id last = author.document.getChildren(author.getId("S")).getLast();
    int length = author.document.getNode(last).text().length();
    Id line =
        author
            .commitEdit(List.of(new Operation.SplitText(last, length, null)))
            .getCreated()
            .getFirst();
    author.apply(new Operation.Splice(line, 0, 0, "Frame " + actionCount + " is checked.", null));
  }

  private void splitOrJoin(Peer author) {
    List<Id> children = author.document.getChildren(author.getId("S"));
    int index = random.nextInt(children.size());
    Id id = children.get(index);
    if (index > 0 && children.size() > 2) {
      author.apply(new Operation.JoinText(id, children.get(index - 1)));
    } else {
      String text = author.document.getNode(id).text();
      int offset = text.indexOf(' ', random.nextInt(text.length() + 1)) + 1;
      author.apply(new Operation.SplitText(id, offset, null));
    }
  }
}
