package keel.core.history;

import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import keel.core.Edit;
import keel.core.Id;
import keel.core.Mark;
import keel.core.Version;
import keel.core.WorkScope;
import keel.core.codec.EditDecoder;
import keel.core.conflict.TextConflict;
import keel.core.conflict.TextConflicts;
import keel.core.history.NodeVersion.Change;
import keel.core.paragraph.NodeText;
import keel.core.paragraph.NodeViews;
import keel.core.paragraph.TextResolution;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.HiddenSide;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.PackedIds;
import keel.core.state.SiteTable;
import keel.core.text.Marks;
import keel.core.text.Words;
import keel.core.tree.Candidates;
import keel.core.tree.Joins;
import keel.core.tree.TextSlice;
import org.jspecify.annotations.Nullable;

/** Rebuilds the versions of one node by a {@link NodeReplay}. Used by one thread at a time. */
public final class NodeHistory {
  /** What a version costs for each join of its text; see {@link WorkScope#addMergeWork}. */
  private static final int WORK_PER_JOIN = 300;

  private final NodeSource current;
  private final Node currentNode;
  private final Version version;
  private final SiteTable sites;
  private final List<Node> textFamilies;
  private final NodeReplay replay;
  private final NodeSource replayed;
  private final TextOrigins origins;
  private final Map<Id, NodeVersion> otherVersions = new LinkedHashMap<>();
  private @Nullable NodeVersion latest;
  private int inexactVersionCount;

  // The merged values after the last edit; its version has those of its author.
  private String shownLabel = "";
  private Map<String, String> shownAttributes = Map.of();

  /** Starts the history of {@code node} in the state {@code current}, which has {@code version}. */
  public NodeHistory(NodeSource current, Node node, Version version) {
    this.current = current;
    this.currentNode = node;
    this.version = version;
    sites = current.sites;
    textFamilies = Joins.listConnectedFamilies(current, node);
    replay = new NodeReplay(current, LongList.of(node.id), true);
    replayed = replay.getNodes();
    origins =
        new TextOrigins(
            node.isUndonePart() ? List.of() : NodeText.of(current, node).listSlices(), replayed);
  }

  public Id getNodeId() {
    return sites.unpack(currentNode.id);
  }

  /** Returns the nodes whose edits {@link #applyEdit} needs. */
  public List<Id> listSourceNodes() {
    return replay.listSourceNodes();
  }

  /**
   * Replays the next edit without deriving its version, which would merge the text. The versions of
   * the following edits are approximate until {@link #isExact}.
   */
  public void skipEdit(Edit edit) {
    if (version.contains(edit.getId())) {
      EditDecoder.inspect(edit, sites, replay);
    }
  }

  /** Resolves the parts once for all skipped edits. */
  private void finishSkippedEdits() {
    if (replay.finishEdit()) {
      // The first version is compared with none, and the second with a text that may be no version.
      inexactVersionCount = 2;
    }
  }

  /** Returns whether {@link #skipEdit} has no effect on the results of the next edit. */
  public boolean isExact() {
    finishSkippedEdits();
    return inexactVersionCount == 0;
  }

