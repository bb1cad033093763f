package keel.core.text;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import keel.core.state.Entry.MarkTombstone;
import keel.core.state.Entry.Markup;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.SiteTable;

/**
 * The addition or removal of a mark on a part of a number, which changes its value. It is stored as
 * an erasure whose type has a prefix, and so matches no mark.
 */
public record MarkChange(Node family, Markup markup, boolean isAddition, Change change) {
  private static final String ADDITION_PREFIX = "\uffff+";
  private static final String REMOVAL_PREFIX = "\uffff-";

  /** Returns the mark whose erasure records the addition or removal of {@code markup}. */
  public static Markup encodeMarkup(Markup markup, boolean isAddition) {
    return copyWithType(markup, (isAddition ? ADDITION_PREFIX : REMOVAL_PREFIX) + markup.type());
  }

  /** Returns the changes that some head has not seen, and that are still in effect. */
  static List<MarkChange> listDisputed(Node family, Heads heads, SiteTable sites) {
    List<MarkChange> changes = new ArrayList<>(0);
    for (MarkTombstone tombstone : family.<MarkTombstone>getList(EntryKind.MARK_TOMBSTONE)) {
      String type = tombstone.markup().type();
      if (type.startsWith(ADDITION_PREFIX) || type.startsWith(REMOVAL_PREFIX)) {
        MarkChange next =
            new MarkChange(
                family,
                copyWithType(
                    Markups.getRemovedMarkup(tombstone), type.substring(ADDITION_PREFIX.length())),
                type.startsWith(ADDITION_PREFIX),
                heads.getChange(family, tombstone.id()));
        if (!next.change.isCommon() && !changes.removeIf(next::isInverseOf)) {
          changes.add(next);
        }
      }
    }
    changes.removeIf(
        each -> each.isAddition != each.hasMark(family.getList(EntryKind.MARK), sites));
    return changes;
  }

  boolean coversCell(Cell cell, SiteTable sites) {
    return cell.range.family().id == family.id
        && Markups.countCharacters(markup, cell.text, sites) > 0;
  }

  /** Reverts those {@code changes} in {@code marks} that are hidden, unless an equal one is not. */
  static void revertHidden(
      List<MarkChange> changes,
      Predicate<MarkChange> isHidden,
      List<Markup> marks,
      SiteTable sites) {
    List<MarkChange> hidden = changes.stream().filter(isHidden).toList();
    for (MarkChange each : hidden) {
      if (changes.stream()
          .noneMatch(
              other ->
                  !hidden.contains(other)
                      && other.isAddition == each.isAddition
                      && Markups.haveSameValue(other.markup, each.markup))) {
        each.revertIn(marks, sites);
      }
    }
  }

  private void revertIn(List<Markup> marks, SiteTable sites) {
    if (isAddition) {
      Markups.eraseRange(marks, markup, _ -> true, family.text, sites);
    } else if (!hasMark(marks, sites)) {
      marks.add(markup);
    }
  }

  private boolean hasMark(List<Markup> marks, SiteTable sites) {
    return marks.stream().anyMatch(other -> Markups.shareRange(other, markup, sites));
  }

  private boolean isInverseOf(MarkChange other) {
    return isAddition != other.isAddition
        && change.isEquivalentTo(other.change)
        && Markups.haveSameValue(markup, other.markup);
  }

  private static Markup copyWithType(Markup markup, String type) {
    return new Markup(markup.id(), markup.first(), markup.last(), type, markup.attributes());
  }
}
