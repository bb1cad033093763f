package keel.peer.api.review;

import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.HashMap;
import java.util.Map;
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
    return createPredicate(snapshot, snapshot.createSubtreeEditFilter(root));
  }

  /** Selects at least the edits that a revert in the subtree covers. */
  Predicate<Edit> createRevertPredicate(DocumentSnapshot snapshot) {
    EditSubjects subjects = snapshot.createEditSubjects();
    Predicate<Id> isCandidate = subjects.createCandidateFilter(snapshot.getNode(root).id());
    return createPredicate(
        snapshot, edit -> subjects.listSubjects(edit).stream().anyMatch(isCandidate));
  }

  private Predicate<Edit> createPredicate(DocumentSnapshot snapshot, Predicate<Edit> isInSubtree) {
    EditSubjects subjects = snapshot.createEditSubjects();
    boolean isWholeManual = root.equals(snapshot.getRootId());
    Map<String, Boolean> matchesByAuthor = new HashMap<>();
    return edit ->
        sinceMillis <= edit.wallClockMillis()
            && edit.wallClockMillis() < untilMillis
            && (author == null
                || matchesByAuthor.computeIfAbsent(
                    edit.getEncodedAuthor(), encoded -> people.matchesAuthor(encoded, author)))
            && snapshot.getVersion().contains(edit.getId())
            && !subjects.isCreation(edit)
            && (isWholeManual || isInSubtree.test(edit));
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
