package keel.core.history;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import keel.core.Id;
import keel.core.Mark;
import keel.core.NodeState;
import keel.core.Operation;
import keel.core.Position;
import keel.core.conflict.ConditionPath;
import keel.core.paragraph.NodeText;
import keel.core.state.Boundaries;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.KeyRange;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.text.Words;
import keel.core.tree.Candidates;
import keel.core.tree.ChildLists;
import keel.core.tree.Joins;
import keel.core.tree.Placements;
import keel.core.tree.TextSlice;
import org.jspecify.annotations.Nullable;

/**
 * Plans the return of a node's text to an earlier version. Splits and joins since then have moved
 * text between nodes, so they are reverted too: no other paragraph's text is removed or repeated.
 *
 * @param operations receives the plan
 */
record TextReversion(NodeSource nodes, Node node, NodeVersion earlier, List<Operation> operations) {
  /** The part of the earlier text that {@code host} shows now, and the members that own it. */
  private record Piece(Node host, List<Long> members, StringBuilder text, List<Mark> marks) {
    Piece(Node host) {
      this(host, new ArrayList<>(), new StringBuilder(), new ArrayList<>());
    }

    void appendRange(NodeVersion version, int from, int to) {
      sliceMarks(version.marks(), from, to).forEach(mark -> marks.add(mark.shift(text.length())));
      text.append(version.text(), from, to);
    }
  }

  /** {@code resultOffset} is that of {@code insert} once all hunks are applied. */
  private record Hunk(int offset, int deleteCount, String insert, int resultOffset) {}

  private static final Pattern SENTENCE_BOUNDARY = Pattern.compile("(?<=[.!?] )");

  /** {@code revision} names the node's text in this state, so that later typing is kept. */
  void planText(@Nullable String revision) {
    List<Piece> allPieces = listPieces();
    // A paragraph without any of the earlier text is new, although a split created it.
    List<Piece> pieces =
        allPieces.stream()
            .filter(piece -> piece.host.id == node.id || !piece.text.isEmpty())
            .toList();
    List<Operation> joins = new ArrayList<>();
    for (int index = 0; index < pieces.size(); index++) {
      Piece piece = pieces.get(index);
      boolean isPart = piece.host.state == NodeState.LIVE && piece.members.contains(piece.host.id);
      List<Node> joined =
          index > 0 && isPart
              ? listJoinedParts(pieces.get(index - 1).host, piece.host, allPieces)
              : List.of();
      if (index > 0
          && (joined.isEmpty()
              || !ConditionPath.getConditions(piece.host)
                  .equals(ConditionPath.getConditions(node)))) {
        break; // Someone has given that text another position or other hulls, with which it stays.
      }
      NodeText shown = NodeText.of(nodes, piece.host);
      joined.forEach(part -> joins.add(new Operation.JoinText(getId(part), getId(node))));
      if (!planPiece(
          piece,
          shown,
          index == 0 || revision == null ? revision : shown.getRevision(nodes.sites))) {
        break;
      }
    }
    operations.addAll(joins);
  }

  /**
   * Returns the empty parts between {@code previous} and {@code next}, and then {@code next}.
   * Returns no node if anything else is between them.
   */
  private List<Node> listJoinedParts(Node previous, Node next, List<Piece> pieces) {
    List<Node> parts = new ArrayList<>();
    Node last = previous;
    for (Piece piece : pieces) {
      if (follows(next, last)) {
        parts.add(next);
        return parts;
      }
      if (isEmptyPart(piece) && follows(piece.host, last)) {
        last = piece.host;
        parts.add(last);
      }
    }
    return List.of();
  }

  private boolean isEmptyPart(Piece piece) {
    return piece.text.isEmpty()
        && piece.host.state == NodeState.LIVE
        && piece.members.contains(piece.host.id)
        && piece.host.getChildCount() == 0
        && NodeText.of(nodes, piece.host).getCharacters().isEmpty();
  }

  /** Divides the earlier text among the visible nodes that show it now. The first is this node. */
  private List<Piece> listPieces() {
    Map<Long, Integer> starts = findMemberStarts();
    Piece piece = new Piece(node);
    Map<Long, Piece> piecesByHost = new LinkedHashMap<>(Map.of(Joins.findHost(nodes, node), piece));
    int start = 0;
    for (Map.Entry<Long, Integer> member : starts.entrySet()) {
      Node host = nodes.getNode(Joins.findHost(nodes, member.getKey()));
      Piece next = piece; // The text of a deleted part returns to the piece before it.
      if (host.state.isVisible() || piecesByHost.containsKey(host.id)) {
        boolean precedesNewText =
            NodeText.of(nodes, host).segments().stream()
                .map(segment -> segment.member().id)
                .takeWhile(id -> id == host.id || starts.containsKey(id))
                .anyMatch(member.getKey()::equals);
        // Behind text that has been joined since, a member stays as it is.
        next =
            precedesNewText || Joins.isJoined(nodes, node)
                ? piecesByHost.computeIfAbsent(host.id, _ -> new Piece(host))
                : new Piece(nodes.getNode(member.getKey()));
      }
      if (next.host.id != piece.host.id) {
        int end = Math.max(start, earlier.mapOffset(member.getValue()));
        piece.appendRange(earlier, start, end);
        start = end;
        piece = next;
      }
      piece.members.add(member.getKey());
    }
    piece.appendRange(earlier, start, earlier.text().length());
    return List.copyOf(piecesByHost.values());
  }

