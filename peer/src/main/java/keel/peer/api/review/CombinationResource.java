package keel.peer.api.review;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import keel.core.Conflict;
import keel.core.document.DocumentSnapshot;
import keel.core.history.ConflictBase;
import keel.core.history.MarkedText;
import keel.core.history.SideComparison;
import keel.core.history.SideComparison.DifferingRange;
import keel.formats.json.JsonReader;
import keel.formats.jsonl.NodeJson;
import keel.peer.api.context.ApiContext;
import keel.peer.http.Exchange;
import keel.peer.http.Handler;
import keel.peer.http.HttpException;
import keel.storage.StoredEdits;
import keel.storage.StoredHistory;

/**
 * {@code GET /conflicts/{id}/combination}: where the sides of a text conflict differ, and the text
 * with one side for each difference. It changes nothing.
 */
record CombinationResource(ApiContext context) implements Handler {
  @Override
  public void handleRequest(Exchange exchange) {
    DocumentSnapshot snapshot = context.replica().getDocument().createSnapshot();
    StoredEdits edits = context.replica().getStoredEdits();
    String id = exchange.getPathParameter();
    String requestedSides = exchange.getQueryParameter("sides");
    exchange.runStepOn(
        context.requestWorker(),
        _ -> {
          Conflict conflict = SideResource.readCompleteConflict(snapshot, edits, id);
          SideComparison comparison = compareSides(snapshot, edits, conflict);
          List<DifferingRange> ranges = comparison.listRanges();
          List<Integer> sideIndexes =
              requestedSides == null
                  ? ranges.stream()
                      .map(DifferingRange::changedSide)
                      .filter(Objects::nonNull)
                      .toList()
                  : parseSides(requestedSides, ranges.size(), conflict.sides().size());
          exchange.sendJson(
              json -> {
                writeRanges(json, ranges);
                json.writeFieldName("combined");
                if (sideIndexes.size() == ranges.size()) {
                  writeText(json, comparison.combineSides(sideIndexes));
                } else {
                  json.writeNull();
                }
              });
        });
  }

  private static SideComparison compareSides(
      DocumentSnapshot snapshot, StoredEdits edits, Conflict listed) {
    Conflict conflict = snapshot.creditMergedAuthors(listed);
    ConflictBase base =
        snapshot.startConflictBase(
            conflict,
            edits.findEdits(conflict.sides().stream().map(Conflict.Side::entry).toList()));
    new StoredHistory(snapshot, edits)
        .forEachEditOfNode(
            conflict.node(),
            base.listSourceNodes(),
            edit -> {
              if (snapshot.getVersion().contains(edit.getId())) {
                base.applyEdit(edit);
              }
            });
    return base.compareSides();
  }

  private static List<Integer> parseSides(String text, int rangeCount, int sideCount) {
    List<String> validIndexes = IntStream.range(0, sideCount).mapToObj(String::valueOf).toList();
    List<Integer> indexes = Arrays.stream(text.split(",", -1)).map(validIndexes::indexOf).toList();
    if (indexes.size() != rangeCount || indexes.contains(-1)) {
      throw HttpException.createBadRequest(
          "sides is %s, expected %d comma-separated indexes from 0 to %d"
              .formatted(JsonReader.quoteValue(text), rangeCount, sideCount - 1));
    }
    return indexes;
  }

  private static void writeRanges(JsonGenerator json, List<DifferingRange> ranges)
      throws IOException {
    json.writeArrayFieldStart("differences");
    for (DifferingRange range : ranges) {
      json.writeStartObject();
      json.writeArrayFieldStart("versions");
      for (MarkedText version : range.versions()) {
        writeText(json, version);
      }
      json.writeEndArray();
      json.writeObjectField("changedSide", range.changedSide());
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  private static void writeText(JsonGenerator json, MarkedText text) throws IOException {
    json.writeStartObject();
    json.writeStringField("value", text.text());
    NodeJson.writeMarks(json, text.marks());
    json.writeEndObject();
  }
}
