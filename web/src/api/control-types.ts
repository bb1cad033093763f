/** The replies about comments, approvals and the checks before a release. */
import type { NodeId, NodeLocation, NodeSummary } from "./types";

export interface Message {
  id: string;
  author: string;
  timeMillis: number;
  text: string;
}

export interface CommentThread {
  id: string;
  location: NodeLocation;
  quote: string;
  /** How `quote` read, if that differs from its characters. */
  printedQuote?: string;
  /** With `to`, the present range. It is empty for a whole node, or if the text is deleted. */
  from: number;
  to: number;
  replacement?: string;
  isApplicable?: boolean;
  messages: Message[];
  resolution?: Message;
}

export interface Listing<Item> {
  items: Item[];
  totalCount: number;
  next: string | null;
}

export type Verdict = "approved" | "rejected" | "withdrawn";

export interface Decision {
  verdict: Verdict;
  author: string;
  timeMillis: number;
  reason: string;
  isSelfApproval: boolean;
  isAuthorized: boolean;
  isInEffect: boolean;
}

export interface ApprovalStatus {
  node: NodeId;
  status: "draft" | "approved" | "changed" | "unchecked";
  /** The line of a printed sheet. */
  statusText: string;
  /** Present if `status` is "changed" only because a subsection is a draft. */
  hasDraftSubsection?: true;
  approval?: Decision;
}

export interface ContentLine {
  node: NodeId;
  text: string;
  markup: string;
}

export interface LineChange {
  before?: ContentLine;
  after?: ContentLine;
  /** For a moved line, the text that now precedes it. */
  movedAfter?: string;
  authors: string[];
}

export interface UnapprovedSection {
  section: NodeSummary;
  obstacle: string | null;
  /** The open rejections and withdrawals, which an approval ends. */
  objections: Decision[];
  /** If false, `changes` has all its lines. */
  hasBaseline: boolean;
  changes: LineChange[];
}

export interface SectionReview extends ApprovalStatus {
  hash: string;
  mayDecide: boolean;
  requests: Message[];
  decisions: Decision[];
  unapprovedCount: number;
  unapproved: UnapprovedSection[];
  next: string | null;
}

export interface QueuedSection {
  location: NodeLocation;
  requests: Message[];
}

export interface FindingGroup {
  kind:
    | "broken_reference"
    | "missing_picture"
    | "missing_part"
    | "empty_warning"
    | "open_conflict"
    | "open_comment"
    | "unapproved_section";
  count: number;
  items: { node: NodeId; text: string; section: NodeSummary }[];
}
