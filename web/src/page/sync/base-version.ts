/** The version that an intent's user saw: for each site, the id of its latest edit. */
import type { NodeId } from "../../api/types";
import { findTable, type PageModel, type PageNode } from "../model/page-model";
import { getTextNode, type Intent } from "./intents";

const getSite = (id: string) => id.split("-")[0];
const getCounter = (id: string) => parseInt(id.split("-")[1]!, 36);

/** These intents have a base version, as do the operations `move` and `delete`. */
export const VERSIONED_KINDS = new Set<Intent["kind"]>(["insert", "splitText", "joinText"]);

/** Gives the structural intents of a session, and those in a table, their base versions. */
export class BaseVersions {
  private pageVersion: string | undefined;

  /** `queued` may show pasted nodes that the page's `version` does not cover. */
  setPageVersion(version: string, queued: readonly Intent[]): void {
    this.pageVersion = version;
    for (const intent of queued) if ("subtree" in intent) this.addVersion(intent.baseVersion);
  }

  /** `intent` gets no version, and so acts on the current state, if none covers all that it names. */
  assignVersion(model: PageModel, intent: Intent): void {
    const operation = intent.kind === "operation" ? intent.operation : undefined;
    if (VERSIONED_KINDS.has(intent.kind) || operation?.op === "move") {
      intent.baseVersion = this.pageVersion;
    }
    // The version says which rows and columns of a merged cell the new value is for.
    const textNode = getTextNode(intent);
    if (textNode && findTable(model, textNode)) intent.baseVersion = this.pageVersion;
    if (intent.kind === "table") {
      const scope = intent.command.command === "deleteRow" ? intent.command.row : intent.table;
      const scopes = [scope, ...(intent.command.otherTables ?? []).map(({ table }) => table)];
      if (scopes.every((id) => isLoaded(model, id))) intent.baseVersion = this.pageVersion;
    }
    if (operation?.op !== "delete") return;
    if (isLoaded(model, operation.node)) intent.baseVersion = this.pageVersion;
  }

  /** Adds the `edits` that were made of earlier intents to the base versions of `queued`. */
  addSavedEdits(queued: readonly Intent[], edits: readonly string[]): void {
    // The prefix keeps them apart from the page's ids: each covers only its own edit.
    const ownIds = edits.map((edit) => `+${edit}`);
    const extended = new Map<string, string>();
    for (const intent of queued) {
      const version = intent.baseVersion;
      if (version === undefined) continue;
      if (!extended.has(version)) extended.set(version, mergeVersions([version, ...ownIds]));
      intent.baseVersion = extended.get(version);
    }
  }

  /** Adds the `version` of nodes that a paste brings back to the page, until the next read. */
  addVersion(version: string | undefined): void {
    this.pageVersion = this.pageVersion && version && mergeVersions([this.pageVersion, version]);
  }
}

/** Keeps the latest id of each site, and every own edit. */
export function mergeVersions(versions: Iterable<string>): string {
  const ids = [...versions].flatMap((version) => version.split(","));
  ids.sort((first, second) => getCounter(first) - getCounter(second));
  return [...new Map(ids.map((id) => [id.startsWith("+") ? id : getSite(id), id])).values()].join();
}

export function containsId(version: string, id: string): boolean {
  return version
    .replaceAll("+", "")
    .split(",")
    .some((latest) => getSite(latest) === getSite(id) && getCounter(id) <= getCounter(latest));
}

/** Returns the base version of the `intents` that delete any of `nodes`, if each has one. */
export function findDeletionVersion(
  nodes: PageNode[],
  intents: readonly Intent[],
): string | undefined {
  const ids = new Set(nodes.map(({ id }) => id));
  const versions = intents
    .filter(
      (intent) =>
        intent.kind === "operation" &&
        intent.operation.op === "delete" &&
        ids.has(intent.operation.node),
    )
    .map(({ baseVersion = "" }) => baseVersion);
  return versions.length === 0 || versions.includes("") ? undefined : mergeVersions(versions);
}

export function isLoaded(model: PageModel, id: NodeId): boolean {
  const node = model.nodes.get(id);
  if (!node || node.window || node.isCollapsed || node.section) return false;
  return node.children.every((child) => isLoaded(model, child));
}
