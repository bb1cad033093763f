package keel.core.state;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import keel.core.MergeRules;
import org.jspecify.annotations.Nullable;

/**
 * An immutable element of one of a node's lists. {@link EntryOrder} fixes its position among all
 * other entries at creation. Ids are {@link PackedIds packed}.
 */
public sealed interface Entry {
  long id();

  EntryKind kind();

  /** As {@link #id}, but the first compiler tier needs no interface call for a placement. */
  static long getId(Entry entry) {
    return entry instanceof Placement placement ? placement.id : entry.id();
  }

  /** As {@link #kind}; see {@link #getId}. */
  static EntryKind getKind(Entry entry) {
    return entry instanceof Placement placement ? placement.kind : entry.kind();
  }

  /** An entry that also applies to the parts within its extent; see {@link Inheritance}. */
  sealed interface Ranged extends Entry {
    Extent extent();
  }

  /**
   * A position in the key space of the children of {@code family}.
   *
   * @param id for the initial placement, the node's id
   * @param moveTimestamp with {@code moveId}, the priority: that of the target that first chose it
   * @param seen for each other site, the highest id among the node's targets and delete markers
   *     that the mover saw; ascending. Ids of its own site bound the {@linkplain
   *     PackedIds#isInRange ranges} that a delayed request did not see
   */
  record Placement(
      long id,
      EntryKind kind,
      long timestamp,
      long family,
      int[] key,
      long moveTimestamp,
      long moveId,
      Extent extent,
      long[] seen)
      implements Ranged {
    /** Creates a placement that is unbounded and has seen no other site. */
    public Placement(
        long id,
        EntryKind kind,
        long timestamp,
        long family,
        int[] key,
        long moveTimestamp,
        long moveId) {
      this(
          id,
          kind,
          timestamp,
          family,
          key,
          moveTimestamp,
          moveId,
          Extent.UNBOUNDED,
          LongArrays.EMPTY_ARRAY);
    }

    public static Placement createInitial(long node, long family, int[] key) {
      return new Placement(node, EntryKind.INITIAL, 0, family, key, 0, node);
    }

    public static Placement createTarget(long id, long timestamp, long family, int[] key) {
      return new Placement(id, EntryKind.TARGET, timestamp, family, key, timestamp, id);
    }

    public Placement withKey(int[] newKey) {
      return new Placement(
          id, kind, timestamp, family, newKey, moveTimestamp, moveId, extent, seen);
    }

    public Placement withScope(Extent newExtent, long[] newSeen) {
      return new Placement(
          id, kind, timestamp, family, key, moveTimestamp, moveId, newExtent, newSeen);
    }

    /** Returns whether the mover saw the node's target or delete marker {@code entryId}. */
    public boolean supersedes(long entryId) {
      return PackedIds.getSiteIndex(entryId) == PackedIds.getSiteIndex(id)
          ? entryId < id && !PackedIds.isInRange(entryId, seen)
          : PackedIds.isCovered(entryId, seen);
    }

    public boolean hasSamePosition(Placement other) {
      return family == other.family && Arrays.equals(key, other.key);
    }
  }

  /**
   * A label, whose {@code name} is empty, or an attribute value.
   *
   * @param origin its own id, or that of the value which an undo has brought back as this one
   */
  record Value(long id, EntryKind kind, long timestamp, String name, String value, long origin)
      implements Entry {
    public Value(long id, EntryKind kind, long timestamp, String name, String value) {
      this(id, kind, timestamp, name, value, id);
    }

    public Value withIds(long newId, long newOrigin) {
      return new Value(newId, kind, timestamp, name, value, newOrigin);
    }

    /** Returns whether the node was created with this value. An undo may have brought it back. */
    public boolean isInitial() {
      return timestamp == 0;
    }

    /** Returns whether this attribute is table layout, and so nobody's content. */
    public boolean isLayout() {
      return name.startsWith("keel-");
    }
  }

