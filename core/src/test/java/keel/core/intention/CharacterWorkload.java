package keel.core.intention;

import java.util.List;
import java.util.random.RandomGenerator;
import keel.core.NodeContent;
import keel.core.NodeView;

/** Typing, splits and joins at any offset, also inside words and numbers. */
final class CharacterWorkload extends ParagraphWorkload {
  private static final String KEYS = "0123456789klmnopq.     ";

  static String createKeys(int count, RandomGenerator random) {
    StringBuilder keys = new StringBuilder();
    random.ints(count, 0, KEYS.length()).forEach(index -> keys.append(KEYS.charAt(index)));
    return keys.toString();
  }

  @Override
  NodeContent createManual(RandomGenerator random) {
    return createParent(
        "section",
        List.of(createParagraph("Use 4 12 mm bolts"), createParagraph("to 50 Nm"))
            .subList(random.nextInt(2), 2));
  }

  @Override
  void editRandomly(Author author, RandomGenerator random) {
    NodeView paragraph = pickElement(author.view.listNodes("para"), random);
    int length = paragraph.text().length();
    int offset = random.nextInt(length + 1);
    switch (random.nextInt(10)) {
      case 0 -> splitParagraph(author, paragraph, offset);
      case 1 -> joinParagraph(author, paragraph);
      default -> {
        int deleteCount = Math.min(length - offset, pickElement(List.of(0, 0, 1, 2, 5), random));
        String insert = createKeys(random.nextInt(deleteCount == 0 ? 1 : 0, 4), random);
        replaceText(author, paragraph.id(), offset, deleteCount, insert, random.nextBoolean());
      }
    }
  }

  @Override
  void checkView(View view) {
    TextRules.checkWordsAreAuthored(history, view);
  }
}
