package keel.core.document;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;
import keel.core.Blob;
import keel.core.Edit;
import keel.core.Mark;
import keel.core.NodeStore;
import keel.core.codec.EditDecoder;
import keel.core.composition.StepComposer;
import keel.core.state.Entry;
import keel.core.state.Node;
import keel.core.state.SiteTable;

/**
 * Finds the blobs that a state names, by a scan of its records, so that no merge maintains an
 * index. A hash is a run of 64 hexadecimal digits, so the scan tests about one byte in 64, and
 * decodes only the records that have such a run. See journal/pictures.md.
 */
public final class BlobReferences implements NodeStore.RecordVisitor {
  /** A hash in the XML of an inline object, which is escaped once more in each enclosing object. */
  private static final Pattern NESTED_HASH =
      Pattern.compile(
          "\\s" + Blob.ATTRIBUTE + "\\s*=\\s*(?:[\"']|&(?:amp;)*quot;)([0-9a-f]{64})[\"'&]");

  private final LongOpenHashSet candidateIds = new LongOpenHashSet();

  private BlobReferences() {}

  /**
   * Returns the hashes that the visible nodes and their marks name, in every side of a conflict.
   */
  public static Set<String> findHashes(DocumentSnapshot snapshot) {
    Set<String> hashes = new HashSet<>();

    BlobReferences scan = new BlobReferences();
    snapshot.records.forEachLiveRecord(scan, /* allowsStubs= */ true);
    for (long id : scan.candidateIds.toLongArray()) {
      Node node = snapshot.getNodes().findVisibleOrPinnedNode(id);
      for (Entry entry : node == null ? new Entry[0] : node.getEffectiveEntries()) {
        addHash(entry, hashes);
      }
    }
    return hashes;
  }

  /** Returns the hashes that {@code edit} writes. */
  public static Set<String> findHashes(Edit edit) {
    Set<String> hashes = new HashSet<>();
    if (mayNameBlob(edit)) {
      StepComposer steps = new StepComposer();
      EditDecoder.inspect(edit, new SiteTable(), steps);
      steps
          .listNetSteps()
          .forEach(delta -> delta.insertedEntries.forEach(entry -> addHash(entry, hashes)));
    }
    return hashes;
  }

  private static void addHash(Entry entry, Set<String> hashes) {
    String hash =
        switch (entry) {
          case Entry.Value value when value.name().equals(Blob.ATTRIBUTE) -> value.value();
          case Entry.Markup markup -> markup.attributes().getOrDefault(Blob.ATTRIBUTE, "");
          default -> "";
        };
    if (Blob.isHash(hash)) {
      hashes.add(hash);
    }
    if (entry instanceof Entry.Markup markup) {
      NESTED_HASH
          .matcher(markup.attributes().getOrDefault(Mark.OBJECT_ATTRIBUTE, ""))
          .results()
          .forEach(match -> hashes.add(match.group(1)));
    }
  }

  /** Returns false if no node of {@code document} has ever named a blob. */
  public static boolean mayNameBlob(Document document) {
    return document.mayHaveAttribute(Blob.ATTRIBUTE)
        || document.mayHaveAttribute(Mark.OBJECT_ATTRIBUTE);
  }

  /** Returns false if {@code edit} certainly writes no hash. */
  public static boolean mayNameBlob(Edit edit) {
    return findDigitRun(edit.bytes(), 0, edit.bytes().length) < edit.bytes().length;
  }

  /** Returns the start of the first run of 64 digits, or {@code to}. */
  private static int findDigitRun(byte[] bytes, int from, int to) {
    int start = from;
    while (start <= to - Blob.HASH_LENGTH) {
      int index = start + Blob.HASH_LENGTH - 1;
      while (index >= start && Blob.isHashDigit(bytes[index])) {
        index--;
      }
      if (index < start) {
        return start;
      }
      start = index + 1;
    }
    return to;
  }

  @Override
  public int findCandidate(byte[] bytes, int from, int to) {
    return findDigitRun(bytes, from, to);
  }

  @Override
  public boolean isAlwaysVisited(byte firstByte) {
    return false;
  }

  @Override
  public boolean visitRecord(long id, byte[] bytes, int from, int to) {
    if (findDigitRun(bytes, from, to) < to) {
      candidateIds.add(id);
    }
    return true;
  }
}
