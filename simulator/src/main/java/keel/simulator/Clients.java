package keel.simulator;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.random.RandomGenerator;
import keel.core.Edit;
import keel.core.Id;
import keel.core.InvalidOperationException;
import keel.core.Operation;
import keel.core.document.Document;
import keel.simulator.LocalEditChecker.EditEffects;
import keel.storage.EditReceipt;
import keel.storage.Replica;
import keel.storage.StorageException;
import keel.storage.checkpoint.ReplyIndex;
import org.jspecify.annotations.Nullable;

/** Submits and retries edits, records them in the {@link Ledger}, and checks each reply. */
final class Clients {
  private static final class Request {
    final String key;
    final Operation operation;
    final Machine machine;
    final int deviceId;

    /** The directory that got the latest attempt. */
    DiskRecord disk;

    @Nullable EditReceipt receipt;

    Request(String key, Operation operation, Machine machine, int deviceId) {
      this.deviceId = deviceId;
      this.key = key;
      this.operation = operation;
      this.machine = machine;
      this.disk = machine.diskRecord;
    }
  }

  private final Simulation simulation;
  private final RandomGenerator random;
  private final OperationGenerator generator;
  private final LocalEditChecker localEditChecker = new LocalEditChecker();
  private int requestCount;

  Clients(Simulation simulation) {
    this.simulation = simulation;
    this.random = simulation.random.split();
    this.generator = OperationGenerator.createWithSurrogatePairs(random);
  }

  /** Edits on a random machine. A move is often opposed, at the same instant, on another. */
  void makeEdit() {
    runOnPeer(
        generator.pickElement(simulation.machines),
        (peer, document, tree) -> {
          Operation operation =
              random.nextInt(150) == 0
                  ? generator.createLargeInsert(tree)
                  : generator.createOperation(document, tree, listUndoableEdits(peer, document));
          submitFirst(peer, operation);
          if (operation instanceof Operation.Move move && random.nextBoolean()) {
            opposeMove(move);
          }
        });
  }

  /** An edit of an earlier process needs its stored reply, or the history. */
  private List<Id> listUndoableEdits(SimulatedPeer peer, Document document) {
    DiskRecord disk = peer.machine.diskRecord;
    List<Id> edits = new ArrayList<>(peer.ownEdits);
    if (Objects.requireNonNull(peer.replica).hasHistory()) {
      simulation.ledger.listRecords(Objects.requireNonNull(peer.observation).edits()).stream()
          .map(EditRecord::edit)
          .filter(
              edit ->
                  edit.getRequestHash() > 0
                      && document.isSiteOfDevice(edit.site(), getDeviceId(peer)))
          .forEach(edit -> edits.add(edit.getId()));
    }
    if (!disk.hasDamagedReplies) {
      disk.acknowledgedEdits.stream().filter(document.getVersion()::contains).forEach(edits::add);
    }
    return edits;
  }

  private interface PeerAction {
    void run(SimulatedPeer peer, Document document, TreeView tree);
  }

  private void runOnPeer(Machine machine, PeerAction action) {
    SimulatedPeer peer = machine.peer;
    if (peer != null) {
      peer.execute(
          () -> {
            if (peer.replica != null && peer.observation != null && !peer.isClosing()) {
              Document document = peer.replica.getDocument();
              TreeView tree = peer.observation.tree();
              // A read that meets damage must not come between an edit and its record.
              if (peer.machine.diskRecord.flippedBitCount == 0
                  || peer.callUnlessDamaged(() -> TreeView.read(document)) != null) {
                peer.callUnlessDamaged(
                    () -> {
                      action.run(peer, document, tree);
                      return true;
                    });
              }
            }
          });
    }
  }

  /** Closes a cycle with {@code move}, or deletes its target or an ancestor of its node. */
  private void opposeMove(Operation.Move move) {
    runOnPeer(
        generator.pickElement(simulation.machines),
        (peer, document, tree) -> {
          Id victim = random.nextBoolean() ? move.parent() : tree.findParent(move.node());
          Operation operation =
              random.nextBoolean() || victim == null || tree.findParent(victim) == null
                  ? generator.createMove(
                      document, tree, /* node= */ move.parent(), /* parent= */ move.node())
                  : new Operation.Delete(victim);
          if (operation != null) {
            submitFirst(peer, operation);
          }
        });
  }

  private void submitFirst(SimulatedPeer peer, Operation operation) {
    Request request =
        new Request("key-" + requestCount++, operation, peer.machine, getDeviceId(peer));
    submitRequest(peer, request, false);
    int retryMillis = random.nextBoolean() ? 1 + random.nextInt(3) : 1 + random.nextInt(4000);
    boolean isDuplicated = random.nextInt(6) == 0;
    simulation.scheduleWhileFaulty(
        retryMillis,
        () -> {
          if (isDuplicated
              || request.receipt == null
              || !request.disk.equals(request.machine.diskRecord)) {
            runOnPeer(request.machine, (current, _, _) -> retryRequest(current, request));
          }
        });
  }

  private void retryRequest(SimulatedPeer peer, Request request) {
    // Keys belong to a device, and so also to an old copy of its directory.
    DiskRecord disk = peer.machine.diskRecord;
    if (request.deviceId == getDeviceId(peer)) {
      boolean mayHaveLostKey =
          (disk.mayHaveLostLogRecord() || disk.hasDamagedSoleMirror)
              && request.receipt != null
              && simulation.ledger.getRecord(request.receipt.edit()).index()
                  < disk.editCountAtLastFlip;
      if (!request.disk.equals(disk) || mayHaveLostKey) {
        request.disk = disk;
        request.receipt = null;
      }
      submitRequest(peer, request, true);
    }
  }

