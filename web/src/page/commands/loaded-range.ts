/**
 * A long list is loaded one window at a time. A command gives the result that it would with all
 * children loaded, or changes nothing. It calls these checks before its first change.
 */
import { hasUnloadedRows, type Grid } from "../model/grid";
import { isInside, isSiblingUnloaded, listPath, type PageNode } from "../model/page-model";
import { UNLOADED_RANGE_MESSAGE, type Draft } from "./draft";

/** Returns whether the sibling at `distance` is known, and otherwise requests the caret's window. */
export function requireSibling(draft: Draft, node: PageNode, distance: number): boolean {
  draft.needsLaterRows ||= isSiblingUnloaded(draft.model, node, distance);
  return !draft.needsLaterRows;
}

/** As `requireSibling`, for the blocks that start, or end, at that end of the selection. */
export function requireAdjacentBlock(draft: Draft, direction: -1 | 1): boolean {
  const end = direction < 0 ? draft.from : draft.to;
  if (end.offset !== (direction < 0 ? 0 : draft.getText(end).length)) return true;
  const next = draft.fields[draft.indexOf(end) + direction];
  return listPath(draft.model, end.node)
    .filter(({ id }) => !next || !isInside(draft.model, next.node, id))
    .every((block) => requireSibling(draft, block, direction));
}

/** As `requireSibling`, for the first block below the title that has the caret. */
export function requireFirstBlock(draft: Draft): boolean {
  const next = draft.fields[draft.indexOf(draft.from) + 1];
  const path = next ? listPath(draft.model, next.node) : [];
  const index = path.findIndex(({ id }) => id === draft.from.node);
  return path.slice(0, Math.max(0, index)).every((block) => requireSibling(draft, block, -1));
}

/** As `requireSibling`, for the rows between two indexes of `grid.rows`, in either order. */
export function requireRows(draft: Draft, grid: Grid, ...indexes: [number, number]): boolean {
  const [first, last] = [Math.min(...indexes), Math.max(...indexes)];
  draft.needsLaterRows ||= hasUnloadedRows(draft.model, grid, first, last);
  return !draft.needsLaterRows;
}

/** Returns whether a split at the caret can move all children of its node, and otherwise refuses. */
export function requireLoadedChildren(draft: Draft): boolean {
  const { field, offset } = draft.from;
  const isLoaded =
    !draft.node.window || field === "label" || offset === 0 || offset === draft.node.text.length;
  if (!isLoaded) draft.refusal = UNLOADED_RANGE_MESSAGE;
  return isLoaded;
}

/** Returns whether all selected children, of `parent` or else of any node, are loaded; or refuses. */
export function requireLoadedSelection(draft: Draft, parent?: PageNode): boolean {
  const crossed = draft.getExtent().listCrossedWindows();
  const isLoaded = !draft.hasUnloadedEnd && !crossed.some(({ id }) => !parent || id === parent.id);
  if (!isLoaded) draft.refusal = UNLOADED_RANGE_MESSAGE;
  return isLoaded;
}
