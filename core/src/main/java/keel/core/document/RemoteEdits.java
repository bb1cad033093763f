package keel.core.document;

import java.util.List;
import keel.core.Edit;
import keel.core.MalformedDataException;
import keel.core.codec.EditDecoder;
import keel.core.composition.NodeDelta;
import keel.core.composition.StepComposer;
import keel.core.view.Header;

/** Validates and composes the edits that a document receives one by one. Used by its thread. */
final class RemoteEdits {
  private final Transaction transaction;
  private final Header header;
  private final EditDecoder decoder;

  RemoteEdits(Transaction transaction) {
    this.transaction = transaction;
    header = transaction.header;
    decoder = new EditDecoder(header.sites, header.version);
  }

  /**
   * Adds {@code edits} to the version of the open transaction, and returns their net steps.
   *
   * @throws MalformedDataException if an edit is invalid or a predecessor is missing
   */
  List<NodeDelta> compose(List<Edit> edits) {
    StepComposer composer = new StepComposer();
    for (Edit edit : edits) {
      decoder.open(edit, advanceVersion(edit));
      decoder.readSteps(composer);
    }
    return composer.listNetSteps();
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
