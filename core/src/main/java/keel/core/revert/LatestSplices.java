package keel.core.revert;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMaps;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.LongPredicate;
import keel.core.Edit;
import keel.core.codec.EditDecoder;
import keel.core.edit.text.SplicedRange;
import keel.core.paragraph.TextDifference;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Inverse;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.OrderKeys;
import keel.core.state.Run;
import keel.core.state.SiteTable;
import keel.core.state.StepSink;
import keel.core.state.Text;
import org.jspecify.annotations.Nullable;

/**
 * Finds inverses without the history, where an edit has only spliced a text and is still the latest
 * change of it: the tombstones then have what it removed. That is the case for most nodes of a bulk
 * replacement, whose replay would read the whole archive. Used by one thread.
 */
final class LatestSplices implements StepSink {
  private record TextStep(boolean isInsert, int siteIndex, int offset, int length, long copy) {}

  private static final class NodeSteps {
    final Edit edit;
    final List<TextStep> steps = new ArrayList<>(2);

    /** Whether the first step removes an entry. In a text that had a head, it is that. */
    boolean removesEntry;

    boolean hasOtherSteps;

    /** Whether the latest insertion is of a slot record, which precedes the removal of others. */
    boolean replacesSlotRecords;

    NodeSteps(Edit edit) {
      this.edit = edit;
    }

    boolean hasOnlySlotRecords() {
      return replacesSlotRecords && steps.isEmpty() && !removesEntry && !hasOtherSteps;
    }
  }

  private final Long2ObjectMap<NodeSteps> stepsByNode;
  private final List<Inverse> contentRecords;
  private final Edit edit;

  private LatestSplices(
      Long2ObjectMap<NodeSteps> stepsByNode, List<Inverse> contentRecords, Edit edit) {
    this.contentRecords = contentRecords;
    this.stepsByNode = stepsByNode;
    this.edit = edit;
  }

  /**
   * Adds to {@code inverses}, and returns the other nodes that {@code edits} name. Both omit the
   * nodes that pass {@code isSkipped}.
   *
   * @param contentRecords gets the slot records that {@code edits} have written on merged entries
   */
  static LongList findInverses(
      NodeSource current,
      Collection<Edit> edits,
      LongPredicate isSkipped,
      List<Inverse> inverses,
      List<Inverse> contentRecords) {
    Long2ObjectMap<NodeSteps> stepsByNode = new Long2ObjectLinkedOpenHashMap<>();
    edits.forEach(
        edit ->
            EditDecoder.inspect(
                edit, current.sites, new LatestSplices(stepsByNode, contentRecords, edit)));
    LongList otherIds = new LongArrayList();
    Long2ObjectMaps.fastForEach(
        stepsByNode,
        node -> {
          if (isSkipped.test(node.getLongKey()) || node.getValue().hasOnlySlotRecords()) {
            return;
          }
          List<Inverse> own =
              node.getValue().hasOtherSteps
                  ? null
                  : rewindText(
                      current.getNode(node.getLongKey()).copy(), node.getValue(), current.sites);
          if (own == null) {
            otherIds.add(node.getLongKey());
          } else {
            inverses.addAll(own);
          }
        });
    return otherIds;
  }

  /**
   * Takes the steps back in {@code node}, and returns their inverses; null if that is impossible.
   */
  private static @Nullable List<Inverse> rewindText(Node node, NodeSteps steps, SiteTable sites) {
    if (!isLatestChange(node, steps, sites)) {
      return null;
    }
    NodeSource source =
        new NodeSource(sites) {
          @Override
          public @Nullable Node findNode(long id) {
            return id == node.id ? node : null;
          }
        };
    List<Inverse> inverses = new ArrayList<>(1);
    for (int index = steps.steps.size() - 1; index >= 0; ) {
      Text before = rewindStep(node, node.text, steps.steps.get(index--), sites);
      // A splice is some removals, and then at most one insertion at the same point.
      while (before != null && index >= 0 && !steps.steps.get(index).isInsert) {
        Text earlier = rewindStep(node, before, steps.steps.get(index), sites);
        if (earlier != null && TextDifference.compute(earlier, node.text, sites).size() != 1) {
          break;
        }
        before = earlier;
        index--;
      }
      if (before == null) {
        return null;
      }
      inverses.add(Objects.requireNonNull(SplicedRange.createInverse(source, node, before)));
      node.text = before;
    }
    return inverses.reversed();
  }

