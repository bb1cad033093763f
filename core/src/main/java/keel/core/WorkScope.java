package keel.core;

import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets a caller end the long reads of its own thread. Those report their progress here, at points
 * where an exception changes no document. Outside a scope, no read is ended.
 */
public final class WorkScope {

  private static final ScopedValue<WorkScope> CURRENT = ScopedValue.newInstance();

  private final BooleanSupplier isCancelled;
  private long mergeWorkLimit;
  private long mergeWork;

  private WorkScope(BooleanSupplier isCancelled, long mergeWorkLimit) {
    this.isCancelled = isCancelled;
    this.mergeWorkLimit = mergeWorkLimit;
  }

  /** Throws {@link ReadCancelledException} soon after {@code isCancelled} has become true. */
  public static <T extends @Nullable Object> T callCancellable(
      BooleanSupplier isCancelled, Supplier<T> task) {
    return new WorkScope(isCancelled, Long.MAX_VALUE).callTask(task);
  }

  /**
   * Throws {@link MergeLimitException} once the text merges of {@code task} have exceeded {@code
   * mergeWorkLimit}, in the units of {@link #addMergeWork}.
   */
  public static <T extends @Nullable Object> T callWithMergeLimit(
      long mergeWorkLimit, Supplier<T> task) {
    return new WorkScope(() -> false, mergeWorkLimit).callTask(task);
  }

  /** Runs {@code task} to its end, whatever the present scope. */
  public static <T extends @Nullable Object> T callUnlimited(Supplier<T> task) {
    return callWithMergeLimit(Long.MAX_VALUE, task);
  }

  /** As {@link #callUnlimited}, for a task without a result. */
  public static void runUnlimited(Runnable task) {
    ScopedValue.where(CURRENT, new WorkScope(() -> false, Long.MAX_VALUE)).run(task);
  }

  /** Ends the merge limit of the present scope, whose task can no longer be repeated. */
  public static void removeMergeLimit() {
    if (CURRENT.isBound()) {
      CURRENT.get().mergeWorkLimit = Long.MAX_VALUE;
    }
  }

  public static void checkCancellation() {
    if (CURRENT.isBound() && CURRENT.get().isCancelled.getAsBoolean()) {
      throw new ReadCancelledException();
    }
  }

  /**
   * Counts work of a text merge. A unit takes about 20 ns; the count is the same on all computers.
   */
  public static void addMergeWork(long unitCount) {
    if (CURRENT.isBound()) {
      checkCancellation();
      WorkScope scope = CURRENT.get();
      scope.mergeWork += unitCount;
      if (scope.mergeWork > scope.mergeWorkLimit) {
        throw new MergeLimitException(null);
      }
    }
  }

  /** Returns the sum of {@link #addMergeWork} in the present scope; 0 outside a scope. */
  public static long getMergeWork() {
    return CURRENT.isBound() ? CURRENT.get().mergeWork : 0;
  }

  private <T extends @Nullable Object> T callTask(Supplier<T> task) {
    return ScopedValue.where(CURRENT, this).call(task::get);
  }
}
