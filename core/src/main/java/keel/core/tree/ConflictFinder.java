package keel.core.tree;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import keel.core.Conflict;
import keel.core.Hashes;
import keel.core.Id;
import keel.core.NodeState;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.SiteTable;
import keel.core.state.Text;
import org.jspecify.annotations.Nullable;

/** Computes the conflicts that name one node, from the state alone. */
public final class ConflictFinder {
  /** Separates the node id from the fingerprint in a conflict id. */
  public static final char ID_SEPARATOR = '_';

  /** Marks table layout. Setting such an attribute on a deleted node loses nobody's content. */
  private static final String LAYOUT_ATTRIBUTE_PREFIX = "keel-";

  private final NodeSource nodes;
  private final SiteTable sites;
  private final Node node;
  private final NodeText text;

  /** If so, its host has the conflicts of its text, and its deletion hides no text. */
  private final boolean isJoined;

  private final List<Conflict> conflicts = new ArrayList<>();

  private ConflictFinder(NodeSource nodes, Node node) {
    this.nodes = nodes;
    this.sites = nodes.sites;
    this.node = node;
    text = NodeText.of(nodes, node);
    isJoined = Joins.isJoined(nodes, node);
  }

  /**
   * Returns the conflicts of {@code node}, with the dismissed ones, and with one for each piece of
   * a {@link CompoundWords compound word}.
   */
  public static List<Conflict> findAll(NodeSource nodes, Node node) {
    return runFinder(nodes, node).conflicts;
  }

  private static ConflictFinder runFinder(NodeSource nodes, Node node) {
    ConflictFinder finder = new ConflictFinder(nodes, node);
    finder.addMoveConflicts();
    finder.addValueConflicts(EntryKind.LABEL);
    finder.addValueConflicts(EntryKind.ATTRIBUTE);
    if (!finder.isJoined) {
      finder.addTextConflicts();
      finder.addSplitConflict();
      finder.addJoinConflict();
    }
    if (node.state == NodeState.DELETED) {
      finder.addLateEditConflict();
    } else if (node.hasKind(EntryKind.TARGET)) {
      finder.addMoveAgainstDeleteConflict();
    }
    return finder;
  }

  /** Returns the conflicts of {@code node} that nobody has dismissed. */
  public static List<Conflict> findOpen(NodeSource nodes, Node node) {
    ConflictFinder finder = runFinder(nodes, node);
    List<Conflict> conflicts = finder.conflicts;
    conflicts.removeIf(conflict -> isDismissed(node, getFingerprint(conflict)));
    return conflicts.isEmpty()
        ? conflicts
        : CompoundConflicts.mergePieces(conflicts, finder.text.getCharacters());
  }

  /** Returns those of {@link #findAll} that the open {@code conflict} of {@code node} presents. */
  public static List<Conflict> findOpenPieces(NodeSource nodes, Node node, Conflict conflict) {
    return findAll(nodes, node).stream()
        .filter(piece -> CompoundConflicts.containsPiece(conflict, piece))
        .filter(piece -> !isDismissed(node, getFingerprint(piece)))
        .toList();
  }

  /**
   * Returns true at least if a conflict names {@code node}, a member of its text family, or one of
   * its children for being under a retained node. Reads no other node.
   */
  public static boolean mayHaveConflict(Node node, SiteTable sites) {
    if (node.state == NodeState.RETAINED
        || node.mayHaveLateEdit
        || node.hasKind(EntryKind.TEXT_BOUNDARY)
        || node.hasKind(EntryKind.SPLIT)
        || node.hasKind(EntryKind.JOIN)
        || (node.hasKind(EntryKind.DELETE) && node.state.isVisible())) {
      return true;
    }
    Entry[] entries = node.getEntries();
    if (entries[0].id() != node.placement.id() || node.getEnd(EntryKind.TARGET) > 1) {
      return true;
    }
    for (int index = 1; index < entries.length; index++) {
      if (entries[index] instanceof Entry.Value value
          && entries[index - 1] instanceof Entry.Value previous
          && value.name().equals(previous.name())) {
        return true;
      }
    }
    return node.wordChanges.size() > 1
        && !WordConflicts.findCollisions(TextSlice.of(node, node.id, sites), sites).isEmpty();
  }

