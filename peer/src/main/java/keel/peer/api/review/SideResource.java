package keel.peer.api.review;

import keel.core.Conflict;
import keel.core.document.DocumentSnapshot;
import keel.core.history.KnownSides;
import keel.peer.api.context.ApiContext;
import keel.peer.api.edit.SideChoices;
import keel.peer.http.Exchange;
import keel.peer.http.Handler;
import keel.storage.StoredEdits;

/**
 * {@code GET /conflicts/{id}/sides}: a text conflict with the whole text of each side. The history
 * has what the state lacks.
 */
record SideResource(ApiContext context) implements Handler {
  @Override
  public void handleRequest(Exchange exchange) {
    DocumentSnapshot snapshot = context.replica().getDocument().createSnapshot();
    StoredEdits edits = context.replica().getStoredEdits();
    String id = exchange.getPathParameter();
    exchange.runStepOn(
        context.requestWorker(),
        _ -> {
          Conflict listed = SideChoices.getTextConflict(snapshot, id);
          KnownSides sides = snapshot.readSides(listed, edits::forEachEditAcrossGaps);
          int[] incompleteIndexes =
              sides.incompleteIndexes().stream().mapToInt(index -> index).toArray();
          exchange.sendJson(
              json -> {
                ConflictJson.writeFields(json, sides.conflict());
                json.writeFieldName("incompleteSides");
                json.writeArray(incompleteIndexes, 0, incompleteIndexes.length);
              });
        });
  }

  static Conflict readCompleteConflict(DocumentSnapshot snapshot, StoredEdits edits, String id) {
    Conflict listed = SideChoices.getTextConflict(snapshot, id);
    return snapshot.readSides(listed, edits::forEachEditAcrossGaps).conflict();
  }
}
