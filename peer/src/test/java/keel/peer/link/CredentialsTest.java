package keel.peer.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class CredentialsTest {
  private static final AccessPolicy POLICY = AccessPolicy.of(new UUID(1, 2), new byte[32]);

  @TempDir Path directory;

  @Test
  void proofIsValidOnlyForTheKeyThatItWasMadeFor() throws Exception {
    byte[] publicKey = DeviceKey.generate().getEncodedPublicKey();
    MembershipProof proof =
        DeviceCertificates.readProof(
            DeviceCertificates.createCertificate(publicKey, POLICY.createProof(publicKey)));
    assertThat(POLICY.checkProof(publicKey, proof)).isNull();
    assertThat(POLICY.checkProof(DeviceKey.generate().getEncodedPublicKey(), proof))
        .isEqualTo(Refusal.WRONG_SECRET);
  }

  @Test
  void newerProofIsDistinguishedFromAMalformedOne() {
    byte[] encoded = POLICY.createProof(new byte[1]).encode();
    for (int length = 0; length < encoded.length; length++) {
      byte[] truncated = Arrays.copyOf(encoded, length);
      assertThatThrownBy(() -> MembershipProof.decode(truncated))
          .hasMessageContaining("not a Keel peer");
    }
    encoded[Long.BYTES]++;
    assertThatThrownBy(() -> MembershipProof.decode(encoded)).hasMessageContaining("upgrade");
  }

  @Test
  void keyPersistsAndADamagedOneIsKeptAsideAndReplaced() throws Exception {
    Path file = directory.resolve("device.key");
    DeviceId firstId = DeviceKey.loadOrCreate(file, _ -> {}).getId();
    assertThat(DeviceKey.loadOrCreate(file, _ -> {}).getId()).isEqualTo(firstId);

    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 4] ^= 1;
    bytes[3 * bytes.length / 4] ^= 1;
    Files.write(file, bytes);
    assertThat(DeviceKey.findDamage(file)).contains("new device");
    DeviceId secondId = DeviceKey.loadOrCreate(file, _ -> {}).getId();
    assertThat(secondId).isNotEqualTo(firstId);
    assertThat(DeviceKey.loadOrCreate(file, _ -> {}).getId()).isEqualTo(secondId);
    assertThat(directory).isDirectoryContaining("glob:**.damaged");
  }

  @Test
  void keySurvivesAFlippedBitAtAnyOffset() throws Exception {
    Path file = directory.resolve("device.key");
    DeviceId expectedId = DeviceKey.loadOrCreate(file, _ -> {}).getId();
    byte[] content = Files.readAllBytes(file);

    for (int offset = 0; offset < content.length; offset++) {
      byte[] damaged = content.clone();
      damaged[offset] ^= 1;
      Files.write(file, damaged);
      assertThat(DeviceKey.findId(file)).isEqualTo(expectedId);
      assertThat(DeviceKey.findDamage(file)).contains("second copy");
    }
  }

  @Test
  void keyOfAnEarlierReleaseGetsItsSecondRecordWithoutANote() throws Exception {
    Path file = directory.resolve("device.key");
    DeviceKey.loadOrCreate(file, _ -> {});
    byte[] expected = Files.readAllBytes(file);
    Files.write(file, Arrays.copyOf(expected, expected.length / 2));
    assertThat(DeviceKey.findDamage(file)).isNull();
    List<String> notes = new ArrayList<>();

    DeviceKey.loadOrCreate(file, notes::add);

    assertThat(file).hasBinaryContent(expected);
    assertThat(notes).isEmpty();
  }

  /** A directory opens, and then fails each read, as a file with a bad sector does. */
  @Test
  @DisabledOnOs(OS.WINDOWS)
  void unreadableKeyIsReplaced() throws Exception {
    Path file = Files.createSymbolicLink(directory.resolve("device.key"), directory);
    assertThat(DeviceKey.loadOrCreate(file, _ -> {}).getId()).isEqualTo(DeviceKey.findId(file));
  }

  @Test
  @DisabledOnOs(OS.WINDOWS)
  void keyFileIsReadableByItsOwnerOnly() throws Exception {
    Path file = directory.resolve("device.key");
    DeviceKey.loadOrCreate(file, _ -> {});
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");
  }
}
