/**
 * Gives each tab a stored queue, and finds those of closed tabs. An open tab holds a lock on its
 * queue. Plain HTTP off loopback has no locks, so there it answers a broadcast instead.
 */
import { createRandomKey } from "../../api/client";
import type { PeerStatus } from "../../api/types";
import { getLocks, sleep } from "../../api/scheduling";
import { DurableQueue } from "./durable-queue";

/** A copy of a manual. A restored backup is a new device, which the browser knows by the old address. */
type Device = Pick<PeerStatus, "manualId" | "deviceId">;

/** If an open tab answers later, both send its intents, under the same idempotency keys. */
const REPLY_TIMEOUT_MILLIS = 400;
const KEY_PATTERN = /^keel\.([^.]+)\.(.+)\.page-queue\./;

export function createTabQueue({ manualId, deviceId }: Device): DurableQueue {
  const key = `keel.${manualId}.${deviceId}.page-queue.${createRandomKey()}`;
  const queue = new DurableQueue(localStorage, key);
  const locks = getLocks();
  if (locks) {
    void locks.request(key, () => new Promise(() => {}));
  } else {
    const channel = new BroadcastChannel(key);
    channel.onmessage = () => channel.postMessage("reply");
    addEventListener("storage", (event) => event.key === key && queue.markShared());
    addEventListener("pageshow", ({ persisted }) => persisted && queue.markShared());
  }
  return queue;
}

/** Returns whether the stored queue of any tab, open or closed, has an intent with `personalToken`. */
export function isTokenQueued(personalToken: string): boolean {
  return Object.keys(localStorage).some(
    (key) => KEY_PATTERN.test(key) && localStorage.getItem(key)?.includes(personalToken),
  );
}

/** Calls `adopt` with the key of each other queue of the manual, as soon as its tab is closed. */
export function watchClosedQueues(
  device: Device,
  adopt: (key: string, isFromOtherDevice: boolean) => Promise<void>,
): void {
  const watchedKeys = new Set<string>();
  const watchQueue = async (key: string) => {
    const [, manualId, deviceId] = KEY_PATTERN.exec(key) ?? [];
    if (manualId !== device.manualId || watchedKeys.has(key)) return;
    watchedKeys.add(key);
    const run = () => adopt(key, deviceId !== String(device.deviceId));
    await (getLocks()?.request(key, run) ?? runIfUnanswered(key, run));
    watchedKeys.delete(key);
  };
  for (const key of Object.keys(localStorage)) void watchQueue(key);
  addEventListener("storage", ({ key, newValue }) => {
    if (key !== null && newValue !== null) void watchQueue(key);
  });
}

/** Polls the tab of the queue `key` while that is stored. */
async function runIfUnanswered(key: string, run: () => Promise<void>): Promise<void> {
  const channel = new BroadcastChannel(key);
  let hasReplied = true;
  channel.onmessage = ({ data }) => (hasReplied ||= data === "reply");
  while (hasReplied && localStorage.getItem(key) !== null) {
    hasReplied = false;
    channel.postMessage("request");
    await sleep(REPLY_TIMEOUT_MILLIS);
  }
  channel.close();
  if (!hasReplied) await run();
}
