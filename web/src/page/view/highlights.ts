/** Marks what others have changed: a bar beside each block, and the new words. */
import { Decoration } from "prosemirror-view";
import type { Highlight } from "../../common/page-contract";
import { diffWords } from "../../common/word-diff";
import { isInside, type PageModel } from "../model/page-model";
import type { FieldIndex, RenderedField } from "./field-index";

const SUBTREE_KINDS = new Set(["inserted", "restored", "moved"]);

export function decorateHighlight(
  model: PageModel,
  index: FieldIndex,
  highlight: Highlight,
): Decoration[] {
  const node = model.nodes.get(highlight.node);
  if (!node) return [];
  if (highlight.kind === "text" || highlight.kind === "renamed") {
    const field = index.getField({
      node: node.id,
      field: highlight.kind === "text" ? "text" : "label",
    });
    return field
      ? [decorateBlock(index, field), ...decorateWords(field, node[field.field], highlight)]
      : [];
  }
  const fields = index.fields.filter((field) => isInside(model, field.node, node.id));
  const [first] = fields;
  if (!first) return [];
  const createLabel = () => {
    const label = Object.assign(document.createElement("span"), { className: "page-change-label" });
    label.dataset.label = highlight.label;
    return label;
  };
  return [
    ...(SUBTREE_KINDS.has(highlight.kind) ? fields : [first]).map((field) =>
      decorateBlock(index, field),
    ),
    Decoration.widget(first.start + first.length, createLabel, { key: highlight.label, side: 1 }),
  ];
}

function decorateBlock({ doc }: FieldIndex, field: RenderedField): Decoration {
  const position = doc.resolve(field.start);
  return Decoration.node(position.before(), position.after(), { class: "page-changed" });
}

/** Marks no words if `text` has changed again since the change was listed. */
function decorateWords(
  field: RenderedField,
  text: string,
  { before = "", after = "" }: Highlight,
): Decoration[] {
  if (after.split("\u2029")[0] !== text) return [];
  const locate = (offset: number) => field.start + Math.min(offset, field.length);
  let offset = 0;
  return diffWords(before, after).flatMap(({ kind, text: { length } }) => {
    if (kind !== "removed") offset += length;
    return kind === "added"
      ? [Decoration.inline(locate(offset - length), locate(offset), { class: "page-new-words" })]
      : [];
  });
}
