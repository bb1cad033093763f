package keel.core.differential;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import keel.core.DocumentView;
import keel.core.Id;
import keel.core.Mark;
import keel.core.NodeState;
import keel.core.NodeView;
import keel.core.TreeChange;
import keel.core.ot.Step;
import keel.core.property.Dumps;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;
import keel.core.state.Run;
import keel.core.state.SiteTable;

/** The Java side of the text format in {@code proof/Replay/Format.lean}. */
record LeanFormat(SiteTable sites) {
  /** The fields of the Lean structure {@code Entry} that only some kinds have. */
  private static final class EntryFields {
    long timestamp;
    long moveTimestamp;
    long moveId;
    long family;
    long reference;
    long textFamily;
    int[] key = {};
    List<?> name = List.of();
    List<?> value = List.of();
    long[] context = {};
  }

  /** Encodes the steps of one edit without their indexes. */
  String encodeChanges(List<Step> steps) {
    // A step does not have the families of a new node; the boundary that names the node does.
    Map<Long, Step> boundaries = new HashMap<>();
    for (Step step : steps) {
      if (step.entry() instanceof Entry.Boundary boundary) {
        boundaries.put(boundary.member(), step);
      }
    }
    return steps.stream()
        .map(step -> ";" + encodeChange(step, boundaries.get(step.node())))
        .collect(joining());
  }

  String describeSteps(List<Step> steps) {
    return steps.stream()
        .map(step -> describeChange(step) + " at " + step.index())
        .collect(joining(";"));
  }

  String describeChange(Step step) {
    return (step.isInsert() ? "+" : "-")
        + describeId(sites.unpack(step.node()))
        + " "
        + step.entry().kind().ordinal()
        + " "
        + describeId(sites.unpack(getSpentId(step)))
        + " "
        + (step.entry() instanceof Entry.CodeUnit unit ? encodeKey(unit.key()) : List.of());
  }

  static String describeTree(DocumentView document) {
    return Dumps.listAllNodes(document).stream()
        .map(
            node ->
                joinWords(
                    describeId(node.id()),
                    describeId(node.parent()),
                    node.state().isVisible(),
                    describeContent(node)))
        .collect(joining(";"));
  }

  static String describeTreeChange(TreeChange change) {
    return switch (change) {
      case TreeChange.Insert(NodeView node, int index, _) ->
          joinWords(
              "insert",
              describeId(node.id()),
              describeId(node.parent()),
              index,
              describeContent(node));
      case TreeChange.Move(Id node, Id parent, int index) ->
          joinWords("move", describeId(node), describeId(parent), index);
      case TreeChange.Delete(Id node) -> joinWords("delete", describeId(node));
      case TreeChange.Splice(Id node, int offset, int deleteCount, String insert, _) ->
          joinWords("splice", describeId(node), offset, deleteCount, encodeText(insert));
      case TreeChange.Relabel(Id node, String label) ->
          joinWords("set", describeId(node), "label=" + encodeText(label));
      case TreeChange.SetAttribute(Id node, String name, String value) ->
          joinWords("set", describeId(node), describeAttribute(name, value));
      case TreeChange.SetMarks(Id node, List<Mark> marks) ->
          joinWords("set", describeId(node), describeMarks(marks));
      case TreeChange.SetState(Id node, NodeState state) ->
          joinWords("set", describeId(node), describeState(state));
    };
  }

  private String encodeChange(Step step, Step boundary) {
    EntryFields fields = getFields(step.entry());
    if (step.entry().kind() == EntryKind.INITIAL) {
      EntryKind division = boundary == null ? null : boundary.entry().kind();
      fields.reference = division == EntryKind.CHILD_BOUNDARY ? boundary.node() : step.node();
      fields.textFamily = division == EntryKind.TEXT_BOUNDARY ? boundary.node() : step.node();
    }
    return String.join(
        "|",
        joinWords(
            step.isInsert() ? 1 : 0,
            step.entry().kind().ordinal(),
            fields.timestamp,
            fields.moveTimestamp),
        encodeIds(
            step.node(), getSpentId(step), fields.reference, fields.textFamily, fields.moveId),
        fields.family == PackedIds.NONE ? "" : encodeIds(fields.family),
        joinWords(encodeKey(fields.key).toArray()),
        joinWords(fields.name.toArray()),
        joinWords(fields.value.toArray()),
        encodeIds(fields.context));
  }

