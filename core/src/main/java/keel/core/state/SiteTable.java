package keel.core.state;

import java.util.Arrays;
import keel.core.Hashes;
import keel.core.Id;

/**
 * Numbers the sites that a peer knows, and holds what the first edit of each declared: its device
 * and its start timestamp. The table only grows, so a {@link #createView view} shares its arrays.
 */
public final class SiteTable {
  /** The index of the pseudo-site that numbers the initial text and children of a node. */
  public static final int INITIAL_SITE = 0;

  private long[] sites = new long[16];
  private long[] startTimestamps = new long[16];
  private int[] deviceIds = new int[16];

  /** An open-addressing index into {@code sites}; 0 is an empty slot. */
  private int[] slots = new int[32];

  private int size = 1;

  public SiteTable() {
    deviceIds[INITIAL_SITE] = -1;
    startTimestamps[INITIAL_SITE] = 1;
  }

  /** Returns a table of the present sites that another thread may read while this one grows. */
  public SiteTable createView() {
    SiteTable view = new SiteTable();
    view.extendView(this);
    return view;
  }

  /**
   * Adds the present sites of {@code source} to this view of it, which no other thread is using.
   */
  public void extendView(SiteTable source) {
    sites = source.sites;
    startTimestamps = source.startTimestamps;
    deviceIds = source.deviceIds;
    slots = source.slots;
    size = source.size;
  }

  public int size() {
    return size;
  }

  public long getSite(int index) {
    return sites[index];
  }

  public int getDeviceId(int index) {
    return deviceIds[index];
  }

  public long getStartTimestamp(int index) {
    return startTimestamps[index];
  }

  /** Returns the index of {@code site}, or -1. */
  public int findIndex(long site) {
    int mask = slots.length - 1;
    for (int slot = (int) Hashes.mix(site) & mask; ; slot = (slot + 1) & mask) {
      int index = slots[slot];
      if (index == 0 || index >= size) { // In a view, a slot filled later counts as empty.
        return -1;
      }
      if (sites[index] == site) {
        return index;
      }
    }
  }

  /** Records the declaration of {@code site} and returns its index. */
  public int defineSite(long site, int deviceId, long startTimestamp) {
    int index = findIndex(site);
    if (index < 0) {
      if (size == sites.length) {
        reserveCapacity(2 * size);
      }
      index = size++;
      sites[index] = site;
      addSlot(index);
    }
    deviceIds[index] = deviceId;
    startTimestamps[index] = startTimestamp;
    return index;
  }

  public Id unpack(long id) {
    return new Id(sites[PackedIds.getSiteIndex(id)], PackedIds.getCounter(id));
  }

  /** Returns the packed form of {@code id}, or {@link PackedIds#NONE} if its site is unknown. */
  public long pack(Id id) {
    int index = findIndex(id.site());
    return index < 0 ? PackedIds.NONE : PackedIds.pack(index, id.counter());
  }

  /** Returns a hash of {@code id} that is the same on every peer. */
  public long hashId(long id) {
    return Hashes.mix(
        sites[PackedIds.getSiteIndex(id)] * 0x9e3779b97f4a7c15L + PackedIds.getCounter(id));
  }

  /** Orders packed ids by site and counter, in the same way on every peer. */
  public int compareIds(long first, long second) {
    int order =
        Long.compare(sites[PackedIds.getSiteIndex(first)], sites[PackedIds.getSiteIndex(second)]);
    return order != 0 ? order : Long.compare(first, second);
  }

  /** Makes room for {@code capacity} sites, the pseudo-site included. */
  public void reserveCapacity(int capacity) {
    if (capacity <= sites.length) {
      return;
    }
    sites = Arrays.copyOf(sites, capacity);
    startTimestamps = Arrays.copyOf(startTimestamps, capacity);
    deviceIds = Arrays.copyOf(deviceIds, capacity);
    slots = new int[2 * Integer.highestOneBit(capacity + capacity / 2)];
    for (int index = 1; index < size; index++) {
      addSlot(index);
    }
  }

  private void addSlot(int index) {
    int mask = slots.length - 1;
    int slot = (int) Hashes.mix(sites[index]) & mask;
    while (slots[slot] != 0) {
      slot = (slot + 1) & mask;
    }
    slots[slot] = index;
  }
}