  /** Returns the members that now own the earlier text, in order, each with its offset in it. */
  private Map<Long, Integer> findMemberStarts() {
    Map<Long, Integer> starts = new LinkedHashMap<>();
    int offset = 0;
    for (NodeVersion.Source source : earlier.sources()) {
      Boundaries boundaries = nodes.getNode(source.family()).getBoundaries(EntryKind.TEXT_BOUNDARY);
      int first = findMemberIndex(boundaries, source.range());
      int[] upper = source.range().upper();
      int last = upper == null ? boundaries.size() : boundaries.countBefore(upper, nodes.sites);
      starts.putIfAbsent(boundaries.getMember(first), offset);
      for (int index = first; index < last; index++) {
        Entry.Boundary boundary = boundaries.get(index);
        starts.putIfAbsent(
            boundary.member(), offset + source.text().getRank(boundary.key(), nodes.sites));
      }
      offset += source.text().length();
    }
    return starts;
  }

  /** Returns the index of the member that now owns the start of {@code range}. */
  private int findMemberIndex(Boundaries boundaries, KeyRange range) {
    int[] lower = range.lower();
    int index = lower == null ? 0 : boundaries.countBefore(lower, nodes.sites);
    return index < boundaries.size() && Arrays.equals(boundaries.get(index).key(), lower)
        ? index + 1
        : index;
  }

  /** Returns false if it separates text that has been joined since, which then follows the host. */
  private boolean planPiece(Piece piece, NodeText shown, @Nullable String revision) {
    int length = shown.segments().getFirst().slice().length();
    for (NodeText.Segment segment : shown.listJoinedSegments()) {
      if (!piece.members.contains(segment.member().id)) {
        boolean isInPosition = follows(segment.member(), piece.host);
        planReplacement(
            piece,
            shown,
            length,
            revision,
            isInPosition ? planRestore(segment.member(), piece.host) : List.of());
        // A restore would put the joined text where the host was before its move.
        if (!isInPosition && piece.host.state == NodeState.LIVE) {
          operations.add(new Operation.SplitText(getId(piece.host), piece.text.length(), null));
        }
        return false;
      }
      length += segment.slice().length();
    }
    planReplacement(piece, shown, length, revision, List.of());
    return true;
  }

  /** Separates {@code joined}, with the children that the join gave to {@code host}. */
  private List<Operation> planRestore(Node joined, Node host) {
    List<Operation> restore = new ArrayList<>(List.of(new Operation.Restore(getId(joined))));
    for (long id : ChildLists.getVisibleChildren(nodes, host).toLongArray()) {
      Node child = nodes.getNode(id);
      if (child.placement.kind() == EntryKind.TARGET
          && nodes.getOwner(Candidates.getNext(child, child.placement)).id == joined.id) {
        restore.add(new Operation.Move(getId(child), getId(joined), Position.LAST));
      }
    }
    return restore;
  }

  /** Returns whether {@code next} is placed as the next sibling or first child of {@code host}. */
  private boolean follows(Node next, Node host) {
    Position position = Placements.findPosition(nodes, next, next.placement);
    return host.state == NodeState.LIVE
        && position.equals(
            nodes.getOwner(next.placement).id == host.id
                ? Position.FIRST
                : new Position.After(getId(host)));
  }

  private Id getId(Node other) {
    return nodes.sites.unpack(other.id);
  }

