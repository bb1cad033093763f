package keel.core;

import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Who made an edit. Without {@code keyId}, {@code name} is whatever its client sent.
 *
 * @param keyId names the key of the signed-in person, and so that person; only the peer can set it
 * @param deviceId the start of the id of the device on which that person was signed in
 * @param site that of the edit or release which names {@code keyId}; 0 in an annotation, which no
 *     release before 0.4.0 could write
 */
public record Attribution(String name, @Nullable String keyId, String deviceId, long site) {
  private static final String SEPARATOR = "\u001f";
  private static final Pattern SITE_PATTERN = Pattern.compile("[0-9a-f]{1,16}");

  public Attribution(String name, @Nullable String keyId, String deviceId) {
    this(name, keyId, deviceId, 0);
  }

  /** Reverses {@link #encode} and {@link #appendSite}. Any other text is an unverified name. */
  public static Attribution parse(String encoded) {
    String[] fields = encoded.split(SEPARATOR, -1);
    if (fields.length == 4 && SITE_PATTERN.matcher(fields[3]).matches()) {
      return new Attribution(
          fields[0], fields[1], fields[2], Long.parseUnsignedLong(fields[3], 16));
    }
    return fields.length == 3
        ? new Attribution(fields[0], fields[1], fields[2])
        : new Attribution(encoded, null, "");
  }

  /**
   * Adds {@code site}, which has stored the author field {@code stored}, if that names a key.
   * Releases before 0.4.0 stored any text there, so only the site can prove a sign-in.
   */
  public static String appendSite(String stored, long site) {
    if (!stored.contains(SEPARATOR)) {
      return stored;
    }
    return stored.split(SEPARATOR, -1).length == 3
        ? stored + SEPARATOR + Long.toHexString(site)
        : encodeUnverified(stored);
  }

  /** Returns the author field of an edit. */
  public String encode() {
    return keyId == null ? name : String.join(SEPARATOR, name, keyId, deviceId);
  }

  /** Returns the author field for a {@code name} from a request, which never parses as verified. */
  public static String encodeUnverified(String name) {
    return name.replace(SEPARATOR, " ");
  }

  /** Returns the name for a text that is written once, and so cannot say that it is verified. */
  public String formatName() {
    return keyId != null ? name : formatLabel(/* isKeyValid= */ false, /* hasPeople= */ false);
  }

  /**
   * Returns the text that listings show. If {@code hasPeople}, every name without a valid key is
   * labelled, whatever its characters.
   */
  public String formatLabel(boolean isKeyValid, boolean hasPeople) {
    if (keyId != null) {
      return name + (isKeyValid ? " (verified on " + deviceId + ")" : " (unverified)");
    }
    return (hasPeople && !name.isEmpty()) || name.contains("(verified")
        ? name + " (unverified)"
        : name;
  }
}
