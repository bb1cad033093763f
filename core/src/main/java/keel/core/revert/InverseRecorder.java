package keel.core.revert;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import keel.core.Edit;
import keel.core.NodeState;
import keel.core.PinnedUnicode;
import keel.core.codec.EditDecoder;
import keel.core.conflict.ConditionRecord;
import keel.core.edit.text.MarkSnapshot;
import keel.core.edit.text.SplicedRange;
import keel.core.edit.text.TextLocation;
import keel.core.edit.text.WordContext;
import keel.core.edit.tree.ValueOperations;
import keel.core.history.NodeReplay;
import keel.core.paragraph.NodeViews;
import keel.core.paragraph.TextDifference;
import keel.core.state.Boundaries;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Inverse;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.PackedIds;
import keel.core.state.StepSink;
import keel.core.state.Text;
import keel.core.table.ColumnPins;
import keel.core.table.SpanWitnesses;
import keel.core.table.TableSource;
import keel.core.text.Confirmations;
import keel.core.text.MarkResizes;
import keel.core.text.Markups;
import keel.core.text.Words;
import keel.core.tree.Deletions;
import keel.core.tree.Joins;
import keel.core.tree.TextSlice;
import org.jspecify.annotations.Nullable;

/**
 * Replays one edit, and recovers from its steps the {@link Inverse inverses} that only its author's
 * peer has kept. The undo of that peer then applies them, so a revert follows the same rules.
 */
final class InverseRecorder implements StepSink {
  private final NodeSource current;
  private final NodeReplay replay;
  private final NodeSource nodes;
  private final EditOutline outline;
  private final UnseenText unseenText;
  private final ResizeRecorder resizes = new ResizeRecorder();
  private final List<Inverse> inverses = new ArrayList<>();
  private final LongSet invertedIds = new LongOpenHashSet();
  private final LongSet createdIds = new LongOpenHashSet();

  /** The nodes that this edit has moved to another parent. */
  private final LongSet reparentedIds = new LongOpenHashSet(0);

  /** The node and the name of each value that this edit has removed. */
  private final Set<List<Object>> replacedNames = new HashSet<>(0);

  /** The attribute names that the author saw on each node before this edit changed one. */
  private final Long2ObjectMap<Set<String>> formerAttributes = new Long2ObjectOpenHashMap<>();

  /**
   * By node, the values that this edit replaces after a concurrent one has removed, retracted or
   * restored them.
   */
  private final Long2ObjectMap<List<Entry.Value>> absentValues = new Long2ObjectOpenHashMap<>(0);

  private final Set<Entry> insertedValues = new HashSet<>(0);

  /** The text before the last inverse, if that is a splice which the next step may extend. */
  private @Nullable Text textBeforeSplice;

  /** The node that the last inverse creates or splits off, whose first target belongs to that. */
  private long unplacedId = PackedIds.NONE;

  private int stepIndex;

  private InverseRecorder(NodeSource current, NodeReplay replay, EditOutline outline) {
    this.current = current;
    this.replay = replay;
    nodes = replay.getNodes();
    this.outline = outline;
    unseenText = new UnseenText(nodes, outline.heads);
  }

  /** {@code replay} must have the older nodes of {@code outline}. */
  static List<Inverse> replayEdit(
      NodeSource current, NodeReplay replay, Edit edit, EditOutline outline) {
    InverseRecorder recorder = new InverseRecorder(current, replay, outline);
    EditDecoder.inspect(edit, recorder.nodes.sites, recorder);
    recorder.inverses.removeIf(recorder::isPin);
    recorder.inverses.replaceAll(recorder::excludeConcurrentValues);
    recorder.inverses.removeIf(recorder::addsInvisibleMark);
    recorder.addNumberGuards();
    return recorder.inverses;
  }

