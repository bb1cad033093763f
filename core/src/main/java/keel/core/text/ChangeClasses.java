package keel.core.text;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one of each class of {@linkplain Change#isEquivalentTo equivalent} changes. A contended
 * hunk has thousands of changes, but few classes.
 */
final class ChangeClasses {
  private final BinaryOperator<Change> selector;
  private final Map<@Nullable BitSet, Change> authored = new HashMap<>();
  private final Map<@Nullable BitSet, Change> merged = new HashMap<>();

  /** {@code selector} returns the one to keep of the kept change and a new one. */
  ChangeClasses(BinaryOperator<Change> selector) {
    this.selector = selector;
  }

  /** Returns any one change of each class in {@code cells}. */
  static List<Change> listClasses(List<Cell> cells) {
    ChangeClasses classes = new ChangeClasses((kept, _) -> kept);
    Cell.listHistories(cells).forEach(history -> classes.addChanges(history.listChangeClasses()));
    return classes.listChanges();
  }

  /** Returns any one change of each class in {@code changes}. */
  static List<Change> selectClasses(List<Change> changes) {
    ChangeClasses classes = new ChangeClasses((kept, _) -> kept);
    classes.addChanges(changes);
    return classes.listChanges();
  }

  void addChanges(List<Change> changes) {
    for (int index = 0; index < changes.size(); index++) {
      addChange(changes.get(index));
    }
  }

  private void addChange(Change change) {
    (change.isAuthored() ? authored : merged).merge(change.seenBy(), change, selector);
  }

  List<Change> listChanges() {
    List<Change> changes = new ArrayList<>(authored.values());
    changes.addAll(merged.values());
    return changes;
  }
}
