package keel.peer.people;

import java.util.Collection;
import java.util.Collections;
import java.util.Set;
import java.util.UUID;
import keel.core.Id;

/** What a {@link Statement} says. */
public sealed interface Claim {
  /** What only a person signs, and no administrator key. */
  sealed interface Personal extends Claim {}

  /**
   * Sets the name and roles of a person. Without roles, the person cannot sign in.
   *
   * @param scope the roots of the subtrees that an approver may approve; empty for the manual
   * @param retainedIds the person's statements that stay valid although {@code roles} would not
   *     authorize them
   * @param changedFields those that it sets; it only repeats the others, as its signer saw them
   */
  record Grant(
      String personId,
      String name,
      Set<Role> roles,
      Set<Id> scope,
      Set<UUID> replacedIds,
      Set<UUID> retainedIds,
      Set<Field> changedFields)
      implements Claim {
    /** Each merges independently of the others. The order is stored. */
    public enum Field {
      NAME,
      ROLES,
      SCOPE
    }

    /** {@code path} has a section and its ancestors. */
    boolean coversPath(Collection<Id> path) {
      return scope.isEmpty() || !Collections.disjoint(path, scope);
    }
  }

  /**
   * Names a public key by its {@code fingerprint}.
   *
   * @param personId empty for a spare administrator key
   * @param deviceId empty unless it is a person's key
   */
  record Credential(Kind kind, UUID fingerprint, String personId, String deviceId)
      implements Claim {
    /** The order is stored. */
    public enum Kind {
      ADMIN_KEY,
      /** An enrolment code, which signs and cancels the keys of its person. */
      CODE,
      /** A person's key on one computer. */
      KEY
    }
  }

  /** Ends a credential. Of the statements that it has signed, {@code retainedIds} stay valid. */
  record Cancellation(UUID credentialId, Set<UUID> retainedIds) implements Claim {}

  /** An approver's decisions, by the root of their hash tree. Each section stores its own leaf. */
  record Decisions(String rootHash) implements Personal {}

  /** A publisher's signature of the release with these fields. */
  record ReleaseSignature(String name, long timeMillis, long versionDigest, String sha256)
      implements Personal {}

  /** Says that nobody may work to {@code release}, which stays readable. */
  record ReleaseWithdrawal(Id release, String reason) implements Personal {}
}
