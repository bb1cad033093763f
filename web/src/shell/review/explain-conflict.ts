import type {
  Conflict,
  ConflictSide,
  NewNode,
  NodeId,
  NodeLocation,
  Operation,
} from "../../api/types";
import { formatSide } from "../../common/page-contract";
import { formatVersions } from "../../page/model/marked-text";
import { sliceMarks } from "../../page/sync/preview";
import { describeType, formatCount, formatTitle } from "../state/wording";

/** One way to resolve a conflict: a side's index, or the operations that follow its dismissal. */
export type Resolution = { label: string } & ({ side: number } | { operations: Operation[] });

export interface Explanation {
  headline: string;
  outcome: string;
  /** For each side, what that party did, and the resolution that takes its version. */
  sides: {
    deed: string;
    value?: string;
    blob?: string;
    isShown?: boolean;
    resolution?: Resolution;
  }[];
  resolutions: Resolution[];
}

/** The value of a side is a decimal number that orders the column. */
function describeColumnMove({ value }: ConflictSide, sides: ConflictSide[]): string {
  const positions = sides.flatMap((side) => (side.value === null ? [] : Number(side.value)));
  if (value === null) return "moved it back";
  if (positions.length < 2) return "moved it";
  if (Number(value) === Math.min(...positions)) return "put it further left";
  return Number(value) === Math.max(...positions) ? "put it further right" : "put it in between";
}

function describeSpan(attribute: string, { value }: ConflictSide): string {
  if (value === null) return "split it";
  if (attribute === "morerows") return `gave it ${formatCount(Number(value) + 1, "row")}`;
  if (attribute === "keel-last-column") return "chose its last column";
  return `gave it ${formatCount(value.split(" ").length, "column")}`;
}

