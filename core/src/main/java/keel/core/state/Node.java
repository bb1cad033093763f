package keel.core.state;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import keel.core.Hashes;
import keel.core.NodeState;
import org.jspecify.annotations.Nullable;

/**
 * One node: its entries, which operations change, and its position in the tree, which is derived
 * from the entries of all nodes. Call {@link NodeTable#touch} before changing any stored field.
 *
 * <p>A node and the nodes split from it form a family. The first of them holds the boundaries, and
 * for a text family also the text and the marks of all members.
 */
public final class Node {
  /** Up to this many children, the first change in a transaction copies the whole child list. */
  public static final int MAX_FLAT_CHILD_COUNT = 512;

  private static final int MAX_UNCACHED_BOUNDARY_COUNT = 8;

  private static final long BOUNDARY_MASK =
      EntryKind.CHILD_BOUNDARY.getMask() | EntryKind.TEXT_BOUNDARY.getMask();

  private static final long ALL_KINDS_MASK = -1;

  private static final long[] NO_CHILDREN = {};
  private static final int[][] NO_KEYS = {};

  public final long id;
  public final String type;

  /** The family whose key space the children use: {@link #id} unless split off by children. */
  public final long childFamily;

  /** The family that holds the text: {@link #id} unless split off by text. */
  public final long textFamily;

  public Text text;

  /** The placement in effect. */
  public Entry.Placement placement;

  public NodeState state = NodeState.DELETED;

  /**
   * Whether the parent's child list holds this node. A node is left out only if it is deleted
   * whatever happens to its ancestors, so the memory area adds nothing to a live node.
   */
  public boolean isListed;

  /**
   * Whether this deleted node is reached from a retained one through child lists. An edit of the
   * visible manual may have to read it, so it is not archived.
   */
  public boolean isPinned;

  /** Set at least when the node has content that its deleter did not see. */
  public boolean mayHaveLateEdit;

  /** The last merge of this family's text heads, which its reader validates; not stored. */
  public @Nullable Object lastTextMerge;

  /** The index of this family's joins, until those or its boundaries change; not stored. */
  public @Nullable Object joinIndex;

  /** Scratch space of one traversal; not stored. */
  public int visitStamp;

  /** About the index of a visible child, where a search for one starts; not stored. */
  public int visibleChildHint;

  /** Set by each read of the child count, which precedes any read of a child; not stored. */
  public boolean hasReadChildren;

  /**
   * Has the mask of each kind of entry that is read, apart from placements, delete markers and
   * boundaries; not stored.
   */
  public long readKindMask;

  /**
   * At least the visible children of a retained node, or null if they are unknown; not stored.
   * Copies of the node share the set, so no id is ever removed from it.
   */
  public @Nullable LongSet visibleChildCandidates;

  /** Whether the tree has yet to be brought in line with this node's entries; not stored. */
  public boolean isPending;

  /**
   * The parent as {@link NodeTable} last found it, and its {@link #childRangeVersion} at that time.
   */
  @Nullable Node knownParent;

  int knownParentVersion;

  /** Changes whenever a split or a rollback may narrow the children's key range; not stored. */
  public int childRangeVersion;

  /** The copy from the start of the open transaction; the node itself if it was created there. */
  @Nullable Node before;

  /** A copy from the latest resolution of its parts in the open transaction, if any; not stored. */
  public @Nullable Node lastResolved;

  // The state of the node in its NodeTable: transaction numbers, then flags.
  int queuedAt;
  int lastUse;
  boolean isUnsaved;
  boolean isEvicted;

  private Entry[] entries;

  private long kindMask;
  private @Nullable Inheritance inheritance;

  // Derived from the entries on demand.
  private Entry @Nullable [] mergedEntries;
  private @Nullable Boundaries childBoundaries;
  private @Nullable Boundaries textBoundaries;

  private long[] children = NO_CHILDREN;

  /** The key of each child, or null where it is not loaded; only initial keys are stored. */
  private int[][] childKeys = NO_KEYS;

  /** Replaces both arrays once there are more than {@link #MAX_FLAT_CHILD_COUNT} children. */
  private @Nullable ChunkedChildList chunkedChildren;

  private int childCount;

  public Node(
      long id,
      String type,
      long childFamily,
      long textFamily,
      Entry[] entries,
      Entry.Placement placement,
      Text text) {
    this(id, type, childFamily, textFamily, entries, computeKindMask(entries), placement, text);
  }

