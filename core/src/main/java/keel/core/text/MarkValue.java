package keel.core.text;

import it.unimi.dsi.fastutil.ints.IntList;
import keel.core.state.Entry.Markup;

/** A hash key that is equal for the marks of which {@link Markups#haveSameValue} holds. */
record MarkValue(IntList first, IntList last, Marks.Format format) {
  MarkValue(Markup markup) {
    this(
        IntList.of(markup.first()),
        IntList.of(markup.last()),
        new Marks.Format(markup.type(), markup.attributes()));
  }
}
