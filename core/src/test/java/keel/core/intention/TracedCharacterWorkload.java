package keel.core.intention;

import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import keel.core.NodeContent;

/** Edits at any offset, also inside words and numbers. Each letter is a token. */
final class TracedCharacterWorkload extends TracedTextWorkload {
  /** The first code point that needs a surrogate pair, of a block of 42,000 letters. */
  static final int FIRST_SUPPLEMENTARY_LETTER = 0x20000;

  private int previousLetter;

  TracedCharacterWorkload(int firstLetter) {
    previousLetter = firstLetter - 1;
  }

  @Override
  NodeContent createManual(RandomGenerator random) {
    return createParent(
        "section",
        Stream.generate(() -> createParagraph(createKeys(10, random)))
            .limit(random.nextInt(1, 4))
            .toList());
  }

  @Override
  List<String> listTokens(String text) {
    return text.codePoints().filter(Character::isLetter).mapToObj(Character::toString).toList();
  }

  @Override
  Splice planSplice(String text, RandomGenerator random) {
    int offset = pickSplitOffset(text, random);
    int deleteCount =
        Math.min(
            countCodePoints(text.substring(offset)), pickElement(List.of(0, 0, 1, 2, 5), random));
    return new Splice(
        offset,
        text.offsetByCodePoints(offset, deleteCount) - offset,
        createKeys(random.nextInt(deleteCount == 0 ? 1 : 0, 4), random));
  }

  @Override
  int pickSplitOffset(String text, RandomGenerator random) {
    return text.offsetByCodePoints(0, random.nextInt(countCodePoints(text) + 1));
  }

  @Override
  boolean isJoinTarget(String text) {
    return true;
  }

  private String createKeys(int count, RandomGenerator random) {
    StringBuilder keys = new StringBuilder();
    for (int index = 0; index < count; index++) {
      int choice = random.nextInt(8);
      keys.appendCodePoint(
          choice < 2 ? ' ' : choice == 2 ? '0' + random.nextInt(10) : createLetter());
    }
    return keys.toString();
  }

  private int createLetter() {
    do {
      previousLetter++;
    } while (!Character.isLetter(previousLetter));
    return previousLetter;
  }
}
