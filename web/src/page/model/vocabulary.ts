/** The roles of nodes and the formats of marks. The peer decides them; unsaved ones are predicted. */
import TYPES_BY_ROLE from "../../../../formats/src/main/resources/keel/formats/presentation/roles.json" with { type: "json" };
import type { Mark } from "../../api/types";
import type { PageNode } from "./page-model";
import { findMarkPresentation } from "./presentation";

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
  | "picture"
  | "hidden"
  | "other";

const ROLES = new Map(
  Object.entries(TYPES_BY_ROLE).flatMap(([role, types]) =>
    types.split(" ").map((type) => [type, role as Role] as const),
  ),
);

const TEXT_ROLES: ReadonlySet<Role> = new Set<Role>([
  ...(["paragraph", "listing", "note", "caution", "warning", "item", "entry", "comment"] as const),
  "picture",
]);

export function getRole(node: PageNode): Role {
  // A picture that was added in Keel has a caption. DITA's `image` has none, and names a file.
  const { blob, href } = node.attributes;
  if (node.type === "image" && blob && !href) return "picture";
  // An emptied value of a segmented list must stay on the page, under its heading.
  if (node.type === "seg") return "paragraph";
  return (
    node.presentation?.role ?? (node.isSection ? "section" : (ROLES.get(node.type) ?? "other"))
  );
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

export function getFormat(mark: Markup): Format | undefined {
  // The mark of an object holds its content, whatever style that has.
  if ("keel-object" in mark.attributes) return undefined;
  const formats = Object.entries(FORMATS) as [Format, Markup][];
  const presentation = findMarkPresentation(mark);
  return formats.find(([format, { type, attributes }]) =>
    presentation
      ? format === presentation.style
      : type === mark.type && attributes.role === mark.attributes.role,
  )?.[0];
}

/** Returns the name of a node's kind in a sentence, such as "paragraph". */
export function describeType(type: string): string {
  const role = ROLES.get(type);
  if (role === "paragraph" || role === "listing" || role === "row") return role;
  if (role === "entry") return "cell";
  if (type === "image") return "picture";
  if (role === "list" || type === "orderedlist") return "list";
  return type === "listitem" ? "list item" : formatWords(type);
}

/** Splits an element's name, such as "proceduralStep", into words. */
export function formatWords(name: string): string {
  return name.replace("#", "").replace(/[A-Z]/g, (letter) => ` ${letter.toLowerCase()}`);
}

/** Whether `markup` has the type and at least the attributes of the second argument. */
export function hasMarkupOf(markup: Markup, { type, attributes }: Markup): boolean {
  return (
    type === markup.type &&
    Object.entries(attributes).every(([name, value]) => markup.attributes[name] === value)
  );
}

export function hasSameMarkup(first: Markup, second: Markup): boolean {
  return hasMarkupOf(first, second) && hasMarkupOf(second, first);
}