  /**
   * A deletion of the node's subtree.
   *
   * @param timestamp orders the listing of the memory area; no merge rule reads it
   * @param context for each site, the highest id that the deleter saw there; ascending. That of a
   *     delayed request can have {@linkplain PackedIds#isInRange gaps}
   * @param nodes the descendants that the deleter saw, or none if they are many; ascending. The
   *     deletion of an empty node also names that node, unlike a join
   * @param isWeak whether the deletion removes no content: a join, or the deletion of an empty
   *     node. It then yields to a concurrent {@link KeepMarker}, and no part inherits it
   */
  record DeleteMarker(
      long id, long timestamp, long[] context, Extent extent, long[] nodes, boolean isWeak)
      implements Ranged {
    /** Creates a marker that is unbounded and names no descendant. */
    public DeleteMarker(long id, long timestamp, long[] context) {
      this(id, timestamp, context, Extent.UNBOUNDED, LongArrays.EMPTY_ARRAY, false);
    }

    @Override
    public EntryKind kind() {
      return EntryKind.DELETE;
    }

    public DeleteMarker withScope(Extent newExtent, long[] newNodes, boolean newIsWeak) {
      return new DeleteMarker(id, timestamp, context, newExtent, newNodes, newIsWeak);
    }

    public boolean covers(long entryId) {
      return PackedIds.isInRange(entryId, context);
    }

    public boolean namesNode(long node) {
      return Arrays.binarySearch(nodes, node) >= 0;
    }
  }

  /** Retires a placement that cycle resolution rejected in its author's view. */
  record Skip(long id, long placementId, Extent extent) implements Ranged {
    @Override
    public EntryKind kind() {
      return EntryKind.SKIP;
    }
  }

  /**
   * Records that an undo has returned {@code node} to an earlier position. A concurrent deleter of
   * an ancestor may have seen it elsewhere, so that deletion reaches it only if it names it.
   */
  record UndoMarker(long id, long node, Extent extent) implements Ranged {
    @Override
    public EntryKind kind() {
      return EntryKind.UNDO;
    }
  }

  /**
   * Describes the target, delete marker or boundary {@code entryId}, which an undo has removed from
   * this node. No merge rule reads it; it tells what the author of a delayed request saw.
   *
   * @param timestamp that of the removed entry; for a boundary, that of the undo
   * @param reference the family of a target, the member of a boundary, the host of a join, or else
   *     none
   * @param key that of a target, or else that of the node
   */
  record Withdrawal(
      long id, EntryKind entryKind, long entryId, long timestamp, long reference, int[] key)
      implements Entry {
    @Override
    public EntryKind kind() {
      return EntryKind.WITHDRAWAL;
    }
  }

  /**
   * What an author saw of a merged cell. On a row, it describes one slot of that row. On an entry,
   * it has the slots that the latest author of the content saw. Only conflicts depend on it.
   *
   * @param entry the entry that covered the slots
   * @param span a hash of the span id, which the copies of {@code entry} share
   * @param columns ids, separated by spaces
   * @param rows empty on a row
   */
  record SlotRecord(
      long id, Status status, long entry, int span, long contentHash, String columns, long[] rows)
      implements Entry {
    /** The order is stored. */
    public enum Status {
      COVERED,
      /** The edit of this record has extended the span to the slot, so its undo may uncover it. */
      ADDED,
      /** The author has taken the slot from the span. */
      RELEASED
    }

    @Override
    public EntryKind kind() {
      return EntryKind.SLOT;
    }
  }

  /**
   * The latest undo, redo or revert of {@code edit} that has changed one property of this node.
   * Only conflicts depend on it.
   *
   * @param property empty for the position and liveness, or else "=" and the name of a value
   * @param depth the number of reversals of {@code edit} so far; odd if that is undone
   * @param baseDepth that of the latest reversal by another device that the author saw, or 0
   * @param resultHash of the property as the author left it
   */
  record Reversal(long id, long edit, String property, int depth, int baseDepth, long resultHash)
      implements Entry {
    public boolean isUndone() {
      return depth % 2 == 1;
    }

    public boolean hasSameSubject(Reversal other) {
      return edit == other.edit && property.equals(other.property);
    }

    @Override
    public EntryKind kind() {
      return EntryKind.REVERSAL;
    }
  }

  /**
   * Overrides the weak delete markers that have not seen it. It is written when an empty node gets
   * text, and when a node with content gets another predecessor.
   *
   * @param owner the entry whose undo removes this one
   * @param joinCondition none, or else it overrides only a join whose marker covers this id
   */
  record KeepMarker(long id, long owner, long joinCondition) implements Entry {
    public KeepMarker(long id, long owner) {
      this(id, owner, PackedIds.NONE);
    }

