package keel.peer.api.editor;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.Collection;
import keel.core.Change;
import keel.core.Id;
import keel.core.NodeView;
import keel.formats.comparison.PrintedChange;
import keel.formats.json.Json;
import keel.formats.jsonl.NodeJson;
import org.jspecify.annotations.Nullable;

/** The JSON form of a change. */
public final class ChangeJson {
  private ChangeJson() {}

  /** Writes the array {@code changes}. */
  public static void writeChanges(JsonGenerator json, Locator locator, Collection<Change> changes)
      throws IOException {
    json.writeArrayFieldStart("changes");
    for (Change change : changes) {
      json.writeStartObject();
      writeFields(json, locator, change);
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  /**
   * Writes into the open object. A node that the state of {@code locator} lacks has no location.
   */
  public static void writeFields(JsonGenerator json, Locator locator, Change change)
      throws IOException {
    writeFields(json, locator, locator, change);
  }

  /** {@code baseline} has the state in which the earlier text is presented. */
  public static void writeFields(
      JsonGenerator json, Locator baseline, Locator locator, Change change) throws IOException {
    PrintedChange printed =
        PrintedChange.presentChange(change, baseline.presenter, locator.presenter);
    boolean readsDifferently = printed != null && !printed.before().equals(printed.after());
    json.writeStringField("node", change.node().toString());
    json.writeStringField(
        "kind",
        Json.getPublicName(
            change.kind() == Change.Kind.FORMATTED && readsDifferently
                ? Change.Kind.TEXT
                : change.kind()));
    if (printed != null && readsDifferently && printed.hasGeneratedWords()) {
      json.writeStringField("printedBefore", printed.before());
      json.writeStringField("printedAfter", printed.after());
    }
    if (change.attribute() != null) {
      json.writeStringField("attribute", change.attribute());
    }
    if (!change.before().equals(change.after())
        || !change.beforeMarks().equals(change.afterMarks())) {
      json.writeStringField("before", change.before());
      json.writeStringField("after", change.after());
      if (!change.beforeMarks().isEmpty() || !change.afterMarks().isEmpty()) {
        NodeJson.writeMarks(json, "beforeMarks", change.beforeMarks());
        NodeJson.writeMarks(json, "afterMarks", change.afterMarks());
      }
    }
    writeLocation(json, locator, "location", change.node());
    writeLocation(json, locator, "source", change.source());
  }

  /** Writes the location of {@code id} as the field {@code name}, if there is one. */
  public static void writeLocation(
      JsonGenerator json, Locator locator, String name, @Nullable Id id) throws IOException {
    NodeView node = locator.tree.findNode(id);
    if (node != null) {
      json.writeObjectFieldStart(name);
      locator.writeLocation(json, node);
      json.writeEndObject();
    }
  }
}
