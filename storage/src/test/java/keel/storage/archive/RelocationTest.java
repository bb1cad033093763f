package keel.storage.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import keel.core.Difference;
import keel.core.Edit;
import keel.core.FixedVersion;
import keel.core.Version;
import keel.simulateddisk.MemoryDisk;
import keel.storage.Fixtures;
import keel.storage.Replica;
import keel.storage.TestRuntime;
import keel.storage.checkpoint.Checkpoint;
import keel.storage.segment.EditSegment;
import keel.storage.segment.EditSegment.Position;
import keel.storage.segment.SiteRanges;
import org.junit.jupiter.api.Test;

/**
 * A reader has listed a file, a gap of two edits and another file. The gap is then filled, and the
 * files are merged. Each of the four edits has its own site, and depends on the previous one.
 */
class RelocationTest {
  private final MemoryDisk disk = new MemoryDisk();
  private final List<Edit> edits;
  private final Version start;
  private final Version end;
  private final EditSegment before = new ArchiveSegment(2, 0);
  private final EditSegment after = new ArchiveSegment(3, 0);
  private final Checkpoint.Gap gap;

  RelocationTest() {
    TestRuntime runtime = new TestRuntime(1);
    Replica collector = Fixtures.createAndOpen(runtime, new MemoryDisk());
    start = FixedVersion.copyOf(collector.getSendableVersion());
    for (int count = 0; count < 4; count++) {
      Replica author = Fixtures.join(runtime, collector, new MemoryDisk());
      Fixtures.saveInserts(runtime, author, 1);
      Fixtures.sendEdits(runtime, author, collector);
    }
    end = FixedVersion.copyOf(collector.getSendableVersion());
    edits = Fixtures.readMissing(runtime, collector, start);
    SiteRanges missing = new SiteRanges();
    edits.subList(1, 3).forEach(missing::addEdit);
    gap = new Checkpoint.Gap(2, missing.encode());
  }

  @Test
  void readerStopsAtAGapWhoseFirstPartIsInAFileThatItHasNotListed() throws IOException {
    writeFile(new Position(1, 0), new Position(2, 0), edits.subList(0, 1));
    writeFile(new Position(2, 1), new Position(2, 1), edits.subList(1, 2));
    writeFile(new Position(2, 2), new Position(3, 0), edits.subList(2, 4));
    HistoryReader reader =
        new HistoryReader(
            disk, List.of(before, new GapSegment(gap), after), SiteRanges.subtract(end, start));

    assertThat(reader.readBatch(1)).isEqualTo(edits.subList(0, 1));
    assertThat(reader.readBatch(1)).isEmpty();
    assertThat(reader.getSegment()).isEqualTo(new GapSegment(gap));
  }

  @Test
  void differencesAreInCausalOrderAfterAnotherSearchHasRelocatedTheFiles() throws IOException {
    writeFile(new Position(1, 0), new Position(1, 0), edits.subList(0, 1));
    writeFile(new Position(2, 0), new Position(3, 0), edits.subList(1, 4));
    List<EditSegment> listed = List.of(new ArchiveSegment(1, 0), before, after);
    SegmentSearch search = new SegmentSearch(disk, listed, List.of(gap), List.of());
    assertThat(search.findEdits(List.of(edits.getFirst().getId()))).hasSize(1);

    List<Difference> differences = new ArrayList<>();
    search.forEachDifference(start, end, differences::add);

    assertThat(differences).containsExactly(new Difference.Edits(edits));
  }

  private void writeFile(Position first, Position last, List<Edit> content) throws IOException {
    new ArchiveSegment(first, last).writeEdits(disk, content);
  }
}