    /** Both entries are those of {@code node}. */
    public boolean overridesMarker(DeleteMarker marker, long node) {
      return marker.isWeak()
          && !marker.covers(id)
          && (joinCondition == PackedIds.NONE
              || (marker.covers(joinCondition) && !marker.namesNode(node)));
    }

    @Override
    public EntryKind kind() {
      return EntryKind.KEEP;
    }
  }

  /** Records that the node was inserted directly before the sibling at {@code key}. */
  record NextSibling(long id, int[] key) implements Entry {
    @Override
    public EntryKind kind() {
      return EntryKind.NEXT_SIBLING;
    }
  }

  /**
   * Records that {@code node} has passed a range of this family's child keys in document order,
   * without passing any content that its author saw. Whatever someone else has there changes sides.
   *
   * @param parent the member that {@code node} has entered or left at its end, or none
   * @param placementId the placement that {@code parent} had; for a departure, none or the first of
   *     the earlier departures of its site that it represents once they are removed
   * @param generation above that of each crossing of {@code node} in this family that its author
   *     saw
   */
  record Crossing(
      long id,
      long node,
      long parent,
      long placementId,
      int generation,
      Cause cause,
      KeyRange range)
      implements Entry {
    /** A family names the children of this many latest moves. */
    public static final int MAX_DEPARTURE_COUNT = 16;

    /** The order is stored. */
    public enum Cause {
      BACKWARD_MOVE,
      FORWARD_MOVE,
      TEXT_SPLIT,
      TEXT_JOIN,
      /** Exempts a child that the author of a split or join saw. */
      KNOWN_CHILD,
      /** No crossing: the text before the children ended with {@code node}; see TextEnds. */
      TEXT_END,
      /** No crossing: a move that passed content has taken {@code node} from its position here. */
      DEPARTURE
    }

    /** Returns false for the causes that only name a node. */
    public boolean hasRange() {
      return cause != Cause.TEXT_END && cause != Cause.DEPARTURE;
    }

    @Override
    public EntryKind kind() {
      return EntryKind.CROSSING;
    }

    public boolean startsAt(int[] key) {
      return Arrays.equals(isForward() ? range.lower() : range.upper(), key);
    }

    public boolean endsAt(int[] key) {
      return Arrays.equals(isForward() ? range.upper() : range.lower(), key);
    }

    public boolean isMove() {
      return cause == Cause.BACKWARD_MOVE || cause == Cause.FORWARD_MOVE;
    }

    /** Returns whether {@code node} preceded the range. */
    public boolean isForward() {
      return cause == Cause.FORWARD_MOVE || cause == Cause.TEXT_SPLIT;
    }
  }

  /**
   * Covers the crossings that were known when this node got the placement or boundary {@code key}.
   *
   * @param context for each site, the highest id; ascending
   */
  record CrossingContext(long id, int[] key, long[] context) implements Entry {
    @Override
    public EntryKind kind() {
      return EntryKind.CROSSING_CONTEXT;
    }
  }

  /**
   * The order in which the author of the edit that positioned this node saw the content around it.
   *
   * @param anchors pairs of ids, which name the end of one text and the start of a later one
   * @param context for each other site, the highest id among the moves that had carried an anchor;
   *     ascending
   * @param moves for each site, the highest id among the earlier edits that have reordered this
   *     node on purpose, or an ancestor that it has entered or left since; ascending
   * @param isReordering whether this edit has reordered the node on purpose
   */
  record SeenOrder(long id, long[] anchors, long[] context, long[] moves, boolean isReordering)
      implements Entry {
    @Override
    public EntryKind kind() {
      return EntryKind.SEEN_ORDER;
    }

    /** Returns whether the author had seen {@code moveId}. */
    public boolean covers(long moveId) {
      return PackedIds.getSiteIndex(moveId) == PackedIds.getSiteIndex(id)
          ? moveId <= id
          : PackedIds.isCovered(moveId, context);
    }
  }

  /** Records that the node was split when its first placement was {@code placementId}. */
  record SplitMarker(long id, long placementId, long sibling) implements Entry {
    @Override
    public EntryKind kind() {
      return EntryKind.SPLIT;
    }
  }

  /** Records that the edits {@code firstEdit} and {@code secondEdit} came from one request. */
  record Repetition(long id, long firstEdit, long secondEdit) implements Entry {
    @Override
    public EntryKind kind() {
      return EntryKind.REPETITION;
    }
  }

