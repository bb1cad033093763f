package keel.core.edit.tree;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import keel.core.ArchiveUnavailableException;
import keel.core.conflict.ConditionConflicts;
import keel.core.conflict.ConditionRecords;
import keel.core.conflict.TypingConditions;
import keel.core.edit.context.BaseVersion;
import keel.core.edit.context.EditContext;
import keel.core.edit.context.TextRecorder;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.KeyRange;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.NodeTable;
import keel.core.state.PackedIds;
import keel.core.state.Run;
import keel.core.tree.ChildLists;
import keel.core.tree.Joins;
import keel.core.tree.TreeResolver;
import org.jspecify.annotations.Nullable;

/**
 * Writes the {@link ConditionRecords} of the open transaction. It compares the states before and
 * after that, and so knows no command. Where no condition is near, it writes nothing.
 *
 * @param base what the author saw, or null for the present state
 */
public record ConditionRecorder(EditContext edit, TreeResolver tree, @Nullable BaseVersion base) {
  /** Beyond this many typing records, those of the sites without any character are removed. */
  private static final int MIN_PRUNED_COUNT = 16;

  /** Records the conditions of the typed text, and the nodes whose own conditions have changed. */
  public void recordChanges() {
    edit.texts.drainInsertions(this::recordTyping);
    for (Node node : List.copyOf(edit.nodes.getTouchedNodes())) {
      Node former = NodeTable.getBefore(node);
      if (former != null
          && node.placement.family() != PackedIds.NONE
          && !edit.isNew(node.id)
          && !ConditionRecords.getConditions(former).equals(ConditionRecords.getConditions(node))
          && findHost(node).id == node.id) {
        writeRecord(node, true);
      }
    }
  }

  private void recordTyping(TextRecorder.Insertion insertion) {
    Node family = edit.nodes.getNode(insertion.family());
    long member = KeyRange.findOwner(family, EntryKind.TEXT_BOUNDARY, insertion.key(), edit.sites);
    int hash;
    try {
      hash = TypingConditions.hashConditions(edit.nodes, findHost(edit.nodes.getNode(member)));
    } catch (ArchiveUnavailableException e) {
      return; // A deleted ancestor is not fetched yet, which must not refuse the key.
    }
    if (TypingConditions.isTypedUnder(family, edit.getFirstId(), hash)) {
      return;
    }
    List<Entry.CrossingContext> earlier = TypingConditions.listRecords(family);
    if (earlier.size() >= MIN_PRUNED_COUNT) {
      IntSet typists =
          IntOpenHashSet.toSet(Arrays.stream(family.text.getRuns()).mapToInt(Run::getSiteIndex));
      earlier.stream()
          .filter(record -> !typists.contains(PackedIds.getSiteIndex(record.id())))
          .forEach(record -> edit.removeEntry(family.id, record.id()));
    }
    edit.insertEntry(
        family.id, TypingConditions.createRecord(edit.createId(), hash, edit.getFirstId()));
  }

  /** {@code positioned} has the nodes that were placed, split off, joined or merged back. */
  void recordPositions(List<Node> positioned, NodeSource before) {
    Map<Long, Boolean> isChangeById = new TreeMap<>(edit.sites::compareIds);
    for (Node node : positioned) {
      if (node.state.isVisible()) {
        List<Node> path = ConditionRecords.listAncestors(edit.nodes, node);
        if (isChange(node, path, before)) {
          isChangeById.put(node.id, true);
        } else if (hasConditions(path)) {
          isChangeById.putIfAbsent(node.id, false);
        }
      } else {
        Node host = findHost(node);
        if (host.state.isVisible()
            && (hasChange(node)
                || Joins.listMembers(edit.nodes, host).stream()
                    .anyMatch(ConditionRecorder::hasChange))) {
          isChangeById.put(node.isUndonePart() ? host.id : node.id, true);
        } else if (host.state.isVisible()
            && !node.isUndonePart()
            && hasConditions(ConditionRecords.listAncestors(edit.nodes, host))) {
          isChangeById.putIfAbsent(node.id, false);
        }
      }
    }
    isChangeById.forEach((id, isChange) -> writeRecord(edit.nodes.getNode(id), isChange));
  }

  /** Returns whether the subtree of {@code node} has come under the conditions of {@code path}. */
  private boolean isChange(Node node, List<Node> path, NodeSource before) {
    Node former = edit.isNew(node.id) ? null : before.findVisibleNode(node.id);
    if (former == null && node.isPart()) {
      Node source = ChildLists.findListedSibling(edit.nodes, node, -1);
      if (source != null && hasChange(source)) {
        return true;
      }
    }
    if (former == null) {
      return hasChange(node) || (hasConditions(path) && hasOtherNodes(node));
    }
    List<Node> formerPath = ConditionRecords.listAncestors(before, former);
    return ConditionRecords.hashConditions(formerPath) != ConditionRecords.hashConditions(path)
        || ((hasOtherNodes(node) || hasChange(node))
            && !listChangeIds(formerPath).equals(listChangeIds(path)));
  }

  private void writeRecord(Node node, boolean isChange) {
    Node host = findHost(node);
    List<Node> path = ConditionRecords.listAncestors(edit.nodes, host);
    LongList ids = listChangeIds(path);
    // No hash is known for the conditions that a delayed request saw.
    boolean hasSeenPath = !ids.removeIf((long id) -> !isSeen(id));
    ConditionConflicts.listArrivalIds(node)
        .longStream()
        .filter(id -> !edit.isOwnSite(id) && isSeen(id))
        .forEach(ids::add);
    if (isChange) {
      LongList content = listChangeIds(Joins.listMembers(edit.nodes, host));
      // The highest id of a site may be one that a delayed request did not see.
      long[] context = tree.readFullContext(host, base == null ? _ -> {} : content::add);
      content.addElements(0, context);
      content
          .longStream()
          .filter(id -> isSeen(id) && (hasSeenPath || !edit.isNew(id)))
          .forEach(ids::add);
    }
    for (Entry.CrossingContext earlier : ConditionRecords.listRecords(node)) {
      if (isSeen(earlier.id()) && (isChange || !ConditionRecords.isChange(earlier))) {
        edit.removeEntry(node.id, earlier.id());
      }
    }
    int hash = ConditionRecords.hashConditions(path) + (hasSeenPath ? 0 : 1);
    edit.insertEntry(node.id, ConditionRecords.createRecord(edit.createId(), isChange, hash, ids));
  }

  private boolean hasOtherNodes(Node node) {
    return node.getChildCount() > 0 || Joins.listMembers(edit.nodes, node).size() > 1;
  }

  private Node findHost(Node node) {
    return edit.nodes.getNode(Joins.findHost(edit.nodes, edit.nodes.resolveUndonePart(node)));
  }

  private boolean isSeen(long id) {
    return base == null || base.containsId(id);
  }

  private static boolean hasConditions(List<Node> path) {
    return path.stream()
        .anyMatch(node -> hasChange(node) || !ConditionRecords.getConditions(node).isEmpty());
  }

  private static boolean hasChange(Node node) {
    return !ConditionRecords.listChanges(node).isEmpty();
  }

  private static LongList listChangeIds(List<Node> nodes) {
    return LongArrayList.toList(
        nodes.stream()
            .flatMap(node -> ConditionRecords.listChanges(node).stream())
            .mapToLong(Entry::id));
  }
}
