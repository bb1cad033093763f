package keel.peer.api.release;

import com.fasterxml.jackson.core.JsonGenerator;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import keel.core.Change;
import keel.formats.json.Json;
import keel.formats.presentation.Presenter;
import keel.peer.api.editor.ChangeJson;
import keel.peer.api.editor.Locator;
import keel.peer.http.HttpException;
import keel.peer.past.SelectedState;
import org.jspecify.annotations.Nullable;

/**
 * A page of the changes between two states, as the HTTP API and the command line name it.
 *
 * @param cursor the {@code next} of the previous page, or empty
 * @param limit the maximum number of changes
 * @param authors null if the page names none
 */
public record ComparisonPage(String cursor, int limit, @Nullable ComparisonAuthors authors) {
  /** Returns whether another page follows. */
  public boolean writeFields(
      JsonGenerator json,
      ComparisonListing listing,
      Function<SelectedState, Presenter> presenterFactory)
      throws IOException {
    long digest = listing.state.snapshot().getVersion().getDigest();
    ComparisonCursor position =
        Objects.requireNonNullElse(ComparisonCursor.parse(cursor), new ComparisonCursor(digest, 0));
    if (position.versionDigest() != digest) {
      throw new HttpException(
          HttpResponseStatus.CONFLICT,
          "stale_cursor",
          "the state of cursor " + cursor + " is no longer retained; request the first page again");
    }
    Presenter baseline = presenterFactory.apply(listing.baseline);
    Presenter presenter = presenterFactory.apply(listing.state);
    List<Change> walked = listing.readChanges(position.skipCount(), limit + 1, baseline, presenter);
    List<Change> changes = walked.stream().limit(limit).toList();
    ComparisonCursor next =
        walked.size() > limit ? new ComparisonCursor(digest, position.skipCount() + limit) : null;

    Locator formerLocator = new Locator(baseline);
    Locator locator = new Locator(presenter);
    json.writeArrayFieldStart("items");
    List<List<String>> names = authors == null ? null : authors.listAuthors(listing, changes);
    for (int index = 0; index < changes.size(); index++) {
      Change change = changes.get(index);
      json.writeStartObject();
      if (names != null) {
        json.writeFieldName("authors");
        json.writeArray(names.get(index).toArray(String[]::new), 0, names.get(index).size());
      }
      ChangeJson.writeFields(
          json,
          formerLocator,
          change.kind() == Change.Kind.DELETED ? formerLocator : locator,
          change);
      json.writeEndObject();
    }
    json.writeEndArray();
    Json.writeNullableField(json, "next", next);
    if (listing.state.isAmbiguous() || listing.baseline.isAmbiguous()) {
      json.writeBooleanField("isDateAmbiguous", true);
    }
    return next != null;
  }
}