  /**
   * Records that a value was removed or undone, so that a concurrent undo does not bring it back.
   */
  record Retraction(long id, long origin) implements Entry {
    @Override
    public EntryKind kind() {
      return EntryKind.RETRACTION;
    }

    public boolean hidesValue(Value value) {
      return value.origin() == origin;
    }
  }

  /** The root's record of a {@link keel.core.Release}. It is never removed. */
  record ReleaseMarker(
      long id,
      String name,
      String author,
      long timeMillis,
      long versionDigest,
      String sha256,
      int conflictCount,
      MergeRules rules)
      implements Entry {
    /** Creates the marker of a new release. */
    public ReleaseMarker(
        long id,
        String name,
        String author,
        long timeMillis,
        long versionDigest,
        String sha256,
        int conflictCount) {
      this(id, name, author, timeMillis, versionDigest, sha256, conflictCount, MergeRules.CURRENT);
    }

    @Override
    public EntryKind kind() {
      return EntryKind.RELEASE;
    }
  }

  /** A grant, comment or approval, which the core does not interpret. It is never removed. */
  record Statement(long id, String content) implements Entry {
    @Override
    public EntryKind kind() {
      return EntryKind.STATEMENT;
    }
  }

  /** Closes the conflict with {@code fingerprint}. */
  record Dismissal(long id, long fingerprint) implements Entry {
    @Override
    public EntryKind kind() {
      return EntryKind.DISMISSAL;
    }
  }

  /**
   * Records how a reviewer closed the conflict with {@code fingerprint}. It changes no content.
   *
   * @param timestamp that of the reviewer's edit; a redo keeps it
   */
  record Choice(long id, long timestamp, long fingerprint, ChoiceOutcome outcome) implements Entry {
    @Override
    public EntryKind kind() {
      return EntryKind.CHOICE;
    }
  }

  /**
   * Gives the family's children or characters from {@code key} to the next boundary to a member.
   * Each edit that relies on the boundary adds a copy, which survives a concurrent undo of the
   * split.
   *
   * @param owner the entry that relies on this copy; the member for the split's own; none in format
   *     1, whose boundaries are permanent
   */
  record Boundary(long id, EntryKind kind, int[] key, long member, long owner) implements Entry {
    public boolean isPermanent() {
      return owner == PackedIds.NONE;
    }
  }

  /** Inline markup on the characters whose keys lie from {@code first} to {@code last}. */
  record Markup(long id, int[] first, int[] last, String type, Map<String, String> attributes)
      implements Entry {
    @Override
    public EntryKind kind() {
      return EntryKind.MARK;
    }

    public Markup copy(long newId) {
      return new Markup(newId, first, last, type, attributes);
    }
  }

  /**
   * Shows the text of {@code member} after a key range of the text family {@code family}, while the
   * delete marker {@code markerId} of {@code member} is in effect. Both that family and the
   * member's own hold such an entry.
   *
   * @param nextMember the member whose boundary ends the range, or none for the last range. So the
   *     joined text stays behind all that is typed in the range or split off it
   */
  record Join(long id, long member, long markerId, long family, long nextMember) implements Entry {
    @Override
    public EntryKind kind() {
      return EntryKind.JOIN;
    }
  }

  /**
   * Records that {@code member}, at {@code placementId}, was joined to its previous sibling. The
   * member holds it. In format 1 that sibling did, with its own placement, until it was moved.
   */
  record JoinMarker(long id, long placementId, long member) implements Entry {
    /** Returns the marker of a joined node whose text the target {@code targetId} took along. */
    public static JoinMarker createCarried(long id, long targetId) {
      return new JoinMarker(id, targetId, PackedIds.NONE);
    }

    public boolean isCarried() {
      return member == PackedIds.NONE;
    }

    @Override
    public EntryKind kind() {
      return EntryKind.JOIN_MARKER;
    }
  }

  /**
   * Records that an edit changed the word between two keys (inclusive) to {@code word}. An edit
   * replaces the changes that it has seen there, so two on one word are concurrent. An edit of
   * format 2 removes all that it has seen; a later one keeps them, and its head covers them.
   */
  record WordChange(long id, int[] first, int[] last, String word) implements Entry {
    @Override
    public EntryKind kind() {
      return EntryKind.WORD_CHANGE;
    }
  }

