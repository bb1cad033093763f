package keel.peer.api.editor;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import keel.core.ArchiveUnavailableException;
import keel.core.Change;
import keel.core.Id;
import keel.core.NodeView;
import keel.core.view.CachingView;
import keel.formats.comparison.PrintedChange;
import keel.formats.json.Json;
import keel.formats.jsonl.NodeJson;
import keel.formats.presentation.Excerpts;
import keel.formats.presentation.Role;
import org.jspecify.annotations.Nullable;

/** The JSON form of a change. */
public final class ChangeJson {
  private static final Set<Change.Kind> SUBTREE_KINDS =
      EnumSet.of(
          Change.Kind.INSERTED, Change.Kind.DELETED, Change.Kind.RESTORED, Change.Kind.MOVED);
  private static final int MAX_DESCRIBED_NODE_COUNT = 100;
  private static final int MAX_CONTENT_LENGTH = 400;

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
    NodeView node = locator.tree.findNode(change.node());
    if (node != null) {
      String content = SUBTREE_KINDS.contains(change.kind()) ? describeContent(locator, node) : "";
      if (!content.isEmpty()) {
        json.writeStringField("content", content);
      }
      json.writeObjectFieldStart("location");
      locator.writeLocation(json, node);
      locator.cells.writeCell(json, node);
      json.writeEndObject();
    }
    writeLocation(json, locator, "source", change.source());
  }

  /**
   * Returns the first texts in a {@code root} that has none of its own, each cell after the heading
   * of its column. It is empty for a section, which has a title.
   */
  private static String describeContent(Locator locator, NodeView root) {
    if (!root.label().isEmpty() || !root.text().isEmpty() || locator.tree.isSection(root)) {
      return "";
    }
    StringJoiner texts = new StringJoiner("; ");
    Deque<Id> pending = new ArrayDeque<>(List.of(root.id()));
    CachingView document = locator.tree.getDocument();
    try {
      for (int count = 0;
          count < MAX_DESCRIBED_NODE_COUNT
              && !pending.isEmpty()
              && texts.length() < MAX_CONTENT_LENGTH;
          count++) {
        NodeView node = locator.tree.getNode(pending.pop());
        if (!node.text().isEmpty()) {
          String title = findColumnTitle(locator, root, node);
          texts.add(
              (title.isEmpty() ? "" : title + ": ")
                  + Excerpts.shortenText(locator.presenter.presentNode(node, false).formatText()));
        }
        document.getChildren(node.id()).reversed().stream()
            .filter(child -> node.state().isVisible() || !document.isDeletedDirectly(child))
            .forEach(pending::push);
      }
    } catch (ArchiveUnavailableException e) {
      return ""; // The memory area is not fetched.
    }
    return pending.isEmpty() || texts.length() == 0 ? texts.toString() : texts + "; …";
  }

  private static String findColumnTitle(Locator locator, NodeView root, NodeView node) {
    if (Role.fromType(root.type()) != Role.ROW) {
      return "";
    }
    List<NodeView> path = locator.tree.listPath(node);
    int rowIndex = path.indexOf(root);
    return rowIndex + 1 < path.size() ? locator.cells.findColumnTitle(path.get(rowIndex + 1)) : "";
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
