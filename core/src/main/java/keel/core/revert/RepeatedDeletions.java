package keel.core.revert;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.HashSet;
import java.util.Set;
import java.util.function.LongConsumer;
import keel.core.Edit;
import keel.core.codec.EditDecoder;
import keel.core.state.Entry;
import keel.core.state.PackedIds;
import keel.core.state.SiteTable;
import keel.core.state.StepSink;

/**
 * Finds the markers by which the undo of a revert has repeated a deletion. Such a marker has the
 * context of the withdrawn one, and comes from the device that withdrew that. A join is repeated by
 * the device that has separated its member. Used by one thread.
 */
final class RepeatedDeletions implements StepSink {
  private record Withdrawal(long node, int deviceId, LongList context) {}

  private record Separation(long member, int deviceId) {}

  private final SiteTable sites;
  private final LongConsumer listener;
  private final Long2ObjectMap<LongList> contextsByMarker = new Long2ObjectOpenHashMap<>();
  private final Set<Withdrawal> withdrawals = new HashSet<>();
  private final Long2ObjectMap<Entry.Join> joinsByMember = new Long2ObjectOpenHashMap<>(0);
  private final Set<Separation> separations = new HashSet<>(0);
  private int deviceId;
  private boolean isReverted;

  /** {@code listener} gets the id of each marker that repeats one of a reverted edit. */
  RepeatedDeletions(SiteTable sites, LongConsumer listener) {
    this.sites = sites;
    this.listener = listener;
  }

  /** Call it in causal order. */
  void addEdit(Edit edit, boolean isReverted) {
    deviceId = sites.getDeviceId(PackedIds.getSiteIndex(sites.pack(edit.getId())));
    this.isReverted = isReverted;
    if (isReverted || !contextsByMarker.isEmpty()) {
      EditDecoder.inspect(edit, sites, this);
    }
  }

  @Override
  public void insertEntry(long node, Entry entry) {
    if (entry instanceof Entry.DeleteMarker marker) {
      LongList context = LongList.of(marker.context());
      if (isReverted) {
        contextsByMarker.put(marker.id(), context);
      } else if (withdrawals.remove(new Withdrawal(node, deviceId, context))) {
        contextsByMarker.put(marker.id(), context);
        listener.accept(marker.id());
      }
    } else if (entry instanceof Entry.Join join) {
      addJoin(join);
    } else if (entry instanceof Entry.Placement && joinsByMember.containsKey(node)) {
      separations.add(new Separation(node, deviceId));
    }
  }

  private void addJoin(Entry.Join join) {
    Entry.Join earlier = joinsByMember.get(join.member());
    if (isReverted) {
      joinsByMember.put(join.member(), join);
    } else if (earlier != null
        && earlier.family() == join.family()
        && separations.remove(new Separation(join.member(), deviceId))) {
      joinsByMember.put(join.member(), join);
      listener.accept(join.markerId());
    }
  }

  @Override
  public void removeEntry(long node, long entryId) {
    LongList context = contextsByMarker.get(entryId);
    if (context != null) {
      withdrawals.add(new Withdrawal(node, deviceId, context));
    }
    Entry.Join join = joinsByMember.get(node);
    if (join != null && join.markerId() == entryId) {
      separations.add(new Separation(node, deviceId));
    }
  }

  @Override
  public void createNode(
      Entry.Placement initial, String type, long childFamily, long textFamily, String text) {}

  @Override
  public void insertText(long family, int[] key, String characters, long copy) {}

  @Override
  public void removeText(long family, int siteIndex, int offset, int length, long copy) {}
}
