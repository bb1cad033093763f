package keel.peer.api.presentation;

import com.fasterxml.jackson.core.JsonGenerator;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import keel.core.DocumentView;
import keel.core.document.Document;
import keel.formats.presentation.ManualTree;
import keel.formats.presentation.Presenter;
import keel.formats.presentation.TargetIndex;
import keel.peer.api.context.ApiContext;
import keel.peer.http.Exchange;
import keel.peer.http.JsonFields;
import keel.peer.past.PastStates;
import keel.peer.past.SelectedState;
import keel.peer.past.StateSelector;
import keel.storage.Replica;
import keel.storage.past.PastState;
import org.jspecify.annotations.Nullable;

/**
 * Runs queries with a {@link Presenter}. A query starts on the event loop, where a small one costs
 * less than a snapshot. One that reads too much starts again on a worker, so it cannot delay saves.
 * A reply has {@code isIndexing} if a newer index may resolve more of its references.
 */
public final class PresentationQueries {
  /** About 1 ms of reads. */
  private static final int EVENT_LOOP_READ_LIMIT = 3000;

  private static final Function<DocumentView, TargetIndex> TARGET_INDEXER = TargetIndex::build;

  /** Writes fields of a reply. It may run twice, so it has no side effects. */
  public interface Query {
    void writeFields(JsonGenerator json, Presenter presenter) throws IOException;
  }

  private record PresentedQuery(Query query, Presenter presenter) {}

  private final Replica replica;
  private final PastStates pastStates;
  private final Executor requestWorker;
  private final BackgroundIndex<TargetIndex> targets;

  /** Owned by the event loop. */
  private final ManualTree.TypeCache types = new ManualTree.TypeCache();

  public PresentationQueries(ApiContext context) {
    replica = context.replica();
    requestWorker = context.requestWorker();
    targets = new BackgroundIndex<>(TARGET_INDEXER, context.streamWorker());
    pastStates = context.pastStates();
  }

  /** Runs {@code query} on the state that the request names. Call it on the event loop. */
  public void answerQuery(Exchange exchange, Query query) {
    StateSelector selector = StateSelector.parseState(exchange);
    if (selector instanceof StateSelector.Present) {
      answerQuery(exchange, replica.getDocument(), _ -> {}, query, null);
    } else {
      answerOnState(exchange, selector, _ -> query);
    }
  }

  /**
   * Replies with {@code loopFields}, which run once and on the event loop, and then {@code query}.
   * Both see the present state, which {@code view} shows. {@code documentQuery} follows, and also
   * sees the children that {@code view} omits.
   */
  public void answerQuery(
      Exchange exchange,
      DocumentView view,
      JsonFields loopFields,
      Query query,
      @Nullable Query documentQuery) {
    byte[] first = JsonFields.encodeObject(loopFields);
    Document document = replica.getDocument();
    try {
      List<PresentedQuery> parts = new ArrayList<>();
      parts.add(new PresentedQuery(query, createLimitedPresenter(view)));
      if (documentQuery != null) {
        parts.add(new PresentedQuery(documentQuery, createLimitedPresenter(document)));
      }
      sendReply(exchange, first, parts, document::createSnapshot);
    } catch (ManualTree.ReadLimitException e) {
      DocumentView snapshot = document.createSnapshot();
      exchange.runStepOn(
          requestWorker,
          _ -> {
            Presenter presenter = createPresenter(snapshot);
            List<PresentedQuery> parts =
                Stream.concat(Stream.of(query), Stream.ofNullable(documentQuery))
                    .map(each -> new PresentedQuery(each, presenter))
                    .toList();
            sendReply(exchange, first, parts, () -> snapshot);
          });
    }
  }

  /** Returns a presenter for the event loop, which throws instead of reading much or waiting. */
  private Presenter createLimitedPresenter(DocumentView view) {
    return new Presenter(
        new ManualTree(view, EVENT_LOOP_READ_LIMIT, types),
        () -> {
          if (targets.isAwaited(replica.getDocument())) {
            throw new ManualTree.ReadLimitException();
          }
          return targets.getValueOrDefault(TargetIndex.EMPTY);
        });
  }

  /** Runs {@code query} on a worker, on {@code snapshot}, which the caller no longer uses. */
  public void answerOnWorker(Exchange exchange, DocumentView snapshot, Query query) {
    exchange.runStepOn(
        requestWorker,
        _ ->
            sendReply(
                exchange,
                JsonFields.encodeObject(_ -> {}),
                List.of(new PresentedQuery(query, createPresenter(snapshot))),
                () -> snapshot));
  }

  /** Opens a state on a worker, and runs the query that {@code factory} returns for it. */
  public void answerOnState(
      Exchange exchange, StateSelector selector, Function<SelectedState, Query> factory) {
    pastStates.runQuery(
        exchange,
        history -> {
          SelectedState state = pastStates.openState(selector, history);
          exchange.sendJson(json -> factory.apply(state).writeFields(json, createPresenter(state)));
        });
  }

  /** Returns a presenter for a worker thread, which may wait for the first index. */
  public Presenter createPresenter(SelectedState state) {
    return new Presenter(new ManualTree(state.snapshot()), () -> getTargets(state));
  }

  /** Returns a presenter for a worker thread, which may wait for the first index. */
  public Presenter createPresenter(DocumentView snapshot) {
    return new Presenter(new ManualTree(snapshot), () -> getPresentTargets(snapshot));
  }

  /** Blocks while the index of an earlier state is built. */
  public TargetIndex getTargets(SelectedState state) {
    PastState source = state.source();
    return source == null ? getPresentTargets(state.snapshot()) : source.getIndex(TARGET_INDEXER);
  }

  /** As {@link #getTargets}, but never outdated, so it may block while the manual is walked. */
  public TargetIndex getCurrentTargets(SelectedState state) {
    return state.source() == null ? targets.buildValue(state.snapshot()) : getTargets(state);
  }

  private TargetIndex getPresentTargets(DocumentView snapshot) {
    if (targets.isAwaited(snapshot)) {
      targets.buildValue(snapshot);
    }
    return targets.getValueOrDefault(TargetIndex.EMPTY);
  }

  private void sendReply(
      Exchange exchange,
      byte[] firstObject,
      List<PresentedQuery> parts,
      Supplier<DocumentView> snapshot) {
    byte[] secondObject =
        JsonFields.encodeObject(
            json -> {
              boolean isIndexing = false;
              for (PresentedQuery part : parts) {
                part.query.writeFields(json, part.presenter);
                isIndexing |=
                    part.presenter.hasMissedTarget()
                        && targets.isOutdated(part.presenter.tree.getDocument());
              }
              if (isIndexing) {
                json.writeBooleanField("isIndexing", true);
                targets.scheduleBuild(snapshot);
              }
            });
    exchange.sendContent(
        HttpResponseStatus.OK, "application/json", mergeObjects(firstObject, secondObject));
  }

  /** Returns one JSON object with the fields of two. */
  private static byte[] mergeObjects(byte[] first, byte[] second) {
    if (first.length == "{}".length()) {
      return second;
    }
    byte[] merged = Arrays.copyOf(first, first.length + second.length - 1);
    merged[first.length - 1] = ',';
    System.arraycopy(second, 1, merged, first.length, second.length - 1);
    return merged;
  }
}
