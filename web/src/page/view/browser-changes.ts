/** Classifies the transactions that ProseMirror derives from the browser's changes of the DOM. */
import type { Selection, Transaction } from "prosemirror-state";
import { ReplaceStep } from "prosemirror-transform";
import { isSameField, type Position } from "../model/anchors";
import type { FieldIndex } from "./field-index";
import { isInsideLineBreak } from "./line-breaks";

interface Replacement {
  range: [Position, Position];
  text: string;
  /** Whether `range` already has `text`, with other markup. */
  isMarkupOnly: boolean;
}

/** Returns undefined unless `transaction` replaces text within one field of `index`. */
export function readReplacement(
  { steps, before }: Transaction,
  index: FieldIndex,
): Replacement | undefined {
  const [step] = steps;
  if (steps.length > 1 || !(step instanceof ReplaceStep)) return undefined;
  const { content } = step.slice;
  const deletesCr =
    content.size === 0 && step.to === step.from + 1 && isInsideLineBreak(before, step.to);
  const from = index.toPosition(step.from);
  const to = index.toPosition(deletesCr ? step.to + 1 : step.to);
  const isInline = content.content.every((node) => node.isInline);
  if (!isInline || !from || !to || !isSameField(from, to)) return undefined;
  const text = content.textBetween(0, content.size);
  const replaced = before.slice(step.from, step.to).content;
  const isMarkupOnly = replaced.textBetween(0, replaced.size) === text && !replaced.eq(content);
  return { range: [from, to], text, isMarkupOnly };
}

/** Whether `transaction` removes the text of `selection`, which preceded it, and no other. */
export function isSelectionDeletion({ before, doc }: Transaction, selection: Selection): boolean {
  const prefix = before.textBetween(0, selection.from);
  const suffix = before.textBetween(selection.to, before.content.size);
  return doc.content.size < before.content.size && doc.textContent === prefix + suffix;
}