  /** Returns the number that identifies {@code conflict} among those of its node. */
  public static long getFingerprint(Conflict conflict) {
    return computeFingerprint(conflict.kind(), conflict.sides());
  }

  /** Returns whether someone has dismissed {@code collision} in the text of {@code member}. */
  public static boolean isDismissed(
      Node member, WordConflicts.Collision collision, SiteTable sites) {
    return member.hasKind(EntryKind.DISMISSAL)
        && isDismissed(
            member,
            computeFingerprint(Conflict.Kind.CONCURRENT_TEXT, createWordSides(collision, sites)));
  }

  private static boolean isDismissed(Node node, long fingerprint) {
    for (Entry.Dismissal dismissal : node.<Entry.Dismissal>getList(EntryKind.DISMISSAL)) {
      if (dismissal.fingerprint() == fingerprint) {
        return true;
      }
    }
    return false;
  }

  private void addMoveConflicts() {
    List<Entry.Placement> rejected = new ArrayList<>();
    List<Entry.Placement> others = new ArrayList<>();
    for (Entry.Placement target : node.<Entry.Placement>getList(EntryKind.TARGET)) {
      if (others.isEmpty() && target.id() != node.placement.id()) {
        rejected.add(target);
      } else if (others.isEmpty() || !Arrays.equals(target.key(), node.placement.key())) {
        others.add(target); // Two restorations to the same position agree.
      }
    }
    if (!rejected.isEmpty()) {
      addConflict(Conflict.Kind.REJECTED_MOVE, createMoveSides(rejected));
    }
    if (others.size() > 1) {
      addConflict(Conflict.Kind.CONCURRENT_MOVE, createMoveSides(others));
    }
  }

  private void addValueConflicts(EntryKind kind) {
    List<Entry.Value> values = node.getList(kind);
    int end;
    for (int start = 0; start < values.size(); start = end) {
      Entry.Value shown = values.get(start);
      List<Conflict.Side> sides = new ArrayList<>();
      boolean differs = false;
      for (end = start; end < values.size() && values.get(end).name().equals(shown.name()); end++) {
        sides.add(createEditSide(values.get(end).id(), values.get(end).value()));
        differs |= !values.get(end).value().equals(shown.value());
      }
      if (differs && kind == EntryKind.LABEL) {
        addConflict(Conflict.Kind.CONCURRENT_LABEL, sides);
      } else if (differs) {
        addConflict(Conflict.Kind.CONCURRENT_ATTRIBUTE, shown.name(), 0, 0, sides);
      }
    }
  }

  private void addTextConflicts() {
    int offset = 0;
    List<Conflict.Side> previousSides = List.of();
    Set<List<Conflict.Side>> listedSides = new HashSet<>();
    for (NodeText.Segment segment : text.segments()) {
      TextSlice slice = segment.slice();
      for (WordConflicts.Collision collision : WordConflicts.findCollisions(slice, sites)) {
        if (segment.member().id != node.id && isDismissed(segment.member(), collision, sites)) {
          continue;
        }
        List<Conflict.Side> sides = createWordSides(collision, sites);
        if (!sides.equals(previousSides) && !listedSides.add(sides)) {
          continue;
        }
        // A word that was split and joined again collides in both segments.
        int from =
            sides.equals(previousSides)
                ? conflicts.removeLast().from()
                : offset + collision.from() - slice.start();
        int to = offset + collision.to() - slice.start();
        addConflict(Conflict.Kind.CONCURRENT_TEXT, null, from, to, sides);
        previousSides = sides;
      }
      offset += slice.length();
    }
  }

  private void addJoinConflict() {
    List<Conflict.Side> sides = JoinConflicts.findSides(nodes, text);
    if (!sides.isEmpty()) {
      addConflict(Conflict.Kind.CONCURRENT_JOIN, sides);
    }
  }

  private static List<Conflict.Side> createWordSides(
      WordConflicts.Collision collision, SiteTable sites) {
    List<Conflict.Side> sides = new ArrayList<>();
    for (Entry.WordChange change : collision.changes()) {
      sides.add(
          new Conflict.Side(Conflict.Action.EDIT, sites.unpack(change.id()), change.word(), null));
    }
    return sides;
  }

