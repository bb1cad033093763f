package keel.core.view;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import keel.core.Id;
import keel.core.paragraph.NodeText;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.PackedIds;
import keel.core.state.Run;
import keel.core.state.SiteTable;
import keel.core.tree.TextSlice;
import org.jspecify.annotations.Nullable;

/** Finds the edits that have left a trace in a node, without reading the history. */
public final class ContentIds {
  /**
   * {@code length} consecutive ids of one site. Several edits, of several authors, may share them.
   */
  public record Range(Id last, int length) {}

  private ContentIds() {}

  /** Returns the id of the present position of {@code id}, or nothing if that is initial. */
  public static List<Range> listPositionIds(StateView state, Id id) {
    List<Range> ranges = new ArrayList<>(1);
    addRange(state, ranges, state.lookUp(id).placement.id(), 1);
    return ranges;
  }

  private static void addRange(StateView state, List<Range> ranges, long packedId, int length) {
    if (PackedIds.getSiteIndex(packedId) != SiteTable.INITIAL_SITE) {
      Id last = state.getNodes().sites.unpack(packedId);
      if (state.getVersion().contains(last)) {
        ranges.add(new Range(last, length));
      }
    }
  }

  /**
   * Returns ids of each such edit: of the position, deletion, label and attributes of {@code id},
   * and of the runs, marks and removed characters of the text that it shows.
   */
  public static List<Range> listIds(StateView state, Id id) {
    List<Range> ids =
        listEntryIds(
            state,
            id,
            entry ->
                entry instanceof Entry.Ranged
                    || entry instanceof Entry.Value
                    || entry instanceof Entry.Retraction);
    ids.addAll(listTextIds(state, id));
    return ids;
  }

  /** Returns the ids of the moves, deletions and restores of {@code id}, and of their undos. */
  public static List<Range> listStructureIds(StateView state, Id id) {
    return listEntryIds(state, id, entry -> entry instanceof Entry.Ranged);
  }

  /**
   * Returns the ids of the values of the attribute {@code name}, or of the label if that is null.
   */
  public static List<Range> listValueIds(StateView state, Id id, @Nullable String name) {
    return listEntryIds(
        state,
        id,
        entry ->
            entry instanceof Entry.Value value
                && (name == null
                    ? value.kind() == EntryKind.LABEL
                    : value.kind() == EntryKind.ATTRIBUTE && value.name().equals(name)));
  }

  /** Returns the ids of the undos and removals of the label and attributes of {@code id}. */
  public static List<Range> listRetractionIds(StateView state, Id id) {
    return listEntryIds(state, id, entry -> entry instanceof Entry.Retraction);
  }

  private static List<Range> listEntryIds(StateView state, Id id, Predicate<Entry> filter) {
    List<Range> ids = new ArrayList<>();
    for (Entry entry : state.lookUp(id).getEntries()) {
      if (filter.test(entry)) {
        addRange(state, ids, entry.id(), 1);
      }
    }
    return ids;
  }

  /**
   * Returns the ids of the runs, marks and removed characters of the text that {@code id} shows.
   */
  public static List<Range> listTextIds(StateView state, Id id) {
    NodeSource nodes = state.getNodes();
    Node node = state.lookUp(id);
    List<Range> ids = new ArrayList<>();
    for (NodeText.Segment segment : NodeText.of(nodes, node).segments()) {
      TextSlice slice = segment.slice();
      if (slice.length() > 0) {
        for (Run run : slice.getText().getRuns()) {
          run.forEachId(
              each -> addRange(state, ids, each, each == run.getNewestId() ? run.length() : 1));
        }
      }
      for (Entry entry : nodes.getTextFamily(segment.member()).getEntries()) {
        int[] key =
            switch (entry) {
              case Entry.Tombstone tombstone -> tombstone.key();
              case Entry.Markup markup -> markup.first();
              case Entry.MarkTombstone tombstone -> tombstone.markup().first();
              default -> null;
            };
        if (key != null && slice.range().contains(key, nodes.sites)) {
          addRange(state, ids, entry.id(), 1);
        }
      }
    }
    return ids;
  }
}
