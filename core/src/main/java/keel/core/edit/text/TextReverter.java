package keel.core.edit.text;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import keel.core.NodeState;
import keel.core.conflict.TextConflicts;
import keel.core.edit.context.ChildKeys;
import keel.core.edit.context.EditContext;
import keel.core.paragraph.TextDifference;
import keel.core.state.Entry;
import keel.core.state.Inverse;
import keel.core.state.Node;
import keel.core.state.Run;
import keel.core.state.SiteTable;
import keel.core.state.Text;
import keel.core.text.Markups;
import keel.core.text.TextRange;
import keel.core.text.Words;
import keel.core.tree.Joins;
import org.jspecify.annotations.Nullable;

/**
 * Undoes changes of text. It leaves alone a range that someone has changed since or that {@link
 * UndoDisputes is disputed}, together with the adjoining keystrokes that the same edit undoes, and
 * reports that.
 */
public final class TextReverter {
  /**
   * A step of this undo, which put the removed text of {@code splice} instead of {@code replaced}.
   */
  private record Reverted(SplicedRange range, Text replaced, Inverse.RevertSplice splice) {}

  /** A paragraph break before {@code member} that this undo has added or removed. */
  private record RevertedBreak(Node member, Inverse.RevertBreak inverse) {}

  /** What this request has done in one text: the families that joins connect. */
  private static final class TextState {
    /** The steps since the last change of a break. */
    final List<Reverted> reverted = new ArrayList<>();

    @Nullable SplicedRange lastSkipped;
    @Nullable Reverted lastSkippedStep;
  }

  private final EditContext edit;
  private final UndoDisputes disputes;
  private final TextOperations texts;
  private final SideOperations sideOperations;
  private final MarkReverter marks;
  private final Consumer<Inverse> applier;
  private final Map<Long, TextState> statesByFamily = new HashMap<>();

  /** The latest break of each text in the edit that is being reverted. */
  private final Map<TextState, RevertedBreak> revertedBreaks = new HashMap<>();

  /** By its restored characters, the latest step that has reverted a mere removal. */
  private final Map<String, Reverted> revertedRemovals = new HashMap<>();

  /** The members whose text is skipped. A later step can still separate or join them. */
  private final List<LongSupplier> skippedMembers = new ArrayList<>();

  private final Map<Long, List<SplicedRange>> skippedRanges = new HashMap<>();

  /** The removed characters of each splice whose undo this request has skipped. */
  private final Set<String> unrestoredTexts = new HashSet<>();

  /** By family, the last splice of the undone edit, until the undo reaches it. */
  private final Map<Long, Inverse.RevertSplice> nextSplices = new HashMap<>();

  /** {@code applier} applies the steps of a break. */
  public TextReverter(
      EditContext edit,
      TextOperations texts,
      MarkOperations marks,
      SideOperations sides,
      Consumer<Inverse> applier) {
    this.applier = applier;
    this.edit = edit;
    disputes = new UndoDisputes(edit);
    this.texts = texts;
    sideOperations = sides;
    this.marks = new MarkReverter(edit, marks);
  }

  /**
   * Extends the sides in each sentence in which {@code inverses} restore a digit. Call it before
   * the request's first undo, which may leave a word unfinished.
   */
  public void extendSidesForDigits(List<Inverse> inverses) {
    for (Inverse inverse : inverses) {
      if (inverse instanceof Inverse.RevertSplice splice
          && Words.hasDigit(splice.removed().getCharacters())) {
        Node family = edit.nodes.findVisibleNode(splice.node());
        if (family != null && TextConflicts.mayHaveConflict(family)) {
          SplicedRange range =
              SplicedRange.of(family, splice.removed(), splice.inserted(), edit.sites);
          if (hasDigitlessSide(range)) {
            edit.texts.openText(family);
            SideRanges.extendOverSentence(edit, range);
          }
        }
      }
    }
  }

  /** Otherwise the text stays unopened, so that {@link SideWithdrawal} still finds its heads. */
  private boolean hasDigitlessSide(SplicedRange range) {
    return TextConflicts.findOpen(edit.nodes, edit.nodes.getNode(range.getFirstMember())).stream()
        .flatMap(conflict -> conflict.versions().stream())
        .anyMatch(version -> !Words.hasDigit(version.text()));
  }

