package keel.replication.holding;

import java.util.concurrent.CompletableFuture;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.replication.poll.Tally;
import keel.replication.wire.Connection;

/** The poll by which a plain copy tells every reachable peer that it exists. It has no answer. */
record CopyAnnouncement(ReceiptTable table, CopyKey copy) implements Tally {
  @Override
  public CompletableFuture<?> addOwnAnswer() {
    table.addAnnouncedCopy(copy);
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public void addAnswer(Connection neighbor, ByteReader answer) {}

  @Override
  public boolean isDecided() {
    return false;
  }

  @Override
  public void writeAnswer(ByteWriter writer) {}
}
