package keel.core.differential;

import static java.util.stream.Collectors.joining;
import static keel.core.differential.LeanEncoder.encodeMarkup;
import static keel.core.differential.LeanEncoder.encodeText;
import static keel.core.differential.LeanEncoder.getSpentId;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import keel.core.DocumentView;
import keel.core.Id;
import keel.core.Mark;
import keel.core.NodeState;
import keel.core.NodeView;
import keel.core.TreeChange;
import keel.core.ot.Step;
import keel.core.property.Dumps;
import keel.core.state.Entry;
import keel.core.state.SiteTable;

/** Describes Java's results as {@code proof/Replay/Format.lean} describes the proved ones. */
record LeanFormat(SiteTable sites) {
  String describeSteps(List<Step> steps) {
    return steps.stream()
        .map(step -> describeChange(step) + " at " + step.index())
        .collect(joining(";"));
  }

  String describeChange(Step step) {
    return (step.isInsert() ? "+" : "-")
        + describeId(sites.unpack(step.node()))
        + " "
        + LeanEncoder.encodeKind(step.entry().kind())
        + " "
        + describeId(sites.unpack(getSpentId(step)))
        + " "
        + (step.entry() instanceof Entry.CodeUnit unit
            ? new LeanEncoder(sites).encodeKey(unit.key())
            : List.of());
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

  private static String describeId(Id id) {
    return id == null ? "none" : id.site() + ":" + id.counter();
  }

  static String joinWords(Object... words) {
    return Arrays.stream(words).map(String::valueOf).collect(joining(" "));
  }
}
