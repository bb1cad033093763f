package keel.core.intention;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import keel.core.Conflict;
import keel.core.NodeView;

/**
 * P1 and P7 for texts of unique tokens: each typed token that nobody erased is shown once or is in
 * a side, and each word was whole in a text that an author wrote.
 */
final class TokenRules {
  /**
   * What one action means.
   *
   * @param words the words that its author saw whole as its result
   * @param restored the erased tokens that may be shown again after it
   */
  private record Intent(
      List<String> words, Set<String> typed, Set<String> erased, Set<String> restored) {}

  /** Flags a side that lacks pruned characters, and whose words may therefore be fragments. */
  static final String UNKNOWN_TEXT = "[…]";

  private final Function<String, List<String>> tokenizer;
  private final Function<View, List<Conflict>> conflictReader;
  private final Map<Integer, Intent> intentsByAction = new HashMap<>();

  /** The tokens that a splice erased, by the index of its action. */
  private final Map<Integer, Set<String>> erasuresByAction = new HashMap<>();

  /**
   * The tokens that a resolution typed again, as their own characters were in another paragraph.
   */
  private final Set<String> retypedTokens = new HashSet<>();

  TokenRules(
      Function<String, List<String>> tokenizer, Function<View, List<Conflict>> conflictReader) {
    this.conflictReader = conflictReader;
    this.tokenizer = tokenizer;
  }

  /** Records that the client of {@code action} changed the text {@code before} to {@code after}. */
  void recordSplice(Action action, String before, String after) {
    Set<String> erased = subtract(findTokens(Stream.of(before)), findTokens(Stream.of(after)));
    Set<String> typed = subtract(findTokens(Stream.of(after)), findTokens(Stream.of(before)));
    erasuresByAction.put(action.index(), erased);
    intentsByAction.put(
        action.index(),
        new Intent(View.splitWords(after), typed, erased, findSideTokens(action.before())));
  }

  void recordResolution(Action action, Conflict conflict, int sideIndex) {
    String chosen = conflict.sides().get(sideIndex).value().replace('\u2029', ' ');
    Set<String> kept = findTokens(Stream.of(chosen));
    Set<String> erased = subtract(findTokens(streamSides(List.of(conflict))), kept);
    intentsByAction.put(
        action.index(),
        new Intent(View.splitWords(chosen), kept, erased, findSideTokens(action.before())));
  }

  /** Like any text that an author types a second time, {@code text} may then be shown twice. */
  void recordRetyping(String text) {
    retypedTokens.addAll(tokenizer.apply(text));
  }

  void checkView(History history, View view) {
    Set<String> authored = new HashSet<>(history.getInitialView().words);
    Set<String> typed = findShownTokens(history.getInitialView());
    Set<String> erased = new HashSet<>();
    Set<String> spliced = new HashSet<>();
    Set<String> sideTokens = findSideTokens(view);
    Set<String> restored = new HashSet<>(sideTokens);
    for (Action action : history.listActions(view)) {
      Intent intent = getIntent(action);
      authored.addAll(intent.words);
      typed.addAll(intent.typed);
      erased.addAll(intent.erased);
      restored.addAll(intent.restored);
      spliced.addAll(erasuresByAction.getOrDefault(action.index(), Set.of()));
    }
    checkNone("invented word", subtract(new HashSet<>(view.words), authored));
    authored.addAll(history.separatedWords);
    Set<String> sideWords = new HashSet<>();
    streamSides(conflictReader.apply(view))
        .filter(side -> !side.contains(UNKNOWN_TEXT))
        .forEach(side -> sideWords.addAll(View.splitWords(side)));
    checkNone("invented word in a side", subtract(sideWords, authored));
    Set<String> present = findShownTokens(view);
    present.addAll(sideTokens);
    checkNone("lost token", subtract(subtract(typed, erased), present));
    Set<String> visible = new HashSet<>();
    List<String> duplicates = new ArrayList<>(tokenizer.apply(String.join(" ", view.words)));
    duplicates.removeIf(token -> visible.add(token) || retypedTokens.contains(token));
    checkNone("doubled token", Set.copyOf(duplicates));
    visible.retainAll(spliced);
    checkNone("revived token", subtract(visible, restored));
  }

  private Intent getIntent(Action action) {
    Intent intent = intentsByAction.get(action.index());
    if (intent == null) {
      intent = deriveIntent(action);
      intentsByAction.put(action.index(), intent);
    }
    return intent;
  }

  /** An undo writes no word, and exchanges what its action typed and erased. */
  private Intent deriveIntent(Action action) {
    Set<String> restored = findSideTokens(action.before());
    if (action.undone() == null) {
      return new Intent(action.after().words, Set.of(), Set.of(), restored);
    }
    Intent undone = getIntent(action.undone());
    restored.addAll(
        subtract(
            findShownTokens(action.undone().before()), findShownTokens(action.undone().after())));
    Set<String> typed = undone.erased;
    Set<String> erased =
        subtract(findShownTokens(action.before()), findShownTokens(action.after()));
    erased.addAll(undone.typed);
    return new Intent(List.of(), typed, erased, restored);
  }

  /** Includes the memory area. */
  private Set<String> findShownTokens(View view) {
    return findTokens(
        Stream.concat(view.nodes.values().stream(), view.deletedNodes.values().stream())
            .map(NodeView::text));
  }

  private Set<String> findSideTokens(View view) {
    return findTokens(streamSides(conflictReader.apply(view)));
  }

  private Set<String> findTokens(Stream<String> texts) {
    Set<String> tokens = new HashSet<>();
    texts.map(tokenizer).forEach(tokens::addAll);
    return tokens;
  }

  private static Stream<String> streamSides(List<Conflict> conflicts) {
    return conflicts.stream()
        .filter(conflict -> conflict.kind() == Conflict.Kind.CONCURRENT_TEXT)
        .flatMap(conflict -> conflict.sides().stream())
        .map(side -> side.value().replace('\u2029', ' '));
  }

  private static Set<String> subtract(Set<String> minuend, Set<String> subtrahend) {
    Set<String> difference = new HashSet<>(minuend);
    difference.removeIf(subtrahend::contains);
    return difference;
  }

  private static void checkNone(String rule, Set<String> violations) {
    if (!violations.isEmpty()) {
      throw new Violation(rule, violations.stream().sorted().toList().toString());
    }
  }
}