  /** A move removes the split markers that it saw, and a deletion's context covers those it saw. */
  private void addSplitConflict() {
    List<Conflict.Side> sides = new ArrayList<>();
    Entry first = node.getEntries()[0];
    boolean wasMoved = false;
    boolean wasDeleted = false;
    for (Entry.SplitMarker marker : node.<Entry.SplitMarker>getList(EntryKind.SPLIT)) {
      boolean missedMove = marker.placementId() != first.id();
      boolean missedDelete =
          node.hasKind(EntryKind.DELETE)
              && node.state != NodeState.LIVE
              && !Deletions.covers(Joins.excludeJoinDeletions(nodes, node), marker.id());
      if (missedMove || missedDelete) {
        sides.add(createSplitSide(marker));
      }
      wasMoved |= missedMove;
      wasDeleted |= missedDelete;
    }
    for (Entry.Boundary boundary : JoinConflicts.findUnseenBoundaries(nodes, text)) {
      Id tail = sites.unpack(boundary.member());
      if (sides.stream().noneMatch(side -> tail.equals(side.target()))) {
        sides.add(
            new Conflict.Side(Conflict.Action.SPLIT, sites.unpack(boundary.id()), null, tail));
      }
      wasDeleted = true;
    }
    if (wasMoved) {
      sides.addAll(createMoveSides(List.of((Entry.Placement) first)));
    }
    if (wasDeleted) {
      sides.addAll(createDeleteSides(node));
    }
    if (!sides.isEmpty()) {
      addConflict(Conflict.Kind.CONCURRENT_SPLIT, sides);
    } else {
      addEqualSplitConflict();
    }
  }

  /**
   * Two splits at one offset leave an empty part between them, which nobody asked for. A split
   * removes the markers that it saw, so those of one node are concurrent.
   */
  private void addEqualSplitConflict() {
    List<Entry.SplitMarker> markers = node.getList(EntryKind.SPLIT);
    for (Entry.SplitMarker first : markers.size() > 1 ? markers : List.<Entry.SplitMarker>of()) {
      Node part = nodes.findVisibleNode(first.sibling());
      if (part == null
          || part.getChildCount() > 0
          || !NodeText.of(nodes, part).getCharacters().isEmpty()) {
        continue;
      }
      long nextMember = Joins.findNextMember(nodes.getTextFamily(part), part.id);
      for (Entry.SplitMarker second : markers) {
        if (second.sibling() == nextMember && nodes.findVisibleNode(nextMember) != null) {
          addConflict(
              Conflict.Kind.CONCURRENT_SPLIT,
              List.of(createSplitSide(first), createSplitSide(second)));
        }
      }
    }
  }

  private Conflict.Side createSplitSide(Entry.SplitMarker marker) {
    return new Conflict.Side(
        Conflict.Action.SPLIT, sites.unpack(marker.id()), null, sites.unpack(marker.sibling()));
  }

  /** The node survives a deletion of itself or of an ancestor, which did not see its move. */
  private void addMoveAgainstDeleteConflict() {
    Node parent = nodes.getParent(node);
    if (node.state != NodeState.LIVE || parent == null) {
      return;
    }
    List<Conflict.Side> deleteSides = new ArrayList<>(createDeleteSides(node));
    Entry.Placement initial = (Entry.Placement) node.getEntries()[node.getStart(EntryKind.INITIAL)];
    // A node that was inserted under a retained node, or restored there, is where it was created.
    if (parent.state == NodeState.RETAINED
        && !(node.placement.kind() == EntryKind.TARGET
            && Arrays.equals(initial.key(), node.placement.key()))) {
      Node[] reaching = Deletions.findReaching(nodes, parent);
      deleteSides.addAll(createDeleteSides(reaching[reaching.length - 1]));
    }
    if (!deleteSides.isEmpty()) {
      List<Conflict.Side> sides = createMoveSides(List.of((Entry.Placement) node.getEntries()[0]));
      sides.addAll(deleteSides);
      addConflict(Conflict.Kind.MOVED_WHILE_DELETED, sides);
    }
  }