  private static boolean isLatestChange(Node node, NodeSteps steps, SiteTable sites) {
    long lastId = sites.pack(steps.edit.getId());
    long firstId = lastId - (steps.edit.lastCounter() - steps.edit.firstCounter());
    LongPredicate isOwn = id -> firstId <= id && id <= lastId;
    List<Entry> heads = node.getList(EntryKind.TEXT_HEAD);
    return heads.size() == 1
        && isOwn.test(heads.getFirst().id())
        && !node.hasKind(EntryKind.TEXT_BOUNDARY)
        && !node.hasKind(EntryKind.CHILD_BOUNDARY)
        && !node.hasKind(EntryKind.JOIN)
        && (!steps.removesEntry || hasEarlierEdit(node, isOwn));
  }

  private static boolean hasEarlierEdit(Node node, LongPredicate isOwn) {
    for (Run run : node.text.getRuns()) {
      if (run.getSiteIndex() != SiteTable.INITIAL_SITE && !isOwn.test(run.getNewestId())) {
        return true;
      }
    }
    return node.getList(EntryKind.TOMBSTONE).stream().anyMatch(entry -> !isOwn.test(entry.id()));
  }

  /**
   * Returns null if the characters are divided or have several copies, or their tombstone is gone.
   */
  private static @Nullable Text rewindStep(Node node, Text text, TextStep step, SiteTable sites) {
    Text.Piece present = findPiece(text, step, sites);
    if (step.isInsert) {
      return present == null
              || present.run().length() < step.length
              || present.run().copies().length > 1
          ? null
          : text.replace(present.index(), step.length, null, "");
    }
    for (Entry.Tombstone tombstone : node.<Entry.Tombstone>getList(EntryKind.TOMBSTONE)) {
      if (present == null
          && tombstone.copy() == step.copy
          && tombstone.characters().length() >= step.length) {
        Text removed = Text.fromRuns(tombstone.characters(), new Run[] {tombstone.toRun()});
        Text.Piece piece = findPiece(removed, step, sites);
        if (piece != null && piece.run().length() == step.length) {
          return text.replace(
              text.getRank(piece.run().key(), sites),
              0,
              piece.run(),
              removed.substring(piece.index(), piece.index() + step.length));
        }
      }
    }
    return null;
  }

  private static Text.@Nullable Piece findPiece(Text text, TextStep step, SiteTable sites) {
    return text.findPiece(
        step.siteIndex,
        step.offset,
        step.offset + (long) OrderKeys.OFFSET_STEP * step.length,
        sites);
  }

  @Override
  public void createNode(
      Entry.Placement initial, String type, long childFamily, long textFamily, String text) {
    getSteps(initial.id()).hasOtherSteps = true;
  }

  @Override
  public void insertEntry(long node, Entry entry) {
    NodeSteps steps = getSteps(node);
    if (entry instanceof Entry.SlotRecord record && record.entry() == node) {
      contentRecords.add(new Inverse.RevertEntry(node, record, true));
    }
    steps.replacesSlotRecords = entry.kind() == EntryKind.SLOT && !Inverse.isReadByUndo(entry);
    steps.hasOtherSteps |=
        entry.kind() != EntryKind.TOMBSTONE
            && entry.kind() != EntryKind.TEXT_HEAD
            && !steps.replacesSlotRecords;
  }

  @Override
  public void removeEntry(long node, long entryId) {
    NodeSteps steps = getSteps(node);
    if (!steps.replacesSlotRecords) {
      steps.hasOtherSteps |= steps.removesEntry || !steps.steps.isEmpty();
      steps.removesEntry = true;
    }
  }

  @Override
  public void insertText(long family, int[] key, String characters, long copy) {
    getSteps(family)
        .steps
        .add(
            new TextStep(
                true,
                OrderKeys.getSiteIndex(key),
                OrderKeys.getOffset(key),
                characters.length(),
                copy));
  }

  @Override
  public void removeText(long family, int siteIndex, int offset, int length, long copy) {
    getSteps(family).steps.add(new TextStep(false, siteIndex, offset, length, copy));
  }

  private NodeSteps getSteps(long node) {
    NodeSteps steps = stepsByNode.computeIfAbsent(node, _ -> new NodeSteps(edit));
    steps.hasOtherSteps |=
        steps.edit.lastCounter() != edit.lastCounter() || steps.edit.site() != edit.site();
    return steps;
  }
}
