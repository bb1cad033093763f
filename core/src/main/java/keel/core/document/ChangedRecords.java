package keel.core.document;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import keel.core.ByteReader;
import org.jspecify.annotations.Nullable;

/**
 * A map from node ids to records that is cheap to copy. It is a radix tree, because neighbouring
 * nodes have nearly consecutive ids. A <i>leaf</i> covers 64 ids: it is their bitmap, followed by
 * the addresses in a {@link RecordArena}. A <i>page</i> has 64 leaves. Copies share both, and a
 * write copies a shared leaf or page. Each copy is used by one thread at a time.
 */
final class ChangedRecords {
  /** Receives the entries of the map. */
  interface RecordConsumer {
    void accept(long id, byte[] record);
  }

  private interface AddressConsumer {
    void accept(long id, long address);
  }

  private static final class Page {
    /** Only the map that has this token may change the page. */
    final Object writeToken;

    final long[][] leaves;

    /** Has a bit for each leaf that no other page shares. */
    long exclusiveLeaves;

    Page(Object writeToken, long[][] leaves) {
      this.writeToken = writeToken;
      this.leaves = leaves;
    }
  }

  private static final int LEAF_SHIFT = 6;
  private static final int PAGE_SHIFT = 12;
  private static final int LEAF_COUNT = 1 << (PAGE_SHIFT - LEAF_SHIFT);
  private static final Page EMPTY_PAGE = new Page(new Object(), new long[LEAF_COUNT][1]);

  private final Long2ObjectOpenHashMap<Page> pages;
  private final RecordArena arena;
  private Object writeToken = new Object();
  private int size;

  ChangedRecords() {
    this(new Long2ObjectOpenHashMap<>(), new RecordArena(), 0);
  }

  private ChangedRecords(Long2ObjectOpenHashMap<Page> pages, RecordArena arena, int size) {
    this.pages = pages;
    this.arena = arena;
    this.size = size;
  }

  ChangedRecords copy() {
    writeToken = new Object();
    return new ChangedRecords(pages.clone(), arena.copy(), size);
  }

  int size() {
    return size;
  }

  boolean contains(long id) {
    return findAddress(id) != RecordArena.NO_ADDRESS;
  }

  byte @Nullable [] get(long id) {
    long address = findAddress(id);
    return address == RecordArena.NO_ADDRESS ? null : arena.getRecord(address);
  }

  /** As {@link #get}, without a copy. */
  @Nullable ByteReader openRecord(long id) {
    long address = findAddress(id);
    return address == RecordArena.NO_ADDRESS ? null : arena.openRecord(address);
  }

  void put(long id, byte[] record) {
    put(id, record, record.length);
  }

  /** Copies the record that is the first {@code length} bytes of {@code source}. */
  void put(long id, byte[] source, int length) {
    long[] leaf = getWritableLeaf(id);
    int slot = getSlot(leaf, id);
    if (!hasId(leaf, id)) {
      System.arraycopy(leaf, slot, leaf, slot + 1, 1 + Long.bitCount(leaf[0]) - slot);
      leaf[slot] = RecordArena.NO_ADDRESS;
      leaf[0] |= 1L << id;
      size++;
    }
    leaf[slot] = arena.replaceRecord(leaf[slot], source, length);
  }

  /** Returns the records that were written after {@code earlier} was copied, in a new arena. */
  ChangedRecords subtract(ChangedRecords earlier) {
    ChangedRecords later = new ChangedRecords();
    forEachAddress(
        earlier,
        (id, address) -> {
          if (address != earlier.findAddress(id) || !arena.sharesRecord(earlier.arena, address)) {
            later.put(id, arena.getRecord(address));
          }
        });
    return later;
  }

  LongArrayList listIds() {
    LongArrayList ids = new LongArrayList(size);
    forEachAddress(new ChangedRecords(), (id, _) -> ids.add(id));
    return ids;
  }

  void forEach(RecordConsumer consumer) {
    forEachAddress(
        new ChangedRecords(), (id, address) -> consumer.accept(id, arena.getRecord(address)));
  }

  /** Skips the leaves that this map shares with {@code excluded}. */
  @SuppressWarnings("ReferenceEquality")
  private void forEachAddress(ChangedRecords excluded, AddressConsumer consumer) {
    for (long pageIndex : pages.keySet().toLongArray()) {
      long firstId = pageIndex << PAGE_SHIFT;
      for (long[] leaf : getPage(firstId).leaves) {
        int slot = 1;
        for (long bitmap = leaf == excluded.getLeaf(firstId) ? 0 : leaf[0];
            bitmap != 0;
            bitmap &= bitmap - 1) {
          consumer.accept(firstId + Long.numberOfTrailingZeros(bitmap), leaf[slot++]);
        }
        firstId += Long.SIZE;
      }
    }
  }

  private long findAddress(long id) {
    long[] leaf = getLeaf(id);
    return hasId(leaf, id) ? leaf[getSlot(leaf, id)] : RecordArena.NO_ADDRESS;
  }

  private long[] getLeaf(long id) {
    return getPage(id).leaves[getLeafIndex(id)];
  }

  private Page getPage(long id) {
    return pages.getOrDefault(id >>> PAGE_SHIFT, EMPTY_PAGE);
  }

  /** Returns a leaf that no other map shares, with room for {@code id}. */
  private long[] getWritableLeaf(long id) {
    Page page = getPage(id);
    if (!page.writeToken.equals(writeToken)) {
      page = new Page(writeToken, page.leaves.clone());
      pages.put(id >>> PAGE_SHIFT, page);
    }
    int index = getLeafIndex(id);
    long[] leaf = page.leaves[index];
    int length = 1 + Long.bitCount(leaf[0] | 1L << id);
    if ((page.exclusiveLeaves >>> index & 1) == 0 || length > leaf.length) {
      leaf = Arrays.copyOf(leaf, Math.min(1 + Long.SIZE, length + length / 2));
      page.leaves[index] = leaf;
      page.exclusiveLeaves |= 1L << index;
    }
    return leaf;
  }

  private static int getLeafIndex(long id) {
    return (int) (id >>> LEAF_SHIFT) & (LEAF_COUNT - 1);
  }

  /** A shift uses only the low six bits of {@code id}. */
  private static boolean hasId(long[] leaf, long id) {
    return (leaf[0] >>> id & 1) != 0;
  }

  private static int getSlot(long[] leaf, long id) {
    return 1 + Long.bitCount(leaf[0] & ((1L << id) - 1));
  }
}
