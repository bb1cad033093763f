package keel.testkit.workload;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import org.jspecify.annotations.Nullable;

/** Formats the operations of the HTTP interface as JSON, without building a tree for each. */
public final class Operations {
  private Operations() {}

  public static String formatText(String node, int offset, int deleteCount, String insert) {
    return formatPrefix("text", node)
        + (",\"offset\":" + offset + ",\"delete\":" + deleteCount)
        + (",\"insert\":" + quote(insert) + "}");
  }

  public static String formatMove(String node, String parent, @Nullable String after) {
    return formatPrefix("move", node) + formatPosition(parent, after) + "}";
  }

  public static String formatInsert(String parent, @Nullable String after, String content) {
    return "{\"op\":\"insert\"" + formatPosition(parent, after) + ",\"node\":" + content + "}";
  }

  /** Formats an insert after the last child. */
  public static String formatAppend(String parent, String content) {
    return "{\"op\":\"insert\",\"parent\":" + quote(parent) + ",\"node\":" + content + "}";
  }

  /** Formats the {@code content} of an insert; {@code children} are contents joined by commas. */
  public static String formatContent(String type, String label, String text, String children) {
    return ("{\"type\":" + quote(type) + ",\"label\":" + quote(label))
        + (",\"text\":" + quote(text) + ",\"children\":[" + children + "]}");
  }

  public static String formatRelabel(String node, String label) {
    return formatPrefix("relabel", node) + ",\"label\":" + quote(label) + "}";
  }

  public static String formatSplit(String node, String at) {
    return formatPrefix("split", node) + ",\"at\":" + quote(at) + "}";
  }

  public static String formatSetAttribute(String node, String name, String value) {
    return formatPrefix("setAttribute", node)
        + (",\"name\":" + quote(name) + ",\"value\":" + quote(value) + "}");
  }

  public static String formatDelete(String node) {
    return formatPrefix("delete", node) + "}";
  }

  public static String formatRestore(String node) {
    return formatPrefix("restore", node) + "}";
  }

  public static String formatSplitText(String node, int offset) {
    return formatPrefix("splitText", node) + ",\"offset\":" + offset + "}";
  }

  public static String formatJoinText(String node, String target) {
    return formatPrefix("joinText", node) + ",\"target\":" + quote(target) + "}";
  }

  public static String formatUndo(String edit) {
    return "{\"op\":\"undo\",\"edit\":" + quote(edit) + "}";
  }

  /** Makes the offsets of the formatted {@code operation} refer to {@code revision}. */
  public static String addRevision(String operation, String revision) {
    return "{\"revision\":" + quote(revision) + "," + operation.substring(1);
  }

  private static String formatPrefix(String operation, String node) {
    return "{\"op\":\"" + operation + "\",\"node\":" + quote(node);
  }

  private static String formatPosition(String parent, @Nullable String after) {
    return ",\"parent\":" + quote(parent) + ",\"after\":" + (after == null ? "null" : quote(after));
  }

  private static String quote(String value) {
    StringBuilder json = new StringBuilder(value.length() + 2).append('"');
    JsonStringEncoder.getInstance().quoteAsString(value, json);
    return json.append('"').toString();
  }
}
