package keel.storage.repair;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import keel.core.ArchiveUnavailableException;
import keel.core.Attribution;
import keel.core.Edit;
import keel.core.Id;
import keel.core.InvalidOperationException;
import keel.core.MalformedDataException;
import keel.core.Operation;
import keel.core.TreeChange;
import keel.core.Version;
import keel.core.codec.EditEncoder;
import keel.core.document.Document;
import keel.core.state.EntryKind;
import keel.core.state.PackedIds;
import keel.core.state.SiteTable;
import keel.storage.EditReceipt;
import keel.storage.Replica;
import keel.storage.segment.NamedIds;
import org.jspecify.annotations.Nullable;

/**
 * Saves the edits that follow a lost edit of their own site again, as new edits. A version has one
 * counter for each site, so only a scratch document, in which empty edits fill the gaps, can hold
 * the originals. Used once, on the owner thread. See
 * journal/bugs/salvage-stops-at-gap-of-own-site.md.
 */
public final class EditResaver {
  /** A copy of the visible changes would lack these. */
  private static final Set<EntryKind> UNCOPIED_KINDS =
      EnumSet.of(
          EntryKind.STATEMENT,
          EntryKind.RELEASE,
          EntryKind.DISMISSAL,
          EntryKind.CHOICE,
          EntryKind.REPETITION);

  private static final Pattern ID_PATTERN = Pattern.compile("[0-9a-z]{8,13}-[0-9a-z]{1,6}");

  private final Replica replica;
  private final Document scratch;
  private final Version startVersion;
  private final NamedIds namedIds = new NamedIds();
  private final Map<Id, Id> copiesByNode = new HashMap<>();
  private final List<TreeChange> changes = new ArrayList<>();
  private final List<ResavedEdit> records = new ArrayList<>();

  /** The first counter of each original in {@link #scratch}, by its id. */
  private final TreeMap<Id, Integer> firstCountersByEdit = new TreeMap<>();

  private boolean isStopped;

  public EditResaver(Replica replica) {
    this.replica = replica;
    startVersion = replica.getDocument().copyVersion();
    scratch = Document.copyOf(replica.getDocument().createSnapshot(), new SplittableRandom(0));
    scratch.setChangeListener((_, executed) -> changes.addAll(executed));
  }

  /**
   * Skips each edit that names what a lost or skipped one wrote, and stops at a deletion or at an
   * edit that has no exact copy. The result is for {@link WaitingEdits#removeResavedEdits}.
   */
  public CompletableFuture<List<ResavedEdit>> resaveEdits(List<Edit> edits) {
    CompletableFuture<Void> done = CompletableFuture.completedFuture(null);
    for (Edit edit : edits) {
      done = done.thenCompose(_ -> resaveEdit(edit));
    }
    return done.thenApply(_ -> records);
  }

  private CompletableFuture<Void> resaveEdit(Edit edit) {
    String key = "resaved-" + edit.getId();
    CompletableFuture<EditReceipt> earlier = replica.findReceipt(key);
    if (earlier != null) { // An interrupted command has saved it.
      return earlier.thenAccept(
          receipt ->
              records.add(
                  new ResavedEdit(
                      edit.getId(),
                      receipt.edit(),
                      receipt.created().stream().findFirst().orElse(scratch.getRootId()))));
    }
    EditTranslator translator = new EditTranslator(scratch, replica.getDocument(), copiesByNode);
    List<Operation> operations = isStopped ? null : planCopy(edit, translator);
    if (operations == null) {
      return CompletableFuture.completedFuture(null);
    }
    // Only a peer can verify an author, at the time of the edit.
    return replica
        .submitEdit(Attribution.encodeUnverified(edit.getAttribution().name()), operations, key)
        .thenAccept(receipt -> recordCopy(edit, translator, receipt));
  }

  private @Nullable List<Operation> planCopy(Edit edit, EditTranslator translator) {
    List<Id> named = namedIds.listAllIds(edit);
    Set<EntryKind> kinds = namedIds.getInsertedKinds();
    if (kinds.contains(EntryKind.DELETE)) {
      isStopped = true;
      return null;
    }
    if (edit.firstCounter() <= scratch.getVersion().getCounter(edit.site())
        || kinds.stream().anyMatch(UNCOPIED_KINDS::contains)
        || !named.stream().allMatch(id -> isInEdit(id, edit) || isAvailable(id))
        || hasIdOfAbsentNode(edit)) {
      return null;
    }
    List<Operation> operations = null;
    try {
      fillGapBefore(edit);
      changes.clear();
      scratch.integrate(List.of(edit));
      firstCountersByEdit.put(edit.getId(), edit.firstCounter());
      // A copy would replace what has been saved since the repair, and hide that conflict.
      if (Document.listEditedNodes(edit).stream().allMatch(this::hasNoConflict)) {
        operations =
            translator.translateChanges(changes, Set.copyOf(Document.listCreatedNodes(edit)));
      }
    } catch (ArchiveUnavailableException | InvalidOperationException | MalformedDataException e) {
      // The edit stays listed.
    }
    isStopped =
        operations == null || !translator.changedNodes.stream().allMatch(this::hasNoConflict);
    return isStopped ? null : operations;
  }

  private boolean hasNoConflict(Id node) {
    return scratch.getConflicts(node).isEmpty();
  }

  private static boolean isInEdit(Id id, Edit edit) {
    return id.site() == edit.site() && id.counter() >= edit.firstCounter();
  }

  private boolean isAvailable(Id id) {
    Map.Entry<Id, Integer> original = firstCountersByEdit.ceilingEntry(id);
    return startVersion.contains(id)
        || (original != null
            && original.getKey().site() == id.site()
            && original.getValue() <= id.counter());
  }

  /** A reference in an attribute would name the original of its target, and not the copy. */
  private boolean hasIdOfAbsentNode(Edit edit) {
    return ID_PATTERN
        .matcher(new String(edit.bytes(), StandardCharsets.ISO_8859_1))
        .results()
        .anyMatch(match -> isAbsentId(match.group(), edit));
  }

  /** The byte before the id is its length, which can look like a digit. */
  private boolean isAbsentId(String text, Edit edit) {
    for (int start = 0; start < text.indexOf('-'); start++) {
      Id id = Id.parse(text.substring(start));
      if (id != null
          && (id.site() == edit.site() || scratch.getVersion().getCounter(id.site()) > 0)
          && !startVersion.contains(id)) {
        return true;
      }
    }
    return false;
  }

  private void fillGapBefore(Edit edit) {
    int firstCounter = scratch.getVersion().getCounter(edit.site()) + 1;
    if (firstCounter < edit.firstCounter()) {
      SiteTable sites = new SiteTable();
      long firstId = PackedIds.pack(sites.defineSite(edit.site(), 0, 1), firstCounter);
      scratch.integrate(
          List.of(
              new EditEncoder(sites, firstId, edit.timestamp() - 1)
                  .finish(edit.firstCounter() - 1, edit.wallClockMillis(), "")));
    }
  }

  private void recordCopy(Edit edit, EditTranslator translator, EditReceipt receipt) {
    for (int index = 0; index < receipt.created().size(); index++) {
      copiesByNode.put(translator.createdNodes.get(index), receipt.created().get(index));
    }
    for (Id node : translator.changedNodes) {
      records.add(
          new ResavedEdit(
              edit.getId(),
              receipt.edit(),
              Objects.requireNonNullElse(copiesByNode.get(node), node)));
    }
  }
}
