package keel.core.intention;

import java.util.List;
import java.util.random.RandomGenerator;
import keel.core.NodeState;
import keel.core.NodeView;

/** Adds the typing and erasing of whole words, and checks only the conditions of each word. */
final class TypedConditionWorkload extends ConditionWorkload {
  @Override
  void editRandomly(Author author, RandomGenerator random) {
    List<NodeView> steps =
        author.view.listNodes("para").stream()
            .filter(step -> step.state() == NodeState.LIVE)
            .toList();
    if (steps.isEmpty() || random.nextInt(3) > 0) {
      super.editRandomly(author, random);
      return;
    }
    NodeView step = pickElement(steps, random);
    List<String> words = View.splitWords(step.text());
    int index = random.nextInt(words.size() + 1);
    int offset =
        index == words.size() ? step.text().length() : step.text().indexOf(words.get(index));
    if (index + 1 < words.size() && random.nextInt(4) == 0) {
      int length = step.text().indexOf(words.get(index + 1)) - offset;
      replaceText(author, step.id(), offset, length, "", /* isKeyByKey= */ false);
    } else {
      replaceText(author, step.id(), offset, 0, createWord(false) + " ", random.nextBoolean());
    }
  }

  @Override
  void checkView(View view) {
    checkConditions(view);
  }
}
