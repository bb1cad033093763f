package keel.storage.transfer;

import java.io.IOException;
import java.util.UUID;
import keel.core.ByteReader;
import keel.core.MalformedDataException;
import keel.core.codec.TokenDictionary;
import keel.storage.file.Compression;
import keel.storage.file.Encodings;
import keel.storage.file.Failures;
import keel.storage.file.FileFormat;
import keel.storage.file.FileNames;
import keel.storage.transfer.TransferImage.Kind;
import org.jspecify.annotations.Nullable;

/**
 * A chunk of a {@link TransferImage}, decoded as far as is possible without the chunks before it,
 * so that several workers can do that at once.
 *
 * @param blocks the records of a chunk of a kind that has records
 * @param descriptor that of the chunk's transfer
 */
record TransferChunk(
    long imageId,
    int index,
    Kind kind,
    byte[] body,
    RecordChunks.@Nullable Buffers blocks,
    Descriptor descriptor) {
  private static final Kind[] KINDS = Kind.values();

  /** The content of the first chunk. */
  record Descriptor(
      UUID manualId,
      int liveChunkCount,
      int chunkCount,
      byte[] header,
      TokenDictionary dictionary) {}

  /** The records of earlier transfers, which a chunk may name instead of holding them. */
  record Retained(RetainedRecords live, RetainedRecords archived) {
    static final Retained EMPTY = new Retained(RetainedRecords.EMPTY, RetainedRecords.EMPTY);
  }

  /** Decodes the chunk that is expected at {@code index}; {@code first} is null for index 0. */
  static TransferChunk decode(
      byte[] bytes, int index, @Nullable TransferChunk first, Retained retained)
      throws IOException {
    ByteReader reader = FileFormat.TRANSFER_CHUNK.decodeEnvelope(formatName(index), bytes);
    return Failures.decode(formatName(index), () -> decodePayload(reader, index, first, retained));
  }

  static String formatName(int index) {
    return "checkpoint chunk " + index;
  }

  private static TransferChunk decodePayload(
      ByteReader reader, int expectedIndex, @Nullable TransferChunk first, Retained retained) {
    long imageId = reader.readLong();
    int index = reader.readInt(Integer.MAX_VALUE);
    Kind kind = KINDS[reader.readInt(KINDS.length - 1)];
    byte[] body = Encodings.readField(reader);
    if (index != expectedIndex || (kind == Kind.DESCRIPTOR) != (first == null)) {
      throw new MalformedDataException("unexpected index=" + index + ", kind=" + kind);
    }
    if (first == null) {
      return new TransferChunk(imageId, index, kind, new byte[0], null, readDescriptor(body));
    }
    if (imageId != first.imageId) {
      throw new MalformedDataException("it belongs to another transfer");
    }

    if (kind == Kind.RECENT_EDITS) {
      return new TransferChunk(imageId, index, kind, body, null, first.descriptor);
    }
    boolean isLive = kind == Kind.LIVE_RECORDS;
    RecordChunks.Buffers blocks =
        RecordChunks.decodeBlocks(
            body,
            first.descriptor.dictionary,
            isLive ? FileNames.Kind.LIVE : FileNames.Kind.MEMORY,
            isLive ? retained.live : retained.archived);
    return new TransferChunk(imageId, index, kind, new byte[0], blocks, first.descriptor);
  }

  private static Descriptor readDescriptor(byte[] body) {
    ByteReader reader = new ByteReader(Compression.decompress(body));
    UUID manualId = new UUID(reader.readLong(), reader.readLong());
    int liveChunkCount = reader.readInt(Integer.MAX_VALUE);
    int chunkCount = reader.readInt(Integer.MAX_VALUE);
    if (liveChunkCount < 2 || chunkCount <= liveChunkCount) {
      throw new MalformedDataException(
          "liveChunkCount=%d, chunkCount=%d; expected 2 <= liveChunkCount < chunkCount"
              .formatted(liveChunkCount, chunkCount));
    }
    return new Descriptor(
        manualId,
        liveChunkCount,
        chunkCount,
        Encodings.readField(reader),
        TokenDictionary.fromList(Encodings.readField(reader)));
  }
}
