package keel.core.revert;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import keel.core.Edit;
import keel.core.codec.EditDecoder;
import keel.core.state.Entry;
import keel.core.state.SiteTable;
import keel.core.state.StepSink;

/** Finds the families whose text an edit changes. An edit of format 1 writes no text head. */
final class EditedFamilies implements StepSink {
  private final LongSet ids = new LongOpenHashSet(2);

  private EditedFamilies() {}

  static LongSet findIds(Edit edit, SiteTable sites) {
    EditedFamilies families = new EditedFamilies();
    EditDecoder.inspect(edit, sites, families);
    return families.ids;
  }

  @Override
  public void createNode(
      Entry.Placement initial, String type, long childFamily, long textFamily, String text) {}

  @Override
  public void insertEntry(long node, Entry entry) {
    if (entry instanceof Entry.TextHead) {
      ids.add(node);
    }
  }

  @Override
  public void removeEntry(long node, long entryId) {}

  @Override
  public void insertText(long family, int[] key, String characters, long copy) {
    ids.add(family);
  }

  @Override
  public void removeText(long family, int siteIndex, int offset, int length, long copy) {
    ids.add(family);
  }
}
