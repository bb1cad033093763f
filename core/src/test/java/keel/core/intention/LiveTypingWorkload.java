package keel.core.intention;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;
import keel.core.Conflict;
import keel.core.Edit;
import keel.core.Id;
import keel.core.NodeContent;
import keel.core.Operation;
import keel.core.document.TextProvenance;
import keel.core.view.CachingView;

/**
 * Authors type a sentence each at one point, key by key, while they receive each other's keys. As
 * in the editor, a key names the revision of a page that may be outdated, a cursor, and the offset
 * after the typist's last character that this page shows.
 */
final class LiveTypingWorkload extends Workload {
  static final String DIGITLESS_CONFLICTS = "conflicts without a digit";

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
    for (TextProvenance.CharacterRun run :
        new TextProvenance(new CachingView(author.document)).listCharacterRuns(node)) {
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
      checkSentencesAreShownOrListed(view);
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
   * Keys that are a minute apart may conflict if a typist has typed a digit. Each sentence is then
   * whole in the result of some choices, and no choice removes the initial text.
   */
  private void checkSentencesAreShownOrListed(View view) {
    List<String> sentences =
        typists.values().stream().map(typist -> typist.sentence).filter(Objects::nonNull).toList();
    if (sentences.stream().noneMatch(Workload::isNumber)) {
      history.addCount(DIGITLESS_CONFLICTS, view.conflicts.size());
    }
    List<String> outcomes = listChoiceOutcomes(view);
    for (String sentence : sentences) {
      if (outcomes.stream().noneMatch(outcome -> outcome.contains(sentence.strip()))) {
        throw new Violation("garbled sentence in every side", sentence);
      }
    }
    for (String outcome : outcomes) {
      if (!outcome.startsWith(prefix) || !outcome.endsWith(suffix)) {
        throw new Violation("side without the initial text", outcome);
      }
    }
  }

  /** Returns the paragraph's text for each combination of sides. */
  private static List<String> listChoiceOutcomes(View view) {
    List<String> outcomes = List.of(view.listNodes("para").getFirst().text());
    List<Conflict> conflicts =
        view.conflicts.stream().sorted(Comparator.comparingInt(Conflict::from)).toList();
    for (Conflict conflict : conflicts.reversed()) {
      List<String> expanded = new ArrayList<>();
      for (String text : outcomes) {
        for (Conflict.Side side : conflict.sides()) {
          expanded.add(
              text.substring(0, conflict.from()) + side.value() + text.substring(conflict.to()));
        }
      }
      outcomes = expanded;
    }
    return outcomes;
  }
}
