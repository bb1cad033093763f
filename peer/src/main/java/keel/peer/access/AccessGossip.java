package keel.peer.access;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.MalformedDataException;
import keel.peer.access.Roster.Enrollment;
import keel.peer.link.DeviceId;
import keel.peer.link.NettyTransport;
import keel.replication.Link;
import keel.replication.LinkListener;
import keel.replication.Scheduler;
import org.jspecify.annotations.Nullable;

/**
 * Exchanges revocations and the roster on every link, and passes all else to the replicator. Owned
 * by the event loop. The link protocol's version covers these frames:
 *
 * <pre>
 * frame   = 0xFF type body        (no replication frame starts with 0xFF)
 * HELLO   = state digest, roster digest, the sender's enrollment, keys
 * CHECK   = roster digest         (a receiver with another digest sends its roster)
 * STATE   = AccessState.encode
 * DEVICES = set of (enrollment, varint(seconds since last seen)), keys
 * keys    = set of field(public key)
 * </pre>
 *
 * <p>A new link costs one HELLO each way, which shares a packet with the replicator's first frame.
 * STATE precedes it once there is a revocation, because the receiver may need that to admit the
 * sender. The roster is sent only if the digests still differ after the flood of new devices has
 * passed.
 */
final class AccessGossip implements LinkListener {
  private static final int FRAME_PREFIX = 0xFF;
  private static final int HELLO = 0;
  private static final int CHECK = 1;
  private static final int STATE = 2;
  private static final int DEVICES = 3;

  private static final int BATCH_DELAY_MILLIS = 250;
  private static final int CHECK_DELAY_MILLIS = 1_000;
  private static final int SAVE_DELAY_MILLIS = 1_000;
  private static final int EXCHANGE_INTERVAL_MILLIS = 60_000;
  private static final int EXCHANGES_PER_SAVE = 10;
  private static final int MAX_DEVICES_PER_FRAME = 2_000;

  /** The age, in seconds, of a device without a sighting. */
  private static final int NEVER_SEEN_AGE = Integer.MAX_VALUE;

  private final AccessControl control;
  private final Roster roster;
  private final NettyTransport transport;
  private final LinkListener delegate;
  private final ToLongFunction<Link> sightingMillis;
  private final Scheduler scheduler;
  private final Set<Enrollment> unsentDevices = new LinkedHashSet<>();
  private final Set<Link> congestedLinks = new HashSet<>();
  private int exchangeCount;
  private boolean isSaveScheduled;
  private boolean isStopped;

  AccessGossip(
      AccessControl control,
      Roster roster,
      NettyTransport transport,
      LinkListener delegate,
      ToLongFunction<Link> sightingMillis,
      Scheduler scheduler) {
    this.sightingMillis = sightingMillis;
    this.control = control;
    this.roster = roster;
    this.transport = transport;
    this.delegate = delegate;
    this.scheduler = scheduler;
  }

  @Override
  public void onLinkConnected(Link link) {
    delegate.onLinkConnected(link);
  }

  @Override
  public void onLinkOpened(Link link) {
    if (control.getState().hasRevocations()) {
      // A dialer that needs this frame sends no hello, and so causes no later flush.
      sendFrame(link, encodeStateFrame(control.getState().encode()));
    }
    ByteWriter writer = beginFrame(HELLO);
    writer.writeLong(control.getState().computeDigest());
    writer.writeLong(roster.getDigest());
    Enrollment.write(writer, control.getOwnEnrollment());
    writePublicKeys(writer, List.of(control.getOwnEnrollment()));
    link.send(writer.toByteArray());
    delegate.onLinkOpened(link);
  }

  @Override
  public void onBytesReceived(Link link) {
    delegate.onBytesReceived(link);
  }

  @Override
  public void onFrameReceived(Link link, byte[] frame) {
    if (frame.length == 0 || frame[0] != (byte) FRAME_PREFIX) {
      delegate.onFrameReceived(link, frame);
      DeviceId device = transport.findDevice(link);
      if (device != null) {
        roster.recordSighting(device, sightingMillis.applyAsLong(link));
      }
      return;
    }
    try {
      handleFrame(link, new ByteReader(frame, 1, frame.length));
    } catch (MalformedDataException e) {
      AccessFiles.logWarning("closing the link to " + link.getRemoteHost() + ": " + e.getMessage());
      link.close();
      onLinkClosed(link);
    }
  }

