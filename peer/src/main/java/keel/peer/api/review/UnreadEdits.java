package keel.peer.api.review;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import keel.core.Change;
import keel.core.Edit;
import keel.core.Id;
import keel.core.Version;
import keel.core.history.ChangeReader;
import keel.core.history.EditSubjects;
import keel.core.history.ReadMark;
import keel.formats.presentation.Presenter;
import keel.storage.StoredHistory;
import keel.storage.segment.SiteRanges;

/**
 * Where the edits after one reader's mark were made, by section. It is computed from the stored
 * edits, so it does not matter when or how they arrived. Used by one worker at a time.
 */
final class UnreadEdits {
  /** About 4 shifts. Of a longer backlog, only the latest edits are read. */
  private static final int MAX_EDIT_COUNT = 1_000_000;

  /** What other people did to one node or section. */
  static final class Activity {
    final Map<String, Set<Change.Kind>> kindsByAuthor = new TreeMap<>();
    long timeMillis;

    /** That of the last stored edit. */
    long position;

    /** Returns those whose edits can cause {@code kind}, or else all. */
    List<String> listAuthors(Change.Kind kind) {
      List<String> causing =
          kindsByAuthor.entrySet().stream()
              .filter(entry -> entry.getValue().contains(kind))
              .map(Map.Entry::getKey)
              .toList();
      return causing.isEmpty() ? List.copyOf(kindsByAuthor.keySet()) : causing;
    }

    void addEdit(String author, Set<Change.Kind> kinds, long editMillis, long editPosition) {
      position = Math.max(position, editPosition);
      kindsByAuthor.computeIfAbsent(author, _ -> EnumSet.noneOf(Change.Kind.class)).addAll(kinds);
      timeMillis = Math.max(timeMillis, editMillis);
    }

    void addActivity(Activity other) {
      other.kindsByAuthor.forEach(
          (author, kinds) -> addEdit(author, kinds, other.timeMillis, other.position));
    }
  }

  record Section(Id id, List<Id> nodes, boolean affectsReader) {}

  final ChangeReader reader;
  final ReadMark mark;
  final Set<String> authors = new HashSet<>();
  ReadMark end;
  int editCount;
  int ownEditCount;
  boolean isTruncated;

  /** The counters between {@link #mark} and {@link #end} whose edits are in a history gap. */
  long missingCounterCount;

  private final int deviceId;
  private final Map<Id, Activity> activities = new HashMap<>();

  /** The removals of entries in the current scan, by the node that had the entry. */
  private final Map<Id, Activity> removalActivities = new HashMap<>();

  /** The parts that a removal of an entry has undone, moved or restored. */
  private final Map<Id, Activity> partActivities = new HashMap<>();

  /** For each node, the position of the reader's first edit of it. */
  private final Map<Id, Long> ownPositions = new HashMap<>();

  /** Orders the edits as they are stored; it falls during a scan, and jumps before the next. */
  private long position;

  private final Set<Long> ownSites = new HashSet<>();
  private Map<Id, Activity> reportedActivities = Map.of();
  private Set<Id> reportedOwnNodes = Set.of();
  private List<Section> sections = List.of();

  /** {@code deviceId} is that of this peer. */
  UnreadEdits(ChangeReader reader, ReadMark mark, int deviceId) {
    this.deviceId = deviceId;
    this.reader = reader;
    this.mark = mark;
    end = mark;
  }

  /** Adds the stored edits since the previous call. */
  void advanceTo(StoredHistory history, Presenter presenter) {
    Version target = history.snapshot().getVersion();
    SiteRanges added = SiteRanges.subtract(target, end.version());
    if (added.isEmpty()) {
      return;
    }
    EditSubjects subjects = history.snapshot().createEditSubjects();
    long missingCount = history.edits().countMissingCounters(end.version(), target);
    missingCounterCount += missingCount;
    long[] remainingCount = {added.countCounters() - missingCount};
    position += 1L << Integer.SIZE;
    int maxCount = editCount + MAX_EDIT_COUNT;
    history
        .edits()
        .forEachEditBackward(
            null,
            edit -> {
              if (added.contains(edit)) {
                remainingCount[0] -= edit.lastCounter() - edit.firstCounter() + 1;
                if (!subjects.isCreation(edit)) {
                  addEdit(edit, subjects);
                }
              }
              return remainingCount[0] > 0 && editCount < maxCount;
            });
    isTruncated |= remainingCount[0] > 0;
    history
        .snapshot()
        .createPastTree(mark, reader, history.edits().createEditReader())
        .findAffectedParts(removalActivities.keySet())
        .forEach(
            (part, holders) ->
                holders.stream()
                    .map(removalActivities::get)
                    .forEach(
                        partActivities.computeIfAbsent(part, _ -> new Activity())::addActivity));
    removalActivities.clear();
    end = history.snapshot().createReadMark();
    groupBySection(
        subjects, new Containers(history.snapshot(), presenter), new DocumentOrder(presenter.tree));
  }

  /** Returns the present result, which must not be advanced. This object may be. */
  UnreadEdits copyResult() {
    UnreadEdits copy = new UnreadEdits(reader, mark, deviceId);
    copy.authors.addAll(authors);
    copy.end = end;
    copy.editCount = editCount;
    copy.ownEditCount = ownEditCount;
    copy.isTruncated = isTruncated;
    copy.missingCounterCount = missingCounterCount;
    copy.reportedActivities = reportedActivities;
    copy.reportedOwnNodes = reportedOwnNodes;
    copy.sections = sections;
    return copy;
  }

