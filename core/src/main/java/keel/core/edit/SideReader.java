package keel.core.edit;

import java.util.ArrayList;
import java.util.List;
import keel.core.Mark;
import keel.core.state.HiddenSide;
import keel.core.state.SiteTable;
import keel.core.state.Text;
import keel.core.text.Marks;
import keel.core.tree.NodeText;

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
    List<HiddenSide.Source> sources = concatenateSides(parts).sources();
    return new HiddenSide(
        author, text.subSequence(from, to), Marks.sliceMarks(marks, from, to, 0), sources);
  }

  static HiddenSide concatenateSides(List<HiddenSide> parts) {
    StringBuilder text = new StringBuilder();
    List<Mark> marks = new ArrayList<>();
    List<HiddenSide.Source> sources = new ArrayList<>();
    for (HiddenSide part : parts) {
      part.marks().forEach(mark -> marks.add(mark.shift(text.length())));
      part.sources()
          .forEach(
              source ->
                  sources.add(
                      new HiddenSide.Source(
                          text.length() + source.offset(), source.family(), source.run())));
      text.append(part.text());
    }
    return new HiddenSide(
        parts.getFirst().author(),
        text.toString(),
        marks,
        sources,
        parts.stream().mapToLong(HiddenSide::baseDelta).sum());
  }
}