  /**
   * Replays the next edit in causal order. Returns the version that it makes, or null if it does
   * not change the node, is newer than the state, or the node's creation has not been replayed.
   */
  public @Nullable NodeVersion applyEdit(Edit edit) {
    finishSkippedEdits();
    otherVersions.clear();
    if (!version.contains(edit.getId())) {
      return null;
    }
    EditDecoder.inspect(edit, sites, replay);
    if (!replay.finishEdit() || hasMissingJoinedNode()) {
      return null;
    }
    boolean hadCharacters = origins.hadCharacters();
    addOtherVersions(edit);
    Node node = replayed.findNode(currentNode.id);
    Node family = replayed.findNode(currentNode.textFamily);
    if (node == null || family == null) {
      return null;
    }
    WorkScope.addMergeWork((long) WORK_PER_JOIN * family.getList(EntryKind.JOIN).size());
    NodeText shown = NodeText.of(replayed, node);
    String label =
        findWrittenValues(node, EntryKind.LABEL, edit).getOrDefault("", NodeViews.getLabel(node));
    List<TextSlice> slices = new ArrayList<>(shown.listSlices());
    TextConflict.Version authored = findAuthoredText(shown, edit, slices);
    String text = authored.text();
    Map<String, String> attributes = new TreeMap<>(NodeViews.getAttributes(node));
    attributes.putAll(findWrittenValues(node, EntryKind.ATTRIBUTE, edit));
    List<Mark> marks = authored.marks();
    Entry.Placement placement = Candidates.getFirst(node);
    boolean isDeleted = node.hasDeleteMarker();
    Set<Change> changes = EnumSet.noneOf(Change.class);
    if (latest == null) {
      changes.add(Change.CREATED);
      if (hadCharacters && currentNode.textFamily != currentNode.id && !text.isEmpty()) {
        changes.add(Change.SPLIT);
      }
    } else {
      if (shown.listSlices().size() > latest.sources().size() && !text.equals(latest.text())) {
        changes.add(Change.JOINED);
      }
      addChange(changes, Change.LABEL, shownLabel, label);
      addChange(changes, Change.TEXT, latest.text(), text);
      addChange(changes, Change.ATTRIBUTES, shownAttributes, attributes);
      // Typing shifts the offsets of the marks.
      boolean isShifted = changes.contains(Change.TEXT) && latest.marks().size() == marks.size();
      addChange(changes, Change.MARKS, isShifted ? marks : latest.marks(), marks);
      if (placement.family() != latest.placement().family()
          || !Arrays.equals(placement.key(), latest.placement().key())) {
        changes.add(Change.MOVED);
      }
      addChange(
          changes, isDeleted ? Change.DELETED : Change.RESTORED, latest.isDeleted(), isDeleted);
    }

    shownLabel = NodeViews.getLabel(node);
    shownAttributes = NodeViews.getAttributes(node);
    if (changes.isEmpty()) {
      return null;
    }
    inexactVersionCount = Math.max(0, inexactVersionCount - 1);
    latest =
        new NodeVersion(
            edit.getId(),
            edit.getEncodedAuthor(),
            edit.wallClockMillis(),
            changes,
            label,
            text,
            attributes,
            marks,
            slices.stream()
                .map(
                    slice ->
                        new NodeVersion.Source(slice.family().id, slice.range(), slice.getText()))
                .toList(),
            placement,
            isDeleted);
    return latest;
  }

  /**
   * Returns, by node, what the last edit made of the other nodes in which it changed text that this
   * node has now, through a later split or join.
   */
  public Map<Id, NodeVersion> getOtherVersions() {
    return otherVersions;
  }

  /** Returns whether the creation of the node has been replayed. */
  public boolean hasVersion() {
    return latest != null;
  }

  private void addOtherVersions(Edit edit) {
    for (long owner : origins.findChangedOwners().toLongArray()) {
      Node host = replayed.findNode(Joins.findHost(replayed, owner));
      if (host != null && owner != currentNode.id && host.id != currentNode.id) {
        Id id = sites.unpack(host.id);
        TextConflict.Version authored =
            findAuthoredText(NodeText.of(replayed, host), edit, new ArrayList<>());
        boolean isNew = id.site() == edit.site() && id.counter() >= edit.firstCounter();
        otherVersions.put(
            id,
            new NodeVersion(
                edit.getId(),
                edit.getEncodedAuthor(),
                edit.wallClockMillis(),
                Set.of(isNew ? Change.CREATED : Change.TEXT),
                NodeViews.getLabel(host),
                authored.text(),
                NodeViews.getAttributes(host),
                authored.marks(),
                List.of(),
                Candidates.getFirst(host),
                host.hasDeleteMarker()));
      }
    }
  }

  /** Adds to {@code slices} those of the later paragraphs that the author had in this one. */
  private TextConflict.Version findAuthoredText(NodeText shown, Edit edit, List<TextSlice> slices) {
    TextConflict.Version authored =
        new TextConflict.Version(
            sites.pack(edit.getId()), shown.getCharacters(), shown.getMarks(sites));
    if (!hasSideOf(shown, edit)) {
      return authored;
    }
    // The version is its author's also where the merge shows another's, so every side is
    // recoverable.
    for (TextConflict conflict : TextConflicts.findOpen(replayed, shown.getNode()).reversed()) {
      for (TextConflict.Version side : conflict.versions()) {
        Id change = sites.unpack(side.author());
        if (change.site() == edit.site()
            && change.counter() >= edit.firstCounter()
            && !side.text().equals(conflict.shownText())) {
          authored = replaceSpans(authored, conflict.spans(), side, slices);
          break;
        }
      }
    }
    return authored;
  }

