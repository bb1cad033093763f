package keel.simulator;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import keel.storage.checkpoint.TableMirrors;
import keel.storage.disk.DiskFile;
import keel.storage.file.DiskFiles;

/**
 * Flips one stored bit or makes its sector unreadable, and records which promises that may void.
 */
record BitFlip(Simulation simulation, Machine machine, RandomGenerator random) {

  void damageFile() {
    List<String> names = new ArrayList<>(machine.disk.listFiles());
    names.removeIf(name -> name.startsWith("damaged-") || name.equals("repairs.txt"));
    if (machine.diskRecord.flippedBitCount > 0) {
      // Without either copy of the secret, a peer can only stop with an error.
      names.removeIf(name -> name.startsWith("manifest"));
    }
    if (random.nextInt(3) == 0) {
      names.removeIf(name -> !name.endsWith(".wal"));
    }
    boolean destroysTable =
        random.nextInt(4) == 0 && names.stream().anyMatch(TableMirrors::isSpareName);
    if (destroysTable) {
      names.removeIf(name -> !TableMirrors.isSpareName(name));
    }
    if (names.isEmpty()) {
      return;
    }
    String name = names.get(random.nextInt(names.size()));
    try (DiskFile file = machine.disk.openFile(name, false)) {
      byte[] bytes = DiskFiles.readRange(file, 0, (int) file.getSize());
      int usedBytes = bytes.length;
      while (usedBytes > 0 && bytes[usedBytes - 1] == 0) {
        usedBytes--;
      }
      if (usedBytes > 0) {
        int offset = random.nextInt(usedBytes);
        simulation.trace(machine, "gets a flipped bit at offset " + offset + " of " + name);
        recordDamage(name);
        if (!destroysTable && random.nextInt(4) > 0) {
          machine.disk.flipBit(name, offset * 8L + random.nextInt(8));
        } else {
          machine.diskRecord.hasUnreadableSector = true;
          machine.disk.makeUnreadable(name, offset);
          if (destroysTable && machine.disk.listFiles().contains(TableMirrors.getTableName(name))) {
            recordDamage(TableMirrors.getTableName(name));
            machine.disk.makeUnreadable(TableMirrors.getTableName(name), offset);
          }
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** One bit may cost replies. A second in another copy of the same data may cost anything. */
  private void recordDamage(String name) {
    DiskRecord disk = machine.diskRecord;
    disk.hasDamagedReplies |= name.endsWith(".replies");
    disk.hasDamagedSoleMirror |= disk.lacksRedundancy && name.endsWith(".mirror");
    disk.flippedBitCount++;
    disk.editCountAtLastFlip = simulation.ledger.getEditCount();
    if (disk.damagedFiles.stream().anyMatch(earlier -> getStem(earlier).equals(getStem(name)))
        || (disk.lacksRedundancy && name.matches(".*\\.(mirror|checkpoint)"))) {
      disk.damaged.set(0, simulation.ledger.getEditCount());
      disk.hasDamagedReplies = true;
    }
    disk.damagedFiles.add(name);
  }

  /** Returns what the names of a file and of its second copy have in common. */
  private static String getStem(String name) {
    if (TableMirrors.isSpareName(name)) {
      return name; // TableLoss excuses less for both copies of a table.
    }
    return name.endsWith("checkpoint") ? "checkpoint" : name.replaceFirst("\\..*", "");
  }
}