  /** Gives a change of a value the values that its author saw, in place of concurrent ones. */
  private Inverse excludeConcurrentValues(Inverse inverse) {
    if (!(inverse instanceof Inverse.RevertValues change)
        || !absentValues.containsKey(change.node())) {
      return inverse;
    }
    Entry.Value sample = getSample(change);
    List<Entry.Value> before = new ArrayList<>(absentValues.get(change.node()));
    before.removeIf(value -> value.kind() != sample.kind() || !value.name().equals(sample.name()));
    if (before.isEmpty()) {
      return inverse;
    }
    before.addAll(
        0, change.before().stream().filter(value -> !change.after().contains(value)).toList());
    return new Inverse.RevertValues(
        change.node(),
        before,
        change.after().stream().filter(value -> insertedValues.contains(value)).toList());
  }

  /** Its revert would match by value, and so remove the mark of a side that is shown by then. */
  private boolean addsInvisibleMark(Inverse inverse) {
    return inverse instanceof Inverse.RevertMark(long id, Entry.Markup markup, boolean wasInserted)
        && wasInserted
        && nodes.getNode(id).findEntry(markup.id()) >= 0
        && Markups.countCharacters(markup, nodes.getNode(id).text, nodes.sites) == 0;
  }

  /** The marks of the characters that the edit has spliced need no guard. */
  private void addNumberGuards() {
    Map<Long, List<Inverse>> inversesByNode =
        inverses.stream().collect(Collectors.groupingBy(Inverse::node));
    Set<List<Long>> guardedWords = new HashSet<>();
    for (Inverse inverse : List.copyOf(inverses)) {
      if (inverse instanceof Inverse.RevertMark(long id, Entry.Markup markup, _)
          && inversesByNode.getOrDefault(id, List.of()).stream()
              .noneMatch(other -> isSplicedBy(markup, other))) {
        Node family = nodes.getNode(id);
        for (int[] key : List.of(markup.first(), markup.last())) {
          Text word = MarkSnapshot.findWord(family, key, nodes.sites);
          if (dividesNumber(markup, word)
              && guardedWords.add(
                  List.of(id, (long) family.text.getRank(word.getKey(0), nodes.sites)))) {
            addInverse(checkSurroundings(family, MarkSnapshot.createGuard(nodes, family, word)));
          }
        }
      }
    }
  }

  private boolean isSplicedBy(Entry.Markup markup, Inverse inverse) {
    return inverse instanceof Inverse.RevertSplice splice
        && Stream.of(splice.removed(), splice.inserted())
            .anyMatch(text -> Markups.countCharacters(markup, text, nodes.sites) > 0);
  }

  private boolean dividesNumber(Entry.Markup markup, Text word) {
    String characters = word.getCharacters();
    int from = word.getRank(markup.first(), nodes.sites);
    int to = word.getRankAfter(markup.last(), nodes.sites);
    return from < to
        && Words.hasDigit(characters)
        && (characters.substring(0, from) + characters.substring(to))
            .chars()
            .anyMatch(PinnedUnicode::isLetterOrDigit);
  }

  @Override
  public void createNode(
      Entry.Placement initial, String type, long childFamily, long textFamily, String text) {
    stepIndex++;
    replay.createNode(initial, type, childFamily, textFamily, text);
    replay.resolveNodes();
    long id = initial.id();
    if (childFamily == id && textFamily == id && !createdIds.contains(initial.family())) {
      addInverse(new Inverse.DeleteNode(id));
      unplacedId = id;
    }
    createdIds.add(id);
  }

  @Override
  public void insertEntry(long nodeId, Entry entry) {
    Runnable step = () -> replay.insertEntry(nodeId, entry);
    if (startStep(nodeId, step)) {
      recordEntry(nodes.getNode(nodeId), entry, true, step);
    }
  }

  @Override
  public void removeEntry(long nodeId, long entryId) {
    Runnable step = () -> replay.removeEntry(nodeId, entryId);
    if (!startStep(nodeId, step)) {
      return;
    }
    Node node = nodes.getNode(nodeId);
    int index = node.findEntry(entryId);
    if (index >= 0) {
      recordEntry(node, node.getEntries()[index], false, step);
    } else {
      replay.findRemovedValue(entryId).ifPresent(value -> addAbsentValue(nodeId, value));
    }
  }

