package keel.peer.people;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import keel.core.Attribution;
import keel.core.Id;
import keel.core.Release;
import keel.core.history.Releases;
import org.jspecify.annotations.Nullable;

/** The signatures and withdrawals of {@code releases}. It verifies them, so use a worker. */
public record SignedReleases(Releases releases, People people) {
  /** Returns null unless {@code release} has a valid signature. */
  public @Nullable Statement findSignature(Release release) {
    return listSignatures(release).stream().filter(people::isValid).findFirst().orElse(null);
  }

  /** Returns the signatures of {@code release}, valid or not. */
  public List<Statement> listSignatures(Release release) {
    Claim expected =
        new Claim.ReleaseSignature(
            release.name(), release.timeMillis(), release.versionDigest(), release.sha256());
    return people.listStatements(expected::equals);
  }

  /** Returns the releases that were signed concurrently with a demotion or cancellation. */
  public Set<Id> listDisputedIds() {
    return releases.listAll().stream()
        .filter(each -> findSignature(each) == null && !listSignatures(each).isEmpty())
        .map(Release::id)
        .collect(Collectors.toSet());
  }

  /** Returns the author of {@code release} as the caption of an export names them. */
  public String formatIssuer(Release release) {
    Attribution author = findAuthor(release);
    return people.findKey(author) == null ? formatAuthor(release) : author.name();
  }

  /** Returns the label of the author of {@code release} in listings. */
  public String formatAuthor(Release release) {
    Attribution author = findAuthor(release);
    return people.formatAuthor(author.site() == 0 ? author.encode() : release.encodedAuthor());
  }

  /** Where its site does not prove the author field of {@code release}, a signature replaces it. */
  private Attribution findAuthor(Release release) {
    Attribution stored = Attribution.parse(release.encodedAuthor());
    Statement signature = people.findKey(stored) == null ? findSignature(release) : null;
    if (signature == null) {
      return stored;
    }
    Statement key = Objects.requireNonNull(people.findStatement(signature.signerId()));
    return key.createAttribution(people.getIssuerName(signature));
  }

  /** Returns the first valid withdrawal of {@code release}, or null. */
  public @Nullable Statement findWithdrawal(Release release) {
    return listWithdrawals(release).filter(people::isValid).findFirst().orElse(null);
  }

  /** Returns whether {@code release} has withdrawals, of which none is valid. */
  public boolean hasDisputedWithdrawal(Release release) {
    return listWithdrawals(release).findAny().isPresent() && findWithdrawal(release) == null;
  }

  /** As {@link Releases#getRelease}, but an unsigned release contests no signed one's name. */
  public Release getRelease(String reference) {
    List<Release> signed = listSigned(reference);
    return signed.size() == 1
            && releases.listAll().stream().noneMatch(each -> each.id().toString().equals(reference))
        ? signed.getFirst()
        : releases.getRelease(reference);
  }

  /** Returns whether only its id names {@code release}. */
  public boolean isAmbiguous(Release release) {
    return releases.isAmbiguous(release) && !listSigned(release.name()).equals(List.of(release));
  }

  /** Returns what precedes the name of {@code release} on an export. */
  public String formatWarning(Release release) {
    return (findWithdrawal(release) != null ? "WITHDRAWN: " : "")
        + (people.hasGrants() && findSignature(release) == null ? "Unsigned release " : "");
  }

  private List<Release> listSigned(String name) {
    return releases.listAll().stream()
        .filter(each -> Releases.matchesName(each.name(), name) && findSignature(each) != null)
        .toList();
  }

  private Stream<Statement> listWithdrawals(Release release) {
    return people
        .listStatements(
            claim ->
                claim instanceof Claim.ReleaseWithdrawal each
                    && each.release().equals(release.id()))
        .stream()
        .filter(people::isAuthentic);
  }
}
