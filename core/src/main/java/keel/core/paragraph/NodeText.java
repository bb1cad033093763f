package keel.core.paragraph;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import keel.core.Hashes;
import keel.core.Mark;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.KeyRange;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.OrderKeys;
import keel.core.state.SiteTable;
import keel.core.state.Text;
import keel.core.text.MarkChange;
import keel.core.tree.TextSlice;
import org.jspecify.annotations.Nullable;

/**
 * The text that a node shows: its own range of its family, and then those of the nodes that are
 * {@link Joins joined} to it, with concurrent edits {@link TextResolution merged}. Valid until the
 * next change of the state.
 *
 * @param segments never empty; the first is the node's own
 */
public record NodeText(List<Segment> segments) {
  private static final char MARK_SUFFIX_SEPARATOR = '.';

  /** The own range of one node. */
  public record Segment(Node member, TextSlice slice) {}

  public static NodeText of(NodeSource nodes, Node node) {
    return of(nodes, node, nodes.getTextFamily(node));
  }

  /** As above, for a caller that has loaded the text family of {@code node}. */
  public static NodeText of(NodeSource nodes, Node node, Node textFamily) {
    return textFamily.hasDerivedText() || textFamily.hasKind(EntryKind.WORD_CHANGE)
        ? of(nodes, node, TextResolution.of(nodes, textFamily))
        : new NodeText(List.of(new Segment(node, TextSlice.of(textFamily, node.id, nodes.sites))));
  }

  public static NodeText of(NodeSource nodes, Node node, TextResolution resolution) {
    List<Segment> segments = new ArrayList<>(1);
    for (Node member : resolution.joins.listMembers(node)) {
      Node family = resolution.getFamily(member.textFamily);
      segments.add(new Segment(member, TextSlice.of(family, member.id, nodes.sites)));
    }
    return new NodeText(segments);
  }

  /** Returns the offset in the segment of {@code member} that is nearest to {@code key}, or -1. */
  public int findOffset(long member, int[] key, SiteTable sites) {
    int offset = 0;
    for (Segment segment : segments) {
      if (segment.member().id == member) {
        return offset + segment.slice().findOffset(key, sites);
      }
      offset += segment.slice().length();
    }
    return -1;
  }

  public List<Node> listMembers() {
    return segments.stream().map(Segment::member).toList();
  }

  public Node getNode() {
    return segments.getFirst().member();
  }

  /** Returns false if no other node shows this text. */
  private boolean mayBeJoined() {
    return !getNode().state.isVisible()
        && segments.getFirst().slice().family().<Entry.Join>getList(EntryKind.JOIN).stream()
            .anyMatch(join -> join.member() == getNode().id);
  }

  /** Returns all segments but the node's own. */
  public List<Segment> listJoinedSegments() {
    return segments.subList(1, segments.size());
  }

  /** Returns the index of the segment of {@code member}, or -1. */
  public int findSegment(long member) {
    int index = segments.size() - 1;
    while (index >= 0 && segments.get(index).member().id != member) {
      index--;
    }
    return index;
  }

  /**
   * Returns the node itself, or the last of its first {@code segmentCount} members that was joined
   * from a position between the node and {@code rightKey}. A new sibling follows that one, so a
   * sibling before a joined member is concurrent with the join, and a restore keeps the order.
   */
  public Node findLastAdjacentMember(int segmentCount, int @Nullable [] rightKey, SiteTable sites) {
    Node last = getNode();
    for (Segment segment : segments.subList(1, segmentCount)) {
      Entry.Placement placement = segment.member().placement;
      if (placement.family() == last.placement.family()
          && OrderKeys.compare(last.placement.key(), placement.key(), sites) < 0
          && (rightKey == null || OrderKeys.compare(placement.key(), rightKey, sites) < 0)) {
        last = segment.member();
      }
    }
    return last;
  }

  /** Returns the segments' slices, with adjacent ranges of one family as one slice. */
  public List<TextSlice> listSlices() {
    List<TextSlice> slices = new ArrayList<>(1);
    for (Segment segment : segments) {
      TextSlice slice = segment.slice();
      TextSlice last = slices.isEmpty() ? null : slices.getLast();
      if (last != null
          && last.family().id == slice.family().id
          && areAdjacent(last.range(), slice.range())) {
        KeyRange range = new KeyRange(last.range().lower(), slice.range().upper());
        slices.set(
            slices.size() - 1, new TextSlice(last.family(), range, last.start(), slice.end()));
      } else {
        slices.add(slice);
      }
    }
    return slices;
  }

  /** Returns whether {@code second} directly follows {@code first}, given one family. */
  public static boolean areAdjacent(KeyRange first, KeyRange second) {
    return first.upper() != null && Arrays.equals(first.upper(), second.lower());
  }

  public String getCharacters() {
    if (segments.size() == 1) {
      return segments.getFirst().slice().getCharacters();
    }
    StringBuilder characters = new StringBuilder();
    segments.forEach(segment -> characters.append(segment.slice().getCharacters()));
    return characters.toString();
  }

