package keel.core.document;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import keel.core.Id;
import keel.core.conflict.ConditionRecord;
import keel.core.paragraph.NodeText;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;
import keel.core.state.Run;
import keel.core.state.SiteTable;
import keel.core.tree.DeleteContext;
import keel.core.tree.Joins;
import keel.core.tree.TextSlice;
import keel.core.view.CachingView;
import keel.core.view.StateView;

/**
 * Tells which characters and which nodes make up the text that a node shows, so that an editor can
 * follow a position through splits and joins. It belongs to the thread of its view.
 */
public final class TextProvenance {
  /**
   * The identities of consecutive characters, equal on every peer and after any edit or restart.
   *
   * @param site the site that typed them, or 0 for the text that {@code family} was created with
   * @param start the number of the first character; the others follow in steps of 1. A typed
   *     character's number is its counter, or the negated counter if its run grows backwards
   */
  public record CharacterRun(Id family, long site, int start, int length) {}

  private final StateView view;
  private final NodeSource nodes;
  private final SiteTable sites;

  public TextProvenance(CachingView view) {
    this.view = view;
    nodes = view.getNodes();
    sites = view.header.sites;
  }

  /** Returns the identities of the text of {@code id}. */
  public List<CharacterRun> listCharacterRuns(Id id) {
    List<CharacterRun> runs = new ArrayList<>();
    for (TextSlice slice : NodeText.of(nodes, view.lookUp(id)).listSlices()) {
      for (Run run : slice.getText().getRuns()) {
        int siteIndex = run.getSiteIndex();
        runs.add(
            new CharacterRun(
                sites.unpack(slice.family().id),
                siteIndex == SiteTable.INITIAL_SITE ? 0 : sites.getSite(siteIndex),
                run.getOffset() / OrderKeys.OFFSET_STEP,
                run.length()));
      }
    }
    return runs;
  }

  /**
   * Returns the sites that have written the characters and entries of the nodes {@code ids}, or
   * have changed the conditions that apply to them.
   */
  public List<Long> listSites(Collection<Id> ids) {
    List<Node> members = ids.stream().map(view::lookUp).toList();
    LongList latestIds = new LongArrayList(DeleteContext.listLatestIds(nodes, members));
    LongSet visitedIds = new LongOpenHashSet();
    for (Node member : members) {
      for (Node node = member;
          node != null && node.state.isVisible() && visitedIds.add(node.id);
          node = nodes.getParent(node)) {
        for (Node holder : Joins.listMembers(nodes, node)) {
          ConditionRecord.listRecords(holder, ConditionRecord.Kind.CHANGE)
              .forEach(change -> latestIds.add(change.origin()));
        }
      }
    }
    return Arrays.stream(PackedIds.createContext(latestIds))
        .mapToObj(id -> sites.unpack(id).site())
        .toList();
  }

  /** Returns the nodes whose text {@code id} shows after its own. */
  public List<Id> listJoinedNodes(Id id) {
    return NodeText.of(nodes, view.lookUp(id)).listJoinedSegments().stream()
        .map(segment -> sites.unpack(segment.member().id))
        .toList();
  }

  /** Returns whether {@code id} is the second part of a split of text that was undone. */
  public boolean isUndoneTextPart(Id id) {
    Node node = view.lookUp(id);
    return node.isUndonePart() && node.textFamily != node.id;
  }

  /** Returns at least the nodes that show a character which {@code id} has ever shown. */
  public List<Id> listRelatedTextNodes(Id id) {
    List<Id> related = new ArrayList<>();
    for (Node family : Joins.listConnectedFamilies(nodes, view.lookUp(id))) {
      for (long member : TextSlice.listMembers(family).toLongArray()) {
        if (Joins.findHost(nodes, member) == member) {
          related.add(sites.unpack(member));
        }
      }
    }
    return related;
  }
}
