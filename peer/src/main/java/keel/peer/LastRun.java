package keel.peer;

import java.lang.System.Logger.Level;
import java.security.SecureRandom;
import java.util.Base64;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.MalformedDataException;
import keel.replication.PeerAddress;
import keel.storage.StorageException;
import keel.storage.directory.DataDirectory;
import org.jspecify.annotations.Nullable;

/**
 * What a peer keeps across restarts, so that an open editor tab can reconnect and other peers find
 * it at its old port. Losing it costs a new token and new ports, nothing else.
 *
 * <p>Layout: the string {@code keel-last-run}, the format version, the token, both ports, and the
 * advertised address; strings and varints as {@link ByteWriter} writes them.
 */
record LastRun(String token, int httpPort, int listenPort, PeerAddress advertisedAddress) {
  private static final String FILE_NAME = "last-run";
  private static final String MAGIC = "keel-last-run";
  private static final int FORMAT_VERSION = 1;
  private static final int TOKEN_BYTES = 24;
  private static final int MAX_PORT = 65_535;

  /** Returns null if the file is absent or unusable. */
  static @Nullable LastRun read(DataDirectory directory) {
    try {
      byte[] bytes = directory.readSideFile(FILE_NAME);
      return bytes == null ? null : decode(new ByteReader(bytes));
    } catch (MalformedDataException | IllegalArgumentException | StorageException e) {
      Peer.getLogger().log(Level.WARNING, "ignoring the file " + FILE_NAME + ": " + e.getMessage());
      return null;
    }
  }

  static String createToken() {
    byte[] bytes = new byte[TOKEN_BYTES];
    new SecureRandom().nextBytes(bytes);
    return Base64.getUrlEncoder().encodeToString(bytes);
  }

  void write(DataDirectory directory) {
    ByteWriter writer = new ByteWriter(128);
    writer.writeString(MAGIC);
    writer.writeVarint(FORMAT_VERSION);
    writer.writeString(token);
    writer.writeVarint(httpPort);
    writer.writeVarint(listenPort);
    writer.writeString(advertisedAddress.toString());
    try {
      directory.writeSideFile(FILE_NAME, writer.toByteArray());
    } catch (StorageException e) {
      Peer.getLogger().log(Level.WARNING, "cannot save the token and ports: " + e.getMessage());
    }
  }

  /** Omits the token. */
  @Override
  public String toString() {
    return "LastRun httpPort=" + httpPort + ", listenPort=" + listenPort;
  }

  private static LastRun decode(ByteReader reader) {
    if (!reader.readString().equals(MAGIC)) {
      throw new MalformedDataException("it is corrupt: the magic number is wrong");
    }
    long version = reader.readVarint();
    if (version != FORMAT_VERSION) {
      throw new MalformedDataException(
          "it is too new: format version " + version + ", expected " + FORMAT_VERSION);
    }
    String token = reader.readString();
    if (Base64.getUrlDecoder().decode(token).length != TOKEN_BYTES) {
      throw new MalformedDataException("it is corrupt: the token has the wrong length");
    }
    return new LastRun(
        token,
        reader.readInt(MAX_PORT),
        reader.readInt(MAX_PORT),
        PeerAddress.parse(reader.readString()));
  }
}
