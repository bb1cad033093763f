package keel.peer.api.release;

import java.util.ArrayList;
import java.util.List;
import keel.core.Change;
import keel.core.Id;
import keel.formats.comparison.Comparison;
import keel.formats.presentation.Presenter;
import keel.peer.api.context.RequestIds;
import keel.peer.past.SelectedState;
import org.jspecify.annotations.Nullable;

/**
 * A comparison that is read in pages. All pages come from one walk, because a split or join is
 * found from each of its nodes. Used by one thread at a time.
 */
public final class ComparisonListing {
  final SelectedState baseline;
  final SelectedState state;

  private final Comparison comparison;

  /** The walked changes from index {@link #startIndex} on. */
  private final List<Change> buffer = new ArrayList<>();

  private int startIndex;
  private @Nullable Id nextNode;

  public ComparisonListing(SelectedState baseline, SelectedState state, String node) {
    this.baseline = baseline;
    this.state = state;
    Id root = RequestIds.parseNodeId(node, state.snapshot().getRootId());
    comparison = new Comparison(baseline.snapshot(), state.snapshot(), root, _ -> true);
    nextNode = root;
  }

  boolean canReadFrom(int index) {
    return index >= startIndex;
  }

  /** Returns up to {@code count} changes from {@code index} on, and discards the earlier ones. */
  List<Change> readChanges(int index, int count, Presenter formerPresenter, Presenter presenter) {
    comparison.includeDerivedChanges(formerPresenter, presenter);
    int bufferIndex = startIndex;
    startIndex = Integer.MAX_VALUE; // A walk that fails cannot be continued.
    if (nextNode != null && bufferIndex + buffer.size() < index + count) {
      nextNode = comparison.reportChanges(nextNode, index + count, buffer::add);
    }
    buffer.subList(0, Math.min(buffer.size(), index - bufferIndex)).clear();
    startIndex = index;
    return buffer.stream().limit(count).toList();
  }
}