  /** Starts an undo or revert, and returns those of its {@code inverses} that it must apply. */
  public List<Inverse> startUndo(List<Inverse> inverses) {
    return disputes.skipDisputedChoices(inverses);
  }

  /** Call it before the {@code steps} that revert one edit. */
  public void startEdit(List<Inverse> steps) {
    revertedBreaks.clear();
    for (Inverse step : steps) {
      if (step instanceof Inverse.RevertSplice splice) {
        nextSplices.put(splice.node(), splice);
      } else if (!(step instanceof Inverse.RevertMark
          || step instanceof Inverse.RevertResize
          || step instanceof Inverse.RevertEntry)) {
        nextSplices.clear(); // It may change the paragraph of an earlier splice.
      }
    }
  }

  /** Call it after the last undo of the request. */
  public void reportSkippedParagraphs() {
    skippedMembers.forEach(
        member -> edit.reportSkipped(Joins.findHost(edit.nodes, member.getAsLong())));
    skippedMembers.clear();
  }

  private TextState getState(Node member) {
    TextState state = statesByFamily.get(member.textFamily);
    if (state == null) {
      state = new TextState();
      for (Node family : Joins.listConnectedFamilies(edit.nodes, member)) {
        statesByFamily.put(family.id, state);
      }
    }
    return state;
  }

  public void revertSplice(Node family, Inverse.RevertSplice splice) {
    nextSplices.remove(family.id);
    edit.texts.openText(family);
    SplicedRange range = SplicedRange.of(family, splice.removed(), splice.inserted(), edit.sites);
    Text current = family.text.slice(range.getStart(), range.getEnd());
    Reverted last = new Reverted(range, current, splice);
    TextState state = getState(family);
    List<Reverted> reverted = state.reverted;
    if (isUnchanged(range, splice)
        && !hasChangedNumberMarks(range, splice)
        && (state.lastSkippedStep == null || !areAdjacent(state.lastSkippedStep, last))) {
      if (current.length() == 0 && (reverted.isEmpty() || !areAdjacent(reverted.getLast(), last))) {
        new EqualChanges(edit).keepOtherRemoval(range, splice.removed());
      }
      // After an earlier step, the text may have an unfinished word.
      SideRanges ranges =
          reverted.isEmpty() && isReplacement(splice) ? SideRanges.ofQuantity(edit, range) : null;
      sideOperations.runWithoutClosing(
          () ->
              marks.changeText(family, () -> texts.replaceText(family, current, splice.removed())));
      if (ranges != null) {
        ranges.updateSides();
      }
      reverted.add(last);
      if (splice.inserted().length() == 0) {
        revertedRemovals.put(splice.removed().getCharacters(), last);
      }
      return;
    }
    state.lastSkippedStep = last;
    skippedRanges.computeIfAbsent(family.id, _ -> new ArrayList<>()).add(range);
    List<Reverted> kept = new ArrayList<>(List.of(last));
    while (!reverted.isEmpty() && areAdjacent(reverted.getLast(), last)) {
      last = reverted.removeLast();
      repeatSplice(last);
      kept.add(last);
    }
    for (Reverted step : kept) {
      marks.restoreMarks(step.range.family(), step.replaced);
      unrestoredTexts.add(step.splice.removed().getCharacters());
      skippedMembers.add(step.range::getFirstMember);
    }
    repeatAdjacentBreak(state, range);
    state.lastSkipped = state.lastSkipped == null ? range : range.extendOver(state.lastSkipped);
  }

  /**
   * Repeats the break that the same edit made at the {@code skipped} range, with its other splices
   * there. Nobody has seen the words that a part of that edit would leave.
   */
  private void repeatAdjacentBreak(TextState state, SplicedRange skipped) {
    RevertedBreak change = revertedBreaks.get(state);
    if (change == null || !touchesBreak(skipped, change.member)) {
      return;
    }
    revertedBreaks.remove(state);
    repeatConnectedSteps(
        state.reverted.stream()
            .map(Reverted::range)
            .filter(range -> touchesBreak(range, change.member))
            .toList(),
        state.reverted);
    edit.inverses.remove(edit.inverses.lastIndexOf(change.inverse));
    edit.runWithoutInverses(() -> change.inverse.steps().reversed().forEach(applier));
  }

