package keel.core.edit.context;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import keel.core.ArchiveUnavailableException;
import keel.core.Edit;
import keel.core.Id;
import keel.core.InvalidOperationException;
import keel.core.Version;
import keel.core.codec.EditEncoder;
import keel.core.ot.IndexedIntegrator;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.EntryOrder;
import keel.core.state.Inverse;
import keel.core.state.KeyRange;
import keel.core.state.Node;
import keel.core.state.NodeTable;
import keel.core.state.PackedIds;
import keel.core.state.SiteTable;
import keel.core.state.StepSink;
import keel.core.state.VersionVector;
import keel.core.tree.NodeLookup;
import org.jspecify.annotations.Nullable;

/** The local edit being built: allocates its ids, and both encodes and applies each step. */
public final class EditContext implements StepSink {
  private static final long MAX_CLOCK_LEAD_MILLIS = 10_000;

  public final NodeTable nodes;
  public final SiteTable sites;
  public final KeyFactory keys;
  public final TextRecorder texts = new TextRecorder(this);
  public final long timestamp;

  /** That of the text heads, from which a merge tells whether their authors were typing live. */
  public long textTimestamp;

  public final List<Id> createdNodes = new ArrayList<>();

  /** What reverts each operation so far, in the order of the operations. */
  public final List<Inverse> inverses = new ArrayList<>();

  /** While an undo is applied: whether its author, on this device, has spent an id. */
  public LongPredicate undoingAuthor = _ -> false;

  /** Whether the author of this edit has spent an id, in this process. */
  public LongPredicate requestingAuthor = _ -> false;

  /**
   * Tests whether the version of a text whose latest change has a given id includes the undone
   * edit.
   */
  public LongPredicate includesUndoneEdit = _ -> false;

  /** While an undo or revert is applied: whether an edit that it reverts has spent an id. */
  public LongPredicate isInUndoneEdit = _ -> false;

  /** What the author of the current operation saw; null if that is the current version. */
  public @Nullable BaseVersion baseVersion;

  /** As {@link #baseVersion}, but also set during a split or join. */
  public @Nullable BaseVersion requestVersion;

  private final LongSet skippedIds = new LongOpenHashSet(0);
  private final SideGenerations sideGenerations = new SideGenerations();
  private final VersionVector version;
  private final IndexedIntegrator integrator;
  private final EditEncoder encoder;
  private final long firstId;
  private long nextId;

  /** The latest id of anything but a typed character. */
  private long lastEntryId;

  public EditContext(
      NodeTable nodes,
      VersionVector version,
      IndexedIntegrator integrator,
      int siteIndex,
      long timestamp) {
    this.nodes = nodes;
    this.sites = nodes.sites;
    this.version = version;
    this.integrator = integrator;
    this.timestamp = timestamp;
    textTimestamp = timestamp;
    keys = new KeyFactory(sites, siteIndex);
    firstId = PackedIds.pack(siteIndex, version.getCounterAt(siteIndex) + 1);
    nextId = firstId;
    lastEntryId = firstId - 1;
    encoder = new EditEncoder(sites, firstId, timestamp);
  }

  /** After an edit from a fast clock, hybrid timestamps stand still until the time catches up. */
  public void setWallClock(long wallClockMillis) {
    if (timestamp / 1000 - wallClockMillis > MAX_CLOCK_LEAD_MILLIS) {
      textTimestamp = Math.max(1, wallClockMillis * 1000);
    }
  }

  /** Returns the node that a client names. */
  public Node getNode(Id id) {
    return NodeLookup.getNode(nodes, version, id);
  }

  public long createId() {
    lastEntryId = createIds(1);
    return lastEntryId;
  }

  /**
   * Returns the id for a text head: if possible that of the character that was just typed. A new id
   * would end the run, so each keystroke would be a run of its own.
   */
  public long createHeadId() {
    lastEntryId = lastEntryId == nextId - 1 ? createIds(1) : nextId - 1;
    return lastEntryId;
  }

  public long getFirstId() {
    return firstId;
  }

  public long getLatestId() {
    return nextId - 1;
  }

  public boolean isOwnSite(long id) {
    return PackedIds.getSiteIndex(id) == PackedIds.getSiteIndex(firstId);
  }

  /** As {@link #hasSeen}, also during a split or join, which applies to the present tree. */
  public boolean isKnownToAuthor(long id) {
    return requestVersion == null || requestVersion.containsId(id);
  }

  public SeenTree getSeenTree() {
    return new SeenTree(this);
  }

  /** Returns whether the author of the current operation has seen the held {@code id}. */
  public boolean hasSeen(long id) {
    return baseVersion == null || baseVersion.containsId(id);
  }

  int getHeldCounter(int siteIndex) {
    return version.getCounterAt(siteIndex);
  }

  /** Returns whether this edit has created {@code id}. */
  public boolean isNew(long id) {
    return firstId <= id && id < nextId;
  }

