package keel.peer.exchangefile;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import keel.core.Blob;
import keel.core.ByteWriter;
import keel.core.Difference;
import keel.core.Edit;
import keel.core.EditRange;
import keel.core.HistoryPart;
import keel.core.Version;
import keel.core.document.BlobReferences;
import keel.peer.access.AccessControl;
import keel.peer.access.Device;
import keel.peer.link.AccessPolicy;
import keel.peer.link.DeviceKey;
import keel.replication.blob.BlobKeys;
import keel.replication.catchup.DifferenceParts;
import keel.replication.holding.Receipt;
import keel.replication.transfer.Part;
import keel.replication.version.Counters;
import keel.replication.version.EditRanges;
import keel.storage.DifferenceCursor;
import keel.storage.Replica;
import keel.storage.StoredEdits;
import keel.storage.segment.SiteRanges;
import org.jspecify.annotations.Nullable;

/**
 * Writes all that a device lacked at its latest report or receipt. No file depends on an earlier
 * one, so files may be lost, repeated or reordered. Blocks a worker.
 */
public final class ExchangeWriter {
  /**
   * A written file.
   *
   * @param knownMillis the time of the state that the recipient is assumed to hold, or 0 if it gets
   *     everything
   * @param lacksHistory whether it omits history that the recipient needs, since this peer has a
   *     gap
   * @param missingPictureCount the pictures that this peer lacks or has found damaged
   */
  public record Result(
      PartStore.Layout layout,
      long knownMillis,
      int pictureCount,
      boolean lacksHistory,
      int missingPictureCount) {}

  /** Each record of history becomes one file of the importer's archive. */
  private static final int HISTORY_RECORD_BYTES = 1 << 20;

  private final LocalPeer peer;
  private final PartStore store;
  private final Device recipient;
  private final Set<String> namedHashes = new HashSet<>();
  private int damagedBlobCount;

  public ExchangeWriter(LocalPeer peer, PartStore store, Device recipient) {
    this.peer = peer;
    this.store = store;
    this.recipient = recipient;
  }

  public Result writeFile(UUID fileId, long maxPartBytes)
      throws IOException, GeneralSecurityException {
    DeviceReport stored =
        DeviceReport.decodeUnlessEmpty(
            peer.awaitTask(
                () -> peer.replicator().getHoldings().findReport(recipient.id().high())));
    DeviceReport known = findLatestReport(stored);
    int pictureCount;
    boolean lacksHistory;
    int missingPictureCount;
    try (OutputStream output = store.createEnvelope(fileId)) {
      peer.awaitTask(() -> peer.blobs().updateReferences(true));
      List<String> hashes = peer.awaitTask(peer.blobs()::listHashes);
      DeviceReport own =
          peer.awaitTask(
              () -> peer.bursts().awaitFinishedWords().thenApply(_ -> createReport(hashes)));
      peer.awaitTask(peer.replica()::flush);
      EditRange range = EditRanges.subtract(own.version(), known.version());
      Envelope.Writer envelope = startEnvelope(output, own, range);
      List<EditRange> composedRanges = writeDifferences(envelope, range);
      lacksHistory =
          Stream.concat(known.gaps().stream(), composedRanges.stream())
              .map(SiteRanges::of)
              .anyMatch(
                  needed ->
                      own.gaps().stream()
                          .anyMatch(gap -> needed.countOverlap(SiteRanges.of(gap).encode()) > 0));
      for (EditRange gap : known.gaps()) {
        writePart(envelope, RecordType.REPORTED_GAP, new Part(encodeRange(gap), new byte[0]));
        writeHistory(envelope, gap);
      }
      for (EditRange composedRange : composedRanges) {
        writeHistory(envelope, composedRange);
      }
      // A receipt lists no pictures, so only those that the later edits name are known to be
      // needed. An edit without its history may name any.
      boolean sendsUnnamedBlobs =
          lacksHistory
              || known.millis() == 0
              || (stored != null && known.millis() == stored.millis());
      pictureCount =
          writeBlobs(
              envelope,
              hashes.stream()
                  .filter(
                      hash ->
                          !known.blobKeys().contains(BlobKeys.parseKey(hash))
                              && (sendsUnnamedBlobs || namedHashes.contains(hash)))
                  .toList());
      missingPictureCount = own.missingBlobCount() + damagedBlobCount;
      envelope.finish();
    } catch (IOException | GeneralSecurityException | RuntimeException e) {
      store.deleteEnvelope(fileId);
      throw e;
    }
    return new Result(
        store.computeLayout(fileId, maxPartBytes),
        known.millis(),
        pictureCount,
        lacksHistory,
        missingPictureCount);
  }

  private DeviceReport findLatestReport(@Nullable DeviceReport stored) {
    Receipt receipt =
        peer.awaitTask(() -> peer.replicator().getHoldings().findReceipt(recipient.id().high()))
            .orElse(null);
    if (receipt != null
        && (stored == null
            || (receipt.millis() > stored.millis()
                // A receipt that is dated in the future may precede the report.
                && receipt.millis() <= System.currentTimeMillis()
                && !receipt.counters().isCoveredBy(stored.version())))) {
      return new DeviceReport(receipt.millis(), recoverCounters(receipt));
    }
    return stored != null ? stored : new DeviceReport(0, new Counters());
  }

