package keel.peer.access;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.MalformedDataException;
import keel.peer.link.AccessPolicy;
import keel.peer.link.DeviceId;
import org.jspecify.annotations.Nullable;

/**
 * The known devices. Owned by one thread.
 *
 * <p>Only devices that the policy admits or has revoked are added, gossiped and in the digest. One
 * that a later policy excludes is still listed, as {@link Device.Status#EXCLUDED}.
 */
final class Roster {
  static final int MAX_DEVICE_COUNT = 10_000;
  static final int MAX_NAME_LENGTH = 80;

  /** What a device says about itself; {@code tag} proves knowledge of a secret. */
  record Enrollment(DeviceId id, String name, long tag) {
    /** Layout: id, string(name), tag. */
    static void write(ByteWriter writer, Enrollment enrollment) {
      Encodings.writeDevice(writer, enrollment.id);
      writer.writeString(enrollment.name);
      writer.writeLong(enrollment.tag);
    }

    static Enrollment read(ByteReader reader) {
      return new Enrollment(Encodings.readDevice(reader), reader.readString(), reader.readLong());
    }
  }

  private static final class Entry {
    final Enrollment enrollment;
    final long firstSeenMillis;
    long lastSeenMillis;

    /** Null for a device that has not run since format 4. */
    byte @Nullable [] publicKey;

    Entry(Enrollment enrollment, long firstSeenMillis, long lastSeenMillis) {
      this.enrollment = enrollment;
      this.firstSeenMillis = firstSeenMillis;
      this.lastSeenMillis = lastSeenMillis;
    }
  }

  private final Map<DeviceId, Entry> entries = new HashMap<>();
  private final Map<DeviceId, Entry> excludedEntries = new HashMap<>();
  private long digest;

  /** Returns {@code name} within the length limit and without characters that control terminals. */
  static String sanitizeName(String name) {
    StringBuilder result = new StringBuilder();
    for (int codePoint : name.codePoints().limit(MAX_NAME_LENGTH).toArray()) {
      boolean isControl =
          Character.isISOControl(codePoint) || Character.getType(codePoint) == Character.FORMAT;
      result.appendCodePoint(isControl ? '?' : codePoint);
    }
    return result.toString();
  }

  /** Returns a value that is equal on two peers that know the same devices, in constant time. */
  long getDigest() {
    return digest;
  }

  /** Returns the stored enrollment if the device is new and acceptable, else null. */
  @Nullable Enrollment addDevice(
      Enrollment received, AccessPolicy policy, long nowMillis, long lastSeenMillis) {
    if (entries.containsKey(received.id)
        || entries.size() >= MAX_DEVICE_COUNT
        || !isAcceptable(received, policy)) {
      return null;
    }
    Enrollment enrollment = new Enrollment(received.id, sanitizeName(received.name), received.tag);
    excludedEntries.remove(received.id);
    putEntry(new Entry(enrollment, nowMillis, lastSeenMillis));
    return enrollment;
  }

  /**
   * Returns the enrollment of the device whose id is the hash of {@code key}, if that key is new.
   */
  @Nullable Enrollment addPublicKey(byte[] key) {
    Entry entry = entries.get(DeviceId.fromPublicKey(key));
    if (entry == null || entry.publicKey != null) {
      return null;
    }
    entry.publicKey = key;
    digest ^= entry.enrollment.id.low();
    return entry.enrollment;
  }

  /** Returns the known public keys of {@code enrollments}, without those of excluded devices. */
  List<byte[]> listPublicKeys(List<Enrollment> enrollments) {
    List<byte[]> keys = new ArrayList<>();
    for (Enrollment enrollment : enrollments) {
      Entry entry = entries.get(enrollment.id);
      if (entry != null && entry.publicKey != null) {
        keys.add(entry.publicKey);
      }
    }
    return keys;
  }

  void recordSighting(DeviceId device, long millis) {
    Entry entry = entries.get(device);
    if (entry != null) {
      entry.lastSeenMillis = Math.max(entry.lastSeenMillis, millis);
    }
  }

