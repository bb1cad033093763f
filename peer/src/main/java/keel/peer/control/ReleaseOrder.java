package keel.peer.control;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import keel.core.Operation;
import keel.core.Release;
import keel.core.document.DocumentSnapshot;
import keel.core.view.Annotations;

/**
 * Puts each release after those that its computer held. Where the clock alone would not, an
 * annotation of the root has a later sort key; the release keeps the date of that clock.
 */
public final class ReleaseOrder {
  private static final String KIND = "release order";

  private final DocumentSnapshot state;
  private final Map<String, Long> sortKeysByRelease = new HashMap<>();

  public ReleaseOrder(DocumentSnapshot state) {
    this.state = state;
    for (Annotations.Annotation annotation :
        new Annotations(state).listAnnotations(state.getRootId())) {
      List<String> fields = Fields.splitFields(annotation.content());
      if (fields.size() >= 3 && fields.getFirst().equals(KIND)) {
        sortKeysByRelease.merge(fields.get(1), Fields.parseNumber(fields.get(2)), Math::max);
      }
    }
  }

  /** Returns the releases, the oldest first. */
  public List<Release> listReleases() {
    return state.getReleases().listAll().stream()
        .sorted(Comparator.comparingLong(this::getSortKey))
        .toList();
  }

  /** Returns the operations that the edit of a new release needs for its position. */
  public List<Operation> planRelease(String name, long timeMillis) {
    long latest = listReleases().stream().mapToLong(this::getSortKey).max().orElse(Long.MIN_VALUE);
    return timeMillis > latest
        ? List.of()
        : List.of(
            new Operation.Annotate(
                state.getRootId(),
                Fields.joinFields(KIND, Fields.joinFields(name, timeMillis), latest + 1)));
  }

  private long getSortKey(Release release) {
    return sortKeysByRelease.getOrDefault(
        Fields.joinFields(release.name(), release.timeMillis()), release.timeMillis());
  }
}
