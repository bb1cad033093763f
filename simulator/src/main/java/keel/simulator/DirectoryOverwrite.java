package keel.simulator;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import keel.simulateddisk.MemoryDisk;
import keel.storage.directory.DataDirectory;

/** Copies old files over the directory of a stopped peer, and records what that destroys. */
record DirectoryOverwrite(Simulation simulation, Machine machine) {
  void copyFiles(MemoryDisk source, List<String> names) {
    simulation.trace(machine, "gets " + names + " over " + machine.disk.listFiles());
    int deviceId = Objects.requireNonNull(new DataDirectory(source).readManifest()).deviceId();
    Map<String, String> logs = new TreeMap<>();
    for (String name : machine.disk.listFiles()) {
      if (name.matches("\\d+-0\\.wal")) {
        logs.put(name, machine.readFile(name));
      }
    }
    machine.replaceFilesByCopies(); // The system has written its cache meanwhile.
    machine.copyFilesFrom(source, names);
    DiskRecord disk = machine.diskRecord;
    disk.hasMixedCopies = true;
    disk.lacksRedundancy = true;

    boolean isRecordDestroyed = false;
    for (Map.Entry<String, String> log : logs.entrySet()) {
      // A log whose predecessor has lost an unmirrored record is exactly what a power loss leaves.
      disk.mayHaveTornWrite |= isRecordDestroyed;
      String name = log.getKey();
      String current = machine.readFile(name);
      // Nothing else shows that the predecessors of a log's received edits were ever stored.
      boolean isUsable =
          LogRecord.parseLog(name, current, deviceId).stream()
              .anyMatch(record -> record.isSyncMarker() || record.isLocalEdit());
      for (LogRecord record : LogRecord.parseLog(name, log.getValue(), deviceId)) {
        isRecordDestroyed |=
            !record.isSyncMarker()
                && !((isUsable || !disk.mayLackMirroredRecords)
                    && current.startsWith(record.content(), record.offset()))
                && !machine.isMirrored(name, record.offset(), record.content());
      }
    }
    // Such a record follows the last acknowledged edit, so it excuses only a repair note.
    disk.hasOverwrittenUnmirroredRecord |= disk.mayLackMirroredRecords && isRecordDestroyed;
  }
}