  /** {@code kindMask} has the {@link EntryKind#getMask mask} of each of {@code entries}. */
  public Node(
      long id,
      String type,
      long childFamily,
      long textFamily,
      Entry[] entries,
      long kindMask,
      Entry.Placement placement,
      Text text) {
    this.id = id;
    this.type = type;
    this.childFamily = childFamily;
    this.textFamily = textFamily;
    this.entries = entries;
    this.kindMask = kindMask;
    this.placement = placement;
    this.text = text;
  }

  private Node(Node source) {
    id = source.id;
    type = source.type;
    childFamily = source.childFamily;
    textFamily = source.textFamily;
    entries = source.entries;
    placement = source.placement;
    text = source.text;
    assignFrom(source);
  }

  /**
   * Returns a copy of the stored fields. It shares the child arrays, so unless it becomes {@link
   * #before}, its children are valid only until those of this node change.
   */
  public Node copy() {
    readKindMask = ALL_KINDS_MASK;
    return new Node(this);
  }

  void assignFrom(Node source) {
    entries = source.entries;
    kindMask = source.kindMask;
    inheritance = source.inheritance;
    mergedEntries = source.mergedEntries;
    childBoundaries = source.childBoundaries;
    textBoundaries = source.textBoundaries;
    lastTextMerge = source.lastTextMerge;
    joinIndex = source.joinIndex;
    text = source.text;
    placement = source.placement;
    knownParent = null;
    childRangeVersion++;
    state = source.state;
    isListed = source.isListed;
    isPinned = source.isPinned;
    mayHaveLateEdit = source.mayHaveLateEdit;
    children = source.children;
    childKeys = source.childKeys;
    chunkedChildren = source.chunkedChildren;
    childCount = source.childCount;
    visibleChildCandidates = source.visibleChildCandidates;
  }

  /** Returns all entries but the characters, in {@link EntryOrder}; not to be modified. */
  public Entry[] getEntries() {
    readKindMask = ALL_KINDS_MASK;
    return entries;
  }

  /** Returns false if each member of this text family shows just its range of the stored text. */
  public boolean hasDerivedText() {
    return hasKind(EntryKind.JOIN) || getList(EntryKind.TEXT_HEAD).size() > 1;
  }

  /** Returns the tombstones of this text family, with those that stored merges hold. */
  public List<Entry.Tombstone> listTombstones() {
    List<Entry.Tombstone> tombstones = new ArrayList<>(getList(EntryKind.TOMBSTONE));
    for (Entry.TextMerge merge : this.<Entry.TextMerge>getList(EntryKind.TEXT_MERGE)) {
      tombstones.addAll(merge.tombstones());
    }
    return tombstones;
  }

  /** Returns whether so many paragraphs read this node's text that it is worth caching. */
  public boolean isLargeTextFamily() {
    return getList(EntryKind.TEXT_BOUNDARY).size() > MAX_UNCACHED_BOUNDARY_COUNT;
  }

  /** Returns whether the open transaction has created this node. */
  @SuppressWarnings("ReferenceEquality")
  public boolean isNew() {
    return before == this;
  }

  /** Call it when content changes. Sets {@link #mayHaveLateEdit} unless the node is live or new. */
  public void flagLateEdit() {
    mayHaveLateEdit |= state != NodeState.LIVE && !isNew();
  }

  public boolean isVisibleOrPinned() {
    return state.isVisible() || isPinned;
  }

  /** Returns what the placement in effect adds to the tree hash in the state {@code nodeState}. */
  public long hashPosition(NodeState nodeState, SiteTable sites) {
    return Hashes.combine(nodeState.ordinal(), sites.hashId(placement.id()));
  }

  public Entry.Placement getInitialPlacement() {
    return (Entry.Placement) entries[countKindsBelow(EntryKind.INITIAL.ordinal())];
  }

  /** Returns the kind of the entry at {@code index}. */
  public EntryKind getKind(int index) {
    readKindMask = ALL_KINDS_MASK;
    return Entry.getKind(entries[index]);
  }

  public boolean hasKind(EntryKind kind) {
    readKindMask |= kind.getMask();
    return (kindMask & kind.getMask()) != 0;
  }

