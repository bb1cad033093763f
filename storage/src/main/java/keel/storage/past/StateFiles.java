package keel.storage.past;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import keel.core.document.Document;
import keel.core.view.Header;
import keel.storage.StorageException;
import keel.storage.checkpoint.Checkpoint;
import keel.storage.disk.Disk;
import keel.storage.disk.DiskFile;
import keel.storage.file.BitErrorCorrector;
import keel.storage.file.DiskFiles;
import keel.storage.file.Failures;
import keel.storage.file.FileFormat;
import keel.storage.file.FileNames;
import keel.storage.table.RecordTable;
import keel.storage.table.TableCopier;
import keel.storage.table.TableStore;
import org.jspecify.annotations.Nullable;

/**
 * The directory of the cached states. Each state is a {@link Checkpoint} named {@code KEY.state},
 * and shares its unchanged tables with other states. Any thread reads; one writes.
 */
final class StateFiles {
  private static final String SUFFIX = ".state";
  private static final String SUSPECT_SUFFIX = ".suspect";
  private static final int COPIED_BLOCK_COUNT = 64;

  private final Disk disk;

  /** The states whose latest opening has failed. */
  private final Set<String> unusableKeys = ConcurrentHashMap.newKeySet();

  StateFiles(Disk disk) {
    this.disk = disk;
  }

  static Document openDocument(TableStore store) {
    return Document.open(store, 0, new SplittableRandom(0));
  }

  static void closeDescriptors(List<RecordTable> tables) {
    for (RecordTable table : tables) {
      table.closeDescriptor();
      table.releasePages();
    }
  }

  List<String> listKeys() throws IOException {
    return disk.listFiles().stream()
        .filter(name -> name.endsWith(SUFFIX))
        .map(name -> name.substring(0, name.length() - SUFFIX.length()))
        .toList();
  }

  /** Returns the header of a state, or null if its file is missing or damaged. */
  @Nullable Header readHeader(String key) {
    Checkpoint checkpoint = readCheckpoint(key, _ -> List.of());
    return checkpoint == null ? null : openDocument(checkpoint.store()).header;
  }

  /** Opens a state and checks all its bytes. Returns null if a file is missing or damaged. */
  @Nullable TableStore openStore(String key) {
    List<RecordTable> opened = new ArrayList<>();
    Checkpoint checkpoint = readCheckpoint(key, name -> openCheckedTable(name, opened));
    if (checkpoint == null) {
      closeDescriptors(opened);
      unusableKeys.add(key);
      return null;
    }
    unusableKeys.remove(key);
    return checkpoint.store();
  }

  /** As {@link #listKeys}, without those that {@link #openStore} has found damaged. */
  List<String> listUsableKeys() throws IOException {
    List<String> keys = new ArrayList<>(listKeys());
    unusableKeys.retainAll(keys);
    keys.removeAll(unusableKeys);
    return keys;
  }

  /** Checks all bytes of a state, and returns a message about its first damaged file, or null. */
  @Nullable String findDamage(String key) {
    List<RecordTable> opened = new ArrayList<>();
    try {
      return Failures.findDamage(
          () -> Checkpoint.read(disk, key + SUFFIX, name -> openCheckedTable(name, opened)));
    } finally {
      closeDescriptors(opened);
    }
  }

  private List<RecordTable> openCheckedTable(String name, List<RecordTable> opened)
      throws IOException {
    opened.add(RecordTable.open(disk, name));
    readTable(opened.getLast(), _ -> {});
    return List.of(opened.getLast());
  }

  /**
   * Corrects flipped bits in the tables of a state, and restores a damaged half of its own file.
   */
  void correctFiles(String key) throws IOException {
    byte[] content = readRestoredFile(key);
    if (content != null) {
      DiskFiles.replaceFile(disk, key + SUFFIX, content);
      disk.syncDirectory();
    }
    for (String name : listTableNames(key)) {
      BitErrorCorrector.correctFile(disk, name);
    }
  }

  /**
   * Copies the existing files of a damaged state as they are, so that they can be corrected there.
   */
  void copyDamagedFiles(String key, Disk target) throws IOException {
    for (String name : listFileNames(key)) {
      byte[] content = DiskFiles.readFileIfPresent(disk, name);
      if (content != null) {
        DiskFiles.writeFile(target, name, content);
      }
    }
    target.syncDirectory();
  }

  void deleteState(String key) throws IOException {
    disk.deleteFile(key + SUFFIX);
    disk.syncDirectory();
  }

  private List<String> listFileNames(String key) throws IOException {
    List<String> names = listTableNames(key);
    names.addAll(List.of(key + SUSPECT_SUFFIX, key + SUFFIX));
    return names;
  }

  private List<String> listTableNames(String key) throws IOException {
    List<String> names = new ArrayList<>();
    byte[] content = readRestoredFile(key);
    if (content != null) {
      Checkpoint.decode(
          key + SUFFIX,
          content,
          name -> {
            names.add(name);
            return List.of();
          });
    }
    return names;
  }

