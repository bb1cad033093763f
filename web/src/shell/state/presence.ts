import { computed, signal, type ReadonlySignal } from "@preact/signals";
import { createRandomKey, type ApiClient } from "../../api/client";
import type { NodeId, NodeLocation, Presence } from "../../api/types";
import type { Collaborator, Cursor } from "../../common/page-contract";
import { waitForTypingGap } from "../../api/typing";
import { RefreshLoop } from "../../api/scheduling";

const POLL_INTERVAL_MILLIS = 250;
const HEARTBEAT_INTERVAL_MILLIS = 25_000;
const MAX_PATH_LENGTH = 64;

/** White text has a contrast of at least 4.5:1 on each. */
const COLORS = [
  "#b4432f",
  "#0f766e",
  "#7e4bb8",
  "#9a5b00",
  "#b0306f",
  "#3f7d20",
  "#3457c4",
  "#5b6470",
];

export interface Person extends Collaborator {
  deviceId: number;
  path: NodeId[];
}

/** Returns the colour of a name, which is the same on every computer. */
export function getColor(name: string): string {
  let hash = 0;
  for (const character of name) hash = (hash * 31 + character.codePointAt(0)!) % 65_521;
  return COLORS[hash % COLORS.length]!;
}

function createPerson({ session, name, deviceId, path, node, anchor, head }: Presence): Person {
  const cursor = node === null ? null : { node, anchor, head };
  const section = path.at(-1) ?? null;
  return {
    session,
    name: name || "Someone",
    color: getColor(name),
    section,
    cursor,
    deviceId,
    path,
  };
}

/**
 * Tells the other editors where this one is, and learns where they are. A broadcast reaches every
 * peer, so cursor movements are sent only while someone else is near enough to see them.
 */
export class PresenceTracker {
  readonly people = signal<readonly Person[]>([]);
  readonly cursor = signal<Cursor | null>(null);

  private readonly session = createRandomKey().slice(0, 16);
  private readonly path: ReadonlySignal<NodeId[]>;
  private readonly publisher = new RefreshLoop(
    () => this.publish(this.path.value),
    POLL_INTERVAL_MILLIS,
    waitForTypingGap,
  );
  private sequence = 0;
  private revision = "";

  constructor(
    private readonly api: ApiClient,
    private readonly name: ReadonlySignal<string>,
    section: ReadonlySignal<NodeLocation | null>,
  ) {
    this.path = computed(() => {
      const nodes = section.value ? [...section.value.ancestors, section.value] : [];
      return nodes.map(({ id }) => id).slice(-MAX_PATH_LENGTH);
    });
    const announcement = computed(() =>
      JSON.stringify([this.name.value, this.path.value, this.hasNeighbor() && this.cursor.value]),
    );
    announcement.subscribe(() => this.announce());
    setInterval(() => this.announce(), HEARTBEAT_INTERVAL_MILLIS);
    addEventListener("pagehide", () => void this.publish([]).catch(() => {}));
    const poller = new RefreshLoop(
      () => this.readPeople(),
      POLL_INTERVAL_MILLIS / 2,
      waitForTypingGap,
    );
    setInterval(() => document.hidden || poller.requestRefresh(), POLL_INTERVAL_MILLIS);
  }

  /** Repeats the announcement, for peers that may have missed it. */
  announce(): void {
    this.publisher.requestRefresh();
  }

  /** Whether another editor shows this section, or its parent or child. */
  private hasNeighbor(): boolean {
    const near = this.path.value.slice(-2);
    return this.people.value.some(
      ({ path }) => near.includes(path.at(-1)!) || path.at(-2) === near.at(-1),
    );
  }

  private async publish(path: NodeId[]): Promise<void> {
    const { session } = this;
    const name = this.name.value;
    const body = { session, sequence: ++this.sequence, name, path, ...this.cursor.value };
    await this.api.requestJson("PUT", "/presence", { body, keepalive: path.length === 0 });
  }

  private async readPeople(): Promise<void> {
    type Reply = { revision: string; items?: Presence[] };
    const query = { revision: this.revision };
    const { revision, items } = await this.api.requestJson<Reply>("GET", "/presence", { query });
    this.revision = revision;
    if (!items) return;
    this.people.value = items
      .filter(({ session }) => session !== this.session)
      .map(createPerson)
      .sort((a, b) => a.name.localeCompare(b.name) || a.session.localeCompare(b.session));
  }
}
