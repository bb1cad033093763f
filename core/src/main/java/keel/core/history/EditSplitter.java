package keel.core.history;

import java.util.ArrayList;
import java.util.List;
import keel.core.Edit;
import keel.core.codec.EditDecoder;
import keel.core.codec.EditEncoder;
import keel.core.state.Entry;
import keel.core.state.PackedIds;
import keel.core.state.SiteTable;
import keel.core.state.StepSink;

/**
 * Cuts the edit that creates a manual into consecutive edits with the same steps, so that no reader
 * of the history holds the whole import in memory. The nodes are created in preorder, so the tree
 * is valid after each part. An edit that any peer has seen whole must not be cut.
 */
public final class EditSplitter implements StepSink {
  private final SiteTable sites = new SiteTable();
  private final List<Edit> parts = new ArrayList<>();
  private final Edit whole;
  private final int partBytes;
  private EditEncoder encoder;

  private EditSplitter(Edit whole, int partBytes) {
    this.whole = whole;
    this.partBytes = partBytes;
    int siteIndex = sites.defineSite(whole.site(), whole.deviceId(), whole.timestamp());
    encoder =
        new EditEncoder(sites, PackedIds.pack(siteIndex, whole.firstCounter()), whole.timestamp());
  }

  /** Returns parts of about {@code partBytes}; the last has the id of {@code creation}. */
  public static List<Edit> splitCreation(Edit creation, int partBytes) {
    EditSplitter splitter = new EditSplitter(creation, partBytes);
    EditDecoder.inspect(creation, splitter.sites, splitter);
    splitter.finishPart(creation.lastCounter());
    return splitter.parts;
  }

  @Override
  public void createNode(
      Entry.Placement initial, String type, long childFamily, long textFamily, String text) {
    if (encoder.getBodySize() >= partBytes) {
      finishPart(PackedIds.getCounter(initial.id()) - 1);
      encoder = new EditEncoder(sites, initial.id(), whole.timestamp());
    }
    encoder.createNode(initial, type, childFamily, textFamily, text);
  }

  @Override
  public void insertEntry(long node, Entry entry) {
    encoder.insertEntry(node, entry);
  }

  @Override
  public void removeEntry(long node, long entryId) {
    encoder.removeEntry(node, entryId);
  }

  @Override
  public void insertText(long family, int[] key, String characters, long copy) {
    encoder.insertText(family, key, characters, copy);
  }

  @Override
  public void removeText(long family, int siteIndex, int offset, int length, long copy) {
    encoder.removeText(family, siteIndex, offset, length, copy);
  }

  private void finishPart(int lastCounter) {
    parts.add(encoder.finish(lastCounter, whole.wallClockMillis(), whole.getStoredAuthor()));
  }
}
