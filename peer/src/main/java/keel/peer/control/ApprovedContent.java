package keel.peer.control;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.Edit;
import keel.core.FixedVersion;
import keel.core.Id;
import keel.core.Version;
import keel.core.history.Releases;
import keel.core.view.ContentIds;
import keel.core.view.StateView;
import keel.formats.approval.SectionContent;
import keel.formats.approval.SectionContent.Line;
import keel.peer.access.Encodings;
import keel.storage.StoredEdits;
import keel.storage.file.Compression;
import org.jspecify.annotations.Nullable;

/**
 * What an approver saw of one section. It is attached to the approval's edit, so it arrives with
 * the history, and no status depends on it.
 *
 * @param seenIds for each site, the highest of the {@link ContentIds} of those lines and of the
 *     positions of their section and its ancestors
 */
record ApprovedContent(List<Line> lines, Version seenIds) {
  static ApprovedContent fromLines(StateView state, List<Line> lines, List<Id> path) {
    FixedVersion.Builder seenIds = new FixedVersion.Builder();
    Stream.concat(
            lines.stream().map(line -> listContentIds(state, line)),
            path.stream().map(id -> ContentIds.listPositionIds(state, id)))
        .flatMap(List::stream)
        .forEach(range -> seenIds.accept(range.last().site(), range.last().counter()));
    return new ApprovedContent(lines, seenIds.build());
  }

  /** Includes the ids of the targets of {@code line}, which it may print. */
  static List<ContentIds.Range> listContentIds(StateView state, Line line) {
    return Stream.concat(Stream.of(line.node()), line.targets().stream())
        .flatMap(node -> ContentIds.listIds(state, node).stream())
        .toList();
  }

  /** Layout, compressed: a list of (section, a list of (node, text, markup), a set of ids). */
  static byte[] encodeSections(Map<Id, ApprovedContent> sections) {
    ByteWriter writer = new ByteWriter(4096);
    writer.writeVarint(sections.size());
    sections.forEach(
        (section, content) -> {
          Encodings.writeId(writer, section);
          writer.writeVarint(content.lines.size());
          for (Line line : content.lines) {
            Encodings.writeId(writer, line.node());
            writer.writeString(line.text());
            writer.writeString(line.markup());
          }
          List<Id> ids = new ArrayList<>();
          content.seenIds.forEachSite((site, counter) -> ids.add(new Id(site, counter)));
          Encodings.writeSet(writer, ids, Encodings::writeId);
        });
    return Compression.compress(writer.toByteArray());
  }

  private static Map<Id, ApprovedContent> decodeSections(byte[] encoded) {
    ByteReader reader = new ByteReader(Compression.decompress(encoded));
    Map<Id, ApprovedContent> sections = new HashMap<>();
    for (int sectionCount = reader.readCount(); sectionCount > 0; sectionCount--) {
      Id section = Encodings.readId(reader);
      List<Line> lines = new ArrayList<>();
      for (int lineCount = reader.readCount(); lineCount > 0; lineCount--) {
        lines.add(
            new Line(
                Encodings.readId(reader), reader.readString(), reader.readString(), List.of()));
      }
      FixedVersion.Builder seenIds = new FixedVersion.Builder();
      Encodings.readSet(reader, Encodings::readId)
          .forEach(id -> seenIds.accept(id.site(), id.counter()));
      sections.put(section, new ApprovedContent(lines, seenIds.build()));
    }
    return sections;
  }

  /** Reads the history on one thread, and keeps the latest batch. */
  static final class Loader {
    private final StoredEdits edits;
    private @Nullable UUID statementId;
    private Map<Id, ApprovedContent> batch = Map.of();

    Loader(StoredEdits edits) {
      this.edits = edits;
    }

    /** Returns null if the edit of {@code approval} is not stored, or lacks the signed content. */
    @Nullable ApprovedContent findContent(Decision approval) {
      if (!approval.statement().id().equals(statementId)) {
        Edit edit = edits.findEdits(List.of(approval.annotationId())).get(approval.annotationId());
        byte[] encoded = edit == null ? null : Releases.readContent(edit);
        batch = encoded == null ? Map.of() : decodeSections(encoded);
        statementId = approval.statement().id();
      }
      ApprovedContent content = batch.get(approval.leaf().section());
      return content != null
              && SectionContent.listHashes(content.lines).contains(approval.leaf().contentHash())
          ? content
          : null;
    }
  }
}
