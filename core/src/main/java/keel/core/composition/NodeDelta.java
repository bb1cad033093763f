package keel.core.composition;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongConsumer;
import keel.core.Edit;
import keel.core.MalformedDataException;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.PackedIds;
import keel.core.state.Run;
import keel.core.state.Text;
import org.jspecify.annotations.Nullable;

/**
 * The steps of some edits on one node. No entry or character is inserted twice, so the steps form
 * sets, and their order does not matter. Used by one thread at a time.
 */
public final class NodeDelta {
  /** The arguments of {@link keel.core.state.StepSink#createNode}. */
  public record Creation(
      Entry.Placement initial, String type, long childFamily, long textFamily, String text) {}

  private static final Comparator<Entry> BY_ID =
      (first, second) -> Long.compare(Entry.getId(first), Entry.getId(second));

  private static final int MAX_INSERTION_SORT_COUNT = 48;

  public final long node;
  public @Nullable Creation creation;
  public final List<Entry> insertedEntries = new ArrayList<>();
  public final LongArrayList removedEntries = new LongArrayList(0);
  public List<CharacterRange> insertedText = new ArrayList<>(0);
  public List<CharacterRange> removedText = new ArrayList<>(0);

  /** Whether {@link #addCancelledRemovals} was due, but the node is not fetched. */
  public boolean mayLackRemovals;

  public NodeDelta(long node) {
    this.node = node;
  }

  /** Returns the net steps of all edits that {@code node} reflects. */
  public static NodeDelta fromState(Node node) {
    NodeDelta delta = new NodeDelta(node.id);
    boolean isInitial = node.text.isInitial();
    delta.creation =
        new Creation(
            node.getInitialPlacement(),
            node.type,
            node.childFamily,
            node.textFamily,
            isInitial ? node.text.getCharacters() : "");
    for (Entry entry : node.getEntries()) {
      if (entry.kind() != EntryKind.INITIAL) {
        delta.insertedEntries.add(entry);
      }
    }
    int start = 0;
    for (Run run : isInitial ? new Run[0] : node.text.getRuns()) {
      String characters = node.text.substring(start, start + run.length());
      for (long copy : run.copies()) {
        delta.insertedText.add(CharacterRange.ofText(run.key(), characters, copy));
      }
      start += run.length();
    }
    delta.normalize();
    return delta;
  }

  public boolean isEmpty() {
    return creation == null && countSteps() == 0;
  }

  public boolean hasRemovals() {
    return !removedEntries.isEmpty() || !removedText.isEmpty();
  }

  /** Returns the number of entries and character ranges. */
  public int countSteps() {
    return insertedEntries.size()
        + removedEntries.size()
        + insertedText.size()
        + removedText.size();
  }

  /**
   * Reports the other nodes that must exist when these steps are applied and the tree is resolved.
   * Only conflicts and texts, which are derived later, read the nodes that other entries name.
   */
  public void forEachRequiredNode(LongConsumer consumer) {
    if (creation != null) {
      consumer.accept(creation.initial().family());
      if (creation.childFamily() != node || creation.textFamily() != node) {
        consumer.accept(creation.childFamily());
        consumer.accept(creation.textFamily());
      }
    }
    for (int index = 0; index < insertedEntries.size(); index++) {
      Entry entry = insertedEntries.get(index);
      if (entry instanceof Entry.Placement placement) {
        consumer.accept(placement.family());
      } else if (entry instanceof Entry.Boundary boundary) {
        consumer.accept(boundary.member());
      } else if (entry instanceof Entry.Join join) {
        consumer.accept(join.member());
        consumer.accept(join.family());
      }
    }
  }

  /**
   * Cancels each insertion with its removal, joins adjacent characters, and sorts the rest by id.
   *
   * @throws MalformedDataException if an entry or a character is inserted twice
   */
  public void normalize() {
    normalizeEntries();
    CharacterSets.normalize(insertedText);
    CharacterSets.normalize(removedText);
    List<CharacterRange> survivors = CharacterSets.subtract(insertedText, removedText);
    removedText = CharacterSets.subtract(removedText, insertedText);
    insertedText = survivors;
  }

  /**
   * Adds the removal of everything in {@code current} that a {@code held} edit inserted and that
   * these normalized steps do not insert: its insertion has cancelled with a later removal.
   */
  public void addCancelledRemovals(Node current, Int2ObjectMap<CounterRange> held) {
    for (Entry entry : current.getEntries()) {
      if (isHeld(entry.id(), held)
          && entry.kind() != EntryKind.INITIAL
          && Collections.binarySearch(insertedEntries, entry, BY_ID) < 0) {
        removedEntries.add(entry.id());
      }
    }
    List<CharacterRange> present = listHeldCharacters(current.text, held);
    if (creation != null) {
      present =
          CharacterSets.subtract(
              present, listHeldCharacters(Text.createInitial(creation.text()), held));
    }
    removedText.addAll(CharacterSets.subtract(present, insertedText));
  }

