package keel.formats;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.regex.Pattern;
import keel.core.NodeContent;
import keel.formats.importer.ImportException;
import keel.formats.json.Json;
import keel.formats.jsonl.JsonLinesImporter;
import keel.formats.jsonl.NodeJson;

/**
 * Hands parsed subtrees to a running peer through a JSON Lines file in its data directory. A
 * request body would be limited in size, and a peer that read the sources itself would let any
 * client read any file. The subtrees are the children of the file's first line.
 */
public final class StagedImport {
  public static final Pattern FILE_NAME = Pattern.compile("import-[0-9]{1,20}\\.jsonl");

  /** The format's name and version. */
  private static final String ROOT_TYPE = "keel-staged-import-1";

  /** Beyond the content, since a lock on Windows also blocks reads. */
  private static final long LOCK_POSITION = Long.MAX_VALUE - 1;

  private record PendingNode(NodeContent content, int parentKey) {}

  private StagedImport() {}

  /** Returns a new file that only its owner can read; the caller deletes it. */
  public static Path createFile(Path dataDirectory) throws IOException {
    return Files.createTempFile(dataDirectory, "import-", ".jsonl");
  }

  /** Exempts {@code file} from {@link #deleteUnlockedFile} until the result is closed. */
  public static Closeable lockFile(Path file) throws IOException {
    FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE);
    try {
      channel.lock(LOCK_POSITION, 1, false);
      return channel;
    } catch (IOException e) {
      channel.close();
      throw e;
    }
  }

  /** Deletes {@code file} unless another process has locked it; returns whether it is absent. */
  public static boolean deleteUnlockedFile(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      if (channel.tryLock(LOCK_POSITION, 1, false) == null) {
        return false;
      }
    } catch (NoSuchFileException e) {
      return true;
    }
    Files.deleteIfExists(file);
    return true;
  }

  public static void writeSubtrees(Path file, List<NodeContent> subtrees) throws IOException {
    try (OutputStream output = Files.newOutputStream(file);
        JsonGenerator json = Json.createGenerator(output)) {
      json.writeRaw("{\"key\":0,\"parent\":null,\"type\":\"" + ROOT_TYPE + "\"}\n");
      Deque<PendingNode> pending = new ArrayDeque<>();
      subtrees.forEach(subtree -> pending.add(new PendingNode(subtree, 0)));
      for (int key = 1; !pending.isEmpty(); key++) {
        PendingNode node = pending.pop();
        json.writeStartObject();
        json.writeNumberField("key", key);
        json.writeNumberField("parent", node.parentKey);
        json.writeStringField("type", node.content.type());
        json.writeStringField("label", node.content.label());
        json.writeStringField("text", node.content.text());
        NodeJson.writeAttributes(json, node.content.attributes());
        NodeJson.writeMarks(json, node.content.marks());
        json.writeEndObject();
        json.writeRaw('\n');
        for (NodeContent child : node.content.children().reversed()) {
          pending.push(new PendingNode(child, key));
        }
      }
    }
  }

  public static List<NodeContent> readSubtrees(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      NodeContent root = JsonLinesImporter.readManual(file, input).root();
      if (!root.type().equals(ROOT_TYPE) || root.children().isEmpty()) {
        throw new ImportException(
            file,
            1,
            "the root has the type " + root.type() + ", expected " + ROOT_TYPE + " with children");
      }
      return root.children();
    }
  }
}
