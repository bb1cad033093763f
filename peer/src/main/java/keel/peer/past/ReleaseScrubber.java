package keel.peer.past;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArraySet;
import keel.core.Release;
import keel.storage.file.Failures;
import keel.storage.file.Quarantine;
import keel.storage.past.History;
import keel.storage.past.StateCache;

/** Repairs the stored releases of a history with a gap, across which no replay rebuilds them. */
final class ReleaseScrubber {
  private final StateCache cache;
  private final Quarantine quarantine;
  private final Set<String> notes = new CopyOnWriteArraySet<>();

  ReleaseScrubber(StateCache cache, Quarantine quarantine) {
    this.cache = cache;
    this.quarantine = quarantine;
  }

  List<String> listNotes() {
    return List.copyOf(notes);
  }

  /**
   * Runs in place of a build. States share tables, so it finds all damaged ones before it corrects
   * any.
   */
  void repairStates(History history) {
    List<String> storedKeys = cache.listKeys();
    Map<Release, String> problems = new LinkedHashMap<>();
    for (Release release : history.present().getReleases().listAll()) {
      String key = StateReader.formatKey(release);
      String problem = storedKeys.contains(key) ? cache.findDamage(key) : null;
      if (problem != null) {
        problems.put(release, problem);
      }
    }
    problems.forEach((release, problem) -> repairState(release, history, problem));
  }

  private void repairState(Release release, History history, String problem) {
    boolean isCorrected =
        cache.correctState(
            StateReader.formatKey(release),
            snapshot -> StateReader.verifyRelease(release, history, snapshot));
    String note =
        problem
            + "; release "
            + release.id()
            + (isCorrected
                ? " is corrected, without loss"
                : " needs its history from another peer, or its files from a backup");
    if (notes.add(note)) {
      System.getLogger("keel.peer").log(System.Logger.Level.WARNING, note);
      Failures.run(() -> quarantine.addNote(note));
    }
  }
}
