package keel.core.table;

import java.math.BigDecimal;
import java.util.regex.Pattern;
import keel.core.NodeView;
import keel.core.PinnedUnicode;
import org.jspecify.annotations.Nullable;

/**
 * The attributes that hold column identities, and their parsers. A value that does not parse counts
 * as absent, because any state that peers merge must read as some grid.
 *
 * <p>An original column's id is its number, from 1, and so is its default position. A table
 * therefore needs no preparation for its first column edit, and peers have nothing to agree on.
 */
public final class TableAttributes {
  public static final String PREFIX = "keel-";

  /** On an entry: the id of its first column. */
  public static final String COLUMN = PREFIX + "column";

  /** On an entry with {@link #COLUMN}: the id of its last column, if it spans several. */
  public static final String LAST_COLUMN = PREFIX + "last-column";

  /** On the table, followed by a column id: a decimal number that orders the column. */
  public static final String POSITION = PREFIX + "position-";

  /** On the table, followed by a column id: present if the column is deleted. */
  public static final String DELETED = PREFIX + "deleted-";

  /** On an entry: the id of the merged entry that it replaces in its remaining rows or columns. */
  public static final String COPY_OF = PREFIX + "copy-of";

  /** On a reference to rows: the id of their table when the reference was written. */
  public static final String SOURCE_TABLE = PREFIX + "source-table";

  /** On the table, followed by a number: the pin of an original column that no entry names. */
  public static final String ORIGINAL = PREFIX + "original-";

  /**
   * The pin of a merged entry whose rows or columns a command has changed. Only these and copies
   * are checked.
   */
  public static final String CHANGED_SPAN = PREFIX + "changed-span";

  /** The pin of an entry, followed by the id of a row that a command has deleted from its span. */
  public static final String DELETED_ROW = PREFIX + "removed-row-";

  /**
   * The pin of an entry, followed by the id of a row that had interrupted its span before a
   * deletion.
   */
  public static final String ENDS_BEFORE = PREFIX + "ends-before-";

  public static final String MORE_ROWS = "morerows";

  /** Bounds the grid that one attribute value can ask for. */
  static final int MAX_COLUMN_NUMBER = 9999;

  private static final Pattern NUMBER = Pattern.compile("[0-9]{1,4}");
  private static final Pattern DECIMAL = Pattern.compile("-?[0-9]{1,9}(\\.[0-9]{1,9999})?");
  private static final Pattern COLUMN_ID =
      Pattern.compile("[1-9][0-9]{0,3}|n[0-9a-z]{1,13}|nm?[0-9]{1,9}p[0-9]{12,9999}");

  /** An id of format 1 is random, and no longer than this. */
  private static final int MAX_RANDOM_ID_LENGTH = 14;

  private TableAttributes() {}

  /** Returns whether the table attribute {@code name} inserts, moves or deletes a column. */
  public static boolean isColumnChange(String name) {
    return name.startsWith(POSITION) || name.startsWith(DELETED);
  }

  /** Returns a number up to {@link #MAX_COLUMN_NUMBER}, or 0 for any other {@code value}. */
  public static int parseNumber(@Nullable String value) {
    return value != null && NUMBER.matcher(PinnedUnicode.stripWhiteSpace(value)).matches()
        ? Integer.parseInt(PinnedUnicode.stripWhiteSpace(value))
        : 0;
  }

  static @Nullable BigDecimal parsePosition(@Nullable String value) {
    return value != null && DECIMAL.matcher(value).matches() ? new BigDecimal(value) : null;
  }

  /** Returns the id of a column that is inserted at {@code position}, which has random digits. */
  public static String createColumnId(BigDecimal position) {
    return "n" + position.toPlainString().replace('-', 'm').replace('.', 'p');
  }

  /** Returns where the column {@code id} was created; for a random id, after all others. */
  public static BigDecimal getInitialPosition(String id) {
    if (!id.startsWith("n")) {
      return new BigDecimal(id);
    }
    return id.length() <= MAX_RANDOM_ID_LENGTH
        ? BigDecimal.valueOf(MAX_COLUMN_NUMBER + 1)
        : new BigDecimal(id.substring(1).replace('m', '-').replace('p', '.'));
  }

  public static boolean isColumnId(String value) {
    return COLUMN_ID.matcher(value).matches();
  }

  public static @Nullable String getColumnId(NodeView entry, String attribute) {
    String value = entry.attributes().get(attribute);
    return value != null && isColumnId(value) ? value : null;
  }
}
