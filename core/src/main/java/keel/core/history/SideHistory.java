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
   * Returns the sides of {@code conflict}, which {@code current} lists, each with its whole text.
   * An element is null if the edits of {@code reader} do not determine that text.
   */
  public static List<Conflict.@Nullable Side> readSides(
      ComparedState current, Conflict conflict, EditReader reader) {
    List<Conflict.@Nullable Side> sides = new ArrayList<>(conflict.sides());
    if (conflict.kind() != Conflict.Kind.CONCURRENT_TEXT
        || conflict.sides().stream().noneMatch(SideHistory::needsHistory)) {
      return sides;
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
    for (int index = 0; index < versions.size(); index++) {
      Conflict.Side side = conflict.sides().get(index);
      MarkedText text = history.readVersion(versions.get(index));
      sides.set(
          index,
          text == null
              ? null
              : new Conflict.Side(side.action(), side.entry(), text.text(), null, text.marks()));
    }
    return sides;
  }

  private void indexSides(Patch.Item<TextSides> item) {
    for (HiddenSide side : item.content().sides()) {
      if (!side.isArchived()) {
        sidesById.put(new SideId(side.toArchived(item.content().winner())), side);
      }
    }
  }

  private @Nullable MarkedText readVersion(TextConflict.Version version) {
    MarkedText listed = new MarkedText(version.text(), version.marks());
    HiddenSide hidden = version.hidden();
    if (hidden == null) {
      return listed;
    }
    if (!hidden.isIncomplete()) {
      MarkedText replayed =
          prunedSides != null
                  && hidden.marks().isEmpty()
                  && ADJACENT_DIGITS.matcher(hidden.text()).find()
              ? prunedSides.replayMarks(hidden)
              : null;
      return replayed == null || replayed.marks().isEmpty()
          ? listed
          : listed.replaceRange(version.hiddenOffset(), hidden.text().length(), replayed);
    }
    MarkedText text = readHiddenSide(hidden);
    return text == null
        ? null
        : listed.replaceRange(version.hiddenOffset(), hidden.text().length(), text);
  }

  private @Nullable MarkedText readHiddenSide(HiddenSide side) {
    MarkedText stored = new MarkedText(side.text(), side.marks());
    if (side.isArchived()) {
      HiddenSide original = sidesById.get(new SideId(side));
      MarkedText text = original == null ? null : readHiddenSide(original);
      return text == null
          ? null
          : stored.replaceRange(side.findUnknownText(), Words.UNKNOWN_TEXT.length(), text);
    }
    if (side.isIncomplete()) {
      return prunedSides == null ? null : prunedSides.replaySide(side);
    }
    return stored;
  }
}
