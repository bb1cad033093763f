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
 * The last edits with an idempotency key of each recently active site. They travel with states and
 * compositions, since they are the requests that a crash leaves unanswered, and their history may
 * be lost with that disk. They are no part of the tree, and may differ between peers. Not
 * thread-safe.
 *
 * <p>Layout: the counted requests, each its site and hash (8 bytes each), last counter, wall-clock
 * time, and the counted distances of its created nodes from that counter.
 */
public final class LatestRequests {
  /** A small edit is decoded only if it is still kept when it is read. */
  private record Slot(int counter, Supplier<KeyedRequest> request) {}

  private static final int MAX_SITE_COUNT = 512;
  private static final int MAX_REQUESTS_PER_SITE = 8;

  /** A larger edit is decoded at once, so that its bytes do not stay in memory. */
  private static final int MAX_RETAINED_EDIT_BYTES = 4 << 10;

  /** Bounds the time of that decoding. */
  private static final int MAX_EDIT_BYTES = 256 << 10;

  /** Bounds the encoded size of the request of a large edit. */
  private static final int MAX_CREATED_NODE_COUNT = 256;

  /** The most recently changed site is last. Copies share the lists, which never change. */
  private final Long2ObjectLinkedOpenHashMap<List<Slot>> slotsBySite =
      new Long2ObjectLinkedOpenHashMap<>();

  public static KeyedRequest describeEdit(Edit edit) {
    return new KeyedRequest(
        edit.getRequestHash(), edit.getId(), edit.wallClockMillis(), EditedNodes.listCreated(edit));
  }

  public static List<KeyedRequest> readRequests(ByteReader input) {
    List<KeyedRequest> requests = new ArrayList<>();
    for (int count = input.readInt(MAX_SITE_COUNT * MAX_REQUESTS_PER_SITE); count > 0; count--) {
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
    if (edit.getRequestHash() <= 0 || edit.bytes().length > MAX_EDIT_BYTES) {
      return;
    }
    if (edit.bytes().length <= MAX_RETAINED_EDIT_BYTES) {
      addSlot(edit.site(), new Slot(edit.lastCounter(), () -> describeEdit(edit)));
      return;
    }
    KeyedRequest request = describeEdit(edit);
    if (request.created().size() <= MAX_CREATED_NODE_COUNT) {
      addRequest(request);
    }
  }

  public void addRequest(KeyedRequest request) {
    addSlot(request.edit().site(), new Slot(request.edit().counter(), () -> request));
  }

  public List<KeyedRequest> listRequests() {
    return slotsBySite.values().stream()
        .flatMap(List::stream)
        .map(slot -> slot.request().get())
        .toList();
  }

  public void assignFrom(LatestRequests source) {
    slotsBySite.clear();
    slotsBySite.putAll(source.slotsBySite);
  }

  private void addSlot(long site, Slot slot) {
    List<Slot> slots = new ArrayList<>(slotsBySite.getOrDefault(site, List.of()));
    if (!slots.isEmpty() && slots.getLast().counter() >= slot.counter()) {
      return;
    }
    if (slots.size() == MAX_REQUESTS_PER_SITE) {
      slots.removeFirst();
    }
    slots.add(slot);
    slotsBySite.putAndMoveToLast(site, slots);
    if (slotsBySite.size() > MAX_SITE_COUNT) {
      slotsBySite.removeFirst();
    }
  }
}
