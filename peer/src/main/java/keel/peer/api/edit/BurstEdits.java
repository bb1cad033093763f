package keel.peer.api.edit;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import keel.core.Id;
import keel.core.Operation;
import keel.core.document.Document;
import keel.core.document.TextProvenance;
import keel.core.view.CachingView;
import keel.peer.api.context.ApiContext;
import keel.peer.http.Exchange;
import keel.peer.http.HttpException;
import keel.peer.sync.TypingBursts;
import keel.storage.EditReceipt;

/** Reports the edits that have the header {@code Keel-Burst} to the {@link TypingBursts}. */
public final class BurstEdits {
  /** A burst holds at most this many of the nodes that one request names or creates. */
  public static final int MAX_NODE_COUNT = 16;

  private static final int MAX_ID_LENGTH = 64;

  private BurstEdits() {}

  public static String checkBurstId(String id) {
    if (id.isEmpty() || id.length() > MAX_ID_LENGTH) {
      throw HttpException.createBadRequest(
          "the burst id has length %d, expected 1 to %d".formatted(id.length(), MAX_ID_LENGTH));
    }
    return id;
  }

  /** Returns the ids of which an edit names one if it changes the text of one of {@code nodes}. */
  public static Set<Id> listTextIds(Document document, Collection<Id> nodes) {
    TextProvenance provenance = new TextProvenance(new CachingView(document));
    Set<Id> ids = new HashSet<>();
    for (Id node : nodes) {
      if (document.getVersion().contains(node) && ids.add(node)) {
        ids.addAll(provenance.listRelatedTextNodes(node));
        provenance
            .listCharacterRuns(document.findTextHost(node))
            .forEach(run -> ids.add(run.family()));
      }
    }
    return ids;
  }

  static CompletableFuture<EditReceipt> saveEdit(
      ApiContext context,
      Exchange exchange,
      List<Operation> operations,
      Function<List<Operation>, CompletableFuture<EditReceipt>> saver) {
    String id = exchange.getHeader("keel-burst");
    if (id == null) {
      return saver.apply(operations);
    }
    boolean isWordUnfinished = "unfinished".equals(exchange.getHeader("keel-word"));
    Document document = context.replica().getDocument();
    TypingBursts bursts = context.network().getTypingBursts();
    List<Id> nodes =
        operations.stream()
            .flatMap(operation -> listTextNodes(operation).stream())
            .distinct()
            .limit(MAX_NODE_COUNT)
            .toList();
    List<Operation> submitted = omitCurrentRevision(document, operations);
    bursts.beginEdit(checkBurstId(id), listTextIds(document, nodes), isWordUnfinished);
    return saver
        .apply(submitted)
        .whenComplete(
            (receipt, error) -> {
              if (error == null) {
                List<Id> created = receipt.created().stream().limit(MAX_NODE_COUNT).toList();
                bursts.finishEdit(id, Set.copyOf(created), isWordUnfinished);
              }
            });
  }

  private static List<Id> listTextNodes(Operation operation) {
    return switch (operation) {
      case Operation.Splice splice -> List.of(splice.node());
      case Operation.SplitText split -> List.of(split.node());
      case Operation.JoinText join -> List.of(join.node(), join.target());
      default -> List.of();
    };
  }

  /**
   * A first key with a revision would continue one side of a recent conflict. Colleagues' words are
   * finished, so it stores their merge instead, and its cursor matters only if that text changes.
   */
  private static List<Operation> omitCurrentRevision(
      Document document, List<Operation> operations) {
    if (operations.stream().filter(each -> !(each instanceof Operation.Base)).count() != 1
        || !(operations.getFirst() instanceof Operation.Splice splice)
        || !document.getVersion().contains(splice.node())
        || !document.getRevision(splice.node()).equals(splice.revision())) {
      return operations;
    }
    List<Operation> result = new ArrayList<>(operations);
    result.set(
        0,
        new Operation.Splice(
            splice.node(),
            splice.offset(),
            splice.deleteCount(),
            splice.insert(),
            null,
            splice.cursor(),
            splice.marks(),
            splice.insertedMarks()));
    return result;
  }
}
