package keel.core;

import org.jspecify.annotations.Nullable;

/**
 * Who made an edit. Without {@code personId}, {@code name} is whatever its client sent.
 *
 * @param personId the signed-in person, which only the peer can set
 * @param deviceId the start of the id of the device on which that person was signed in
 */
public record Attribution(String name, @Nullable String personId, String deviceId) {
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
    return personId == null ? name : String.join(SEPARATOR, name, personId, deviceId);
  }

  /** Returns the author field for a {@code name} from a request, which never parses as verified. */
  public static String encodeUnverified(String name) {
    return name.replace(SEPARATOR, " ");
  }

  /** Returns the text that listings show. No unverified name gives that of a verified person. */
  public String formatLabel() {
    if (personId != null) {
      return name + " (verified on " + deviceId + ")";
    }
    return name.contains("(verified") ? name + " (unverified)" : name;
  }
}
