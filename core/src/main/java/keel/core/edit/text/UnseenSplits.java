package keel.core.edit.text;

import keel.core.Operation;
import keel.core.edit.context.Arguments;
import keel.core.edit.context.EditContext;
import keel.core.edit.context.Revision;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.KeyRange;
import keel.core.state.Node;
import keel.core.state.OrderKeys;
import keel.core.state.Text;
import keel.core.text.Words;
import keel.core.tree.Joins;
import org.jspecify.annotations.Nullable;

/** Chooses the paragraph of an insertion at a split that its author has not seen. */
record UnseenSplits(EditContext edit, EditRevisions revisions) {
  /**
   * Returns whether a word starts at {@code index} of {@code part}, and a split directly follows
   * the separator before it. After removed text, an insertion may replace that instead.
   */
  boolean hasSplitBeforeWord(Revision.Part part, int index) {
    Text seen = part.familyText();
    if (index == part.start()
        || index == part.end()
        || !Words.isSeparator(seen.charAt(index - 1))
        || Words.isSeparator(seen.charAt(index))) {
      return false;
    }
    Node family = edit.nodes.getNode(part.family());
    int[] separator = seen.getKey(index - 1);
    long member = KeyRange.findOwner(family, EntryKind.TEXT_BOUNDARY, separator, edit.sites);
    KeyRange rest =
        new KeyRange(
            OrderKeys.getBoundAfter(separator),
            KeyRange.ofMember(family, EntryKind.TEXT_BOUNDARY, member).upper());
    return !rest.contains(seen.getKey(index), edit.sites)
        && family.listTombstones().stream()
            .noneMatch(each -> rest.contains(each.key(), edit.sites));
  }

  /**
   * Returns the location of {@code insertion} if the text that its client describes is now a whole
   * other paragraph, because a line was typed before it and split off; or null.
   */
  @Nullable TextLocation findInSplitOffText(Node node, Operation.Splice insertion) {
    String name = insertion.revision();
    if (name == null || insertion.deleteCount() != 0 || !revisions.seenTexts.containsKey(name)) {
      return null;
    }
    Revision seen = revisions.openRevision(node, name);
    Arguments.checkRange(seen, insertion.offset(), insertion.offset());
    if (seen.length() == 0) {
      return null;
    }
    Revision.Part part = seen.findPartEndingAt(1);
    TextLocation start =
        TextLocation.ofKey(edit.nodes, part.family(), part.familyText().getKey(part.getIndex(0)));
    return start.offset() == 0
            && start.text().node() != node.id
            && CharSequence.compare(seen, start.text()) == 0
        ? new TextLocation(start.text(), insertion.offset())
        : null;
  }

  /** Returns the first character that {@code splice} removes, if it inserts none; or null. */
  TextOperations.@Nullable Bound findFirstRemoved(Node node, Operation.Splice splice) {
    if (splice.deleteCount() <= 0 || !splice.insert().isEmpty()) {
      return null;
    }
    Revision seen = revisions.openRevision(node, splice.revision());
    Arguments.checkRange(seen, splice.offset(), (long) splice.offset() + splice.deleteCount());
    Revision.Part part = seen.findPartEndingAt(splice.offset() + 1);
    return new TextOperations.Bound(
        part.family(), part.familyText().getKey(part.getIndex(splice.offset())));
  }

  /**
   * Returns the caret that a restart has discarded: that of this device's last change of the text,
   * if it erased characters at the position of {@code insertion}. Otherwise returns null.
   */
  TextOperations.@Nullable Bound findErasureBeforeRestart(Node node, Operation.Splice insertion) {
    String name = insertion.revision();
    if (name == null || insertion.deleteCount() != 0) {
      return null;
    }
    Revision seen = revisions.openRevision(node, name);
    Arguments.checkRange(seen, insertion.offset(), insertion.offset());
    if (!revisions.hasOtherBreaks(name)) {
      return null; // The client shows the present paragraphs, and its caret in one of them.
    }
    Revision.Part part = seen.findPartEndingAt(insertion.offset());
    int index = part.getIndex(insertion.offset());
    Node family = edit.nodes.getNode(part.family());
    int[] upper = part.getKeyAt(index);
    if (upper != null && insertion.offset() == seen.length()) {
      // A described text has no character by which it could name a part that it has emptied.
      int rank = family.text.getRank(upper, edit.sites);
      upper = rank < family.text.length() ? upper : null;
    }
    KeyRange gap = new KeyRange(part.getKeyBefore(index), upper);
    return family.<Entry.Tombstone>getList(EntryKind.TOMBSTONE).stream()
        .filter(each -> edit.keys.isOwn(each.id()) && !edit.isOwnSite(each.id()))
        .filter(each -> !each.characters().isEmpty() && gap.contains(each.key(), edit.sites))
        .filter(
            each ->
                family.text.listRecentRuns(edit.keys::isOwn).stream()
                    .noneMatch(run -> edit.keys.isNewerOwn(run.getNewestId(), each.id())))
        .map(each -> new TextOperations.Bound(family.id, each.key()))
        .findFirst()
        .orElse(null);
  }

  /**
   * Returns the location of {@code caret}, where the client has removed text, if {@code insertion}
   * continues there and its revision cannot name that location; or null.
   */
  @Nullable TextLocation findCaretAfterSplit(
      Node node, Operation.Splice insertion, TextOperations.Bound caret) {
    int offset = insertion.offset();
    if (insertion.deleteCount() != 0
        || offset == 0
        || Joins.listConnectedFamilies(edit.nodes, node).stream()
            .noneMatch(family -> family.id == caret.family())) {
      return null;
    }
    Revision seen = revisions.openRevision(node, insertion.revision());
    Arguments.checkRange(seen, offset, offset);
    Text shown = edit.nodes.getNode(caret.family()).text;
    if (shown.getRank(caret.key(), edit.sites) < shown.getRankAfter(caret.key(), edit.sites)) {
      return null; // The deletion is in a hidden side, so the insertion must be merged too.
    }
    TextLocation requested = TextLocation.ofOffset(edit.nodes, seen, offset);
    TextLocation actual = TextLocation.ofKey(edit.nodes, caret.family(), caret.key());
    long host = actual.text().node();
    if (host == node.id || Words.findEnd(actual.text(), actual.offset()) > actual.offset()) {
      return null;
    }
    if (host == requested.text().node()) {
      // The rest of the host is not in the revision, and must not count as a concurrent insertion.
      return offset == seen.length() && actual.offset() == requested.offset() ? actual : null;
    }
    boolean continuesWord = Words.isInsideWord(seen.charAt(offset - 1) + insertion.insert(), 1);
    return actual.offset() == 0 && !continuesWord ? actual : null;
  }
}
