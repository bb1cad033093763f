package keel.peer.link;

/** Why other peers refuse this one after a revocation. */
public enum Exclusion {
  /** The administrator has revoked this device. */
  REVOKED,
  /** This device was not retained when another was revoked. */
  NEEDS_INVITATION
}
