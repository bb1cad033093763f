package keel.core.table;

import java.util.List;
import java.util.stream.Stream;
import keel.core.Operation;

/**
 * The operations of one table command.
 *
 * @param pins make entries name the columns that they are in, which changes no grid. They must not
 *     be undone with the command, because later edits rely on them. They are in reverse document
 *     order, so the grid is also unchanged after any prefix
 * @param changes the command itself, which follows the pins
 */
public record TablePlan(List<Operation> pins, List<Operation> changes) {
  static TablePlan createUnpinned(Operation change) {
    return new TablePlan(List.of(), List.of(change));
  }

  /** Returns the plan as one edit, for a caller that never undoes it. */
  public List<Operation> listOperations() {
    return Stream.concat(pins.stream(), changes.stream()).toList();
  }
}
