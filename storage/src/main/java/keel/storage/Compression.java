package keel.storage;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntFunction;
import keel.core.MalformedDataException;

/** Zstandard frames. The native library loads at the first call, which a restart never makes. */
final class Compression {
  private static final int LEVEL = 3;

  /** A Zstandard block of at most 128 KiB takes at least 4 bytes. */
  private static final long MAX_RATIO = 32 << 10;

  private static final long MAX_CONTENT_BYTES = 1 << 30;

  /** Creating a context costs more than a small frame. There is one for each concurrent caller. */
  private static final Queue<ZstdDecompressCtx> IDLE_CONTEXTS = new ConcurrentLinkedQueue<>();

  private Compression() {}

  static byte[] compress(byte[] content) {
    return Zstd.compress(content, LEVEL);
  }

  /** Returns the frame of the first {@code length} bytes of {@code content}, at level 1. */
  static byte[] compressFast(byte[] content, int length) {
    byte[] frame = new byte[(int) Zstd.compressBound(length)];
    return Arrays.copyOf(
        frame, (int) Zstd.compressByteArray(frame, 0, frame.length, content, 0, length, 1));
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