  @Override
  public void insertText(long family, int[] key, String characters, long copy) {
    recordSplice(family, () -> replay.insertText(family, key, characters, copy));
  }

  @Override
  public void removeText(long family, int siteIndex, int offset, int length, long copy) {
    recordSplice(family, () -> replay.removeText(family, siteIndex, offset, length, copy));
  }

  /** Returns whether {@code step} is to be recorded. If not, it runs it. */
  private boolean startStep(long nodeId, Runnable step) {
    stepIndex++;
    boolean isSelected = outline.selectedIds.contains(nodeId);
    if (!isSelected) {
      step.run();
    }
    return isSelected;
  }

  private void recordEntry(Node node, Entry entry, boolean isInsert, Runnable step) {
    switch (entry) {
      case Entry.Value guard when SpanWitnesses.isGuard(guard) -> {
        step.run();
        if (isInsert) {
          addInverse(new Inverse.RevertValues(node.id, List.of(), List.of(guard)));
        }
      }
      case Entry.Value value
          when !(value.isInitial() && isInsert && createdIds.contains(node.id)) ->
          recordValue(node, value, step);
      case Entry.Placement target -> recordTarget(node, target, isInsert, step);
      case Entry.DeleteMarker marker -> recordMarker(node, marker, isInsert, step);
      case Entry.Boundary boundary -> recordBoundary(node, boundary, step);
      case Entry.Join join when isInsert -> recordJoin(node, join, step);
      case Entry.Markup markup when !createdIds.contains(node.id) ->
          recordMark(node, markup, isInsert, step);
      case Entry.MarkTombstone tombstone when isInsert && MarkResizes.isRecord(tombstone) -> {
        step.run();
        resizes.addRange(MarkResizes.getRange(tombstone));
      }
      case Entry.Dismissal _, Entry.Choice _ when !createdIds.contains(node.id) -> {
        step.run();
        addInverse(new Inverse.RevertEntry(node.id, entry, isInsert));
      }
      case Entry.Reversal _, Entry.SlotRecord _ when isInsert && Inverse.isReadByUndo(entry) -> {
        step.run();
        addInverse(new Inverse.RevertEntry(node.id, entry, true));
      }
      case Entry.CrossingContext record when isInsert && ConditionRecord.isClosure(record) -> {
        step.run();
        addInverse(new Inverse.RevertEntry(node.id, entry, true));
      }
      case Entry.TextSides sides
          when isInsert && sides.isClosed() && !Confirmations.isConfirmation(sides) -> {
        step.run();
        addInverse(new Inverse.RevertEntry(node.id, sides, false));
      }
      default -> runAndResolve(step);
    }
  }

  private void recordSplice(long familyId, Runnable step) {
    if (!startStep(familyId, step)) {
      return;
    }
    Node family = nodes.getNode(familyId);
    Text before = family.text;
    step.run();
    if (outline.mergeSteps.get(stepIndex - 1)) {
      textBeforeSplice = null;
      return;
    }
    if (tryExtendSplice(family)) {
      return;
    }
    Inverse.RevertSplice splice = SplicedRange.createInverse(nodes, family, before);
    if (splice != null) {
      addInverse(checkSurroundings(family, splice));
      textBeforeSplice = before;
    }
  }

  /** Adds the latest step to the last inverse, if both are adjacent in one paragraph. */
  private boolean tryExtendSplice(Node family) {
    if (textBeforeSplice == null
        || inverses.getLast().node() != family.id
        || TextDifference.compute(textBeforeSplice, family.text, nodes.sites).size() != 1) {
      return false;
    }
    Inverse.RevertSplice splice =
        Objects.requireNonNull(SplicedRange.createInverse(nodes, family, textBeforeSplice));
    SplicedRange range = SplicedRange.of(family, splice.removed(), splice.inserted(), nodes.sites);
    boolean isAdjacent = range.getFirstMember() == range.getLastMember();
    if (isAdjacent) {
      inverses.set(inverses.size() - 1, checkSurroundings(family, splice));
    }
    return isAdjacent;
  }

