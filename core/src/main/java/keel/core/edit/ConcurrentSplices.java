package keel.core.edit;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import keel.core.Edit;
import keel.core.codec.EditDecoder;
import keel.core.history.NodeReplay;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Inverse;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.Text;
import keel.core.tree.Joins;
import keel.core.tree.NodeText;
import keel.core.tree.TextConflict;
import keel.core.tree.TextConflicts;
import keel.core.tree.TextDifference;
import keel.core.tree.TextSlice;
import org.jspecify.annotations.Nullable;

/**
 * Reverts concurrent splices of one text together. The inverse of each would find the text changed
 * by the other. If all edits of a text from some point on are reverted, and its paragraph breaks
 * are the same, it returns to what it showed at that point. Used by one thread.
 */
final class ConcurrentSplices {
  private final NodeSource current;
  private final LongPredicate isReverted;

  /** The texts that reverted edits of several sites change, and no other edit between those. */
  private final LongSet familyIds = new LongOpenHashSet();

  private final NodeReplay replay;
  private final Long2ObjectMap<Baseline> baselines = new Long2ObjectLinkedOpenHashMap<>();

  /** A text before its first reverted edit. */
  private record Baseline(List<Text> texts, List<Long> breakIds, List<Long> headIds) {}

  ConcurrentSplices(
      NodeSource current, Collection<Edit> edits, LongSet nodeIds, LongPredicate isReverted) {
    this.current = current;
    this.isReverted = isReverted;
    Map<Long, Long> sitesByFamily = new HashMap<>();
    for (Edit edit : edits) {
      for (long id : EditOutline.read(edit, current.sites, nodeIds).heads.keySet()) {
        if (sitesByFamily.computeIfAbsent(id, _ -> edit.site()) != edit.site()
            && isSelfContained(current, current.getNode(id))) {
          familyIds.add(id);
        }
      }
    }
    replay = new NodeReplay(current, familyIds, true);
  }

  /** Replays the next edit in causal order. */
  void addEdit(Edit edit) {
    if (familyIds.isEmpty()) {
      return;
    }
    for (long id : EditOutline.read(edit, current.sites, familyIds).heads.keySet()) {
      Node family = replay.getNodes().findNode(id);
      if (!isReverted.test(current.sites.pack(edit.getId()))) {
        if (baselines.remove(id) != null) {
          familyIds.remove(id);
        }
      } else if (family == null || !isSelfContained(replay.getNodes(), family)) {
        baselines.remove(id);
        familyIds.remove(id);
      } else if (!baselines.containsKey(id)) {
        baselines.put(
            id,
            new Baseline(
                readTexts(replay.getNodes(), family),
                listBreakIds(replay.getNodes(), family),
                listHeadIds(family)));
      }
    }
    EditDecoder.inspect(edit, current.sites, replay);
    replay.finishEdit();
  }

  /**
   * Returns what replaces the inverses of the splices of {@code familyId}, or null to keep them.
   */
  @Nullable List<Inverse> findInverses(long familyId) {
    Baseline baseline = baselines.get(familyId);
    if (baseline == null) {
      return null;
    }
    Node family = current.getNode(familyId);
    if (!listBreakIds(current, family).equals(baseline.breakIds)
        || !listHeadIds(family).stream()
            .allMatch(id -> isReverted.test(id) || baseline.headIds.contains(id))) {
      return null;
    }
    List<Inverse> inverses = new ArrayList<>();
    List<Text> shown = readTexts(current, family);
    for (int index = 0; index < shown.size(); index++) {
      Text before = baseline.texts.get(index);
      Text after = shown.get(index);
      for (TextDifference difference : TextDifference.compute(before, after, current.sites)) {
        inverses.add(
            new Inverse.RevertSplice(
                familyId,
                difference.getRemoved(before),
                difference.getInserted(after),
                null,
                null));
      }
    }
    for (TextConflict conflict :
        listHosts(current, family).stream()
            .flatMap(host -> TextConflicts.findOpen(current, host).stream())
            .toList()) {
      if (conflict.versions().stream().allMatch(side -> isReverted.test(side.author()))) {
        conflict
            .entries()
            .forEach(
                sides -> inverses.add(new Inverse.RevertEntry(familyId, sides.content(), true)));
      }
    }
    return inverses;
  }

  private static boolean isSelfContained(NodeSource nodes, Node family) {
    return Joins.listConnectedFamilies(nodes, family).size() == 1;
  }

  /** Returns the members that are not joined to another. */
  private static List<Node> listHosts(NodeSource nodes, Node family) {
    return TextSlice.listMembers(family)
        .longStream()
        .mapToObj(nodes::getNode)
        .filter(member -> !Joins.isJoined(nodes, member))
        .toList();
  }

  /** Returns, for each paragraph, its id and then the ids of the members that it shows. */
  private static List<Long> listBreakIds(NodeSource nodes, Node family) {
    return listHosts(nodes, family).stream()
        .flatMap(
            host -> Stream.concat(Stream.of(host), NodeText.of(nodes, host).listMembers().stream()))
        .map(member -> member.id)
        .toList();
  }

  private static List<Text> readTexts(NodeSource nodes, Node family) {
    return listHosts(nodes, family).stream()
        .flatMap(host -> NodeText.of(nodes, host).listSlices().stream())
        .map(TextSlice::getText)
        .toList();
  }

  private static List<Long> listHeadIds(Node family) {
    return family.getList(EntryKind.TEXT_HEAD).stream().map(Entry::id).toList();
  }
}
