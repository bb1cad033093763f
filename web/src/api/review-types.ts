/** The JSON of the review requests. docs/openapi.yaml defines each field. */
import type { Conflict, ConflictKind, ItemPage, Mark, NodeId, NodeLocation } from "./types";

export type ChangeKind =
  | "inserted"
  | "deleted"
  | "restored"
  | "moved"
  | "split"
  | "joined"
  | "renamed"
  | "text"
  | "formatted"
  | "derived"
  | "resolved"
  | "attribute"
  | "unknown";

export interface Change {
  node: NodeId;
  kind: ChangeKind;
  attribute?: string;
  before?: string;
  after?: string;
  beforeMarks?: Mark[];
  afterMarks?: Mark[];
  /** The two texts with their footnotes, references and other generated words. */
  printedBefore?: string;
  printedAfter?: string;
  /** The text in a row, or other node without a title, that was added, deleted, restored or moved. */
  content?: string;
  /** Only a comparison has them. */
  authors?: string[];
  location?: NodeLocation;
  /** The former parent, the node that it was split from, or the one that it was joined to. */
  source?: NodeLocation;
}

export interface UnreadChange extends Change {
  authors: string[];
  timeMillis: number;
  affectsReader: boolean;
}

export interface UnreadSection {
  section: NodeLocation;
  changes: UnreadChange[];
  omittedNodeCount: number;
}

export interface UnreadPage extends ItemPage<UnreadSection> {
  complete: boolean;
  listing: string;
  readToken: string;
  editCount: number;
  ownEditCount: number;
  authorCount: number;
  sectionCount: number;
  affectedSectionCount: number;
  isTruncated: boolean;
}

export interface ListedEdit {
  /** Several if they are the keystrokes of one piece of typing; oldest first. */
  edits: string[];
  author: string;
  timeMillis: number;
  nodeCount: number;
  changes: Change[];
}

export interface EditPage extends ItemPage<ListedEdit> {
  complete: boolean;
}

export interface EditSelection {
  edits?: string[];
  by?: string;
  since?: string;
  until?: string;
  node?: NodeId;
}

export interface RevertPreview {
  complete: boolean;
  edits: string[];
  skipped: NodeId[];
  nodeCount: number;
  changes: Change[];
}

export interface ReplacementPreview {
  matchCount: number;
  matchDigest: string;
  nodeCount: number;
  changes: Change[];
}

/** The most urgent of the conflicts that have one cause. */
export interface ConflictGroup extends Conflict {
  priority: "number" | "warning" | "normal";
  members: Pick<Conflict, "id" | "node">[];
}

export interface ConflictGroupPage extends ItemPage<ConflictGroup> {
  conflictCount: number;
  authors: Record<string, number>;
  kinds: Partial<Record<ConflictKind, number>>;
}

export interface MarkedText {
  value: string;
  marks: Mark[];
}

/** The differences between the sides of a text conflict, and the text with one side of each. */
export interface Combination {
  differences: { versions: MarkedText[]; changedSide: number | null }[];
  combined: MarkedText | null;
}

export interface ConflictSides extends Pick<Conflict, "sides"> {
  /** The indexes of the sides whose text the history does not determine. */
  incompleteSides: number[];
}