  /**
   * The latest edit of a text on one branch of its history. An edit replaces the heads that it has
   * seen, so two heads are concurrent.
   *
   * @param id may be that of the last character that the edit typed
   * @param context for each other site with a part in the text, the highest id seen; ascending
   */
  record TextHead(long id, long timestamp, long[] context) implements Entry {
    @Override
    public EntryKind kind() {
      return EntryKind.TEXT_HEAD;
    }

    /** Returns whether the head's author had seen the change {@code changeId} of the text. */
    public boolean covers(long changeId) {
      return PackedIds.getSiteIndex(changeId) == PackedIds.getSiteIndex(id)
          ? changeId <= id
          : PackedIds.isCovered(changeId, context);
    }
  }

  /**
   * A removed run, kept so that the text of a concurrent author can be rebuilt.
   *
   * @param generation above that of each tombstone that its author saw; the lowest is pruned first
   * @param characters empty for a removed text boundary, and for a join that was ended
   * @param copy the removed one of {@link Run#copies}, the boundary's id, or the join's marker
   */
  record Tombstone(
      long id, int generation, int[] key, String characters, long copy, RemovalOrder order)
      implements Entry {
    /** Whether one edit removed the characters, or consecutive edits one each. It is stored. */
    public enum RemovalOrder {
      ATOMIC,
      BACKWARD,
      FORWARD
    }

    /** Equal for the tombstones that several peers wrote for one run. */
    public record Content(int siteIndex, int offset, int length, long copy) {}

    /** An edit that removes one character spends the ids of its tombstone and its head. */
    public static final int IDS_PER_REMOVAL = 2;

    public Tombstone(long id, int generation, int[] key, String characters, long copy) {
      this(id, generation, key, characters, copy, RemovalOrder.ATOMIC);
    }

    @Override
    public EntryKind kind() {
      return EntryKind.TOMBSTONE;
    }

    /** Returns the keys of the characters. */
    public Run toRun() {
      return new Run(key, characters.length(), Run.ORIGINAL_ONLY);
    }

    public int[] getLastKey() {
      return toRun().getKey(Math.max(0, characters.length() - 1));
    }

    public Content getContent() {
      return new Content(
          OrderKeys.getSiteIndex(key), OrderKeys.getOffset(key), characters.length(), copy);
    }

    /** Returns the id of the latest insertion of the removed content. */
    public long getInsertionId() {
      return copy == Run.ORIGINAL ? Run.getNewestId(key, characters.length()) : copy;
    }

    /** Returns the id of the change that removed the character at {@code index}. */
    public long getRemovalId(int index) {
      return switch (order) {
        case ATOMIC -> id;
        case BACKWARD -> id - (long) IDS_PER_REMOVAL * index;
        case FORWARD -> id - (long) IDS_PER_REMOVAL * (characters.length() - 1 - index);
      };
    }

    /** The key of such a tombstone is below every other. */
    public boolean endsJoin() {
      return key[0] == Integer.MIN_VALUE;
    }
  }

  /**
   * Replaces pruned tombstones, whose keys lay from {@code first} to {@code last}. Whoever has seen
   * all of {@code context} lacks every copy that the gap {@link #covers}.
   *
   * @param firstInsertion the earliest insertion of that content if one site made all, or none
   * @param context covers its insertions and removals; ascending
   */
  record PrunedRange(long id, int[] first, int[] last, long firstInsertion, long[] context)
      implements Entry {
    /** Above the number of machines that can edit one word concurrently. */
    public static final int MAX_SITE_COUNT = 256;

    @Override
    public EntryKind kind() {
      return EntryKind.TEXT_GAP;
    }

    /** Returns whether each pruned run ended with a separator; {@code last} is then a bound. */
    public boolean endsWithSeparator() {
      return OrderKeys.isBoundAfter(last);
    }

    /** Returns whether the context may lack the sites that started first. */
    public boolean isTruncated() {
      return context.length >= MAX_SITE_COUNT;
    }

    /** Returns whether the gap shares a key with the range from {@code from} to {@code to}. */
    public boolean overlaps(int[] from, int[] to, SiteTable sites) {
      return OrderKeys.compare(from, last, sites) <= 0 && OrderKeys.compare(first, to, sites) <= 0;
    }

    /** Returns whether {@code copy} of the character or boundary at {@code key} was pruned. */
    public boolean covers(int[] key, long copy, SiteTable sites) {
      long insertion = copy == Run.ORIGINAL ? Run.getNewestId(key, 1) : copy;
      int site = PackedIds.getSiteIndex(insertion);
      return (firstInsertion == PackedIds.NONE
              || (site == PackedIds.getSiteIndex(firstInsertion) && firstInsertion <= insertion))
          && (site == SiteTable.INITIAL_SITE || PackedIds.isCovered(insertion, context))
          && overlaps(key, key, sites);
    }

    /** As {@link #covers}, for any key of {@code run}; an empty run has one. */
    public boolean coversAny(Run run, long copy, SiteTable sites) {
      int keyCount = Math.max(1, run.length());
      return overlaps(run.key(), run.getKey(keyCount - 1), sites)
          && IntStream.range(0, keyCount).anyMatch(index -> covers(run.getKey(index), copy, sites));
    }
  }

