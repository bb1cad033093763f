package keel.peer;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HexFormat;
import keel.core.Edit;
import keel.peer.link.AccessPolicy;

/**
 * Shows a command, before it sends the token, that an address belongs to the peer of its directory.
 * An {@link Endpoint} alone does not: it may be stale, or copied from another directory.
 */
public final class IdentityProof {
  /** Needs no token, and takes the query parameter {@code challenge}. */
  public static final String PATH = "/identity";

  private IdentityProof() {}

  /**
   * Returns an HMAC under the token, in hexadecimal digits. It covers the format version because
   * another release may ignore a parameter, and the address so that a relay on a stale port fails.
   */
  public static byte[] computeProof(Endpoint endpoint, Path dataDirectory, String challenge)
      throws IOException {
    // Unlike the path, the file key is the same inside a container. Windows has none.
    Object fileKey = Files.readAttributes(dataDirectory, BasicFileAttributes.class).fileKey();
    Object directoryId = fileKey == null ? dataDirectory.toRealPath() : fileKey;
    String message =
        Edit.FORMAT_VERSION + "\0" + endpoint.http() + "\0" + directoryId + "\0" + challenge;
    return signMessage(endpoint, "keel identity 1", message);
  }

  /**
   * As {@link #computeProof}, but covers only the address. It is for an open editor, which outlives
   * an upgrade or a restored directory.
   */
  static byte[] computeAddressProof(Endpoint endpoint, String challenge) {
    return signMessage(endpoint, "keel address 1", endpoint.http() + "\0" + challenge);
  }

  private static byte[] signMessage(Endpoint endpoint, String label, String message) {
    byte[] proof =
        AccessPolicy.computeHmac(endpoint.token().getBytes(UTF_8), label, message.getBytes(UTF_8));
    return HexFormat.of().formatHex(proof).getBytes(UTF_8);
  }
}
