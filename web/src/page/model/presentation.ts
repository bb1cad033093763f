/** What the peer adds to the stored content of a node for display; docs/openapi.yaml has the fields. */
import type { Attributes, Mark, NodeId } from "../../api/types";
import type { Role } from "./vocabulary";

export interface Link {
  node?: NodeId;
  url?: string;
  isBroken: boolean;
}

/** The words that an element's name and attributes put around its content. */
interface GeneratedText {
  style?: string;
  before?: string;
  after?: string;
  /** The hash of a picture, which is shown in place of the words that describe it. */
  blob?: string;
  link?: Link;
}

export interface MarkPresentation extends GeneratedText {
  /** What an object reads as. */
  text?: string;
  note?: string;
}

export interface Footnote {
  number: string;
  text: string;
}

/** A text, or an HTML element as its tag, its attributes and its children. */
export type HtmlNode = string | [string, Record<string, string>, ...HtmlNode[]];

/** A warning outside the page that applies to it. */
export interface InheritedWarning {
  node: NodeId;
  hasConflict: boolean;
  elements: HtmlNode[];
}

export interface Presentation extends GeneratedText {
  node: NodeId;
  role: Role;
  /** Present on content that only editors see. */
  isPrinted?: false;
  heading?: string;
  number?: string;
  /** Present if it differs from the label. */
  title?: string;
  /** Present if another node displays the title. */
  labelNode?: NodeId;
  continuesParent?: boolean;
  /** Whether the stored label is empty, and any other would replace `title`. */
  hasDefaultTitle?: boolean;
  labelInsertions?: { offset: number; text: string }[];
  notices?: { role: Role; text: string; link: Link }[];
  marks?: MarkPresentation[];
  titleFootnotes?: Footnote[];
  footnotes?: Footnote[];
  /** By type, the `keel-scope` for a copy of the node or of a mark that states none. */
  copyScopes?: Record<string, string>;
  reusedNode?: NodeId;
  reused?: HtmlNode[];
}

/** A mark's attributes keep their identity through local edits, which copy the mark itself. */
const markPresentations = new WeakMap<Attributes, MarkPresentation>();

export function setMarkPresentation(mark: Mark, presentation: MarkPresentation): void {
  markPresentations.set(mark.attributes, presentation);
}

/** Returns undefined for a mark that the peer has not saved yet. */
export function findMarkPresentation({
  attributes,
}: Pick<Mark, "attributes">): MarkPresentation | undefined {
  return markPresentations.get(attributes);
}

/** Whether a node's attributes add words to it, such as "[product: A]", or a warning. */
export function hasConditions(presentation: Presentation | undefined): boolean {
  return !!(presentation?.before || presentation?.after || presentation?.notices?.length);
}
