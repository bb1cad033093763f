package keel.peer.people;

import com.ibm.icu.lang.UCharacter;
import com.ibm.icu.text.Normalizer2;
import com.ibm.icu.text.SpoofChecker;
import com.ibm.icu.text.UnicodeSet;
import com.ibm.icu.text.UnicodeSetSpanner;
import keel.core.history.Releases;

/** Compares names by their appearance, with the confusable skeletons of Unicode's UTS #39. */
final class PersonNames {
  /** U+2800, the blank braille pattern, has no glyph but is neither ignorable nor a space. */
  private static final UnicodeSetSpanner INVISIBLE_CHARACTERS =
      new UnicodeSetSpanner(
          new UnicodeSet("[[:Default_Ignorable_Code_Point:][:Cf:]\\u2800]").freeze());

  private static final SpoofChecker CHECKER = new SpoofChecker.Builder().build();

  private PersonNames() {}

  /** Returns {@code name} in NFC, with single spaces and without invisible characters. */
  static String normalizeName(String name) {
    return Releases.normalizeName(INVISIBLE_CHARACTERS.deleteFrom(name));
  }

  /**
   * Returns whether two normalized names look alike, apart from letter case. Case is folded both
   * first and last, because some letters are confusable in only one case.
   */
  static boolean areConfusable(String first, String second) {
    return computeFoldedSkeleton(first).equals(computeFoldedSkeleton(second))
        || computeFoldedSkeleton(CHECKER.getSkeleton(first))
            .equals(computeFoldedSkeleton(CHECKER.getSkeleton(second)));
  }

  private static String computeFoldedSkeleton(String name) {
    return UCharacter.foldCase(
        CHECKER.getSkeleton(Normalizer2.getNFKCCasefoldInstance().normalize(name)),
        UCharacter.FOLD_CASE_DEFAULT);
  }
}