  private Inverse checkSurroundings(Node family, Inverse.RevertSplice splice) {
    SplicedRange range = SplicedRange.of(family, splice.removed(), splice.inserted(), nodes.sites);
    WordContext words =
        unseenText.checkWords(
            family,
            range.getStart(),
            range.getEnd(),
            new WordContext(
                Objects.requireNonNull(splice.before()), Objects.requireNonNull(splice.after())));
    return new Inverse.RevertSplice(
        family.id,
        splice.removed(),
        splice.inserted(),
        words.before(),
        words.after(),
        splice.markHash(),
        unseenText.hashSentence(range));
  }

  private void recordMark(Node family, Entry.Markup markup, boolean isInsert, Runnable step) {
    step.run();
    if (outline.mergeSteps.get(stepIndex - 1)) {
      return;
    }
    if (resizes.hasRange(markup)) {
      if (isInsert) {
        recordResize(family, resizes.takeFormerRange(markup), markup);
      }
      return;
    }
    Inverse inverse = new Inverse.RevertMark(family.id, markup, isInsert);
    SplicedRange range = new SplicedRange(family, markup.first(), markup.last(), nodes.sites);
    if (!isInsert && textBeforeSplice != null && range.getStart() >= range.getEnd()) {
      inverses.add(findFirstSplice(markup), inverse); // An undo restores it after its text.
    } else {
      addInverse(inverse);
    }
  }

  /**
   * Returns the index of the earliest of the latest consecutive splices that changed {@code
   * markup}.
   */
  private int findFirstSplice(Entry.Markup markup) {
    int first = inverses.size() - 1;
    for (int index = first; index >= 0; index--) {
      Inverse inverse = inverses.get(index);
      if (inverse.node() != inverses.getLast().node()
          || !(inverse instanceof Inverse.RevertSplice
              || (inverse instanceof Inverse.RevertMark mark && !mark.wasInserted()))) {
        break;
      }
      first = isSplicedBy(markup, inverse) ? index : first;
    }
    return first;
  }

  /** An undo reverts an extension after its splice, whose mark hash includes it. */
  private void recordResize(Node family, Entry.Markup before, Entry.Markup after) {
    boolean followsSplice = tryExtendSplice(family);
    if (Markups.haveSameValue(before, after)) {
      return;
    }
    Inverse inverse = new Inverse.RevertResize(family.id, before, after);
    if (Markups.containsRange(after, before, nodes.sites) && followsSplice) {
      int index = inverses.size() - 1;
      while (index > 0 && inverses.get(index - 1) instanceof Inverse.RevertResize) {
        index--;
      }
      inverses.add(index, inverse);
    } else {
      addInverse(inverse);
    }
  }

  private void addAbsentValue(long nodeId, Entry.Value value) {
    absentValues.computeIfAbsent(nodeId, _ -> new ArrayList<>(1)).add(value);
  }

  /** Consecutive steps on one label or attribute are one change. */
  private void recordValue(Node node, Entry.Value value, Runnable step) {
    formerAttributes.computeIfAbsent(
        node.id, _ -> new HashSet<>(NodeViews.getAttributes(node).keySet()));
    if (node.findEntry(value.id()) >= 0) {
      replacedNames.add(List.of(node.id, value.name()));
    } else if (!replacedNames.contains(List.of(node.id, value.name()))) {
      formerAttributes.get(node.id).remove(value.name()); // Any present value is concurrent.
    }
    if (node.findEntry(value.id()) < 0) {
      insertedValues.add(value);
    } else if (!node.getValues(value.kind()).stream()
        .filter(shown -> shown.origin() == value.origin())
        .toList()
        .equals(List.of(value))) {
      addAbsentValue(node.id, value);
    }
    List<Entry.Value> before = ValueOperations.listValues(node, value.kind(), value.name());
    List<Entry.Value> inserted = new ArrayList<>(List.of(value));
    if (!inverses.isEmpty()
        && inverses.getLast() instanceof Inverse.RevertValues last
        && last.node() == node.id
        && getSample(last).name().equals(value.name())) {
      before = last.before();
      last.after().stream().filter(insertedValues::contains).forEach(inserted::add);
      inverses.removeLast();
    }
    step.run();
    List<Entry.Value> after =
        new ArrayList<>(ValueOperations.listValues(node, value.kind(), value.name()));
    for (Entry.Value each : inserted) {
      if (node.findEntry(each.id()) >= 0 && !after.contains(each)) {
        after.add(each); // A later step revokes its retraction.
      }
    }
    if (!before.equals(after)) {
      addInverse(new Inverse.RevertValues(node.id, before, after));
    }
  }

