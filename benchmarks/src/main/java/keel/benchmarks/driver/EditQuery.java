package keel.benchmarks.driver;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import keel.benchmarks.driver.AsyncPeerClient.Response;
import keel.testkit.process.Json;

/** A list of acknowledged edits, encoded once, that any peer can be asked for. Immutable. */
final class EditQuery {
  private static final int BATCH_SIZE = 10_000;

  private record Batch(List<String> editIds, byte[] body) {}

  private final List<Batch> batches = new ArrayList<>();

  EditQuery(List<String> editIds) throws JsonProcessingException {
    for (int start = 0; start < editIds.size(); start += BATCH_SIZE) {
      List<String> ids = editIds.subList(start, Math.min(editIds.size(), start + BATCH_SIZE));
      batches.add(new Batch(ids, Json.MAPPER.writeValueAsBytes(Map.of("edits", ids))));
    }
  }

  /** Throws unless {@code peer} shows every edit; {@code timeout} applies to each request. */
  void requireEdits(Cluster cluster, int peer, Duration timeout) throws Exception {
    for (Batch batch : batches) {
      List<String> missing = listMissingEdits(cluster.getClient(peer), batch, timeout);
      if (!missing.isEmpty()) {
        throw new IllegalStateException(
            "peer %d does not show acknowledged edit %s after %d ms"
                .formatted(peer, missing.getFirst(), timeout.toMillis()));
      }
    }
  }

  private static List<String> listMissingEdits(
      AsyncPeerClient client, Batch batch, Duration timeout) throws Exception {
    Response response =
        Tasks.awaitResult(
            client.postCheck("/edits/missing?waitMs=" + timeout.toMillis(), batch.body()), timeout);
    if (response.statusCode() != 405) {
      return response
          .requireJson()
          .required("missing")
          .valueStream()
          .map(JsonNode::asText)
          .toList();
    }
    // The commit tagged "baseline", which --keel can name, answers for one edit at a time.
    var replies = batch.editIds().stream().map(id -> client.hasEdit(id, timeout)).toList();
    for (int index = 0; index < replies.size(); index++) {
      if (!Tasks.awaitResult(replies.get(index))) {
        return List.of(batch.editIds().get(index));
      }
    }
    return List.of();
  }
}
