package keel.core.edit;

import java.util.ArrayList;
import java.util.List;
import keel.core.Edit;
import keel.core.Id;
import keel.core.InvalidOperationException;
import keel.core.codec.EditEncoder;
import keel.core.ot.IndexedIntegrator;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Inverse;
import keel.core.state.Node;
import keel.core.state.NodeTable;
import keel.core.state.PackedIds;
import keel.core.state.SiteTable;
import keel.core.state.StepSink;
import keel.core.state.VersionVector;
import keel.core.tree.NodeLookup;

/** The local edit being built: allocates its ids, and both encodes and applies each step. */
final class EditContext implements StepSink {
  final NodeTable nodes;
  final SiteTable sites;
  final KeyFactory keys;
  final long timestamp;
  final List<Id> createdNodes = new ArrayList<>();

  /** What reverts each operation so far, in the order of the operations. */
  final List<Inverse> inverses = new ArrayList<>();

  private final VersionVector version;
  private final IndexedIntegrator integrator;
  private final EditEncoder encoder;
  private final long firstId;
  private long nextId;

  /** The latest id of anything but a typed character. */
  private long lastEntryId;

  EditContext(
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
    keys = new KeyFactory(sites, siteIndex);
    firstId = PackedIds.pack(siteIndex, version.getCounterAt(siteIndex) + 1);
    nextId = firstId;
    lastEntryId = firstId - 1;
    encoder = new EditEncoder(sites, firstId, timestamp);
  }

  /** Returns the node that a client names. */
  Node getNode(Id id) {
    return NodeLookup.getNode(nodes, version, id);
  }

  long createId() {
    lastEntryId = createIds(1);
    return lastEntryId;
  }

  /**
   * Returns the id for a word change: if possible that of the first or the last character that was
   * just typed. A new id would end the run, so each keystroke would be a run of its own.
   */
  long createWordChangeId(boolean isLast) {
    if (lastEntryId == nextId - 1) {
      return createId();
    }
    lastEntryId = isLast ? nextId - 1 : lastEntryId + 1;
    return lastEntryId;
  }

  /** Returns the first of {@code count} consecutive new ids for typed characters. */
  long createIds(int count) {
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
  void removeEntries(Node node, EntryKind kind) {
    for (Entry entry : node.getList(kind)) {
      removeEntry(node.id, entry.id());
    }
  }

  /** Runs {@code steps}, and returns their inverses instead of adding them to {@link #inverses}. */
  List<Inverse> captureInverses(Runnable steps) {
    int start = inverses.size();
    steps.run();
    List<Inverse> added = inverses.subList(start, inverses.size());
    List<Inverse> captured = List.copyOf(added);
    added.clear();
    return captured;
  }

  Edit finish(long wallClockMillis, String author) {
    if (nextId == firstId) {
      createId(); // An edit that only removes entries advances the version too.
    }
    return encoder.finish(PackedIds.getCounter(nextId - 1), wallClockMillis, author);
  }

  @Override
  public void createNode(
      Entry.Placement initial, String type, long childFamily, long textFamily, String text) {
    integrator.createNode(initial, type, childFamily, textFamily, text);
    encoder.createNode(initial, type, childFamily, textFamily, text);
    createdNodes.add(sites.unpack(initial.id()));
  }

  @Override
  public void insertEntry(long node, Entry entry) {
    integrator.insertEntry(node, entry);
    encoder.insertEntry(node, entry);
  }

  @Override
  public void removeEntry(long node, long entryId) {
    integrator.removeEntry(node, entryId);
    encoder.removeEntry(node, entryId);
  }

  @Override
  public void insertText(long family, int[] key, String characters, long copy) {
    integrator.insertText(family, key, characters, copy);
    encoder.insertText(family, key, characters, copy);
  }

  @Override
  public void removeText(long family, int siteIndex, int offset, int length, long copy) {
    integrator.removeText(family, siteIndex, offset, length, copy);
    encoder.removeText(family, siteIndex, offset, length, copy);
  }
}