/** Says in plain words what happened, and lists the choices. */
export function explainConflict(
  conflict: Conflict,
  locations: ReadonlyMap<NodeId, NodeLocation | null>,
  { text = "", marks = [] }: Pick<NewNode, "text" | "marks"> = {},
): Explanation {
  const { node, sides } = conflict;
  const thing = describeType(locations.get(node)?.type ?? "item");
  const quoteTitle = (id: NodeId | null) => {
    const location = id === null ? null : locations.get(id);
    return location ? `“${formatTitle(location)}”` : "another section";
  };
  const describeDeed = ({ action, target, after }: ConflictSide) => ({
    deed: {
      move: `moved it into ${quoteTitle(target)}${after ? `, after ${quoteTitle(after)}` : after === null ? ", at the start" : ""}`,
      crossing_move: `moved ${quoteTitle(target)} into it`,
      delete: target === node ? "deleted it" : `deleted ${quoteTitle(target)}`,
      split: `split off ${quoteTitle(target)}`,
      regroup: `changed the level of ${quoteTitle(target)}`,
      edit: "edited it",
      keep: sides.some((side) => side.action === "restore")
        ? "left it deleted"
        : "kept it as it was",
      restore: target === node ? "restored it" : `restored ${quoteTitle(target)}`,
      join: `joined ${quoteTitle(target)} to the text before it`,
      insert: `put ${quoteTitle(target)} before the joined text`,
      order: `saw ${quoteTitle(target)}`,
      undo: "undid a change of it",
      redo: "redid a change of it",
    }[action],
  });
  const offerVersions = (
    describe: (side: ConflictSide) => Explanation["sides"][0],
    shownIndex = 0,
  ) =>
    sides.map((side, index) => {
      const isShown = index === shownIndex;
      const resolution = { label: isShown ? "Keep this" : "Use this", side: index };
      return { ...describe(side), isShown, resolution };
    });
  const deletedNode = sides.find(({ action }) => action === "delete")?.target ?? null;
  const restoration: Resolution[] =
    deletedNode === null || locations.get(deletedNode)?.state === "live"
      ? []
      : [
          {
            label:
              deletedNode === node
                ? "Restore it"
                : `Restore the ${describeType(locations.get(deletedNode)?.type ?? "section")}`,
            operations: [{ op: "restore", node: deletedNode }],
          },
        ];

  switch (conflict.kind) {
    case "concurrent_label":
      return {
        headline: "Renamed in different ways",
        outcome: "",
        sides: offerVersions(({ value }) => ({ deed: "named it", value: value ?? "" })),
        resolutions: [],
      };
    case "concurrent_attribute":
      if (conflict.attribute === "blob") {
        return {
          headline: "The picture was replaced twice",
          outcome: "",
          sides: offerVersions(({ value }) =>
            value ? { deed: "chose this one", blob: value } : { deed: "removed it" },
          ),
          resolutions: [],
        };
      }
      if (conflict.attribute?.startsWith("keel-position-")) {
        return {
          headline: "A column was moved to different places",
          outcome: "",
          sides: offerVersions((side) => ({ deed: describeColumnMove(side, sides) })),
          resolutions: [],
        };
      }
      if (/^(morerows|keel-last-column|keel-columns-.+)$/.test(conflict.attribute ?? "")) {
        return {
          headline: "A cell was merged in different ways",
          outcome: "",
          sides: offerVersions((side) => ({ deed: describeSpan(conflict.attribute!, side) })),
          resolutions: [],
        };
      }
      return {
        headline: `Different values for “${conflict.attribute}”`,
        outcome: "",
        sides: offerVersions(({ value }) =>
          value === null ? { deed: "removed it" } : { deed: "set it to", value },
        ),
        resolutions: [],
      };
    case "concurrent_move":
      return {
        headline: "Moved to different places",
        outcome: "",
        sides: offerVersions(describeDeed),
        resolutions: [],
      };
    case "concurrent_text": {
      const shown = text.slice(conflict.from, conflict.to);
      const shownIndex = sides.findIndex(({ value }) => value?.split("\u2029")[0] === shown);
      const versions = formatVersions(
        sides.map(({ value, marks: sideMarks }, index) => ({
          text: value ?? "",
          // A conflict from an earlier release lists no marks of its shown side.
          marks:
            sideMarks ??
            (index === shownIndex ? sliceMarks(marks, conflict.from!, conflict.to) : []),
        })),
      );
      return {
        headline: "The same text was changed twice",
        outcome: shownIndex < 0 ? "The text has both changes, so it may be wrong." : "",
        sides: offerVersions(
          (side) =>
            side.value
              ? { deed: "wrote", value: formatSide(versions[sides.indexOf(side)]!) }
              : { deed: "removed it" },
          shownIndex,
        ),
        // A conflict from the first release shows the merged characters, which are no side.
        resolutions: shownIndex < 0 ? [{ label: "Keep the text as it is", operations: [] }] : [],
      };
    }
    case "rejected_move": {
      const shownIndex = sides.findIndex(({ action }) => action === "crossing_move");
      return {
        headline: "A move could not be applied",
        outcome: `Together, these moves would have put this ${thing} inside itself, so it stayed where it was.`,
        sides: offerVersions(describeDeed, shownIndex),
        resolutions: shownIndex < 0 ? [{ label: "Keep it here", operations: [] }] : [],
      };
    }
    case "concurrent_split":
      if (conflict.attribute) {
        const [name, value] = [conflict.attribute, sides.at(-1)!.value];
        const change = value === null ? { deed: "removed it" } : { deed: "set it to", value };
        return {
          headline: `Split while “${name}” was changed`,
          outcome: "Only the first part has the change.",
          sides: [...sides.slice(0, -1).map(describeDeed), change],
          resolutions: [
            { label: "Change all parts", side: sides.length - 1 },
            { label: "Keep as it is", operations: [] },
          ],
        };
      }
      if (sides[0]!.action === "insert" && sides[1]!.action === "edit") {
        return {
          headline: "A reused row may be under the wrong headings",
          outcome: "The columns of this table, or of the row's source, changed without it.",
          sides: [{ deed: "reused the row" }, { deed: "changed the columns" }],
          resolutions: [
            { label: "Delete the row", operations: [{ op: "delete", node: sides[0]!.target! }] },
            { label: "Keep as it is", operations: [] },
          ],
        };
      }
      if (sides[0]!.action === "insert" && sides[1]!.action === "delete") {
        return {
          headline: "A deleted column still has a merged value",
          outcome: "The cell was copied when one of its rows or columns was moved or deleted.",
          sides: [
            { deed: `made the copy ${quoteTitle(sides[0]!.target)}` },
            { deed: "deleted the column" },
          ],
          resolutions: [{ label: "Keep as it is", operations: [] }],
        };
      }
      if (sides[0]!.action === "edit" && sides[1]!.action === "move") {
        return {
          headline: "A row lacks the value of its merged cell",
          outcome:
            "Another change of the table has cut the cell short. Type the value there, or merge again.",
          sides: sides.map(({ target }, index) => ({
            deed: `${index === 0 ? "had the cell" : "added the row"} ${quoteTitle(target)}`,
          })),
          resolutions: [{ label: "Keep as it is", operations: [] }],
        };
      }
      if (sides[0]!.action === "edit" && sides[1]!.action === "keep") {
        return {
          headline: "A merged value may not apply to all its rows",
          outcome:
            "It was written while the cell had other rows or columns. Check each, and type the value again or unmerge the cell.",
          sides: sides.map(({ target }, index) => ({
            deed:
              index === 0
                ? `wrote ${quoteTitle(target)}`
                : `did not see it in the row ${quoteTitle(target)}`,
          })),
          resolutions: [{ label: "Keep as it is", operations: [] }],
        };
      }
      if (sides[0]!.action === "edit" && sides[1]!.action === "delete") {
        return {
          headline: "A merged cell may cover one row too many",
          outcome: `Check whether its value applies to the row ${quoteTitle(sides[0]!.target)}.`,
          sides: [
            { deed: "shortened it on an earlier release" },
            { deed: "deleted one of its rows" },
          ],
          resolutions: [{ label: "Keep as it is", operations: [] }],
        };
      }
      if (sides[0]!.action === "edit" && sides[1]!.action === "split") {
        return {
          headline: "A copy of a merged cell lacks a change",
          outcome: "The cell was copied when one of its rows or columns was moved or deleted.",
          sides: [
            { deed: `wrote the cell that now has ${quoteTitle(sides[0]!.target)}` },
            { deed: `made the copy ${quoteTitle(sides[1]!.target)}` },
          ],
          resolutions: [{ label: "Keep as it is", operations: [] }],
        };
      }
      if (sides[0]!.action === "edit") {
        return {
          headline: "A merged cell has several values",
          outcome: "Each person deleted its first row or column, and its value was changed.",
          sides: sides.map((side) => {
            if (side.action === "insert") {
              return { deed: `had the outdated ${quoteTitle(side.target)}` };
            }
            const operations = sides
              .filter((other) => other !== side)
              .map(({ target }): Operation => ({ op: "delete", node: target! }));
            return {
              deed: `has ${quoteTitle(side.target)}`,
              resolution: { label: "Keep only this", operations },
            };
          }),
          resolutions: [{ label: "Keep as it is", operations: [] }],
        };
      }
      if (sides.every(({ action }) => action === "split")) {
        const operations: Operation[] = [{ op: "delete", node: sides[0]!.target! }];
        return {
          headline: "Split twice at the same point",
          outcome: `That left an empty ${thing} after this one.`,
          sides: sides.map(() => ({ deed: "split it" })),
          resolutions: [
            { label: `Delete the empty ${thing}`, operations },
            { label: "Keep as it is", operations: [] },
          ],
        };
      }
      if (sides.some(({ action }) => action === "insert")) {
        const isMove = sides[0]!.action === "move";
        return {
          headline: isMove
            ? "Moved without an inserted item"
            : "Split where something was inserted",
          outcome: isMove
            ? `The item that was inserted before this ${thing} has not moved with it.`
            : "The inserted item ends this section, and the item after it starts the next.",
          sides: sides.map((side) =>
            side.action === "insert"
              ? { deed: `inserted ${quoteTitle(side.target)}` }
              : describeDeed(side),
          ),
          resolutions: [{ label: "Keep as it is", operations: [] }],
        };
      }
      return {
        headline: `Split while it was ${deletedNode === null ? "moved" : "deleted"}`,
        outcome: "Check that both halves are where they belong.",
        sides: sides.map(describeDeed),
        resolutions: [{ label: "Keep as it is", operations: [] }, ...restoration],
      };
    case "concurrent_join":
      if (sides.every(({ action, target }) => action !== "join" || target === node)) {
        return {
          headline: "Joined and rearranged at the same time",
          outcome: "The paragraphs are separate. Check that each is where it belongs.",
          sides: sides.map(describeDeed),
          resolutions: [{ label: "Keep as it is", operations: [] }, ...restoration],
        };
      }
      return {
        headline: "Joined and rearranged at the same time",
        outcome: "Check that the joined text is where it belongs.",
        sides: sides.map(describeDeed),
        resolutions: [
          { label: "Keep as it is", operations: [] },
          {
            label: "Separate them again",
            operations: sides.flatMap(({ action, target }) =>
              action === "join" ? [{ op: "restore" as const, node: target! }] : [],
            ),
          },
        ],
      };
    case "changed_order": {
      const headline = "The order has changed";
      if (sides[0]!.action === "order") {
        return {
          headline,
          outcome: "Keel cannot restore this order. Check it, and move what is misplaced.",
          sides: sides.map(({ target }, index) => ({
            deed: `saw ${quoteTitle(target)} ${index % 2 === 0 ? "before" : "after"} ${quoteTitle(sides[index ^ 1]!.target)}`,
          })),
          resolutions: [{ label: "Keep as it is", operations: [] }],
        };
      }
      if (sides[1]!.action !== "insert") {
        return {
          headline,
          outcome: `Check that this ${thing} has the content that belongs to it.`,
          sides: sides.map(describeDeed),
          resolutions: [{ label: "Keep as it is", operations: [] }],
        };
      }
      return {
        headline,
        outcome: `This ${thing} is now on the other side of ${quoteTitle(sides[0]!.target)}.`,
        sides: [describeDeed(sides[0]!), { deed: `put the ${thing} here` }],
        resolutions: [
          { label: "Restore the order", side: 1 },
          { label: "Keep as it is", side: 0 },
        ],
      };
    }
    case "concurrent_condition":
      return {
        headline: "Content may be for the wrong hulls",
        outcome: "Nobody has seen it under these marks. Check its hulls, and move or mark it.",
        sides: sides.map((side) => {
          const title = quoteTitle(side.target);
          if (side.action === "edit") return { deed: `changed the hulls of ${title}` };
          if (side.action === "join") return describeDeed(side);
          return { deed: `${side.action === "insert" ? "inserted" : "moved"} ${title}` };
        }),
        resolutions: [{ label: "Keep as it is", operations: [] }],
      };
    case "concurrent_choice":
      return {
        headline: "A conflict was resolved in different ways",
        outcome: `The first choice was applied. Check the ${thing}.`,
        sides: sides.map((side) =>
          side.action === "edit"
            ? { deed: `changed “${conflict.attribute}” in all parts` }
            : side.action === "move"
              ? { deed: "restored the order" }
              : describeDeed(side),
        ),
        resolutions: [{ label: "Keep as it is", operations: [] }, ...restoration],
      };
    case "concurrent_undo":
      return {
        headline: "Undone and redone at the same time",
        outcome: `Only the ${sides[0]!.action} has taken effect. Check the ${thing} and its history.`,
        sides: sides.map(describeDeed),
        resolutions: [
          { label: "Keep as it is", operations: [] },
          ...(locations.get(node)?.state === "deleted"
            ? [{ label: "Restore it", operations: [{ op: "restore" as const, node }] }]
            : []),
        ],
      };
    case "repeated_request":
      return {
        headline: "One change was saved twice",
        outcome: `Check whether the ${thing}, or something in it, appears twice.`,
        sides: sides.map(describeDeed),
        resolutions: [{ label: "Keep as it is", operations: [] }],
      };
    case "moved_while_deleted":
      return {
        headline: "Moved and deleted at the same time",
        outcome: `The ${thing} was kept in the manual.`,
        sides: sides.map(describeDeed),
        resolutions: [
          { label: "Keep it", operations: [] },
          ...restoration,
          { label: "Delete it", operations: [{ op: "delete", node }] },
        ],
      };
    case "edited_while_deleted":
      return {
        headline: "Edited and deleted at the same time",
        outcome: `The ${thing} is in the memory area, with the edit.`,
        sides: sides.map(describeDeed),
        resolutions: [...restoration, { label: "Leave it deleted", operations: [] }],
      };
  }
}
