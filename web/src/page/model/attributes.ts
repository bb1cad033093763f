/** The attributes that content takes along when it is copied, or leaves its list or cell. */
import type { Attributes } from "../../api/types";
import { omitIds, type PageNode } from "./page-model";
import { hasConditions } from "./presentation";

/** DITA's content references. */
export const REUSE_ATTRIBUTES = ["conref", "conkeyref", "conrefend"];

/** A copied table states its layout anew, because it may have only some of the columns. */
const LAYOUT_ATTRIBUTE =
  /^(cols|colname|colnum|namest|nameend|spanname|morerows|keel-(last-column|column|span|changed-span|moved)|keel-(excluded|removed-row|original|position|deleted|columns|spans|spanned-by|inserted-in|merged|copy)-.*)$/;
/** A paragraph cannot have these. */
const CELL_ATTRIBUTE = /^(v?align|char(off)?|(col|row)(sep|span)|rotate|class|keel-.*)$/;
/** An item cannot have these. */
const LIST_ATTRIBUTE =
  /^(numeration|inheritnum|continuation|startingnumber|spacing|mark|compact|columns|listItemPrefix)$/;

/** Returns the conditions of `path`, a node and its ancestors, or undefined if they have none. */
export function readConditions(path: PageNode[]): Attributes | undefined {
  const entries = path
    .filter(({ presentation }) => hasConditions(presentation))
    .reverse()
    .flatMap((node) => Object.entries(copyAttributes(node)))
    .filter(
      ([name]) =>
        !CELL_ATTRIBUTE.test(name) &&
        !LIST_ATTRIBUTE.test(name) &&
        !REUSE_ATTRIBUTES.includes(name),
    );
  return entries.length > 0 ? Object.fromEntries(entries) : undefined;
}

/** Returns the attributes of `element`, which is `node` or one of its marks, with the scope of its references. */
export function bindScope(
  { presentation }: PageNode,
  { type, attributes }: Pick<PageNode, "type" | "attributes">,
): Attributes {
  const scopes = presentation?.copyScopes ?? {};
  return Object.hasOwn(scopes, type) ? { "keel-scope": scopes[type]!, ...attributes } : attributes;
}

export function copyAttributes(node: PageNode): Attributes {
  const attributes = bindScope(node, node);
  const isCopied = ([name]: [string, string]) => !LAYOUT_ATTRIBUTE.test(name);
  return Object.fromEntries(Object.entries(omitIds(attributes)).filter(isCopied));
}
