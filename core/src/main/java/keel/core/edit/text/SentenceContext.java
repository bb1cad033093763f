package keel.core.edit.text;

import java.util.List;
import keel.core.state.Inverse;
import keel.core.text.Sentences;
import keel.core.text.Words;

/** The rest of the sentence on each side of a range. */
public record SentenceContext(String before, String after) {
  /** Equals no computed hash. It stands for a sentence that its edit's author did not see. */
  public static final int UNSEEN_HASH = 1;

  static SentenceContext of(CharSequence text, int from, int to) {
    return new SentenceContext(readBefore(text, from), readAfter(text, to));
  }

  static String readBefore(CharSequence text, int offset) {
    return text.subSequence(Sentences.findStart(text, offset), offset).toString();
  }

  static String readAfter(CharSequence text, int offset) {
    return text.subSequence(offset, Sentences.findEnd(text, offset)).toString();
  }

  public int computeHash() {
    return Math.floorMod((before + '\uffff' + after).hashCode(), Integer.MAX_VALUE - UNSEEN_HASH)
        + UNSEEN_HASH
        + 1;
  }

  /**
   * Returns false if the undo of {@code splice} here would give a sentence with a digit, whose rest
   * is not as the splice left it.
   */
  boolean allowsUndo(Inverse.RevertSplice splice) {
    String restored = splice.removed().getCharacters();
    if (!Words.hasDigit(before + restored + after)
        || (restored.isEmpty() && liesBetweenSentences())) {
      return true;
    }
    if (splice.sentenceHash() != 0) {
      return splice.sentenceHash() == computeHash();
    }
    // An inverse of an earlier format has only the adjacent words, or those of its quantity.
    return splice.before() == null
        || splice.after() == null
        || ((before.endsWith(splice.before()) || splice.before().endsWith(before))
            && (after.startsWith(splice.after()) || splice.after().startsWith(after)));
  }

  private boolean liesBetweenSentences() {
    List<String> left = Words.split(before);
    List<String> right = Words.split(after);
    return !left.isEmpty()
        && Sentences.endsWithStop(left.getLast())
        && (right.isEmpty() || Sentences.isBoundary(left.getLast(), right.getFirst()));
  }
}
