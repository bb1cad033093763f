package keel.core.text;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import keel.core.state.Entry.MarkTombstone;
import keel.core.state.Entry.Markup;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.SiteTable;

/**
 * The addition or removal of a mark on a part of a number, which changes its value. It is stored as
 * an erasure whose type has a prefix, and so matches no mark.
 *
 * @param generation above that of each change that its author saw
 */
public record MarkChange(Markup markup, boolean isAddition, long generation) {
  private static final String TYPE_PREFIX = "\uffff";
  private static final Pattern ENCODED_TYPE =
      Pattern.compile(TYPE_PREFIX + "([0-9]{1,18})([-+])((?s).*)");

  /** Returns the changes of {@code family} in the order of their generations. */
  public static List<MarkChange> listAll(Node family) {
    List<MarkChange> changes = new ArrayList<>(0);
    for (MarkTombstone tombstone : family.<MarkTombstone>getList(EntryKind.MARK_TOMBSTONE)) {
      String type = tombstone.markup().type();
      Matcher matcher = type.startsWith(TYPE_PREFIX) ? ENCODED_TYPE.matcher(type) : null;
      if (matcher != null && matcher.matches()) {
        changes.add(
            new MarkChange(
                Markups.copyWithType(Markups.getRemovedMarkup(tombstone), matcher.group(3)),
                matcher.group(2).equals("+"),
                Long.parseLong(matcher.group(1))));
      }
    }
    changes.sort(Comparator.comparingLong(MarkChange::generation));
    return changes;
  }

  /** Returns one mark for each range and format among {@code changes}. */
  public static List<Markup> listDistinctMarks(List<MarkChange> changes) {
    List<Markup> marks = new ArrayList<>(0);
    for (MarkChange change : changes) {
      marks.removeIf(markup -> Markups.haveSameValue(markup, change.markup));
      marks.add(change.markup);
    }
    return marks;
  }

  /** Returns whether this changes the format of {@code other} on all of its characters. */
  public boolean coversMark(Markup other, SiteTable sites) {
    return Markups.containsRange(markup, other, sites);
  }

  /** Returns the mark whose erasure records this change. */
  public Markup encodeMarkup() {
    return Markups.copyWithType(
        markup, TYPE_PREFIX + generation + (isAddition ? "+" : "-") + markup.type());
  }
}