  /** Drops what the {@code held} edits insert. */
  public void dropHeldInsertions(Int2ObjectMap<CounterRange> held) {
    if (isHeld(node, held)) {
      creation = null;
    }
    insertedEntries.removeIf(entry -> isHeld(entry.id(), held));
    List<CharacterRange> unseenText = new ArrayList<>(0);
    for (CharacterRange range : insertedText) {
      CounterRange counters = held.get(range.getAuthorIndex(node));
      CharacterRange unseen =
          counters == null ? range : range.selectCounters(node, counters.to(), Edit.MAX_COUNTER);
      if (unseen != null) {
        unseenText.add(unseen);
      }
    }
    insertedText = unseenText;
  }

  /** Drops the removal of each entry and character that {@code current} does not have. */
  public void dropAbsentRemovals(Node current) {
    if (!removedEntries.isEmpty()) {
      LongSet present = new LongOpenHashSet();
      for (Entry entry : current.getEntries()) {
        present.add(entry.id());
      }
      removedEntries.removeIf(id -> !present.contains(id));
    }
    if (!removedText.isEmpty()) {
      CharacterSets.normalize(removedText);
      List<CharacterRange> absent =
          CharacterSets.subtract(removedText, listCharacters(current.text, range -> range));
      removedText = CharacterSets.subtract(removedText, absent);
    }
  }

  private List<CharacterRange> listHeldCharacters(Text text, Int2ObjectMap<CounterRange> held) {
    return listCharacters(
        text,
        range -> {
          CounterRange counters = held.get(range.getAuthorIndex(node));
          return counters == null
              ? null
              : range.selectCounters(node, counters.from(), counters.to());
        });
  }

  /** Returns the normalized parts of the runs of {@code text} that {@code selectPart} returns. */
  private static List<CharacterRange> listCharacters(
      Text text, Function<CharacterRange, @Nullable CharacterRange> selectPart) {
    List<CharacterRange> ranges = new ArrayList<>();
    for (Run run : text.getRuns()) {
      for (long copy : run.copies()) {
        CharacterRange part =
            selectPart.apply(
                CharacterRange.ofIds(run.getSiteIndex(), run.getOffset(), run.length(), copy));
        if (part != null) {
          ranges.add(part);
        }
      }
    }
    CharacterSets.normalize(ranges);
    return ranges;
  }

  private static boolean isHeld(long id, Int2ObjectMap<CounterRange> held) {
    CounterRange counters = held.get(PackedIds.getSiteIndex(id));
    return counters != null && counters.contains(PackedIds.getCounter(id));
  }

  /** Returns their ids. A comparator would make two interface calls for each comparison. */
  private long[] sortInsertedEntries() {
    long[] ids = new long[insertedEntries.size()];
    if (ids.length > MAX_INSERTION_SORT_COUNT) {
      insertedEntries.sort(BY_ID);
    }
    for (int count = 0; count < ids.length; count++) {
      Entry entry = insertedEntries.get(count);
      long id = Entry.getId(entry);
      int index = count;
      for (; index > 0 && ids[index - 1] > id; index--) {
        ids[index] = ids[index - 1];
        insertedEntries.set(index, insertedEntries.get(index - 1));
      }
      ids[index] = id;
      if (index < count) {
        insertedEntries.set(index, entry);
      }
    }
    return ids;
  }

  private void normalizeEntries() {
    if (insertedEntries.size() + removedEntries.size() < 2) {
      return;
    }
    long[] ids = sortInsertedEntries();
    long[] removed = removedEntries.elements();
    LongArrays.quickSort(removed, 0, removedEntries.size());
    int insertedCount = 0;
    int removedCount = 0;
    int removedIndex = 0;
    long previousId = PackedIds.NONE;
    for (int index = 0; index <= insertedEntries.size(); index++) {
      Entry entry = index < insertedEntries.size() ? insertedEntries.get(index) : null;
      long id = entry == null ? Long.MAX_VALUE : ids[index];
      if (id == previousId) {
        throw new MalformedDataException(
            "the entry with counter " + PackedIds.getCounter(id) + " is inserted twice");
      }
      previousId = id;
      boolean isCancelled = false;
      for (; removedIndex < removedEntries.size() && removed[removedIndex] <= id; removedIndex++) {
        isCancelled = removed[removedIndex] == id;
        if (!isCancelled
            && (removedCount == 0 || removed[removedCount - 1] != removed[removedIndex])) {
          removed[removedCount++] = removed[removedIndex];
        }
      }
      if (entry != null && !isCancelled) {
        insertedEntries.set(insertedCount++, entry);
      }
    }
    while (insertedEntries.size() > insertedCount) {
      insertedEntries.removeLast();
    }
    removedEntries.size(removedCount);
  }
}
