/**
 * The unconfirmed intents of one tab, kept in the browser's storage. A tab holds a lock on its
 * queue while it is open, so exactly one other tab can take over a queue that was left behind.
 */
import { createRandomKey } from "../../api/client";
import type { PeerStatus } from "../../api/types";
import { getLocks } from "../../scheduling";
import type { Batch } from "./batch";
import type { Intent } from "./intents";

const FORMAT = "keel-page-queue";
const VERSION = 1;

interface StoredQueue {
  format: string;
  version: number;
  author: string;
  intents: Intent[];
  /** The request for the first intents, if it may have reached the peer. */
  batch: Batch | null;
}

export class DurableQueue {
  author = "";
  intents: Intent[] = [];
  batch: Batch | null = null;
  /** False while the storage is full, so that closing the tab would lose the queue. */
  isStored = true;

  constructor(
    private readonly storage: Pick<Storage, "getItem" | "setItem" | "removeItem">,
    private readonly key: string,
  ) {}

  /** Returns false, and leaves the entry alone, unless it is a queue that this version reads. */
  load(): boolean {
    let stored: StoredQueue | null = null;
    try {
      stored = JSON.parse(this.storage.getItem(this.key) ?? "null") as StoredQueue | null;
    } catch (error) {
      console.warn(`The queue ${this.key} is corrupt.`, error);
    }
    if (stored?.format !== FORMAT) return false;
    if (stored.version !== VERSION) {
      console.warn(`The queue ${this.key} has version ${stored.version}, expected ${VERSION}.`);
      return false;
    }
    ({ author: this.author, intents: this.intents, batch: this.batch } = stored);
    return true;
  }

  save(): void {
    const { author, intents, batch } = this;
    const stored: StoredQueue = { format: FORMAT, version: VERSION, author, intents, batch };
    try {
      if (intents.length === 0) this.storage.removeItem(this.key);
      else this.storage.setItem(this.key, JSON.stringify(stored));
      this.isStored = true;
    } catch {
      // An older copy would be sent again under a new idempotency key.
      this.storage.removeItem(this.key);
      this.isStored = false;
    }
  }
}

/** A copy of a manual. A restored backup is a new device, which the browser knows by the old address. */
type Device = Pick<PeerStatus, "manualId" | "deviceId">;

export function createTabQueue({ manualId, deviceId }: Device): DurableQueue {
  const key = `keel.${manualId}.${deviceId}.page-queue.${createRandomKey()}`;
  void getLocks()?.request(key, () => new Promise(() => {}));
  return new DurableQueue(localStorage, key);
}

/** Calls `drain` with each queue of the manual that is stored now, as soon as its tab is closed. */
export function adoptQueues(
  device: Device,
  drain: (queue: DurableQueue, isFromOtherDevice: boolean) => Promise<void>,
): void {
  for (const key of Object.keys(localStorage)) {
    const [, manualId, deviceId] = /^keel\.([^.]+)\.(.+)\.page-queue\./.exec(key) ?? [];
    if (manualId !== device.manualId) continue;
    void getLocks()?.request(key, async () => {
      const queue = new DurableQueue(localStorage, key);
      if (queue.load()) await drain(queue, deviceId !== String(device.deviceId));
    });
  }
}