  /** Returns null if the file of the state {@code key} is missing, or has no intact half. */
  private byte @Nullable [] readRestoredFile(String key) throws IOException {
    byte[] content = DiskFiles.readFileIfPresent(disk, key + SUFFIX);
    return content == null ? null : FileFormat.CHECKPOINT.restoreCopy(key + SUFFIX, content);
  }

  /**
   * Returns {@code store} with a copy in this directory in place of each of {@code foreignTables}.
   * It writes only the copies that no state has yet.
   */
  TableStore copyTables(TableStore store, List<RecordTable> foreignTables, AtomicLong fileNumbers)
      throws IOException {
    List<RecordTable> tables = new ArrayList<>(store.listTables());
    int liveCount = store.liveTables().size();
    for (int index = 0; index < tables.size(); index++) {
      if (foreignTables.contains(tables.get(index))) {
        FileNames.Kind kind = index < liveCount ? FileNames.Kind.LIVE : FileNames.Kind.MEMORY;
        RecordTable stored = findCopy(tables.get(index), kind);
        tables.set(
            index, stored != null ? stored : writeCopy(tables.get(index), kind, fileNumbers));
      }
    }
    return new TableStore(
        store.header(),
        List.copyOf(tables.subList(0, liveCount)),
        List.copyOf(tables.subList(liveCount, tables.size())),
        true);
  }

  private RecordTable writeCopy(RecordTable table, FileNames.Kind kind, AtomicLong fileNumbers)
      throws IOException {
    try (TableCopier copier = new TableCopier(disk, kind, fileNumbers.incrementAndGet())) {
      readTable(table, copier::appendBytes);
      return copier.finish();
    }
  }

  /** Returns an intact table of a stored state that has the bytes of {@code table}, or null. */
  private @Nullable RecordTable findCopy(RecordTable table, FileNames.Kind kind)
      throws IOException {
    Set<String> usedNames = new HashSet<>();
    for (String key : listKeys()) {
      usedNames.addAll(listTableNames(key));
    }
    for (FileNames.Numbered file : FileNames.listNumbered(disk, kind)) {
      String name = file.toString();
      RecordTable copy = null;
      try {
        if (usedNames.contains(name) && readSize(name) == table.getSize()) {
          copy = RecordTable.open(disk, name);
          if (hasSameBytes(table, copy)) {
            return copy;
          }
        }
      } catch (IOException | StorageException e) {
        // A damaged copy is not shared. Damage of the original fails the writing of a new copy.
      }
      closeDescriptors(copy == null ? List.of() : List.of(copy));
    }
    return null;
  }

  private long readSize(String name) throws IOException {
    try (DiskFile file = disk.openFile(name, false)) {
      return file.getSize();
    }
  }

  private static boolean hasSameBytes(RecordTable first, RecordTable second) {
    int blockCount = first.file.getBlockCount();
    boolean isSame = blockCount == second.file.getBlockCount();
    for (int block = 0; isSame && block < blockCount; block += COPIED_BLOCK_COUNT) {
      int end = Math.min(blockCount, block + COPIED_BLOCK_COUNT);
      isSame = Arrays.equals(first.copyFileRange(block, end), second.copyFileRange(block, end));
    }
    return isSame;
  }

  void commitStore(String key, TableStore store) throws IOException {
    DiskFiles.replaceFile(
        disk, key + SUFFIX, new Checkpoint(store, List.of(), 0, List.of()).encode());
    disk.syncDirectory();
    unusableKeys.remove(key);
  }

  /** Returns the states that may have come from a diverged manual. An empty file marks each. */
  List<String> listSuspectKeys() throws IOException {
    List<String> names = disk.listFiles();
    return listKeys().stream().filter(key -> names.contains(key + SUSPECT_SUFFIX)).toList();
  }

  void markSuspect(String key) throws IOException {
    DiskFiles.replaceFile(disk, key + SUSPECT_SUFFIX, new byte[0]);
    disk.syncDirectory();
  }

  /** Deletes every file that none of the states {@code keptKeys} uses. */
  void deleteOtherFiles(Collection<String> keptKeys) throws IOException {
    Set<String> usedNames = new HashSet<>();
    for (String key : keptKeys) {
      usedNames.addAll(listFileNames(key));
    }
    for (String name : disk.listFiles()) {
      if (!usedNames.contains(name)) {
        DiskFiles.deleteQuietly(disk, name);
      }
    }
  }

  private @Nullable Checkpoint readCheckpoint(String key, Checkpoint.TableOpener opener) {
    try {
      return Checkpoint.read(disk, key + SUFFIX, opener);
    } catch (IOException | StorageException e) {
      return null; // The state is built again.
    }
  }

  private static void readTable(RecordTable table, Failures.IoConsumer<byte[]> consumer)
      throws IOException {
    int blockCount = table.file.getBlockCount();
    for (int block = 0; block < blockCount; block += COPIED_BLOCK_COUNT) {
      consumer.accept(table.copyFileRange(block, Math.min(blockCount, block + COPIED_BLOCK_COUNT)));
    }
  }
}
