package keel.replication.overlay;

import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.replication.Transport;
import keel.replication.wire.Connection;
import keel.replication.wire.Connection.State;
import keel.replication.wire.Context;
import keel.replication.wire.MessageType;
import keel.replication.wire.StallMeter;
import keel.replication.wire.Subflows;
import keel.replication.wire.Tuning;

/**
 * Opens and accepts the {@link Subflows} of a far link with a long transfer. The end that has
 * dialed the link dials them, since the other may be unreachable. They close when they fall silent.
 */
public final class SubflowDialer {
  /** The property is for comparisons with a single connection; see journal/zones.md. */
  private static final int SUBFLOW_COUNT = Integer.getInteger("keel.replication.subflows", 8);

  private static final long MAX_QUEUE_MILLIS = 150;

  private static final long REDIAL_MILLIS = 15_000;

  private final Context context;
  private final Overlay overlay;

  public SubflowDialer(Context context, Overlay overlay) {
    this.context = context;
    this.overlay = overlay;
  }

  public void closeStalledSubflows() {
    for (Connection primary : context.neighbors) {
      primary.subflows.closeStalled(Tuning.FALLBACK_MILLIS + 8 * primary.roundTrip.getMinMillis());
    }
  }

  public void dialSubflows(Transport transport) {
    long now = context.getMillis();
    for (Connection primary : context.neighbors) {

      if (primary.dialed != null
          && primary.distance.isLong()
          && !primary.isSuspect()
          && primary.hasLargeTransfer()
          && isDistant(primary)
          && primary.getAllowanceMillis() < StallMeter.OVERLOADED_ALLOWANCE_MILLIS
          && now >= primary.subflowDialMillis + REDIAL_MILLIS) {
        primary.subflowDialMillis = now;
        for (int count = primary.subflows.getCount(); count < SUBFLOW_COUNT; count++) {
          overlay.addConnection(
                      transport.connect(primary.dialed.address, Tuning.MAX_ROUND_TRIP_MILLIS), null)
                  .primary =
              primary;
        }
      }
    }
  }

  /**
   * The queue of a busy Wi-Fi makes all links of a laptop long. Subflows would fill that queue, and
   * starve the other laptops, so both ends must agree.
   */
  private boolean isDistant(Connection primary) {
    return primary.roundTrip.getMinMillis() >= MAX_QUEUE_MILLIS
        || context.neighbors.stream().anyMatch(other -> !other.isFar());
  }

  /** Names the link to which {@code subflow} belongs. */
  public void sendGreeting(Connection subflow, Connection primary) {
    ByteWriter writer = MessageType.SUBFLOW.startMessage();
    writer.writeLong(context.instanceId);
    writer.writeVarint(primary.number);
    subflow.sendNow(writer.toByteArray());
  }

  /** Attaches {@code subflow} to the link that its greeting names, or closes it. */
  public void onGreeting(Connection subflow, ByteReader message) {
    long instanceId = message.readLong();
    long number = message.readVarint();
    boolean isAccepted = subflow.primary == null;
    for (Connection primary : context.neighbors) {
      if (primary.instanceId == instanceId
          && primary.number == number
          && (isAccepted
              ? primary.dialed == null && isDistant(primary)
              : primary == subflow.primary)
          && primary.getState() == State.ESTABLISHED
          && primary.link.getDeviceKey() == subflow.link.getDeviceKey()) {
        if (isAccepted) {
          sendGreeting(subflow, primary);
        }
        primary.subflows.addSubflow(subflow);
        return;
      }
    }
    subflow.close();
  }
}
