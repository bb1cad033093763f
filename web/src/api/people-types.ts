/** The replies of /people and /sign-in. */

export const ROLES = ["reader", "author", "approver", "publisher"] as const;
export type Role = (typeof ROLES)[number];

export interface Person {
  id: string;
  name: string;
  roles: Role[];
  /** The roots of the subtrees that an approver may approve; empty for the whole manual. */
  scope: string[];
}

export interface SignInState {
  isRequired: boolean;
  person?: Person;
}

export interface Credential {
  id: string;
  kind: "admin_key" | "code" | "key";
  status: "active" | "cancelled" | "invalid";
  hasDisputedCancellation: boolean;
  timeMillis: number;
  /** Null for an administrator. */
  issuer: string | null;
  device?: string;
  deviceName?: string;
}

export interface ListedPerson extends Person {
  hasConcurrentGrants: boolean;
  hasDisputedGrant: boolean;
  isEnrolledHere: boolean;
  credentials: Credential[];
}

export interface PeopleReply {
  items: ListedPerson[];
  spareKeys: Credential[];
}
