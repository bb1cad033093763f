package keel.core.edit.context;

import java.util.ArrayList;
import java.util.List;
import keel.core.ot.PairwiseTransform;
import keel.core.ot.Step;
import keel.core.paragraph.TextDifference;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.EntryOrder;
import keel.core.state.KeyRange;
import keel.core.state.Node;
import keel.core.state.OrderKeys;
import keel.core.state.Run;
import keel.core.state.SiteTable;
import keel.core.state.Text;
import keel.core.tree.TextSlice;
import org.jspecify.annotations.Nullable;

/** A position in the current text of a family, and the member that it lies in. */
public record TextCursor(long member, TextSlice slice, int index) {
  /**
   * Transforms an offset of a revision, which lies in {@code part}, against what has happened to
   * the text since, by pairwise transformation of a step that would insert there.
   *
   * @param bindsRight whether the position stays with the next character, not the previous one
   */
  @SuppressWarnings("ReferenceEquality")
  public static TextCursor transformOffset(
      Node family, Revision.Part part, int offset, boolean bindsRight, SiteTable sites) {
    Text base = part.familyText();
    int baseIndex = part.getIndex(offset);
    int[] key;
    if (bindsRight) {
      key = OrderKeys.getBoundBefore(base.getKey(baseIndex));
    } else {
      int[] left = baseIndex > part.start() ? base.getKey(baseIndex - 1) : part.range().lower();
      key = OrderKeys.getBoundAfter(left == null ? new int[0] : left);
    }
    Step step = new Step(true, family.id, baseIndex, new Entry.CodeUnit(Run.ORIGINAL, key, ' '));
    if (base != family.text) {
      PairwiseTransform transform = new PairwiseTransform(new EntryOrder(sites));
      step = transform.transform(List.of(step), listSteps(family, base, sites)).first().getFirst();
    }
    long member = KeyRange.findOwner(family, EntryKind.TEXT_BOUNDARY, key, sites);
    return new TextCursor(member, TextSlice.of(family, member, sites), step.index());
  }

  public int @Nullable [] getLeftKey() {
    return index > slice.start() ? slice.family().text.getKey(index - 1) : slice.range().lower();
  }

  public int @Nullable [] getRightKey() {
    return index < slice.end() ? slice.family().text.getKey(index) : slice.range().upper();
  }

  /** Returns the steps that lead from {@code base} to the family's current text. */
  private static List<Step> listSteps(Node family, Text base, SiteTable sites) {
    List<Step> steps = new ArrayList<>();
    for (TextDifference splice : TextDifference.compute(base, family.text, sites)) {
      addSteps(
          false,
          family.id,
          splice.newIndex(),
          base.slice(splice.oldIndex(), splice.oldIndex() + splice.deleteCount()),
          steps);
      addSteps(
          true,
          family.id,
          splice.newIndex(),
          family.text.slice(splice.newIndex(), splice.newIndex() + splice.insertCount()),
          steps);
    }
    return steps;
  }

  private static void addSteps(
      boolean isInsert, long family, int index, Text text, List<Step> steps) {
    int count = 0;
    for (Run run : text.getRuns()) {
      for (int inRun = 0; inRun < run.length(); inRun++, count++) {
        steps.add(
            new Step(
                isInsert,
                family,
                isInsert ? index + count : index,
                new Entry.CodeUnit(Run.ORIGINAL, run.getKey(inRun), text.charAt(count))));
      }
    }
  }
}
