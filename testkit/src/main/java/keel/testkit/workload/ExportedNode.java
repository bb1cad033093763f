package keel.testkit.workload;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One line of a JSON Lines export.
 *
 * @param sides the sides of its text conflicts
 */
public record ExportedNode(
    String id,
    @Nullable String parent,
    String type,
    String label,
    String text,
    String state,
    List<String> sides) {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  public ExportedNode(
      String id, @Nullable String parent, String type, String label, String text, String state) {
    this(id, parent, type, label, text, state, List.of());
  }

  public ExportedNode withoutSides() {
    return new ExportedNode(id, parent, type, label, text, state);
  }

  public ExportedNode withSides(List<String> newSides) {
    return new ExportedNode(id, parent, type, label, text, state, newSides);
  }

  /** Passes each line of {@code export} to {@code consumer}. Also reads the import form. */
  public static void readAll(InputStream export, Consumer<ExportedNode> consumer)
      throws IOException {
    try (MappingIterator<JsonNode> lines = MAPPER.readerFor(JsonNode.class).readValues(export)) {
      while (lines.hasNextValue()) {
        consumer.accept(readNode(lines.nextValue()));
      }
    }
  }

  public static ExportedNode parseLine(String line) throws IOException {
    return readNode(MAPPER.readTree(line));
  }

  private static ExportedNode readNode(JsonNode line) {
    return new ExportedNode(
        line.path(line.has("id") ? "id" : "key").asText(),
        line.hasNonNull("parent") ? line.path("parent").asText() : null,
        line.path("type").asText(),
        line.path("label").asText(""),
        line.path("text").asText(""),
        line.path("state").asText("live"),
        line.path("conflicts")
            .valueStream()
            .filter(conflict -> conflict.path("kind").asText().equals("concurrent_text"))
            .flatMap(conflict -> conflict.path("values").valueStream())
            .map(JsonNode::asText)
            .toList());
  }
}
