package keel.peer.api.release;

import java.util.List;
import java.util.stream.Stream;
import keel.core.ArchiveUnavailableException;
import keel.core.Change;
import keel.core.Id;
import keel.core.InvalidOperationException;
import keel.core.document.DocumentSnapshot;
import keel.core.view.ContentIds;
import keel.peer.control.EditAuthors;
import keel.peer.people.People;
import keel.storage.segment.SiteRanges;

/** Names who made the changes of a comparison. It reads the history, on one thread. */
public record ComparisonAuthors(EditAuthors authors, People people) {
  /** Returns, for each of {@code changes}, the authors of the edits that can have caused it. */
  List<List<String>> listAuthors(ComparisonListing listing, List<Change> changes) {
    List<List<ContentIds.Range>> ids =
        changes.stream().map(change -> listNewIds(listing, change)).toList();
    var _ = authors.listAuthors(ids.stream().flatMap(List::stream).toList()); // One read for all.
    return ids.stream().map(each -> people.formatAuthors(authors.listAuthors(each))).toList();
  }

  /** Either state may be the later one, and the two may be concurrent. */
  private static List<ContentIds.Range> listNewIds(ComparisonListing listing, Change change) {
    DocumentSnapshot state = listing.state.snapshot();
    DocumentSnapshot baseline = listing.baseline.snapshot();
    return Stream.concat(
            listUnseenIds(state, baseline, change).stream(),
            listUnseenIds(baseline, state, change).stream())
        .toList();
  }

  /**
   * Returns the ids in {@code own} that {@code other} lacks, and that can have caused {@code
   * change}.
   */
  private static List<ContentIds.Range> listUnseenIds(
      DocumentSnapshot own, DocumentSnapshot other, Change change) {
    Id node = change.node();
    if (!own.getVersion().contains(node)
        || SiteRanges.subtract(own.getVersion(), other.getVersion()).isEmpty()) {
      return List.of();
    }
    try {
      // Each list counts only if those before it have no unseen id.
      List<List<ContentIds.Range>> candidates =
          switch (change.kind()) {
            case TEXT, FORMATTED, RESOLVED -> List.of(listTextIds(own, other, node));
            case RENAMED, ATTRIBUTE ->
                List.of(
                    ContentIds.listValueIds(own, node, change.attribute()),
                    ContentIds.listRetractionIds(own, node));
            case MOVED ->
                List.of(
                    ContentIds.listPositionIds(own, node), ContentIds.listStructureIds(own, node));
            case SPLIT ->
                List.of(
                    List.of(new ContentIds.Range(node, 1)), ContentIds.listStructureIds(own, node));
            case DELETED, RESTORED, JOINED -> List.of(ContentIds.listStructureIds(own, node));
            case INSERTED -> List.of(ContentIds.listIds(own, node));
            case DERIVED, UNKNOWN -> List.of();
          };
      return candidates.stream()
          .map(ids -> EditAuthors.listUnseen(ids, other.getVersion()))
          .filter(ids -> !ids.isEmpty())
          .findFirst()
          .orElse(List.of());
    } catch (InvalidOperationException | ArchiveUnavailableException e) {
      return List.of(); // The memory area is not fetched.
    }
  }

  /** The text of a change includes that of the parts which were split off {@code node}. */
  private static List<ContentIds.Range> listTextIds(
      DocumentSnapshot own, DocumentSnapshot other, Id node) {
    Stream<Id> parts =
        own.listChangesSince(other, List.of(node)).stream()
            .filter(change -> change.kind() == Change.Kind.SPLIT && node.equals(change.source()))
            .map(Change::node);
    return Stream.concat(Stream.of(node), parts)
        .flatMap(id -> ContentIds.listTextIds(own, id).stream())
        .toList();
  }
}
