package keel.replication.catchup;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import keel.core.HistoryPart;
import keel.replication.Replica;
import keel.replication.transfer.Part;
import keel.replication.transfer.PartReader;
import keel.replication.wire.Context;
import keel.replication.wire.Tuning;

/** Reads the edits of several readers, one after the other, as compressed parts. */
final class EditPartReader implements PartReader {

  private final Context context;
  private final ArrayDeque<Replica.HistoryReader> readers;

  EditPartReader(Context context, List<Replica.HistoryReader> readers) {
    this.context = context;
    this.readers = new ArrayDeque<>(readers);
  }

  @Override
  public CompletableFuture<Optional<Part>> readPart() {
    return readers.isEmpty()
        ? CompletableFuture.completedFuture(Optional.empty())
        : readers
            .element()
            .readPart(Tuning.BLOCK_BYTES)
            .thenComposeAsync(this::encodePart, context.scheduler);
  }

  private CompletableFuture<Optional<Part>> encodePart(HistoryPart part) {
    if (part.edits().isEmpty()) {
      readers.remove();
      return readPart();
    }
    return CompletableFuture.supplyAsync(
        () -> Optional.of(DifferenceParts.encodeHistory(part)), context.replica.getWorker());
  }
}
