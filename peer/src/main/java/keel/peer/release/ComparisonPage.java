package keel.peer.release;

import com.fasterxml.jackson.core.JsonGenerator;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import keel.core.Change;
import keel.core.Id;
import keel.formats.Json;
import keel.formats.comparison.Comparison;
import keel.formats.presentation.Presenter;
import keel.peer.api.context.RequestIds;
import keel.peer.editor.ChangeJson;
import keel.peer.editor.Locator;
import keel.peer.http.HttpException;
import keel.peer.past.SelectedState;

/**
 * A page of the changes between two states, as the HTTP API and the command line name it.
 *
 * @param node the root of the compared subtree
 * @param cursor the {@code next} of the previous page, or empty
 * @param limit the maximum number of changes
 */
public record ComparisonPage(String node, String cursor, int limit) {
  /** Returns whether another page follows. */
  public boolean writeFields(
      JsonGenerator json,
      SelectedState baseline,
      SelectedState state,
      Function<SelectedState, Presenter> presenterFactory)
      throws IOException {
    Id root = RequestIds.parseNodeId(node, state.snapshot().getRootId());
    long digest = state.snapshot().getVersion().getDigest();
    ComparisonCursor position =
        Objects.requireNonNullElse(
            ComparisonCursor.parse(cursor), new ComparisonCursor(digest, root, 0));
    if (position.versionDigest() != digest) {
      throw new HttpException(
          HttpResponseStatus.CONFLICT,
          "stale_cursor",
          "the state of cursor " + cursor + " is no longer retained; request the first page again");
    }
    // One step of the walk can report any number of changes, such as all deleted siblings.
    int end = position.skipCount() + limit;
    List<Change> walked = new ArrayList<>();
    Id nextStart =
        new Comparison(baseline.snapshot(), state.snapshot(), root, _ -> true)
            .reportChanges(position.start(), end, walked::add);
    List<Change> changes = walked.stream().skip(position.skipCount()).limit(limit).toList();
    ComparisonCursor next = null;
    if (walked.size() > end) {
      next = new ComparisonCursor(digest, position.start(), end);
    } else if (nextStart != null) {
      next = new ComparisonCursor(digest, nextStart, 0);
    }
    Locator formerLocator = new Locator(presenterFactory.apply(baseline));
    Locator locator = new Locator(presenterFactory.apply(state));
    json.writeArrayFieldStart("items");
    for (Change change : changes) {
      json.writeStartObject();
      ChangeJson.writeFields(
          json, change.kind() == Change.Kind.DELETED ? formerLocator : locator, change);
      json.writeEndObject();
    }
    json.writeEndArray();
    Json.writeNullableField(json, "next", next);
    return next != null;
  }
}
