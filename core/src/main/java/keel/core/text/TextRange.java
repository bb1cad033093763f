package keel.core.text;

import keel.core.state.KeyRange;
import keel.core.state.Node;
import keel.core.state.OrderKeys;
import keel.core.state.SiteTable;
import keel.core.state.Text;

/** The characters of a text family whose keys lie between {@code lower} and {@code upper}. */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record TextRange(Node family, int[] lower, int[] upper) {
  /** Bounds below and above every key. */
  @SuppressWarnings("MutablePublicArray")
  public static final int[] MIN_KEY = OrderKeys.getBoundAfter(new int[0]);

  @SuppressWarnings("MutablePublicArray")
  public static final int[] MAX_KEY = {Integer.MAX_VALUE, SiteTable.INITIAL_SITE, 1};

  public static TextRange of(Node family, KeyRange keys) {
    return new TextRange(
        family,
        keys.lower() == null ? MIN_KEY : keys.lower(),
        keys.upper() == null ? MAX_KEY : keys.upper());
  }

  /** Returns the characters of {@code text}, a version of the family's, that lie in the range. */
  public Text slice(Text text, SiteTable sites) {
    return text.slice(text.getRank(lower, sites), text.getRank(upper, sites));
  }

  /** Returns whether {@code key} is {@code lower} or lies in the range. */
  public boolean containsKey(int[] key, SiteTable sites) {
    return OrderKeys.compare(lower, key, sites) <= 0 && OrderKeys.compare(key, upper, sites) < 0;
  }
}
