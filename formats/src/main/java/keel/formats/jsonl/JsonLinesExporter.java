package keel.formats.jsonl;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.UnaryOperator;
import keel.core.Conflict;
import keel.core.DocumentView;
import keel.core.Id;
import keel.core.MergeRules;
import keel.core.NodeView;
import keel.core.view.CachingView;
import keel.formats.json.Json;
import keel.formats.xml.ConflictNotes;
import org.jspecify.annotations.Nullable;

/**
 * Writes one line for each node, in preorder, as UTF-8 with line feeds. The memory area follows the
 * manual, its subtrees in ascending order of id.
 */
public final class JsonLinesExporter {
  private JsonLinesExporter() {}

  /** {@code subset} is null unless the export is for one hull. */
  public static void writeSubtree(
      DocumentView document,
      Id root,
      ExportScope scope,
      UnaryOperator<Conflict> sideReader,
      @Nullable HullSubset subset,
      OutputStream output)
      throws IOException {
    // Listed first, so that a memory area that is not fetched fails before any output.
    List<Id> memoryRoots = scope == ExportScope.ALL ? document.listMemoryRoots() : List.of();
    // A release records the hash of its export, so one of format 2 can get no new field.
    PositionJson positions =
        scope != ExportScope.ALL && new CachingView(document).getRules() == MergeRules.FORMAT_2
            ? null
            : new PositionJson(document, memoryRoots);
    try (JsonGenerator json = Json.createGenerator(output)) {
      // The first line has no parent, so that a subtree can be imported too.
      document.walkWithConflicts(
          root,
          (node, conflicts) -> {
            NodeView line = subset == null ? node : subset.filterNode(node);
            if (line != null) {
              boolean isPlaceholder = subset != null && subset.isPlaceholder(node);
              writeLine(
                  json,
                  node.id().equals(root) ? removeParent(line) : line,
                  node.id(),
                  isPlaceholder ? List.of() : conflicts.stream().map(sideReader).toList(),
                  positions);
            }
          });
      for (Id memoryRoot : memoryRoots) {
        document.walkWithConflicts(
            memoryRoot,
            (node, conflicts) ->
                writeLine(
                    json,
                    node,
                    document.findTextHost(node.id()),
                    conflicts.stream().map(sideReader).toList(),
                    positions));
      }
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  private static NodeView removeParent(NodeView node) {
    return new NodeView(
        node.id(),
        null,
        node.type(),
        node.label(),
        node.text(),
        node.attributes(),
        node.marks(),
        node.state());
  }

  private static NodeView removeText(NodeView node) {
    return new NodeView(
        node.id(),
        node.parent(),
        node.type(),
        node.label(),
        "",
        node.attributes(),
        List.of(),
        node.state());
  }

  /**
   * The text of a joined node is written only in the line of its {@code host}. Without {@code
   * positions}, the line has only the fields of format 2.
   */
  private static void writeLine(
      JsonGenerator json,
      NodeView node,
      Id host,
      List<Conflict> conflicts,
      @Nullable PositionJson positions) {
    try {
      json.writeStartObject();
      NodeJson.writeFields(json, host.equals(node.id()) ? node : removeText(node));
      NodeJson.writeHost(json, node, host);
      DisputeJson.writeDisputes(
          json,
          ConflictNotes.listDisputes(conflicts),
          positions != null && hasMarks(node, conflicts));
      if (positions != null) {
        positions.writePosition(json, node);
      }
      json.writeEndObject();
      json.writeRaw('\n');

    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static boolean hasMarks(NodeView node, List<Conflict> conflicts) {
    return !conflicts.isEmpty()
        && (!node.marks().isEmpty()
            || conflicts.stream()
                .flatMap(conflict -> conflict.sides().stream())
                .anyMatch(side -> !side.marks().isEmpty()));
  }
}
