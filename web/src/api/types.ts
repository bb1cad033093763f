/** The JSON of the peer's HTTP API. docs/openapi.yaml defines each field. */

export type NodeId = string;
export type NodeState = "live" | "retained" | "deleted";
export type Attributes = Record<string, string>;

export interface Mark {
  from: number;
  to: number;
  type: string;
  attributes: Attributes;
}

export interface NodeContent {
  parent: NodeId | null;
  type: string;
  label: string;
  text: string;
  attributes: Attributes;
  state: NodeState;
  marks?: Mark[];
}

export interface ManualNode extends NodeContent {
  id: NodeId;
  children: NodeId[];
  revision: string;
  missing?: { node: NodeId; index: number }[] | null;
}

export interface NewNode {
  type: string;
  label?: string;
  text?: string;
  attributes?: Attributes;
  marks?: Mark[];
  children?: NewNode[];
}

interface TextRange {
  node: NodeId;
  from: number;
  to: number;
  type: string;
  revision?: string;
}

export type Operation =
  | { op: "insert"; parent: NodeId; after?: NodeId | null; node: NewNode }
  | { op: "delete"; node: NodeId }
  | { op: "restore"; node: NodeId }
  | { op: "move"; node: NodeId; parent: NodeId; after?: NodeId | null }
  | { op: "relabel"; node: NodeId; label: string; previous?: string }
  | { op: "split"; node: NodeId; at: NodeId; label?: string }
  | { op: "joinText"; node: NodeId; target: NodeId }
  | { op: "splitText"; node: NodeId; offset: number; revision?: string; cursor?: string }
  | {
      op: "text";
      node: NodeId;
      offset: number;
      delete?: number;
      insert?: string;
      revision?: string;
      cursor?: string;
      marks?: Mark[];
      insertedMarks?: Mark[];
    }
  | { op: "setAttribute"; node: NodeId; name: string; value: string | null; previous?: string }
  | ({ op: "addMark"; attributes?: Attributes } & TextRange)
  | ({ op: "removeMark" } & TextRange)
  | { op: "undo"; edit: string }
  | { op: "dismiss"; conflict: string }
  | { op: "resolve"; conflict: string; side: number }
  | { op: "resolve"; conflict: string; value: string; marks: Mark[] };

export interface EditReply {
  edit: string;
  created: NodeId[];
  /** Of an undo: the nodes that it left alone, because they have changed since. */
  skipped?: NodeId[];
}

export type TreeChange = { node: NodeId } & (
  | ({ op: "insert"; index: number; revision: string } & NodeContent)
  | { op: "delete" }
  | { op: "move"; parent: NodeId; index: number }
  | { op: "relabel"; label: string }
  | { op: "setAttribute"; name: string; value: string | null }
  | { op: "text"; offset: number; delete: number; insert: string; revision: string }
  | { op: "setMarks"; marks: Mark[] }
  | { op: "setState"; state: NodeState }
);

export interface EditEvent {
  edit: string;
  sequence: number;
  author: string;
  timeMillis: number;
  changes: TreeChange[];
}

export interface Device {
  id: string;
  name: string;
  status: "self" | "linked" | "member" | "excluded" | "revoked";
  lastSeen: string;
}

export interface Holder extends Device {
  holds: boolean;
  reachable: boolean;
  fetching: boolean;
  copyCount: number;
}

export interface Member {
  /** That of its device. */
  id?: string;
  deviceId: number;
  address: string;
  connected: boolean;
  lastSeenMillis: number;
  missingIdCount: number;
}

export interface Site {
  own: boolean;
  deviceIds: number[];
  gatewayDeviceId?: number;
  uplinkDeviceId?: number;
  lastSeenMillis: number;
  missingIdCount: number;
}

export interface PeerStatus {
  version: string;
  nodeCount: number;
  manualId: string;
  deviceId: number;
  online: boolean;
  hasHistory: boolean;
  connectedPeerCount: number;
  catchingUp: boolean;
  pendingEditCount: number;
  backlogIdCount?: number;
  /** Includes `unsentBlobCount`. */
  unsentEditCount: number;
  unsentBlobCount: number;
  missingBlobCount: number;
  exclusion: "revoked" | "needs_invitation" | null;
  startMillis: number;
  hasMemoryArea: boolean;
  divergence: string | null;
  transfer: { part: "live" | "memoryArea"; receivedBytes: number; totalBytes: number } | null;
  members?: Member[];
  sites?: Site[];
  devices?: Device[];
}

