package keel.core.document;

import java.util.function.Consumer;
import keel.core.Edit;
import keel.core.MalformedDataException;
import keel.core.codec.EditDecoder;
import keel.core.ot.ContentIntegrator;
import keel.core.ot.IndexedIntegrator;
import keel.core.ot.Step;
import keel.core.state.Node;
import keel.core.state.NodeTable;
import keel.core.state.PackedIds;
import org.jspecify.annotations.Nullable;

/**
 * Adds remote edits to the open {@link Transaction}: checks that each is the next of its site, and
 * passes its steps to an integrator or defers them. It belongs to the document's thread.
 */
final class RemoteEditApplier {
  private final Header header;
  private final NodeTable nodes;
  private final Transaction transaction;
  private final IndexedIntegrator integrator;
  private final DeferredEdits deferred;
  private final @Nullable Consumer<Step> observer;
  private final EditDecoder decoder;

  RemoteEditApplier(
      Header header,
      NodeTable nodes,
      Transaction transaction,
      IndexedIntegrator integrator,
      DeferredEdits deferred,
      @Nullable Consumer<Step> observer) {
    this.header = header;
    this.nodes = nodes;
    this.transaction = transaction;
    this.integrator = integrator;
    this.deferred = deferred;
    this.observer = observer;
    decoder = new EditDecoder(header.sites, header.version);
  }

  /**
   * If {@code mayDefer} and there is no observer, a content edit of a node that is not cached is
   * only validated and added to that node's {@link DeferredEdits}.
   *
   * @throws MalformedDataException if {@code edit} is invalid or a predecessor is missing
   */
  void applyEdit(Edit edit, boolean mayDefer) {
    decoder.open(edit, advanceVersion(edit));
    long id = decoder.getContentNode();
    if (id == PackedIds.NONE) {
      decoder.readSteps(integrator);
      return;
    }
    boolean isDeferred =
        mayDefer && observer == null && !nodes.isCached(id) && deferred.addEdit(id, decoder);
    Node node = isDeferred ? null : nodes.findNode(id);
    if (node == null) {
      decoder.validateSteps();
    } else {
      nodes.touch(node);
      ContentIntegrator content = new ContentIntegrator(node, header.sites, observer);
      decoder.readSteps(content);
      header.summary.treeHash += content.getEntryHashChange();
    }
  }

  /** Adds {@code edit} to the version and returns the index of its site. */
  private int advanceVersion(Edit edit) {
    int index = header.sites.findIndex(edit.site());
    int heldCounter = index < 0 ? 0 : header.version.getCounterAt(index);
    if (edit.firstCounter() != heldCounter + 1) {
      throw new MalformedDataException(
          edit + " starts at counter " + edit.firstCounter() + ", expected " + (heldCounter + 1));
    }
    if (heldCounter == 0) {
      index = header.sites.defineSite(edit.site(), edit.deviceId(), edit.timestamp());
    }
    transaction.rememberCounter(index);
    header.version.setCounterAt(index, edit.lastCounter());
    return index;
  }
}