  /** Returns 0 for an unknown device. */
  long getLastSeenMillis(DeviceId device) {
    Entry entry = entries.get(device);
    return entry == null ? 0 : entry.lastSeenMillis;
  }

  /** Excludes the devices that {@code policy} neither admits nor has revoked. */
  void applyPolicy(AccessPolicy policy) {
    Collection<Entry> previous = listAllEntries();
    excludedEntries.clear();
    entries.clear();
    digest = 0;
    for (Entry entry : previous) {
      if (isAcceptable(entry.enrollment, policy)) {
        putEntry(entry);
      } else if (excludedEntries.size() < MAX_DEVICE_COUNT) {
        excludedEntries.put(entry.enrollment.id, entry);
      }
    }
  }

  List<Enrollment> listEnrollments() {
    return entries.values().stream().map(entry -> entry.enrollment).toList();
  }

  /** Returns the devices in the order of their names. */
  List<Device> listDevices(AccessPolicy policy, @Nullable DeviceId self, Set<DeviceId> linked) {
    List<Device> devices = new ArrayList<>();
    for (Entry entry : listAllEntries()) {
      DeviceId id = entry.enrollment.id;
      Device.Status status = linked.contains(id) ? Device.Status.LINKED : Device.Status.MEMBER;
      if (policy.isRevoked(id)) {
        status = Device.Status.REVOKED;
      } else if (id.equals(self)) {
        status = Device.Status.SELF;
      } else if (excludedEntries.containsKey(id)) {
        status = Device.Status.EXCLUDED;
      }
      devices.add(
          new Device(
              id,
              entry.enrollment.name,
              Instant.ofEpochMilli(entry.firstSeenMillis),
              Instant.ofEpochMilli(entry.lastSeenMillis),
              status));
    }
    devices.sort(Comparator.comparing(Device::name).thenComparing(Device::firstSeen));
    return devices;
  }

  /**
   * Layout on disk: set of (enrollment, first seen, last seen), in epoch milliseconds, then a set
   * of field(public key), which format 3 lacks.
   */
  byte[] encode() {
    ByteWriter writer = new ByteWriter(64 * entries.size() + 8);
    List<Entry> allEntries = listAllEntries();
    writer.writeVarint(allEntries.size());
    for (Entry entry : allEntries) {
      Enrollment.write(writer, entry.enrollment);
      writer.writeLong(entry.firstSeenMillis);
      writer.writeLong(entry.lastSeenMillis);
    }
    Encodings.writeSet(writer, listPublicKeys(listEnrollments()), Encodings::writeField);
    return writer.toByteArray();
  }

  /** Reverses {@link #encode}, or throws {@link MalformedDataException}. */
  static Roster decode(ByteReader reader) {
    Roster roster = new Roster();
    for (int remaining = reader.readCount(); remaining > 0; remaining--) {
      roster.putEntry(new Entry(Enrollment.read(reader), reader.readLong(), reader.readLong()));
    }
    readPublicKeys(reader).forEach(roster::addPublicKey);
    return roster;
  }

  /** Reads the last field of a file or frame, which earlier releases neither write nor read. */
  static Set<byte[]> readPublicKeys(ByteReader reader) {
    return reader.hasRemaining() ? Encodings.readSet(reader, Encodings::readField) : Set.of();
  }

  private List<Entry> listAllEntries() {
    List<Entry> allEntries = new ArrayList<>(entries.values());
    allEntries.addAll(excludedEntries.values());
    return allEntries;
  }

  private static boolean isAcceptable(Enrollment enrollment, AccessPolicy policy) {
    return policy.isRevoked(enrollment.id) || policy.checkEnrollment(enrollment.id, enrollment.tag);
  }

  private void putEntry(Entry entry) {
    entries.put(entry.enrollment.id, entry);
    digest ^=
        entry.enrollment.id.high() ^ (entry.publicKey == null ? 0 : entry.enrollment.id.low());
  }
}
