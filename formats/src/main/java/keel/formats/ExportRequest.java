package keel.formats;

import java.util.function.Function;
import java.util.function.UnaryOperator;
import keel.core.Conflict;
import keel.core.DocumentView;
import keel.core.Id;
import keel.core.InvalidOperationException;
import keel.core.NodeState;
import keel.formats.comparison.ChangeBars;
import keel.formats.jsonl.ExportScope;
import org.jspecify.annotations.Nullable;

/**
 * What to export.
 *
 * @param node the root of the subtree; null for the whole manual
 * @param caption names the release or date in every format but JSON Lines; may be empty
 * @param changeBars only a rendered format has them
 * @param statusFormatter words the approval status of a section, or returns ""; only a rendered
 *     format uses it
 * @param sideReader completes the sides of a conflict; only JSON Lines uses it
 * @param hull the only hull whose content is exported; null for all
 */
public record ExportRequest(
    ExportFormat format,
    ExportScope scope,
    @Nullable Id node,
    String caption,
    ChangeBars changeBars,
    Function<Id, String> statusFormatter,
    UnaryOperator<Conflict> sideReader,
    @Nullable String hull) {

  public ExportRequest(
      ExportFormat format,
      ExportScope scope,
      @Nullable Id node,
      String caption,
      ChangeBars changeBars,
      Function<Id, String> statusFormatter,
      UnaryOperator<Conflict> sideReader) {
    this(format, scope, node, caption, changeBars, statusFormatter, sideReader, null);
  }

  public ExportRequest(ExportFormat format, ExportScope scope, @Nullable Id node) {
    this(format, scope, node, "", ChangeBars.NONE, _ -> "", UnaryOperator.identity());
  }

  public ExportRequest withSideReader(UnaryOperator<Conflict> reader) {
    return new ExportRequest(
        format, scope, node, caption, changeBars, statusFormatter, reader, hull);
  }

  public ExportRequest withHull(@Nullable String name) {
    return new ExportRequest(
        format, scope, node, caption, changeBars, statusFormatter, sideReader, name);
  }

  /**
   * Returns the node to start from.
   *
   * @throws InvalidOperationException if {@code document} cannot satisfy this request
   */
  public Id findRoot(DocumentView document) {
    Id root = node == null ? document.getRootId() : node;
    if (scope == ExportScope.ALL
        && (format != ExportFormat.JSONL || hull != null || !root.equals(document.getRootId()))) {
      throw new InvalidOperationException(
          InvalidOperationException.Code.BAD_REQUEST,
          "scope all needs the format jsonl and the whole manual, for all hulls");
    }
    if (document.getNode(root).state() == NodeState.DELETED) {
      throw new InvalidOperationException(
          InvalidOperationException.Code.NOT_LIVE,
          "node " + root + " is deleted, expected a visible node");
    }
    return root;
  }
}
