package keel.replication.member;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.MalformedDataException;
import keel.replication.PeerAddress;
import org.jspecify.annotations.Nullable;

/**
 * The known addresses, which are hints for dialing, and the latest sighting of each device. DHCP
 * and NAT give several devices one address, so the two are kept apart. Times travel as ages, so
 * that a wrong wall clock affects only its own peer.
 */
public final class MemberTable {
  private static final int MAX_MEMBER_COUNT = 4096;

  private static final int MAX_GIVEN_ADDRESS_COUNT = 32;

  private static final int MAX_LINKED_ADDRESS_COUNT = 32;

  /** An address is dropped once its device has been seen this much later at another one. */
  private static final long SUPERSEDED_MILLIS = 60_000;

  private final Map<PeerAddress, Member> members = new LinkedHashMap<>();
  private final Map<Long, Sighting> sightingsByDevice = new LinkedHashMap<>();
  private long additionCount;

  public Collection<Member> getMembers() {
    return members.values();
  }

  /** Returns a number that grows whenever an address, a device or a far contact is added. */
  public long getAdditionCount() {
    return additionCount;
  }

  public Member getOrAdd(PeerAddress address) {
    Member member = members.get(address);
    if (member == null) {
      member = new Member(address);
      members.put(address, member);
      additionCount++;
    }
    return member;
  }

  /** Returns the latest sighting of each device, the most recent first. */
  public List<Sighting> listDevices() {
    List<Sighting> result = new ArrayList<>(sightingsByDevice.values());
    result.sort(Comparator.comparingLong(sighting -> -sighting.lastSeenMillis()));
    return result;
  }

  /** Returns the {@link Sighting#idCount} of the device with {@code deviceKey}, or 0. */
  public long getIdCount(long deviceKey) {
    Sighting sighting = sightingsByDevice.get(deviceKey);
    return sighting == null ? 0 : sighting.idCount();
  }

  /** Returns the number of addresses with a sighting, or of devices if that is greater. */
  public int countIdentified() {
    int count = 0;
    for (Member member : members.values()) {
      count += member.sighting == null ? 0 : 1;
    }
    return Math.max(count, sightingsByDevice.size());
  }

  /** Returns the latest sighting at each address, and of each device. */
  public List<Sighting> listSightings() {
    Set<Sighting> result = new LinkedHashSet<>();
    for (Member member : members.values()) {
      if (member.sighting != null) {
        result.add(member.sighting);
      }
    }
    result.addAll(sightingsByDevice.values());
    return new ArrayList<>(result);
  }

  /** Records a sighting on a direct link, which replaces any other. */
  public void recordSighting(Sighting sighting) {
    getOrAdd(sighting.address()).sighting = sighting;
    recordDevice(sighting);
  }

  /** Records that {@code member} has a link to the device {@code deviceId} at {@code nowMillis}. */
  public void recordLink(Member member, int deviceId, boolean isFar, long nowMillis) {
    additionCount += isFar && !member.wasFar ? 1 : 0;
    member.linkedMillis = nowMillis;
    member.linkedDeviceId = deviceId;
    member.wasFar = isFar;
  }

  /**
   * Updates the latest sighting of a device that was heard of without a link. A clock that is
   * behind does not hide a larger {@code idCount}.
   */
  public void recordIdCount(long deviceKey, long seenMillis, long idCount) {
    Sighting known = sightingsByDevice.get(deviceKey);
    if (known != null && (seenMillis > known.lastSeenMillis() || idCount > known.idCount())) {
      Sighting updated =
          new Sighting(
              known.address(),
              known.deviceId(),
              deviceKey,
              Math.max(seenMillis, known.lastSeenMillis() + 1),
              idCount,
              false,
              known.placement());
      recordDevice(updated);
      Member member = members.get(known.address());
      if (member != null && known.equals(member.sighting)) {
        member.sighting = updated;
      }
    }
  }

  private void recordDevice(Sighting sighting) {
    if (sighting.deviceKey() != 0) {
      sightingsByDevice.remove((long) sighting.deviceId()); // The first release stored no keys.
    }
    if (sightingsByDevice.put(sighting.getIdentity(), sighting) == null) {
      additionCount++;
    }
  }

  /** Writes up to {@code maxCount} random sightings, as {@link #writeSightings} does. */
  public void writeSample(ByteWriter writer, int maxCount, long nowMillis, RandomGenerator random) {
    List<Sighting> sample = listSightings();
    Collections.shuffle(sample, random);
    writeSightings(
        writer,
        sample.subList(0, Math.min(maxCount, sample.size())),
        nowMillis,
        Sighting.Format.GOSSIP);
  }

  public static void writeSightings(
      ByteWriter writer, List<Sighting> sightings, long nowMillis, Sighting.Format format) {
    writer.writeVarint(sightings.size());
    sightings.forEach(sighting -> sighting.writeTo(writer, nowMillis, format));
  }

