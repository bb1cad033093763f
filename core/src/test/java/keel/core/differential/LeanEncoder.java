package keel.core.differential;

import static java.util.stream.Collectors.joining;
import static keel.core.differential.LeanFormat.joinWords;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import keel.core.ot.Step;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Extent;
import keel.core.state.NodeSource;
import keel.core.state.OrderKeys;
import keel.core.state.PackedIds;
import keel.core.state.Run;
import keel.core.state.SiteTable;

/** Writes entries as the Lean structure {@code Entry}, for {@code proof/Replay/Format.lean}. */
record LeanEncoder(SiteTable sites) {
  /** The digit of a child boundary. Only the brackets of an anchor have lower ones. */
  private static final long LOWEST_DIGIT = -(1 << 30);

  /** Makes the signed numbers of a segment positive, so that none reads as a bracket. */
  private static final long BIAS = 1 << 30;

  /** The constructors of Lean's {@code EntryKind}, without the last one. */
  private static final List<EntryKind> MODELLED_KINDS =
      List.of(
          EntryKind.TARGET,
          EntryKind.ORIGIN,
          EntryKind.INITIAL,
          EntryKind.LABEL,
          EntryKind.ATTRIBUTE,
          EntryKind.RETRACTION,
          EntryKind.DELETE,
          EntryKind.SKIP,
          EntryKind.UNDO,
          EntryKind.KEEP,
          EntryKind.CHILD_BOUNDARY,
          EntryKind.TEXT_BOUNDARY,
          EntryKind.MARK,
          EntryKind.JOIN,
          EntryKind.TEXT_HEAD,
          EntryKind.TOMBSTONE,
          EntryKind.TEXT_GAP,
          EntryKind.CHARACTER);

  /** The fields that only some kinds have. */
  private static final class Fields {
    long timestamp;
    long moveTimestamp;
    boolean isWeak;
    long moveId;
    long family;
    long reference;
    long textFamily;
    int[] key = {};
    List<?> name = List.of();
    List<?> value = List.of();
    long[] context = {};
    long[] descendants = {};
  }

  /** Encodes {@code step} without its index. */
  String encodeChange(Step step, NodeSource nodes) {
    Fields fields = getFields(step, nodes);
    Extent extent =
        step.entry() instanceof Entry.Ranged ranged ? ranged.extent() : Extent.UNBOUNDED;
    return String.join(
        "|",
        joinWords(
            step.isInsert() ? 1 : 0,
            encodeKind(step.entry().kind()),
            step.entry() instanceof Entry.CodeUnit ? 0 : step.entry().kind().ordinal(),
            fields.timestamp,
            fields.moveTimestamp,
            fields.isWeak ? 1 : 0),
        encodeIds(
            step.node(), getSpentId(step), fields.reference, fields.textFamily, fields.moveId),
        fields.family == PackedIds.NONE ? "" : encodeIds(fields.family),
        joinWords(encodeKey(fields.key).toArray()),
        joinWords(fields.name.toArray()),
        joinWords(fields.value.toArray()),
        encodeIds(fields.context),
        encodeIds(fields.descendants),
        joinWords(encodeKey(extent.childEnd()).toArray()),
        joinWords(encodeKey(extent.textEnd()).toArray()));
  }

  static int encodeKind(EntryKind kind) {
    return MODELLED_KINDS.contains(kind) ? MODELLED_KINDS.indexOf(kind) : MODELLED_KINDS.size();
  }

  /** Returns the id by which a version vector tells whether it contains the step's entry. */
  static long getSpentId(Step step) {
    return step.entry() instanceof Entry.CodeUnit unit
        ? getCharacterId(step.node(), unit.key(), unit.id())
        : step.entry().id();
  }

