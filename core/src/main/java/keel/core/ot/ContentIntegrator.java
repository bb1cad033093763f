package keel.core.ot;

import java.util.function.Consumer;
import keel.core.state.ContentSink;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.SiteTable;
import org.jspecify.annotations.Nullable;

/**
 * Transforms and applies content edits to one node, as {@link IndexedIntegrator} does. They cannot
 * change the tree and cannot fail, so this needs neither other nodes nor a transaction.
 */
public final class ContentIntegrator implements ContentSink {
  private final Node node;
  private final SiteTable sites;
  private final EntryIntegrator entries;
  private final TextIntegrator characters;
  private long entryHashChange;

  public ContentIntegrator(Node node, SiteTable sites, @Nullable Consumer<Step> observer) {
    this.node = node;
    this.sites = sites;
    entries = new EntryIntegrator(sites, observer);
    characters = new TextIntegrator(sites, observer);
  }

  /** Returns what the inserted and removed entries add to the tree hash. */
  public long getEntryHashChange() {
    return entryHashChange;
  }

  @Override
  public void insertEntry(long nodeId, Entry entry) {
    entries.insertEntry(node, entry);
    entryHashChange += sites.hashId(entry.id());
    node.flagLateEdit();
  }

  @Override
  public void removeEntry(long nodeId, long entryId) {
    if (entries.removeEntry(node, entryId, EntryKind.CONTENT_MASK) != null) {
      entryHashChange -= sites.hashId(entryId);
      node.flagLateEdit();
    }
  }

  @Override
  public void insertText(long familyId, int[] key, String text, long copy) {
    characters.insertText(node, key, text, copy);
    node.flagLateEdit();
  }

  @Override
  public void removeText(long familyId, int siteIndex, int offset, int length, long copy) {
    characters.removeText(node, siteIndex, offset, length, copy);
  }
}
