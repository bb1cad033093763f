package keel.storage.past;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import keel.core.Difference;
import keel.core.Edit;
import keel.core.Version;
import keel.core.codec.EncodedComposition;
import keel.storage.StoredEdits;
import keel.storage.composition.CompositionBundle;
import keel.storage.file.Failures;
import keel.storage.segment.SiteRanges;

/**
 * The edits that are in {@code to} and not in {@code from}, in causal order.
 *
 * @param cancellationCheck runs before each batch, and throws to end the traversal
 */
record EditBatches(StoredEdits edits, Version from, Version to, Runnable cancellationCheck) {
  private static final int BATCH_BYTES = 32 << 10;

  long countCounters() {
    return SiteRanges.subtract(to, from).countCounters();
  }

  boolean hasGap() {
    return !edits.hasEdits(from, to);
  }

  /** As {@link #forEachBatch}, with the composition that came in place of each history gap. */
  void replayDifferences(
      Failures.IoConsumer<List<Edit>> editConsumer,
      Consumer<EncodedComposition> compositionConsumer) {
    if (!hasGap()) {
      forEachBatch(editConsumer);
      return;
    }
    edits.forEachDifference(
        from,
        to,
        difference -> {
          cancellationCheck.run();
          switch (difference) {
            case Difference.Edits(List<Edit> run) -> Failures.run(() -> editConsumer.accept(run));
            case Difference.Composition composition ->
                CompositionBundle.decode(composition.bytes())
                    .members()
                    .forEach(compositionConsumer);
          }
        });
  }

  /** Each list is valid only during the call. */
  void forEachBatch(Failures.IoConsumer<List<Edit>> consumer) {
    List<Edit> batch = new ArrayList<>();
    long[] byteCount = {0};
    Runnable flush =
        () -> {
          cancellationCheck.run();
          Failures.run(() -> consumer.accept(batch));
          batch.clear();
          byteCount[0] = 0;
        };
    edits.forEachEdit(
        from,
        to,
        edit -> {
          batch.add(edit);
          byteCount[0] += edit.bytes().length;
          if (byteCount[0] >= BATCH_BYTES) {
            flush.run();
          }
        });
    flush.run();
  }
}