  private static int getDeviceId(SimulatedPeer peer) {
    return Objects.requireNonNull(peer.replica).getManifest().deviceId();
  }

  private void submitRequest(SimulatedPeer peer, Request request, boolean isRetry) {
    Replica replica = Objects.requireNonNull(peer.replica);
    SafetyChecker.Observation before = Objects.requireNonNull(peer.observation);
    List<Edit> applied = new ArrayList<>();
    replica.getDocument().setChangeListener((edit, _) -> applied.add(edit));
    peer.isClientSubmitting = true;
    CompletableFuture<EditReceipt> reply =
        replica.submitEdit("", List.of(request.operation), request.key);
    peer.isClientSubmitting = false;
    // A listener, as an open editor sets it, makes the document integrate edit by edit.
    replica.getDocument().setChangeListener(peer.machine.index % 2 == 0 ? null : (_, _) -> {});
    if (!applied.isEmpty()) {
      recordEdit(peer, request, applied.getFirst(), before);
    } else if (!reply.isCompletedExceptionally()) {
      peer.deferredRecorders.put(
          new ReplyIndex(List.of(request.deviceId)).hashKey(request.key),
          edit -> recordEdit(peer, request, edit, Objects.requireNonNull(peer.lastObservation)));
      simulation.countBranch(
          request.receipt == null
              ? Branch.RETRY_OF_UNACKNOWLEDGED_EDIT
              : Branch.RETRY_GOT_FIRST_RECEIPT);
    }
    var _ =
        reply.whenComplete(
            (receipt, refusal) -> {
              if (refusal == null) {
                acceptReceipt(request, receipt);
              } else if (!isRefusalAllowed(peer, request, isRetry, refusal)) {
                simulation.reportViolation(
                    "P5", request.operation + " was refused: " + refusal, refusal);
              }
            });
  }

  private void recordEdit(
      SimulatedPeer peer, Request request, Edit edit, SafetyChecker.Observation before) {
    Replica replica = Objects.requireNonNull(peer.replica);
    TreeView after = peer.callUnlessDamaged(() -> TreeView.read(replica.getDocument()));
    if (after == null) {
      // The edit is logged, but its effect is unknown, so it may have removed any node.
      Set<Id> nodes = before.tree().nodesById().keySet();
      addRecord(peer, request, edit, before, new EditEffects(List.of(), List.of(), nodes));
      return;
    }
    EditEffects effects =
        localEditChecker.checkEdit(
            edit, request.operation, before.tree(), after, simulation.ledger);
    switch (request.operation) {
      case Operation.Undo undo ->
          simulation.countBranch(
              peer.ownEdits.contains(undo.edit())
                  ? Branch.UNDO_APPLIED
                  : Branch.UNDO_AFTER_RESTART);
      case Operation.Dismiss _ -> simulation.countBranch(Branch.CONFLICT_DISMISSED);
      default -> {}
    }
    addRecord(peer, request, edit, before, effects);
    peer.acceptTree(after);
  }

  private void addRecord(
      SimulatedPeer peer,
      Request request,
      Edit edit,
      SafetyChecker.Observation before,
      EditEffects effects) {
    int index = simulation.ledger.getEditCount();
    if (simulation.isTracing()) {
      String text = request.operation.toString();
      simulation.trace(
          peer.machine,
          "makes edit %d (%s, %s): %.200s".formatted(index, edit.getId(), request.key, text));
    }
    simulation.ledger.addRecord(
        new EditRecord(
            index,
            edit,
            request.key,
            request.disk,
            before.edits(),
            effects.created(),
            effects.moved(),
            effects.removed(),
            before.tree(),
            request.operation instanceof Operation.Undo undo ? undo.edit() : null));
    peer.ownEdits.add(edit.getId());
  }

  private void acceptReceipt(Request request, EditReceipt receipt) {
    EditRecord record = simulation.ledger.getRecord(receipt.edit());
    request.disk.addPromise(record);
    if (record.disk().equals(request.disk)) {
      request.disk.acknowledgedEdits.add(receipt.edit());
    }
    if (!record.key().equals(request.key)
        || (request.receipt != null && !request.receipt.equals(receipt))) {
      simulation.reportViolation("P1", request.key + " got " + request.receipt + " and " + receipt);
    }
    request.receipt = receipt;
  }

  private boolean isRefusalAllowed(
      SimulatedPeer peer, Request request, boolean isRetry, Throwable refusal) {
    return switch (refusal instanceof CompletionException
        ? Objects.requireNonNull(refusal.getCause())
        : refusal) {
      // The state may have changed since the operation was drawn.
      case InvalidOperationException _ -> isRetry && request.receipt == null;
      case StorageException failure -> {
        if (failure.getCode() == StorageException.Code.DISK_FULL) {
          simulation.countBranch(Branch.EDIT_REFUSED_ON_FULL_DISK);
        }
        boolean isInterruptedUndo =
            request.operation instanceof Operation.Undo
                && peer.isClosing()
                && failure.getCode() == StorageException.Code.CLOSED;
        yield peer.machine.hasDiskFault || peer.isInjectedDamage(failure) || isInterruptedUndo;
      }
      default -> false;
    };
  }
}