  @Override
  public void onLinkWritable(Link link) {
    delegate.onLinkWritable(link);
  }

  @Override
  public void onLinkClosed(Link link) {
    delegate.onLinkClosed(link);
  }

  /**
   * Implements {@link NettyTransport.RevocationExchange}. Only signed revocations have an effect.
   */
  byte @Nullable [] exchangeRevocations(byte[] frame) {
    try {
      ByteReader reader = new ByteReader(frame);
      if (reader.readByte() != FRAME_PREFIX || reader.readByte() != STATE) {
        return null;
      }
      control.mergeState(reader);
      byte[] concurrent =
          control.getState().encodeConcurrentRevocations(new ByteReader(frame, 2, frame.length));
      return concurrent == null ? null : encodeStateFrame(concurrent);
    } catch (MalformedDataException e) {
      return null; // The sender is refused, and must not be able to fill the log.
    }
  }

  void stop() {
    isStopped = true;
  }

  /** Adds a device or updates its last sighting. A new device is flooded and saved. */
  void addDevice(Enrollment enrollment, long lastSeenMillis) {
    roster.recordSighting(enrollment.id(), lastSeenMillis);
    Enrollment added =
        roster.addDevice(
            enrollment, control.getPolicy(), scheduler.getWallClockMillis(), lastSeenMillis);
    if (added != null) {
      announceDevice(added);
    }
  }

  /** Adds the key of a known device. A new key is flooded and saved. */
  void addPublicKey(byte[] key) {
    Enrollment owner = roster.addPublicKey(key);
    if (owner != null) {
      announceDevice(owner);
    }
  }

  private void announceDevice(Enrollment added) {
    if (unsentDevices.isEmpty()) {
      scheduleTask(this::broadcastNewDevices, BATCH_DELAY_MILLIS);
    }
    unsentDevices.add(added);
    if (!isSaveScheduled) {
      isSaveScheduled = true;
      scheduleTask(this::saveRoster, SAVE_DELAY_MILLIS);
    }
  }

  void broadcastState() {
    byte[] frame = encodeStateFrame(control.getState().encode());
    transport.listOpenLinks().keySet().forEach(link -> sendFrame(link, frame));
  }

  /**
   * Sends the roster on a link from {@code gossipLinks} at intervals, which spreads the last
   * sightings. Across an idle link, only the gossip of addresses carries them.
   */
  void schedulePeriodicExchange(Supplier<@Nullable Link> gossipLinks) {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    scheduleTask(
        () -> {
          schedulePeriodicExchange(gossipLinks);
          Link link = gossipLinks.get();
          if (link != null) {
            sendSightings(link);
          }
          exchangeCount += transport.listOpenLinks().isEmpty() ? 0 : 1;
          if (exchangeCount >= EXCHANGES_PER_SAVE || control.hasUnsavedFiles()) {
            exchangeCount = 0;
            control.saveRoster();
          }
        },
        EXCHANGE_INTERVAL_MILLIS / 2 + random.nextInt(EXCHANGE_INTERVAL_MILLIS));
  }

  private void handleFrame(Link link, ByteReader reader) {
    int type = reader.readByte();
    switch (type) {
      case HELLO -> handleHello(link, reader);
      case CHECK -> {
        if (reader.readLong() != roster.getDigest()) {
          sendRoster(link);
        }
      }
      case STATE -> control.mergeState(reader);
      case DEVICES -> {
        // A frame before the first heartbeat directly follows the handshake.
        long heartbeatMillis = sightingMillis.applyAsLong(link);
        long sentMillis = heartbeatMillis == 0 ? scheduler.getWallClockMillis() : heartbeatMillis;
        for (int remaining = reader.readCount(); remaining > 0; remaining--) {
          Enrollment enrollment = Enrollment.read(reader);
          int ageSeconds = reader.readInt(NEVER_SEEN_AGE);
          addDevice(enrollment, ageSeconds == NEVER_SEEN_AGE ? 0 : sentMillis - ageSeconds * 1000L);
        }
        Roster.readPublicKeys(reader).forEach(this::addPublicKey);
      }
      default -> throw new MalformedDataException("unknown access frame type " + type);
    }
  }

