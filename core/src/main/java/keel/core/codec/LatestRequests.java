package keel.core.codec;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.Edit;
import keel.core.Id;
import keel.core.KeyedRequest;
import keel.core.MalformedDataException;

/**
 * The last edit with an idempotency key of each recently active site. It travels with states and
 * compositions, since it is the request that a crash leaves unanswered, and its history may be lost
 * with that disk. It is no part of the tree, and may differ between peers. Not thread-safe.
 *
 * <p>Layout: the counted requests, each its site and hash (8 bytes each), last counter, wall-clock
 * time, and the counted distances of its created nodes from that counter.
 */
public final class LatestRequests {
  /** An edit is decoded only if it is still the last of its site when it is read. */
  private record Slot(int counter, Supplier<KeyedRequest> request) {}

  private static final int MAX_SITE_COUNT = 512;

  /** Bounds the memory and the encoded size. */
  private static final int MAX_EDIT_BYTES = 4 << 10;

  /** The most recently changed site is last. */
  private final Long2ObjectLinkedOpenHashMap<Slot> slotsBySite =
      new Long2ObjectLinkedOpenHashMap<>();

  public static KeyedRequest describeEdit(Edit edit) {
    return new KeyedRequest(
        edit.getRequestHash(), edit.getId(), edit.wallClockMillis(), EditedNodes.listCreated(edit));
  }

  public static List<KeyedRequest> readRequests(ByteReader input) {
    List<KeyedRequest> requests = new ArrayList<>();
    for (int count = input.readInt(MAX_SITE_COUNT); count > 0; count--) {
      long site = input.readLong();
      long hash = input.readLong();
      int counter = input.readInt(Edit.MAX_COUNTER);
      if (site <= 0 || hash <= 0 || counter == 0) {
        throw new MalformedDataException(
            "invalid request: site=" + site + ", hash=" + hash + ", counter=" + counter);
      }
      long wallClockMillis = input.readSignedVarint();
      List<Id> created = new ArrayList<>();
      for (int remaining = input.readCount(); remaining > 0; remaining--) {
        created.add(new Id(site, counter - input.readInt(counter - 1)));
      }
      requests.add(new KeyedRequest(hash, new Id(site, counter), wallClockMillis, created));
    }
    return requests;
  }

  public static void writeRequests(ByteWriter output, List<KeyedRequest> requests) {
    output.writeVarint(requests.size());
    for (KeyedRequest request : requests) {
      output.writeLong(request.edit().site());
      output.writeLong(request.hash());
      output.writeVarint(request.edit().counter());
      output.writeSignedVarint(request.wallClockMillis());
      output.writeVarint(request.created().size());
      request.created().forEach(id -> output.writeVarint(request.edit().counter() - id.counter()));
    }
  }

  public void addEdit(Edit edit) {
    if (edit.getRequestHash() > 0 && edit.bytes().length <= MAX_EDIT_BYTES) {
      addSlot(edit.site(), new Slot(edit.lastCounter(), () -> describeEdit(edit)));
    }
  }

  public void addRequest(KeyedRequest request) {
    addSlot(request.edit().site(), new Slot(request.edit().counter(), () -> request));
  }

  public List<KeyedRequest> listRequests() {
    return slotsBySite.values().stream().map(slot -> slot.request().get()).toList();
  }

  public void assignFrom(LatestRequests source) {
    slotsBySite.clear();
    slotsBySite.putAll(source.slotsBySite);
  }

  private void addSlot(long site, Slot slot) {
    Slot previous = slotsBySite.get(site);
    if (previous == null || previous.counter() < slot.counter()) {
      slotsBySite.putAndMoveToLast(site, slot);
    }
    if (slotsBySite.size() > MAX_SITE_COUNT) {
      slotsBySite.removeFirst();
    }
  }
}
