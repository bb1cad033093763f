package keel.core.intention;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import keel.core.Conflict;
import keel.core.NodeContent;

/** Two authors each replace one range of words while apart, so the exact result is known. */
final class ReplacementWorkload extends Workload {
  /** A word and its space. */
  private static final int STRIDE = 4;

  /** Replaces the words from index {@code from} to before {@code to}. */
  private record Replacement(int from, int to, List<String> words) {}

  private final List<Replacement> replacements = new ArrayList<>();
  private final double numberRate;
  private List<String> base;

  /** With a digit, any two different replacements conflict, so few merges are clean. */
  ReplacementWorkload(double numberRate) {
    this.numberRate = numberRate;
  }

  @Override
  NodeContent createManual(RandomGenerator random) {
    base = createWords(random.nextInt(2, 10), numberRate, random);
    return createParent("section", List.of(createParagraph(applyReplacements(List.of()))));
  }

  @Override
  double getDeliveryRate() {
    return 0;
  }

  @Override
  boolean hasUndo() {
    return false;
  }

  @Override
  void editRandomly(Author author, RandomGenerator random) {
    if (!author.actions.isEmpty() || replacements.size() == 2) {
      return;
    }
    int from = random.nextInt(base.size());
    Replacement replacement =
        !replacements.isEmpty() && random.nextInt(6) == 0
            ? replacements.getFirst()
            : new Replacement(
                from,
                Math.min(base.size(), from + random.nextInt(1, 4)),
                createWords(random.nextInt(1, 4), numberRate, random));
    replacements.add(replacement);
    String retypedSpace = random.nextBoolean() ? " " : "";
    replaceText(
        author,
        author.view.listNodes("para").getFirst().id(),
        STRIDE * replacement.from(),
        STRIDE * (replacement.to() - replacement.from()) - 1 + retypedSpace.length(),
        String.join(" ", replacement.words()) + retypedSpace,
        random.nextBoolean());
  }

  @Override
  void checkView(View view) {
    TextRules.checkWordsAreAuthored(history, view);
  }

  @Override
  void checkResult(View view) {
    if (replacements.size() < 2) {
      return;
    }
    replacements.sort(Comparator.comparingInt(Replacement::from));
    Replacement first = replacements.getFirst();
    Replacement second = replacements.getLast();
    String text = view.listNodes("para").getFirst().text();
    boolean needsConflict =
        !first.equals(second)
            && (second.from() < first.to()
                || replacements.stream()
                    .anyMatch(each -> isNumber(applyReplacements(List.of(each)))));
    if (view.conflicts.isEmpty() && !needsConflict) {
      checkEqual("clean merge", applyReplacements(replacements.stream().distinct().toList()), text);
      history.addCount("combined replacements", first.equals(second) ? 0 : 1);
      return;
    }
    if (!needsConflict && (first.equals(second) || second.from() > first.to())) {
      history.addCount(IntentionChecker.NEEDLESS_CONFLICTS, view.conflicts.size());
    }
    checkEqual("conflict count", 1, view.conflicts.size());
    Conflict conflict = view.conflicts.getFirst();
    checkEqual(
        "shown side",
        text.substring(conflict.from(), conflict.to()),
        conflict.sides().getFirst().value());
    Set<String> outcomes =
        conflict.sides().stream()
            .map(
                side ->
                    text.substring(0, conflict.from())
                        + side.value()
                        + text.substring(conflict.to()))
            .collect(Collectors.toSet());
    checkEqual(
        "whole sides",
        replacements.stream()
            .map(each -> applyReplacements(List.of(each)))
            .collect(Collectors.toSet()),
        outcomes);
  }

  private String applyReplacements(List<Replacement> ascending) {
    List<String> words = new ArrayList<>(base);
    for (Replacement replacement : ascending.reversed()) {
      words.subList(replacement.from(), replacement.to()).clear();
      words.addAll(replacement.from(), replacement.words());
    }
    return String.join(" ", words) + " ";
  }
}
