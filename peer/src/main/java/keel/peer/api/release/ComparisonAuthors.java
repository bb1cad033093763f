package keel.peer.api.release;

import java.util.List;
import keel.core.ArchiveUnavailableException;
import keel.core.Change;
import keel.core.Id;
import keel.core.InvalidOperationException;
import keel.core.view.ContentIds;
import keel.peer.control.EditAuthors;
import keel.peer.people.People;

/** Names who made the changes of a comparison. It reads the history, on one thread. */
public record ComparisonAuthors(EditAuthors authors, People people) {
  /**
   * Returns, for each of {@code changes}, the authors of the edits of its node that the baseline
   * lacks.
   */
  List<List<String>> listAuthors(ComparisonListing listing, List<Change> changes) {
    List<List<ContentIds.Range>> ids =
        changes.stream().map(change -> listNewIds(listing, change.node())).toList();
    var _ = authors.listAuthors(ids.stream().flatMap(List::stream).toList()); // One read for all.
    return ids.stream().map(each -> people.formatAuthors(authors.listAuthors(each))).toList();
  }

  private static List<ContentIds.Range> listNewIds(ComparisonListing listing, Id node) {
    try {
      return EditAuthors.listUnseen(
          ContentIds.listIds(listing.state.snapshot(), node),
          listing.baseline.snapshot().getVersion());
    } catch (InvalidOperationException | ArchiveUnavailableException e) {
      return List.of(); // The state is older than its baseline, or its memory area is not fetched.
    }
  }
}
