package keel.core;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What a client asks for. The operations of one edit apply in order. Text offsets are UTF-16 code
 * units, against {@code revision} if that is not null and against the current text otherwise.
 */
public sealed interface Operation {
  /** Inserts a subtree. {@code parent} is null only for the root of an empty document. */
  record Insert(@Nullable Id parent, Position position, NodeContent content) implements Operation {}

  /**
   * Names the state that the author of the edit saw, and changes nothing. It is the last operation.
   *
   * @param version for each site, the latest id that the inserts, moves and deletes have seen; null
   *     for the current version
   * @param texts revisions that the client describes, by the names that the operations use
   * @param ownEdits the author's edits since {@code version}; they cover no other author's edit on
   *     this peer
   */
  record Base(@Nullable List<Id> version, Map<String, SeenText> texts, List<Id> ownEdits)
      implements Operation {
    public Base(@Nullable List<Id> version, Map<String, SeenText> texts) {
      this(version, texts, List.of());
    }
  }

  /** Moves a subtree to the memory area. */
  record Delete(Id node) implements Operation {}

  /** Returns a deleted or retained subtree to the position that it was deleted from. */
  record Restore(Id node) implements Operation {}

  /**
   * Moves a subtree, also out of the memory area.
   *
   * @param formerKey an order key that the node has had, with site ids for site indexes. It is used
   *     if it lies at {@code position}, so nodes that return one by one keep their order.
   */
  record Move(Id node, Id parent, Position position, @Nullable List<Long> formerKey)
      implements Operation {
    public Move(Id node, Id parent, Position position) {
      this(node, parent, position, null);
    }
  }

  /**
   * Replaces the label. If the client names the {@code previous} label that it saw, only that one
   * is replaced, and any other stays as the side of a conflict.
   */
  record Relabel(Id node, String label, @Nullable String previous) implements Operation {
    public Relabel(Id node, String label) {
      this(node, label, null);
    }
  }

  /**
   * Gives the children from {@code at} on to a new next sibling; a null label copies the node's.
   */
  record Split(Id node, Id at, @Nullable String label) implements Operation {}

  /** Gives the text from {@code offset} on to a new next sibling. The children stay. */
  record SplitText(Id node, int offset, @Nullable String revision, @Nullable String cursor)
      implements Operation {
    /**
     * Set on the sibling if the node or one of its marks has an {@code id}, so that a content
     * reference can find the rest of its target. The value is the node's {@code id}, or empty.
     */
    public static final String ORIGIN_ATTRIBUTE = "keel-split-from";

    /** Creates a split that continues no {@link Splice#cursor cursor}. */
    public SplitText(Id node, int offset, @Nullable String revision) {
      this(node, offset, revision, null);
    }
  }

  /**
   * Appends the text and the children of {@code node} to {@code target}, which is its previous
   * sibling or, for a first child, its parent. The node is then deleted; a restore separates it.
   */
  record JoinText(Id node, Id target) implements Operation {}

  /**
   * Removes {@code deleteCount} code units at {@code offset} and inserts {@code insert} there.
   *
   * @param cursor names one run of typing, in which each splice's range ends where the previous
   *     insertion did. It counts only if the edit has no other operation
   * @param marks those that the author saw on the text of {@code revision}; null if unknown
   * @param insertedMarks the marks that {@code insert} gets, outermost first, with offsets from its
   *     start. One that reaches beyond it extends the mark of its format there
   * @param mayBeOutdated whether the author may have read an earlier text even without a {@code
   *     revision}
   */
  record Splice(
      Id node,
      int offset,
      int deleteCount,
      String insert,
      @Nullable String revision,
      @Nullable String cursor,
      @Nullable List<Mark> marks,
      List<Mark> insertedMarks,
      boolean mayBeOutdated)
      implements Operation {
    public Splice(
        Id node,
        int offset,
        int deleteCount,
        String insert,
        @Nullable String revision,
        @Nullable String cursor,
        @Nullable List<Mark> marks,
        List<Mark> insertedMarks) {
      this(node, offset, deleteCount, insert, revision, cursor, marks, insertedMarks, false);
    }

    public Splice(
        Id node,
        int offset,
        int deleteCount,
        String insert,
        @Nullable String revision,
        @Nullable String cursor,
        @Nullable List<Mark> marks) {
      this(node, offset, deleteCount, insert, revision, cursor, marks, List.of());
    }

    public Splice(
        Id node,
        int offset,
        int deleteCount,
        String insert,
        @Nullable String revision,
        @Nullable String cursor) {
      this(node, offset, deleteCount, insert, revision, cursor, null);
    }

    public Splice(Id node, int offset, int deleteCount, String insert, @Nullable String revision) {
      this(node, offset, deleteCount, insert, revision, null);
    }
  }

