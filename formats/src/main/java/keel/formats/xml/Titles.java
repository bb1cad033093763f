package keel.formats.xml;

import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import keel.core.Mark;

/** Relates a title element to the label that it stands for. */
public final class Titles {
  /** The element that a label is written as, unless a node with {@link Reserved#LABEL} exists. */
  public static final String DEFAULT_NAME = "title";

  /** How many metadata elements may lie between a node and its title. */
  public static final int MAX_WRAPPER_DEPTH = 4;

  private static final Set<String> WRAPPER_NAMES =
      Stream.of(Vocabulary.values())
          .flatMap(vocabulary -> vocabulary.titleWrappers.stream())
          .collect(Collectors.toUnmodifiableSet());

  private static final Set<String> TITLE_NAMES =
      Stream.of(Vocabulary.values())
          .flatMap(vocabulary -> vocabulary.titles.stream())
          .collect(Collectors.toUnmodifiableSet());

  private Titles() {}

  public static boolean isTitle(String name) {
    return TITLE_NAMES.contains(name);
  }

  /** Returns whether a title within an element {@code name} is that of the element's parent. */
  public static boolean isWrapper(String name) {
    return WRAPPER_NAMES.contains(name);
  }

  public static String computeLabel(String titleText) {
    return Whitespace.normalizeText(titleText.replace(String.valueOf(Mark.OBJECT_CHARACTER), ""));
  }
}
