package keel.replication.holding;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.replication.poll.Tally;
import keel.replication.version.Counters;
import keel.replication.wire.Connection;
import org.jspecify.annotations.Nullable;

/** The poll for the latest receipt of one device. */
final class ReceiptSearch implements Tally {
  private final ReceiptTable table;
  private final long deviceKey;
  private @Nullable Receipt latest;

  ReceiptSearch(ReceiptTable table, long deviceKey) {
    this.table = table;
    this.deviceKey = deviceKey;
  }

  Optional<Receipt> getLatest() {
    return Optional.ofNullable(latest);
  }

  @Override
  public CompletableFuture<?> addOwnAnswer() {
    table.getReceipts().values().forEach(this::addReceipt);
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public void addAnswer(Connection neighbor, ByteReader answer) {
    addReceipt(Receipt.readFrom(answer));
  }

  @Override
  public boolean isDecided() {
    return false;
  }

  @Override
  public void writeAnswer(ByteWriter writer) {
    getLatest().ifPresent(receipt -> receipt.writeTo(writer));
  }

  /** The counters are copied, since those of a linked neighbour keep rising. */
  private void addReceipt(Receipt receipt) {
    if (receipt.deviceKey() == deviceKey
        && (latest == null || receipt.millis() > latest.millis())) {
      latest = receipt.withCounters(Counters.copyOf(receipt.counters()));
    }
  }
}