  private void recordTarget(Node node, Entry.Placement target, boolean isInsert, Runnable step) {
    Entry.Placement previous = node.placement;
    Inverse.PriorState prior =
        isInsert
                && node.state == NodeState.LIVE
                && target.hasSamePosition(previous)
                && !invertedIds.contains(node.id)
            ? findStateBeforeRestore(node, target)
            : capturePriorState(node);
    List<Node> parts = isInsert ? List.of() : replay.listInheritingParts(node, target.id());
    List<Entry.Placement> partTargets = parts.stream().map(part -> part.placement).toList();
    Entry.Join join = Joins.findJoin(nodes, node);
    Node host = join == null ? null : nodes.getNode(Joins.findHost(nodes, node));
    runAndResolve(step);
    if (isInsert && join != null && target.hasSamePosition(previous)) {
      addBreak(host, node, new Inverse.JoinText(node.id, join.family()));
    } else if (!isInsert && previous.id() == target.id()) {
      NodeState state =
          target.hasSamePosition(node.placement)
              ? findStateBeforeRestore(node, target).state()
              : node.state;
      addInverse(new Inverse.RepeatMove(node.id, node.placement.key(), target, state));
    } else if (isInsert
        && node.id != unplacedId
        && (prior.state() != NodeState.LIVE
            || !target.hasSamePosition(previous)
            || isEntryOfMovedRow(node, target))) {
      if (target.family() != previous.family()) {
        reparentedIds.add(node.id);
      }
      addInverse(
          new Inverse.RevertMove(
              node.id,
              target.key(),
              previous,
              prior,
              join == null ? PackedIds.NONE : join.family()));
    }
    for (int index = 0; index < parts.size(); index++) {
      Node part = parts.get(index);
      if (partTargets.get(index).id() == target.id() && part.state == NodeState.LIVE) {
        addInverse(
            new Inverse.RepeatMove(
                part.id, part.placement.key(), partTargets.get(index), part.state));
      }
    }
  }

  /** A row or row group that changes its table renews the placements of its entries. */
  private boolean isEntryOfMovedRow(Node node, Entry.Placement target) {
    if (reparentedIds.isEmpty() || !TableSource.isEntry(node.type)) {
      return false;
    }
    Node row = current.getOwner(target);
    return reparentedIds.contains(row.id) || reparentedIds.contains(row.placement.family());
  }

  /** The replay has no ancestors, so their deletions that still hold stand for the former ones. */
  private Inverse.PriorState findStateBeforeRestore(Node node, Entry.Placement restore) {
    Node parent = current.getOwner(restore);
    for (Node ancestor = parent;
        ancestor != null && ancestor.state != NodeState.LIVE;
        ancestor = current.getParent(ancestor)) {
      for (Entry.DeleteMarker marker : ancestor.getDeleteMarkers()) {
        if (marker.timestamp() < restore.timestamp()
            && !Joins.isJoinMarker(current, ancestor, marker)
            && Deletions.isReachedBy(current, parent, node, id -> id == marker.id())) {
          return new Inverse.PriorState(NodeState.DELETED, marker.context());
        }
      }
    }
    return capturePriorState(node);
  }