  /**
   * The hidden sides of a text conflict: what their authors had between two keys, both exclusive.
   *
   * @param winner the id of the latest change of the side that was shown instead
   * @param upperFamily the text family of {@code upper}; another one if the range spans a join
   * @param isClosed whether someone has resolved the conflict
   * @param isReopened whether an undo has opened these sides again
   * @param generation above that of each entry that this one rewrites, or 0 for none
   */
  record TextSides(
      long id,
      long winner,
      int[] lower,
      long upperFamily,
      int[] upper,
      boolean isClosed,
      List<HiddenSide> sides,
      boolean isReopened,
      int generation)
      implements Entry {
    public TextSides(
        long id,
        long winner,
        int[] lower,
        long upperFamily,
        int[] upper,
        boolean isClosed,
        List<HiddenSide> sides) {
      this(id, winner, lower, upperFamily, upper, isClosed, sides, false, 0);
    }

    @Override
    public EntryKind kind() {
      return EntryKind.TEXT_SIDE;
    }

    public TextSides copy(long newId, boolean newIsClosed) {
      return new TextSides(
          newId, winner, lower, upperFamily, upper, newIsClosed, sides, isReopened, generation);
    }

    public TextSides copyAsReopened() {
      return new TextSides(
          id, winner, lower, upperFamily, upper, isClosed, sides, true, generation);
    }

    public TextSides withGeneration(int newGeneration) {
      return new TextSides(
          id, winner, lower, upperFamily, upper, isClosed, sides, isReopened, newGeneration);
    }

    public TextSides withSides(List<HiddenSide> newSides) {
      return new TextSides(
          id, winner, lower, upperFamily, upper, isClosed, newSides, isReopened, generation);
    }
  }

  /**
   * Records that an author has changed the shown side of the {@link TextSides} with {@code winner}.
   *
   * @param firstId the first id of that edit; the author's later characters have higher ones
   * @param removedKey that of another author's character which the edit has removed, or null
   */
  record SideTypist(long id, long timestamp, long winner, long firstId, int @Nullable [] removedKey)
      implements Entry {
    @Override
    public EntryKind kind() {
      return EntryKind.SIDE_TYPIST;
    }
  }

  /**
   * Says that the changes from {@code firstId} to its own id only stored the result of a merge.
   *
   * @param generation above that of each merge that its author saw
   * @param tombstones what it removed, each under the id of this entry
   */
  record TextMerge(long id, long firstId, int generation, List<Tombstone> tombstones)
      implements Entry {
    @Override
    public EntryKind kind() {
      return EntryKind.TEXT_MERGE;
    }
  }

  /** What the author of a join had seen of the text; as in a {@link TextHead}. */
  record JoinContext(long id, long markerId, long[] context) implements Entry {
    @Override
    public EntryKind kind() {
      return EntryKind.JOIN_CONTEXT;
    }
  }

  /** A mark that was removed with its last character. It returns if a merge shows those again. */
  record MarkTombstone(long id, Markup markup) implements Entry {
    @Override
    public EntryKind kind() {
      return EntryKind.MARK_TOMBSTONE;
    }
  }

  /**
   * One UTF-16 code unit, as pairwise transformation sees it. A {@link Text} stores runs instead.
   *
   * @param id {@link Run#ORIGINAL}, or the id of the undo that restored the character
   */
  record CodeUnit(long id, int[] key, char value) implements Entry {
    @Override
    public EntryKind kind() {
      return EntryKind.CHARACTER;
    }
  }
}
