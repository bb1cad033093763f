package keel.peer.api.read;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import keel.core.Edit;
import keel.core.Id;
import keel.core.document.Document;
import keel.formats.json.JsonReader;
import keel.peer.api.context.ApiContext;
import keel.peer.api.context.RequestIds;
import keel.peer.api.page.PageWriter;
import keel.peer.api.presentation.PresentationQueries;
import keel.peer.http.Exchange;
import keel.peer.http.Handler;
import keel.peer.http.HttpException;
import keel.storage.ReplicaListener;
import org.jspecify.annotations.Nullable;

/** {@code GET /pages/{id}}: the section that holds a node. Owned by the event loop. */
public final class PageResource implements Handler, ReplicaListener {
  private static final int MAX_RECENT_EDIT_COUNT = 256;
  private static final int DEFAULT_WINDOW_SIZE = 100;
  private static final int MAX_WINDOW_SIZE = 500;

  private final ApiContext context;
  private final PresentationQueries queries;

  /** The first id of each recent local edit; it spares a page's request a read of the log. */
  private final LinkedHashMap<Id, Id> firstIds = new LinkedHashMap<>();

  public PageResource(ApiContext context, PresentationQueries queries) {
    this.context = context;
    this.queries = queries;
    context.replica().addListener(this);
  }

  @Override
  public void onEditsSendable(List<Edit> edits, boolean isLocal) {
    for (Edit edit : isLocal ? edits : List.<Edit>of()) {
      firstIds.put(edit.getId(), getFirstId(edit));
      if (firstIds.size() > MAX_RECENT_EDIT_COUNT) {
        firstIds.pollFirstEntry();
      }
    }
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // The callback turns a failure into the reply.
  public void handleRequest(Exchange exchange) {
    String editText = exchange.getQueryParameter("edit");
    Id edit = editText == null ? null : RequestIds.parseEditId(editText);
    if (edit == null || firstIds.containsKey(edit)) {
      sendPage(exchange, firstIds.get(edit));
      return;
    }
    context
        .replica()
        .findEdit(edit)
        .whenComplete(
            (found, error) -> {
              if (error != null) {
                exchange.sendError(error);
              } else {
                exchange.runStep(_ -> sendPage(exchange, found == null ? null : getFirstId(found)));
              }
            });
  }

  private void sendPage(Exchange exchange, @Nullable Id firstId) {
    Document document = context.replica().getDocument();
    Id rootId = document.getRootId();
    Id id = RequestIds.parseNodeId(exchange.getPathParameter(), rootId);
    String focus = exchange.getQueryParameter("focus");
    List<Id> extraNodes = new ArrayList<>();
    for (String item : splitParameter(exchange, "include")) {
      extraNodes.add(RequestIds.parseNodeId(item, rootId));
    }
    PageWriter writer =
        new PageWriter(
            document,
            focus == null ? null : RequestIds.parseNodeId(focus, rootId),
            parseWindows(exchange, rootId),
            exchange.getIntParameter("windowSize", DEFAULT_WINDOW_SIZE, 1, MAX_WINDOW_SIZE));
    context.events().addSequenceHeader(exchange);
    queries.answerQuery(
        exchange,
        writer.getView(),
        json -> {
          writer.writePage(json, id, extraNodes);
          if (firstId != null) {
            json.writeObjectFieldStart("editStart");
            json.writeStringField("source", PageWriter.formatSite(firstId.site()));
            json.writeNumberField("start", firstId.counter());
            json.writeEndObject();
          }
        },
        writer::writePresentations,
        "true".equals(exchange.getQueryParameter("inheritedWarnings"))
            ? writer::writeInheritedWarnings
            : null);
  }

  private static Map<Id, Integer> parseWindows(Exchange exchange, Id rootId) {
    Map<Id, Integer> starts = new HashMap<>();
    for (String item : splitParameter(exchange, "windows")) {
      int separatorIndex = item.indexOf(':');
      try {
        int start = Integer.parseInt(item.substring(separatorIndex + 1));
        String node = item.substring(0, Math.max(0, separatorIndex));
        starts.put(RequestIds.parseNodeId(node, rootId), start);
      } catch (NumberFormatException e) {
        throw HttpException.createBadRequest(
            "windows has " + JsonReader.quoteValue(item) + ", expected NODE:INDEX");
      }
    }
    return starts;
  }

  private static List<String> splitParameter(Exchange exchange, String name) {
    String value = exchange.getQueryParameter(name);
    return value == null || value.isEmpty() ? List.of() : List.of(value.split(","));
  }

  private static Id getFirstId(Edit edit) {
    return new Id(edit.site(), edit.firstCounter());
  }
}
