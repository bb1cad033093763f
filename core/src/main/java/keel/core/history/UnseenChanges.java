package keel.core.history;

import java.util.Arrays;
import java.util.EnumSet;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import keel.core.Id;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.NodeSource;
import keel.core.state.PackedIds;
import keel.core.state.SiteTable;
import keel.core.tree.Joins;

/** Finds out from the state whether a node has changed since a version. */
public final class UnseenChanges {
  /** Edits of a neighbour or a child also write entries of the other kinds. */
  private static final Set<EntryKind> CHANGE_KINDS =
      EnumSet.of(
          EntryKind.TARGET,
          EntryKind.DELETE,
          EntryKind.UNDO,
          EntryKind.LABEL,
          EntryKind.ATTRIBUTE,
          EntryKind.RETRACTION,
          EntryKind.TEXT_HEAD,
          EntryKind.TEXT_BOUNDARY,
          EntryKind.JOIN,
          EntryKind.MARK,
          EntryKind.MARK_TOMBSTONE);

  private UnseenChanges() {}

  /**
   * Returns whether the position, the values or the text family of the node {@code id} have an
   * entry whose id fails {@code isSeen}.
   */
  public static boolean hasUnseenChange(NodeSource nodes, Id id, Predicate<Id> isSeen) {
    Node node = nodes.getNode(nodes.sites.pack(id));
    return Joins.listMembers(nodes, node).stream()
        .flatMap(member -> Stream.of(member, nodes.getTextFamily(member)))
        .distinct()
        .flatMap(holder -> Arrays.stream(holder.getEntries()))
        .anyMatch(
            entry ->
                CHANGE_KINDS.contains(entry.kind())
                    && PackedIds.getSiteIndex(entry.id()) != SiteTable.INITIAL_SITE
                    && !isSeen.test(nodes.sites.unpack(entry.id())));
  }
}
