package keel.peer.exchangefile;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import keel.core.Blob;
import keel.core.ByteReader;
import keel.core.Difference;
import keel.core.EditRange;
import keel.core.HistoryPart;
import keel.core.MalformedDataException;
import keel.core.Version;
import keel.peer.access.Encodings;
import keel.peer.link.DeviceId;
import keel.replication.catchup.DifferenceParts;
import keel.replication.holding.Receipt;
import keel.replication.transfer.Part;
import keel.replication.version.Counters;
import keel.replication.version.EditRanges;

/**
 * Merges an exchange file as a download from its writer would be merged. An import that is
 * interrupted leaves a causally closed prefix, and can be repeated. Blocks a worker.
 */
public final class ExchangeImporter {
  /**
   * A finished import, which is durable.
   *
   * @param writtenMillis on the writer's clock
   * @param hasNewEdits false for a repeated or outdated file
   */
  public record Result(
      DeviceId writer,
      String writerName,
      long writtenMillis,
      boolean hasNewEdits,
      int pictureCount) {}

  private final LocalPeer peer;
  private final PartStore store;

  public ExchangeImporter(LocalPeer peer, PartStore store) {
    this.peer = peer;
    this.store = store;
  }

  public Result importFile(UUID fileId) throws IOException {
    Path file = store.assembleEnvelope(fileId);
    try (Envelope.Reader envelope =
        new Envelope.Reader(
            file,
            peer.callTask(peer.access()::getDeviceKey),
            peer.callTask(peer.access()::getPolicy))) {
      Result result = importRecords(fileId, envelope);
      store.finishImport(fileId);
      return result;
    } catch (GeneralSecurityException | MalformedDataException e) {
      throw ExchangeFileException.createInvalid("the file is invalid: " + e.getMessage());
    } finally {
      Files.deleteIfExists(file);
    }
  }

  private Result importRecords(UUID fileId, Envelope.Reader envelope)
      throws IOException, GeneralSecurityException {
    ByteReader introduction =
        new ByteReader(Objects.requireNonNullElse(envelope.readRecord(), new byte[0]));
    if (RecordType.readFrom(introduction) != RecordType.INTRODUCTION) {
      throw new MalformedDataException("its first record is no introduction");
    }
    byte[] credentials = Encodings.readField(introduction);
    String writerName =
        peer.callTask(() -> peer.access().admitDevice(envelope.writerKey, credentials));
    peer.access().writeFiles();
    DeviceId writer = DeviceId.fromPublicKey(envelope.writerKey);
    DeviceReport report = DeviceReport.decode(Encodings.readField(introduction));
    // Its own file confirms nothing to a device.
    boolean isOwnFile = writer.equals(peer.callTask(peer.access()::getDeviceKey).getId());
    boolean isLatest = !isOwnFile && recordReport(fileId, writer, report);
    EditRange range = EditRanges.readRange(new ByteReader(Encodings.readField(introduction)));
    HistoryOrder order = new HistoryOrder(requirePredecessors(writerName, report, range));

    boolean hasNewEdits = !holdsVersion(report.version());
    int pictureCount = 0;
    for (byte[] bytes = envelope.readRecord(); bytes != null; bytes = envelope.readRecord()) {
      ByteReader reader = new ByteReader(bytes);
      RecordType type = RecordType.readFrom(reader);
      Part part = new Part(Encodings.readField(reader), Encodings.readField(reader));
      switch (type) {
        case INTRODUCTION -> throw new MalformedDataException("it has a second introduction");
        case DIFFERENCE -> mergeDifference(DifferenceParts.decodePart(part), order);
        case REPORTED_GAP ->
            order.beginReportedGap(EditRanges.readRange(new ByteReader(part.description())));
        case HISTORY -> storeHistory(DifferenceParts.decodeHistory(part), order);
        case BLOB -> {
          Blob blob =
              Blob.fromContent(
                  new String(part.description(), StandardCharsets.UTF_8), part.bytes());
          peer.awaitTask(() -> peer.blobs().importBlob(blob));
          pictureCount++;
        }
      }
    }
    peer.awaitTask(peer.replica()::flush);
    if (!isOwnFile) {
      recordSighting(writer, report, isLatest);
    }
    return new Result(writer, writerName, report.millis(), hasNewEdits, pictureCount);
  }

  /** Returns whether {@code report} is the latest confirmation of its writer. */
  private boolean recordReport(UUID fileId, DeviceId writer, DeviceReport report)
      throws IOException {
    store.writeReport(writer.high(), fileId, report, System.currentTimeMillis());
    Counters stored = report.computeStoredVersion();
    return peer.callTask(
        () -> {
          peer.replicator().confirmEdits(stored);
          report.blobKeys().forEach(peer.replicator().getBlobs()::markSent);
          Receipt receipt =
              new Receipt(writer.high(), report.millis(), report.isFetching(), report.version());
          return peer.replicator().getHoldings().addReceipt(report.copyId(), receipt);
        });
  }

  /** Follows the merge, since a sighting tells an operator that the writer's work has arrived. */
  private void recordSighting(DeviceId writer, DeviceReport report, boolean isLatest) {
    long seenMillis = Math.min(report.millis(), System.currentTimeMillis());
    peer.callTask(
        () -> {
          peer.access().recordSightings(Map.of(writer.high(), seenMillis));
          // With seenMillis=0, an outdated file cannot lower the recorded version.
          peer.replicator()
              .recordVersion(writer.high(), isLatest ? seenMillis : 0, report.version());
          return true;
        });
  }

  /** Returns the writer's edits that the file omits; each may be a cause of those that it has. */
  private Version requirePredecessors(String writerName, DeviceReport report, EditRange range)
      throws ExchangeFileException {
    Counters required = Counters.copyOf(report.version());
    range.to().forEachSite((site, _) -> required.setCounter(site, range.from().getCounter(site)));
    if (!awaitVersion(required)) {
      throw new ExchangeFileException(
          ExchangeFileException.Code.MISSING_EDITS,
          "the file builds on edits that this device lacks, so none is merged. Import it on the device that it was written for; or write a file for %s, which imports it and then writes one for this device"
              .formatted(writerName));
    }
    return required;
  }

  /** One at a time, since the next one may depend on it. */
  private void mergeDifference(Difference difference, HistoryOrder order) {
    peer.awaitTask(() -> peer.replicator().importDifference(difference));
    Version end = EditRanges.computeRange(difference).to();
    if (!awaitVersion(end)) {
      throw new MalformedDataException("some of its edits could not be merged");
    }
    order.addDifference(end);
  }

  private void storeHistory(HistoryPart part, HistoryOrder order) {
    List<EditRange> gaps = peer.callTask(peer.replica()::listHistoryGaps);
    if (gaps.isEmpty()
        || !order.admitRecord(EditRanges.computeRange(new Difference.Edits(part.edits())), gaps)) {
      return;
    }
    if (part.followsMissingEdits()) {
      peer.awaitTask(() -> peer.replica().splitHistoryGaps(part));
    }
    peer.awaitTask(
        () ->
            peer.replica()
                .appendHistory(part.edits())
                .thenRun(peer.replicator()::onDocumentReplaced));
  }

  /** Returns whether the document holds {@code version}, at the latest after the deferred edits. */
  private boolean awaitVersion(Version version) {
    if (!holdsVersion(version)) {
      peer.awaitTask(peer.replicator()::awaitDeferredEdits);
    }
    return holdsVersion(version);
  }

  private boolean holdsVersion(Version version) {
    return peer.callTask(
        () -> Counters.copyOf(version).isCoveredBy(peer.replica().getDocument().getVersion()));
  }
}