  /** Returns the index of the first entry whose kind is {@code kind} or later. */
  public int getStart(EntryKind kind) {
    readKindMask = ALL_KINDS_MASK;
    return countKindsBelow(kind.ordinal());
  }

  /** Returns the index after the last entry whose kind is {@code kind} or earlier. */
  public int getEnd(EntryKind kind) {
    readKindMask = ALL_KINDS_MASK;
    return countKindsBelow(kind.ordinal() + 1);
  }

  /** Returns one list; {@code E} must be the record type of {@code kind}. */
  @SuppressWarnings("unchecked")
  public <E extends Entry> List<E> getList(EntryKind kind) {
    return hasKind(kind)
        ? (List<E>)
            Arrays.asList(entries)
                .subList(countKindsBelow(kind.ordinal()), countKindsBelow(kind.ordinal() + 1))
        : List.of();
  }

  public void insertEntry(int index, Entry entry) {
    Entry[] result = new Entry[entries.length + 1];
    System.arraycopy(entries, 0, result, 0, index);
    result[index] = entry;
    System.arraycopy(entries, index, result, index + 1, entries.length - index);
    extendEntries(result, Entry.getKind(entry).getMask());
  }

  /** Removes the entry at {@code index} and returns its kind. */
  public EntryKind removeEntry(int index) {
    EntryKind kind = getKind(index);
    removeEntries(new int[] {index}, 1);
    return kind;
  }

  /** Switches to {@code result}: the present entries, and more of the kinds {@code addedMask}. */
  public void extendEntries(Entry[] result, long addedMask) {
    entries = result;
    kindMask |= addedMask;
    discardDerivedLists(addedMask);
  }

  /** Removes the entries at the first {@code count} of {@code indexes}, which strictly ascend. */
  public void removeEntries(int[] indexes, int count) {
    Entry[] previous = entries;
    entries = new Entry[previous.length - count];
    for (int part = 0, start = 0; part <= count; part++) {
      int end = part < count ? indexes[part] : previous.length;
      System.arraycopy(previous, start, entries, start - part, end - start);
      start = end + 1;
    }
    for (int part = 0; part < count; part++) {
      int kind = Entry.getKind(previous[indexes[part]]).ordinal();
      int gap = indexes[part] - part;
      if ((gap == 0 || getKindAt(gap - 1) != kind)
          && (gap == entries.length || getKindAt(gap) != kind)) {
        kindMask &= ~(1L << kind);
      }
      discardDerivedLists(1L << kind);
    }
  }

  private void discardDerivedLists(long changedMask) {
    mergedEntries = null;
    if ((changedMask & (BOUNDARY_MASK | EntryKind.JOIN.getMask())) != 0) {
      joinIndex = null;
    }
    if ((changedMask & BOUNDARY_MASK) != 0) {
      childBoundaries = null;
      textBoundaries = null;
    }
  }

  private static long computeKindMask(Entry[] entries) {
    long mask = 0;
    for (Entry entry : entries) {
      mask |= Entry.getKind(entry).getMask();
    }
    return mask;
  }

  /** Returns the index of the entry {@code entryId}, or -1. */
  public int findEntry(long entryId) {
    readKindMask = ALL_KINDS_MASK;
    for (int index = 0; index < entries.length; index++) {
      if (Entry.getId(entries[index]) == entryId) {
        return index;
      }
    }
    return -1;
  }

  /** Returns the family that holds the boundaries of {@code kind} for this node. */
  public long getFamily(EntryKind kind) {
    return kind == EntryKind.CHILD_BOUNDARY ? childFamily : textFamily;
  }

  /** Returns the boundaries of {@code kind} that this node holds for its family. */
  public Boundaries getBoundaries(EntryKind kind) {
    if (childBoundaries == null || textBoundaries == null) {
      childBoundaries = new Boundaries(id, getList(EntryKind.CHILD_BOUNDARY));
      textBoundaries = new Boundaries(id, getList(EntryKind.TEXT_BOUNDARY));
    }
    return kind == EntryKind.CHILD_BOUNDARY ? childBoundaries : textBoundaries;
  }

  /**
   * Returns whether this node was split off and takes its position from the node before it. One
   * that was split off in format 1 has its own target instead.
   */
  public boolean isPart() {
    return (childFamily != id || textFamily != id)
        && PartKeys.isPartKey(getInitialPlacement().key());
  }

