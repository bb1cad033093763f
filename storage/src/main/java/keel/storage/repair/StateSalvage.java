package keel.storage.repair;

import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import keel.core.document.Document;
import keel.storage.composition.CompositionCodec;
import keel.storage.disk.Disk;
import keel.storage.file.Failures;
import keel.storage.file.Quarantine;
import keel.storage.segment.SiteRanges;
import keel.storage.table.TableStore;

/** Salvages the edits that exist only in tables which a repair is about to set aside. */
record StateSalvage(Disk disk, UUID manualId) {
  /**
   * Writes the state of {@code store}, which a replica merges only if it lacks some of {@code
   * required}. Writes nothing if the state is incomplete.
   */
  void writeState(TableStore store, SiteRanges required) throws IOException {
    Document state = Document.open(store, 0, new SplittableRandom(0));
    if (required.isEmpty() || !state.isComplete()) {
      return;
    }
    String problem =
        Failures.findDamage(
            () -> {
              byte[] composition =
                  CompositionCodec.compress(state.createSnapshot().composeState()).bytes();
              new SalvageFile(
                      manualId, List.of(), List.of(new SalvageFile.Barrier(required, composition)))
                  .write(disk);
            });
    if (problem != null) {
      new Quarantine(disk).addNote(problem + "; its edits are lost unless another peer has them");
    }
  }
}
