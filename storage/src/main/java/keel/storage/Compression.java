package keel.storage;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntFunction;
import keel.core.MalformedDataException;

/** Zstandard frames. The native library loads at the first call. */
final class Compression {
  private static final int LEVEL = 3;
  private static final int FAST_LEVEL = 1;

  /** A Zstandard block of at most 128 KiB takes at least 4 bytes. */
  private static final long MAX_RATIO = 32 << 10;

  private static final long MAX_CONTENT_BYTES = 1 << 30;

  /** Creating a context costs more than a small frame. There is one for each concurrent caller. */
  private static final Queue<ZstdDecompressCtx> IDLE_CONTEXTS = new ConcurrentLinkedQueue<>();

  /** Does the work of {@link #compressFast} for many small frames, with one context. */
  static final class FastCompressor implements AutoCloseable {
    private final ZstdCompressCtx context = new ZstdCompressCtx().setLevel(FAST_LEVEL);

    /**
     * Puts the frame of the first {@code length} bytes in {@code frame}, and returns its length.
     */
    int compress(byte[] content, int length, byte[] frame) {
      return context.compressByteArray(frame, 0, frame.length, content, 0, length);
    }

    @Override
    public void close() {
      context.close();
    }
  }

  private Compression() {}

  static byte[] compress(byte[] content) {
    return Zstd.compress(content, LEVEL);
  }

  static byte[] compressFast(byte[] content) {
    return Zstd.compress(content, FAST_LEVEL);
  }

  static int getMaxFrameLength(int contentLength) {
    return (int) Zstd.compressBound(contentLength);
  }

  static byte[] decompress(byte[] frame) {
    return decompress(frame, byte[]::new);
  }

  /** Decompresses to the start of the array that {@code allocator} gives for the content's size. */
  static byte[] decompress(byte[] frame, IntFunction<byte[]> allocator) {
    long size = frame.length == 0 ? -1 : Zstd.getFrameContentSize(frame);
    if (size < 0 || size > Math.min(MAX_CONTENT_BYTES, frame.length * MAX_RATIO)) {
      throw new MalformedDataException(
          "compressed frame of " + frame.length + " bytes declares content size " + size);
    }
    ZstdDecompressCtx context = IDLE_CONTEXTS.poll();
    if (context == null) {
      context = new ZstdDecompressCtx();
    }
    try {
      byte[] content = allocator.apply((int) size);
      if (context.decompressByteArray(content, 0, (int) size, frame, 0, frame.length) != size) {
        throw new MalformedDataException("compressed frame is shorter than its size " + size);
      }
      return content;
    } catch (ZstdException e) {
      throw new MalformedDataException("invalid compressed frame: " + e.getMessage());
    } finally {
      IDLE_CONTEXTS.add(context);
    }
  }
}
