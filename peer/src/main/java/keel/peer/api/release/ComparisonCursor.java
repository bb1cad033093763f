package keel.peer.api.release;

import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import keel.peer.api.context.Paging;
import org.jspecify.annotations.Nullable;

/**
 * Where a comparison continues: after {@code skipCount} changes, in the state with {@code
 * versionDigest}.
 */
record ComparisonCursor(long versionDigest, int skipCount) {
  private static final Pattern FORMAT = Pattern.compile("(\\p{XDigit}{16})\\.(\\d{1,9})");

  /** Returns null if {@code text} is empty. */
  static @Nullable ComparisonCursor parse(String text) {
    if (text.isEmpty()) {
      return null;
    }
    Matcher fields = FORMAT.matcher(text);
    if (!fields.matches()) {
      throw Paging.createCursorError(text);
    }
    return new ComparisonCursor(
        HexFormat.fromHexDigitsToLong(fields.group(1)), Integer.parseInt(fields.group(2)));
  }

  @Override
  public String toString() {
    return HexFormat.of().toHexDigits(versionDigest) + "." + skipCount;
  }
}
