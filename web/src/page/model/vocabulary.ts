/** What the names of nodes and marks mean to the page. Any other name is shown and kept as it is. */
import type { Mark } from "../../api/types";
import type { PageNode } from "./page-model";

export type Role =
  | "section"
  | "paragraph"
  | "listing"
  | "note"
  | "caution"
  | "warning"
  | "steps"
  | "list"
  | "item"
  | "table"
  | "rows"
  | "row"
  | "entry"
  | "comment"
  | "hidden"
  | "other";

const TYPES_BY_ROLE: Partial<Record<Role, string>> = {
  paragraph: "para simpara p #text cmd shortdesc notePara warningAndCautionPara term",
  listing: "programlisting screen literallayout synopsis pre codeblock lines msgblock verbatimText",
  note: "note tip important",
  caution: "caution",
  warning: "warning danger hazardstatement",
  steps: "procedure orderedlist substeps steps ol mainProcedure sequentialList",
  list: "itemizedlist simplelist ul randomList choices",
  item: "step listitem member li choice substep proceduralStep listItem",
  table: "table informaltable simpletable tgroup",
  rows: "thead tbody tfoot",
  row: "row strow sthead tr",
  entry: "entry stentry td th",
  comment: "#comment remark draft-comment",
  hidden: "#pi colspec spanspec reltable",
};

const ROLES = new Map(
  Object.entries(TYPES_BY_ROLE).flatMap(([role, types]) =>
    types.split(" ").map((type) => [type, role as Role] as const),
  ),
);

const TEXT_ROLES: ReadonlySet<Role> = new Set<Role>([
  ...(["paragraph", "listing", "note", "caution", "warning", "item", "entry", "comment"] as const),
]);

export function getRole(node: PageNode): Role {
  if ("keel-label" in node.attributes) return "hidden";
  if (node.isSection) return "section";
  const role = ROLES.get(node.type) ?? "other";
  if (role !== "note") return role;
  // DITA states the severity in an attribute; a plain manual may state it as the title.
  const severity = ROLES.get(node.attributes.type ?? node.label.toLowerCase());
  return severity === "caution" || severity === "warning" ? severity : role;
}

/** Whether a node of this role is a place to type even while it is empty. */
export function holdsText(role: Role): boolean {
  return TEXT_ROLES.has(role);
}

export function isAdmonition(role: Role): boolean {
  return role === "note" || role === "caution" || role === "warning";
}

export type Markup = Pick<Mark, "type" | "attributes">;

/** The markup that the page creates for each format. */
export const FORMATS = {
  bold: { type: "emphasis", attributes: { role: "bold" } },
  italic: { type: "emphasis", attributes: {} },
  code: { type: "literal", attributes: {} },
  subscript: { type: "subscript", attributes: {} },
  superscript: { type: "superscript", attributes: {} },
} satisfies Record<string, Markup>;

export type Format = keyof typeof FORMATS;

const FORMATS_BY_TYPE = new Map<string, Format>([
  ["b", "bold"],
  ["i", "italic"],
  ["literal", "code"],
  ["codeph", "code"],
  ["subscript", "subscript"],
  ["subScript", "subscript"],
  ["sub", "subscript"],
  ["superscript", "superscript"],
  ["superScript", "superscript"],
  ["sup", "superscript"],
]);

export function getFormat({ type, attributes }: Markup): Format | undefined {
  if (type !== "emphasis") return FORMATS_BY_TYPE.get(type);
  if (attributes.emphasisType) return attributes.emphasisType === "em02" ? "italic" : "bold";
  return attributes.role === "bold" || attributes.role === "strong" ? "bold" : "italic";
}

/** Returns the name of a node's kind in a sentence, such as "paragraph". */
export function describeType(type: string): string {
  const role = ROLES.get(type);
  if (role === "paragraph" || role === "listing" || role === "row") return role;
  if (role === "entry") return "cell";
  if (role === "list" || type === "orderedlist") return "list";
  return type === "listitem" ? "list item" : formatWords(type);
}

/** Splits an element's name, such as "proceduralStep", into words. */
export function formatWords(name: string): string {
  return name.replace("#", "").replace(/[A-Z]/g, (letter) => ` ${letter.toLowerCase()}`);
}
