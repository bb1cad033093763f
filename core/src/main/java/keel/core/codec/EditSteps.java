package keel.core.codec;

import java.util.ArrayList;
import java.util.List;
import keel.core.Edit;
import keel.core.EditStep;
import keel.core.EditStep.Action;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.PackedIds;
import keel.core.state.SiteTable;
import keel.core.state.StepSink;

/** Collects the steps of an edit that have a meaning without the state before it. */
public final class EditSteps implements StepSink {
  private final SiteTable sites = new SiteTable();
  private final List<EditStep> steps = new ArrayList<>();

  private EditSteps() {}

  public static List<EditStep> listSteps(Edit edit) {
    EditSteps collector = new EditSteps();
    EditDecoder.inspect(edit, collector.sites, collector);
    return collector.steps;
  }

  @Override
  public void createNode(
      Entry.Placement initial, String type, long childFamily, long textFamily, String text) {
    addStep(Action.CREATE, initial.id(), type, text);
    insertEntry(initial.id(), initial);
  }

  @Override
  public void insertEntry(long node, Entry entry) {
    switch (entry) {
      case Entry.Placement placement when placement.family() != PackedIds.NONE ->
          addStep(Action.MOVE, node, "", sites.unpack(placement.family()).toString());
      case Entry.Value value ->
          addStep(
              value.kind() == EntryKind.LABEL ? Action.LABEL : Action.ATTRIBUTE,
              node,
              value.name(),
              value.value());
      case Entry.DeleteMarker _ -> addStep(Action.DELETE, node, "", "");
      case Entry.Markup markup -> addStep(Action.MARK, node, markup.type(), "");
      default -> {}
    }
  }

  @Override
  public void removeEntry(long node, long entryId) {}

  @Override
  public void insertText(long family, int[] key, String characters, long copy) {
    addStep(Action.INSERT_TEXT, family, "", characters);
  }

  @Override
  public void removeText(long family, int siteIndex, int offset, int length, long copy) {
    addStep(Action.REMOVE_TEXT, family, "", Integer.toString(length));
  }

  @Override
  public void recordSkipped(long node) {
    addStep(Action.SKIP, node, "", "");
  }

  private void addStep(Action action, long node, String name, String value) {
    steps.add(new EditStep(action, sites.unpack(node), name, value));
  }
}
