package keel.storage.archive;

import java.util.ArrayList;
import java.util.List;
import keel.core.Difference;
import keel.core.Edit;
import keel.core.codec.Composer;
import keel.storage.composition.CompositionBundle;
import keel.storage.composition.CompositionCodec;
import keel.storage.segment.SiteRanges;

/**
 * Turns consecutive edits and compositions into one step. Those whose ranges follow each other are
 * composed, and the results are bundled. Used by one worker at a time.
 */
final class DifferenceCombiner {
  /** Each group becomes one member of the bundle. */
  private final List<List<Difference>> groups = new ArrayList<>();

  /** The edits of the last group; empty if no part may join it. */
  private SiteRanges lastRanges = new SiteRanges();

  void addEdits(List<Edit> run) {
    if (!run.isEmpty()) {
      SiteRanges added = new SiteRanges();
      run.forEach(added::addEdit);
      addPart(new Difference.Edits(run), added);
    }
  }

  /** Adds a composition that may be composed with its neighbours. */
  void addComposition(Difference.Composition composition) {
    addPart(composition, SiteRanges.of(composition.range()));
  }

  private void addPart(Difference part, SiteRanges added) {
    if (lastRanges.isEmpty() || !lastRanges.isContinuedBy(added)) {
      groups.add(new ArrayList<>());
      lastRanges = new SiteRanges();
    }
    groups.getLast().add(part);
    added.forEachRange(lastRanges::addRange);
  }

  /** Adds a composition that stays a member of its own, so that a later source can omit it. */
  void addMember(Difference.Composition composition) {
    groups.add(List.of(composition));
    lastRanges = new SiteRanges();
  }

  Difference.Composition combineParts() {
    return CompositionBundle.joinMembers(
        groups.stream().map(DifferenceCombiner::composeGroup).toList());
  }

  private static Difference.Composition composeGroup(List<Difference> group) {
    if (group.size() == 1 && group.getFirst() instanceof Difference.Composition composition) {
      return composition;
    }
    Composer composer = new Composer();
    for (Difference part : group) {
      switch (part) {
        case Difference.Edits(List<Edit> run) -> run.forEach(composer::addEdit);
        case Difference.Composition composition ->
            composer.addComposition(CompositionCodec.decompress(composition.bytes()));
      }
    }
    return CompositionCodec.compress(composer.encode());
  }
}
