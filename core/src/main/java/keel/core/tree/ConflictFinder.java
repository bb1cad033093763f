package keel.core.tree;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import keel.core.Conflict;
import keel.core.Hashes;
import keel.core.Id;
import keel.core.NodeState;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.SiteTable;
import org.jspecify.annotations.Nullable;

/** Computes the conflicts that name one node, from the state alone. */
public final class ConflictFinder {
  /** Separates the node id from the fingerprint in a conflict id. */
  public static final char ID_SEPARATOR = '_';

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
    if (node.isUndonePart()) {
      return finder;
    }
    TreeConflicts tree = new TreeConflicts(nodes, finder.text, finder::addConflict);
    tree.addMoveConflicts();
    finder.addValueConflicts(EntryKind.LABEL);
    finder.addValueConflicts(EntryKind.ATTRIBUTE);
    if (!finder.isJoined) {
      finder.addTextConflicts();
      new SplitConflicts(nodes, finder.text, finder::addConflict).addConflicts();
      finder.addJoinConflict();
    }
    if (node.state == NodeState.DELETED) {
      tree.addLateEditConflict(finder.isJoined);
    } else if (node.state == NodeState.LIVE) {
      tree.addMoveAgainstDeleteConflict();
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
        || node.hasKind(EntryKind.CHILD_BOUNDARY)
        || node.hasKind(EntryKind.SPLIT)
        || node.hasKind(EntryKind.JOIN)
        || (node.state.isVisible() && node.hasDeleteMarker())) {
      return true;
    }
    Entry[] entries = node.getEntries();
    if (node.getFirstPlacement().id() != node.placement.id()
        || Candidates.listLatestTargets(node).size() > 1) {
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

  private void addValueConflicts(EntryKind kind) {
    List<Entry.Value> values = node.getList(kind);
    int end;
    for (int start = 0; start < values.size(); start = end) {
      Entry.Value shown = values.get(start);
      List<Conflict.Side> sides = new ArrayList<>();
      boolean differs = false;
      for (end = start; end < values.size() && values.get(end).name().equals(shown.name()); end++) {
        Entry.Value value = values.get(end);
        // The author of a change has seen the initial value, so an undo to that is no conflict.
        if (!value.isInitial() || shown.timestamp() <= Entry.Value.REINSTATED_TIMESTAMP) {
          sides.add(createEditSide(value.id(), value.value()));
          differs |= !value.value().equals(shown.value());
        }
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

  private Conflict.Side createEditSide(long id, @Nullable String value) {
    return new Conflict.Side(Conflict.Action.EDIT, sites.unpack(id), value, null);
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
