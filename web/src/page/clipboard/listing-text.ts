/** Writes pasted HTML as the plain text of a listing. */
import { layOutEntries } from "../model/grid";
import { getCopiedRole, listRows, type CopiedNode } from "./content";
import { flattenScripts } from "../model/scripts";

/** Returns "" for a list with letters or Roman numerals, which is then pasted as a list. */
export function formatListingText(nodes: CopiedNode[]): string {
  return nodes.some(hasNumeration) ? "" : flattenNodes(nodes);
}

function hasNumeration({ attributes, children = [] }: CopiedNode): boolean {
  return (attributes?.numeration ?? "arabic") !== "arabic" || children.some(hasNumeration);
}

/** Returns a line for each block or row, with a tab between columns. */
function flattenNodes(nodes: CopiedNode[]): string {
  let nextNumber = 1;
  return nodes
    .map((node) => {
      const { continuation, startingnumber = 1 } = node.attributes ?? {};
      const firstNumber = continuation ? nextNumber : Number(startingnumber);
      if (getCopiedRole(node) === "steps") nextNumber = firstNumber + (node.children?.length ?? 0);
      return flattenNode(node, firstNumber);
    })
    .join("\n");
}

function flattenNode(node: CopiedNode, firstNumber: number): string {
  const role = getCopiedRole(node);
  const lines =
    role === "table"
      ? flattenRows(listRows(node))
      : (node.children ?? []).map(
          (child, index) =>
            (role === "steps" ? `${firstNumber + index}. ` : "") + flattenNodes([child]),
        );
  return [node.label, flattenScripts(node), ...lines].filter(Boolean).join("\n");
}

function flattenRows(rows: CopiedNode[][]): string[] {
  const texts = rows.map((): string[] => []);
  for (const { rowIndex, columnIndex, entry } of layOutEntries(rows))
    texts[rowIndex]![columnIndex] = flattenNodes([entry]);
  return texts.map((row) => row.join("\t"));
}
