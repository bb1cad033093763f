package keel.storage.composition;

import java.util.ArrayList;
import java.util.List;
import keel.core.ByteReader;
import keel.core.ByteWriter;
import keel.core.Difference;
import keel.core.EditRange;
import keel.core.MalformedDataException;
import keel.core.codec.EncodedComposition;
import keel.storage.file.Encodings;
import keel.storage.segment.SiteRanges;

/**
 * The compositions that travel, and are merged, logged and kept, as one: they cost one log and one
 * history gap. Compositions whose ranges overlap cannot be composed, so they are bundled.
 *
 * <p>A single member is encoded as by {@link CompositionCodec}. Several are an empty field, and
 * then a length-prefixed field for each.
 *
 * @param members in causal order; a whole state is always alone
 */
public record CompositionBundle(List<EncodedComposition> members) {
  /** Throws {@link MalformedDataException} if {@code bytes} are invalid. */
  public static CompositionBundle decode(byte[] bytes) {
    List<EncodedComposition> members =
        splitBytes(bytes).stream().map(CompositionCodec::decompress).toList();
    if (members.size() > 1 && members.stream().anyMatch(member -> member.getEditCount() == 0)) {
      throw new MalformedDataException("bundle of " + members.size() + " has a whole state");
    }
    return new CompositionBundle(members);
  }

  /** Returns the bundle of {@code members}, none of which is itself a bundle of several. */
  public static Difference.Composition joinMembers(List<Difference.Composition> members) {
    if (members.size() == 1) {
      return members.getFirst();
    }
    ByteWriter writer = new ByteWriter(1024);
    Encodings.writeField(writer, new byte[0]);
    members.forEach(member -> Encodings.writeField(writer, member.bytes()));
    return new Difference.Composition(
        computeHull(members.stream().map(Difference.Composition::range).toList()),
        members.stream().mapToInt(Difference::editCount).sum(),
        writer.toByteArray());
  }

  /** Inverts {@link #joinMembers}. */
  public static List<Difference.Composition> splitMembers(Difference.Composition bundle) {
    List<byte[]> members = splitBytes(bundle.bytes());
    return members.size() == 1
        ? List.of(bundle)
        : members.stream().map(bytes -> decode(bytes).toDifference(bytes)).toList();
  }

  /** Returns the members of all {@code bundles}, in order. */
  public static List<EncodedComposition> listMembers(List<CompositionBundle> bundles) {
    return bundles.stream().flatMap(bundle -> bundle.members.stream()).toList();
  }

  /**
   * Returns the least range that includes all members. Its other edits precede the bundle, so every
   * receiver holds them.
   */
  public EditRange getRange() {
    return computeHull(members.stream().map(EncodedComposition::getRange).toList());
  }

  /** Returns the sum over the members, or 0 for a whole state. */
  public int getEditCount() {
    long editCount = members.stream().mapToLong(EncodedComposition::getEditCount).sum();
    return (int) Math.min(editCount, Integer.MAX_VALUE);
  }

  /** {@code bytes} are those from which this bundle was decoded. */
  public Difference.Composition toDifference(byte[] bytes) {
    return new Difference.Composition(getRange(), getEditCount(), bytes);
  }

  private static List<byte[]> splitBytes(byte[] bytes) {
    if (bytes.length == 0 || bytes[0] != 0) {
      return List.of(bytes);
    }
    ByteReader reader = new ByteReader(bytes);
    var _ = Encodings.readField(reader);
    List<byte[]> members = new ArrayList<>();
    while (reader.hasRemaining()) {
      members.add(Encodings.readField(reader));
    }
    if (members.size() < 2) {
      throw new MalformedDataException("bundle has " + members.size() + " members, expected 2");
    }
    return members;
  }

  private static EditRange computeHull(List<EditRange> ranges) {
    if (ranges.size() == 1) {
      return ranges.getFirst();
    }
    SiteRanges hull = new SiteRanges();
    ranges.forEach(range -> SiteRanges.of(range).forEachRange(hull::includeRange));
    return hull.toEditRange();
  }
}
