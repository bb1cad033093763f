package keel.peer.api.read;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.List;
import keel.core.Conflict;
import keel.core.DocumentView;
import keel.peer.api.context.ApiContext;
import keel.peer.api.context.PagedResource;

/** {@code GET /conflicts}: the open conflicts. */
public final class ConflictsResource extends PagedResource<Conflict> {
  public ConflictsResource(ApiContext context) {
    super(context);
  }

  @Override
  protected List<Conflict> listItems(DocumentView snapshot) {
    return snapshot.listConflicts();
  }

  @Override
  protected Cursor getCursor(Conflict conflict) {
    return new Cursor(conflict.node(), conflict.id());
  }

  @Override
  protected void writeItem(JsonGenerator json, DocumentView snapshot, Conflict conflict)
      throws IOException {
    ConflictJson.writeFields(json, conflict);
  }
}
