package keel.replication.holding;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.replication.poll.Tally;
import keel.replication.wire.Connection;
import keel.replication.wire.MessageType;

/** The poll for the latest report that any peer has from an exchange file of one device. */
final class ReportSearch implements Tally {
  private final CompletableFuture<byte[]> ownReport;
  private final Executor scheduler;

  /** Empty, or the time as a long and then opaque bytes. */
  private byte[] latest = {};

  ReportSearch(CompletableFuture<byte[]> ownReport, Executor scheduler) {
    this.ownReport = ownReport;
    this.scheduler = scheduler;
  }

  byte[] getLatest() {
    return latest;
  }

  @Override
  public CompletableFuture<?> addOwnAnswer() {
    return ownReport.thenAcceptAsync(this::addReport, scheduler);
  }

  @Override
  public void addAnswer(Connection neighbor, ByteReader answer) {
    addReport(MessageType.readRest(answer));
  }

  @Override
  public boolean isDecided() {
    return false;
  }

  @Override
  public void writeAnswer(ByteWriter writer) {
    writer.writeBytes(latest);
  }

  private void addReport(byte[] report) {
    if (readMillis(report) > readMillis(latest)) {
      latest = report;
    }
  }

  private static long readMillis(byte[] report) {
    return report.length == 0 ? 0 : new ByteReader(report).readLong();
  }
}
