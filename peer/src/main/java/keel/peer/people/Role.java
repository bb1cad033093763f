package keel.peer.people;

/** What a person may do. The order is stored. Reading the manual needs no role. */
public enum Role {
  /** May sign in and comment. Every other role includes it. */
  READER,
  /** May edit. */
  AUTHOR,
  /** May approve and reject the sections in the scope of their grant. */
  APPROVER,
  /** May issue releases, and manage the people who are not publishers. */
  PUBLISHER
}
