package keel.peer.api.read;

import java.util.function.UnaryOperator;
import keel.core.Id;
import keel.core.document.DocumentSnapshot;
import keel.formats.ExportFormat;
import keel.formats.ExportRequest;
import keel.formats.comparison.ChangeBars;
import keel.formats.comparison.Comparison;
import keel.formats.jsonl.ExportScope;
import keel.formats.presentation.ManualTree;
import keel.peer.api.context.RequestIds;
import keel.peer.http.HttpException;
import keel.peer.past.SelectedState;
import keel.peer.past.StateReader;
import keel.peer.past.StateSelector;
import keel.storage.past.History;
import org.jspecify.annotations.Nullable;

/**
 * An export as the HTTP API and the command line name it.
 *
 * @param node a node's id, or {@code root}
 * @param baseline the state since which the export has change bars
 * @param hull the only hull whose content is exported; null for all
 */
public record ExportQuery(
    ExportFormat format,
    ExportScope scope,
    String node,
    StateSelector state,
    @Nullable StateSelector baseline,
    @Nullable String hull) {
  /** The opened state, and what to write of it. */
  public record Export(DocumentSnapshot snapshot, ExportRequest request) {}

  public ExportQuery {
    if (baseline != null && !format.isRendered()) {
      throw HttpException.createBadRequest("change bars need the format html, site or pdf");
    }
  }

  /** Blocks while a state is rebuilt. */
  public Export openExport(StateReader reader, History history) {
    SelectedState selected = reader.openState(state, history);
    DocumentSnapshot snapshot = selected.snapshot();
    Id root =
        new ExportRequest(format, scope, RequestIds.parseNodeId(node, snapshot.getRootId()))
            .findRoot(snapshot);
    ChangeBars changeBars = ChangeBars.NONE;
    if (baseline != null) {
      SelectedState earlier = reader.openState(baseline, history);
      // A procedure is exported with the warnings of its section.
      Id section = new ManualTree(snapshot).findSection(snapshot.getNode(root)).id();
      changeBars =
          new ChangeBars(
              new Comparison(earlier.snapshot(), snapshot, section, _ -> true), earlier.title());
    }
    return new Export(
        snapshot,
        new ExportRequest(
            format,
            scope,
            root,
            selected.caption(),
            changeBars,
            format.isRendered() ? reader.createStatusFormatter(selected, history) : _ -> "",
            UnaryOperator.identity(),
            hull));
  }
}
