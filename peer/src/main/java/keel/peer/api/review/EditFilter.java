package keel.peer.api.review;

import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import keel.core.Edit;
import keel.core.Id;
import keel.core.document.DocumentSnapshot;
import keel.core.history.EditSubjects;
import keel.formats.json.JsonReader;
import keel.peer.http.HttpException;
import keel.peer.people.People;
import org.jspecify.annotations.Nullable;

/**
 * Selects edits by author, by their author's clock and by subtree. It never selects the creation of
 * the manual.
 *
 * @param untilMillis exclusive
 */
record EditFilter(
    People people, @Nullable String author, long sinceMillis, long untilMillis, Id root) {
  static EditFilter parse(
      People people,
      @Nullable String author,
      @Nullable String since,
      @Nullable String until,
      Id root) {
    return new EditFilter(
        people,
        author,
        parseTime("since", since, Long.MIN_VALUE),
        parseTime("until", until, Long.MAX_VALUE),
        root);
  }

  /** Selects the edits of the nodes in the subtree, and those that took a node out of it. */
  Predicate<Edit> createPredicate(DocumentSnapshot snapshot) {
    EditSubjects subjects = snapshot.createEditSubjects();
    Predicate<Id> isInSubtree = snapshot.createSubtreeFilter(root);
    return createPredicate(
        snapshot,
        (edit, node) ->
            isInSubtree.test(node)
                || subjects.listFormerHolders(node, edit).stream().anyMatch(isInSubtree));
  }

  /** Selects at least the edits that a revert in the subtree covers. */
  Predicate<Edit> createRevertPredicate(DocumentSnapshot snapshot) {
    Predicate<Id> isCandidate =
        snapshot.createEditSubjects().createCandidateFilter(snapshot.getNode(root).id());
    return createPredicate(snapshot, (_, node) -> isCandidate.test(node));
  }

  private Predicate<Edit> createPredicate(
      DocumentSnapshot snapshot, BiPredicate<Edit, Id> isSelected) {
    EditSubjects subjects = snapshot.createEditSubjects();
    boolean isWholeManual = root.equals(snapshot.getRootId());
    return edit ->
        sinceMillis <= edit.wallClockMillis()
            && edit.wallClockMillis() < untilMillis
            && (author == null || people.matchesAuthor(edit.getEncodedAuthor(), author))
            && snapshot.getVersion().contains(edit.getId())
            && !subjects.isCreation(edit)
            && (isWholeManual
                || subjects.listSubjects(edit).stream()
                    .anyMatch(node -> isSelected.test(edit, node)));
  }

  private static long parseTime(String name, @Nullable String text, long defaultMillis) {
    try {
      return text == null ? defaultMillis : Instant.parse(text).toEpochMilli();
    } catch (DateTimeParseException | ArithmeticException e) {
      throw HttpException.createBadRequest(
          name
              + " is "
              + JsonReader.quoteValue(text)
              + ", expected a time such as 2027-01-08T06:00:00Z");
    }
  }
}
