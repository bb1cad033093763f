/** The unconfirmed intents of one tab, kept in the browser's storage. */
import type { Batch } from "./batch";
import type { Intent } from "./intents";
import { decodeIntents, encodeIntents, type StoredIntent } from "./stored-intents";

const FORMAT = "keel-page-queue";
/** Version 1 lacks only optional fields. */
const VERSION = 2;

interface StoredQueue {
  format: string;
  version: number;
  author: string;
  savedMillis?: number;
  intents: StoredIntent[];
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
    readonly key: string,
  ) {}

  /** Appends the queue that a closed tab stored under `key`, unless this version cannot read it. */
  adoptQueue(key: string): Intent[] {
    let stored: StoredQueue | null = null;
    try {
      stored = JSON.parse(this.storage.getItem(key) ?? "null") as StoredQueue | null;
    } catch (error) {
      console.warn(`The queue ${key} is corrupt.`, error);
    }
    if (stored?.format !== FORMAT) return [];
    if (stored.version > VERSION) {
      console.warn(`The queue ${key} has version ${stored.version}, expected at most ${VERSION}.`);
      return [];
    }
    const intents = decodeIntents(stored.intents);
    const sharedMillis = stored.savedMillis ?? Date.now();
    for (const intent of intents) {
      intent.author ??= stored.author;
      intent.personalToken ??= "";
      intent.sharedMillis ??= sharedMillis;
    }
    if (stored.batch) intents[0]!.batch = stored.batch;
    for (const intent of intents) this.intents.push(intent);
    this.storage.removeItem(key);
    this.save();
    return intents;
  }

  /** Call it when another tab has adopted this queue, because this tab did not answer. */
  markShared(): void {
    const nowMillis = Date.now();
    for (const intent of this.intents) intent.sharedMillis ??= nowMillis;
  }

  save(): void {
    const { author, batch } = this;
    const intents = encodeIntents(this.intents);
    const header = { format: FORMAT, version: VERSION, savedMillis: Date.now() };
    const stored: StoredQueue = { ...header, author, intents, batch };
    try {
      if (intents.length === 0) this.storage.removeItem(this.key);
      else this.storage.setItem(this.key, JSON.stringify(stored));
      this.isStored = true;
    } catch {
      // An older copy may hold changes that were withdrawn since.
      this.storage.removeItem(this.key);
      this.isStored = false;
    }
  }
}
