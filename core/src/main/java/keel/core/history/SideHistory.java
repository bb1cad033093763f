package keel.core.history;

import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import keel.core.Conflict;
import keel.core.conflict.TextConflict;
import keel.core.conflict.TextConflicts;
import keel.core.state.Entry.TextSides;
import keel.core.state.HiddenSide;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.text.Patch;
import keel.core.text.Words;
import org.jspecify.annotations.Nullable;

/**
 * Reads from a paragraph's history the text that the state lacks for the sides of a conflict. See
 * journal/archived-sides.md.
 */
public final class SideHistory {
  private record SideId(long author, long contentId) {
    SideId(HiddenSide archived) {
      this(archived.author(), archived.baseDelta());
    }
  }

  private record KnownText(MarkedText text, boolean isComplete) {
    KnownText insertInto(MarkedText outer, int offset, int replacedLength) {
      return new KnownText(outer.replaceRange(offset, replacedLength, text), isComplete);
    }
  }

  private static final Pattern ADJACENT_DIGITS = Pattern.compile("[0-9][-+−]?[0-9]");

  private final Map<SideId, HiddenSide> sidesById = new HashMap<>();

  /** Null if the history lacks an edit of the paragraph. */
  private final @Nullable PrunedSides prunedSides;

  private SideHistory(ComparedState current, Conflict conflict, Node node, EditReader reader) {
    NodeSource nodes = current.nodes();
    LongSet sourceIds = ReplaySources.findSources(nodes, LongList.of(node.id));
    HistoryCheck check = new HistoryCheck(current, List.of(conflict.node()));
    List<TextSteps> edits = new ArrayList<>();
    LongSet replayedIds = new LongOpenHashSet();
    reader.forEachEdit(
        check.listSourceNodes(),
        edit -> {
          if (current.version().contains(edit.getId())) {
            check.addEdit(edit);
            TextSteps steps = TextSteps.decodeEdit(edit, nodes.sites, sourceIds, replayedIds);
            if (steps.hasSteps()) {
              edits.add(steps);
              steps.sideEntries.forEach(this::indexSides);
            }
          }
        });
    prunedSides =
        check.canReplay(conflict.node()) ? new PrunedSides(nodes, node, sourceIds, edits) : null;
  }

  /** Returns whether {@code side} may have text that only the history knows. */
  public static boolean mayBeIncomplete(Conflict.Side side) {
    return side.value() != null && side.value().contains(Words.UNKNOWN_TEXT);
  }

  /** Returns whether the history may have text or an exponent that {@code side} lacks. */
  public static boolean needsHistory(Conflict.Side side) {
    return mayBeIncomplete(side)
        || (side.value() != null && ADJACENT_DIGITS.matcher(side.value()).find());
  }

  /**
   * Returns the sides of {@code conflict}, which {@code current} lists, each with its whole text as
   * far as the edits of {@code reader} determine it.
   */
  public static KnownSides readSides(ComparedState current, Conflict conflict, EditReader reader) {
    if (conflict.kind() != Conflict.Kind.CONCURRENT_TEXT
        || conflict.sides().stream().noneMatch(SideHistory::needsHistory)) {
      return new KnownSides(conflict, List.of());
    }
    NodeSource nodes = current.nodes();
    Node node = nodes.getNode(nodes.sites.pack(conflict.node()));
    SideHistory history = new SideHistory(current, conflict, node, reader);
    List<TextConflict.Version> versions =
        TextConflicts.findOpen(nodes, node).stream()
            .filter(each -> each.spans().getFirst().from() == conflict.from())
            .findFirst()
            .orElseThrow()
            .versions();
    List<Conflict.Side> sides = new ArrayList<>(conflict.sides());
    List<Integer> incompleteIndexes = new ArrayList<>();
    for (int index = 0; index < versions.size(); index++) {
      Conflict.Side side = conflict.sides().get(index);
      KnownText known = history.readVersion(versions.get(index));
      MarkedText text = known.text;
      sides.set(
          index, new Conflict.Side(side.action(), side.entry(), text.text(), null, text.marks()));
      if (!known.isComplete) {
        incompleteIndexes.add(index);
      }
    }
    return new KnownSides(conflict.withSides(sides), incompleteIndexes);
  }

  private void indexSides(Patch.Item<TextSides> item) {
    for (HiddenSide side : item.content().sides()) {
      if (!side.isArchived()) {
        sidesById.put(new SideId(side.toArchived(item.content().winner())), side);
      }
    }
  }

  private KnownText readVersion(TextConflict.Version version) {
    MarkedText listed = new MarkedText(version.text(), version.marks());
    HiddenSide hidden = version.hidden();
    KnownText text = null;
    if (hidden != null) {
      text = hidden.isIncomplete() ? readIncompleteSide(hidden) : replayMarks(hidden);
    }
    return hidden == null || text == null
        ? new KnownText(listed, hidden == null || !hidden.isIncomplete())
        : text.insertInto(listed, version.hiddenOffset(), hidden.text().length());
  }

  /** Returns null unless the history has marks that the complete {@code side} lacks. */
  private @Nullable KnownText replayMarks(HiddenSide side) {
    MarkedText replayed =
        prunedSides != null && side.marks().isEmpty() && ADJACENT_DIGITS.matcher(side.text()).find()
            ? prunedSides.replayMarks(side)
            : null;
    return replayed == null || replayed.marks().isEmpty() ? null : new KnownText(replayed, true);
  }

  /**
   * Returns null if the history has no more than {@code side}. The original of an archived side is
   * returned even if it is incomplete, as it may be the only side with some of its words.
   */
  private @Nullable KnownText readIncompleteSide(HiddenSide side) {
    if (!side.isArchived()) {
      MarkedText text = prunedSides == null ? null : prunedSides.replaySide(side);
      return text == null ? null : new KnownText(text, true);
    }
    HiddenSide original = sidesById.get(new SideId(side));
    if (original == null) {
      return null;
    }
    KnownText text = original.isIncomplete() ? readIncompleteSide(original) : null;
    if (text == null) {
      text =
          new KnownText(
              new MarkedText(original.text(), original.marks()), !original.isIncomplete());
    }
    return text.insertInto(
        new MarkedText(side.text(), side.marks()),
        side.findUnknownText(),
        Words.UNKNOWN_TEXT.length());
  }
}
