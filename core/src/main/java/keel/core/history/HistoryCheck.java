package keel.core.history;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import keel.core.Edit;
import keel.core.Id;
import keel.core.codec.EditDecoder;
import keel.core.state.Entry;
import keel.core.state.Node;
import keel.core.state.OrderKeys;
import keel.core.state.Run;
import keel.core.state.SiteTable;
import keel.core.state.StepSink;
import keel.core.state.Text;

/**
 * Finds the nodes on which the edits in a history gap have no effect, without those edits. For such
 * a node, the entries and characters that the stored edits insert are exactly those that they
 * remove plus those that it has now. Used by one thread at a time.
 */
public final class HistoryCheck {
  /** The offsets from {@code start} (inclusive) to {@code end} of one copy of a site's text. */
  private record Range(int siteIndex, long copy, long start, long end) {
    static final Comparator<Range> ORDER =
        Comparator.comparingInt(Range::siteIndex)
            .thenComparingLong(Range::copy)
            .thenComparingLong(Range::start);

    /** An entry is an empty range with a site index that no character has. */
    static Range ofEntry(long entryId) {
      return new Range(Integer.MIN_VALUE, entryId, 0, 0);
    }

    static Range ofText(int siteIndex, int offset, int length, long copy) {
      return new Range(siteIndex, copy, offset, offset + (long) OrderKeys.OFFSET_STEP * length);
    }
  }

  private final ComparedState current;
  private final SiteTable sites;
  private final LongSet sourceIds;
  private final Long2ObjectMap<List<Range>> insertedByNode = new Long2ObjectOpenHashMap<>();
  private final Long2ObjectMap<List<Range>> removedByNode = new Long2ObjectOpenHashMap<>();
  private final Long2ObjectMap<Boolean> resultsByNode = new Long2ObjectOpenHashMap<>();

  public HistoryCheck(ComparedState current, Collection<Id> nodes) {
    this.current = current;
    sites = current.nodes().sites;
    sourceIds = findSources(nodes);
  }

  /** Returns the nodes whose edits {@link #addEdit} needs. */
  public List<Id> listSourceNodes() {
    return sourceIds.longStream().mapToObj(sites::unpack).toList();
  }

  /** Adds a stored edit, in any order. */
  public void addEdit(Edit edit) {
    if (current.version().contains(edit.getId())) {
      EditDecoder.inspect(edit, sites, new Recorder());
    }
  }

  /** Returns whether the edits suffice to replay {@code node}. Call it after the last edit. */
  public boolean canReplay(Id node) {
    return findSources(List.of(node))
        .longStream()
        .allMatch(id -> resultsByNode.computeIfAbsent(id, this::hasAllSteps));
  }

  private LongSet findSources(Collection<Id> nodes) {
    return ReplaySources.findSources(
        current.nodes(), LongArrayList.toList(nodes.stream().mapToLong(sites::pack)));
  }

  boolean hasAllSteps(long id) {
    if (!insertedByNode.containsKey(id)) {
      return false;
    }
    Node node = current.nodes().getNode(id);
    List<Range> expected = listRanges(node.text);
    for (Entry entry : node.getEntries()) {
      expected.add(Range.ofEntry(entry.id()));
    }
    expected.addAll(removedByNode.getOrDefault(id, List.of()));
    return mergeRanges(expected).equals(mergeRanges(insertedByNode.get(id)));
  }

  private static List<Range> listRanges(Text text) {
    List<Range> ranges = new ArrayList<>();
    for (Run run : text.length() == 0 ? new Run[0] : text.getRuns()) {
      for (long copy : run.copies()) {
        ranges.add(Range.ofText(run.getSiteIndex(), run.getOffset(), run.length(), copy));
      }
    }
    return ranges;
  }

  private static List<Range> mergeRanges(List<Range> ranges) {
    List<Range> merged = new ArrayList<>();
    for (Range range : ranges.stream().sorted(Range.ORDER).toList()) {
      Range last = merged.isEmpty() ? null : merged.getLast();
      if (last != null
          && last.siteIndex == range.siteIndex
          && last.copy == range.copy
          && range.start <= last.end) {
        merged.removeLast();
        merged.add(new Range(last.siteIndex, last.copy, last.start, Math.max(last.end, range.end)));
      } else {
        merged.add(range);
      }
    }
    return merged;
  }

  private final class Recorder implements StepSink {
    @Override
    public void createNode(
        Entry.Placement initial, String type, long childFamily, long textFamily, String text) {
      if (sourceIds.contains(initial.id())) {
        insertEntry(initial.id(), initial);
        insertedByNode.get(initial.id()).addAll(listRanges(Text.createInitial(text)));
      }
    }

    @Override
    public void insertEntry(long node, Entry entry) {
      addRange(insertedByNode, node, Range.ofEntry(entry.id()));
    }

    @Override
    public void removeEntry(long node, long entryId) {
      addRange(removedByNode, node, Range.ofEntry(entryId));
    }

    @Override
    public void insertText(long family, int[] key, String characters, long copy) {
      addRange(
          insertedByNode,
          family,
          Range.ofText(
              OrderKeys.getSiteIndex(key), OrderKeys.getOffset(key), characters.length(), copy));
    }

    @Override
    public void removeText(long family, int siteIndex, int offset, int length, long copy) {
      addRange(removedByNode, family, Range.ofText(siteIndex, offset, length, copy));
    }

    private void addRange(Long2ObjectMap<List<Range>> rangesByNode, long node, Range range) {
      if (sourceIds.contains(node)) {
        rangesByNode.computeIfAbsent(node, _ -> new ArrayList<>()).add(range);
      }
    }
  }
}
