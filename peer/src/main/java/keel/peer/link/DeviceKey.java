package keel.peer.link;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.spec.ECGenParameterSpec;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.MalformedDataException;
import keel.storage.disk.Disk;
import org.jspecify.annotations.Nullable;

/**
 * The P-256 key pair with which one data directory authenticates its links. Immutable.
 *
 * <p>Its file is two equal records, so that the device keeps its id if one is damaged. Formats 1
 * and 2 stored one record.
 */
public final class DeviceKey {
  /** "KEELDKEY" in little-endian byte order. */
  private static final long MAGIC = 0x59454b444c45454bL;

  private static final int FORMAT_VERSION = 1;

  private final PrivateKey privateKey;
  private final byte[] encodedPublicKey;

  private DeviceKey(PrivateKey privateKey, byte[] encodedPublicKey) {
    this.privateKey = privateKey;
    this.encodedPublicKey = encodedPublicKey;
  }

  public static DeviceKey generate() {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"));
      KeyPair pair = generator.generateKeyPair();
      return new DeviceKey(pair.getPrivate(), pair.getPublic().getEncoded());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the Java runtime lacks P-256", e);
    }
  }

  /**
   * Reads {@code file} and restores a damaged record, or stores a new key there if it is absent. A
   * file without an intact record is kept aside and replaced, because a peer without links could
   * never deliver its saved edits.
   *
   * @param noteConsumer receives a note about each repair
   */
  public static DeviceKey loadOrCreate(Path file, Consumer<String> noteConsumer)
      throws IOException {
    if (Files.exists(file)) {
      try {
        byte[] content = readFile(file);
        DeviceKey key = decode(file, content);
        key.restoreRecords(file, content, noteConsumer);
        return key;
      } catch (MalformedDataException | GeneralSecurityException e) {
        Path damagedFile = createTemporarySibling(file, ".damaged");
        Files.move(file, damagedFile, ATOMIC_MOVE);
        noteConsumer.accept(
            "%s is corrupt, and is kept in %s; this peer is now a new device, and needs a new invitation if it has missed a revocation"
                .formatted(file.getFileName(), damagedFile.getFileName()));
      }
    }
    DeviceKey key = generate();
    key.writeFile(file);
    return key;
  }

  /**
   * Returns a message if {@code file} is damaged, or null if it is intact or absent. Writes
   * nothing.
   */
  public static @Nullable String findDamage(Path file) throws IOException {
    try {
      byte[] content = readFile(file);
      return decode(file, content).isIntactFile(content)
          ? null
          : file.getFileName() + " is corrupt; the next start restores it from its second copy";
    } catch (NoSuchFileException e) {
      return null;
    } catch (MalformedDataException | GeneralSecurityException e) {
      return file.getFileName() + " is corrupt; the next start makes this peer a new device";
    }
  }

  /**
   * Returns the id of the key in {@code file}, or null if that is absent or damaged. Writes
   * nothing.
   */
  public static @Nullable DeviceId findId(Path file) throws IOException {
    try {
      return decode(file, readFile(file)).getId();
    } catch (NoSuchFileException | MalformedDataException | GeneralSecurityException e) {
      return null;
    }
  }

  public DeviceId getId() {
    return DeviceId.fromPublicKey(encodedPublicKey);
  }

  public PrivateKey getPrivateKey() {
    return privateKey;
  }

  /** Returns the DER of the X.509 SubjectPublicKeyInfo. */
  public byte[] getEncodedPublicKey() {
    return encodedPublicKey.clone();
  }

  private boolean isIntactFile(byte[] content) {
    return Arrays.equals(content, encodeFile()) || Arrays.equals(content, encode());
  }

  private void restoreRecords(Path file, byte[] content, Consumer<String> noteConsumer) {
    try {
      if (!Arrays.equals(content, encodeFile())) {
        writeFile(file);
      }
      if (!isIntactFile(content)) {
        noteConsumer.accept(file.getFileName() + " is corrupt; restored from its second copy");
      }
    } catch (IOException e) { // A peer with a full disk still links.
      System.getLogger(DeviceKey.class.getName())
          .log(Level.WARNING, "cannot store a second copy in " + file + ": " + e.getMessage());
    }
  }

  private void writeFile(Path file) throws IOException {
    Path temporaryFile = createTemporarySibling(file, ".tmp");
    try {
      Files.write(temporaryFile, encodeFile(), WRITE, SYNC);
      Files.move(temporaryFile, file, ATOMIC_MOVE);
      Disk.syncParentDirectory(file);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
  }

  private byte[] encodeFile() {
    byte[] record = encode();
    return ByteBuffer.allocate(2 * record.length).put(record).put(record).array();
  }

  /**
   * A file that cannot be opened may be held by another program; one that cannot be read is
   * damaged.
   */
  private static byte[] readFile(Path file) throws IOException {
    try {
      return Files.readAllBytes(file);
    } catch (FileSystemException | ClosedChannelException e) {
      throw e;
    } catch (IOException e) {
      throw new MalformedDataException("cannot read " + file + ": " + e.getMessage());
    }
  }

  /** On POSIX file systems, a temporary file has mode 0600 from its creation. */
  private static Path createTemporarySibling(Path file, String suffix) throws IOException {
    Path absolute = file.toAbsolutePath();
    return Files.createTempFile(absolute.getParent(), absolute.getFileName() + ".", suffix);
  }

  /**
   * Layout: magic (8 bytes), version (1 byte), PKCS #8 private key and X.509 public key (each after
   * a varint length), CRC-32C of all that (8 bytes, little-endian).
   */
  private byte[] encode() {
    ByteWriter writer = new ByteWriter(256);
    writer.writeLong(MAGIC);
    writer.writeByte(FORMAT_VERSION);
    for (byte[] field : new byte[][] {privateKey.getEncoded(), encodedPublicKey}) {
      writer.writeVarint(field.length);
      writer.writeBytes(field);
    }
    writer.writeLong(computeChecksum(writer.toByteArray(), writer.size()));
    return writer.toByteArray();
  }

  private static DeviceKey decode(Path file, byte[] bytes)
      throws IOException, GeneralSecurityException {
    ByteReader reader = new ByteReader(RedundantRecords.selectIntactRecord(bytes, MAGIC));
    reader.advance(Long.BYTES);
    int version = reader.readByte();
    if (version != FORMAT_VERSION) {
      throw new IOException(
          file
              + " has format version "
              + version
              + ", expected "
              + FORMAT_VERSION
              + "; upgrade Keel");
    }
    PKCS8EncodedKeySpec spec = new PKCS8EncodedKeySpec(reader.readBytes(reader.readCount()));
    return new DeviceKey(
        KeyFactory.getInstance("EC").generatePrivate(spec), reader.readBytes(reader.readCount()));
  }

  private static long computeChecksum(byte[] bytes, int byteCount) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, 0, byteCount);
    return checksum.getValue();
  }
}