  /**
   * Makes the first {@code length} characters of {@code shown} those of {@code piece}. Replaces the
   * whole words that differ, and then all marks. {@code separation} precedes the insertion, which
   * at the end would go into the text that it separates.
   */
  private void planReplacement(
      Piece piece,
      NodeText shown,
      int length,
      @Nullable String revision,
      List<Operation> separation) {
    Id id = getId(piece.host);
    String from = shown.getCharacters().substring(0, length);
    String to = piece.text.toString();
    List<Mark> shownMarks = sliceMarks(shown.getMarks(nodes.sites), 0, length);
    List<Mark> marks = piece.marks;
    if (from.equals(to) && shownMarks.equals(marks)) {
      operations.addAll(separation);
      return;
    }
    for (String type : new TreeSet<>(shownMarks.stream().map(Mark::type).toList())) {
      operations.add(new Operation.RemoveMark(id, 0, length, type, revision));
    }
    List<Hunk> hunks =
        separation.isEmpty() ? listHunks(from, to) : List.of(createHunk(from, to, 0, 0));
    // From the end, so that the offsets hold with and without a revision.
    for (Hunk hunk : hunks.reversed()) {
      if (separation.isEmpty()) {
        operations.add(
            new Operation.Splice(id, hunk.offset, hunk.deleteCount, hunk.insert, revision));
      } else {
        operations.add(new Operation.Splice(id, hunk.offset, hunk.deleteCount, "", revision));
        operations.addAll(separation);
        operations.add(new Operation.Splice(id, hunk.offset, 0, hunk.insert, null));
      }
    }
    for (Hunk hunk : hunks) {
      for (String type : hunk.insert.isEmpty() ? Set.<String>of() : listStoredMarkTypes(shown)) {
        operations.add(
            new Operation.RemoveMark(
                id, hunk.resultOffset, hunk.resultOffset + hunk.insert.length(), type, null));
      }
    }
    for (Mark mark : marks) {
      operations.add(new Operation.AddMark(id, mark, null));
    }
  }

  /** Keeps the sentences that both texts have once, and so the comments on them. Never empty. */
  private static List<Hunk> listHunks(String from, String to) {
    Map<String, Integer> targetOffsets = indexUniqueSentences(to);
    List<Hunk> hunks = new ArrayList<>();
    int fromStart = 0;
    int toStart = 0;
    for (Map.Entry<String, Integer> sentence : indexUniqueSentences(from).entrySet()) {
      int toOffset = targetOffsets.getOrDefault(sentence.getKey(), -1);
      if (toOffset >= toStart) {
        hunks.add(
            createHunk(
                from.substring(fromStart, sentence.getValue()),
                to.substring(toStart, toOffset),
                fromStart,
                toStart));
        fromStart = sentence.getValue() + sentence.getKey().length();
        toStart = toOffset + sentence.getKey().length();
      }
    }
    hunks.add(createHunk(from.substring(fromStart), to.substring(toStart), fromStart, toStart));
    hunks.removeIf(hunk -> hunk.deleteCount == 0 && hunk.insert.isEmpty());
    return hunks.size() < 2 ? List.of(createHunk(from, to, 0, 0)) : hunks;
  }

  private static Map<String, Integer> indexUniqueSentences(String text) {
    Map<String, Integer> offsets = new LinkedHashMap<>();
    int offset = 0;
    for (String sentence : SENTENCE_BOUNDARY.split(text, -1)) {
      offsets.merge(sentence, sentence.isEmpty() ? -1 : offset, (_, _) -> -1);
      offset += sentence.length();
    }
    offsets.values().removeIf(each -> each < 0);
    return offsets;
  }

  private static Hunk createHunk(String from, String to, int fromOffset, int toOffset) {
    int prefix = measureCommonPrefix(from, to);
    int suffix = measureCommonSuffix(from.substring(prefix), to.substring(prefix));
    return new Hunk(
        fromOffset + prefix,
        from.length() - suffix - prefix,
        to.substring(prefix, to.length() - suffix),
        toOffset + prefix);
  }

  private static int measureCommonPrefix(String from, String to) {
    int prefix = Arrays.mismatch(from.toCharArray(), to.toCharArray());
    while (prefix > 0 && !isWordEnd(from.charAt(prefix - 1))) {
      prefix--;
    }
    return prefix < 0 ? from.length() : prefix;
  }

  private static int measureCommonSuffix(String from, String to) {
    int suffix = 0;
    while (suffix < Math.min(from.length(), to.length())
        && from.charAt(from.length() - 1 - suffix) == to.charAt(to.length() - 1 - suffix)) {
      suffix++;
    }
    while (suffix > 0 && !isWordEnd(from.charAt(from.length() - suffix))) {
      suffix--;
    }
    return suffix;
  }

  /** A mark that covers no character of the node now can still cover an insertion. */
  private static Set<String> listStoredMarkTypes(NodeText shown) {
    Set<String> types = new TreeSet<>();
    for (TextSlice slice : shown.listSlices()) {
      slice.family().<Entry.Markup>getList(EntryKind.MARK).forEach(mark -> types.add(mark.type()));
    }
    return types;
  }

  private static boolean isWordEnd(char character) {
    return !Character.isSurrogate(character) && Words.isSeparator(character);
  }

  private static List<Mark> sliceMarks(List<Mark> marks, int from, int to) {
    return marks.stream()
        .filter(mark -> Math.max(mark.from(), from) < Math.min(mark.to(), to))
        .map(
            mark ->
                new Mark(
                    Math.max(mark.from(), from) - from,
                    Math.min(mark.to(), to) - from,
                    mark.type(),
                    mark.attributes()))
        .toList();
  }
}
