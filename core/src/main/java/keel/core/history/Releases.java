package keel.core.history;

import java.text.Normalizer;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import keel.core.Attribution;
import keel.core.Edit;
import keel.core.Id;
import keel.core.InvalidOperationException;
import keel.core.InvalidOperationException.Code;
import keel.core.Release;
import keel.core.Version;
import keel.core.codec.EditDecoder;
import keel.core.state.Entry;
import keel.core.state.EntryKind;
import keel.core.state.Node;
import keel.core.state.SiteTable;
import keel.core.state.StepSink;
import org.jspecify.annotations.Nullable;

/** The releases of one state. Immutable. */
public final class Releases {
  private static final int MAX_NAME_LENGTH = 100;

  private final List<Release> releases;

  public Releases(Node root, SiteTable sites) {
    releases =
        root.<Entry.ReleaseMarker>getList(EntryKind.RELEASE).stream()
            .map(
                marker ->
                    new Release(
                        sites.unpack(marker.id()),
                        marker.name(),
                        Attribution.appendSite(marker.author(), sites.unpack(marker.id()).site()),
                        marker.timeMillis(),
                        marker.versionDigest(),
                        marker.sha256(),
                        marker.conflictCount(),
                        marker.rules()))
            .sorted(Comparator.comparingLong(Release::timeMillis).thenComparing(Release::id))
            .toList();
  }

  /** Returns the version that {@code edit} has released, or null if it is another kind of edit. */
  public static @Nullable Version readVersion(Edit edit) {
    return inspectEdit(edit).version;
  }

  /** Returns the compressed content of the release {@code edit}; null before format 4. */
  public static byte @Nullable [] readContent(Edit edit) {
    return inspectEdit(edit).content;
  }

  private static ReleaseSink inspectEdit(Edit edit) {
    ReleaseSink sink = new ReleaseSink();
    EditDecoder.inspect(edit, new SiteTable(), sink);
    return sink;
  }

  /** Returns all releases, the oldest first. */
  public List<Release> listAll() {
    return releases;
  }

  /**
   * Returns the release with the id or name {@code reference}. Peers that are apart can choose the
   * same name. It then names neither release, because a winner would change what it has meant on
   * one of them.
   *
   * @throws InvalidOperationException unless there is exactly one
   */
  public Release getRelease(String reference) {
    List<Release> matches = listMatches(reference);
    for (Release release : matches) {
      if (matches.size() == 1 || release.id().toString().equals(reference)) {
        return release;
      }
    }
    if (matches.isEmpty()) {
      throw new InvalidOperationException(
          Code.UNKNOWN_RELEASE, "this peer has no release \"" + reference + '"');
    }
    throw new InvalidOperationException(
        Code.AMBIGUOUS_RELEASE,
        "%d releases were named \"%s\" concurrently; use one of the ids %s"
            .formatted(
                matches.size(),
                reference,
                matches.stream().map(Releases::describeOrigin).collect(Collectors.joining(", "))));
  }

  /** Returns whether another release has the name of {@code release}. */
  public boolean isAmbiguous(Release release) {
    return listMatches(release.name()).size() > 1;
  }

  /** Returns the normalized {@code name} if a new release may have it, and throws otherwise. */
  public String checkNewName(String name, Set<Id> ignoredReleases) {
    String normalized = normalizeName(name);
    if (normalized.isEmpty() || normalized.length() > MAX_NAME_LENGTH) {
      throw new InvalidOperationException(
          Code.BAD_REQUEST,
          "name has length " + normalized.length() + ", expected 1 to " + MAX_NAME_LENGTH);
    }
    if (normalized.chars().anyMatch(Character::isISOControl)) {
      throw new InvalidOperationException(Code.BAD_REQUEST, "name has a control character");
    }
    List<Release> matches =
        listMatches(normalized).stream()
            .filter(each -> !ignoredReleases.contains(each.id()))
            .toList();
    if (!matches.isEmpty()) {
      throw new InvalidOperationException(
          Code.RELEASE_EXISTS,
          "name \"" + normalized + "\" is that of release " + describeOrigin(matches.getFirst()));
    }
    return normalized;
  }

  /** Refuses to undo or revert {@code edit} if it has issued a release. */
  public void checkRevertible(Id edit) {
    for (Release release : releases) {
      if (release.id().equals(edit)) {
        throw new InvalidOperationException(
            Code.BAD_REQUEST,
            "edit " + edit + " issued the release \"" + release.name() + "\", which is permanent");
      }
    }
  }

  /** Returns whether {@code reference} is {@code name}, apart from letter case and spacing. */
  public static boolean matchesName(String name, String reference) {
    return name.equalsIgnoreCase(normalizeName(reference));
  }

  /** Returns the form in which names that look alike are equal. */
  public static String normalizeName(String name) {
    return Normalizer.normalize(name, Normalizer.Form.NFC).replaceAll("\\p{Zs}+", " ").strip();
  }

  /** Returns the releases whose id is {@code reference}, or whose name is in any letter case. */
  private List<Release> listMatches(String reference) {
    Id id = Id.parse(reference);
    return releases.stream()
        .filter(release -> release.id().equals(id) || matchesName(release.name(), reference))
        .toList();
  }

  private static String describeOrigin(Release release) {
    String name = Attribution.parse(release.encodedAuthor()).formatName();
    String author = name.isEmpty() ? "" : name + ", ";
    return release.id() + " (" + author + Instant.ofEpochMilli(release.timeMillis()) + ")";
  }

  private static final class ReleaseSink implements StepSink {
    @Nullable Version version;
    byte @Nullable [] content;

    @Override
    public void recordContent(byte[] recorded) {
      content = recorded;
    }

    @Override
    public void recordVersion(Version recorded) {
      version = recorded;
    }

    @Override
    public void createNode(
        Entry.Placement initial, String type, long childFamily, long textFamily, String text) {}

    @Override
    public void insertEntry(long node, Entry entry) {}

    @Override
    public void removeEntry(long node, long entryId) {}

    @Override
    public void insertText(long family, int[] key, String characters, long copy) {}

    @Override
    public void removeText(long family, int siteIndex, int offset, int length, long copy) {}
  }
}