  /** Returns the kind of the boundary at which this node was split off. */
  public EntryKind getSplitKind() {
    return childFamily != id ? EntryKind.CHILD_BOUNDARY : EntryKind.TEXT_BOUNDARY;
  }

  /** Returns the key of the boundary at which this part was split off. */
  public int[] getBoundaryKey() {
    return PartKeys.getBoundary(getInitialPlacement().key());
  }

  /** Returns whether this is a part whose boundary has been removed. Its own id then deletes it. */
  public boolean isUndonePart() {
    return inheritance != null && inheritance.entries().getFirst().id() == id;
  }

  public List<Entry.Ranged> getInheritedEntries() {
    return inheritance == null ? List.of() : inheritance.entries();
  }

  public void setInheritance(@Nullable Inheritance newInheritance) {
    inheritance = newInheritance;
    mergedEntries = null;
  }

  /** As {@link #getEntries}, with the inherited ones. The placements come first. */
  public Entry[] getEffectiveEntries() {
    readKindMask = ALL_KINDS_MASK;
    return mergeInheritedEntries();
  }

  private Entry[] mergeInheritedEntries() {
    if (inheritance == null) {
      return entries;
    }
    if (mergedEntries == null) {
      mergedEntries = inheritance.mergeWith(entries);
    }
    return mergedEntries;
  }

  /** As {@link #getList}, with the inherited entries. */
  @SuppressWarnings("unchecked")
  public <E extends Entry.Ranged> List<E> getEffectiveList(EntryKind kind) {
    readKindMask |= kind.getMask();
    if (inheritance == null) {
      return getList(kind);
    }
    List<E> list = new ArrayList<>(0);
    for (Entry entry : mergeInheritedEntries()) {
      if (Entry.getKind(entry) == kind) {
        list.add((E) entry);
      }
    }
    return list;
  }

  /** Returns the labels or attribute values that are not retracted, by name and latest first. */
  public List<Entry.Value> getValues(EntryKind kind) {
    List<Entry.Value> values = getList(kind);
    List<Entry.Retraction> retractions = getList(EntryKind.RETRACTION);
    return retractions.isEmpty() ? values : Retractions.listShownValues(values, retractions);
  }

  /** Returns the latest placement, whether or not it is in effect. */
  public Entry.Placement getFirstPlacement() {
    return (Entry.Placement) mergeInheritedEntries()[0];
  }

  /** Returns the index of the placement {@code placementId} in {@link #getEffectiveEntries}. */
  public int findPlacement(long placementId) {
    Entry[] effective = mergeInheritedEntries();
    int index = 0;
    while (Entry.getId(effective[index]) != placementId) {
      index++;
    }
    return index;
  }

