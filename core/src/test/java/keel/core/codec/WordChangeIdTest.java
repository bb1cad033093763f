package keel.core.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Random;
import keel.core.Edit;
import keel.core.Id;
import keel.core.MalformedDataException;
import keel.core.MemoryNodeStore;
import keel.core.NodeContent;
import keel.core.Operation;
import keel.core.Position;
import keel.core.composition.StepComposer;
import keel.core.document.Document;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.PackedIds;
import keel.core.state.Run;
import keel.core.state.SiteTable;
import org.junit.jupiter.api.Test;

/** A word change shares the id of a typed character, so that successive edits form one run. */
class WordChangeIdTest {
  private static final int[] KEY = {0, 1, 4};
  private static final long FIRST_CHARACTER = PackedIds.pack(1, 2);
  private static final long LAST_CHARACTER = PackedIds.pack(1, 3);

  @Test
  void keystrokesAddOnlyOneByteForEachWord() {
    String text = "open the valve slowly ".repeat(10);
    int pastedSize = measureRecord(List.of(text));
    int typedSize = measureRecord(List.of(text.split("")));
    assertThat(typedSize).isLessThanOrEqualTo(pastedSize + 40);
  }

  @Test
  void wordChangesMayTakeTheIdsOfCharacters() {
    Edit edit = createTypingEdit(createChange(FIRST_CHARACTER), createChange(LAST_CHARACTER));
    assertThat(Document.listEditedNodes(edit)).containsExactly(new Id(7, 1));
  }

  @Test
  void twoWordChangesMayNotShareAnId() {
    assertRefused(createTypingEdit(createChange(LAST_CHARACTER), createChange(LAST_CHARACTER)));
  }

  @Test
  void labelMayNotTakeTheIdOfCharacter() {
    assertRefused(createTypingEdit(new Entry.Value(LAST_CHARACTER, EntryKind.LABEL, 1, "", "x")));
  }

  private static void assertRefused(Edit edit) {
    assertThatThrownBy(() -> EditDecoder.inspect(edit, new SiteTable(), new StepComposer()))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("counter 3 out of order");
  }

  private static Entry createChange(long id) {
    return new Entry.WordChange(id, KEY, KEY, "ab");
  }

  /** Returns an edit that types two characters, and then inserts {@code entries}. */
  private static Edit createTypingEdit(Entry... entries) {
    SiteTable sites = new SiteTable();
    long node = PackedIds.pack(sites.defineSite(7, 0, 1), 1);
    EditEncoder encoder = new EditEncoder(sites, FIRST_CHARACTER, 1);
    encoder.insertText(node, KEY, "ab", Run.ORIGINAL);
    for (Entry entry : entries) {
      encoder.insertEntry(node, entry);
    }
    return encoder.finish(PackedIds.getCounter(LAST_CHARACTER), 0, "");
  }

  /** Returns the size of a paragraph's record after one edit for each of {@code pieces}. */
  private static int measureRecord(List<String> pieces) {
    Document document = Document.open(MemoryNodeStore.EMPTY, 0, new Random(1));
    Operation insert = new Operation.Insert(null, Position.LAST, NodeContent.of("para", "", ""));
    document.prepareEdit("ada", List.of(insert), 1).commit();
    int offset = 0;
    for (String piece : pieces) {
      Operation splice = new Operation.Splice(document.getRootId(), offset, 0, piece, null);
      document.prepareEdit("ada", List.of(splice), 1).commit();
      offset += piece.length();
    }
    return document.createSnapshot().encodeChangedRecords().next().bytes().length;
  }
}