  /** Sets an attribute; a null value removes it. {@code previous} is as in {@link Relabel}. */
  record SetAttribute(Id node, String name, @Nullable String value, @Nullable String previous)
      implements Operation {
    public SetAttribute(Id node, String name, @Nullable String value) {
      this(node, name, value, null);
    }
  }

  /** Adds inline markup. */
  record AddMark(Id node, Mark mark, @Nullable String revision) implements Operation {}

  /** Removes the markup of {@code type} from a range. */
  record RemoveMark(Id node, int from, int to, String type, @Nullable String revision)
      implements Operation {}

  /**
   * Reverts what a recent edit of this peer changed, and keeps later changes by others. Undoing the
   * resulting edit redoes the first.
   */
  record Undo(Id edit) implements Operation {}

  /**
   * As {@link Undo}, for any edits of any peer; {@link keel.core.revert.RevertPlanner} makes it.
   *
   * @param editSizes the number of {@code inverses} of each edit, in their order
   * @param editIds for each of {@code editSizes}, its edit; null for the splices of several edits
   * @param isReverted whether one of those edits has spent an id
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Revert(
      byte[] inverses,
      List<Integer> editSizes,
      List<@Nullable Id> editIds,
      Predicate<Id> isReverted)
      implements Operation {
    public int inverseCount() {
      return editSizes.stream().mapToInt(Integer::intValue).sum();
    }
  }

  /** Replaces the occurrences that the label and the text of {@code node} have at this point. */
  record Replace(Id node, NodePlanner replacement) implements Operation {}

  /** Accepts the current outcome of a conflict. */
  record Dismiss(String conflict) implements Operation {}

  /** Closes a conflict about a text, label or attribute with the value of the side {@code side}. */
  record Resolve(String conflict, int side) implements Operation {}

  /** Closes a text conflict with the reviewer's own {@code text} for its range, as a choice. */
  record ResolveText(String conflict, String text, List<Mark> marks) implements Operation {}

  /**
   * Issues a {@link Release} of {@code version}, which the document holds. Only a peer makes it.
   *
   * @param content its {@link ReleasedContent}, encoded and compressed
   * @param ignoredReleases those whose names it may have
   */
  @SuppressWarnings("ArrayRecordComponent") // Releases are never compared as operations.
  record IssueRelease(
      String name,
      long timeMillis,
      Version version,
      String sha256,
      int conflictCount,
      byte[] content,
      Set<Id> ignoredReleases)
      implements Operation {}

  /** Adds signed statements to the manual. No undo or revert removes them. */
  record RecordStatements(List<String> statements) implements Operation {}

  /**
   * Adds a comment or an approval to {@code node}, which may be deleted. No merge rule reads {@code
   * content}, and no undo or revert removes it.
   */
  record Annotate(Id node, String content) implements Operation {}

  /** Stores {@code content} in the edit, and so only in the history. It needs another operation. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record AttachContent(byte[] content) implements Operation {}

  /**
   * Lists two edits of one request as a conflict on the first of {@code nodes}. It is refused if
   * one of them already has that mark. Only a peer makes it.
   */
  record MarkRepetition(List<Id> nodes, Id firstEdit, Id secondEdit) implements Operation {}
}