  private void addLateEditConflict() {
    if (!node.mayHaveLateEdit
        && node.textFamily == node.id
        && !node.hasKind(EntryKind.JOIN)
        && !node.hasKind(EntryKind.TEXT_BOUNDARY)) {
      return;
    }
    Node[] reaching = Deletions.findReaching(nodes, node);
    Node innermost = reaching[reaching.length - 1];
    // Below the deleted node, all markers must count, as they do for Node.mayHaveLateEdit.
    Node deletion = innermost.id == node.id ? Joins.excludeJoinDeletions(nodes, node) : innermost;
    if (deletion.id != node.id
        && !Deletions.covers(deletion, node.id)
        && !Deletions.covers(deletion, Objects.requireNonNull(nodes.getParent(node)).id)) {
      return; // The root of a subtree that was inserted late stands for all of it.
    }
    Map<Long, Conflict.Side> newestBySite = new TreeMap<>();
    for (long id : findLateEdits(deletion).toLongArray()) {
      if (isLayoutAttribute(id)) {
        continue;
      }
      Conflict.Side side = createEditSide(id, null);
      newestBySite.merge(
          side.entry().site(),
          side,
          (first, second) -> first.entry().counter() > second.entry().counter() ? first : second);
    }
    if (!newestBySite.isEmpty()) {
      List<Conflict.Side> sides = createDeleteSides(deletion);
      sides.addAll(newestBySite.values());
      addConflict(Conflict.Kind.EDITED_WHILE_DELETED, sides);
    }
  }

  private LongArrayList findLateEdits(Node deletion) {
    if (isJoined) { // The host shows the text and its marks.
      LongArrayList ids = Deletions.findLateEdits(node, Text.EMPTY, deletion);
      node.getList(EntryKind.MARK).forEach(mark -> ids.rem(mark.id()));
      return ids;
    }
    LongArrayList ids =
        Deletions.findLateEdits(node, text.segments().getFirst().slice().getText(), deletion);
    for (NodeText.Segment segment : text.listJoinedSegments()) {
      Deletions.addLateText(segment.slice().getText(), deletion, ids);
    }
    ids.addAll(JoinConflicts.findUnseenJoins(nodes, text, deletion));
    return ids;
  }

  private boolean isLayoutAttribute(long entryId) {
    for (Entry.Value attribute : node.<Entry.Value>getList(EntryKind.ATTRIBUTE)) {
      if (attribute.id() == entryId) {
        return attribute.name().startsWith(LAYOUT_ATTRIBUTE_PREFIX);
      }
    }
    return false;
  }

  private Conflict.Side createEditSide(long id, @Nullable String value) {
    return new Conflict.Side(Conflict.Action.EDIT, sites.unpack(id), value, null);
  }

  private List<Conflict.Side> createMoveSides(List<Entry.Placement> placements) {
    List<Conflict.Side> sides = new ArrayList<>();
    for (Entry.Placement placement : placements) {
      sides.add(
          new Conflict.Side(
              Conflict.Action.MOVE,
              sites.unpack(placement.id()),
              null,
              sites.unpack(nodes.getOwner(placement).id)));
    }
    return sides;
  }

  private List<Conflict.Side> createDeleteSides(Node deletion) {
    List<Conflict.Side> sides = new ArrayList<>();
    for (Entry marker : deletion.getList(EntryKind.DELETE)) {
      sides.add(
          new Conflict.Side(
              Conflict.Action.DELETE, sites.unpack(marker.id()), null, sites.unpack(deletion.id)));
    }
    return sides;
  }

  private void addConflict(Conflict.Kind kind, List<Conflict.Side> sides) {
    addConflict(kind, null, 0, 0, sides);
  }

  private void addConflict(
      Conflict.Kind kind, @Nullable String attribute, int from, int to, List<Conflict.Side> sides) {
    Id nodeId = sites.unpack(node.id);
    String id =
        nodeId.toString()
            + ID_SEPARATOR
            + Long.toString(computeFingerprint(kind, sides), Character.MAX_RADIX);
    conflicts.add(new Conflict(id, kind, nodeId, attribute, from, to, List.copyOf(sides)));
  }

  private static long computeFingerprint(Conflict.Kind kind, List<Conflict.Side> sides) {
    long hash = kind.ordinal();
    for (Conflict.Side side : sides) {
      hash += Hashes.combine(side.entry().site(), side.entry().counter());
    }
    return hash & Long.MAX_VALUE;
  }
}
