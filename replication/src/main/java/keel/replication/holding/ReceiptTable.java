package keel.replication.holding;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import keel.core.ByteReader;
import keel.replication.version.Counters;
import keel.replication.wire.Connection;
import keel.replication.wire.StateEnvelope;

/**
 * The latest receipts of this peer's present and former neighbours. The stored form is a {@link
 * StateEnvelope} of the receipts, the oldest first, each after its copy id.
 */
final class ReceiptTable {
  /** "KEELRCPT" in ASCII, little-endian. */
  private static final StateEnvelope ENVELOPE = new StateEnvelope(0x545043524c45454bL, 3);

  private static final int MAX_DEVICE_COUNT = 64;

  private record Sender(long copyId, Counters counters) {}

  private final LinkedHashMap<CopyKey, Receipt> receipts = new LinkedHashMap<>();

  /** The sum of the receipts on each link, since two copies of a device may be linked at once. */
  private final Map<Connection, Sender> senders = new HashMap<>();

  /** Never evicted. Each is stored as an empty receipt with {@code millis} 0. */
  private final Set<CopyKey> announcedCopies = new LinkedHashSet<>();

  private boolean hasUnsavedDeparture;

  Set<CopyKey> getAnnouncedCopies() {
    return announcedCopies;
  }

  void addAnnouncedCopy(CopyKey copy) {
    hasUnsavedDeparture |= announcedCopies.add(copy);
  }

  Map<CopyKey, Receipt> getReceipts() {
    return receipts;
  }

  void onReceipt(Connection connection, ByteReader message) {
    if (message.readInt(1) == 1) {
      senders.put(connection, new Sender(message.readLong(), new Counters()));
    }
    Receipt change = Receipt.readFrom(message);
    Sender sender =
        senders.computeIfAbsent(
            connection, _ -> new Sender(CopyKey.UNKNOWN_COPY_ID, new Counters()));
    Counters counters = sender.counters;
    change.counters().forEachSite(counters::setCounter);
    putReceipt(new CopyKey(change.deviceKey(), sender.copyId), change.withCounters(counters));
  }

  /**
   * Keeps {@code receipt} if it is the latest of {@code copy}, and returns whether it is. Its clock
   * may have been set back since a receipt dated after {@code nowMillis}, so more edits outrank
   * that.
   */
  boolean addReceipt(CopyKey copy, Receipt receipt, long nowMillis) {
    Receipt known = receipts.get(copy);
    boolean isLatest =
        known == null
            || known.millis() <= receipt.millis()
            || (known.millis() > nowMillis
                && receipt.millis() <= nowMillis
                && !receipt.counters().isCoveredBy(known.counters()));
    if (isLatest) {
      putReceipt(copy, receipt);
      hasUnsavedDeparture = true;
    }
    return isLatest;
  }

  private void putReceipt(CopyKey copy, Receipt receipt) {
    receipts.putLast(copy, receipt);
    while (receipts.size() > MAX_DEVICE_COUNT) {
      receipts.pollFirstEntry();
    }
  }

  void removeNeighbor(Connection connection) {
    hasUnsavedDeparture |= senders.remove(connection) != null;
  }

  boolean hasUnsavedDeparture() {
    return hasUnsavedDeparture;
  }

  byte[] prepareSave() {
    hasUnsavedDeparture = false;
    return ENVELOPE.encodeState(
        writer -> {
          for (CopyKey copy : announcedCopies) {
            writer.writeLong(copy.copyId());
            new Receipt(copy.deviceKey(), 0, false, new Counters()).writeTo(writer);
          }
          receipts.forEach(
              (copy, receipt) -> {
                writer.writeLong(copy.copyId());
                receipt.writeTo(writer);
              });
        });
  }

  /** Adds the receipts of an earlier run; {@code state} may be empty. */
  void restoreReceipts(byte[] state) {
    if (state.length == 0) {
      return;
    }
    LinkedHashMap<CopyKey, Receipt> stored = new LinkedHashMap<>();
    StateEnvelope.Content content = ENVELOPE.decodeState(state);
    for (ByteReader reader = content.reader(); reader.hasRemaining(); ) {
      long copyId = content.version() == 1 ? CopyKey.UNKNOWN_COPY_ID : reader.readLong();
      Receipt receipt = Receipt.readFrom(reader);
      CopyKey copy = new CopyKey(receipt.deviceKey(), copyId);
      if (receipt.millis() == 0) {
        announcedCopies.add(copy);
      } else {
        stored.putFirst(copy, receipt);
      }
    }
    stored.keySet().removeAll(receipts.keySet());
    stored.forEach(receipts::putFirst);
  }
}
