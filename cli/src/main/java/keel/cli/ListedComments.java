package keel.cli;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import keel.storage.StorageException;
import keel.storage.directory.DataDirectory;
import org.jspecify.annotations.Nullable;

/**
 * The messages that {@code keel comments} has shown of each thread, so that a resolution closes no
 * later one. A line of the file has the id of a thread and those of its messages.
 */
final class ListedComments {
  private static final String FILE_NAME = "listed-comments";
  private static final int MAX_THREAD_COUNT = 10_000;

  private final DataDirectory directory;

  /** The latest listed is last. */
  private final SequencedMap<String, List<String>> messageIdsByThread = new LinkedHashMap<>();

  ListedComments(Path dataDirectory) {
    directory = new DataDirectory(dataDirectory);
    byte[] content = directory.readSideFile(FILE_NAME);
    if (content != null) {
      for (String line : new String(content, StandardCharsets.UTF_8).lines().toList()) {
        List<String> ids = List.of(line.split(" ", -1));
        messageIdsByThread.put(ids.getFirst(), ids.subList(1, ids.size()));
      }
    }
  }

  /** Returns null if the thread has not been listed. */
  @Nullable List<String> findMessageIds(String threadId) {
    return messageIdsByThread.get(threadId);
  }

  /** {@code page} is a reply to {@code GET /comments}. */
  void savePage(JsonValues page) {
    for (String thread : page.listElements("/items", "id")) {
      messageIdsByThread.putLast(
          page.getText(thread + "/id"),
          page.listElements(thread + "/messages", "id").stream()
              .map(message -> page.getText(message + "/id"))
              .toList());
    }
    writeFile();
  }

  void saveOwnReply(String threadId, String messageId) {
    List<String> ids = messageIdsByThread.get(threadId);
    if (ids != null) {
      messageIdsByThread.put(threadId, Stream.concat(ids.stream(), Stream.of(messageId)).toList());
      writeFile();
    }
  }

  private void writeFile() {
    while (messageIdsByThread.size() > MAX_THREAD_COUNT) {
      messageIdsByThread.pollFirstEntry();
    }
    try {
      directory.writeSideFile(
          FILE_NAME,
          messageIdsByThread.entrySet().stream()
              .map(entry -> entry.getKey() + " " + String.join(" ", entry.getValue()) + "\n")
              .collect(Collectors.joining())
              .getBytes(StandardCharsets.UTF_8));
    } catch (StorageException e) {
      System.err.println("warning: cannot record the listed messages: " + e.getMessage());
    }
  }
}
