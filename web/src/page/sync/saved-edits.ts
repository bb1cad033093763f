import type { EditReply } from "../../api/types";
import type { Intent } from "./intents";

/**
 * The peer's edits for each undo group, oldest group first. A group has parts, and one request
 * undoes one part: a long table command is many edits, which undone together would block the peer.
 */
export class SavedEdits {
  private readonly partsByGroup = new Map<string, string[][]>();

  hasGroup(group: string): boolean {
    return this.partsByGroup.has(group);
  }

  /** Returns the edits that the next undo of `group` reverts, oldest first. */
  getLastPart(group: string): string[] {
    return this.partsByGroup.get(group)?.at(-1) ?? [];
  }

  /** Records the reply to a request that began with `first`. Returns whether `first` is done. */
  addReply(first: Intent, { edit, edits = [edit] }: EditReply): boolean {
    const parts = this.partsByGroup.get(first.group) ?? [];
    this.partsByGroup.set(first.group, parts);
    if (parts.length > 0 && first.kind !== "undo" && edits.length === 1) parts.at(-1)!.push(edit);
    else parts.push(...edits.map((id) => [id]));
    const remaining = first.kind === "undo" ? this.partsByGroup.get(first.undoneGroup) : undefined;
    remaining?.pop();
    return !remaining?.length;
  }

  addEdit(group: string, edit: string): void {
    this.partsByGroup.set(group, [[edit]]);
  }

  forgetGroup(group: string): void {
    this.partsByGroup.delete(group);
  }

  /** Returns `group` and the groups that were saved before it. */
  listGroupsUpTo(group: string): string[] {
    const groups = [...this.partsByGroup.keys()];
    return groups.slice(0, groups.indexOf(group) + 1);
  }
}
