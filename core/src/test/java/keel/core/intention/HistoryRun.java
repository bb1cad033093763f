package keel.core.intention;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import keel.core.Conflict;

/**
 * Generates and checks the history of one seed. Each step has its own random numbers, so a failing
 * history can be minimized by omitting steps.
 */
final class HistoryRun {
  final History history;
  final int stepCount;

  /**
   * The first violation, or null. The run continues after it, so that its counters are complete.
   */
  Violation violation;

  private final Workload workload;
  private final List<Author> authors = new ArrayList<>();

  /** Authors who made one action and its undo, and whose edits nobody else receives. */
  private final List<Author> undoers = new ArrayList<>();

  private String trace;

  HistoryRun(Workload workload, ClockMode clockMode, long seed, BitSet omittedSteps) {
    this.workload = workload;
    SplittableRandom random = new SplittableRandom(seed);
    history = new History(workload.createManual(random), clockMode);
    workload.history = history;
    for (int count = random.nextInt(2, workload.getMaxAuthorCount() + 1);
        authors.size() < count; ) {
      authors.add(history.addAuthor(Character.toString('A' + authors.size()), random));
    }
    authors.forEach(workload::addAuthor);
    stepCount = random.nextInt(4, workload.getMaxStepCount() + 1);
    for (int step = 0; step < stepCount; step++) {
      RandomGenerator stepRandom = random.split();
      if (!omittedSteps.get(step)) {
        recordViolation(() -> runStep(stepRandom));
      }
    }
    recordViolation(this::mergeAll);
    undoers.forEach(undoer -> recordViolation(() -> checkUndoIsInvisible(undoer)));
  }

  /** Returns the violation and the events up to it. */
  String describeFailure() {
    return violation.getMessage() + "\n" + trace;
  }

  private void runStep(RandomGenerator random) {
    Author author = Workload.pickElement(authors, random);
    if (random.nextDouble() < workload.getDeliveryRate()) {
      List<Author> others = authors.stream().filter(other -> !other.equals(author)).toList();
      int maxCount = random.nextBoolean() ? random.nextInt(1, 4) : Integer.MAX_VALUE;
      deliverActions(Workload.pickElement(others, random), author, maxCount);
      return;
    }
    int choice = workload.hasUndo() ? random.nextInt(14) : -1;
    if (choice == 0) {
      addUndoer(author, random);
    } else if (choice == 1 && !author.undoStack.isEmpty()) {
      undoAction(author, author.undoStack.getLast());
    } else if (choice == 2 && !author.undoStack.isEmpty()) {
      undoAction(author, Workload.pickElement(author.undoStack, random));
    } else {
      workload.editRandomly(author, random);
      workload.checkView(author.view);
    }
  }

  private void undoAction(Author author, Action action) {
    boolean isImmediate = author.actions.equals(action.after().actions);
    Action undo = history.undoAction(author, action);
    // Redoing a join whose target is no longer adjacent would reorder text, so it is skipped.
    // So is the undo of a stale edit whose range others had split or joined.
    boolean isSkipped =
        (workload.isStale(action)
                || (action.kind() == Action.Kind.UNDO
                    && action.getOriginal().kind() == Action.Kind.JOIN))
            && !author.document.listSkippedNodes(undo.edits().getLast().getId()).isEmpty();
    if (isImmediate && !isSkipped) {
      Workload.checkEqual(
          "immediate undo of " + action.kind(),
          history.renderView(action.before()),
          history.renderView(author.view));
    }
    new UndoRules(history, undo).checkAll();
    workload.checkUndo(undo);
    workload.checkView(author.view);
  }

  private void addUndoer(Author source, RandomGenerator random) {
    Author undoer = history.addAuthor("U" + undoers.size(), random);
    history.deliverActions(source, undoer, Integer.MAX_VALUE);
    workload.editRandomly(undoer, random);
    if (!undoer.undoStack.isEmpty()) {
      undoAction(undoer, undoer.undoStack.getLast());
      undoers.add(undoer);
    }
  }

  /** An action and its undo change no concurrent edit's result, or else a conflict says so. */
  private void checkUndoIsInvisible(Author undoer) {
    View expected = authors.getFirst().view;
    Action action = history.listActions(undoer.view).getLast().getOriginal();
    history.deliverActions(authors.getFirst(), undoer, Integer.MAX_VALUE);
    if (countTextConflicts(undoer.view) < countTextConflicts(expected)) {
      // The undoer's version can be the common base that lets two texts merge cleanly.
      workload.checkView(undoer.view);
      history.addCount("undos that close a text conflict", 1);
    } else if (expected.conflicts.containsAll(undoer.view.conflicts)) {
      Workload.checkEqual(
          "visible undo of " + action.kind(),
          history.renderView(expected),
          history.renderView(undoer.view));
    } else if (!history.renderView(expected).equals(history.renderView(undoer.view))) {
      history.addCount("listed visible undos of " + action.kind(), 1);
    }
    history.addCount("isolated undos", 1);
  }

  private static long countTextConflicts(View view) {
    return view.conflicts.stream()
        .filter(each -> each.kind() == Conflict.Kind.CONCURRENT_TEXT)
        .count();
  }

  private void mergeAll() {
    authors.forEach(workload::finishEditing);
    Author first = authors.getFirst();
    authors.forEach(source -> deliverActions(source, first, Integer.MAX_VALUE));
    for (Author target : authors) {
      history.deliverActions(first, target, Integer.MAX_VALUE);
      Workload.checkEqual(
          "convergence",
          List.of(List.copyOf(first.view.nodes.values()), first.view.conflicts),
          List.of(List.copyOf(target.view.nodes.values()), target.view.conflicts));
    }
    history.addCount("conflicts", first.view.conflicts.size());
    workload.checkResult(first.view);
  }

  private void deliverActions(Author source, Author target, int maxCount) {
    if (history.deliverActions(source, target, maxCount)) {
      recordViolation(() -> workload.checkView(target.view));
    }
  }

  private void recordViolation(Runnable step) {
    try {
      step.run();
    } catch (RuntimeException failure) {
      if (violation == null) {
        violation =
            failure instanceof Violation known
                ? known
                : new Violation(
                    failure.getClass().getSimpleName(),
                    failure.getMessage()
                        + " at "
                        + List.of(failure.getStackTrace()).stream()
                            .filter(frame -> frame.getClassName().startsWith("keel."))
                            .limit(8)
                            .toList());
        trace = history.renderTrace();
      }
    }
  }
}