  /** Spares the listing of all sides for the many edits that are the author of none. */
  private boolean hasSideOf(NodeText shown, Edit edit) {
    Node textFamily = replayed.getTextFamily(shown.getNode());
    if (!TextConflicts.mayHaveConflict(textFamily)) {
      return false;
    }
    long firstId = sites.pack(new Id(edit.site(), edit.firstCounter()));
    for (Node family : TextResolution.of(replayed, textFamily).listFamilies()) {
      for (Entry.TextSides entry : family.<Entry.TextSides>getList(EntryKind.TEXT_SIDE)) {
        for (HiddenSide side : entry.sides()) {
          if (side.author() >= firstId
              && PackedIds.getSiteIndex(side.author()) == PackedIds.getSiteIndex(firstId)) {
            return true;
          }
        }
      }
    }
    return false;
  }

  /** The {@code spans} are in several paragraphs if a concurrent split lies inside {@code side}. */
  private TextConflict.Version replaceSpans(
      TextConflict.Version text,
      List<TextConflict.Span> spans,
      TextConflict.Version side,
      List<TextSlice> slices) {
    TextConflict.Version result = text.replaceSpan(spans.getFirst(), side);
    if (spans.size() == 1 || side.text().indexOf(Words.PARAGRAPH_BREAK) >= 0) {
      return result;
    }
    spans.stream()
        .skip(1)
        .forEach(
            span ->
                slices.addAll(NodeText.of(replayed, replayed.getNode(span.host())).listSlices()));
    NodeText last = NodeText.of(replayed, replayed.getNode(spans.getLast().host()));
    int from = spans.getLast().to();
    int to = last.getCharacters().length();
    int end = result.text().length();
    return result.replaceSpan(
        new TextConflict.Span(spans.getFirst().host(), end, end),
        new TextConflict.Version(
            side.author(),
            last.getCharacters().substring(from),
            Marks.sliceMarks(last.getMarks(sites), from, to, 0)));
  }

  /** Returns the node that now holds the position of {@code earlier}, or null for the root. */
  public @Nullable Id findParent(NodeVersion earlier) {
    return current.getParent(currentNode) == null
        ? null
        : sites.unpack(
            current.getOwner(FormatOneSplits.resolvePlacement(current, earlier.placement())).id);
  }

  /** Returns whether another node shows the content, because the split of this one is undone. */
  public boolean isUndonePart() {
    return currentNode.isUndonePart();
  }

  /** Returns the operations that give the node the selected values of an earlier version. */
  public Reversion createReversion(NodeVersion earlier) {
    return new Reversion(current, currentNode, earlier);
  }

  /** Returns, by name, the values that {@code edit} wrote, which a concurrent one may hide. */
  private Map<String, String> findWrittenValues(Node node, EntryKind kind, Edit edit) {
    Map<String, String> values = new TreeMap<>();
    for (Entry.Value value : node.getValues(kind)) {
      Id origin = sites.unpack(value.origin());
      if (origin.site() == edit.site() && origin.counter() >= edit.firstCounter()) {
        values.put(value.name(), value.value());
      }
    }
    return values;
  }

  /** Returns whether a replayed join names a node whose creation is in a gap of the history. */
  private boolean hasMissingJoinedNode() {
    return textFamilies.stream()
        .map(family -> replayed.findNode(family.id))
        .filter(Objects::nonNull)
        .flatMap(family -> family.<Entry.Join>getList(EntryKind.JOIN).stream())
        .flatMapToLong(
            join ->
                LongStream.of(
                    join.family(), join.member(), current.getNode(join.member()).textFamily))
        .anyMatch(id -> replayed.findNode(id) == null);
  }

  private static void addChange(Set<Change> changes, Change change, Object before, Object after) {
    if (!Objects.equals(before, after)) {
      changes.add(change);
    }
  }
}