  private Counters recoverCounters(Receipt receipt) {
    record History(Counters version, StoredEdits edits) {}
    History own =
        peer.callTask(
            () ->
                new History(
                    Counters.copyOf(peer.replica().getDocument().getVersion()),
                    peer.replica().getStoredEdits()));
    return OmittedSites.recoverCounters(
        receipt, own.version, consumer -> own.edits.forEachEditBackward(null, consumer));
  }

  private DeviceReport createReport(List<String> hashes) {
    long nowMillis = System.currentTimeMillis();
    return new DeviceReport(
        nowMillis,
        nowMillis,
        peer.replicator().getHoldings().getCopyId(),
        Counters.copyOf(peer.replica().getSendableVersion()),
        peer.replica().listHistoryGaps(),
        hashes.stream().map(BlobKeys::parseKey).collect(Collectors.toSet()),
        peer.blobs().countMissingBlobs());
  }

  /** The readers and the secrets are read in one task, so that no revocation comes between them. */
  private Envelope.Writer startEnvelope(OutputStream output, DeviceReport own, EditRange range)
      throws IOException, GeneralSecurityException {
    record Access(
        DeviceKey key, AccessPolicy policy, List<byte[]> readerKeys, byte[] credentials) {}
    AccessControl control = peer.access();
    Access access =
        peer.callTask(
            () ->
                new Access(
                    control.getDeviceKey(),
                    control.getPolicy(),
                    control.listReaderKeys(recipient),
                    control.encodeCredentials()));
    Envelope.Writer envelope =
        new Envelope.Writer(output, access.key, access.policy, access.readerKeys);
    envelope.writeRecord(
        RecordType.INTRODUCTION.encodeRecord(access.credentials, own.encode(), encodeRange(range)));
    return envelope;
  }

  private static byte[] encodeRange(EditRange range) {
    ByteWriter writer = new ByteWriter(256);
    EditRanges.writeRange(writer, range);
    return writer.toByteArray();
  }

  /** Returns the ranges of the compositions, whose history must follow. */
  private List<EditRange> writeDifferences(Envelope.Writer envelope, EditRange range)
      throws IOException, GeneralSecurityException {
    List<EditRange> composedRanges = new ArrayList<>();
    DifferenceCursor cursor = peer.callTask(() -> peer.replica().readDifference(range, true, true));
    if (cursor == null) {
      throw new ExchangeFileException(
          ExchangeFileException.Code.MISSING_EDITS,
          "this peer's state is incomplete; write the file on another peer");
    }
    Counters reached = Counters.copyOf(range.from());
    for (Difference difference = peer.awaitTask(cursor::readNext);
        difference != null;
        difference = peer.awaitTask(cursor::readNext)) {
      writePart(envelope, RecordType.DIFFERENCE, DifferenceParts.encodePart(difference));
      Version end = EditRanges.computeRange(difference).to();
      if (difference instanceof Difference.Edits(List<Edit> edits)) {
        collectHashes(edits);
      } else {
        // A composition can begin before the range, and a whole state names sites outside it.
        Counters requestedEnd = new Counters();
        end.forEachSite(
            (site, counter) ->
                requestedEnd.raiseCounter(site, Math.min(counter, range.to().getCounter(site))));
        composedRanges.add(EditRanges.subtract(requestedEnd, reached));
      }
      end.forEachSite(reached::raiseCounter);
    }
    return composedRanges;
  }

  private void writeHistory(Envelope.Writer envelope, EditRange gap)
      throws IOException, GeneralSecurityException {
    Replica.HistoryCursor cursor = peer.callTask(() -> peer.replica().readStoredEdits(gap));
    while (cursor != null) {
      HistoryPart part = peer.awaitTask(() -> cursor.readPart(HISTORY_RECORD_BYTES));
      if (part.edits().isEmpty()) {
        return;
      }
      collectHashes(part.edits());
      writePart(envelope, RecordType.HISTORY, DifferenceParts.encodeHistory(part));
    }
  }

  private void collectHashes(List<Edit> edits) {
    edits.forEach(edit -> namedHashes.addAll(BlobReferences.findHashes(edit)));
  }

  /** Returns the number of those that are intact. */
  private int writeBlobs(Envelope.Writer envelope, List<String> hashes)
      throws IOException, GeneralSecurityException {
    int count = 0;
    for (String hash : hashes) {
      Blob blob = peer.awaitTask(() -> peer.blobs().readBlob(hash)).orElse(null);
      if (blob != null) {
        envelope.writeRecord(
            RecordType.BLOB.encodeRecord(
                blob.mediaType().getBytes(StandardCharsets.UTF_8), blob.bytes()));
        count++;
      } else {
        damagedBlobCount++;
      }
    }
    return count;
  }

  private static void writePart(Envelope.Writer envelope, RecordType type, Part part)
      throws IOException, GeneralSecurityException {
    envelope.writeRecord(type.encodeRecord(part.description(), part.bytes()));
  }
}
