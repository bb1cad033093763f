package keel.peer.release;

import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import keel.core.Id;
import keel.peer.api.context.Paging;
import org.jspecify.annotations.Nullable;

/**
 * Where a comparison continues: after {@code skipCount} changes of the walk from {@code start}, in
 * the state with {@code versionDigest}.
 */
record ComparisonCursor(long versionDigest, Id start, int skipCount) {
  private static final Pattern FORMAT = Pattern.compile("(\\p{XDigit}{16})\\.([^.]+)\\.(\\d{1,9})");

  /** Returns null if {@code text} is empty. */
  static @Nullable ComparisonCursor parse(String text) {
    if (text.isEmpty()) {
      return null;
    }
    Matcher fields = FORMAT.matcher(text);
    Id start = fields.matches() ? Id.parse(fields.group(2)) : null;
    if (start == null) {
      throw Paging.createCursorError(text);
    }
    return new ComparisonCursor(
        HexFormat.fromHexDigitsToLong(fields.group(1)), start, Integer.parseInt(fields.group(3)));
  }

  @Override
  public String toString() {
    return HexFormat.of().toHexDigits(versionDigest) + "." + start + "." + skipCount;
  }
}
