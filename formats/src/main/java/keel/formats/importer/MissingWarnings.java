package keel.formats.importer;

import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import keel.core.NodeContent;

/**
 * Finds the warnings and cautions that S1000D modules take from a repository outside the import.
 */
final class MissingWarnings {
  private MissingWarnings() {}

  /** Returns one message for each, sorted. {@code root} was imported from {@code file}. */
  static List<String> listMessages(Path file, NodeContent root) {
    Set<String> referenced = new TreeSet<>();
    Set<String> defined = new HashSet<>();
    for (Deque<NodeContent> pending = new ArrayDeque<>(List.of(root)); !pending.isEmpty(); ) {
      NodeContent node = pending.pop();
      node.children().forEach(pending::push);
      for (String kind : List.of("warning", "caution")) {
        String number = node.attributes().get(kind + "IdentNumber");
        if (number != null) {
          (node.type().equals(kind + "Ident") ? defined : referenced).add(kind + " " + number);
        }
      }
    }
    referenced.removeAll(defined);
    return referenced.stream()
        .map(
            name ->
                "%s: the %s is in a repository that this import lacks, so its text is missing; import a publication that lists both modules"
                    .formatted(file, name))
        .toList();
  }
}
