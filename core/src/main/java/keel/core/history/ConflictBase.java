package keel.core.history;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import keel.core.Conflict;
import keel.core.Edit;
import keel.core.Id;
import keel.core.codec.EditDecoder;
import keel.core.paragraph.NodeText;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.KeyRange;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.PackedIds;
import keel.core.text.Words;
import keel.core.tree.Joins;
import keel.core.tree.TextSlice;
import org.jspecify.annotations.Nullable;

/** Replays the text that all authors of a text conflict had seen. Used by one thread. */
public final class ConflictBase {
  private static final MarkedText BREAK =
      new MarkedText(String.valueOf(Words.PARAGRAPH_BREAK), List.of());

  private final NodeSource current;
  private final Conflict conflict;
  private final Node node;
  private final NodeReplay replay;
  private final List<Entry.TextHead> sideHeads = new ArrayList<>();
  private final List<Edit> edits = new ArrayList<>();
  private final boolean isKnown;

  /** {@code sideEdits} has, by the entry of a side, its edit if that is stored. */
  public ConflictBase(NodeSource current, Conflict conflict, Map<Id, Edit> sideEdits) {
    this.current = current;
    this.conflict = conflict;
    node = current.getNode(current.sites.pack(conflict.node()));
    replay = new NodeReplay(current, LongList.of(node.id), true);
    boolean hasAllHeads = true;
    for (Conflict.Side side : conflict.sides()) {
      Edit edit = sideEdits.get(side.entry());
      hasAllHeads &= edit != null && sideHeads.addAll(listHeads(edit));
    }
    // The head of a splice against a stale revision covers more than its author saw.
    isKnown = hasAllHeads && sideEdits.values().stream().noneMatch(this::wasSeenByAll);
  }

  /** Returns the nodes whose edits {@link #applyEdit} needs. */
  public List<Id> listSourceNodes() {
    return replay.listSourceNodes();
  }

  /** Call it for each edit that the state holds, in causal order. */
  public void applyEdit(Edit edit) {
    if (isKnown) {
      edits.add(edit);
    }
  }

  /** A side covers only the edits of its own texts, but an edit that it covers may need others. */
  private void replayCommonEdits() {
    Int2LongMap seenIds = new Int2LongOpenHashMap();
    List<Edit> common = new ArrayList<>();
    for (Edit edit : edits.reversed()) {
      long firstId = current.sites.pack(new Id(edit.site(), edit.firstCounter()));
      List<Entry.TextHead> heads = listHeads(edit);
      if (heads.isEmpty()
          || wasSeenByAll(edit)
          || firstId <= seenIds.get(PackedIds.getSiteIndex(firstId))) {
        common.add(edit);
        heads.stream()
            .flatMapToLong(head -> Arrays.stream(head.context()))
            .forEach(id -> seenIds.mergeLong(PackedIds.getSiteIndex(id), id, Math::max));
      }
    }
    edits.clear();
    for (Edit edit : common.reversed()) {
      EditDecoder.inspect(edit, current.sites, replay);
      replay.finishEdit();
    }
  }

  public SideComparison compareSides() {
    replayCommonEdits();
    return new SideComparison(
        conflict.sides().stream()
            .map(side -> new MarkedText(Objects.requireNonNullElse(side.value(), ""), side.marks()))
            .toList(),
        readBase());
  }

  /** Returns the earlier text of the conflict's range, or null if it is unknown. */
  private @Nullable MarkedText readBase() {
    NodeSource nodes = replay.getNodes();
    MarkedText text = MarkedText.EMPTY;
    NodeText shown = NodeText.of(current, node);
    for (long host : listEarlierHosts(shown)) {
      Node earlier = nodes.findNode(host);
      if (earlier != null) {
        NodeText part = NodeText.of(nodes, earlier);
        text =
            (text.text().isEmpty() ? text : text.concat(BREAK))
                .concat(new MarkedText(part.getCharacters(), part.getMarks(nodes.sites)));
      }
    }
    if (text.text().isEmpty()) {
      return null;
    }
    return new TokenList(new MarkedText(shown.getCharacters(), shown.getMarks(current.sites)))
        .findCounterpart(conflict.from(), conflict.to(), new TokenList(text));
  }

  /** A member that has been split off since had its text in an earlier member. */
  private long[] listEarlierHosts(NodeText shown) {
    NodeSource nodes = replay.getNodes();
    LongSet hosts = new LongLinkedOpenHashSet();
    for (TextSlice slice : shown.listSlices()) {
      Node family = nodes.findNode(slice.family().id);
      if (family != null && slice.length() > 0) {
        int[] key = slice.getText().getKey(0);
        hosts.add(
            Joins.findHost(
                nodes, KeyRange.findOwner(family, EntryKind.TEXT_BOUNDARY, key, nodes.sites)));
      }
    }
    return hosts.toLongArray();
  }

  private boolean wasSeenByAll(Edit edit) {
    return sideHeads.stream()
        .allMatch(
            head -> head.covers(current.sites.pack(new Id(edit.site(), edit.firstCounter()))));
  }

  private List<Entry.TextHead> listHeads(Edit edit) {
    return TextSteps.decodeEdit(edit, current.sites, replay.getSourceIds(), new LongOpenHashSet(0))
        .heads;
  }
}