  /** Returns the marks in order of their start, outer ones first. */
  public List<Mark> getMarks(SiteTable sites) {
    if (segments.size() == 1) {
      return segments.getFirst().slice().getMarks(sites);
    }
    List<Mark> marks = new ArrayList<>();
    int offset = 0;
    for (TextSlice slice : listSlices()) {
      for (Mark mark : slice.getMarks(sites)) {
        marks.add(mark.shift(offset));
      }
      offset += slice.length();
    }
    return marks;
  }

  /** Names the characters, and in a suffix the {@linkplain #listMarkChanges mark changes}. */
  public String getRevision(SiteTable sites) {
    return getTextRevision(sites) + createMarkSuffix(sites);
  }

  /** Returns the {@link #getTextRevision text revision} of the name {@code revision}. */
  public static String removeMarkSuffix(String revision) {
    int index = revision.indexOf(MARK_SUFFIX_SEPARATOR);
    return index < 0 ? revision : revision.substring(0, index);
  }

  /** Returns whether {@code revision} was issued with the present mark changes. */
  public boolean hasMarkChangesOf(String revision, SiteTable sites) {
    return revision.equals(removeMarkSuffix(revision) + createMarkSuffix(sites));
  }

  /** Returns the changes of marks on parts of numbers, in all families of this text. */
  public List<MarkChange> listMarkChanges() {
    List<MarkChange> changes = new ArrayList<>(0);
    for (Segment segment : segments) {
      if (segment.slice().family().hasKind(EntryKind.MARK_TOMBSTONE)) {
        changes.addAll(MarkChange.listAll(segment.slice().family()));
      }
    }
    return changes;
  }

  private String createMarkSuffix(SiteTable sites) {
    long hash = 0;
    for (MarkChange change : listMarkChanges()) {
      hash += sites.hashId(change.markup().id());
    }
    return hash == 0 ? "" : MARK_SUFFIX_SEPARATOR + Long.toString(hash >>> 1, Character.MAX_RADIX);
  }

  /** A joined node has a revision of its own, as a client that read it earlier lacks the join. */
  public String getTextRevision(SiteTable sites) {
    return hashIdentities(sites) + (mayBeJoined() ? "j" : "");
  }

  /** Returns a hash of the characters' identities, which is the same on all peers. */
  public String hashIdentities(SiteTable sites) {
    long hash = 0;
    for (Segment segment : segments) {
      long identities = segment.slice().getText().hashIdentities(sites);
      hash = Hashes.combine(hash + sites.hashId(segment.member().id), identities);
    }
    return Long.toString(hash >>> 1, Character.MAX_RADIX);
  }

  /** As {@link TextDifference#compute}; characters match only in slices with the same index. */
  public List<TextDifference> computeSplices(NodeText after, SiteTable sites) {
    List<TextSlice> oldSlices = listSlices();
    List<TextSlice> newSlices = after.listSlices();
    List<TextDifference> splices = new ArrayList<>();
    int oldOffset = 0;
    int newOffset = 0;
    for (int index = 0; index < Math.max(oldSlices.size(), newSlices.size()); index++) {
      TextSlice old = index < oldSlices.size() ? oldSlices.get(index) : null;
      TextSlice current = index < newSlices.size() ? newSlices.get(index) : null;
      Text oldText = old == null ? Text.EMPTY : old.getText();
      Text newText = current == null ? Text.EMPTY : current.getText();
      for (TextDifference splice :
          old != null && current != null && old.family().id == current.family().id
              ? TextDifference.compute(oldText, newText, sites)
              : List.of(new TextDifference(0, oldText.length(), 0, newText.length()))) {
        appendSplice(splices, splice, oldOffset, newOffset);
      }
      oldOffset += oldText.length();
      newOffset += newText.length();
    }
    return splices;
  }

  /** Returns the characters from {@code from} (inclusive) to {@code to} (exclusive). */
  public String substring(int from, int to) {
    TextSlice own = segments.getFirst().slice();
    return to <= own.length()
        ? own.family().text.substring(own.start() + from, own.start() + to)
        : getCharacters().substring(from, to);
  }

  /** Appends {@code splice} with shifted indexes, as part of the last splice if it adjoins that. */
  private static void appendSplice(
      List<TextDifference> splices, TextDifference splice, int oldOffset, int newOffset) {
    int oldIndex = oldOffset + splice.oldIndex();
    TextDifference last = splices.isEmpty() ? null : splices.getLast();
    if (last != null && last.oldIndex() + last.deleteCount() == oldIndex) {
      splices.set(
          splices.size() - 1,
          new TextDifference(
              last.oldIndex(),
              last.deleteCount() + splice.deleteCount(),
              last.newIndex(),
              last.insertCount() + splice.insertCount()));
    } else if (splice.deleteCount() + splice.insertCount() > 0) {
      splices.add(
          new TextDifference(
              oldIndex, splice.deleteCount(), newOffset + splice.newIndex(), splice.insertCount()));
    }
  }
}
