package keel.replication.stream;

import java.util.List;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.Difference;
import keel.core.Edit;
import keel.core.Version;
import keel.replication.version.Counters;
import keel.replication.version.EditRanges;
import keel.replication.wire.EditCodec;
import keel.replication.wire.MessageType;

/** What a stream carries. */
sealed interface StreamItem {
  /** Edits that the sender has merged. */
  record Edits(List<Edit> edits) implements StreamItem {}

  /** The counters of edits that the sender has merged, and has omitted. */
  record Marker(Counters counters, long arrivalMillis) implements StreamItem {}

  /**
   * A composition that the sender has yet to merge, so that all peers merge it at the same time.
   * The receiver may drop it: no later edit depends on it before a marker has named it.
   *
   * @param predecessors what it may depend on, besides the earlier edits and markers of the stream
   * @param bounds as {@link MergeQueue.Entry#bounds}
   */
  record Forwarded(Counters predecessors, Counters bounds, Difference.Composition composition)
      implements StreamItem {
    static Forwarded readFrom(ByteReader reader, EditCodec codec) {
      return new Forwarded(
          codec.readMarker(reader),
          codec.readMarker(reader),
          new Difference.Composition(
              EditRanges.readRange(reader),
              reader.readInt(Integer.MAX_VALUE),
              MessageType.readRest(reader)));
    }

    /**
     * Returns a copy whose predecessors are all that it may depend on, besides {@code held}.
     *
     * @param streamed covers the earlier edits and markers of the stream
     */
    Forwarded resolvePredecessors(Version streamed, Version held) {
      Counters all = Counters.copyOf(EditRanges.subtract(streamed, held).to());
      predecessors.forEachSite(all::raiseCounter);
      return new Forwarded(all.limitTo(bounds), bounds, composition);
    }

    void writeTo(ByteWriter writer, EditCodec codec) {
      codec.writeMarker(writer, predecessors);
      codec.writeMarker(writer, bounds);
      EditRanges.writeRange(writer, composition.range());
      writer.writeVarint(composition.editCount());
      writer.writeBytes(composition.bytes());
    }
  }
}
