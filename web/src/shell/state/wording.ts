import { signal } from "@preact/signals";
import { ApiError } from "../../api/client";
import type { EditOrigin, NodeLocation } from "../../api/types";
import { formatWords } from "../../page/model/vocabulary";

const TYPE_NAMES = new Map([
  ["para", "paragraph"],
  ["entry", "cell"],
  ["image", "picture"],
  ["book", "manual"],
  ["listitem", "list item"],
  ["itemizedlist", "list"],
  ["orderedlist", "list"],
  ["colspec", "column"],
  ["tgroup", "table"],
  ["p", "paragraph"],
  ["simpara", "paragraph"],
  ["notePara", "paragraph"],
  ["warningAndCautionPara", "paragraph"],
  ["shortdesc", "paragraph"],
  ["topicref", "topic"],
  ["topichead", "section"],
  ["pmEntry", "section"],
  ["levelledPara", "section"],
  ["topicgroup", "group of topics"],
  ["dmRef", "data module"],
  ["dmodule", "data module"],
  ["body", "body"],
  ["conbody", "body"],
  ["taskbody", "body"],
  ["refbody", "body"],
  ["content", "body"],
  ["description", "body"],
  ["ul", "list"],
  ["ol", "list"],
  ["sl", "list"],
  ["randomList", "list"],
  ["sequentialList", "list"],
  ["li", "list item"],
  ["sli", "list item"],
  ["proceduralStep", "step"],
  ["cmd", "instruction"],
  ["steps", "procedure"],
  ["mainProcedure", "procedure"],
  ["fig", "figure"],
  ["simpletable", "table"],
  ["informaltable", "table"],
  ["strow", "row"],
  ["tr", "row"],
  ["stentry", "cell"],
  ["td", "cell"],
  ["th", "cell"],
  ["identAndStatusSection", "document information"],
]);

const ERROR_MESSAGES = new Map([
  ["stale_base", "Nothing was changed: someone has just edited the same item. Check it again."],
  ["stale_preview", "Nothing was replaced: the occurrences have changed. Check the new preview."],
  ["sign_in_required", "Nothing was changed: sign in first."],
  ["unknown_node", "That item has not reached this computer."],
  ["cycle", "A section cannot be moved into itself."],
  ["not_live", "Someone has deleted this section. Restore it first."],
  ["unknown_conflict", "This conflict has changed or was resolved meanwhile."],
  ["unchanged", "The manual already has this version. A part that was split off may be elsewhere."],
  ["release_exists", "A release already has that name. Choose another."],
  ["unknown_release", "That release has not reached this computer yet."],
  ["before_creation", "The manual did not exist in Keel at that time."],
  [
    "history_unavailable",
    "This computer does not have all of the history yet. It arrives when a computer that has it is reachable.",
  ],
  ["blob_unavailable", "A picture has not reached this computer yet."],
  ["disk_full", "The disk is full. Free some space, and saving continues."],
  ["archive_unavailable", "Deleted content is still being downloaded to this computer."],
]);

export function describeType(type: string): string {
  return TYPE_NAMES.get(type) ?? formatWords(type);
}

export function describeError(error: unknown): string {
  if (error instanceof ApiError) return ERROR_MESSAGES.get(error.code) ?? error.message;
  return String(error);
}

/** Returns the number and title of a node, or its kind if it has no title. */
export function formatTitle(node: { type: string; title: string; number?: string }): string {
  const title = node.title || `Untitled ${describeType(node.type)}`;
  return node.number ? `${node.number} ${title}` : title;
}

export function formatCell(cell: NonNullable<NodeLocation["cell"]>): string {
  const formatLine = (index: number, title: string) => `${index + 1}${title && ` “${title}”`}`;
  return `Row ${formatLine(cell.rowIndex, cell.rowTitle)}, column ${formatLine(cell.columnIndex, cell.columnTitle)}`;
}

export function formatCount(count: number, singular: string, plural = `${singular}s`): string {
  return `${count.toLocaleString("en")} ${count === 1 ? singular : plural}`;
}

/** Set if the manual has people, whose edits name a device by the start of its id. */
export const authorContext = signal<{ devices: { id: string; name: string }[] } | null>(null);

/** Names the device of a verified `author`. In a manual with people, marks any other author. */
export function formatAuthor(author: string | null | undefined): string {
  if (!author) return "Someone";
  if (!authorContext.value || author.endsWith("(unverified)")) return author;
  const [, name, device, suffix = ""] =
    /^(.*) \(verified on (\w+)\)( \(key since cancelled\))?$/.exec(author) ?? [];
  if (!device) return `${author} (unverified)`;
  const deviceName = authorContext.value.devices.find(({ id }) => id.startsWith(device))?.name;
  return `${name} (verified on ${deviceName || device})${suffix}`;
}

export function formatNames(names: readonly string[]): string {
  const shown = names.length > 4 ? [...names.slice(0, 3), `${names.length - 3} others`] : names;
  return new Intl.ListFormat("en-GB").format(shown);
}

export function formatTime(timeMillis: number): string {
  const time = new Date(timeMillis);
  const clock = time.toLocaleTimeString("en-GB", { timeStyle: "short" });
  return time.toDateString() === new Date().toDateString()
    ? `today ${clock}`
    : `${time.toLocaleDateString("en-GB", { dateStyle: "medium" })} ${clock}`;
}

export function formatOrigin({ author, timeMillis }: EditOrigin): string {
  return formatAuthor(author) + (timeMillis ? `, ${formatTime(timeMillis)}` : "");
}
