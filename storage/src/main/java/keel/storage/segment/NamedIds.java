package keel.storage.segment;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import keel.core.Edit;
import keel.core.Id;
import keel.core.codec.EditDecoder;
import keel.core.state.Entry;
import keel.core.state.PackedIds;
import keel.core.state.SiteTable;
import keel.core.state.StepSink;

/** Lists the nodes and entries of other sites that an edit names. Used by one thread. */
public final class NamedIds implements StepSink {
  private final SiteTable sites = new SiteTable();
  private final LongArrayList namedIds = new LongArrayList();

  public List<Id> listIds(Edit edit) {
    namedIds.clear();
    EditDecoder.inspect(edit, sites, this);
    return namedIds
        .longStream()
        .filter(id -> id != PackedIds.NONE)
        .mapToObj(sites::unpack)
        .filter(id -> id.site() != edit.site())
        .toList();
  }

  @Override
  public void createNode(
      Entry.Placement initial, String type, long childFamily, long textFamily, String text) {
    namedIds.addAll(LongArrayList.of(initial.family(), childFamily, textFamily));
  }

  @Override
  public void insertEntry(long node, Entry entry) {
    namedIds.add(node);
    switch (entry) {
      case Entry.Placement placement -> namedIds.add(placement.family());
      case Entry.Boundary boundary -> namedIds.add(boundary.member());
      case Entry.Join join -> namedIds.addAll(LongArrayList.of(join.member(), join.family()));
      case Entry.TextHead head -> namedIds.addAll(LongArrayList.wrap(head.context()));
      case Entry.DeleteMarker marker -> namedIds.addAll(LongArrayList.wrap(marker.context()));
      default -> {}
    }
  }

  @Override
  public void removeEntry(long node, long entryId) {
    namedIds.addAll(LongArrayList.of(node, entryId));
  }

  @Override
  public void insertText(long family, int[] key, String characters, long copy) {
    namedIds.add(family);
  }

  @Override
  public void removeText(long family, int siteIndex, int offset, int length, long copy) {
    namedIds.add(family);
  }
}