export type ConflictKind =
  | "concurrent_move"
  | "rejected_move"
  | "concurrent_label"
  | "concurrent_attribute"
  | "concurrent_text"
  | "concurrent_split"
  | "concurrent_join"
  | "repeated_request"
  | "changed_order"
  | "concurrent_choice"
  | "concurrent_condition"
  | "concurrent_undo"
  | "moved_while_deleted"
  | "edited_while_deleted";

export interface ConflictSide {
  action:
    | "move"
    | "delete"
    | "split"
    | "edit"
    | "join"
    | "insert"
    | "crossing_move"
    | "undo"
    | "redo"
    | "regroup"
    | "keep"
    | "restore"
    | "order";
  entry: string;
  value: string | null;
  /** Those of a hidden text `value`. */
  marks?: Mark[];
  target: NodeId | null;
  /** Of a move, from its origin: the sibling that the node follows. */
  after?: NodeId | null;
}

export interface Conflict {
  id: string;
  kind: ConflictKind;
  node: NodeId;
  attribute?: string;
  from?: number;
  to?: number;
  sides: ConflictSide[];
}

export interface ItemPage<Item> {
  items: Item[];
  next: string | null;
  totalCount?: number;
}

/** A node as lists and links show it. */
export interface NodeSummary {
  id: NodeId;
  type: string;
  /** The label, or else the start of the text. */
  title: string;
  /** The automatic number, such as "2.4.1", "b" or "Table 2.4-1"; may be empty. */
  number: string;
  state: NodeState;
  isSection: boolean;
  /** Present if another node holds the label, as the topic of a DITA map entry does. */
  labelNode?: NodeId;
  /** The stored label, if it differs from `title`. */
  label?: string;
  /** Whether `title` has words, such as a keyed name, within its label. */
  hasGeneratedWords?: boolean;
  /** Present if the words of `title` come from a node with an open conflict over them. */
  hasConflict?: true;
}

/** A node with its ancestors, the root first. */
export interface NodeLocation extends NodeSummary {
  ancestors: NodeSummary[];
  /** Whether the outline lists the node. */
  hasRow?: boolean;
  /** The table cell that holds the node, if the request asked for it. */
  cell?: { rowIndex: number; columnIndex: number; rowTitle: string; columnTitle: string };
}

export type TextMatch = [from: number, to: number];

export interface SearchHit extends NodeLocation {
  /** An excerpt, and the ranges of it that match the query. */
  excerpt: string;
  highlights: TextMatch[];
  /** The ranges of the node's stored text that match. */
  matches: TextMatch[];
}

export interface SearchReply {
  items: SearchHit[];
  hasMore: boolean;
}

export interface OutlineRow extends NodeSummary {
  parent: NodeId | null;
  depth: number;
  siblingIndex: number;
  siblingCount: number;
  childCount: number;
}

export interface OutlineWindow {
  start: number;
  totalCount: number;
  rows: OutlineRow[];
  /** A later read may resolve more references. */
  isIndexing?: boolean;
}

export interface Presence {
  session: string;
  name: string;
  deviceId: number;
  path: NodeId[];
  node: NodeId | null;
  anchor: number;
  head: number;
}

/** Who made an edit; the fields are absent or null while the peer lacks that edit. */
export interface EditOrigin {
  author?: string | null;
  timeMillis?: number | null;
}

export interface MemoryItem extends EditOrigin {
  node: NodeId;
  type: string;
  label: string;
  text: string;
  marks?: Mark[];
  nodeCount: number;
  path: string[];
  match?: { node: NodeId; label: string; text: string; marks?: Mark[] };
  /** The subtree in it that holds the match, and was deleted separately. */
  nested?: MemoryItem;
}

export interface HistoryItem extends EditOrigin {
  /** The node whose version this is, if the text has since been split off or joined. */
  otherNode?: NodeId;
  textSource?: "split" | "joined";
  edit: string;
  changes: string[];
  label: string;
  text: string;
  attributes: Attributes;
  marks?: Mark[];
  parent: NodeId | null;
  parentLabel: string | null;
  deleted: boolean;
}

export interface OfflineChanges {
  endMillis: number | null;
}
