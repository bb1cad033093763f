package keel.storage.replica;

import java.util.ArrayDeque;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import keel.core.Difference;
import keel.storage.DifferenceCursor;
import keel.storage.StorageEnvironment;
import keel.storage.archive.DifferenceReader;
import keel.storage.task.Tasks;
import org.jspecify.annotations.Nullable;

/**
 * Reads the steps of a difference in order, and composes several of them on different workers.
 * Composing takes several times as long as reading. Used on the owner thread.
 */
final class ComposingCursor implements DifferenceCursor {
  /** Also bounds the work that is lost when the receiver cancels its request. */
  private static final int MAX_STEPS_AHEAD = 2;

  private final DifferenceReader reader;
  private final StorageEnvironment environment;

  /** The steps that have been started and not returned. */
  private final ArrayDeque<CompletableFuture<Optional<Difference>>> steps = new ArrayDeque<>();

  /** The latest use of {@link #reader}; its result is whether more steps may follow. */
  private CompletableFuture<Boolean> latestPlan = CompletableFuture.completedFuture(true);

  ComposingCursor(DifferenceReader reader, StorageEnvironment environment) {
    this.reader = reader;
    this.environment = environment;
  }

  @Override
  public CompletableFuture<@Nullable Difference> readNext() {
    while (steps.size() <= MAX_STEPS_AHEAD) {
      startStep();
    }
    return steps.remove().<@Nullable Difference>thenApply(next -> next.orElse(null));
  }

  private void startStep() {
    CompletableFuture<Optional<Supplier<Difference>>> plan =
        latestPlan.thenCompose(
            mayHaveMore ->
                mayHaveMore
                    ? Tasks.callOnWorker(environment, () -> Optional.ofNullable(reader.planNext()))
                    : CompletableFuture.completedFuture(Optional.empty()));
    steps.add(
        plan.thenCompose(
            step ->
                step.isEmpty()
                    ? CompletableFuture.completedFuture(Optional.empty())
                    : Tasks.callOnWorker(environment, () -> step.map(Supplier::get))));
    latestPlan = plan.thenApply(Optional::isPresent);
  }
}
