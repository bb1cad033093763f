package keel.storage.file;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntFunction;
import keel.core.MalformedDataException;

/** Zstandard frames. The native library loads at the first call. */
public final class Compression {
  private static final int LEVEL = 3;
  private static final int FAST_LEVEL = 1;

  /** A Zstandard block of at most 128 KiB takes at least 4 bytes. */
  private static final long MAX_RATIO = 32 << 10;

  private static final long MAX_CONTENT_BYTES = 1 << 30;

  /** Creating a context costs more than a small frame. There is one for each concurrent caller. */
  private static final Queue<ZstdDecompressCtx> IDLE_DECOMPRESSORS = new ConcurrentLinkedQueue<>();

  private static final Queue<ZstdCompressCtx> IDLE_COMPRESSORS = new ConcurrentLinkedQueue<>();

  /** Compresses many small frames quickly, with one context. */
  public static final class FastCompressor implements AutoCloseable {
    private static final int MIN_HASH_LOG = 6;
    private static final int LONGEST_MIN_MATCH = 7;

    private final ZstdCompressCtx context = new ZstdCompressCtx().setLevel(FAST_LEVEL);

    /**
     * Returns a compressor that finds as few matches as Zstandard allows. Among independent
     * symbols, a match is accidental and costs more than the Huffman codes that it replaces.
     */
    public static FastCompressor createForSymbols() {
      FastCompressor compressor = new FastCompressor();
      compressor.context.setHashLog(MIN_HASH_LOG).setMinMatch(LONGEST_MIN_MATCH);
      return compressor;
    }

    /**
     * Puts the frame of the first {@code length} bytes in {@code frame}, and returns its length.
     */
    public int compress(byte[] content, int length, byte[] frame) {
      return context.compressByteArray(frame, 0, frame.length, content, 0, length);
    }

    @Override
    public void close() {
      context.close();
    }
  }

  private Compression() {}

  public static byte[] compress(byte[] content) {
    ZstdCompressCtx context = IDLE_COMPRESSORS.poll();
    if (context == null) {
      context = new ZstdCompressCtx().setLevel(LEVEL);
    }
    try {
      return context.compress(content);
    } finally {
      IDLE_COMPRESSORS.add(context);
    }
  }

  public static int getMaxFrameLength(int contentLength) {
    return (int) Zstd.compressBound(contentLength);
  }

  public static byte[] decompress(byte[] frame) {
    return decompress(frame, byte[]::new);
  }

  /** Decompresses to the start of the array that {@code allocator} gives for the content's size. */
  public static byte[] decompress(byte[] frame, IntFunction<byte[]> allocator) {
    int size = getContentSize(frame, 0, frame.length);
    byte[] content = allocator.apply(size);
    decompress(frame, 0, frame.length, content, size);
    return content;
  }

  /** Returns the content size of the frame of {@code length} bytes at {@code start}. */
  public static int getContentSize(byte[] bytes, int start, int length) {
    long size = length == 0 ? -1 : Zstd.getFrameContentSize(bytes, start, length);
    if (size < 0 || size > Math.min(MAX_CONTENT_BYTES, length * MAX_RATIO)) {
      throw new MalformedDataException(
          "compressed frame of " + length + " bytes declares content size " + size);
    }
    return (int) size;
  }

  /** Decompresses that frame, whose content size is {@code size}, into {@code content}. */
  public static void decompress(byte[] bytes, int start, int length, byte[] content, int size) {
    ZstdDecompressCtx context = IDLE_DECOMPRESSORS.poll();
    if (context == null) {
      context = new ZstdDecompressCtx();
    }
    try {
      if (context.decompressByteArray(content, 0, size, bytes, start, length) != size) {
        throw new MalformedDataException("compressed frame is shorter than its size " + size);
      }
    } catch (ZstdException e) {
      throw new MalformedDataException("invalid compressed frame: " + e.getMessage());
    } finally {
      IDLE_DECOMPRESSORS.add(context);
    }
  }
}
