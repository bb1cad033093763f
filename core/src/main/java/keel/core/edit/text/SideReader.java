package keel.core.edit.text;

import java.util.ArrayList;
import java.util.List;
import keel.core.Mark;
import keel.core.edit.context.Revision;
import keel.core.paragraph.NodeText;
import keel.core.state.HiddenSide;
import keel.core.state.SiteTable;
import keel.core.state.Text;
import keel.core.text.Marks;

/** Makes sides of what a paragraph showed at one time. */
record SideReader(Revision text, List<Mark> marks) {
  static SideReader of(NodeText paragraph, SiteTable sites) {
    return new SideReader(Revision.of(paragraph), paragraph.getMarks(sites));
  }

  HiddenSide readSide(long author, int from, int to) {
    List<HiddenSide> parts = new ArrayList<>();
    for (Revision.Part part : text.parts()) {
      Text slice = part.familyText().slice(part.getIndex(from), part.getIndex(to));
      parts.add(HiddenSide.of(author, part.family(), slice, List.of()));
    }
    List<HiddenSide.Source> sources = HiddenSide.concatenateSides(parts).sources();
    return new HiddenSide(
        author, text.subSequence(from, to), Marks.sliceMarks(marks, from, to, 0), sources);
  }
}