  private boolean touchesBreak(SplicedRange range, Node member) {
    TextLocation point = TextLocation.ofStart(edit.nodes, member);
    TextLocation start = range.locateStart(edit.nodes);
    TextLocation end = range.locateEnd(edit.nodes);
    Node previous = findParagraphBefore(member);
    return (start.text().node() == point.text().node()
            && start.offset() <= point.offset()
            && point.offset() <= end.offset())
        || (previous != null
            && end.text().node() == previous.id
            && end.offset() == end.text().length());
  }

  /**
   * Returns whether the text of {@code node} equals a removed text that this request did not
   * restore. The undone edits then moved that text, and {@code node} has its only copy.
   */
  public boolean hasUnrestoredText(Node node) {
    return !unrestoredTexts.isEmpty()
        && node.text.length() > 0
        && unrestoredTexts.contains(node.text.getCharacters());
  }

  /**
   * Removes again a text that this request has restored, if {@code node}, whose insert stays, was
   * created with it and still has it. The undone edits then moved that text into {@code node}.
   */
  public void repeatMovedRemoval(Node node) {
    String initial = readInitialCharacters(node.text);
    Reverted step =
        node.text.getCharacters().contains(initial) ? revertedRemovals.remove(initial) : null;
    List<Reverted> reverted = step == null ? List.of() : getState(step.range.family()).reverted;
    if (step != null && !reverted.isEmpty() && reverted.getLast().equals(step)) {
      repeatConnectedSteps(List.of(step.range), reverted);
      skippedMembers.add(step.range::getFirstMember);
    }
  }

  private static String readInitialCharacters(Text text) {
    StringBuilder characters = new StringBuilder();
    int index = 0;
    for (Run run : text.getRuns()) {
      if (run.getSiteIndex() == SiteTable.INITIAL_SITE) {
        characters.append(text.substring(index, index + run.length()));
      }
      index += run.length();
    }
    return characters.toString();
  }

  private void repeatSplice(Reverted step) {
    texts.replaceText(step.range.family(), step.splice.removed(), step.replaced);
  }

  /** A side stays open or closed if the undo leaves the text of its range alone. */
  public void revertSide(Node family, Entry.TextSides side, boolean isOpen) {
    int[] upper = side.upperFamily() == family.id ? side.upper() : TextRange.MAX_KEY;
    SplicedRange range = new SplicedRange(family, side.lower(), upper, edit.sites);
    edit.texts.openText(family);
    if (!adjoinsSkipped(range) && !precedesSkippedSplice(range)) {
      sideOperations.setSideOpen(family, side, isOpen);
    }
  }

  public void reset() {
    marks.reset();
    statesByFamily.clear();
    revertedBreaks.clear();
    revertedRemovals.clear();
    skippedRanges.clear();
    unrestoredTexts.clear();
  }

  /** An extension precedes the splice whose characters it marks, and so is never skipped. */
  public void revertResize(Node family, Inverse.RevertResize resize) {
    Entry.Markup after = resize.after();
    edit.texts.openText(family);
    if (Markups.containsRange(resize.before(), after, edit.sites)
        || !adjoinsSkipped(new SplicedRange(family, after.first(), after.last(), edit.sites))) {
      marks.revertResize(family, resize);
    }
  }

  /** The marks of a skipped range stay as they are, like its text. */
  public void revertMark(Node family, Entry.Markup markup, boolean wasInserted) {
    SplicedRange range = new SplicedRange(family, markup.first(), markup.last(), edit.sites);
    edit.texts.openText(family);
    if (adjoinsSkipped(range) || precedesSkippedSplice(range)) {
      return;
    }
    if (wasInserted) {
      marks.revertInsertion(family, markup);
    } else {
      marks.revertRemoval(family, markup);
    }
  }

  /**
   * Runs {@code change}, a split or a join, and makes its undo depend on the words at the break.
   */
  public void changeBreak(Runnable change) {
    changeBreak(change, true);
  }

