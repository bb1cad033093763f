package keel.core.text;

import java.util.List;
import java.util.stream.Stream;
import keel.core.state.Entry.MarkTombstone;
import keel.core.state.Entry.Markup;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.SiteTable;

/**
 * An undo of an earlier format removes a typed exponent without a tombstone for its mark. Whoever
 * else edits that text therefore stores a backup of the mark: an erasure whose type has a prefix,
 * and so matches no mark.
 */
public final class MarkBackups {
  private static final String TYPE_PREFIX = "\uffff=";

  private MarkBackups() {}

  public static MarkTombstone createBackup(long id, Markup markup) {
    return Markups.createErasure(id, Markups.copyWithType(markup, TYPE_PREFIX + markup.type()));
  }

  /** Returns the marks that have a backup, each with the id of that. */
  public static List<Markup> listAll(Node family) {
    return streamRemoved(family)
        .filter(markup -> markup.type().startsWith(TYPE_PREFIX))
        .map(markup -> Markups.copyWithType(markup, markup.type().substring(TYPE_PREFIX.length())))
        .toList();
  }

  /** Returns the marks that were removed with their characters, and that only a backup records. */
  public static List<Markup> listLostMarks(Node family, SiteTable sites) {
    return listAll(family).stream()
        .filter(markup -> Markups.countCharacters(markup, family.text, sites) == 0)
        .filter(
            markup ->
                Stream.concat(
                        family.<Markup>getList(EntryKind.MARK).stream(), streamRemoved(family))
                    .noneMatch(other -> Markups.shareRange(markup, other, sites)))
        .toList();
  }

  private static Stream<Markup> streamRemoved(Node family) {
    return family.<MarkTombstone>getList(EntryKind.MARK_TOMBSTONE).stream()
        .map(Markups::getRemovedMarkup);
  }
}
