package keel.core.edit.text;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import keel.core.Conflict;
import keel.core.InvalidOperationException;
import keel.core.Mark;
import keel.core.NodeState;
import keel.core.PinnedUnicode;
import keel.core.conflict.ConflictFinder;
import keel.core.conflict.SideTypists;
import keel.core.conflict.TextConflict;
import keel.core.conflict.TextConflict.Span;
import keel.core.conflict.TextConflicts;
import keel.core.edit.context.Arguments;
import keel.core.edit.context.ChildKeys;
import keel.core.edit.context.EditContext;
import keel.core.edit.context.Revision;
import keel.core.edit.context.TextCursor;
import keel.core.paragraph.NodeText;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.HiddenSide;
import keel.core.state.KeyRange;
import keel.core.state.Node;
import keel.core.state.PackedIds;
import keel.core.state.Run;
import keel.core.text.Confirmations;
import keel.core.text.Marks;
import keel.core.text.Patch;
import keel.core.text.Words;
import keel.core.tree.ChildLists;
import keel.core.tree.Joins;
import org.jspecify.annotations.Nullable;

/** Gives the range of a text conflict the text and the marks of one side, and closes it. */
public record TextConflictResolver(
    EditContext edit,
    TextOperations texts,
    MarkOperations marks,
    SideOperations sides,
    Consumer<TextCursor> splitter,
    Consumer<Node> separator,
    BiConsumer<Node, Node> joiner) {
  private static final String BREAK = String.valueOf(Words.PARAGRAPH_BREAK);

  /** A negative {@code sideIndex} keeps the shown text. */
  public void resolveConflict(Node node, Conflict listed, int sideIndex) {
    edit.texts.openText(node);
    for (TextConflict conflict : TextConflicts.findResolvable(edit.nodes, node)) {
      if (conflict.spans().getFirst().from() == listed.from()) {
        sides.closeSides(conflict);
        TextConflict.Version version =
            sideIndex < 0 ? null : findVersion(conflict, listed.sides().get(sideIndex));
        if (version == null || conflict.isShown(version)) {
          confirmShownText(conflict.spans());
          openRemovalConflicts(conflict);
        } else {
          checkComplete(Objects.requireNonNull(version.hidden()), sideIndex);
          eraseDeletedSpans(conflict.deletedSpans(), version.hidden());
          // The breaks change first, so an undo reverts them only between the words that they had.
          List<Span> spans =
              version.text().contains(BREAK)
                  ? separateSpans(conflict.spans(), version)
                  : joinSpans(conflict.spans(), version);
          writeVersion(
              joinSpans(new SideRestorer(edit, texts).restoreSide(spans, version), version),
              version);
        }
      }
    }
  }

  /** Chooses {@code version} in the conflict at {@code span}. Returns false if none lists it. */
  boolean chooseVersion(Span span, TextConflict.Version version) {
    Node host = edit.nodes.getNode(span.host());
    for (Conflict listed : ConflictFinder.findOpen(edit.nodes, host)) {
      int sideIndex =
          SideTypists.creditMergedAuthors(edit.nodes, listed).sides().stream()
              .map(Conflict.Side::entry)
              .toList()
              .indexOf(edit.sites.unpack(version.author()));
      if (listed.kind() == Conflict.Kind.CONCURRENT_TEXT
          && listed.from() == span.from()
          && sideIndex >= 0) {
        resolveConflict(host, listed, sideIndex);
        return true;
      }
    }
    return false;
  }

  /** Gives the range {@code text} with {@code textMarks}, which need not be those of a side. */
  public void resolveWithText(Node node, Conflict listed, String text, List<Mark> textMarks) {
    for (Conflict.Side side : listed.sides()) {
      if (text.equals(side.value())
          && Marks.computeCoverage(textMarks).equals(Marks.computeCoverage(side.marks()))) {
        resolveConflict(node, listed, listed.sides().indexOf(side)); // It keeps the side's keys.
        return;
      }
    }
    edit.texts.openText(node);
    for (TextConflict conflict : TextConflicts.findResolvable(edit.nodes, node)) {
      if (conflict.spans().getFirst().from() == listed.from()) {
        sides.closeSides(conflict);
        openRemovalConflicts(conflict);
        TextConflict.Version version =
            new TextConflict.Version(edit.getLatestId(), text, textMarks);
        writeVersion(
            text.contains(BREAK) ? conflict.spans() : joinSpans(conflict.spans(), version),
            version);
        return;
      }
    }
  }

  private void openRemovalConflicts(TextConflict conflict) {
    for (Span span : conflict.deletedSpans()) {
      conflict.versions().stream()
          .map(TextConflict.Version::hidden)
          .filter(Objects::nonNull)
          .filter(side -> !side.text().contains(PinnedUnicode.stripWhiteSpace(readSpan(span))))
          .findFirst()
          .ifPresent(side -> openRemovalConflict(span, side));
    }
  }

  /**
   * The visible paragraphs get all of {@code side}, so a deleted one must not return with the text
   * that it replaces. Text that only another version has was in no listed side, and so becomes a
   * new conflict.
   */
  private void eraseDeletedSpans(List<Span> spans, HiddenSide side) {
    LongSet hosts = new LongOpenHashSet();
    for (Span span : spans) {
      if (hosts.contains(span.host())) {
        continue;
      }
      Node host = edit.nodes.getNode(span.host());
      HiddenSide deleted =
          SideReader.of(NodeText.of(edit.nodes, host), edit.sites)
              .readSide(side.author(), span.from(), span.to());
      if (deleted.sources().stream()
          .allMatch(source -> isReplacedBy(source, deleted.getCharacters(source), side))) {
        hosts.add(host.id);
        texts.spliceText(host, span.from(), span.to() - span.from(), "", null);
      } else {
        openRemovalConflict(span, side);
      }
    }
  }

  /**
   * Opens a conflict between the text of {@code span} and its removal by the author of {@code
   * side}.
   */
  private void openRemovalConflict(Span span, HiddenSide side) {
    Revision text = Revision.of(NodeText.of(edit.nodes, edit.nodes.getNode(span.host())));
    Patch.Item<Entry.TextSides> rest =
        SideRanges.createEntry(
            edit,
            text,
            span.from(),
            span.to(),
            edit.getLatestId(),
            List.of(new HiddenSide(side.author(), "", List.of(), List.of())));
    sides.setSideOpen(edit.nodes.getNode(rest.family()), rest.content(), true);
  }

  /**
   * Returns whether {@code side} has each character of {@code source}, or its author removed it. A
   * merge's copy has other keys, and is compared by value.
   */
  private boolean isReplacedBy(HiddenSide.Source source, String characters, HiddenSide side) {
    Node family = edit.nodes.getNode(source.family());
    Run run = source.run();
    if (family.<Entry.TextMerge>getList(EntryKind.TEXT_MERGE).stream()
        .anyMatch(
            merge -> merge.firstId() <= run.getNewestId() && run.getNewestId() <= merge.id())) {
      return side.text().contains(characters);
    }
    List<Run> replaced = new ArrayList<>(List.of(side.toText(family.id, edit.sites).getRuns()));
    family.<Entry.Tombstone>getList(EntryKind.TOMBSTONE).stream()
        .filter(each -> PackedIds.getSiteIndex(each.id()) == PackedIds.getSiteIndex(side.author()))
        .forEach(each -> replaced.add(each.toRun()));
    return IntStream.range(0, run.length())
        .mapToObj(index -> run.slice(index, index + 1))
        .allMatch(key -> replaced.stream().anyMatch(each -> each.countSharedCharacters(key) > 0));
  }

  /** Storing the merge can change the order of the versions. */
  private static TextConflict.Version findVersion(TextConflict conflict, Conflict.Side side) {
    return conflict.versions().stream()
        .filter(version -> version.text().equals(side.value()))
        .max(
            Comparator.comparing(
                version ->
                    Marks.computeCoverage(version.marks())
                        .equals(Marks.computeCoverage(side.marks()))))
        .orElseThrow(
            () ->
                new InvalidOperationException(
                    InvalidOperationException.Code.UNKNOWN_CONFLICT,
                    "the conflict has other sides now"));
  }

  private static void checkComplete(HiddenSide side, int sideIndex) {
    if (side.isIncomplete()) {
      throw Arguments.createBadRequest(
          "side="
              + sideIndex
              + " has "
              + Words.UNKNOWN_TEXT
              + " for text that is no longer kept; type the right text and keep that");
    }
  }

  /** Gives a concurrent choice of another side something to conflict with. */
  private void confirmShownText(List<Span> spans) {
    for (Span span : spans) {
      SideReader reader =
          SideReader.of(NodeText.of(edit.nodes, edit.nodes.getNode(span.host())), edit.sites);
      Patch.Item<Entry.TextSides> range =
          SideRanges.createEntry(
              edit, reader.text(), span.from(), span.to(), span.host(), List.of());
      HiddenSide shown = reader.readSide(range.content().id(), span.from(), span.to());
      edit.insertEntry(range.family(), Confirmations.createConfirmation(range.content(), shown));
    }
  }

  /**
   * Joins adjacent paragraphs unless {@code version} has the same ones. Its characters then keep
   * their keys, and need not be typed again in another paragraph.
   */
  private List<Span> joinSpans(List<Span> spans, TextConflict.Version version) {
    if (version
        .text()
        .equals(spans.stream().map(this::readSpan).collect(Collectors.joining(BREAK)))) {
      return spans;
    }
    List<Span> joined = new ArrayList<>(List.of(spans.getFirst()));
    for (Span span : spans.subList(1, spans.size())) {
      Span last = joined.getLast();
      Node node = edit.nodes.getNode(span.host());
      Node target =
          node.state == NodeState.LIVE ? new ChildKeys(edit).findPreviousSibling(node) : null;
      if (target != null
          && target.id == last.host()
          && target.state == NodeState.LIVE
          && target.getChildCount() == 0
          && span.from() == 0
          && last.to() == NodeText.of(edit.nodes, target).getCharacters().length()) {
        joiner.accept(node, target);
        joined.set(joined.size() - 1, new Span(last.host(), last.from(), last.to() + span.to()));
      } else {
        joined.add(span);
      }
    }
    return joined;
  }

  /** Separates the joined paragraphs of a single span that start a paragraph in {@code version}. */
  private List<Span> separateSpans(List<Span> spans, TextConflict.Version version) {
    Span span = spans.getFirst();
    Node host = edit.nodes.getNode(span.host());
    if (spans.size() > 1 || host.state != NodeState.LIVE) {
      return spans;
    }
    HiddenSide side = Objects.requireNonNull(version.hidden());
    int from = span.from() + version.hiddenOffset();
    int to = span.to() - version.text().length() + version.hiddenOffset() + side.text().length();
    List<Span> separated = new ArrayList<>(spans);
    NodeText text = NodeText.of(edit.nodes, host);
    int offset = text.getCharacters().length();
    for (NodeText.Segment segment : text.listJoinedSegments().reversed()) {
      offset -= segment.slice().length();
      Node member = from <= offset && offset <= to ? findSeparableMember(host, offset) : null;
      if (member != null && startsParagraph(member, side)) {
        separator.accept(member);
        separated.set(0, new Span(member.id, 0, separated.getFirst().to() - offset));
        separated.addFirst(new Span(host.id, span.from(), offset));
      }
    }
    return separated;
  }

  private boolean startsParagraph(Node member, HiddenSide side) {
    Node family = edit.nodes.getTextFamily(member);
    return side.sources().stream()
        .filter(
            source ->
                source.family() == family.id
                    && KeyRange.findOwner(
                            family, EntryKind.TEXT_BOUNDARY, source.run().key(), edit.sites)
                        == member.id)
        .limit(1)
        .anyMatch(source -> side.text().startsWith(BREAK, source.offset() - 1));
  }

  private String readSpan(Span span) {
    return NodeText.of(edit.nodes, edit.nodes.getNode(span.host()))
        .getCharacters()
        .substring(span.from(), span.to());
  }

  /** Each span takes one paragraph of {@code version}. The last takes the rest, and is split. */
  private void writeVersion(List<Span> spans, TextConflict.Version version) {
    String text = version.text();
    int start = 0;
    for (Span span : spans) {
      int end = text.indexOf(Words.PARAGRAPH_BREAK, start);
      end = end < 0 || span.equals(spans.getLast()) ? text.length() : end;
      writeSpan(span, version, start, end);
      start = Math.min(end + 1, text.length());
    }
  }

  private void writeSpan(Span span, TextConflict.Version version, int start, int end) {
    Node host = edit.nodes.getNode(span.host());
    String text = version.text().substring(start, end);
    texts.runWithoutSideUpdates(() -> typeDifference(host, span, text.replace(BREAK, "")));
    // A space stands for each break until the marks are added, and for good in a deleted node.
    int[] breaks =
        IntStream.range(0, text.length())
            .filter(index -> text.startsWith(BREAK, index))
            .map(index -> span.from() + index)
            .toArray();
    Arrays.stream(breaks).forEach(offset -> texts.spliceText(host, offset, 0, " ", null));
    marks.writeMarks(
        host,
        span.from(),
        span.from() + text.length(),
        Marks.sliceMarks(version.marks(), start, end, span.from()));
    if (breaks.length == 0) {
      confirmShownText(List.of(new Span(host.id, span.from(), span.from() + text.length())));
    }
    for (int index = breaks.length - 1; index >= 0 && host.state == NodeState.LIVE; index--) {
      texts.spliceText(host, breaks[index], 1, "", null);
      Node joined = findSeparableMember(host, breaks[index]);
      if (joined == null) {
        splitter.accept(texts.findSplitPoint(host, breaks[index], null));
      } else {
        separator.accept(joined);
      }
    }
  }

  /**
   * Returns the joined node that has the text of {@code host} from {@code offset} on, if its
   * position directly follows. Unlike a split, two equal choices separate it once.
   */
  private @Nullable Node findSeparableMember(Node host, int offset) {
    List<NodeText.Segment> segments = NodeText.of(edit.nodes, host).segments();
    Node next = ChildLists.findListedSibling(edit.nodes, host, 1);
    int start = 0;
    for (int index = 1; index < segments.size(); index++) {
      start += segments.get(index - 1).slice().length();
      Node member = segments.get(index).member();
      if (start == offset
          && member.getDeleteMarkers().stream().noneMatch(marker -> edit.isNew(marker.id()))
          && host.getChildCount() == 0
          && Joins.listMembers(edit.nodes, member).size() == segments.size() - index
          && edit.nodes.getOwner(member.placement).id == edit.nodes.getOwner(host.placement).id
          && edit.keys.isOrdered(host.placement.key(), member.placement.key())
          && (next == null || edit.keys.isOrdered(member.placement.key(), next.placement.key()))) {
        return member;
      }
    }
    return null;
  }

  /** Gives {@code span} the characters {@code text}, and keeps those at its ends that match. */
  private void typeDifference(Node host, Span span, String text) {
    String shown = readSpan(span);
    int start = 0;
    int maxCount = Math.min(shown.length(), text.length());
    while (start < maxCount && shown.codePointAt(start) == text.codePointAt(start)) {
      start = text.offsetByCodePoints(start, 1);
    }
    int end = text.length();
    int growth = text.length() - shown.length();
    while (start < Math.min(end, end - growth)
        && shown.codePointBefore(end - growth) == text.codePointBefore(end)) {
      end = text.offsetByCodePoints(end, -1);
    }
    texts.spliceText(
        host, span.from() + start, end - growth - start, text.substring(start, end), null);
  }
}