  /** As {@link #changeBreak(Runnable)}. Without {@code storesMerge}, the text stays unopened. */
  public void changeBreak(Runnable change, boolean storesMerge) {
    int start = edit.inverses.size();
    change.run();
    start = Math.min(start, edit.inverses.size()); // A skipped split withdraws earlier inverses.
    List<Inverse> added = edit.inverses.subList(start, edit.inverses.size());
    if (!added.isEmpty() && added.stream().noneMatch(Inverse.Skipped.class::isInstance)) {
      List<Inverse> steps = List.copyOf(added);
      added.clear();
      Node member = edit.nodes.getNode(steps.getLast().node());
      if (storesMerge) {
        edit.texts.openText(member);
      }
      WordContext words = findSurroundingsOfStart(member);
      edit.inverses.add(new Inverse.RevertBreak(member.id, words.before(), words.after(), steps));
    }
  }

  public void revertBreak(Node member, Inverse.RevertBreak change) {
    edit.texts.openText(member);
    TextState state = getState(member);
    List<Reverted> reverted = state.reverted;
    WordContext words = findSurroundingsOfStart(member);
    WordContext earlier = new WordContext(change.before(), change.after());
    if (!reverted.isEmpty()
        && Words.isInsideWord(words.before() + words.after(), words.before().length())
        && Joins.isDeletedAfterJoin(edit.nodes, member)) {
      // The join stays, so the text that this undo has restored would form a word across it.
      while (!reverted.isEmpty()) {
        skippedMembers.add(reverted.getLast().range::getFirstMember);
        repeatSplice(reverted.removeLast());
      }
      skippedMembers.add(() -> member.id);
      return;
    }
    List<Reverted> earlierSteps = List.copyOf(reverted);
    if (words.keepsWordOf(earlier)
        && (member.state != NodeState.LIVE || words.keepsQuantityOf(earlier))) {
      reverted.clear(); // The break is safe between the present words, so those must stay.
      int start = edit.inverses.size();
      changeBreak(() -> change.steps().reversed().forEach(applier));
      if (edit.inverses.size() == start + 1
          && edit.inverses.getLast() instanceof Inverse.RevertBreak inverse) {
        revertedBreaks.put(state, new RevertedBreak(member, inverse));
      }
    } else {
      skippedMembers.add(() -> member.id);
    }
    if (change.steps().stream().anyMatch(Inverse.SeparateText.class::isInstance)
        && Joins.isJoined(edit.nodes, member)
        && Words.isInsideWord(words.before() + words.after(), words.before().length())) {
      repeatSeparator(member, earlierSteps);
    }
  }

  /**
   * A join that stays needs the text that was typed between its words, so it repeats those {@code
   * steps}.
   */
  private void repeatSeparator(Node member, List<Reverted> steps) {
    TextLocation join = TextLocation.ofStart(edit.nodes, member);
    List<SplicedRange> separators = new ArrayList<>();
    for (Reverted step : steps) {
      TextLocation start = step.range.locateStart(edit.nodes);
      if (start.text().node() == join.text().node()
          && start.offset() <= join.offset()
          && join.offset() <= step.range.locateEnd(edit.nodes).offset()) {
        separators.add(step.range);
      }
    }
    repeatConnectedSteps(separators, steps);
  }

  /** Repeats the {@code steps} that touch one of {@code ranges}, directly or through each other. */
  private void repeatConnectedSteps(List<SplicedRange> ranges, List<Reverted> steps) {
    Set<Reverted> connected = Collections.newSetFromMap(new IdentityHashMap<>());
    for (List<SplicedRange> pending = new ArrayList<>(ranges); !pending.isEmpty(); ) {
      SplicedRange range = pending.removeLast();
      for (Reverted step : steps) {
        if (!connected.contains(step) && areTouching(range, step.range)) {
          connected.add(step);
          pending.add(step.range);
        }
      }
    }
    List<Reverted> repeated = steps.reversed().stream().filter(connected::contains).toList();
    repeated.forEach(step -> getState(step.range.family()).reverted.remove(step));
    repeated.forEach(this::repeatSplice);
    for (Reverted step : repeated) {
      marks.restoreMarks(step.range.family(), step.replaced);
    }
  }

  private WordContext findSurroundingsOfStart(Node member) {
    return TextLocation.findSurroundingsOfBreak(edit.nodes, findParagraphBefore(member), member);
  }

