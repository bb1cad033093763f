package keel.storage.file;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import keel.storage.disk.Disk;

/**
 * Keeps damaged files aside as {@code damaged-N-NAME}, and the notes about them in {@code
 * repairs.txt}, one a line. Nothing reads the former, and the user may delete both.
 */
public record Quarantine(Disk disk) {
  public static final String NOTES = "repairs.txt";
  public static final Pattern COPY_NAME_PATTERN = Pattern.compile("damaged-\\d+-.+");

  public List<String> readNotes() throws IOException {
    byte[] text = DiskFiles.readFileIfPresent(disk, NOTES);
    return text == null ? List.of() : new String(text, StandardCharsets.UTF_8).lines().toList();
  }

  /** Adds a note durably. Call it before the remedy, so that a crash hides nothing. */
  public void addNote(String note) throws IOException {
    List<String> notes = new ArrayList<>(readNotes());
    if (!notes.contains(note)) {
      notes.add(note);
      String text = String.join("\n", notes) + "\n";
      DiskFiles.replaceFile(disk, NOTES, text.getBytes(StandardCharsets.UTF_8));
      disk.syncDirectory();
    }
  }

  /** Renames those of the files that exist, durably. */
  public void moveFiles(List<String> names) throws IOException {
    List<String> existing = disk.listFiles();
    for (String name : names) {
      if (existing.contains(name)) {
        disk.renameFile(name, findFreeName(name, existing));
      }
    }
    disk.syncDirectory();
  }

  /** Copies a file durably, and returns the name of the copy. */
  public String copyFile(String name) throws IOException {
    String copyName = findFreeName(name, disk.listFiles());
    DiskFiles.writeFile(disk, copyName, DiskFiles.readFile(disk, name));
    disk.syncDirectory();
    return copyName;
  }

  private static String findFreeName(String name, List<String> existing) {
    int number = 1;
    while (existing.contains("damaged-" + number + "-" + name)) {
      number++;
    }
    return "damaged-" + number + "-" + name;
  }
}
