package keel.pdf;

import org.apache.fop.text.linebreak.LineBreakStatus;

/**
 * Measures the text since the last position at which a line may wrap: after a space, or before an
 * ideograph or kana. It asks FOP's own line breaker, so that both agree on those positions.
 */
final class WordWidth {
  private final LineBreakStatus lineBreaker = new LineBreakStatus();
  private double width;
  private boolean followsSpace;
  private boolean needsExplicitBreak;

  /** Returns the width of the word that now ends in {@code codePoint}, which is in the BMP. */
  double addCharacter(int codePoint, double advance) {
    byte action = lineBreaker.nextChar((char) codePoint);
    boolean isBreak =
        action == LineBreakStatus.DIRECT_BREAK || action == LineBreakStatus.INDIRECT_BREAK;
    boolean isSpace = codePoint <= ' ';
    needsExplicitBreak = followsSpace && !isSpace && !isBreak;
    followsSpace = codePoint == ' ';
    boolean isIdeograph =
        Character.isIdeographic(codePoint) || (codePoint >= 0x3041 && codePoint <= 0x30FA);
    width = isSpace ? 0 : (isIdeograph && isBreak ? 0 : width) + advance;
    return width;
  }

  /**
   * Returns whether FOP would not wrap at the space before the last character, as in "Min .002".
   */
  boolean needsExplicitBreak() {
    return needsExplicitBreak;
  }

  void restartWord(double firstAdvance) {
    width = firstAdvance;
  }
}