  private void handleHello(Link link, ByteReader reader) {
    long stateDigest = reader.readLong();
    long rosterDigest = reader.readLong();
    long previousDigest = roster.getDigest();
    addDevice(Enrollment.read(reader), scheduler.getWallClockMillis());
    Roster.readPublicKeys(reader).forEach(this::addPublicKey);
    if (roster.getDigest() != previousDigest) {
      control.saveRoster(); // Without a delay, since no other peer may know this device yet.
    }
    if (stateDigest != control.getState().computeDigest() && control.getState().hasRevocations()) {
      // Without this state, the receiver has rejected each enrollment under the new secret.
      sendRoster(link);
    }
    if (rosterDigest != roster.getDigest()) {
      scheduleTask(
          () -> {
            ByteWriter writer = beginFrame(CHECK);
            writer.writeLong(roster.getDigest());
            sendFrame(link, writer.toByteArray());
          },
          CHECK_DELAY_MILLIS);
    }
  }

  private void broadcastNewDevices() {
    List<byte[]> frames = encodeDevices(List.copyOf(unsentDevices), true);
    unsentDevices.clear();
    for (Link link : transport.listOpenLinks().keySet()) {
      frames.forEach(frame -> sendFrame(link, frame));
    }
  }

  /** Waits for a congested link, so that repeated CHECK frames cannot fill the memory. */
  private void sendRoster(Link link) {
    if (link.isWritable()) {
      control.recordLinkedDevices();
      encodeDevices(roster.listEnrollments(), true).forEach(frame -> sendFrame(link, frame));
    } else {
      scheduleRetry(link);
    }
  }

  /** Omits the public keys, which would triple the size. */
  private void sendSightings(Link link) {
    if (link.isWritable()) {
      control.recordLinkedDevices();
      encodeDevices(roster.listEnrollments(), false).forEach(frame -> sendFrame(link, frame));
    }
  }

  private void scheduleRetry(Link link) {
    if (congestedLinks.add(link)) {
      scheduleTask(
          () -> {
            congestedLinks.remove(link);
            if (transport.listOpenLinks().containsKey(link)) {
              sendRoster(link);
            }
          },
          CHECK_DELAY_MILLIS);
    }
  }

  private void saveRoster() {
    isSaveScheduled = false;
    control.saveRoster();
  }

  private List<byte[]> encodeDevices(List<Enrollment> enrollments, boolean hasKeys) {
    long nowMillis = scheduler.getWallClockMillis();
    List<byte[]> frames = new ArrayList<>();
    for (int start = 0; start < enrollments.size(); start += MAX_DEVICES_PER_FRAME) {
      List<Enrollment> batch =
          enrollments.subList(start, Math.min(enrollments.size(), start + MAX_DEVICES_PER_FRAME));
      ByteWriter writer = beginFrame(DEVICES);
      Encodings.writeSet(
          writer,
          batch,
          (output, enrollment) -> {
            Enrollment.write(output, enrollment);
            // Ages need no common clock. The extra second keeps delivery delays from accumulating.
            long seenMillis = roster.getLastSeenMillis(enrollment.id());
            long ageSeconds = Math.ceilDiv(nowMillis - seenMillis, 1000) + 1;
            output.writeVarint(
                seenMillis <= 0 ? NEVER_SEEN_AGE : Math.clamp(ageSeconds, 0, NEVER_SEEN_AGE));
          });
      writePublicKeys(writer, hasKeys ? batch : List.of());
      frames.add(writer.toByteArray());
    }
    return frames;
  }

  private void writePublicKeys(ByteWriter writer, List<Enrollment> enrollments) {
    Encodings.writeSet(writer, roster.listPublicKeys(enrollments), Encodings::writeField);
  }

  private static byte[] encodeStateFrame(byte[] encodedState) {
    ByteWriter writer = beginFrame(STATE);
    writer.writeBytes(encodedState);
    return writer.toByteArray();
  }

  private void scheduleTask(Runnable task, long delayMillis) {
    scheduler.schedule(
        () -> {
          if (!isStopped) {
            task.run();
          }
        },
        delayMillis);
  }

  private static ByteWriter beginFrame(int type) {
    ByteWriter writer = new ByteWriter(128);
    writer.writeByte(FRAME_PREFIX);
    writer.writeByte(type);
    return writer;
  }

  private static void sendFrame(Link link, byte[] frame) {
    link.send(frame);
    link.flush();
  }
}
