package keel.replication.transfer;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Reads the parts of one transfer. One read is in progress at a time. */
public interface PartReader {
  /** Yields the next part, or nothing at the end. */
  CompletableFuture<Optional<Part>> readPart();
}
