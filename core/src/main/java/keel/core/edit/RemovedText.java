package keel.core.edit;

import java.util.ArrayList;
import java.util.List;
import keel.core.state.EntryKind;
import keel.core.state.KeyRange;
import keel.core.state.Node;
import keel.core.state.SiteTable;
import keel.core.state.Text;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive characters that an edit removed from one member, with the keys of their neighbours at
 * that time. A neighbour is null at an end of the member. Once an undone split has replaced the
 * neighbours by copies, the keys of {@code text} no longer determine its position among them.
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record RemovedText(Text text, int @Nullable [] leftKey, int @Nullable [] rightKey) {
  /** Divides the indexes {@code from} to {@code to} (exclusive) of {@code before} by member. */
  static List<RemovedText> divideByMember(
      Node family, Text before, int from, int to, SiteTable sites) {
    List<RemovedText> parts = new ArrayList<>(1);
    for (int start = from; start < to; ) {
      long member =
          KeyRange.findOwner(family, EntryKind.TEXT_BOUNDARY, before.getKey(start), sites);
      KeyRange range = KeyRange.ofMember(family, EntryKind.TEXT_BOUNDARY, member);
      int memberEnd = range.getEnd(before, sites);
      int end = Math.min(to, memberEnd);
      parts.add(
          new RemovedText(
              before.slice(start, end),
              start > range.getStart(before, sites) ? before.getKey(start - 1) : null,
              end < memberEnd ? before.getKey(end) : null));
      start = end;
    }
    return parts;
  }
}
