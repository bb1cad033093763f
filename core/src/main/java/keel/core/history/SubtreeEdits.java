package keel.core.history;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.function.Function;
import java.util.function.Predicate;
import keel.core.Edit;
import keel.core.Id;
import keel.core.codec.EditDecoder;
import keel.core.state.Entry;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.StepSink;
import org.jspecify.annotations.Nullable;

/**
 * Selects the edits of the nodes in a subtree, and those that took a node out of it. In a long
 * scan, it lists the subtree once, and then rejects most edits without reading a node. Used by one
 * thread.
 */
public final class SubtreeEdits implements Predicate<Edit> {
  /** The edits of a larger subtree are so frequent that a page is full after a short scan. */
  private static final int MAX_LISTED_NODE_COUNT = 100_000;

  private final NodeSource nodes;
  private final EditSubjects subjects;
  private final long rootId;
  private final Predicate<Id> isInSubtree;
  private final Function<Node, LongList> childLister;
  private final Steps steps = new Steps();

  /** The moved nodes that have no placement in any of {@link #familyIds}. */
  private final LongSet outsideIds = new LongOpenHashSet();

  /** The nodes of the subtree and their families, or null if they are not listed. */
  private @Nullable LongSet familyIds;

  private long remainingUnlistedCount;

  /**
   * @param childLister returns all children of a node, deleted ones too
   * @param unlistedEditCount how many edits are tested before the subtree is listed
   */
  public SubtreeEdits(
      NodeSource nodes,
      EditSubjects subjects,
      long rootId,
      Predicate<Id> isInSubtree,
      Function<Node, LongList> childLister,
      long unlistedEditCount) {
    this.nodes = nodes;
    this.subjects = subjects;
    this.rootId = rootId;
    this.isInSubtree = isInSubtree;
    this.childLister = childLister;
    remainingUnlistedCount = unlistedEditCount;
  }

  /** The state must hold {@code edit}. */
  @Override
  public boolean test(Edit edit) {
    if (remainingUnlistedCount-- == 0) {
      familyIds = listFamilies();
    }
    steps.namedIds.clear();
    steps.placedIds.clear();
    steps.movedIds.clear();
    EditDecoder.inspect(edit, nodes.sites, steps);
    if (familyIds != null && !mayAffectSubtree(familyIds)) {
      return false;
    }
    LongSet placedIds = new LongOpenHashSet(steps.placedIds);
    return subjects.listSubjects(edit).stream()
        .anyMatch(
            id ->
                isInSubtree.test(id)
                    || (placedIds.contains(nodes.sites.pack(id))
                        && subjects.listFormerHolders(id, edit).stream().anyMatch(isInSubtree)));
  }

  /** A subject is a named node or a member of one, and so is the source of a split. */
  private boolean mayAffectSubtree(LongSet families) {
    for (int index = 0; index < steps.namedIds.size(); index++) {
      if (families.contains(steps.namedIds.getLong(index))) {
        return true;
      }
    }
    for (int index = 0; index < steps.movedIds.size(); index++) {
      long id = steps.movedIds.getLong(index);
      if (!outsideIds.contains(id)) {
        for (Entry.Placement placement : EditSubjects.listPlacements(nodes.getNode(id))) {
          if (families.contains(placement.family())) {
            return true;
          }
        }
        outsideIds.add(id);
      }
    }
    return false;
  }

  /** Returns null if the subtree exceeds {@link #MAX_LISTED_NODE_COUNT}. */
  private @Nullable LongSet listFamilies() {
    LongSet ids = new LongOpenHashSet();
    for (LongArrayList pending = LongArrayList.of(rootId); !pending.isEmpty(); ) {
      if (ids.size() + pending.size() > MAX_LISTED_NODE_COUNT) {
        return null;
      }
      Node node = nodes.getNode(pending.popLong());
      ids.addAll(LongList.of(node.id, node.childFamily, node.textFamily));
      pending.addAll(childLister.apply(node));
    }
    return ids;
  }

  private static final class Steps implements StepSink {
    final LongArrayList namedIds = new LongArrayList();
    final LongArrayList movedIds = new LongArrayList();

    /** The nodes that are created or moved. */
    final LongArrayList placedIds = new LongArrayList();

    @Override
    public void createNode(
        Entry.Placement initial, String type, long childFamily, long textFamily, String text) {
      namedIds.add(initial.id());
      namedIds.add(childFamily);
      namedIds.add(textFamily);
      placedIds.add(initial.id());
    }

    @Override
    public void insertEntry(long node, Entry entry) {
      namedIds.add(node);
      if (entry instanceof Entry.Placement) {
        movedIds.add(node);
        placedIds.add(node);
      } else if (entry instanceof Entry.Boundary boundary) {
        namedIds.add(boundary.member());
      }
    }

    @Override
    public void removeEntry(long node, long entryId) {
      namedIds.add(node);
    }

    @Override
    public void insertText(long family, int[] key, String characters, long copy) {
      namedIds.add(family);
    }

    @Override
    public void removeText(long family, int siteIndex, int offset, int length, long copy) {
      namedIds.add(family);
    }
  }
}
