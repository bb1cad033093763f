package keel.core.text;

import java.util.List;
import keel.core.state.Entry.TextSides;
import keel.core.state.EntryKind;
import keel.core.state.Node;

/** The concurrent versions of a text, numbered from the latest to the earliest. */
public interface Heads {
  int size();

  long getTimestamp(int head);

  /** Returns the change {@code id} of the text of {@code family}. */
  Change getChange(Node family, long id);

  /** Returns the entries of sides whose winner some head has not seen, in the stored order. */
  default List<TextSides> listDisputedSides(Node family) {
    return family.<TextSides>getList(EntryKind.TEXT_SIDE).stream()
        .filter(entry -> !getChange(family, entry.winner()).isCommon())
        .toList();
  }

  /** Returns the same object at each call for {@code family}. */
  FamilyMarks getMarks(Node family);
}
