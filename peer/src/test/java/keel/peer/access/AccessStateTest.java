package keel.peer.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import keel.core.ByteReader;
import keel.core.MalformedDataException;
import keel.peer.access.Roster.Enrollment;
import keel.peer.link.AccessPolicy;
import keel.peer.link.DeviceId;
import keel.replication.Link;
import org.junit.jupiter.api.Test;

class AccessStateTest {
  private static final AdminKey KEY = AdminKey.generate();
  private static final byte[] SECRET = new byte[32];
  private static final AccessState INITIAL = new AccessState(KEY.getManualId(), SECRET);
  private static final DeviceId MEMBER = new DeviceId(1, 1);
  private static final DeviceId LOST = new DeviceId(2, 2);
  private static final DeviceId OTHER_LOST = new DeviceId(3, 3);
  private static final DeviceId SPARE = new DeviceId(4, 4);

  @Test
  void revocationSignedWithAnotherKeyIsRejected() throws Exception {
    AdminKey otherKey = AdminKey.generate();
    AccessState forged =
        new AccessState(otherKey.getManualId(), SECRET)
            .revokeDevices(createRequest(otherKey), Set.of(MEMBER), Set.of(LOST));

    assertThatThrownBy(() -> merge(INITIAL, forged)).hasMessageContaining("signature");
  }

  @Test
  void everyAlteredByteAndEveryTruncationIsRejected() throws Exception {
    byte[] encoded =
        INITIAL.revokeDevices(createRequest(KEY), Set.of(LOST), Set.of(MEMBER)).encode();
    for (int index = 0; index < encoded.length; index++) {
      byte[] altered = encoded.clone();
      altered[index] ^= 2;
      for (byte[] input : new byte[][] {altered, Arrays.copyOf(encoded, index)}) {
        assertThatThrownBy(() -> INITIAL.mergeEncoded(new ByteReader(input), false), "%d", index)
            .isInstanceOf(MalformedDataException.class);
      }
    }
  }

  @Test
  void replayedRevocationChangesNothing() throws Exception {
    AccessState first =
        INITIAL.revokeDevices(createRequest(KEY), Set.of(LOST), Set.of(MEMBER, OTHER_LOST));
    AccessState second =
        first.revokeDevices(createRequest(KEY), Set.of(OTHER_LOST), Set.of(MEMBER));

    assertThat(merge(second, first)).isSameAs(second);
    assertThat(merge(first, second).findCurrentSecret()).isEqualTo(second.findCurrentSecret());
    assertThat(merge(INITIAL, second).createPolicy(null).isRevoked(LOST)).isTrue();
  }

  @Test
  void concurrentRevocationsAdmitOnlyWhatBothRetain() throws Exception {
    AccessState left =
        INITIAL.revokeDevices(createRequest(KEY), Set.of(LOST), Set.of(MEMBER, OTHER_LOST));
    AccessState right =
        INITIAL.revokeDevices(createRequest(KEY), Set.of(OTHER_LOST), Set.of(MEMBER, LOST, SPARE));

    assertThat(merge(left, right).computeDigest()).isEqualTo(merge(right, left).computeDigest());
    for (AccessState merged : new AccessState[] {merge(left, right), merge(right, left)}) {
      AccessPolicy policy = merged.createPolicy(null);
      assertThat(merged.findCurrentSecret()).isNull();
      assertThat(policy.isRevoked(LOST) && policy.isRevoked(OTHER_LOST)).isTrue();
      assertThat(policy.checkEnrollment(MEMBER, 0)).isTrue();
      assertThat(policy.checkEnrollment(SPARE, 0)).isFalse();
    }
  }

  @Test
  void rosterDropsAndRejectsEnrollmentsUnderARetiredSecret() throws Exception {
    AccessPolicy before = INITIAL.createPolicy(null);
    AccessPolicy after =
        INITIAL.revokeDevices(createRequest(KEY), Set.of(LOST), Set.of()).createPolicy(null);
    Enrollment retired = new Enrollment(SPARE, "a\u001b[2J", before.computeEnrollmentTag(SPARE));
    Roster roster = new Roster();
    roster.addDevice(retired, before, 1, 1);
    assertThat(roster.listEnrollments()).extracting(Enrollment::name).containsExactly("a?[2J");

    roster.applyPolicy(after);

    assertThat(roster.addDevice(retired, after, 2, 2)).isNull();
    assertThat(roster.listEnrollments()).isEmpty();
    Enrollment current = new Enrollment(SPARE, "a", after.computeEnrollmentTag(SPARE));
    assertThat(roster.addDevice(current, after, 3, 3)).isEqualTo(current);
  }

  @Test
  void laterRevocationRetainsAnExcludedDeviceOnlyIfItIsKept() throws Exception {
    AccessPolicy before = INITIAL.createPolicy(null);
    AccessPolicy after =
        INITIAL.revokeDevices(createRequest(KEY), Set.of(LOST), Set.of()).createPolicy(null);
    Roster roster = new Roster();
    roster.addDevice(
        new Enrollment(SPARE, "spare", before.computeEnrollmentTag(SPARE)), before, 1, 1);
    roster.applyPolicy(after);
    List<Device> devices = roster.listDevices(after, null, Set.of());

    assertThat(devices).extracting(Device::status).containsExactly(Device.Status.EXCLUDED);
    for (List<String> kept : List.of(List.<String>of(), List.of("spare"))) {
      RevocationRequest request =
          new RevocationRequest(KEY, List.of(), Instant.MAX, kept, false, null);
      assertThat(request.classifyDevices(devices, Instant.MAX, false).retained())
          .extracting(Device::name)
          .isEqualTo(kept);
    }
  }

  @Test
  void revocationOfAFullRosterFitsOneFrame() throws Exception {
    SplittableRandom random = new SplittableRandom(1);
    Set<DeviceId> retained = new HashSet<>();
    while (retained.size() < Roster.MAX_DEVICE_COUNT) {
      retained.add(new DeviceId(random.nextLong(), random.nextLong()));
    }
    AccessState state = INITIAL.revokeDevices(createRequest(KEY), Set.of(LOST), retained);

    assertThat(state.encode().length).isLessThan(Link.MAX_FRAME_BYTES / 6);
    AccessPolicy policy = merge(INITIAL, state).createPolicy(null);
    assertThat(retained).allMatch(device -> policy.checkEnrollment(device, 0));
  }

  private static AccessState merge(AccessState target, AccessState source) {
    return target.mergeEncoded(new ByteReader(source.encode()), false);
  }

  static RevocationRequest createRequest(AdminKey key) {
    return new RevocationRequest(key, List.of(), Instant.EPOCH, List.of(), false, null);
  }
}
