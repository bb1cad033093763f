package keel.replication.version;

import java.util.List;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.Difference;
import keel.core.Edit;
import keel.core.EditRange;
import keel.core.Version;

/** Builds and encodes {@link EditRange}s. Thread-safe. */
public final class EditRanges {
  private EditRanges() {}

  /** Returns the edits of {@code offered} that {@code held} lacks; it names only their sites. */
  public static EditRange subtract(Version offered, Version... held) {
    int[] siteCount = {0};
    offered.forEachSite(
        (site, counter) -> siteCount[0] += counter > Counters.findMaxCounter(site, held) ? 1 : 0);
    Counters from = new Counters(siteCount[0]);
    Counters to = new Counters(siteCount[0]);
    offered.forEachSite(
        (site, counter) -> {
          int heldCounter = Counters.findMaxCounter(site, held);
          if (counter > heldCounter) {
            from.setCounter(site, heldCounter);
            to.setCounter(site, counter);
          }
        });
    return new EditRange(from, to);
  }

  public static long countIds(EditRange range) {
    long[] idCount = {0};
    range
        .to()
        .forEachSite((site, counter) -> idCount[0] += counter - range.from().getCounter(site));
    return idCount[0];
  }

  /** Returns the edits that {@code difference} stands for. */
  public static EditRange computeRange(Difference difference) {
    return switch (difference) {
      case Difference.Edits(List<Edit> edits) -> computeRange(edits);
      case Difference.Composition composition -> composition.range();
    };
  }

  private static EditRange computeRange(List<Edit> edits) {
    Counters from = new Counters();
    Counters to = new Counters();
    for (Edit edit : edits) {
      if (to.setCounter(edit.site(), edit.lastCounter()) == 0) {
        from.setCounter(edit.site(), edit.firstCounter() - 1);
      }
    }
    return new EditRange(from, to);
  }

  /** Writes a count, and for each site its id and its counters in {@code from} and {@code to}. */
  public static void writeRange(ByteWriter writer, EditRange range) {
    Counters to = Counters.copyOf(range.to());
    writer.writeVarint(to.size());
    to.forEachSite(
        (site, counter) -> {
          writer.writeLong(site);
          writer.writeVarint(range.from().getCounter(site));
          writer.writeVarint(counter);
        });
  }

  public static EditRange readRange(ByteReader reader) {
    int siteCount = reader.readCount();
    Counters from = new Counters(siteCount);
    Counters to = new Counters(siteCount);
    for (int count = siteCount; count > 0; count--) {
      long site = reader.readLong();
      from.setCounter(site, reader.readInt(Edit.MAX_COUNTER));
      to.setCounter(site, reader.readInt(Edit.MAX_COUNTER));
    }
    return new EditRange(from, to);
  }
}
