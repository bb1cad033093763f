package keel.core.revert;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import keel.core.Edit;
import keel.core.codec.EditDecoder;
import keel.core.conflict.TextConflict;
import keel.core.conflict.TextConflicts;
import keel.core.history.NodeReplay;
import keel.core.paragraph.NodeText;
import keel.core.paragraph.TextDifference;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Inverse;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.Text;
import keel.core.tree.Joins;
import keel.core.tree.TextSlice;
import org.jspecify.annotations.Nullable;

/**
 * Reverts concurrent splices of one text together. The inverse of each would find the text changed
 * by the other. If all edits of a text from some point on are reverted, and its paragraph breaks
 * are the same, it returns to what it showed at that point. The families that joins connect are one
 * text, whose id is the lowest of theirs. Used by one thread.
 */
final class ConcurrentSplices {
  private final NodeSource current;
  private final LongPredicate isReverted;

  /**
   * By family, the texts that reverted edits of several sites change, and no other edit between
   * those.
   */
  private final Long2LongMap textIds = new Long2LongOpenHashMap();

  private final NodeReplay replay;
  private final Long2ObjectMap<Baseline> baselines = new Long2ObjectLinkedOpenHashMap<>();

  /** A text before its first reverted edit. */
  private record Baseline(List<Text> texts, List<Long> breakIds, List<Long> headIds) {}

  ConcurrentSplices(
      NodeSource current, Collection<Edit> edits, LongSet nodeIds, LongPredicate isReverted) {
    this.current = current;
    this.isReverted = isReverted;
    Map<Long, Long> sitesByText = new HashMap<>();
    Long2LongMap knownTextIds = new Long2LongOpenHashMap();
    LongSet sharedTextIds = new LongOpenHashSet();
    for (Edit edit : edits) {
      for (long id : EditOutline.read(edit, current.sites, nodeIds).heads.keySet()) {
        if (!knownTextIds.containsKey(id)) {
          List<Node> families = listFamilies(current, id);
          families.forEach(family -> knownTextIds.put(family.id, families.getFirst().id));
        }
        if (sitesByText.computeIfAbsent(knownTextIds.get(id), _ -> edit.site()) != edit.site()) {
          sharedTextIds.add(knownTextIds.get(id));
        }
      }
    }
    textIds.putAll(knownTextIds);
    textIds.values().retainAll(sharedTextIds);
    replay = new NodeReplay(current, textIds.keySet(), true);
  }

  /** Replays the next edit in causal order. */
  void addEdit(Edit edit) {
    if (textIds.isEmpty()) {
      return;
    }
    LongSet editedIds = EditedFamilies.findIds(edit, current.sites);
    editedIds.retainAll(textIds.keySet());
    for (long id : editedIds.longStream().map(textIds).distinct().toArray()) {
      boolean isRevertedEdit = isReverted.test(current.sites.pack(edit.getId()));
      if (isRevertedEdit ? replay.getNodes().findNode(id) == null : baselines.remove(id) != null) {
        // removeAll would remove only the first family with that id.
        textIds.values().removeIf((long textId) -> textId == id);
      } else if (isRevertedEdit && !baselines.containsKey(id)) {
        NodeSource nodes = replay.getNodes();
        baselines.put(
            id,
            new Baseline(
                listSlices(nodes, id).stream().map(TextSlice::getText).toList(),
                listBreakIds(nodes, id),
                listHeadIds(nodes, id)));
      }
    }
    EditDecoder.inspect(edit, current.sites, replay);
    replay.finishEdit();
  }

  /** Returns the id of the text to which {@code familyId} belongs. */
  long getTextId(long familyId) {
    return textIds.getOrDefault(familyId, familyId);
  }

  /** Returns what replaces the inverses of the splices of {@code textId}, or null to keep them. */
  @Nullable List<Inverse> findInverses(long textId) {
    Baseline baseline = baselines.get(textId);
    if (baseline == null
        || !listBreakIds(current, textId).equals(baseline.breakIds)
        || !listFamilies(current, textId).stream().allMatch(this::isFullyReplayed)
        || !listHeadIds(current, textId).stream()
            .allMatch(id -> isReverted.test(id) || baseline.headIds.contains(id))) {
      return null;
    }
    List<Inverse> inverses = new ArrayList<>();
    List<TextSlice> shown = listSlices(current, textId);
    for (int index = 0; index < shown.size(); index++) {
      Text before = baseline.texts.get(index);
      Text after = shown.get(index).getText();
      for (TextDifference difference : TextDifference.compute(before, after, current.sites)) {
        inverses.add(
            new Inverse.RevertSplice(
                shown.get(index).family().id,
                difference.getRemoved(before),
                difference.getInserted(after),
                null,
                null));
      }
    }
    for (TextConflict conflict :
        listHosts(current, textId).stream()
            .flatMap(host -> TextConflicts.findOpen(current, host).stream())
            .toList()) {
      if (conflict.versions().stream().allMatch(side -> isReverted.test(side.author()))) {
        conflict
            .entries()
            .forEach(
                sides ->
                    inverses.add(new Inverse.RevertEntry(sides.family(), sides.content(), true)));
      }
    }
    return inverses;
  }

  /** The replay ends at the last reverted edit, and a later edit of format 1 leaves no head. */
  private boolean isFullyReplayed(Node family) {
    Node replayed = replay.getNodes().findNode(family.id);
    return replayed != null
        && TextDifference.compute(replayed.text, family.text, current.sites).isEmpty()
        && replayed.getList(EntryKind.WORD_CHANGE).stream()
            .map(Entry::id)
            .toList()
            .equals(family.getList(EntryKind.WORD_CHANGE).stream().map(Entry::id).toList());
  }

  private static List<Node> listFamilies(NodeSource nodes, long familyId) {
    return Joins.listConnectedFamilies(nodes, nodes.getNode(familyId)).stream()
        .sorted(Comparator.comparingLong(family -> family.id))
        .toList();
  }

  /** Returns the members that are not joined to another. */
  private static List<Node> listHosts(NodeSource nodes, long textId) {
    return listFamilies(nodes, textId).stream()
        .flatMapToLong(family -> TextSlice.listMembers(family).longStream())
        .mapToObj(nodes::getNode)
        .filter(member -> !Joins.isJoined(nodes, member))
        .toList();
  }

  /** Returns, for each paragraph, its id and then the ids of the members that it shows. */
  private static List<Long> listBreakIds(NodeSource nodes, long textId) {
    return listHosts(nodes, textId).stream()
        .flatMap(
            host -> Stream.concat(Stream.of(host), NodeText.of(nodes, host).listMembers().stream()))
        .map(member -> member.id)
        .toList();
  }

  private static List<TextSlice> listSlices(NodeSource nodes, long textId) {
    return listHosts(nodes, textId).stream()
        .flatMap(host -> NodeText.of(nodes, host).listSlices().stream())
        .toList();
  }

  private static List<Long> listHeadIds(NodeSource nodes, long textId) {
    return listFamilies(nodes, textId).stream()
        .flatMap(family -> family.getList(EntryKind.TEXT_HEAD).stream())
        .map(Entry::id)
        .toList();
  }
}