  private EntryFields getFields(Entry entry) {
    EntryFields fields = new EntryFields();
    switch (entry) {
      case Entry.UndoMarker _, Entry.NextSibling _ -> {}
      case Entry.Placement placement -> {
        fields.timestamp = placement.timestamp();
        fields.moveTimestamp = placement.moveTimestamp();
        fields.moveId = placement.moveId();
        fields.family = placement.family();
        fields.key = placement.key();
      }
      case Entry.Value value -> {
        fields.timestamp = value.timestamp();
        fields.name = encodeText(value.name());
        fields.value = encodeText(value.value());
      }
      case Entry.Boundary boundary -> {
        fields.key = boundary.key();
        fields.reference = boundary.member();
      }
      case Entry.Markup markup -> {
        fields.key = markup.first();
        fields.name = encodeKey(markup.last());
        fields.value = encodeMarkup(markup.type(), markup.attributes());
      }
      case Entry.CodeUnit unit -> {
        fields.key = unit.key();
        fields.reference = unit.id();
        fields.value = List.of((int) unit.value());
      }
      case Entry.DeleteMarker marker -> fields.context = marker.context();
      case Entry.Skip skip -> fields.reference = skip.placementId();
      case Entry.WordChange change -> fields.key = change.first();
      case Entry.TextHead _,
          Entry.Tombstone _,
          Entry.TextGap _,
          Entry.TextSide _,
          Entry.TextMerge _,
          Entry.JoinContext _,
          Entry.MarkTombstone _ -> {}
      case Entry.Join join -> {
        fields.reference = join.member();
        fields.moveId = join.markerId();
        fields.textFamily = join.family();
        fields.family = join.nextMember();
      }
      case Entry.SplitMarker _, Entry.JoinMarker _, Entry.Dismissal _ -> {}
    }
    return fields;
  }

  /** Returns the id by which a version vector tells whether it contains the step's entry. */
  private static long getSpentId(Step step) {
    if (step.entry() instanceof Entry.CodeUnit unit && unit.id() == Run.ORIGINAL) {
      return OrderKeys.getSiteIndex(unit.key()) == SiteTable.INITIAL_SITE
          ? step.node()
          : new Run(unit.key(), 1, Run.ORIGINAL_ONLY).getNewestId();
    }
    return step.entry().id();
  }

  /** Spells out what {@link OrderKeys#compare} looks up, so that keys compare lexicographically. */
  private List<Long> encodeKey(int[] key) {
    List<Long> numbers = new ArrayList<>();
    for (int index = 0; index < key.length; index += OrderKeys.SEGMENT_LENGTH) {
      int siteIndex = key[index + 1];
      int offset = key[index + 2];
      LongStream.of(
              key[index],
              sites.getDeviceId(siteIndex),
              Integer.signum(offset) * sites.getStartTimestamp(siteIndex),
              sites.getSite(siteIndex),
              offset)
          .forEach(numbers::add);
    }
    return numbers;
  }

  private String encodeIds(long... ids) {
    return Arrays.stream(ids)
        .mapToObj(sites::unpack)
        .map(id -> joinWords(id.site(), id.counter()))
        .collect(joining(" "));
  }

  private static String describeContent(NodeView node) {
    StringBuilder content =
        new StringBuilder(
            joinWords(
                encodeText(node.text()),
                describeState(node.state()),
                "label=" + encodeText(node.label()),
                describeMarks(node.marks())));
    node.attributes()
        .forEach((name, value) -> content.append(' ').append(describeAttribute(name, value)));
    return content.toString();
  }

  private static String describeState(NodeState state) {
    return "state=" + List.of(state == NodeState.LIVE ? 1 : 0);
  }

  private static String describeAttribute(String name, String value) {
    return "attribute" + encodeText(name) + "=" + (value == null ? "none" : encodeText(value));
  }

  private static String describeMarks(List<Mark> marks) {
    List<Integer> numbers = new ArrayList<>();
    for (Mark mark : marks) {
      numbers.addAll(List.of(mark.from(), mark.to()));
      numbers.addAll(encodeMarkup(mark.type(), mark.attributes()));
    }
    return "marks=" + numbers;
  }

  private static List<Integer> encodeMarkup(String type, Map<String, String> attributes) {
    return encodeText(type + new TreeMap<>(attributes));
  }

  private static List<Integer> encodeText(String text) {
    return text.chars().boxed().toList();
  }

  private static String describeId(Id id) {
    return id == null ? "none" : id.site() + ":" + id.counter();
  }

  static String joinWords(Object... words) {
    return Arrays.stream(words).map(String::valueOf).collect(joining(" "));
  }
}