  private void recordMarker(Node node, Entry.DeleteMarker marker, boolean isInsert, Runnable step) {
    Inverse.PriorState prior = capturePriorState(node);
    boolean wasDeletion =
        node.getDeleteMarkers().contains(marker) && !Joins.isJoinMarker(nodes, node, marker);
    Entry.Join join = Joins.findJoin(nodes, node);
    Node host = nodes.getNode(Joins.findHost(nodes, node));
    List<Inverse.RepeatDelete> partInverses =
        (wasDeletion ? replay.listInheritingParts(node, marker.id()) : List.<Node>of())
            .stream()
                .map(part -> new Inverse.RepeatDelete(part.id, marker, capturePriorState(part)))
                .toList();
    runAndResolve(step);
    if (isInsert) {
      addInverse(
          new Inverse.RevertDelete(node.id, marker.timestamp(), prior.state() == NodeState.LIVE));
    } else if (join != null && Joins.findJoin(nodes, node) == null) {
      addBreak(host, node, new Inverse.JoinText(node.id, join.family()));
      unplacedId = node.id;
    } else if (wasDeletion) {
      addInverse(new Inverse.RepeatDelete(node.id, marker, prior));
      partInverses.forEach(this::addInverse);
    }
  }

  /** The entry in the member's own family completes a join, whose marker was no deletion. */
  private void recordJoin(Node family, Entry.Join join, Runnable step) {
    step.run();
    Node member = nodes.getNode(join.member());
    if (family.id == member.textFamily
        && !inverses.isEmpty()
        && inverses.getLast() instanceof Inverse.RevertDelete last
        && last.node() == member.id) {
      inverses.removeLast();
      addBreak(null, member, new Inverse.SeparateText(member.id));
    }
  }

  /** Only the first and the last copy of a boundary change anything. */
  private void recordBoundary(Node family, Entry.Boundary boundary, Runnable step) {
    boolean wasSplit = family.getBoundaries(boundary.kind()).findMember(boundary.member()) > 0;
    runAndResolve(step);
    Boundaries boundaries = family.getBoundaries(boundary.kind());
    int index = boundaries.findMember(boundary.member());
    if (wasSplit == (index > 0)) {
      return;
    }
    Node part = nodes.getNode(boundary.member());
    if (boundary.kind() == EntryKind.CHILD_BOUNDARY) {
      addInverse(wasSplit ? new Inverse.RepeatSplit(part.id) : new Inverse.RemoveSplit(part.id));
    } else if (wasSplit) {
      addBreak(null, part, new Inverse.RepeatSplit(part.id));
    } else {
      Node previous = nodes.getNode(Joins.findHost(nodes, boundaries.getMember(index - 1)));
      addBreak(previous, part, new Inverse.JoinText(part.id, family.id));
    }
    unplacedId = part.id;
  }

  private void addBreak(@Nullable Node previous, Node member, Inverse step) {
    Node family = nodes.getTextFamily(member);
    int index =
        member.isUndonePart() && family.id != member.id
            ? family.text.getRank(member.getBoundaryKey(), nodes.sites)
            : TextSlice.of(nodes, member).start();
    WordContext words =
        unseenText.checkWords(
            family, index, index, TextLocation.findSurroundingsOfBreak(nodes, previous, member));
    addInverse(new Inverse.RevertBreak(member.id, words.before(), words.after(), List.of(step)));
  }

  private void addInverse(Inverse inverse) {
    inverses.add(inverse);
    invertedIds.add(inverse.node());
    textBeforeSplice = null;
    unplacedId = PackedIds.NONE;
  }

  private void runAndResolve(Runnable step) {
    step.run();
    replay.resolveNodes();
  }

  /** What the deleter saw stands for the content of a deleted subtree, which is not replayed. */
  private static Inverse.PriorState capturePriorState(Node node) {
    return new Inverse.PriorState(
        node.state,
        node.getDeleteMarkers().stream()
            .max(Comparator.comparingLong(Entry.DeleteMarker::timestamp))
            .map(Entry.DeleteMarker::context)
            .orElse(LongArrays.EMPTY_ARRAY));
  }

  private boolean isPin(Inverse inverse) {
    return inverse instanceof Inverse.RevertValues change
        && ColumnPins.isPin(
            getSample(change).name(),
            formerAttributes.get(change.node()),
            NodeViews.getAttributes(nodes.getNode(change.node())).keySet());
  }

  private static Entry.Value getSample(Inverse.RevertValues change) {
    return (change.after().isEmpty() ? change.before() : change.after()).getFirst();
  }
}
