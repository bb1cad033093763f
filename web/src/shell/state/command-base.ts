/**
 * The state at which a user began a command. `Workspace.submitEdit` requires one, so the peer
 * merges every command with the edits that arrived during its menu, dialog, drag or wait.
 */
import type { ApiClient } from "../../api/client";
import type { EventStream } from "../../api/events";
import type { NodeId } from "../../api/types";
import { mergeVersions } from "../../page/sync/base-version";
import { RefreshLoop } from "../../api/scheduling";
import { isStructural } from "./navigation";

const MIN_READ_INTERVAL_MILLIS = 50;
/** Bounds the edit ids that are kept before they are merged into one version. */
const MAX_UNMERGED_COUNT = 2000;

export class CommandBase {
  /** The edits that this tab has saved since the command began. */
  readonly ownEdits: string[] = [];
  private version: Promise<string>;
  /** Undefined while `subject` is known to be unchanged. */
  private versionBeforeChange: Promise<string> | undefined;

  constructor(
    private readonly getVersion: () => Promise<string>,
    readonly subject: NodeId | undefined,
  ) {
    this.version = getVersion();
  }

  /** Whether `subject` may have been moved, deleted or restored since the command began. */
  get isSubjectChanged(): boolean {
    return this.versionBeforeChange !== undefined;
  }

  markSubjectChanged(): void {
    this.versionBeforeChange ??= this.getVersion();
  }

  /**
   * Call it when the user has chosen a destination for `node` in a live view. That view showed later
   * edits, so they count as seen, up to the first that changed `node`.
   */
  includeDestination(node: NodeId): void {
    if (node === this.subject) this.version = this.versionBeforeChange ?? this.getVersion();
  }

  /** Returns the value of a request's `base.version`. */
  async formatVersion(): Promise<string> {
    return mergeVersions([await this.version, ...this.ownEdits.map((edit) => `+${edit}`)]);
  }
}

/** Follows the version that the peer has announced to this tab. */
export class CommandBases {
  private versions: string[] = [];
  private hasFirstRead = false;
  private readonly firstRead = Promise.withResolvers<string>();
  /** The references are weak, so a cancelled command needs no cleanup. */
  private readonly openBases = new Set<WeakRef<CommandBase>>();

  constructor(api: ApiClient, events: EventStream) {
    const loop = new RefreshLoop(async () => {
      const { baseVersion } = await api.requestJson<{ baseVersion: string }>("GET", "/version");
      this.addVersion(baseVersion);
      this.hasFirstRead = true;
      this.firstRead.resolve(baseVersion);
    }, MIN_READ_INTERVAL_MILLIS);
    loop.requestRefresh();
    events.subscribe({
      onEdit: ({ edit, changes }) => {
        for (const base of this.listOpenBases()) {
          if (changes.some((change) => change.node === base.subject && isStructural(change))) {
            base.markSubjectChanged();
          }
        }
        this.addVersion(edit);
      },
      onReset: () => {
        for (const base of this.listOpenBases()) base.markSubjectChanged();
        loop.requestUrgentRefresh();
      },
    });
  }

  /** Call it in the handler of the user's first gesture. `subject` is the node that may move. */
  beginCommand(subject?: NodeId): CommandBase {
    const base = new CommandBase(() => this.getVersion(), subject);
    this.openBases.add(new WeakRef(base));
    return base;
  }

  addOwnEdit(edit: string): void {
    for (const base of this.listOpenBases()) base.ownEdits.push(edit);
    this.addVersion(edit);
  }

  /** The base of a command that runs at once. Undefined until the peer's first reply. */
  getAnnouncedVersion(): string | undefined {
    return this.hasFirstRead ? mergeVersions(this.versions) : undefined;
  }

  private async getVersion(): Promise<string> {
    const announced = [...this.versions];
    return mergeVersions([await this.firstRead.promise, ...announced]);
  }

  private addVersion(version: string): void {
    if (this.versions.push(version) > MAX_UNMERGED_COUNT) {
      this.versions = [mergeVersions(this.versions)];
    }
  }

  private *listOpenBases(): Generator<CommandBase> {
    for (const reference of this.openBases) {
      const base = reference.deref();
      if (base) yield base;
      else this.openBases.delete(reference);
    }
  }
}
