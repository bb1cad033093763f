package keel.core.edit;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import keel.core.state.Boundaries;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.OrderKeys;
import keel.core.state.Run;
import keel.core.state.SiteTable;
import keel.core.state.Text;
import keel.core.text.Change;
import keel.core.text.Heads;
import keel.core.text.Lifetime;
import keel.core.text.Patch;
import keel.core.text.Piece;
import keel.core.text.TextMerger;
import keel.core.text.TextRange;
import keel.core.tree.Joins;
import keel.core.tree.TextDifference;

/**
 * Merges a splice against an old revision with what has happened to the text since, as if the
 * client were another peer. Head 0 is the client's version, and head 1 that of all others.
 */
final class RevisionMerger implements Heads {
  private static final int CLIENT = 0;
  private static final int OTHERS = 1;

  /** The text of one family as the client saw it, as the client changed it, and as others did. */
  record Versions(Text base, Text client, Text others) {}

  private final EditContext edit;
  private final SiteTable sites;
  private final TextMerger merger;
  private long othersId;
  private long othersTimestamp;
  private boolean hasRange;

  RevisionMerger(EditContext edit, Revision revision) {
    this.edit = edit;
    sites = edit.sites;
    merger = new TextMerger(this, sites);
    othersId = revision.node();
    for (Revision.Part part : revision.parts()) {
      for (Entry.TextHead head : edit.texts.listFormerHeads(part.family())) {
        if (head.timestamp() > othersTimestamp) {
          othersId = head.id();
          othersTimestamp = head.timestamp();
        }
      }
    }
  }

  @Override
  public int size() {
    return 2;
  }

  @Override
  public long getTimestamp(int head) {
    return head == CLIENT ? edit.timestamp : othersTimestamp;
  }

  @Override
  public Change getChange(Node family, long id) {
    return Change.COMMON;
  }

  /** Adds the next part of the revision, which others may have split since. */
  void addPart(Revision.Part part, Versions versions) {
    Node family = edit.nodes.getNode(part.family());
    TextRange whole = TextRange.of(family, part.range());
    Boundaries boundaries = family.getBoundaries(EntryKind.TEXT_BOUNDARY);
    int firstIndex = boundaries.countBefore(OrderKeys.getBoundAfter(whole.lower()), sites);
    int lastIndex = boundaries.countBefore(whole.upper(), sites);
    for (int index = firstIndex; index <= lastIndex; index++) {
      TextRange range =
          new TextRange(
              family,
              index == firstIndex ? whole.lower() : boundaries.get(index - 1).key(),
              index == lastIndex ? whole.upper() : boundaries.get(index).key());
      long member = boundaries.getMember(index);
      if (hasRange && Joins.findHost(edit.nodes, member) == member) {
        Change split = edit.isNew(member) ? Change.COMMON : createChange(OTHERS, member);
        merger.addBreak(range, true, List.of(new Lifetime(member, split, null)), List.of());
      }
      List<Piece> pieces = new ArrayList<>();
      Text base = range.slice(versions.base, sites);
      addChanges(CLIENT, base, range.slice(versions.client, sites), pieces);
      addChanges(OTHERS, base, range.slice(versions.others, sites), pieces);
      merger.addRange(range, pieces, List.of());
      hasRange = true;
    }
  }

  Patch merge() {
    return merger.merge();
  }

  private void addChanges(int head, Text base, Text changed, List<Piece> pieces) {
    long latestId = head == CLIENT ? edit.getLatestId() : othersId;
    for (TextDifference splice : TextDifference.compute(base, changed, sites)) {
      Lifetime removed = new Lifetime(Run.ORIGINAL, Change.COMMON, createChange(head, latestId));
      splice
          .getRemoved(base)
          .forEachRun((run, text) -> pieces.add(new Piece(run.key(), text, removed)));
      splice
          .getInserted(changed)
          .forEachRun(
              (run, text) -> {
                long id = run.hasCopy(Run.ORIGINAL) ? run.getNewestId() : run.copies()[0];
                Lifetime inserted =
                    new Lifetime(
                        Run.ORIGINAL,
                        createChange(
                            head, run.getSiteIndex() == SiteTable.INITIAL_SITE ? latestId : id),
                        null);
                pieces.add(new Piece(run.key(), text, inserted));
              });
    }
  }

  private static Change createChange(int head, long id) {
    return new Change(id, BitSet.valueOf(new long[] {1L << head}), true);
  }
}