  /** Reads what {@link #writeSightings} wrote, and keeps the latest of each address and device. */
  public void mergeSightings(ByteReader reader, long nowMillis, Sighting.Format format) {
    for (int count = reader.readCount(); count > 0; count--) {
      Sighting sighting = Sighting.readFrom(reader, nowMillis, format);
      if (Math.max(members.size(), sightingsByDevice.size()) < 2 * MAX_MEMBER_COUNT) {
        Member member = getOrAdd(sighting.address());
        if (isLater(sighting, member.sighting)) {
          member.sighting = sighting;
        }
        if (isLater(sighting, sightingsByDevice.get(sighting.getIdentity()))
            && !lacksKnownKey(sighting)) {
          recordDevice(sighting);
        }
      }
    }
  }

  private static boolean isLater(Sighting sighting, @Nullable Sighting known) {
    // A stored sighting lacks the zone, and the gossip of the same sighting has a rounded time.
    boolean addsZone =
        known != null
            && known.placement().zoneId() == 0
            && sighting.placement().zoneId() != 0
            && sighting.idCount() == known.idCount()
            && sighting.needsUpgrade() == known.needsUpgrade()
            && sighting.getIdentity() == known.getIdentity();
    return known == null
        || sighting.lastSeenMillis() > known.lastSeenMillis() - (addsZone ? SUPERSEDED_MILLIS : 0);
  }

  private boolean lacksKnownKey(Sighting sighting) {
    return sighting.deviceKey() == 0
        && !sightingsByDevice.containsKey(sighting.getIdentity())
        && sightingsByDevice.values().stream()
            .anyMatch(known -> known.deviceId() == sighting.deviceId());
  }

  /** Writes the first once-linked addresses in {@link Member#CONTACT_ORDER}. */
  public void writeLinkedAddresses(ByteWriter writer) {
    List<Member> linked =
        members.values().stream()
            .filter(member -> member.linkedMillis != Member.NEVER)
            .sorted(Member.CONTACT_ORDER)
            .limit(MAX_LINKED_ADDRESS_COUNT)
            .toList();
    writer.writeVarint(linked.size());
    for (Member member : linked) {
      writeAddress(writer, member.address);
      writer.writeByte(member.wasFar ? 1 : 0);
    }
  }

  /** Reads what {@link #writeLinkedAddresses} wrote. */
  public void readLinkedAddresses(ByteReader reader) {
    for (int remainingCount = reader.readCount(); remainingCount > 0; remainingCount--) {
      Member member = getOrAdd(readAddress(reader));
      member.linkedMillis = Member.NEVER + remainingCount;
      member.wasFar = reader.readInt(1) == 1;
    }
  }

  /** Writes the given addresses of this run, and then as many of earlier runs as fit the limit. */
  public void writeGivenAddresses(ByteWriter writer) {
    members.values().stream()
        .filter(member -> member.isGiven || member.wasGiven)
        .sorted(Comparator.comparing(member -> !member.isGiven))
        .limit(MAX_GIVEN_ADDRESS_COUNT)
        .forEach(member -> writeAddress(writer, member.address));
  }

  /** Reads what {@link #writeGivenAddresses} wrote, up to the end of {@code reader}. */
  public void readGivenAddresses(ByteReader reader) {
    while (reader.hasRemaining()) {
      getOrAdd(readAddress(reader)).wasGiven = true;
    }
  }

  public static void writeAddress(ByteWriter writer, PeerAddress address) {
    writer.writeString(address.host());
    writer.writeVarint(address.port());
  }

  public static PeerAddress readAddress(ByteReader reader) {
    try {
      return new PeerAddress(reader.readString(), reader.readInt(PeerAddress.MAX_PORT));
    } catch (IllegalArgumentException e) {
      throw new MalformedDataException("invalid address: " + e.getMessage());
    }
  }

  /**
   * Drops superseded addresses, and the least recently seen addresses and devices beyond the size
   * limit.
   */
  public void pruneMembers(Predicate<Member> isInUse) {
    listDevices().stream()
        .skip(MAX_MEMBER_COUNT)
        .forEach(sighting -> sightingsByDevice.remove(sighting.getIdentity()));
    List<Member> byRecency = new ArrayList<>(members.values());
    byRecency.sort(Comparator.comparingLong(member -> -member.getLastSeenMillis()));
    int keptCount = 0;
    for (Member member : byRecency) {
      Sighting sighting = member.sighting;
      Sighting latest = sighting == null ? null : sightingsByDevice.get(sighting.getIdentity());
      boolean isObsolete =
          keptCount >= MAX_MEMBER_COUNT
              || latest == null
              || latest.lastSeenMillis() - member.getLastSeenMillis() > SUPERSEDED_MILLIS;
      if (isObsolete && !isInUse.test(member)) {
        members.remove(member.address);
      } else {
        keptCount++;
      }
    }
  }
}