  /** Returns null if {@code member} is no paragraph of its own. */
  private @Nullable Node findParagraphBefore(Node member) {
    if (member.state != NodeState.LIVE) {
      return null;
    }
    Node previous = new ChildKeys(edit).findPreviousSibling(member);
    return previous == null ? edit.nodes.getParent(member) : previous;
  }

  /** Removing and restoring a mark at {@code markRange} would change how it nests. */
  private boolean precedesSkippedSplice(SplicedRange markRange) {
    Inverse.RevertSplice splice = nextSplices.get(markRange.family().id);
    if (splice == null) {
      return false;
    }
    SplicedRange range =
        SplicedRange.of(markRange.family(), splice.removed(), splice.inserted(), edit.sites);
    return range.adjoins(markRange, edit.nodes) && !isUnchanged(range, splice);
  }

  private boolean isUnchanged(SplicedRange range, Inverse.RevertSplice splice) {
    Text current = range.family().text.slice(range.getStart(), range.getEnd());
    if (!TextDifference.compute(current, splice.inserted(), edit.sites).isEmpty()
        || !range.isContiguous(edit.nodes)
        || adjoinsSkipped(range)
        || TextDifference.compute(splice.removed(), current, edit.sites).stream()
            .anyMatch(
                each -> EqualChanges.isTypedByOthers(range.family(), each.getInserted(current)))) {
      return false;
    }
    if (splice.before() == null || splice.after() == null) {
      return true;
    }
    if (!range.findSentence(edit.nodes).allowsUndo(splice)) {
      return false;
    }
    if (disputes.isDisputed(range)) {
      return false;
    }

    WordContext earlier = new WordContext(splice.before(), splice.after());
    WordContext words = range.findSurroundings(edit.nodes);
    // After a skipped step, changed words may be the replacement of the text that was skipped.
    return hasSkippedStepInParagraph(range)
        ? words.equals(earlier)
        : words.allowsReplacement(
            current.getCharacters(), splice.removed().getCharacters(), earlier);
  }

  private boolean hasChangedNumberMarks(SplicedRange range, Inverse.RevertSplice splice) {
    if (splice.markHash() == 0 || splice.before() == null || splice.after() == null) {
      return false;
    }
    WordContext words = range.findSurroundings(edit.nodes);
    return splice.markHash() != range.hashNumberMarks(words, splice.removed())
        && words.hasEdgeWordsOf(new WordContext(splice.before(), splice.after()))
        && Stream.of(splice.inserted(), splice.removed())
            .anyMatch(text -> extendsWord(text.getCharacters(), words));
  }

  private static boolean extendsWord(String characters, WordContext words) {
    return Words.isInsideWord(words.before() + characters, words.before().length())
        || Words.isInsideWord(characters + words.after(), characters.length());
  }

  /** Keystrokes at one point had the same text on one side, even if text has come between since. */
  private boolean areAdjacent(Reverted first, Reverted second) {
    return areTouching(first.range, second.range)
        || (first.range.family().id == second.range.family().id
            && !(isReplacement(first.splice) && isReplacement(second.splice))
            && (Objects.equals(first.splice.before(), second.splice.before())
                || Objects.equals(first.splice.after(), second.splice.after())));
  }

  private boolean areTouching(SplicedRange first, SplicedRange second) {
    return first.adjoins(second, edit.nodes) || first.sharesWord(second, edit.nodes);
  }

  /** Two replacements at one point overlap, so equal words beside them prove nothing. */
  private static boolean isReplacement(Inverse.RevertSplice splice) {
    return splice.removed().length() > 0 && splice.inserted().length() > 0;
  }

  private boolean hasSkippedStepInParagraph(SplicedRange range) {
    long host = range.locateStart(edit.nodes).text().node();
    return Stream.concat(
            Stream.ofNullable(getState(range.family()).lastSkipped),
            skippedRanges.getOrDefault(range.family().id, List.of()).stream())
        .anyMatch(
            skipped ->
                skipped.locateStart(edit.nodes).text().node() == host
                    || skipped.locateEnd(edit.nodes).text().node() == host);
  }

  private boolean adjoinsSkipped(SplicedRange range) {
    SplicedRange lastSkipped = getState(range.family()).lastSkipped;
    return lastSkipped != null && lastSkipped.adjoins(range, edit.nodes);
  }
}