  /**
   * Spells out what {@link OrderKeys#compare} looks up, so that keys compare lexicographically. A
   * null key is empty. The brackets of an anchor are those of {@code Entry.anchor}.
   */
  List<Long> encodeKey(int[] key) {
    List<Long> numbers = new ArrayList<>();
    for (int index = 0; key != null && index < key.length; index += OrderKeys.SEGMENT_LENGTH) {
      long digit = key[index] - LOWEST_DIGIT - 1;
      int siteIndex = key[index + 1];
      long offset = key[index + 2];
      numbers.add(digit);
      if (digit == -4) {
        numbers.add(offset);
      } else if (digit >= -1) {
        LongStream.of(
                sites.getDeviceId(siteIndex),
                BIAS + Long.signum(offset) * sites.getStartTimestamp(siteIndex),
                sites.getSite(siteIndex),
                BIAS + offset)
            .forEach(numbers::add);
      }
    }
    return numbers;
  }

  String encodeIds(long... ids) {
    return Arrays.stream(ids)
        .mapToObj(sites::unpack)
        .map(id -> joinWords(id.site(), id.counter()))
        .collect(joining(" "));
  }

  static List<Integer> encodeMarkup(String type, Map<String, String> attributes) {
    return encodeText(type + new TreeMap<>(attributes));
  }

  static List<Integer> encodeText(String text) {
    return text.chars().boxed().toList();
  }

  private static long getCharacterId(long node, int[] key, long copy) {
    if (copy != Run.ORIGINAL) {
      return copy;
    }
    return OrderKeys.getSiteIndex(key) == SiteTable.INITIAL_SITE ? node : Run.getNewestId(key, 1);
  }

  /** Lists each removed character, for {@code unpackTombstones} of Replay/Tombstones.lean. */
  private void packCharacters(long node, List<Entry.Tombstone> tombstones, Fields fields) {
    StringBuilder characters = new StringBuilder();
    List<Long> keys = new ArrayList<>();
    LongStream.Builder ids = LongStream.builder();
    for (Entry.Tombstone tombstone : tombstones) {
      characters.append(tombstone.characters());
      for (int index = 0; index < tombstone.characters().length(); index++) {
        int[] key = tombstone.toRun().getKey(index);
        keys.add((long) encodeKey(key).size());
        keys.addAll(encodeKey(key));
        ids.add(tombstone.getRemovalId(index))
            .add(tombstone.copy())
            .add(getCharacterId(node, key, tombstone.copy()));
      }
    }
    fields.value = encodeText(characters.toString());
    fields.name = keys;
    fields.context = ids.build().toArray();
  }

  private Fields getFields(Step step, NodeSource nodes) {
    Fields fields = new Fields();
    switch (step.entry()) {
      case Entry.Placement placement -> {
        fields.timestamp = placement.timestamp();
        fields.moveTimestamp = placement.moveTimestamp();
        fields.moveId = placement.moveId();
        fields.family = placement.family();
        fields.key = placement.key();
        fields.context = placement.seen();
        if (placement.kind() == EntryKind.INITIAL) {
          fields.reference = nodes.getNode(step.node()).childFamily;
          fields.textFamily = nodes.getNode(step.node()).textFamily;
        }
      }
      case Entry.Value value -> {
        fields.timestamp = value.timestamp();
        fields.reference = value.origin();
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
      case Entry.DeleteMarker marker -> {
        fields.context = marker.context();
        fields.descendants = marker.nodes();
        fields.isWeak = marker.isWeak();
      }
      case Entry.KeepMarker keep -> fields.family = keep.joinCondition();
      case Entry.Retraction retraction -> fields.reference = retraction.origin();
      case Entry.Skip skip -> fields.reference = skip.placementId();
      case Entry.UndoMarker marker -> fields.reference = marker.node();
      case Entry.Join join -> {
        fields.reference = join.member();
        fields.moveId = join.markerId();
        fields.textFamily = join.family();
        fields.family = join.nextMember();
      }
      case Entry.JoinContext start -> {
        fields.reference = start.markerId();
        fields.context = start.context();
      }
      case Entry.TextHead head -> {
        fields.timestamp = head.timestamp();
        fields.context = head.context();
      }
      case Entry.Tombstone tombstone -> {
        fields.key = tombstone.key();
        fields.reference = tombstone.copy();
        packCharacters(step.node(), List.of(tombstone), fields);
      }
      case Entry.TextMerge merge -> {
        fields.moveId = merge.firstId();
        packCharacters(step.node(), merge.tombstones(), fields);
      }
      default -> {} // No definition reads more than the kind and the id.
    }
    return fields;
  }
}
