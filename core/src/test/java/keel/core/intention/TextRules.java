package keel.core.intention;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The rule of P7 that holds for the text of every workload. */
final class TextRules {
  private TextRules() {}

  /** Each word, shown or in a conflict's side, was whole in a view that an author wrote. */
  static void checkWordsAreAuthored(History history, View view) {
    checkWordsAreAuthored(history, view, List.of());
  }

  /**
   * As above, where authors also wrote {@code hiddenWords} in versions that they were not shown.
   */
  static void checkWordsAreAuthored(History history, View view, List<String> hiddenWords) {
    Set<String> authored = new HashSet<>(history.getInitialView().words);
    authored.addAll(hiddenWords);
    for (Action action : history.listActions(view)) {
      if (action.kind() != Action.Kind.UNDO) {
        authored.addAll(action.after().words);
      }
    }
    for (String word : view.words) {
      if (!authored.contains(word)) {
        throw new Violation("invented word", word);
      }
    }
    authored.addAll(history.separatedWords);
    for (String word : view.listSideWords()) {
      if (!authored.contains(word)) {
        throw new Violation("invented word in a side", word);
      }
    }
  }
}
