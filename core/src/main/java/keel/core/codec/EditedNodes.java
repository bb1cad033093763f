package keel.core.codec;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import keel.core.Edit;
import keel.core.Id;
import keel.core.state.Entry;
import keel.core.state.SiteTable;
import keel.core.state.StepSink;

/** Collects the nodes that the steps of an edit name. */
public final class EditedNodes implements StepSink {
  private final SiteTable sites = new SiteTable();
  private final Set<Id> ids = new LinkedHashSet<>();

  private final List<Id> createdIds = new ArrayList<>();

  private EditedNodes() {}

  public static List<Id> list(Edit edit) {
    return new ArrayList<>(inspect(edit).ids);
  }

  public static List<Id> listCreated(Edit edit) {
    return inspect(edit).createdIds;
  }

  private static EditedNodes inspect(Edit edit) {
    EditedNodes nodes = new EditedNodes();
    EditDecoder.inspect(edit, nodes.sites, nodes);
    return nodes;
  }

  @Override
  public void createNode(
      Entry.Placement initial, String type, long childFamily, long textFamily, String text) {
    ids.add(sites.unpack(initial.id()));
    createdIds.add(sites.unpack(initial.id()));
  }

  @Override
  public void insertEntry(long node, Entry entry) {
    ids.add(sites.unpack(node));
  }

  @Override
  public void removeEntry(long node, long entryId) {
    ids.add(sites.unpack(node));
  }

  @Override
  public void insertText(long family, int[] key, String characters, long copy) {
    ids.add(sites.unpack(family));
  }

  @Override
  public void removeText(long family, int siteIndex, int offset, int length, long copy) {
    ids.add(sites.unpack(family));
  }
}
