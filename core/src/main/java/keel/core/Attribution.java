package keel.core;

import org.jspecify.annotations.Nullable;

/**
 * Who made an edit. Without {@code keyId}, {@code name} is whatever its client sent.
 *
 * @param keyId names the key of the signed-in person, and so that person; only the peer can set it
 * @param deviceId the start of the id of the device on which that person was signed in
 */
public record Attribution(String name, @Nullable String keyId, String deviceId) {
  private static final String SEPARATOR = "\u001f";

  /** Reverses {@link #encode}. Any other text is an unverified name. */
  public static Attribution parse(String encoded) {
    String[] fields = encoded.split(SEPARATOR, -1);
    return fields.length == 3
        ? new Attribution(fields[0], fields[1], fields[2])
        : new Attribution(encoded, null, "");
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