  /** Tells the client that an undo has left {@code node} alone, as someone has changed it since. */
  public void reportSkipped(long node) {
    if (skippedIds.add(node)) {
      inverses.add(new Inverse.Skipped(node));
    }
  }

  /** Returns the first of {@code count} consecutive new ids for typed characters. */
  public long createIds(int count) {
    if (count > Edit.MAX_COUNTER - PackedIds.getCounter(nextId)) {
      throw new InvalidOperationException(
          InvalidOperationException.Code.BAD_REQUEST,
          "the edit needs more than " + Edit.MAX_COUNTER + " ids");
    }
    nextId += count;
    version.setCounterAt(PackedIds.getSiteIndex(nextId), PackedIds.getCounter(nextId - 1));
    return nextId - count;
  }

  /** Removes the entries of {@code kind} that {@code node} has. */
  public void removeEntries(Node node, EntryKind kind) {
    for (Entry entry : node.getList(kind)) {
      removeEntry(node.id, entry.id());
    }
  }

  /** Runs {@code steps} without keeping their inverses, as another inverse reverts them. */
  public void runWithoutInverses(Runnable steps) {
    int start = inverses.size();
    steps.run();
    inverses.subList(start, inverses.size()).clear();
  }

  public boolean hasSpent(long id) {
    return id >= firstId && id < nextId;
  }

  public boolean isByUndoingAuthor(long id) {
    return undoingAuthor.test(id);
  }

  /** Every later value causally follows an initial one, so these need no timestamp. */
  public void insertInitialValues(long node, String label, Map<String, String> attributes) {
    if (!label.isEmpty()) {
      insertEntry(node, new Entry.Value(createId(), EntryKind.LABEL, 0, "", label));
    }
    attributes.forEach(
        (name, value) ->
            insertEntry(node, new Entry.Value(createId(), EntryKind.ATTRIBUTE, 0, name, value)));
  }

  /**
   * Returns the parent under {@code key}, or {@code family} if that is archived and not fetched.
   */
  public long findOwner(long family, int[] key) {
    try {
      return KeyRange.findOwner(nodes.getNode(family), EntryKind.CHILD_BOUNDARY, key, sites);
    } catch (ArchiveUnavailableException e) {
      return family;
    }
  }

  public Edit finish(long wallClockMillis, String author) {
    if (nextId == firstId) {
      createId(); // An edit that only removes entries advances the version too.
    }
    // The reply to a retry needs them if the edit returns to an old copy of its directory.
    for (Inverse inverse : inverses) {
      if (inverse instanceof Inverse.Skipped(long node)) {
        encoder.recordSkipped(node);
      }
    }
    return encoder.finish(PackedIds.getCounter(nextId - 1), wallClockMillis, author);
  }

  @Override
  public void recordVersion(Version released) {
    encoder.recordVersion(released);
  }

  @Override
  public void recordContent(byte[] content) {
    encoder.recordContent(content);
  }

  @Override
  public void createNode(
      Entry.Placement initial, String type, long childFamily, long textFamily, String text) {
    integrator.createNode(initial, type, childFamily, textFamily, text);
    encoder.createNode(initial, type, childFamily, textFamily, text);
    createdNodes.add(sites.unpack(initial.id()));
  }

  @Override
  public void insertEntry(long node, Entry original) {
    Entry entry =
        EncodedText.normalizeEntry(
            original instanceof Entry.TextSides sides
                ? sideGenerations.assignGeneration(sides)
                : original);
    texts.recordStep(
        node,
        entry,
        () -> {
          integrator.insertEntry(node, entry);
          encoder.insertEntry(node, entry);
        });
  }

  @Override
  public void removeEntry(long node, long entryId) {
    Node holder = nodes.getNode(node);
    int index = new EntryOrder(sites).findEntry(holder, entryId);
    if (index < 0) {
      return;
    }
    Entry entry = holder.getEntries()[index];
    texts.recordStep(
        node,
        entry,
        () -> {
          integrator.removeEntry(node, entryId);
          encoder.removeEntry(node, entryId);
        });
    if (entry instanceof Entry.TextSides sides) {
      sideGenerations.recordRemoval(sides);
    }
    if (entry instanceof Entry.Boundary boundary && entry.kind() == EntryKind.TEXT_BOUNDARY) {
      texts.insertBreakTombstone(holder, boundary.key(), entryId);
    }
  }

  @Override
  public void insertText(long family, int[] key, String characters, long copy) {
    integrator.insertText(family, key, EncodedText.normalizeString(characters), copy);
    encoder.insertText(family, key, characters, copy);
  }

  @Override
  public void removeText(long family, int siteIndex, int offset, int length, long copy) {
    integrator.removeText(family, siteIndex, offset, length, copy);
    encoder.removeText(family, siteIndex, offset, length, copy);
  }
}