  /** Returns whether a mover has seen the target or delete marker {@code entryId}. */
  public boolean isSuperseded(long entryId) {
    Entry[] effective = mergeInheritedEntries();
    for (int index = 0; Entry.getKind(effective[index]) == EntryKind.TARGET; index++) {
      if (((Entry.Placement) effective[index]).supersedes(entryId)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the delete markers, own or inherited, that are neither superseded nor overridden. */
  public List<Entry.DeleteMarker> getDeleteMarkers() {
    return selectDeleteMarkers(false);
  }

  /** Returns the weak delete markers that only a keep marker takes out of effect. */
  public List<Entry.DeleteMarker> listOverriddenMarkers() {
    return selectDeleteMarkers(true);
  }

  /** Returns whether {@code marker} is weak, and a keep marker of this node overrides it. */
  private boolean overrides(Entry.DeleteMarker marker) {
    if (marker.isWeak() && hasKind(EntryKind.KEEP)) {
      for (int index = countKindsBelow(EntryKind.KEEP.ordinal());
          index < entries.length && entries[index] instanceof Entry.KeepMarker keep;
          index++) {
        if (keep.overridesMarker(marker, id)) {
          return true;
        }
      }
    }
    return false;
  }

  private List<Entry.DeleteMarker> selectDeleteMarkers(boolean isOverridden) {
    List<Entry.DeleteMarker> markers = new ArrayList<>(1);
    if (mayHaveDeleteMarker()) {
      for (Entry entry : mergeInheritedEntries()) {
        if (entry instanceof Entry.DeleteMarker marker && isSelected(marker, isOverridden)) {
          markers.add(marker);
        }
      }
    }
    return markers;
  }

  /** Returns false only if the node has no delete marker, in effect or not, own or inherited. */
  public boolean mayHaveDeleteMarker() {
    return inheritance != null || hasKind(EntryKind.DELETE);
  }

  private boolean isSelected(Entry.DeleteMarker marker, boolean isOverridden) {
    return overrides(marker) == isOverridden && (marker.id() == id || !isSuperseded(marker.id()));
  }

  public boolean hasDeleteMarker() {
    if (mayHaveDeleteMarker()) {
      for (Entry entry : mergeInheritedEntries()) {
        if (entry instanceof Entry.DeleteMarker marker && isSelected(marker, false)) {
          return true;
        }
      }
    }
    return false;
  }

  public void setPlacement(Entry.Placement candidate) {
    placement = candidate;
    knownParent = null;
  }

  public int getChildCount() {
    hasReadChildren = true;
    return childCount;
  }

  /** Returns the id of a listed child; the list is in key order. */
  public long getChild(int index) {
    return chunkedChildren == null ? children[index] : chunkedChildren.getId(index);
  }

  /** Returns the index of {@code child} in the child list, or -1. */
  public int findChild(long child) {
    int index = getChildCount() - 1;
    while (index >= 0 && getChild(index) != child) {
      index--;
    }
    return index;
  }

  /** Returns the key of a listed child, or null if only the child itself has it. */
  public int @Nullable [] findChildKey(int index) {
    return chunkedChildren == null ? childKeys[index] : chunkedChildren.findKey(index);
  }

  /** Remembers the key of a listed child. It also holds for a copy that shares the list. */
  public void setChildKey(int index, int[] key) {
    if (chunkedChildren == null) {
      childKeys[index] = key;
    } else {
      chunkedChildren.setKey(index, key);
    }
  }

  public void insertChild(int index, long child, int[] key) {
    if (chunkedChildren != null) {
      chunkedChildren = chunkedChildren.insertChild(index, child, key);
      childCount++;
      return;
    }
    prepareChildren(childCount + 1);
    System.arraycopy(children, index, children, index + 1, childCount - index);
    System.arraycopy(childKeys, index, childKeys, index + 1, childCount++ - index);
    children[index] = child;
    childKeys[index] = key;
    chunkLongChildList();
  }

  public void removeChild(int index) {
    if (chunkedChildren != null) {
      chunkedChildren = --childCount == 0 ? null : chunkedChildren.removeChild(index);
      return;
    }
    prepareChildren(childCount);
    System.arraycopy(children, index + 1, children, index, --childCount - index);
    System.arraycopy(childKeys, index + 1, childKeys, index, childCount - index);
  }

  /** Replaces the child list and keeps both arrays; {@code keys} may have null elements. */
  public void setChildren(long[] ids, int[][] keys) {
    children = ids;
    childKeys = keys;
    chunkedChildren = null;
    childCount = ids.length;
    chunkLongChildList();
  }

  private void chunkLongChildList() {
    if (childCount > MAX_FLAT_CHILD_COUNT) {
      chunkedChildren = ChunkedChildList.copyOf(children, childKeys, childCount);
      children = NO_CHILDREN;
      childKeys = NO_KEYS;
    }
  }

  /**
   * Makes the child arrays writable. On their first change in a transaction, the new arrays go to
   * {@link #before} if possible, as that dies before the garbage collector has to copy them.
   */
  @SuppressWarnings("ReferenceEquality")
  private void prepareChildren(int capacity) {
    if (capacity > children.length) {
      copyChildren(capacity + 2 + (capacity >> 2));
    } else if (before != this && Objects.requireNonNull(before).children == children) {
      before.copyChildren(before.childCount);
    }
  }

  private void copyChildren(int capacity) {
    children = Arrays.copyOf(children, capacity);
    int[][] keys = new int[capacity][]; // C1 compiles copyOf with a reflective allocation.
    System.arraycopy(childKeys, 0, keys, 0, childCount);
    childKeys = keys;
  }

  private int countKindsBelow(int ordinal) {
    if ((kindMask & ((1L << ordinal) - 1)) == 0) {
      return 0;
    }
    int low = kindMask >>> ordinal == 0 ? entries.length : 1;
    int high = entries.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (getKindAt(middle) < ordinal) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private int getKindAt(int index) {
    return Entry.getKind(entries[index]).ordinal();
  }
}
