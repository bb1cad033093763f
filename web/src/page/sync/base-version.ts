/** The version that an intent's user saw: for each site, the id of its latest edit. */
import type { NodeId } from "../../api/types";
import type { PageModel } from "../model/page-model";
import type { Intent } from "./intents";

const getSite = (id: string) => id.split("-")[0];
const getCounter = (id: string) => parseInt(id.split("-")[1]!, 36);

/** Whether `intent` takes a base version, and that of the page covers all that it acts on. */
export function takesPageVersion(model: PageModel, intent: Intent): boolean {
  if (intent.kind !== "operation") return intent.kind === "insert";
  const { op, node } = intent.operation;
  return op === "delete" ? isLoaded(model, node) : op === "move" && !intent.subtree;
}

/** Adds the `edits` that were made of earlier intents to the base versions of `intents`. */
export function addSavedEdits(intents: readonly Intent[], edits: readonly string[]): void {
  const extended = new Map<string, string>();
  for (const intent of intents) {
    const version = intent.baseVersion;
    if (version === undefined) continue;
    if (!extended.has(version)) extended.set(version, edits.reduce(addEdit, version));
    intent.baseVersion = extended.get(version);
  }
}

export function containsId(version: string, id: string): boolean {
  return version
    .split(",")
    .some((latest) => getSite(latest) === getSite(id) && getCounter(id) <= getCounter(latest));
}

function addEdit(version: string, edit: string): string {
  if (containsId(version, edit)) return version;
  return [...version.split(",").filter((id) => getSite(id) !== getSite(edit)), edit].join();
}

function isLoaded(model: PageModel, id: NodeId): boolean {
  const node = model.nodes.get(id);
  if (!node || node.window || node.isCollapsed || node.section) return false;
  return node.children.every((child) => isLoaded(model, child));
}
