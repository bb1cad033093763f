package keel.core.text;

import java.util.List;
import keel.core.state.Entry.MarkTombstone;
import keel.core.state.Entry.Markup;
import keel.core.state.EntryKind;
import keel.core.state.Node;

/**
 * A <i>resize record</i> has the range of a mark before or after a resize. Marks that share keys
 * with it are versions of one element. It is stored as an erasure whose type has a prefix, and so
 * matches no mark.
 */
public final class MarkResizes {
  private static final String TYPE_PREFIX = "\uffff~";

  private MarkResizes() {}

  public static MarkTombstone createRecord(long id, Markup range) {
    return Markups.createErasure(id, Markups.copyWithType(range, TYPE_PREFIX + range.type()));
  }

  public static boolean isRecord(MarkTombstone tombstone) {
    return tombstone.markup().type().startsWith(TYPE_PREFIX);
  }

  /** Returns the recorded mark, with the id of {@code record}. */
  public static Markup getRange(MarkTombstone record) {
    Markup range = Markups.getRemovedMarkup(record).copy(record.id());
    return Markups.copyWithType(range, range.type().substring(TYPE_PREFIX.length()));
  }

  /** Returns the recorded ranges, oldest first within a site. */
  public static List<Markup> listRanges(Node family) {
    return family.<MarkTombstone>getList(EntryKind.MARK_TOMBSTONE).stream()
        .filter(MarkResizes::isRecord)
        .map(MarkResizes::getRange)
        .toList();
  }
}
