/** The peer's edits for each undo group, oldest group first. */
export class SavedEdits {
  private readonly editsByGroup = new Map<string, string[]>();
  private readonly pendingGroups = new Set<string>();

  /** Makes the result of `request`, which the shell has sent, the edit of `group`. A refusal has none. */
  async addPendingEdit(group: string, request: Promise<string | undefined>): Promise<void> {
    this.pendingGroups.add(group);
    const edit = await request;
    this.pendingGroups.delete(group);
    if (edit !== undefined) this.addEdit(group, edit);
  }

  isPending(group: string): boolean {
    return this.pendingGroups.has(group);
  }

  /** Whether `group` has an edit that is saved or pending. */
  hasGroup(group: string): boolean {
    return this.editsByGroup.has(group) || this.isPending(group);
  }

  /** Returns the edits of `group`, oldest first. */
  listEdits(group: string): string[] {
    return this.editsByGroup.get(group) ?? [];
  }

  addEdit(group: string, edit: string): void {
    const edits = this.listEdits(group);
    edits.push(edit);
    this.editsByGroup.set(group, edits);
  }

  forgetGroup(group: string): void {
    this.editsByGroup.delete(group);
  }

  /** Returns `group` and the groups that were saved before it. */
  listGroupsUpTo(group: string): string[] {
    const groups = [...this.editsByGroup.keys()];
    return groups.slice(0, groups.indexOf(group) + 1);
  }
}
