package keel.core.view;

import java.util.Arrays;
import java.util.List;
import keel.core.Id;
import keel.core.state.Entry;
import keel.core.state.EntryKind;

/** Reads the opaque strings that {@link keel.core.Operation.Annotate} has added to nodes. */
public record Annotations(StateView state) {
  /** {@code id} is the same on all peers. */
  public record Annotation(Id id, String content) {}

  /**
   * Returns at least the fetched nodes that have an annotation, deleted ones too, without a walk.
   */
  public List<Id> listAnnotatedNodes() {
    return Arrays.stream(state.findIndexed(RecordIndex.ANNOTATED))
        .mapToObj(state.header.sites::unpack)
        .toList();
  }

  /** For the root, the result includes the statements of the manual. */
  public List<Annotation> listAnnotations(Id node) {
    return state.lookUp(node).<Entry.Statement>getList(EntryKind.STATEMENT).stream()
        .map(entry -> new Annotation(state.header.sites.unpack(entry.id()), entry.content()))
        .toList();
  }
}