  /** As {@link #getSections}, with only the nodes that pass {@code isSelected}. */
  List<Section> selectSections(Predicate<Id> isSelected) {
    return sections.stream()
        .map(
            section ->
                new Section(
                    section.id,
                    section.nodes.stream().filter(isSelected).toList(),
                    section.affectsReader))
        .filter(section -> !section.nodes.isEmpty())
        .toList();
  }

  /** Those that affect the reader's edits come first; each kind is in document order. */
  List<Section> getSections() {
    return sections;
  }

  /** Returns {@code section} with its nodes in the order of {@link #getSections}. */
  Section sortNodes(Section section, Comparator<Id> order) {
    return new Section(
        section.id,
        section.nodes.stream()
            .sorted(Comparator.comparing((Id node) -> !affectsReader(node)).thenComparing(order))
            .toList(),
        section.affectsReader);
  }

  /** {@code node} must be one of a section's. */
  Activity getActivity(Id node) {
    return Objects.requireNonNull(reportedActivities.get(node));
  }

  boolean isReported(Id node) {
    return reportedActivities.containsKey(node);
  }

  boolean affectsReader(Id node) {
    return reportedOwnNodes.contains(node);
  }

  private void addEdit(Edit edit, EditSubjects subjects) {
    Set<Change.Kind> kinds = EnumSet.noneOf(Change.Kind.class);
    List<Id> holders = new ArrayList<>();
    List<Id> nodes = subjects.listSubjects(edit, kinds, holders);
    if (nodes.isEmpty()) {
      return;
    }
    position--;
    String author = edit.getEncodedAuthor().intern();
    if (reader.isAuthorOf(edit)) {
      ownEditCount++;
      // An edit from another device may be concurrent with those that arrived before it.
      long ownPosition = subjects.getDeviceId(edit) == deviceId ? position : Long.MIN_VALUE;
      nodes.forEach(node -> ownPositions.merge(node, ownPosition, Math::min));
      ownSites.add(edit.site());
      return;
    }
    editCount++;
    authors.add(author);
    for (Id holder : holders) {
      removalActivities
          .computeIfAbsent(holder, _ -> new Activity())
          .addEdit(author, kinds, edit.wallClockMillis(), position);
    }
    for (Id node : nodes) {
      activities
          .computeIfAbsent(node, _ -> new Activity())
          .addEdit(author, kinds, edit.wallClockMillis(), position);
    }
  }

  /** Returns, sorted by id, the edited nodes and those that a text merge has changed. */
  private Map<Id, Activity> collectActivities(EditSubjects subjects) {
    Map<Id, Activity> changed = new TreeMap<>(activities);
    subjects
        .findMergedMembers(activities.keySet())
        .forEach((member, causes) -> changed.put(member, mergeActivities(causes)));
    return changed;
  }

  private Activity mergeActivities(Collection<Id> editedNodes) {
    Activity merged = new Activity();
    for (Id edited : editedNodes) {
      merged.addActivity(Objects.requireNonNull(activities.get(edited)));
    }
    return merged;
  }

  /** Returns the nodes that others have changed through a descendant or an earlier part. */
  private Map<Id, Activity> collectIndirectChanges(EditSubjects subjects) {
    Map<Id, Activity> changed = new HashMap<>();
    Set<Id> edited = new HashSet<>(activities.keySet());
    edited.addAll(ownPositions.keySet());
    Activity all = mergeActivities(activities.keySet());
    subjects
        .findIndirectChanges(edited, mark, end)
        .forEach(
            (node, causes) ->
                changed.put(
                    node,
                    causes.isEmpty()
                        ? all
                        : mergeActivities(
                            causes.stream().filter(activities::containsKey).toList())));
    changed.values().removeIf(activity -> activity.kindsByAuthor.isEmpty());
    partActivities.forEach(changed::putIfAbsent);
    return changed;
  }

  private void groupBySection(EditSubjects subjects, Containers containers, Comparator<Id> order) {
    Predicate<Id> isNew = id -> !mark.version().contains(id) && !ownSites.contains(id.site());
    Map<Id, Activity> reported = new HashMap<>();
    Map<Id, List<Id>> nodesBySection = new HashMap<>();
    Map<Id, Activity> changed = collectActivities(subjects);
    Map<Id, Activity> indirectChanges = collectIndirectChanges(subjects);
    indirectChanges.forEach(changed::putIfAbsent);
    for (Id edited : changed.keySet()) {
      Id node =
          indirectChanges.containsKey(edited) ? edited : subjects.findReportedNode(edited, isNew);
      // The deletion or insertion of a subtree has its own author, whoever has edited in it.
      if (reported.putIfAbsent(node, changed.getOrDefault(node, changed.get(edited))) == null) {
        nodesBySection
            .computeIfAbsent(containers.findSection(node), _ -> new ArrayList<>())
            .add(node);
      }
    }
    reportedActivities = reported;
    Set<Id> affected = new HashSet<>();
    ownPositions.forEach(
        (edited, ownPosition) -> {
          Id node = subjects.findReportedNode(edited, isNew);
          Activity activity = reported.get(node);
          if (activity != null && activity.position > ownPosition) {
            affected.add(node);
          }
        });
    reportedOwnNodes = affected;
    List<Section> result = new ArrayList<>();
    nodesBySection.forEach(
        (section, nodes) ->
            result.add(new Section(section, nodes, nodes.stream().anyMatch(this::affectsReader))));
    result.sort(
        Comparator.comparing((Section section) -> !section.affectsReader)
            .thenComparing(Section::id, order));
    sections = result;
  }
}
