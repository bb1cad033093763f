package keel.core.intention;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;
import keel.core.Edit;
import keel.core.Id;
import keel.core.NodeContent;
import keel.core.Operation;
import keel.core.document.CachingView;
import keel.core.document.TextComposition;

/**
 * Authors type a sentence each at one point, key by key, while they receive each other's keys. As
 * in the editor, a key names the revision of a page that may be outdated, a cursor, and the offset
 * after the typist's last character that this page shows.
 */
final class LiveTypingWorkload extends Workload {
  private record Page(String revision, List<Id> characters) {}

  private static final class Typist {
    final List<Id> typed = new ArrayList<>();
    String sentence;
    Page page;
  }

  private final Map<Author, Typist> typists = new LinkedHashMap<>();
  private String prefix;
  private String suffix;

  @Override
  NodeContent createManual(RandomGenerator random) {
    prefix = pickElement(List.of("", "Drain it.", "Drain it. "), random);
    suffix = random.nextBoolean() ? "" : prefix.endsWith(".") ? " Refill it." : "Refill it.";
    return createParent("section", List.of(createParagraph(prefix + suffix)));
  }

  @Override
  void addAuthor(Author author) {
    typists.put(author, new Typist());
    typists.get(author).page = readPage(author);
  }

  @Override
  boolean hasUndo() {
    return false;
  }

  @Override
  void editRandomly(Author author, RandomGenerator random) {
    Typist typist = typists.get(author);
    if (typist.sentence == null) {
      // Two numbers at the start of a paragraph compete.
      String words =
          (prefix.isEmpty() ? createWord(false) + " " : "")
              + String.join(" ", createWords(4, 0.3, random))
              + ".";
      typist.sentence = prefix.endsWith(".") ? " " + words : words + " ";
    }
    if (random.nextBoolean()) {
      typist.page = readPage(author);
    }
    typeKeys(author, random.nextInt(1, 5));
  }

  @Override
  void finishEditing(Author author) {
    if (typists.get(author).sentence != null) {
      typeKeys(author, typists.get(author).sentence.length());
    }
  }

  private void typeKeys(Author author, int count) {
    Typist typist = typists.get(author);
    Id node = author.view.listNodes("para").getFirst().id();
    int end = Math.min(typist.sentence.length(), typist.typed.size() + count);
    for (int index = typist.typed.size(); index < end; index++) {
      String key = typist.sentence.substring(index, index + 1);
      int offset =
          typist.typed.reversed().stream()
              .map(id -> typist.page.characters.lastIndexOf(id) + 1)
              .filter(each -> each > 0)
              .findFirst()
              .orElse(prefix.length());
      Operation splice =
          new Operation.Splice(node, offset, 0, key, typist.page.revision, author.name);
      Edit edit =
          history
              .perform(author, Action.Kind.TYPE, node, "'" + key + "'", splice)
              .edits()
              .getFirst();
      typist.typed.add(new Id(edit.site(), edit.firstCounter()));
      typist.page = readPage(author);
    }
  }

  private static Page readPage(Author author) {
    Id node = author.view.listNodes("para").getFirst().id();
    List<Id> characters = new ArrayList<>();
    for (TextComposition.CharacterRun run :
        new TextComposition(new CachingView(author.document)).listCharacterRuns(node)) {
      for (int index = 0; index < run.length(); index++) {
        characters.add(run.site() == 0 ? node : new Id(run.site(), Math.abs(run.start() + index)));
      }
    }
    return new Page(author.document.getRevision(node), characters);
  }

  /** A typist has also seen their own text without the keys that had not reached their page. */
  @Override
  void checkView(View view) {
    List<String> ownWords = new ArrayList<>();
    for (Typist typist : typists.values()) {
      for (int count = 1; count <= typist.typed.size(); count++) {
        ownWords.addAll(View.splitWords(prefix + typist.sentence.substring(0, count) + suffix));
      }
    }
    history.listActions(view).forEach(action -> ownWords.addAll(action.after().listSideWords()));
    TextRules.checkWordsAreAuthored(history, view, ownWords);
  }

  @Override
  void checkResult(View view) {
    if (history.clockMode == ClockMode.OFFLINE && !view.conflicts.isEmpty()) {
      checkWordsAreShownOrListed(view);
      return;
    }
    String text = " " + String.join(" ", view.words) + " ";
    String rest = text;
    for (Typist typist : typists.values()) {
      if (typist.sentence != null) {
        String sentence = " " + typist.sentence.strip() + " ";
        if (!text.contains(sentence)) {
          throw new Violation("garbled sentence", sentence);
        }
        history.addCount("typed sentences", 1);
        rest = rest.replace(sentence, " ");
      }
    }
    checkEqual("other text", (prefix + suffix).strip(), rest.strip());
    history.addCount(IntentionChecker.NEEDLESS_CONFLICTS, view.conflicts.size());
  }

  /**
   * Keys that are a minute apart may conflict beside a number. A side is its typist's whole
   * version, in which a word adjoins another typist's until one of them has typed the space.
   */
  private void checkWordsAreShownOrListed(View view) {
    String text = String.join(" ", view.words) + " " + String.join(" ", view.listSideWords());
    for (Typist typist : typists.values()) {
      for (String word : View.splitWords(Objects.requireNonNullElse(typist.sentence, ""))) {
        if (!text.contains(word)) {
          throw new Violation("lost word", word);
        }
      }
    }
  }
}
